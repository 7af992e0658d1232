"""Arrays of which xarray reads only the part that is used. Importing this imports xarray."""

from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing


class _Unread(BackendArray):
    def __init__(self, shape: tuple[int, ...], dtype: Any, read: Callable[..., Any]) -> None:
        self.shape, self.dtype, self._read = shape, np.dtype(dtype), read

    def __getitem__(self, key: Any) -> Any:
        return indexing.explicit_indexing_adapter(
            key,
            self.shape,
            indexing.IndexingSupport.OUTER,
            lambda at: np.asarray(self._read(at), self.dtype),
        )

    def __deepcopy__(self, _: Any) -> "_Unread":
        return self


def lazily(shape: tuple[int, ...], dtype: Any, read: Callable[..., Any]) -> Any:
    """As in a dataset that xarray opens, it is kept once it is read, and may then be changed."""
    layers: Any = indexing
    unread = layers.LazilyIndexedArray(_Unread(shape, dtype, read))
    return layers.MemoryCachedArray(layers.CopyOnWriteArray(unread))
