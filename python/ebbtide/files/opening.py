"""Files as xarray datasets whose numbers are those that a model would see."""

import os
from contextlib import suppress
from functools import lru_cache
from typing import TYPE_CHECKING, Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import streams
from ebbtide.files.clocks import dated
from ebbtide.files.dataset import Dataset
from ebbtide.files.joining import joined
from ebbtide.files.overwriting import OPENED, keep_until_read
from ebbtide.files.ranges import parts_of
from ebbtide.files.reading import UNORDERED, File, ValidRange, is_npz
from ebbtide.files.values import FILLS, LIMITS, PACKING, UNCLEAR_FILL, UnclearFillError, flags_of

if TYPE_CHECKING:
    import xarray

Path = str | os.PathLike[str]
APPLIED = {*PACKING, *FILLS, *LIMITS, UNCLEAR_FILL}


def open(
    paths: Path | list[Path], *, valid_range: ValidRange = None, allow_gaps: bool = False
) -> "xarray.Dataset":
    """Opens a NetCDF or Zarr file, or joins several by their coordinates. Its arrays are unpacked,
    with NaN for all that is missing and no valid range left, so any arithmetic on them is safe.
    They are read as they are used.

    `valid_range` settles values outside a range that are no flags or marks: `"apply"` makes them
    NaN, and `"ignore"` keeps them. A dict says so for some arrays by name. `allow_gaps` joins
    files although one may be missing from them.
    """
    listed = [paths] if isinstance(paths, str | os.PathLike) else [*paths]
    files = [_opened(File(path, valid_range)) for path in listed]
    if not files:
        raise InputError("`eb.open` was given no files")
    return joined(files, allow_gaps) if files[1:] else files[0]


def _opened(file: File) -> Any:
    dataset = Dataset(file)
    if is_npz(dataset.source):
        raise InputError(f"{dataset.path} names no axes: open it with `np.load`")
    variables = {name: _unread(dataset, name, _widest(dataset, name)) for name in dataset.names}
    times = {}
    for name, x in variables.items():
        try:
            times[name] = dated(x)
        except ValueError as error:
            raise InputError(f"`{name}` of {dataset.path} cannot be read: {error}") from error
    for name, x in variables.items():  # CF's bounds have the units of their coordinate.
        bounds = str(x.attrs.get("bounds"))
        if times[name] is not x and bounds in variables:
            clock = {key: x.attrs[key] for key in ("units", "calendar") if key in x.attrs}
            variables[bounds].attrs = clock | variables[bounds].attrs
            times[bounds] = dated(variables[bounds])
    return _like(dataset, times)


def as_seen(dataset: Dataset) -> Any:
    """A file's arrays as a model sees them, with times as numbers. Only large ones stay unread."""
    variables = {name: _as_seen(dataset, name) for name in dataset.names}
    for small in (x for x in variables.values() if x.size < streams.LEAST_ELEMENTS):
        small.load()
    seen = _like(dataset, variables)
    seen.encoding = {key: x for key, x in seen.encoding.items() if key in ("source", UNORDERED)}
    return seen


def _as_seen(dataset: Dataset, name: str) -> Any:
    """One that cannot be decoded stays as it is stored, and matters only if a model reads it."""
    stored = _unread(dataset, name, None)
    stated = stored.attrs.keys() | stored.encoding.keys()
    try:
        dtype = dataset.decoded(name, stored[(slice(1),) * stored.ndim]).dtype
        # Otherwise no value can be in doubt, or change the type.
        if dtype.kind in "iu" or stated & {*LIMITS, UNCLEAR_FILL, "_Unsigned"}:
            dtype = np.result_type(
                *{dataset.decoded(name, part).dtype for part in parts_of(stored)}
            )
        return _unread(dataset, name, dtype)
    except UnclearFillError as error:
        stored.attrs[UNCLEAR_FILL] = error.fill  # The doubt must go with it into another file.
    except ValueError:
        pass
    return stored


def _like(dataset: Dataset, variables: dict[str, Any]) -> Any:
    import xarray

    source: Any = dataset.source
    made = xarray.Dataset(variables, attrs=source.attrs).set_coords(list(source.coords))
    made.encoding = source.encoding | {"source": dataset.path}
    return made


def _widest(dataset: Dataset, name: str) -> np.dtype[Any]:
    """An unread array's type cannot depend on its values. But a lone integer is soon read, and one
    that only bears attributes, as CF's grid mapping does, is seldom written."""
    stored = dataset.variables[name]
    with suppress(InputError):
        if stored.dtype.kind in "iu" and not stored.ndim and dataset.part(name).dtype.kind == "f":
            return np.dtype(float)
    changes = PACKING if stored.dtype.kind == "f" else APPLIED
    is_kept = stored.dtype.kind not in "fiu" or stored.attrs.keys().isdisjoint(changes)
    return stored.dtype if is_kept else np.dtype(float)


def _unread(dataset: Dataset, name: str, dtype: np.dtype[Any] | None) -> Any:
    """Decoded to this type, or with none, as it is stored."""
    import xarray

    from ebbtide.files.lazy import lazily

    stored, source = dataset.variables[name], {"source": dataset.path}
    if dtype is None or stored.dtype.kind not in "fiu":
        data = lazily(stored.shape, stored.dtype, _Array(dataset, name, None))
        return xarray.Variable(stored.dims, data, stored.attrs, stored.encoding | source)
    data = lazily(stored.shape, dtype.newbyteorder("="), _Array(dataset, name, dtype))
    attrs = {key: x for key, x in stored.attrs.items() if key not in APPLIED}
    if stored.attrs.keys() & PACKING and (flags := flags_of(stored)):
        attrs["flag_values"] = np.array(flags, dtype)
    encoding = {key: x for key, x in stored.encoding.items() if key == "coordinates"}
    return xarray.Variable(stored.dims, data, attrs, encoding | source)


class _Array:
    """Reads parts of an array of one version of a file, in whichever process."""

    def __init__(self, dataset: Dataset, name: str, dtype: np.dtype[Any] | None) -> None:
        file = str(dataset.path), dataset.valid_range(name), dataset.header()
        self.__setstate__((file, name, dtype))
        self._dataset: Dataset | None = dataset
        OPENED[dataset] = self._file[0]

    def __getstate__(self) -> tuple[Any, ...]:
        return self._file, self._name, self._dtype

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        (self._file, self._name, self._dtype), self._dataset = state, None
        keep_until_read(self, self._file[0])

    def __call__(self, at: tuple[Any, ...]) -> Any:
        dataset = self._dataset or _reopened(*self._file)
        part = dataset.part(self._name, at, is_raw=self._dtype is None)
        if self._dtype and self._dtype.kind != "f" and part.dtype.kind == "f":
            raise InputError(
                f"`{self._name}` has cells that were never written, and integers cannot be NaN: "
                f"give it a `missing_value`, or give {dataset.path} itself as the inputs"
            )
        return part


@lru_cache(maxsize=16)
def _reopened(path: str, valid_range: ValidRange, header: str) -> Dataset:
    dataset = Dataset(File(path, valid_range))
    dataset.require_header(header)
    return dataset
