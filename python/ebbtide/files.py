"""Users' arrays: in dicts, in xarray datasets, and in `.npz`, NetCDF and Zarr files."""

import json
import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.axes import Axes, Label, is_geographic
from ebbtide.errors import InputError

if TYPE_CHECKING:
    import xarray

Source = Mapping[Any, Any] | str | os.PathLike[str]
FORMATS = {".npz": "npz", ".nc": "netcdf4", ".nc4": "netcdf4", ".zarr": "zarr"}
PACKING = {"scale_factor", "add_offset", "_FillValue", "missing_value"}
NEVER_WRITTEN = 9.969209968386869e36


def format_of(path: Path) -> str:
    if path.suffix.lower() not in FORMATS:
        raise InputError(f"{path}: the name must end in one of {', '.join(FORMATS)}")
    return FORMATS[path.suffix.lower()]


class Dataset:
    """Named arrays of numbers, in the layout that a model sees. Each is loaded when first asked
    for, and only once."""

    def __init__(self, source: Source) -> None:
        #: The file that the arrays came from, if that is known.
        self.path = _path_of(source)
        self.source = source if isinstance(source, Mapping) else _open(Path(source))
        self.variables = _variables(self.source)
        self.names = list(self.variables)
        # Listing the values of an `.npz` would load them all, and none has named axes.
        self._labelled = {
            name: x
            for name, x in ({} if is_npz(self.source) else self.variables).items()
            if hasattr(x, "dims")
        }
        self.axes = Axes(self._labelled)
        self._loaded: dict[str, NDArray[Any]] = {}
        self._labels: dict[str, Label] = {}

    def __getitem__(self, name: str) -> NDArray[Any]:
        """A read-only array of float64, int64 or bool."""
        if name not in self._loaded:
            self._loaded[name] = self._load(name)
        return self._loaded[name]

    def widen(self, names: Iterable[str]) -> None:
        """Only floats have gradients, yet a file may well hold its depths in whole metres."""
        whole = [name for name in names if name in self.names and self[name].dtype == np.int64]
        self._loaded |= {name: _frozen(self[name], np.float64) for name in whole}

    def flat(self, name: str) -> tuple[str, tuple[int, ...], NDArray[np.float64]]:
        """The element type, shape and elements, as the native layer takes them."""
        array = self[name]
        return array.dtype.name, array.shape, np.asarray(array, np.float64).ravel()

    def label(self, name: str) -> Label | None:
        """The label of an input that has named axes. It outlives the file."""
        if name in self._labelled and name not in self._labels:
            x = self._labelled[name]
            coords = {key: c for key, c in self._coords.items() if {*c.dims} <= {*x.dims}}
            layout = self.axes.order(x.dims), self.axes.flipped(x.dims)
            self._labels[name] = Label(x.dims, x.shape, coords, x.attrs.get("units"), *layout)
        return self._labels.get(name)

    def labels(self) -> dict[str, Label]:
        """An input that could not be laid out is one that the model did not use."""
        for name in self._labelled:
            with suppress(InputError):
                self.label(name)
        return {name: self._labels[name] for name in self._labelled if name in self._labels}

    def labelled(self, name: str, values: NDArray[Any]) -> "xarray.DataArray":
        """Values in the model's layout, with the layout, coordinates and units of an input."""
        import xarray

        label = self.label(name)
        if label is None:
            return xarray.DataArray(values, name=name)
        units = {"units": label.units} if label.units else {}
        return label.restore(values).rename(name).assign_attrs(units)

    def arranged(self, name: str, given: Any) -> NDArray[Any]:
        """An array that goes with an input, such as its bounds, in the model's layout. Named axes
        are matched with the input's. A plain array is laid out as the input is stored."""
        label = self.label(name)
        if label is None or not np.ndim(given):
            return np.asarray(given)
        if hasattr(given, "coords") and {*given.dims} <= {*label.dims}:
            like = label.restore(np.broadcast_to(0.0, label.model_shape))
            given = _gathered({name: like, "given": given})["given"]
            given = given.set_dims(dict(zip(label.dims, label.shape, strict=True))).values
        elif hasattr(given, "coords") and label.is_rearranged:
            raise InputError(f"the axes {given.dims} are not those of `{name}`, {label.dims}")
        return label.arrange(np.broadcast_to(given, label.shape))

    @cached_property
    def _coords(self) -> dict[str, Any]:
        """Latitudes and longitudes count as coordinates, even where a file does not say so."""
        holders = [self.source] if hasattr(self.source, "coords") else self.source.values()
        declared = {key for x in holders for key in getattr(x, "coords", ())}
        return {
            key: x.to_base_variable().compute()
            for key, x in self._labelled.items()
            if key in declared or (x.ndim and any(is_geographic(role, key, x) for role in "yx"))
        }

    def flipped_axis(self) -> str | None:
        """An axis of a map that the model sees from its other end, if there is one."""
        maps = {self.axes.of_map(x.dims) or () for x in self._labelled.values()}
        return min((dim for dims in maps for dim in self.axes.flipped(dims)), default=None)

    def _load(self, name: str) -> NDArray[Any]:
        if name not in self.names:
            raise InputError(f"there is no input named `{name}`, only {', '.join(self.names)}")
        try:
            given = (
                decoded(self.variables[name]) if name in self._labelled else self.variables[name]
            )
            array = np.asarray(given)
        except Exception as error:
            raise InputError(f"the input `{name}` cannot be read: {error}") from error
        kind = {"f": np.float64, "i": np.int64, "u": np.int64, "b": np.bool_}.get(array.dtype.kind)
        if kind is None:
            raise InputError(f"the input `{name}` must hold real numbers, not {array.dtype}")
        if np.ma.is_masked(given):
            array, kind = np.where(given.mask, np.nan, array), np.float64
        if kind is np.int64 and array.size and max(int(array.max()), -int(array.min())) > 2**53:
            raise InputError(f"the input `{name}` holds integers beyond 2**53")
        if name not in self._labelled:
            self._check_unnamed(name, array.shape)
            return _frozen(array, kind)
        dims = self._labelled[name].dims
        layout = Label(dims, array.shape, {}, None, self.axes.order(dims), self.axes.flipped(dims))
        return _frozen(layout.arrange(array), kind)

    def _check_unnamed(self, name: str, shape: tuple[int, ...]) -> None:
        """A plain array could be in the layout of its named neighbours, or in the model's."""
        for other, x in self._labelled.items():
            if min(len(shape), x.ndim) > 1 and sorted(shape[-2:]) == sorted(x.shape[-2:]):
                label = self.label(other)
                if label and label.is_rearranged:
                    raise InputError(
                        f"the input `{name}` has no named axes, so it cannot be matched with "
                        f"`{other}`, which is stored transposed or flipped. Give it axes, as "
                        f"`inputs[{other!r}].copy(data=...)` does"
                    )


