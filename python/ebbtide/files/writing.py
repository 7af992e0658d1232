"""Files appear whole or not at all."""

import datetime
import io
import json
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files.reading import format_of, variables_of
from ebbtide.files.unloaded import save_in_parts


def save_arrays(arrays: Mapping[Any, Any], path: Path) -> None:
    """Writes an xarray dataset or a dict whole. An `.npz` gets a dataset's coordinates as arrays,
    and its attributes, units and axes as JSON in the array `provenance`."""
    import xarray

    kind = format_of(path)
    if kind != "npz" or isinstance(arrays, xarray.Dataset):
        arrays = _storable(arrays if isinstance(arrays, xarray.Dataset) else xarray.Dataset(arrays))
    if kind == "npz":
        variables = [_variable(name, x) for name, x in variables_of(arrays).items()]
        attrs = arrays.attrs if isinstance(arrays, xarray.Dataset) else None
        attributes = None if attrs is None else json.dumps(attrs, default=str)
        return write_whole(path, lambda to: _native.write_npz(to, variables, attributes))
    try:
        write_whole(path, lambda to: save_in_parts(arrays, to, kind))
    except (TypeError, ValueError) as error:
        raise InputError(f"{path} cannot be written: {error}") from error


def _storable(given: Any) -> Any:
    """A dataset without what only pandas can hold: stacked axes keep their levels as coordinates,
    times with a zone are in UTC, and categories, periods and intervals are plain values or text."""
    import pandas

    stacked = [dim for dim in given.dims if isinstance(given.indexes.get(dim), pandas.MultiIndex)]
    # Packing belongs to the file that the arrays came from, whose format may be another.
    dataset = without_encoding(given.reset_index(stacked))
    for name, x in dict(dataset.variables).items():
        if not isinstance(x.dtype, np.dtype) or x.dtype.kind == "O":
            values = np.asarray(x).ravel()
            first = values[0] if values.size else None
            if getattr(first, "tzinfo", None):
                values = pandas.to_datetime(values, utc=True).tz_localize(None).to_numpy()
            elif isinstance(first, pandas.Interval | pandas.Period | tuple) or (
                type(first) is datetime.date
            ):
                values = np.array([str(each) for each in values])
            dataset[name] = x.dims, values.reshape(x.shape), x.attrs
        # Where a grid has several kinds of point, only this says which are the variable's.
        if "coordinates" in given.variables[name].encoding:
            dataset.variables[name].encoding["coordinates"] = given[name].encoding["coordinates"]
    return dataset


def without_encoding(given: Any) -> Any:
    """In an older xarray, `drop_encoding` loads every array."""
    dataset = given.copy()
    for holder in dataset, *dataset.variables.values():
        holder.encoding = {}
    return dataset


def write_whole(path: Path, write: Callable[[Path], object]) -> None:
    """Has `write` make a file or folder aside, syncs it, and only then gives it its name. A link is
    written through, not replaced."""
    try:
        _native.replace_whole(path, write)
    except (OSError, RuntimeError) as error:  # netCDF4 reports a full disk as a RuntimeError
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"{path} cannot be written: {cause}") from error


def _variable(name: str, array: Any) -> tuple[str, Any, str | None, list[str]]:
    """An array with its units and axes, as the native writer takes it."""
    values = np.asarray(array, order="C")
    encoded = io.BytesIO()
    if values.dtype != float:
        np.save(encoded, values.astype(str) if values.dtype.kind in "OT" else values)
    units = getattr(array, "attrs", {}).get("units")
    axes = [str(dim) for dim in getattr(array, "dims", ())]
    return name, encoded.getvalue() or values, None if units is None else str(units), axes
