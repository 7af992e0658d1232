"""Arrays of which xarray reads only the part that is used. Importing this imports xarray."""

import copy
import uuid
from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.backends import BackendArray
from xarray.core import indexing

layers: Any = indexing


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


class _Local(indexing.CopyOnWriteArray):
    """Its file has no name, so another process gets its values. It is no `MemoryCachedArray`, since
    xarray's copies of those lose their class."""

    __slots__ = ()

    def get_duck_array(self) -> Any:
        values = self.array.get_duck_array()
        self.array, self._copied = layers.as_indexable(np.asarray(values)), True
        return values

    def transpose(self, order: Any) -> Any:
        return type(self)(self.array.transpose(order))

    def __reduce__(self) -> Any:
        return np.asarray, (np.asarray(self.array),)

    def __copy__(self) -> Any:
        return type(self)(self.array)

    def __deepcopy__(self, memo: Any) -> Any:
        return type(self)(copy.deepcopy(self.array, memo))

    def __dask_tokenize__(self) -> str:
        """dask would pickle it for a name."""
        return uuid.uuid4().hex


def unread(shape: tuple[int, ...], dtype: Any, read: Callable[..., Any]) -> Any:
    """It is read anew each time."""
    return layers.LazilyIndexedArray(_Unread(shape, dtype, read))


def lazily(
    shape: tuple[int, ...], dtype: Any, read: Callable[..., Any], *, is_local: bool = False
) -> Any:
    """As in a dataset that xarray opens, it is kept once it is read, and may then be changed.
    `read` is pickled with it, unless that `is_local`."""
    array = unread(shape, dtype, read)
    return _Local(array) if is_local else layers.MemoryCachedArray(layers.CopyOnWriteArray(array))