def is_npz(source: Any) -> bool:
    return isinstance(source, np.lib.npyio.NpzFile)


def _path_of(source: Source) -> str | None:
    """A dataset in memory may have changed since it was read, so its file is not named."""
    return None if isinstance(source, Mapping) else str(Path(source).absolute())


def _variables(source: Mapping[Any, Any]) -> Mapping[str, Any]:
    """All the inputs by name. Coordinates are inputs too."""
    if is_npz(source):
        return source
    if not hasattr(source, "variables") and any(hasattr(x, "coords") for x in source.values()):
        return _gathered(source)
    return {str(name): x for name, x in getattr(source, "variables", source).items()}


def _gathered(arrays: Mapping[Any, Any]) -> dict[str, Any]:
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
                    f"them on one grid, as `{name}.interp_like({other})` does"
                )
        found[name] = x
    coords = {
        key: c.variable
        for x in reversed(found.values())
        for key, c in getattr(x, "coords", {}).items()
    }
    variables = {name: x.variable if hasattr(x, "coords") else x for name, x in found.items()}
    return variables | {key: c for key, c in coords.items() if key not in variables}


def _same_cells(a: NDArray[Any], b: NDArray[Any]) -> bool:
    """One file may hold in single precision what another holds in double."""
    if a.shape == b.shape and a.dtype.kind == b.dtype.kind == "f":
        return np.array_equal(a.astype(np.float32), b.astype(np.float32))
    return np.array_equal(a, b)


