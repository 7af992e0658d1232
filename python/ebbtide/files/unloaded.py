"""A result's large arrays, which are read from the client's temporary file as they are used."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from ebbtide.files.labels import Label

#: In a larger dataset, a larger array is saved a few rows at a time.
HELD_BYTES = 2**28
ELEMENTS_AT_ONCE = 2**21


class OnDisk(NamedTuple):
    shape: tuple[int, ...]
    path: str
    offset: int
    #: The file lasts as long as this does.
    holder: object


def labelled(values: Any, label: Label | None) -> Any:
    """A DataArray in the user's layout, of an array in memory or on disk."""
    import xarray

    from ebbtide.files.lazy import lazily

    if isinstance(values, np.ndarray):
        return label.restore(values) if label else xarray.DataArray(values)

    def mapped() -> Any:
        """Anew for each read, so that its pages do not stay with the process."""
        return labelled(np.memmap(values.path, float, "r", values.offset, values.shape), label)

    like = mapped()
    data = lazily(like.shape, float, lambda at: np.array(mapped().variable[at]))
    return xarray.DataArray(xarray.Variable(like.dims, data), like.coords)


def save_in_parts(dataset: Any, path: Path, kind: str) -> None:
    """xarray would load each array whole, so it gets only the small ones."""
    arrays = dataset.items() if dataset.nbytes > HELD_BYTES else ()
    large = {k: x for k, x in arrays if x.size > ELEMENTS_AT_ONCE and x.dtype == float}
    small = dataset.drop_vars(large)
    if kind == "zarr":
        # Version 3 warns either its writer or its readers about consolidated metadata.
        small.to_zarr(path, zarr_format=2, consolidated=not large)
    else:
        small.to_netcdf(path)
    if large:
        (_add_to_zarr if kind == "zarr" else _add_to_netcdf)(large, path)


def _add_to_netcdf(arrays: dict[str, Any], path: Path) -> None:
    import netCDF4

    with netCDF4.Dataset(path, "a") as file:
        file.set_fill_off()
        for name, x in arrays.items():
            for dim in [dim for dim in x.dims if dim not in file.dimensions]:
                file.createDimension(dim, x.sizes[dim])
            attrs = _attributes(x)
            stored = file.createVariable(name, "f8", x.dims, fill_value=attrs.pop("_FillValue"))
            stored.setncatts(attrs)
            stored.set_auto_maskandscale(False)
            for rows in _rows(x):
                stored[rows] = x.variable[rows].values


def _add_to_zarr(arrays: dict[str, Any], path: Path) -> None:
    import zarr

    group: Any = zarr.open_group(path, mode="a", zarr_format=2)
    for name, x in arrays.items():
        attrs = {key: np.asarray(each).tolist() for key, each in _attributes(x).items()}
        how = {"chunks": (next(_rows(x)).stop, *x.shape[1:]), "fill_value": attrs.pop("_FillValue")}
        how["attributes"] = attrs | {"_ARRAY_DIMENSIONS": [*x.dims]}
        stored = group.create_array(name, shape=x.shape, dtype=float, **how)
        for rows in _rows(x):
            stored[rows] = x.variable[rows].values
    zarr.consolidate_metadata(path, zarr_format=2)


def _attributes(x: Any) -> dict[str, Any]:
    coords = x.encoding.get("coordinates", " ".join(sorted({*x.coords} - {*x.dims})))
    return {"_FillValue": np.nan} | ({"coordinates": coords} if coords else {}) | dict(x.attrs)


def _rows(x: Any) -> Iterator[slice]:
    count = max(1, ELEMENTS_AT_ONCE // math.prod(x.shape[1:]))
    return (slice(at, min(at + count, len(x))) for at in range(0, len(x), count))
