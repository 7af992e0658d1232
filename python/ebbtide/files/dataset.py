"""A job's inputs, as a model sees them."""

import copy
import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, cast
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import streams
from ebbtide.files.arrays import as_numbers, as_variable
from ebbtide.files.axes import Axes
from ebbtide.files.clocks import Clock, clock_of, shared_clock
from ebbtide.files.grids import is_shifted, measure, within_a_cell
from ebbtide.files.labels import Label
from ebbtide.files.locking import in_library, reading
from ebbtide.files.matching import beside_input
from ebbtide.files.reading import (
    UNORDERED,
    File,
    Turns,
    is_npz,
    open_arrays,
    steadied,
    variables_of,
)
from ebbtide.files.remote import open_url
from ebbtide.files.roles import is_geographic, role_of_list
from ebbtide.files.series import check_indexes, times_of
from ebbtide.files.sources import is_url, sources_of
from ebbtide.files.strays import Lie, check_unknown, check_unnamed, lies_of, stray_axis
from ebbtide.files.streams import Box, Stream, precision_of
from ebbtide.files.units import seconds_in, split_origin
from ebbtide.files.values import (
    LIMITS,
    as_date,
    counted,
    date_after,
    decoded,
    exceeds_floats,
    holds_times,
    unclear_zone,
)
from ebbtide.files.versions import Version

if TYPE_CHECKING:
    import xarray

Source = Mapping[Any, Any] | str | os.PathLike[str]


# The units of a coordinate that only numbers its records.
COUNTS = "", "1", "none", "count", "index", "step", "steps", "timestep", "timesteps", "iteration"


class Outline(NamedTuple):
    """What a result needs to know of its inputs. It stays true if their file is written again."""

    labels: dict[str, Label]
    path: str | None
    #: The files that the job is known to read.
    sources: set[str]


def as_input(name: str, values: NDArray[Any], label: Label | None) -> "xarray.DataArray":
    import xarray

    if label is None:
        return xarray.DataArray(values, name=name)
    units = {"units": label.units} if label.units else {}
    return label.restore(values).rename(name).assign_attrs(units)


