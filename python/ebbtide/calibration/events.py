"""Several runs of one model, such as storms, members or windows. They share the inputs of `wrt`,
except those that each has as its own."""

import copy
import hashlib
import operator
from collections import ChainMap
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import reduce
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.errors import Error, InputError
from ebbtide.files import Dataset, Source, save_result
from ebbtide.files.dataset import as_input
from ebbtide.files.grids import same_cells
from ebbtide.files.labels import Label
from ebbtide.files.reading import is_npz
from ebbtide.files.roles import is_geographic
from ebbtide.files.series import check_indexes
from ebbtide.files.units import same_units
from ebbtide.program import Model, TracedModel, traced
from ebbtide.run import Options, Place, parse, problem
from ebbtide.tracing import lying
from ebbtide.tracing.looks import has_looked_at_units

#: The inputs of one event, or a list of them.
Sources = Source | Sequence[Source]
#: The inputs of `wrt` that the events do not share.
Own = str | Iterable[str] | None


class Home(NamedTuple):
    """Where a field that may change is an input."""

    dataset: Dataset
    input: str
    #: The number of the event whose own it is.
    owner: int | None = None

    @property
    def start(self) -> NDArray[Any]:
        return self.dataset[self.input]

    @property
    def label(self) -> Label | None:
        return self.dataset.label(self.input)

    def labelled(self, name: str, values: NDArray[Any]) -> Any:
        return as_input(name, values, self.label)

    def among(self, of_each: list[Any]) -> list[Any]:
        """Those of the events that have it."""
        return of_each if self.owner is None else [of_each[self.owner]]


class Events:
    """It stands for their native objectives as if they were one."""

    def __init__(
        self,
        model: Model,
        inputs: Sources,
        ranks: int | None,
        plain_ranks: bool,
        own: Own,
        options: Options,
    ) -> None:
        sources: Any = inputs if isinstance(inputs, list | tuple) else [inputs]
        if not sources:
            raise InputError("the list of events is empty")
        self.datasets: list[Dataset] = []
        self.programs: list[TracedModel] = []
        self.each: list[Any] = []
        self.wrt: list[str] = []
        #: For each shared input, the first event to state each set of facts about it.
        self._examples: dict[str, dict[frozenset[str], Dataset]] = {}
        self._least: list[tuple[int, float, float, int]] = []
        self._model, self._ranks = model, ranks
        self._own = own.split(",") if isinstance(own, str) else [*(own or ())]
        self._options = [parse(options, source) for source in sources]
        for number, source in enumerate(sources):
            with _naming(number, len(sources)):
                parsed, dataset = self._options[number], Dataset(source)
                program = traced(model, dataset, ranks, parsed.wrt, plain_ranks)
                wrt = list(dict.fromkeys(parsed.wrt or program.default_wrt))
                _check_wrt(wrt, self._own, program)
                dataset.detach(wrt)
                if number:
                    self._require_shared(wrt, dataset, program)
                self.each.append(_native.Objective(problem(program, dataset, ranks, ()), parsed))
            self.wrt = wrt
            self.datasets.append(dataset)
            self.programs.append(program)
        #: The fields that may change. Each event's own has its number after the input's name.
        self.homes: dict[str, Home] = {}
        for name in self.wrt:
            if name not in self._own:
                self.homes[name] = Home(self.datasets[0], name)
                continue
            for number, dataset in enumerate(self.datasets):
                if (own_name := f"{name}_{number}") in self.wrt:
                    raise InputError(f"`{own_name}` names both an input and an event's `{name}`")
                self.homes[own_name] = Home(dataset, name, number)

    def _require_shared(self, wrt: list[str], dataset: Dataset, program: TracedModel) -> None:
        first = self.datasets[0]
        if wrt != self.wrt:
            raise InputError("the model has another default for `wrt` than in the first: give one")
        for name in (name for name in wrt if name not in self._own):
            # The first event may state nothing, and two later ones still disagree.
            examples = self._examples.setdefault(name, {_what_is_stated(first, name): first})
            for example in examples.values():
                _require_same_cells(name, example, dataset)
                _require_same_units(name, example, dataset, program)
            examples.setdefault(_what_is_stated(dataset, name), dataset)
            if not np.array_equal(dataset[name], first[name], equal_nan=True):
                raise InputError(
                    f"`{name}` is shared, so it must start as in the first event, or be in `own`"
                )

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
        """The cells of a field that are wet in any event that has it."""
        home = self.homes[name]
        return reduce(
            operator.or_,
            (
                lying.wet_cells(x._program.notes, home.input, home.start.shape, x.wet)
                for x in home.among(self.programs)
            ),
        )

    def periodic(self, name: str) -> list[int]:
        """The axes of a field whose ends are neighbours in all the events that have it."""
        home = self.homes[name]
        notes = (x._program.notes for x in home.among(self.programs))
        each = (lying.periodic_axes(x, home.input, home.start.shape) for x in notes)
        return sorted(reduce(operator.and_, each))

    def is_on_a_mesh(self, name: str) -> bool:
        home = self.homes[name]
        notes = (x._program.notes for x in home.among(self.programs))
        return any(lying.is_on_a_mesh(x, home.start.shape) for x in notes)

    def sources(self) -> set[str]:
        """The files that their jobs are known to read."""
        return {path for x in self.datasets for path in x.sources() | x.other_sources}

    def save(self, result: Any, path: Place) -> None:
        notes = ChainMap(*(program._program.notes for program in self.programs))
        save_result(result, path, self.sources(), notes, (x.start for x in self.homes.values()))

    def set(self, name: str, elements: Any) -> None:
        home = self.homes.get(name, Home(self.datasets[0], name))
        for event in home.among(self.each):
            event.set(home.input, elements)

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
        joined += str(sorted({*self._own})) if self.each[1:] and self._own else ""
        return hashlib.sha256(joined.encode()).hexdigest() if self.each[1:] else joined

    def traffic(self) -> list[int]:
        return [sum(column) for column in zip(*(x.traffic() for x in self.each), strict=True)]

    def gauss_newton(self, free: Any, values: Any, is_in_series: bool) -> Any:
        cells = [(home.input, free[name].ravel()) for name, home in self.homes.items()]
        owners = [home.owner for home in self.homes.values()]
        return _native.Objective.gauss_newton(self.each, cells, owners, values, is_in_series)

    def evaluate(self, client: Any, watcher: Any) -> Any:
        """Their outcomes, from jobs that run side by side."""
        return _native.Objective.evaluate(self.each, client, watcher)

    def show_sum(self, client: Any, series: str | None, outcomes: list[Any]) -> None:
        """Tells the cluster's page of the least sum so far. It would take each event for a run."""
        if series and self.each[1:]:
            total, count = float(_sum([np.array(x.misfit) for x in outcomes])), len(self._least)
            self._least.append(
                (count, min(total, self._least[-1][1]) if count else total, 0.0, count + 1)
            )
            self.reach(client, series, self._least, True)

    def add_up(self, outcomes: list[Any]) -> tuple[float, dict[str, NDArray[np.float64]]]:
        """The misfit and each field's gradient. Sums are rounded once, so no order matters."""
        gradients = [dict(outcome.gradient()) for outcome in outcomes]
        return float(_sum([np.array(x.misfit) for x in outcomes])), {
            name: _sum([each[home.input] for each in home.among(gradients)])
            for name, home in self.homes.items()
        }


