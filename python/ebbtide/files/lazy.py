"""Arrays of which xarray reads only the part that is used. Importing this imports xarray."""

import copy
import functools
import os
import uuid
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
import xarray
from xarray.backends import BackendArray
from xarray.core import indexing

from ebbtide.files.sources import overlap

layers: Any = indexing
#: The file of each array that may still be read.
IN_USE: WeakKeyDictionary[object, str] = WeakKeyDictionary()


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


def lazily(
    shape: tuple[int, ...], dtype: Any, read: Callable[..., Any], *, is_local: bool = False
) -> Any:
    """As in a dataset that xarray opens, it is kept once it is read, and may then be changed.
    `read` is pickled with it, unless that `is_local`."""
    unread = layers.LazilyIndexedArray(_Unread(shape, dtype, read))
    return _Local(unread) if is_local else layers.MemoryCachedArray(layers.CopyOnWriteArray(unread))


def _is_in_use(target: Any) -> bool:
    is_path = isinstance(target, str | os.PathLike)
    return is_path and any(overlap(x, os.path.expanduser(target)) for x in {*IN_USE.values()})


def _read_before(holder: type, method: str, keyword: str) -> None:
    """xarray builds plain datasets from our arrays too, and has no hook before it empties a file.
    So its own method is wrapped. It does more only for a file that we have yet to read, and leaves
    dask's arrays alone, which may be a template larger than memory."""
    write = getattr(holder, method)

    @functools.wraps(write)
    def wrapped(self: Any, *more: Any, **options: Any) -> Any:
        if _is_in_use(more[0] if more else options.get(keyword)):
            own = self.variables.values() if isinstance(self, xarray.Dataset) else [self.variable]
            for variable in *own, *self.coords.variables.values():
                if variable.chunks is None:
                    variable.load()
        return write(self, *more, **options)

    setattr(holder, method, wrapped)


for _holder in xarray.Dataset, xarray.DataArray:
    _read_before(_holder, "to_netcdf", "path")
    _read_before(_holder, "to_zarr", "store")


class _Guard:
    """xarray empties a file before it reads the arrays that it is to write there."""

    __slots__ = ()

    def to_netcdf(self, path: Any = None, *more: Any, **options: Any) -> Any:
        return self._apart_from(path).to_netcdf(path, *more, **options)

    def to_zarr(self, store: Any = None, *more: Any, **options: Any) -> Any:
        return self._apart_from(store).to_zarr(store, *more, **options)

    def _apart_from(self, target: Any) -> Any:
        plain: Any = super()
        if _is_in_use(target):
            plain.load()
        return plain


class DataArray(_Guard, xarray.DataArray):  # type: ignore[no-untyped-call]
    __slots__ = ()


class Dataset(_Guard, xarray.Dataset):  # type: ignore[no-untyped-call]
    __slots__ = ()

    def _construct_dataarray(self, name: Any) -> Any:
        return guarded(super()._construct_dataarray(name))


def guarded(arrays: Any) -> Any:
    """Makes them safe to save over a file that they have yet to read."""
    arrays.__class__ = Dataset if isinstance(arrays, xarray.Dataset) else DataArray
    return arrays
