"""Opening users' files, and finding the arrays in them."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.values import AS_NUMBERS, UNCLEAR_ZERO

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
    """Zarr gives every array a fill value. Its default of 0 marks nothing as missing."""
    import xarray
    import zarr

    dataset = xarray.open_dataset(path, engine="zarr", consolidated=False, **AS_STORED)
    for name, array in zarr.open_group(path, mode="r", use_consolidated=False).arrays():
        variable, fill = dataset.variables[name], array.metadata.fill_value
        if array.metadata.zarr_format == 2:
            variable.attrs.pop("_FillValue", None)
            variable.attrs |= {k: x for k, x in array.attrs.items() if k == "_FillValue"}
        if variable.dtype.kind not in "fiu" or "_FillValue" in variable.attrs or fill is None:
            continue
        is_packed = not variable.attrs.keys().isdisjoint(["scale_factor", "add_offset"])
        if fill != 0:
            variable.attrs["_FillValue"] = fill
        elif array.metadata.zarr_format == 2 and (is_packed or (path / ".zmetadata").exists()):
            # Both are signs of xarray, which keeps a `_FillValue` nowhere but in the fill value.
            variable.encoding[UNCLEAR_ZERO] = "missing_value" not in variable.attrs
    return dataset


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
    for name, x in found.items():
        for dim in getattr(x, "indexes", ()) if hasattr(x, "coords") else ():
            other, expected = first.setdefault(dim, (name, x[dim].values))
            units = str(x[dim].attrs.get("units"))
            if " since " in units and origins.setdefault(dim, units) != units:
                raise InputError(
                    f"the inputs `{name}` and `{other}` count `{dim}` in different units: open "
                    "them with their times decoded"
                )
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
    """One file may hold in single precision what another holds in double. Yet times that count
    from long ago differ by less than that."""
    if a.shape == b.shape and a.dtype.kind == b.dtype.kind == "f":
        rounding = np.finfo(np.float32).eps * np.abs(b) + 1e-9
        spacing = np.abs(np.diff(b)).min(initial=np.inf)
        return bool((np.abs(a - b) <= np.minimum(rounding, spacing / 10)).all())
    return np.array_equal(a, b)
