"""A job's inputs, as a model sees them."""

import os
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.axes import Axes, Label, is_geographic
from ebbtide.files.reading import gathered, is_npz, open_arrays, variables_of
from ebbtide.files.units import SECONDS
from ebbtide.files.values import counted, date_units, decoded, holds_times, is_masked

if TYPE_CHECKING:
    import xarray

Source = Mapping[Any, Any] | str | os.PathLike[str]


class Dataset:
    """Named arrays of numbers, in the layout that a model sees. Each is loaded when first asked
    for, and only once."""

    def __init__(self, source: Source) -> None:
        #: The arrays' file. A dataset in memory names none: it may have changed since it was read.
        self.path = None if isinstance(source, Mapping) else str(Path(source).absolute())
        self.let_go: Callable[[], None]
        self.source, self.let_go = (
            (source, lambda: None) if isinstance(source, Mapping) else open_arrays(Path(source))
        )
        self.variables = variables_of(self.source)
        self.names = list(self.variables)
        # Listing the values of an `.npz` would load them all, and none has named axes.
        self._labelled = {
            name: x
            for name, x in ({} if is_npz(self.source) else self.variables).items()
            if hasattr(x, "dims")
        }
        self._date_units = date_units(self._labelled.values())
        self._coords = self._read_coords()
        self.axes = Axes(self._labelled | self._coords)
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
            coords = {
                key: c for key, c in self._coords.items() if c.sizes.items() <= x.sizes.items()
            }
            layout = self.axes.order(x.dims), self.axes.flipped(x.dims)
            units = x.attrs.get("units")
            if x.dtype.kind in "mMO" and self._read(name, holds_times):
                units = self._read(name, self._numbers).attrs["units"]
            self._labels[name] = Label(x.dims, x.shape, coords, units, *layout)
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
            given = gathered({name: like, "given": given})["given"]
            given = given.set_dims(dict(zip(label.dims, label.shape, strict=True))).values
        elif hasattr(given, "coords") and label.is_rearranged:
            raise InputError(f"the axes {given.dims} are not those of `{name}`, {label.dims}")
        return label.arrange(np.broadcast_to(given, label.shape))

    def _read_coords(self) -> dict[str, Any]:
        """Latitudes and longitudes count as coordinates, even where a file does not say so."""
        if not self._labelled:
            return {}
        holders = [self.source] if hasattr(self.source, "coords") else self.source.values()
        declared = {key for x in holders for key in getattr(x, "coords", ())}
        return {
            key: self._read(key, _coordinate)
            for key, x in self._labelled.items()
            if key in declared or (x.ndim and any(is_geographic(role, key, x) for role in "yx"))
        }

    def _read(self, name: str, read: Callable[[Any], Any]) -> Any:
        try:
            return read(self.variables[name])
        except Exception as error:
            raise InputError(f"the input `{name}` cannot be read: {error}") from error
        finally:
            self.let_go()

    def _numbers(self, given: Any) -> Any:
        array = given if hasattr(given, "dims") else np.asanyarray(given)
        if not holds_times(array):
            return decoded(array) if hasattr(array, "dims") else array
        if not hasattr(array, "dims"):
            import xarray

            array = xarray.Variable([f"dim_{i}" for i in range(array.ndim)], array)
        return counted(array, self._date_units)

    def texts(self, name: str) -> list[Any]:
        """An input that need not hold numbers, such as the names of stations."""
        return self._read(name, lambda x: np.asarray(x).tolist())

    def along(self, name: str) -> tuple[NDArray[Any], bool] | None:
        """The coordinate of an input's first axis, as a model sees it, if there is one; and whether
        it is in seconds, as it is if it holds times."""
        label = self.label(name)
        coordinate = label.coords.get(label.order[0]) if label and label.order else None
        if not label or coordinate is None:
            return None
        if holds_times(coordinate):
            coordinate = counted(coordinate, self._date_units)
        if coordinate.dtype.kind not in "fiu":
            return None
        values = coordinate.values[:: -1 if label.order[0] in label.flipped else 1].astype(float)
        unit = str(coordinate.attrs.get("units")).lower().partition(" since ")[0]
        return values * SECONDS.get(unit, 1.0), unit in SECONDS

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
        return start, len(label.order) == 2 and label.order[1] in element_axes

    def flipped_axis(self) -> str | None:
        """An axis of a map that the model sees from its other end, if there is one."""
        maps = {self.axes.of_map(x.dims) or () for x in self._labelled.values()}
        return min((dim for dims in maps for dim in self.axes.flipped(dims)), default=None)

    def _load(self, name: str) -> NDArray[Any]:
        if name not in self.names:
            raise InputError(f"there is no input named `{name}`, only {', '.join(self.names)}")
        label = self.label(name)
        given = self._read(name, lambda x: np.asanyarray(self._numbers(x)))
        array = np.asarray(given)
        kind = {"f": np.float64, "i": np.int64, "u": np.int64, "b": np.bool_}.get(array.dtype.kind)
        if kind is None:
            raise InputError(f"the input `{name}` must hold real numbers, not {array.dtype}")
        if is_masked(given):
            array, kind = np.where(given.mask, np.nan, array), np.float64
        if kind is np.int64 and array.size and max(int(array.max()), -int(array.min())) > 2**53:
            raise InputError(f"the input `{name}` holds integers beyond 2**53")
        if label is None:
            self._check_unnamed(name, array.shape)
        return _frozen(label.arrange(array) if label else array, kind)

    def _check_unnamed(self, name: str, shape: tuple[int, ...]) -> None:
        """A plain array could be in the layout of its named neighbours, or in the model's."""
        for other, label in self.labels().items():
            sizes = dict(zip(label.dims, label.shape, strict=True))
            is_alike = len(shape) > 1 and {*shape[-2:]} <= {*label.shape} and label.is_rearranged
            if is_alike or any(sizes[dim] in shape for dim in label.flipped):
                raise InputError(
                    f"the input `{name}` has no named axes, so it cannot be matched with "
                    f"`{other}`, which is stored transposed or flipped: make it a DataArray"
                )


def _coordinate(variable: Any) -> Any:
    """Dates stay dates, for results. Numbers that cannot be decoded matter only if read."""
    variable = variable.to_base_variable().compute()
    with suppress(ValueError):
        variable = decoded(variable)
    return variable


def _frozen(array: Any, dtype: Any) -> NDArray[Any]:
    view: NDArray[Any] = np.asarray(array, dtype, order="C").view()
    view.flags.writeable = False
    return view
