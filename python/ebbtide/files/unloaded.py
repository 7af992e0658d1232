"""A result's large arrays, which are read from the client's temporary file as they are used."""

import math
import os
import weakref
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.files.apart import apart
from ebbtide.files.labels import Label
from ebbtide.files.locking import in_library

#: A larger result is fetched to a temporary file.
FETCHED_BYTES = 2**29
#: In a larger dataset, a larger array is saved a few rows at a time.
HELD_BYTES = 2**28
ELEMENTS_AT_ONCE = 2**21


class OnDisk:
    """Doubles in a file that has no name. It holds a descriptor of its own, which a forked process
    inherits, so `path` need serve only at first."""

    def __init__(self, shape: list[int], path: str, offset: int) -> None:
        self.shape, self._offset, self._file = (*shape,), offset, os.open(path, os.O_RDONLY)
        weakref.finalize(self, os.close, self._file).atexit = False

    def __reduce__(self) -> Any:
        raise TypeError("a descriptor means nothing in another process")

    def read(self, cells: list[Any], start: int = 0) -> NDArray[np.float64]:
        """`cells` rise, and are those along each of the last axes, in the block at `start`."""
        if not cells:
            return self._elements(start, 1).reshape(())
        found = np.empty([len(x) for x in cells])
        (rows, *others), shape = cells, self.shape[len(self.shape) - len(cells) + 1 :]
        size, done = math.prod(shape), 0
        while done < len(rows) and found.size:
            first = start + int(rows[done]) * size
            end = max(done + 1, bisect_left(rows, rows[done] + ELEMENTS_AT_ONCE // size))
            # A series at one point is better read by itself than with all its maps.
            if size > ELEMENTS_AT_ONCE or (size > 2**14 and 2 * len(others[0]) < shape[0]):
                found[done], end = self.read(others, first), done + 1
            else:
                near = np.asarray(rows[done:end]) - rows[done]
                block = self._elements(first, (near[-1] + 1) * size).reshape(-1, *shape)
                for axis, each in enumerate([near, *others]):
                    is_all = np.array_equal(each, np.arange(block.shape[axis]))
                    block = block if is_all else block.take(each, axis)
                found[done:end] = block
            done = end
        return found

    def _elements(self, start: int, count: int) -> NDArray[np.float64]:
        found = np.empty(count)
        if os.preadv(self._file, [found.data], self._offset + 8 * start) != found.nbytes:
            raise OSError("a result's temporary file has been cut short")
        return found


def labelled(values: Any, label: Label | None) -> Any:
    """A DataArray in the user's layout, of an array in memory or on disk."""
    import xarray

    from ebbtide.files.lazy import lazily

    if isinstance(values, np.ndarray):
        return label.restore(values) if label else xarray.DataArray(values)
    dims = tuple(f"dim_{i}" for i in range(len(values.shape)))
    label = label or Label(dims, values.shape, {}, None, dims, ())
    like = label.restore(np.broadcast_to(0.0, values.shape))
    data = lazily(like.shape, float, partial(_part, values, label), is_local=True)
    return xarray.DataArray(xarray.Variable(like.dims, data), like.coords)


def _part(values: OnDisk, label: Label, at: tuple[Any, ...]) -> NDArray[np.float64]:
    """`at` is in the user's layout, and rises along each axis."""
    keys = dict(zip(label.dims, at, strict=True))
    turned = label.reversed
    cells = []
    for dim, n in zip(label.order, values.shape, strict=True):
        key = keys[dim]
        each = np.arange(*key.indices(n)) if isinstance(key, slice) else np.atleast_1d(key) % n
        cells.append(n - 1 - each[::-1] if dim in turned else each)
    found = np.flip(values.read(cells), tuple(map(label.order.index, turned)))
    picks = tuple(0 if isinstance(key, int | np.integer) else slice(None) for key in at)
    return found.transpose([label.order.index(dim) for dim in label.dims])[picks]


def save_in_parts(dataset: Any, path: Path, kind: str) -> None:
    """xarray would load each array whole, so it gets only the small ones."""
    for name in map(str, dataset.variables):
        if "/" in name or (kind == "zarr" and ("\\" in name or name.startswith("."))):
            raise ValueError(f"`{name}` cannot name an array there: rename it, or save an .npz")
    arrays = dataset.items() if dataset.nbytes > HELD_BYTES else ()
    large = {k: x for k, x in arrays if x.size > ELEMENTS_AT_ONCE and x.dtype.kind in "fiu"}
    small = dataset.drop_vars(large).compute()
    if kind == "zarr":
        # Version 3 warns either its writer or its readers about consolidated metadata.
        small.to_zarr(path, zarr_format=2, consolidated=not large)
    else:
        apart(_save_netcdf, small, path.absolute())
    if large:
        (_add_to_zarr if kind == "zarr" else _add_to_netcdf)(large, path)


def _save_netcdf(dataset: Any, path: Path) -> None:
    """`to_netcdf` takes xarray's lock for the values, and writes the header with none."""
    import xarray

    backends: Any = xarray.backends
    with closing(backends.NetCDF4DataStore.open(path, "w", lock=in_library)) as store:
        dataset.dump_to_store(store)


def _add_to_netcdf(arrays: dict[str, Any], path: Path) -> None:
    for name, x in arrays.items():
        header = dict(x.sizes), x.dtype, _attributes(x)
        for rows in _rows(x):
            apart(_add_rows, path.absolute(), name, header, rows, x.variable[rows].values)


def _add_rows(path: Path, name: str, header: tuple[Any, ...], rows: slice, values: Any) -> None:
    import netCDF4

    sizes, dtype, attrs = header
    with netCDF4.Dataset(path, "a") as file:
        file.set_fill_off()
        if name not in file.variables:
            for dim in [dim for dim in sizes if dim not in file.dimensions]:
                file.createDimension(dim, sizes[dim])
            made = file.createVariable(name, dtype, (*sizes,), fill_value=attrs["_FillValue"])
            made.setncatts({key: x for key, x in attrs.items() if key != "_FillValue"})
        file.set_auto_maskandscale(False)
        file.variables[name][rows] = values


def _add_to_zarr(arrays: dict[str, Any], path: Path) -> None:
    import zarr

    group: Any = zarr.open_group(path, mode="a", zarr_format=2)
    for name, x in arrays.items():
        attrs = {key: np.asarray(each).tolist() for key, each in _attributes(x).items()}
        how = {"chunks": (next(_rows(x)).stop, *x.shape[1:]), "fill_value": attrs.pop("_FillValue")}
        how["attributes"] = attrs | {"_ARRAY_DIMENSIONS": [*x.dims]}
        stored = group.create_array(name, shape=x.shape, dtype=x.dtype, **how)
        for rows in _rows(x):
            stored[rows] = x.variable[rows].values
    zarr.consolidate_metadata(path, zarr_format=2)


def _attributes(x: Any) -> dict[str, Any]:
    coords = x.encoding.get("coordinates", " ".join(sorted({*x.coords} - {*x.dims})))
    fill = {"_FillValue": np.nan if x.dtype.kind == "f" else None}
    return fill | ({"coordinates": coords} if coords else {}) | dict(x.attrs)


def _rows(x: Any) -> Iterator[slice]:
    count = max(1, ELEMENTS_AT_ONCE // math.prod(x.shape[1:]))
    return (slice(at, min(at + count, len(x))) for at in range(0, len(x), count))
