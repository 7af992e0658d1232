"""Opening users' files, and decoding what they hold."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError

FORMATS = {".npz": "npz", ".nc": "netcdf4", ".nc4": "netcdf4", ".zarr": "zarr"}
PACKING = {"scale_factor", "add_offset", "_FillValue", "missing_value"}
NEVER_WRITTEN = {"f4": 15 * 2.0**119, "f8": 15 * 2.0**119, "i2": -32767, "i4": -2147483647}
# Times stay numbers in the file's own units, since a model computes with numbers.
AS_NUMBERS: Any = {"decode_times": False, "decode_timedelta": False}


def format_of(path: Path) -> str:
    if path.suffix.lower() not in FORMATS:
        raise InputError(f"{path}: the name must end in one of {', '.join(FORMATS)}")
    return FORMATS[path.suffix.lower()]


def open_arrays(path: Path) -> tuple[Mapping[Any, Any], Callable[[], None]]:
    """A file's arrays, unread, and a function that lets go of it until one of them is read. A
    NetCDF file cannot be written again while it is open."""
    kind = format_of(path)
    if not path.exists():
        raise InputError(f"{path} does not exist")
    try:
        if kind == "npz":
            return np.load(path), lambda: None
        import xarray

        if kind == "zarr":
            options = {"engine": kind, "consolidated": False, **AS_NUMBERS}
            return xarray.open_dataset(path, **options), lambda: None
        stores: Any = xarray.backends.NetCDF4DataStore
        store = stores.open(str(path.absolute()))
        try:
            _check_whole(path, store.ds.data_model)
            return xarray.open_dataset(store, **AS_NUMBERS), store.close
        finally:
            store.close()
    except Exception as error:
        raise InputError(f"{path} cannot be read: {error}") from error


def _check_whole(path: Path, data_model: str) -> None:
    """NetCDF's own library reads zeros past the end of a classic file. SciPy's does not."""
    if data_model in ("NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET"):
        from scipy.io import netcdf_file

        try:
            netcdf_file(path, mmap=True).close()
        except ValueError:
            raise ValueError("it is shorter than its header says. Was it copied whole?") from None


def is_npz(source: Any) -> bool:
    return isinstance(source, np.lib.npyio.NpzFile)


def variables_of(source: Mapping[Any, Any]) -> Mapping[str, Any]:
    """All the inputs by name. Coordinates are inputs too."""
    if is_npz(source):
        return source
    if not hasattr(source, "variables") and any(hasattr(x, "coords") for x in source.values()):
        return gathered(source)
    return {str(name): x for name, x in getattr(source, "variables", source).items()}


def gathered(arrays: Mapping[Any, Any]) -> dict[str, Any]:
    """The arrays of a dict each have their own coordinates, which must be the same cells."""
    found = {str(name): x for name, x in arrays.items()}
    first: dict[str, tuple[str, Any]] = {}
    for name, x in found.items():
        for dim in getattr(x, "indexes", ()) if hasattr(x, "coords") else ():
            other, expected = first.setdefault(dim, (name, x[dim].values))
            if not _same_cells(x[dim].values, expected):
                x = x.isel({dim: slice(None, None, -1)})
            if not _same_cells(x[dim].values, expected):
                raise InputError(
                    f"the inputs `{name}` and `{other}` differ in their coordinate `{dim}`: put "
                    f"them on one grid, as `{name}.interp_like({other})` does, or rename the axis"
                )
        found[name] = x
    coords = {
        key: c.variable
        for x in reversed(found.values())
        for key, c in getattr(x, "coords", {}).items()
    }
    variables = {name: x.variable if hasattr(x, "coords") else x for name, x in found.items()}
    for key, (other, values) in first.items():
        if key in variables and _same_cells(np.asarray(variables[key]), values):
            variables[key] = coords[key]
        elif key in variables and values.dtype.kind in "fiuM" and (values[:1] > values[-1:]).any():
            raise InputError(f"the input `{key}` is not the coordinate `{key}` of `{other}`")
    return variables | {key: c for key, c in coords.items() if key not in variables}


def _same_cells(a: NDArray[Any], b: NDArray[Any]) -> bool:
    """One file may hold in single precision what another holds in double."""
    if a.shape == b.shape and a.dtype.kind == b.dtype.kind == "f":
        return np.allclose(a, b, rtol=np.finfo(np.float32).eps, atol=1e-9)
    return np.array_equal(a, b)


def decoded(variable: Any) -> Any:
    """An xarray variable as plain numbers, with NaN for all that the CF conventions call missing.
    Times are numbers in the units of their file."""
    import xarray

    if variable.dtype.kind in "MO" and "units" in variable.encoding:
        variable = xarray.coders.CFDatetimeCoder().encode(variable)
    if PACKING & variable.attrs.keys():
        alone = xarray.Dataset({"only": variable})
        variable = xarray.decode_cf(alone, **AS_NUMBERS)["only"].variable
    if variable.dtype.kind not in "fiu":
        return variable

    # xarray leaves alone the valid range, and NetCDF's mark of what was never written.
    values, attrs, encoding = variable.values, dict(variable.attrs), variable.encoding
    has_fill = encoding.get("_FillValue") is not None
    limits = attrs.pop("valid_min", -np.inf), attrs.pop("valid_max", np.inf)
    low, high = limits = attrs.pop("valid_range", limits)
    if {"scale_factor", "add_offset"} & encoding.keys() and any(
        np.asarray(limit).dtype.kind in "iu" for limit in limits
    ):
        packed = np.array([low - 0.5, high + 0.5])
        low, high = sorted(packed * encoding.get("scale_factor", 1) + encoding.get("add_offset", 0))
    missing = (values < low) | (values > high)
    never = NEVER_WRITTEN.get(np.dtype(encoding.get("dtype", values.dtype)).str[1:])
    if never and "dtype" in encoding and not has_fill:
        never = never * encoding.get("scale_factor", 1.0) + encoding.get("add_offset", 0.0)
        missing |= np.abs(values - never) <= abs(encoding.get("scale_factor", 0.0)) / 2
    values = np.where(missing, np.nan, values) if missing.any() else values
    return xarray.Variable(variable.dims, values, attrs)
