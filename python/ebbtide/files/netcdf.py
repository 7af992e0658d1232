"""Reading NetCDF files. Each call opens its file and closes it, since a file cannot be written
again while it is open."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from ebbtide.files.apart import apart
from ebbtide.files.versions import HDF5, begins_with, descriptors

T = TypeVar("T")


def look_into(path: str | Path, look: Callable[..., T], *arguments: Any) -> T:
    """What `look` finds, given the open file and the arguments."""
    is_held = begins_with(path, HDF5) and bool(descriptors(path))
    return apart(_looked_into, Path(path).absolute(), is_held, look, arguments)


def _looked_into(path: Path, is_held: bool, look: Callable[..., T], arguments: Any) -> T:
    """HDF5 has one cache and one lock for all handles of a file. A user's may be older than its
    contents, and closing ours leaves their strings dangling. An image in memory shares nothing."""
    import netCDF4

    image: Any = np.memmap(path, mode="r") if is_held else None
    with netCDF4.Dataset(path, "r", memory=image) as file:
        file.set_auto_maskandscale(False)
        file.set_auto_chartostring(False)
        return look(file, *arguments)


def netcdf_store(path: str | Path) -> Any:
    """For `xarray.open_dataset`. It also has the names of the file's `groups`."""
    import xarray

    from ebbtide.files.lazy import unread

    path = Path(path).absolute()
    headers, attrs, encoding, groups = look_into(path, _header, path)
    variables = {}
    for name, (dims, shape, dtype, values, *described) in headers.items():
        read = partial(look_into, path, _part, name)
        data = unread(shape, dtype, read) if values is None else values
        variables[name] = xarray.Variable(dims, data, *described)
    backends: Any = xarray.backends
    store = backends.InMemoryDataStore(variables, attrs)
    store.get_encoding, store.groups = encoding.copy, groups
    return store


def _header(file: Any, path: Path) -> tuple[Any, ...]:
    """As xarray has it, with the values of the axes."""
    import xarray

    if file.disk_format == "NETCDF3" and not _is_whole(path, file):
        raise ValueError("it is shorter than its header says. Was it copied whole?")
    backends: Any = xarray.backends
    store = backends.NetCDF4DataStore(file, lock=False)
    variables, attrs = store.load()
    headers = {}
    for name, x in variables.items():
        values = _part(file, name, ...) if x.dims == (name,) else None
        own = x.encoding | {"source": os.fspath(path)}
        headers[name] = x.dims, x.shape, x.dtype, values, dict(x.attrs), own
    return headers, dict(attrs), store.get_encoding(), [*file.groups]


def _part(file: Any, name: str, at: Any) -> Any:
    found = file.variables[name][at]
    return np.asarray(found, object if isinstance(found, str) else None)


def _is_whole(path: Path, file: Any) -> bool:
    """NetCDF reads zeros past the end of a classic file, but not of an image of it in memory."""
    import netCDF4

    def last_values(dataset: Any) -> list[bytes]:
        dataset.set_auto_maskandscale(False)
        dataset.set_auto_chartostring(False)
        filled = [x for x in dataset.variables.values() if 0 not in x.shape]
        return [np.asarray(x[(-1,) * x.ndim]).tobytes() for x in filled]

    if not file.variables:  # A header that ends early lists none.
        return False
    image: Any = np.memmap(path, mode="r")
    if image.size < 2**24:  # It reads ahead of the header, which may be most of a small file.
        image = image.tobytes() + b"\1" * 2**16
    try:
        with netCDF4.Dataset("image", memory=image) as copy:
            return last_values(copy) == last_values(file)
    except (OSError, RuntimeError, ValueError):
        return False
