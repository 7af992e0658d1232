"""Several runs of one model, such as storms, that share the inputs of `wrt`."""

import copy
import hashlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import reduce
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.errors import Error, InputError
from ebbtide.files import Dataset, Source
from ebbtide.files.grids import same_cells
from ebbtide.files.roles import is_geographic
from ebbtide.program import Model, TracedModel, traced
from ebbtide.run import Options, parse, problem

#: The inputs of one event, or a list of them.
Sources = Source | Sequence[Source]


class Events:
    """It stands for their native objectives as if they were one."""

    def __init__(
        self, model: Model, inputs: Sources, ranks: int | None, plain_ranks: bool, options: Options
    ) -> None:
        sources: Any = inputs if isinstance(inputs, list | tuple) else [inputs]
        if not sources:
            raise InputError("the list of events is empty")
        self.datasets: list[Dataset] = []
        self.programs: list[TracedModel] = []
        self.each: list[Any] = []
        self.wrt: list[str] = []
        self._model, self._ranks = model, ranks
        self._options = [parse(options, source) for source in sources]
        for number, source in enumerate(sources):
            with _naming(number, len(sources)):
                parsed, dataset = self._options[number], Dataset(source)
                program = traced(model, dataset, ranks, parsed.wrt, plain_ranks)
                wrt = list(dict.fromkeys(parsed.wrt or program.default_wrt))
                _check_wrt(wrt, program)
                dataset.detach(wrt)
                if number:
                    self._require_shared(wrt, dataset)
                self.each.append(_native.Objective(problem(program, dataset, ranks, ()), parsed))
            self.wrt = wrt
            self.datasets.append(dataset)
            self.programs.append(program)

    def _require_shared(self, wrt: list[str], dataset: Dataset) -> None:
        first = self.datasets[0]
        if wrt != self.wrt:
            raise InputError("the model has another default for `wrt` than in the first: give one")
        for name in wrt:
            _require_same_cells(name, first, dataset)
            if not np.array_equal(dataset[name], first[name], equal_nan=True):
                raise InputError(f"`{name}` is shared, so it must start as in the first event")

    def __getattr__(self, name: str) -> Any:
        """What concerns only their series goes by the first."""
        return getattr(object.__getattribute__(self, "each")[0], name)

    def on_plain_ranks(self) -> "Events":
        """The same, traced again, at their first values."""
        plain = copy.copy(self)
        plain.each = [
            _native.Objective(problem(self._model, x, self._ranks, parsed.wrt, True), parsed)
            for x, parsed in zip(self.datasets, self._options, strict=True)
        ]
        return plain

    def wet(self, name: str) -> Any:
        """The cells of an input that are wet in any event."""
        shape = self.datasets[0][name].shape[-2:]
        return reduce(np.logical_or, [program.wet(shape) for program in self.programs])

    def sources(self) -> set[str]:
        """The files that their jobs are known to read."""
        return {path for x in self.datasets for path in x.sources() | x.other_sources}

    def set(self, name: str, elements: Any) -> None:
        for event in self.each:
            event.set(name, elements)

    def set_series(self, series: str) -> None:
        for event in self.each:
            event.set_series(series)

    def set_compared(self, is_wanted: bool) -> None:
        for event in self.each:
            event.set_compared(is_wanted)

    def compare_within(self, misfit: float, gradient: float) -> None:
        for event in self.each:
            event.compare_within(misfit, gradient)

    def is_compared(self) -> bool:
        return any(event.is_compared() for event in self.each)

    def fingerprint(self) -> str:
        joined = "".join(event.fingerprint() for event in self.each)
        return hashlib.sha256(joined.encode()).hexdigest() if self.each[1:] else joined

    def traffic(self) -> list[int]:
        return [sum(column) for column in zip(*(x.traffic() for x in self.each), strict=True)]

    def gauss_newton(self, free: Any, values: Any) -> Any:
        return _native.Objective.gauss_newton(self.each, free, values)

    def evaluate(self, client: Any, watcher: Any) -> Any:
        """Their outcomes, from jobs that run side by side."""
        return _native.Objective.evaluate(self.each, client, watcher)


def _require_same_cells(name: str, first: Dataset, other: Dataset) -> None:
    """Events share an input's elements by position, and uniform values would fit any map."""
    labels = [x.label(name) for x in (first, other)]
    fault = f"`{name}` is not on the first event's map"
    if all(labels):
        cells = np.arange(other[name].size).reshape(other[name].shape)
        try:
            seen = first.arranged(name, other.labelled(name, cells))
        except (InputError, ValueError) as error:
            raise InputError(f"{fault}: {error}") from error
        if not np.array_equal(seen, cells):
            raise InputError(f"{fault}: give its axes the same order, and the same directions")
    elif any(label and label.is_rearranged for label in labels):
        raise InputError(f"`{name}` must have named axes in all the events, or in none")
    elif first[name].ndim > 1:
        for key in (key for key in first.names if key in other.names):
            is_place = key in ("y", "x") or any(is_geographic(role, key, None) for role in "yx")
            fits = is_place and key != name and {*first[key].shape} & {*first[name].shape}
            if fits and not same_cells(first[key], other[key]):
                raise InputError(f"{fault}: their `{key}` differ")


@contextmanager
def _naming(number: int, count: int) -> Iterator[None]:
    try:
        yield
    except Error as error:
        if count > 1:
            error.add_note(f"This is in event {number + 1} of {count}.")
        raise


def _check_wrt(wrt: list[str], program: TracedModel) -> None:
    read = ", ".join(name for name in program.inputs if name not in program.shaped_by)
    if not wrt:
        raise InputError(f"`wrt` must name the inputs to vary. The model reads {read}")
    for name in wrt:
        if name not in program.inputs:
            raise InputError(f"`wrt` names `{name}`, but the model reads only {read}")