def _sum(terms: list[NDArray[np.float64]]) -> NDArray[np.float64]:
    first, *others = terms
    return _native.add_up([x.ravel() for x in terms]).reshape(first.shape) if others else first


def _what_is_stated(dataset: Dataset, name: str) -> frozenset[str]:
    if not (label := dataset.label(name)):
        is_indexed = not is_npz(dataset.source) and hasattr(dataset.variables[name], "axes")
        return frozenset(["an index"] * is_indexed + [x for x in dataset.names if _is_place(x)])
    units = [f"units of {key}" for key, c in label.coords.items() if "units" in c.attrs]
    return frozenset([*label.dims, *map("at {}".format, label.coords), *units, str(label.units)])


def _is_place(name: str) -> bool:
    return name in ("y", "x") or any(is_geographic(role, name, None) for role in "yx")


def _require_same_units(name: str, first: Dataset, other: Dataset, program: TracedModel) -> None:
    """Events get the same numbers. One that states no unit is taken to have the others', unless the
    model asks."""
    ours, theirs = (str(getattr(x.label(name), "units", None) or "") for x in (first, other))
    matter = (ours and theirs) or has_looked_at_units(program._program.notes, name)
    if matter and not same_units(ours, theirs):
        raise InputError(
            f"`{name}` is shared, but it is in `{theirs or None}` here, and in `{ours or None}` in "
            "an earlier event: convert it, or put it in `own`"
        )


def _require_same_cells(name: str, first: Dataset, other: Dataset) -> None:
    """Events share an input's elements by position, and uniform values would fit any map."""
    labels = [x.label(name) for x in (first, other)]
    fault = f"`{name}` is not on the first event's map"
    ours, theirs = (_with_labels(x, name) for x in (first, other))
    check_indexes(f"this event's `{name}`", theirs, {name: ours}, cell_by_cell=True)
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
            fits = _is_place(key) and key != name and {*first[key].shape} & {*first[name].shape}
            if fits and not same_cells(first[key], other[key]):
                raise InputError(f"{fault}: their `{key}` differ")


def _with_labels(dataset: Dataset, name: str) -> Any:
    if dataset.label(name):
        return dataset.labelled(name, dataset[name])
    return None if is_npz(dataset.source) else dataset.variables[name]


@contextmanager
def _naming(number: int, count: int) -> Iterator[None]:
    try:
        yield
    except Error as error:
        if count > 1:
            error.add_note(f"This is in event {number + 1} of {count}.")
        raise


def _check_wrt(wrt: list[str], own: list[str], program: TracedModel) -> None:
    read = ", ".join(name for name in program.inputs if name not in program.shaped_by)
    if not wrt:
        raise InputError(f"`wrt` must name the inputs to vary. The model reads {read}")
    for name in wrt:
        if name not in program.inputs:
            raise InputError(f"`wrt` names `{name}`, but the model reads only {read}")
    for name in (name for name in own if name not in wrt):
        raise InputError(f"`own` names `{name}`, but `wrt` is {', '.join(wrt)}")
