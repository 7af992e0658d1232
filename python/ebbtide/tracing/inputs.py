"""A job's named global arrays, as a model sees them."""

from collections.abc import Iterator, Mapping
from typing import Any, NoReturn

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.tracing.array import Array, Operand, refuse, type_of
from ebbtide.tracing.cuts import note_type
from ebbtide.tracing.looks import TRACING, WatchedDataset
from ebbtide.tracing.positions import ANY_AXIS, FIRST_AXIS, STEP, is_partial, note_input


def part_of(input: "Input", array: Array) -> Array:
    return array._noting_arithmetic(input.name) if type_of(array) == np.float64 else array


class Input(Operand):
    """A global array. What a model takes from it decides how it is read:

    - Indexing it, or computing with it, reads it while the job runs, so it can have a gradient.
      A traced first index, as in `inputs["wind"][n]`, streams one record at a time.
    - `np.asarray`, `int`, `float` and `bool` read it now, to shape the program. The program is
      then valid only for these values.
    """

    __slots__ = ("_dataset", "_input", "name")

    def __init__(self, name: str, dataset: WatchedDataset) -> None:
        self.name, self._dataset, self._input = name, dataset, _native.Input(name)

    def __repr__(self) -> str:
        return f"<input {self.name!r}: {self._dataset.kind(self.name).dtype} {self.shape}>"

    @property
    def _handle(self) -> Any:
        return self[...]._handle

    @property
    def shape(self) -> tuple[int, ...]:
        return self._dataset.kind(self.name).shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self._dataset.look("type", self.name))

    @property
    def dims(self) -> tuple[str, ...] | None:
        """The names of its axes, in the order in which the model sees them, if it has any."""
        return self._dataset.look("axes", self.name)

    @property
    def units(self) -> str | None:
        return self._dataset.look("units", self.name)

    def __getitem__(self, index: Any) -> Array:
        note_type(self._dataset, self.name)
        if is_partial(index):
            first = STEP if isinstance(index, Operand) else FIRST_AXIS
            note_input(self.name, ANY_AXIS if isinstance(index, tuple) else first, "an index")
        return part_of(self, self._input.read(index))

    def _as_mask(self) -> Array:
        return native_input(self).read(...)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        self._input.shape_program()
        if self.size > 1:
            note_input(self.name, ANY_AXIS, f"`{self.name}` as a plain array")
        return np.array(self._dataset[self.name], dtype or self.dtype, copy=copy)

    def __float__(self) -> float:
        if self.size != 1:
            self._is_not(f"one number, but has shape {self.shape}")
        return float(np.asarray(self, float).item())

    def __index__(self) -> int:
        if not float(self).is_integer():
            self._is_not(f"a whole number, but is {float(self)}")
        return int(float(self))

    def __bool__(self) -> bool:
        return bool(float(self))

    def _is_not(self, wanted: str) -> NoReturn:
        """NumPy asks this of any index or shape, and then goes on to take it as an array."""
        raise _native.trace_error(f"the input `{self.name}` must be {wanted}").withdrawn()

    def _lacks(self, name: str) -> NoReturn:
        refuse(
            f"`np.{name}` cannot be traced. If `{self.name}` only shapes the model, and needs no "
            f"gradient, read it as plain NumPy: `np.asarray(inputs[{self.name!r}])`"
        )


class Inputs(Mapping[str, Input]):
    """The second argument of a model. `in` and `get` serve optional inputs."""

    def __init__(self, dataset: WatchedDataset) -> None:
        self._dataset = dataset

    def __getitem__(self, name: str) -> Input:
        if isinstance(name, str) and name not in self._dataset:
            _native.has_input(name)  # The model may catch the error, and go on without it.
        self._dataset.kind(name)  # An array that is missing, or cannot be loaded, says so here.
        return Input(name, self._dataset)

    def __contains__(self, name: object) -> bool:
        if isinstance(name, str) and name in self._dataset:
            self._dataset.kind(name)  # One that cannot be loaded must not pass for absent.
        return _native.has_input(name)

    def get(self, name: str, default: Any = None) -> Any:
        return self[name] if name in self else default

    def __iter__(self) -> Iterator[str]:
        return iter(self._dataset.look("names"))

    def __len__(self) -> int:
        return len(self._dataset.look("names"))


def default_wrt(*names: str) -> None:
    """Names the inputs to differentiate for when a job names none. Call it before using them."""
    _native.default_wrt(names)
    TRACING.get().widen(names)


def native_input(input: Any) -> Any:
    if not isinstance(input, Input):
        refuse(
            'only a whole input can be read by tile, as in `read(inputs["depth"])`. Compute with '
            'it afterwards, and give a record as a second argument: `read(inputs["wind"], n)`'
        )
    note_type(input._dataset, input.name)
    return input._input