def decoded(variable: Any) -> Any:
    """An xarray variable as plain numbers, with NaN for all that the CF conventions call missing.
    Times are numbers in the units of their file."""
    import xarray

    if variable.dtype.kind in "MO" and "units" in variable.encoding:
        variable = xarray.coders.CFDatetimeCoder().encode(variable)
    if PACKING & variable.attrs.keys():
        alone = xarray.Dataset({"only": variable})
        variable = xarray.decode_cf(alone, decode_times=False, decode_timedelta=False)[
            "only"
        ].variable
    if variable.dtype.kind not in "fiu":
        return variable

    # xarray leaves alone the valid range, and NetCDF's mark of what was never written.
    values, attrs, encoding = variable.values, dict(variable.attrs), variable.encoding
    limits = attrs.pop("valid_min", -np.inf), attrs.pop("valid_max", np.inf)
    low, high = limits = attrs.pop("valid_range", limits)
    if {"scale_factor", "add_offset"} & encoding.keys() and any(
        np.asarray(limit).dtype.kind in "iu" for limit in limits
    ):
        packed = np.array([low - 0.5, high + 0.5])
        low, high = sorted(packed * encoding.get("scale_factor", 1) + encoding.get("add_offset", 0))
    missing = (values < low) | (values > high)
    if values.dtype.kind == "f":
        missing |= values == NEVER_WRITTEN
    values = np.where(missing, np.nan, values) if missing.any() else values
    return xarray.Variable(variable.dims, values, attrs)


def _frozen(array: Any, dtype: Any) -> NDArray[Any]:
    view: NDArray[Any] = np.asarray(array, dtype, order="C").view()
    view.flags.writeable = False
    return view


def _open(path: Path) -> Mapping[Any, Any]:
    kind = format_of(path)
    if not path.exists():
        raise InputError(f"{path} does not exist")
    try:
        if kind == "npz":
            return np.load(path)
        import xarray

        # Times stay numbers in the file's own units, since a model computes with numbers.
        options: Any = {"decode_times": False, "decode_timedelta": False}
        options |= {"consolidated": False} if kind == "zarr" else {}
        return xarray.open_dataset(path, engine=kind, **options)
    except Exception as error:
        raise InputError(f"{path} cannot be read: {error}") from error


def save_arrays(arrays: Mapping[Any, Any], path: Path) -> None:
    """Writes an xarray dataset or a dict whole. An `.npz` gets a dataset's coordinates as arrays,
    and its attributes, units and axes as JSON in the array `provenance`."""
    import xarray

    kind = format_of(path)
    if kind == "npz":
        plain: Any = {name: np.asarray(x) for name, x in _variables(arrays).items()}
        plain |= {name: x.astype(str) for name, x in plain.items() if x.dtype.kind in "OT"}
        if isinstance(arrays, xarray.Dataset):
            variables = arrays.variables.items()
            units = {name: x.attrs["units"] for name, x in variables if "units" in x.attrs}
            labels = {"units": units, "axes": {name: x.dims for name, x in variables}}
            plain["provenance"] = json.dumps(arrays.attrs | labels, default=str)
        return write_whole(path, lambda to: np.savez(to, **plain))
    # Packing belongs to the file that the arrays came from, whose format may be another.
    dataset = arrays if isinstance(arrays, xarray.Dataset) else xarray.Dataset(arrays)
    dataset = dataset.drop_encoding()
    if kind == "zarr":
        # Version 3 warns either its writer or its readers about consolidated metadata.
        return write_whole(path, lambda to: dataset.to_zarr(to, zarr_format=2))
    write_whole(path, dataset.to_netcdf)


def write_whole(path: Path, write: Callable[[Path], object]) -> None:
    """Has `write` make a file or folder aside, syncs it, and only then gives it its name."""
    try:
        stage = Path(tempfile.mkdtemp(prefix=f".{path.name}.", dir=path.parent))
        try:
            staged = stage / path.name
            write(staged)
            for part in [*staged.rglob("*"), staged]:
                _sync(part)
            _replace(staged, path, aside=stage / "replaced")
            _sync(path.parent)
        finally:
            shutil.rmtree(stage)
    except (OSError, RuntimeError) as error:  # netCDF4 reports a full disk as a RuntimeError
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"{path} cannot be written: {cause}") from error


def _replace(staged: Path, path: Path, aside: Path) -> None:
    """A folder cannot be renamed over another, so an older Zarr store steps aside first."""
    if staged.is_dir() and any((path / name).exists() for name in ("zarr.json", ".zgroup")):
        path.rename(aside)
        try:
            staged.rename(path)
        except BaseException:
            aside.rename(path)
            raise
    else:
        staged.replace(path)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
