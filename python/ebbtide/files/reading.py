"""Opening users' files, and finding the arrays in them."""

import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.axes import is_geographic
from ebbtide.files.grids import same_cells, within_a_cell
from ebbtide.files.values import AS_NUMBERS, LONE_ZEROS, UNCLEAR_FILL

FORMATS = {".npz": "npz", ".nc": "netcdf4", ".nc4": "netcdf4", ".zarr": "zarr"}
# Values are decoded when they are read, in the same way as those of a dataset in memory.
AS_STORED: Any = {"mask_and_scale": False, **AS_NUMBERS}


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
            return _open_zarr(path), lambda: None
        stores: Any = xarray.backends.NetCDF4DataStore
        store = stores.open(str(path.absolute()))
        try:
            if store.ds.disk_format == "NETCDF3" and not _is_whole(path, store.ds):
                raise ValueError("it is shorter than its header says. Was it copied whole?")
            return xarray.open_dataset(store, **AS_STORED), store.close
        finally:
            store.close()
    except Exception as error:
        raise InputError(f"{path} cannot be read: {error}") from error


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


def _open_zarr(path: Path) -> Any:
    """Zarr gives every array a fill value, which need not mark anything as missing. In Zarr 2,
    xarray keeps a `_FillValue` nowhere else."""
    import xarray
    import zarr

    dataset = xarray.open_dataset(path, engine="zarr", consolidated=False, **AS_STORED)
    arrays = dict(zarr.open_group(path, mode="r", use_consolidated=False).arrays())
    # Both are xarray's defaults, and neither is Zarr's.
    fills = [array.metadata.fill_value for array in arrays.values()]
    is_by_xarray = (path / ".zmetadata").exists() or any(x is None or x != x for x in fills)
    for name, array in arrays.items():
        variable, fill = dataset.variables[name], array.metadata.fill_value
        if array.metadata.zarr_format == 2:
            variable.attrs.pop("_FillValue", None)
            variable.attrs |= {k: x for k, x in array.attrs.items() if k == "_FillValue"}
        if variable.dtype.kind not in "fiu" or "_FillValue" in variable.attrs or fill is None:
            continue
        is_packed = not variable.attrs.keys().isdisjoint(["scale_factor", "add_offset"])
        is_older = array.metadata.zarr_format == 2
        if fill != 0 and (is_older or _is_a_mark(fill, variable.dtype)):
            variable.attrs["_FillValue"] = fill
        elif "missing_value" in variable.attrs:
            continue
        elif is_older and not (is_packed or is_by_xarray):
            variable.encoding[LONE_ZEROS] = name not in dataset.dims
        elif is_older or fill not in (0, 1):
            variable.encoding[UNCLEAR_FILL] = fill
    return dataset


def _is_a_mark(fill: Any, dtype: np.dtype[Any]) -> bool:
    """Whether it is one of the numbers that are customary for no value."""
    if not abs(fill) < 1e9 or re.fullmatch(r"-?9{2,}\.(0|9+)|-9\.9+", str(fill + 0.0)):
        return True
    ends = [np.iinfo(dtype).min, np.iinfo(dtype).max, -1] if dtype.kind in "iu" else []
    return fill in (*ends, -32767, -32768)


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
    origins: dict[str, str] = {}
    places: dict[Any, tuple[str, Any]] = {}
    for name, x in found.items():
        x = _on_known_places(name, x, places) if hasattr(x, "coords") else x
        for dim in getattr(x, "indexes", ()) if hasattr(x, "coords") else ():
            other, expected = first.setdefault(dim, (name, x[dim].values))
            units = str(x[dim].attrs.get("units"))
            if " since " in units and origins.setdefault(dim, units) != units:
                raise InputError(
                    f"the inputs `{name}` and `{other}` count `{dim}` in different units: open "
                    "them with their times decoded"
                )
            if not same_cells(x[dim].values, expected):
                x = x.isel({dim: slice(None, None, -1)})
            if not same_cells(x[dim].values, expected):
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
        if key in variables and same_cells(np.asarray(variables[key]), values):
            variables[key] = coords[key]
        elif key in variables and values.dtype.kind in "fiuM" and (values[:1] > values[-1:]).any():
            raise InputError(f"the input `{key}` is not the coordinate `{key}` of `{other}`")
    return variables | {key: c for key, c in coords.items() if key not in variables}


def _on_known_places(name: str, x: Any, known: dict[Any, tuple[str, Any]]) -> Any:
    """Latitudes and longitudes need not be an axis's own coordinate. Those that are first seen here
    become `known`."""
    for key in [key for key in x.coords if key not in x.indexes]:
        role = next((role for role in "yx" if is_geographic(role, key, x[key])), None)
        if role is None or not x[key].ndim or x[key].dtype.kind not in "fiu":
            continue
        other, theirs = known.setdefault((key, *sorted(x[key].sizes.items())), (name, x[key]))
        turns = [{}, {theirs.dims[0]: slice(None, None, -1)}][: 2 if theirs.ndim == 1 else 1]
        for turn in turns:
            ours = x[key].isel(turn).transpose(*theirs.dims)
            if within_a_cell(ours.values, theirs.values, wraps=role == "x"):
                x = x.isel(turn)
                break
        else:
            raise InputError(
                f"the inputs `{name}` and `{other}` differ in their coordinate `{key}`: put them "
                "on one grid, or rename the axes"
            )
    return x
