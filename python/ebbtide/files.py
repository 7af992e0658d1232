"""Users' arrays: in dicts, in xarray datasets, and in `.npz`, NetCDF and Zarr files."""

import os
import shutil
import tempfile
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError

Source = Mapping[Any, Any] | str | os.PathLike[str]
FORMATS = {".npz": "npz", ".nc": "netcdf4", ".nc4": "netcdf4", ".zarr": "zarr"}


def format_of(path: Path) -> str:
    if path.suffix.lower() not in FORMATS:
        raise InputError(f"{path}: the name must end in one of {', '.join(FORMATS)}")
    return FORMATS[path.suffix.lower()]


class Label(NamedTuple):
    """What xarray knows of an array, beside its numbers."""

    dims: tuple[Any, ...]
    shape: tuple[int, ...]
    coords: dict[Any, Any]
    units: str | None


class Dataset:
    """Named arrays of numbers. Each is loaded when first asked for, and only once."""

    def __init__(self, source: Source) -> None:
        self._source = source if isinstance(source, Mapping) else _open(Path(source))
        self._loaded: dict[str, NDArray[Any]] = {}
        self._axes: dict[str, tuple[Any, ...]] = {}
        # An xarray dataset lists only its data variables, but its coordinates are inputs too.
        self.names = [str(name) for name in getattr(self._source, "variables", self._source)]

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

    def labels(self) -> dict[str, Label]:
        """The labels of the inputs that have named axes. They outlive the file."""
        if isinstance(self._source, np.lib.npyio.NpzFile):
            return {}
        given = ((name, self._source[name]) for name in self.names)
        return {
            name: Label(
                x.dims,
                x.shape,
                {key: c.variable.to_base_variable().compute() for key, c in x.coords.items()},
                x.attrs.get("units"),
            )
            for name, x in given
            if hasattr(x, "coords")
        }

    def _load(self, name: str) -> NDArray[Any]:
        if name not in self.names:
            raise InputError(f"there is no input named `{name}`, only {', '.join(self.names)}")
        try:
            given = self._source[name]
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
        self._check_axis_order(name, getattr(given, "dims", ()))
        return _frozen(array, kind)

    def _check_axis_order(self, name: str, dims: tuple[Any, ...]) -> None:
        """On a square grid, a transposed field would otherwise pass for a good one."""
        for other, theirs in self._axes.items():
            if [d for d in dims if d in theirs] != [d for d in theirs if d in dims]:
                raise InputError(
                    f"the input `{name}` has axes {dims}, but `{other}` has {theirs}: "
                    "put them in one order, as `dataset.transpose(...)` does"
                )
        self._axes[name] = dims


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