class Dataset:
    """Named arrays of numbers, in the layout that a model sees. Each is loaded when first asked
    for, and only once. A job streams a large one whose values nobody has asked for."""

    def __init__(self, source: Source) -> None:
        if not isinstance(source, Mapping | str | os.PathLike):
            raise InputError(
                f"the inputs must be a dataset, a dict or a file, not {type(source).__name__}. "
                "Only `gradient`, a calibration or an objective takes a list of events"
            )
        #: The arrays' file. A dataset in memory names none: it may have changed since it was read.
        self.path: str | None = None
        self._version: Version | None = None
        self.source: Mapping[Any, Any]
        if isinstance(source, Mapping):
            self.source = steadied(source)
        elif is_url(source):
            self.path = os.fspath(source)
            self._version, self.source = open_url(self.path)
        else:
            self.path = str(Path(source).absolute())
            with in_library:
                self._version = Version(Path(self.path))
            self.source = open_arrays(Path(source))
        #: The same file, if it has been saved again.
        self._anew: Dataset | None = None
        self._valid_range: Any = source.valid_range if isinstance(source, File) else {}
        #: Whether the order of `names` is only a convention.
        self.is_unordered = UNORDERED in getattr(self.source, "encoding", {})
        self._turns: Turns = {}
        self.variables = variables_of(self.source, self._turns)
        self.names = list(self.variables)
        # Listing the values of an `.npz` would load them all, and none has named axes.
        self._labelled = {
            name: x
            for name, x in ({} if is_npz(self.source) else self.variables).items()
            if hasattr(x, "dims")
        }
        arrays = () if is_npz(self.source) else self.variables.values()
        self._sources = {self.path} if self.path else sources_of(source, *arrays)
        #: The job's other files: those of its model, and of the arrays that go with its inputs.
        self.other_sources: set[str] = set()
        #: For dates that have no units of their own.
        self.clock_of_dates = shared_clock(self._labelled.values())
        self._coords = self._read_coords()
        #: With the variables that may be an axis's coordinate, though nothing declares it.
        self.placing = self._coords | {
            name: self._read_coordinate(name)
            for name, x in self._labelled.items()
            if name not in self._coords and role_of_list(name, x)
        }
        self.axes = Axes(self._labelled | self.placing, self._coords)
        self._loaded: dict[str, NDArray[Any]] = {}
        self._streams: dict[str, Stream | None] = {}
        #: Of the loaded inputs that were dates or durations.
        self._clocks: dict[str, Clock] = {}
        self._labels: dict[str, Label] = {}
        #: By their shape and their sides, the first of the maps that have been loaded.
        self._maps: dict[tuple[int, ...], dict[tuple[str, str], str]] = {}
        #: The same, by the grid that read them.
        self._grids: WeakKeyDictionary[object, dict[tuple[str, str], str]] = WeakKeyDictionary()

    def __getitem__(self, name: str) -> NDArray[Any]:
        """A read-only array of float64, int64 or bool."""
        if name not in self._loaded:
            self._loaded[name] = self._load(name)
        return self._loaded[name]

    def kind(self, name: str) -> NDArray[Any] | Stream:
        """What has an input's `shape` and `dtype`. A large one is left unread."""
        if name not in self._loaded and name not in self._streams:
            self._streams[name] = self._stream(name)
        return (name not in self._loaded and self._streams[name]) or self[name]

    def header(self) -> str:
        """It is another once the file has been written again."""
        return self._version.name if self._version else ""

    def require_header(self, header: str) -> None:
        if self._version and self._version.name != header:
            raise self._version.refusal()

    def giving_up(self, name: str, region: Mapping[Any, Any]) -> AbstractContextManager[None]:
        """Around a write to a region of one of its store's arrays."""
        if not self._version or name not in self._labelled:
            return nullcontext()
        part = tuple(region.get(dim, slice(None)) for dim in self._labelled[name].dims)
        return self._version.giving_up(name, part)

    def widen(self, names: Iterable[str]) -> None:
        """Only floats have gradients, yet a file may well hold its depths in whole metres."""
        whole = [name for name in names if name in self.names and self[name].dtype == np.int64]
        self._loaded |= {name: _frozen(self[name], np.float64) for name in whole}

    def detach(self, names: Iterable[str]) -> None:
        """Copies some inputs, so that they stay as they are if the user's arrays are changed."""
        self._loaded |= {name: _frozen(self[name].copy(), self[name].dtype) for name in names}

    def flat(self, name: str) -> tuple[str, tuple[int, ...], NDArray[np.float64]]:
        """The element type, shape and elements, as the native layer takes them."""
        array = self[name]
        return array.dtype.name, array.shape, np.asarray(array, np.float64).ravel()

    def label(self, name: str) -> Label | None:
        """The label of an input that has named axes. It outlives the file."""
        if name in self._labelled and name not in self._labels:
            x = self._labelled[name]
            coords = {
                key: c for key, c in self._coords.items() if c.sizes.items() <= x.sizes.items()
            }
            coords = self._with_own_lone_values(name, coords)
            layout = self.axes.order(x.dims), self.axes.flipped(x.dims)
            units = x.attrs.get("units")
            if x.dtype.kind in "mMO" and self._read(name, holds_times):
                units = self._read(name, partial(self._numbers, name)).attrs["units"]
            turned = self._turns.get(name, ())
            sides = tuple((d, str(self.axes.role(d))) for d in x.dims if self.axes.is_side(d))
            dims, order, flipped = map(_told_apart, (x.dims, *layout))
            edges = self._read(name, self._falling_edges) if flipped and x.shape[1:] == (2,) else ()
            is_timed = bool(order) and self.axes.role(order[0]) == "time"
            self._labels[name] = Label(
                dims, x.shape, coords, units, order, flipped, turned, sides, edges, is_timed
            )
        return self._labels.get(name)

    def _with_own_lone_values(self, name: str, coords: dict[str, Any]) -> dict[str, Any]:
        """The slices in a dict each have a date or a depth of their own."""
        if hasattr(self.source, "coords") or name not in self.source:
            return coords
        own = getattr(self.source[name], "coords", {})
        lone = {k: _coordinate(own[k].variable) for k in coords if k in own and not own[k].ndim}
        return {k: lone.get(k, c) for k, c in coords.items() if c.ndim or k in lone}

    def _falling_edges(self, variable: Any) -> tuple[str, ...]:
        return self.axes.falling_edges(_coordinate(variable))

    def labels(self) -> dict[str, Label]:
        """An input that could not be laid out is one that the model did not use."""
        for name in self._labelled:
            with suppress(InputError):
                self.label(name)
        return {name: self._labels[name] for name in self._labelled if name in self._labels}

    def outline(self) -> Outline:
        return Outline(self.labels(), self.path, self.sources() | self.other_sources)

    def labelled(self, name: str, values: NDArray[Any]) -> "xarray.DataArray":
        """Values in the model's layout, with the layout, coordinates and units of an input."""
        return as_input(name, values, self.label(name))

    def arranged(self, name: str, given: Any) -> NDArray[Any]:
        """An array that goes with an input, such as its bounds, in the model's layout. Named axes
        are matched with the input's. A plain array is laid out as the input is stored."""
        return beside_input(self, name, given)

    def clock(self, name: str) -> Clock | None:
        """The units in which a model would take times that stand for an input."""
        own = None if is_npz(self.source) else self.variables[name]
        if name in self._labelled and clock_of(own)[0]:
            return clock_of(own)
        if name not in self._loaded and getattr(own, "dtype", np.dtype("O")).kind in "mMO":
            self[name]
        return self._clocks.get(name)

    def _read_coordinate(self, name: str) -> Any:
        return self._read(name, lambda x: _coordinate(x, self.valid_range(name)))

    def _read_coords(self) -> dict[str, Any]:
        """Latitudes and longitudes count as coordinates, even where a file does not say so."""
        if not self._labelled:
            return {}
        holders = [self.source] if hasattr(self.source, "coords") else self.source.values()
        declared = {key for x in holders for key in getattr(x, "coords", ())}
        return {
            key: self._read_coordinate(key)
            for key, x in self._labelled.items()
            if key in declared or (x.ndim and any(is_geographic(role, key, x) for role in "yx"))
        }

    def _read(self, name: str, read: Callable[[Any], Any]) -> Any:
        given = None if is_npz(self.source) else self.variables.get(name)
        with in_library if self.path else reading(given):
            try:
                return read(self.variables[name])
            except Exception as error:
                start = f"the input `{name}` cannot be read: "  # One from `eb.open` has said so.
                raise InputError(start + str(error).removeprefix(start)) from error

    def as_given(self, name: str) -> NDArray[Any]:
        """An input that need not hold numbers, such as dates or the names of stations."""
        return self._read(name, np.asarray)

    def as_stored(self, name: str) -> Any:
        """A variable's numbers in its own layout, whose axes may be in any order."""
        if name not in self._labelled:
            return self[name]
        return self._read(name, partial(self._numbers, name))

    def _numbers(self, name: str, given: Any) -> Any:
        if self.path and name in self._labelled and not holds_times(given):
            return self.decoded(name, given)
        array = as_variable(given)
        numbers = as_numbers(array, self.clock_of_dates, sources_of(given) or self._sources)
        if array.dtype.kind in "mMO" and numbers.dtype.kind != "O":
            self._clocks[name] = numbers.attrs["units"], self.clock_of_dates[1]
        return numbers

    def decoded(self, name: str, part: Any) -> Any:
        """A part of one of its file's variables."""
        return decoded(part, self.valid_range(name), is_coordinate=name in self._coords)

    def valid_range(self, name: str) -> str | None:
        return self._valid_range.get(name, self._valid_range.get(""))

    def part(self, name: str, at: tuple[Any, ...] | None = None, *, is_raw: bool = False) -> Any:
        """The numbers of an input, or of a part of it, in its own layout."""

        def read(given: Any) -> NDArray[Any]:
            part = given if at is None else given[at]
            return np.asarray(part if is_raw else self._numbers(name, part))

        try:
            return self._read(name, read)
        finally:
            if self._version:
                self._version.require_unchanged(name, at)

    def sources(self) -> set[str]:
        """The files that the inputs are known to be from."""
        return self._sources

    def texts(self, name: str) -> list[Any]:
        return self.as_given(name).tolist()

    def _first_coordinate(self, name: str, *, own: bool = False) -> Any:
        """That of an input's first axis, in the model's direction. Unless it must be the axis's
        `own`, it may have another name, or be the index of a series."""
        label = self.label(name)
        if not label or not label.order:
            return None if own or is_npz(self.source) else times_of(self.variables.get(name))
        dim = label.order[0]
        key = dim if own else self.axes.times(dim)
        found = label.coords.get(key, None if key == dim else self.placing.get(key))
        return found[::-1] if found is not None and dim in label.flipped else found

    def along(self, name: str, *, own: bool = False) -> tuple[NDArray[Any], bool] | None:
        """The coordinate of an input's first axis, as a model sees it, if there is one; and whether
        it is in seconds, as it is if it holds times."""
        coordinate = self._first_coordinate(name, own=own)
        if coordinate is None:
            return None
        if holds_times(coordinate):
            coordinate = counted(coordinate, self.clock_of_dates)
        if coordinate.dtype.kind not in "fiu":
            return None
        units = str(coordinate.attrs.get("units", ""))
        seconds = seconds_in(split_origin(units)[0])
        if seconds is None and units.strip().lower() not in COUNTS:
            raise InputError(
                f"the times of `{name}` are in `{units}`, which is no known unit of time: give "
                f"`{self.axes.times(coordinate.dims[0])}` units such as `seconds since 2024-01-01`"
            )
        return coordinate.values.astype(float) * (seconds or 1.0), seconds is not None

    def first_date(self, name: str) -> Any:
        """Where the coordinate of `along` begins, as a date of cftime's, if it has dates."""
        coordinate, found = self._first_coordinate(name), self.along(name)
        if not found or not found[0].size:
            return None
        if holds_times(coordinate):
            return None if coordinate.dtype.kind == "m" else as_date(np.asarray(coordinate)[0])
        origin = split_origin(str(coordinate.attrs.get("units")))[1]
        if origin is None or not origin[:1].isdigit():
            return None
        calendar = str(coordinate.attrs.get("calendar", "standard"))
        return self._read(
            self.axes.times(coordinate.dims[0]), lambda _: date_after(origin, found[0][0], calendar)
        )

    def first_zone(self, name: str) -> str:
        """The zone of `first_date`, if its file names one that is no clear offset from UTC."""
        given = self.variables.get(self.axes.times(self._first_coordinate(name).dims[0]))
        stated = getattr(given, "encoding", {}) | getattr(given, "attrs", {})
        return unclear_zone(split_origin(str(stated.get("units")))[1] or "")

    def other_times(self, name: str) -> Any:
        """What `along` and `first_date` give, if that is not from the axis's own coordinate."""
        found = self._first_coordinate(name)
        is_own = found is None or (
            self.label(name) and self.axes.times(found.dims[0]) in found.dims
        )
        return None if is_own else (self.along(name), str(self.first_date(name)))

    def connectivity(self, name: str) -> tuple[int, bool]:
        """What UGRID's attributes say of a table of node numbers: what they count from, and
        whether the model sees a column for each element."""
        label = self.label(name)
        if label is None:
            return 0, False
        element_axes = {
            x.attrs.get(f"{kind}_dimension")
            for x in self._labelled.values()
            for kind in ("edge", "face", "volume")
            if any(k.startswith(f"{kind}_") and str(v) == name for k, v in x.attrs.items())
        }
        start = self._read(name, lambda x: int(x.attrs.get("start_index", 0)))
        rows = [dim for dim in label.dims if dim in element_axes] or label.dims
        return start, len(label.order) == 2 and label.order[1] == rows[0]

    def has_layers_last(self, name: str) -> bool:
        return name in self._labelled and self.axes.has_layers_last(self._labelled[name].dims)

    def with_layers_first(self) -> "Dataset":
        """The same inputs, as if each section were stored with its side last."""
        other = copy.copy(self)
        other.axes, other._labels, other._streams = self.axes.with_layers_first(), {}, {}
        other._loaded = {k: x for k, x in self._loaded.items() if k not in self._labelled}
        return other

    def flipped_axis(self) -> str | None:
        """An axis of a map that the model sees from its other end."""
        maps = filter(None, (self.axes.of_map(x.dims) for x in self._labelled.values()))
        return min((dim for dims in maps for dim in self.axes.flipped(dims)), default=None)

    def _load(self, name: str) -> NDArray[Any]:
        if name not in self.names:
            raise InputError(f"there is no input named `{name}`, only {', '.join(self.names)}")
        label = self.label(name)
        array = self.part(name)
        kind = {"f": np.float64, "i": np.int64, "u": np.int64, "b": np.bool_}.get(array.dtype.kind)
        if kind is None:
            raise InputError(f"the input `{name}` must hold real numbers, not {array.dtype}")
        if kind is np.int64 and array.size and exceeds_floats(array):
            raise InputError(f"the input `{name}` holds integers beyond 2**53")
        self._check_layout(name, array.shape)
        return _frozen(label.arrange(array) if label else array, kind)

    def _stream(self, name: str) -> Stream | None:
        """Only for an array that is known to decode to floats, a part at a time."""
        given = None if is_npz(self.source) else self.variables.get(name)
        if name not in self._labelled and type(given) not in (np.ndarray, np.memmap):
            return None
        stored, label = cast(Any, given), self.label(name)
        if stored.size < streams.LEAST_ELEMENTS or not np.can_cast(stored.dtype, float):
            return None
        if stored.dtype.kind != "f" and stored.dtype.itemsize > 4:
            return None
        if label and not self.path and stored.attrs.keys() & LIMITS:
            return None  # All of it is held against its file.

        first = self._box(name, (slice(0, 1),) * stored.ndim)
        if first.dtype.kind != "f":
            return None
        self._check_layout(name, stored.shape)
        how = label and (label.order, label.flipped, label.edges, self.valid_range(name))
        version = self._version.of_array(name, how) if self._version else None
        shape = label.model_shape if label else stored.shape
        reads = partial(self._box, name), partial(self._box_again, name, shape)
        return Stream(shape, precision_of(stored, first.dtype), version, *reads)

    def _box(self, name: str, box: Box) -> NDArray[Any]:
        label = self.label(name)
        part = self.part(name, label.stored_box(box) if label else box)
        return label.arrange(part) if label else part

    def _box_again(self, name: str, shape: tuple[int, ...], box: Box) -> NDArray[Any]:
        """From the file as it now is."""
        try:
            return (self._anew or self)._box(name, box)
        except InputError:
            anew = self.path and Dataset(File(self.path, self._valid_range))
            if not anew or getattr(anew.label(name), "model_shape", None) != shape:
                raise
        self._anew = anew
        return anew._box(name, box)

    def _check_layout(self, name: str, shape: tuple[int, ...]) -> None:
        label = self.label(name)
        if label is None:
            check_unnamed(name, shape, self.labels())
            if not is_npz(self.source):
                self.require_laid_out(
                    f"an array in the list `{name}`", lies_of(self.variables[name])
                )
            self._check_index(name)
        else:
            check_unknown(name, self.labels(), self.axes)
            self._check_cells(name, label)

    def _check_cells(self, name: str, label: Label) -> None:
        """A model pairs maps of one shape cell by cell, whatever their axes are called."""
        sides = self.axes.of_map(label.dims)
        if not sides:
            return
        alike = self._maps.setdefault(label.model_shape[-2:], {})
        for other in alike.values():
            self._compare_cells(name, other, is_shifted)
        alike.setdefault(sides, name)

    def require_one_grid(self, grid: object, name: str) -> None:
        """Maps that one grid reads must be of the same places, or staggered ones."""
        sides = self.axes.of_map(self._labelled[name].dims) if name in self._labelled else None
        if sides and sides not in (read := self._grids.setdefault(grid, {})):
            for other in read.values():
                self._compare_cells(
                    name, other, lambda *x, wraps: not within_a_cell(*x, wraps=wraps)
                )
            read[sides] = name

    def _compare_cells(self, name: str, other: str, differ: Callable[..., bool]) -> None:
        sides = [self.axes.of_map(self._labelled[each].dims) or () for each in (name, other)]
        for role, *pair in zip("yx", *sides, strict=False):
            ours, theirs = map(self.axes.places, pair)
            if not ours or not theirs or ours[0] == theirs[0]:
                continue
            one, another = (
                measure(role, x[0], self.placing.get(x[0], self.variables[x[0]]))
                for x in (ours, theirs)
            )
            a, b = ours[1][: len(theirs[1])], theirs[1][: len(ours[1])]
            if one == another and differ(a, b, wraps=(role, one) == ("x", "degrees")):
                raise InputError(
                    f"the cells of `{name}` along `{ours[0]}` are not those of `{other}` along "
                    f"`{theirs[0]}`: put them on one grid"
                )

    def _check_index(self, name: str) -> None:
        if not is_npz(self.source) and hasattr(given := self.variables[name], "axes"):
            named = {key: x for key, x in self._coords.items() if x.dims == (key,)}
            check_indexes(f"the input `{name}`", given, {**self.variables, **named})

    def require_laid_out(self, what: str, lies: Iterable[Lie]) -> None:
        """For a named array that is taken by position, beside these inputs."""
        if self._labelled and (dim := stray_axis(lies, self.axes)):
            raise InputError(
                f"{what} is taken as it is stored, but a model sees inputs with time, y and x "
                f"rising, and y before x, which its axis `{dim}` is not: make it an input of its "
                "own, or use `sortby` and `transpose`"
            )


def _told_apart(dims: tuple[str, ...]) -> tuple[str, ...]:
    """A covariance has one axis twice, which xarray cannot work with."""
    counts = [dims[: at + 1].count(dim) for at, dim in enumerate(dims)]
    return tuple(dim if n == 1 else f"{dim}_{n}" for dim, n in zip(dims, counts, strict=True))


def _coordinate(variable: Any, valid_range: str | None = None) -> Any:
    """Dates stay dates, for results. Numbers that cannot be decoded matter only if read, and
    the holes that a range makes are refused where they matter."""
    variable = variable.to_base_variable().compute().copy()  # The user may change theirs.
    with suppress(ValueError):
        variable = decoded(variable, valid_range or "apply")
    return variable


def _frozen(array: Any, dtype: Any) -> NDArray[Any]:
    view: NDArray[Any] = np.asarray(array, dtype, order="C").view()
    view.flags.writeable = False
    return view
