"""Comparing a model with gauges' readings, each at its own place and time."""

from collections.abc import Callable
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.gauges.attach import POSITIONS
from ebbtide.gauges.places import Chart
from ebbtide.tracing.array import Array, asarray
from ebbtide.tracing.control import when
from ebbtide.tracing.grid import Gauges, Grid
from ebbtide.tracing.inputs import TRACING, Inputs
from ebbtide.units import SECONDS

Error = Callable[[str, Any], Any]


class Timetable(NamedTuple):
    """What all ranks share: each gauge's cell, and the readings within the run, in its order."""

    shaped_by: list[str]
    rows: list[int]
    columns: list[int]
    reading: NDArray[Any]
    gauge: NDArray[Any]
    step: NDArray[Any]


TIMETABLES: WeakKeyDictionary[Dataset, dict[Any, Timetable]] = WeakKeyDictionary()


class Readings:
    """The readings that `eb.with_gauges` put among the inputs, for a run of `steps` steps of `dt`
    seconds. Each belongs to the cell that holds its gauge, and to the step that ends nearest to its
    time. Those from before or after the run are left out. No messages are sent.
    """

    def __init__(
        self, grid: Grid, inputs: Inputs, *, dt: float, steps: int, mask: str = "mask"
    ) -> None:
        dataset, run = TRACING.get(), (mask, float(dt), steps)
        known = TIMETABLES.setdefault(dataset, {})
        table = known[run] = known.get(run) or _timetable(dataset, *run)
        for name in table.shaped_by:
            np.asarray(inputs[name])
        #: The gauges, to sample or record a field at.
        self.gauges = Gauges(grid._grid.gauges(table.rows, table.columns))
        #: The quantities that were observed, such as `eta` for the input `observed_eta`.
        self.names = [
            name.removeprefix("observed_")
            for name in inputs
            if name.startswith("observed_") and dataset[name].shape == dataset["reading_time"].shape
        ]

        own = np.isin(table.gauge, self.gauges.own)
        due, first, counts = np.unique(table.step[own], return_index=True, return_counts=True)
        self._most = counts.max(initial=0)
        if self._most:
            self._due, self._first = asarray(due), asarray(np.append(first, own.sum()))
            self._gauge = asarray(np.searchsorted(self.gauges.own, table.gauge[own]))
            reading = table.reading[own]
            self._observed = {name: inputs["observed_" + name][reading] for name in self.names}

    def when_due(self, n: Array, compare: Callable[[Error], object]) -> None:
        """Calls `compare(error)` if this rank has readings for the end of step `n`. For each of
        them, `error(name, field)` gives the field's value less the reading's, or 0 in a gap."""
        if not self._most:
            return
        turn: Any = np.minimum(np.searchsorted(self._due, n), len(self._due) - 1)

        def error(name: str, field: Any) -> Any:
            if name not in self.names:
                raise InputError(f"the gauges have no `{name}`, only {', '.join(self.names)}")
            wanted, end = self._first[turn] + np.arange(self._most), self._first[turn + 1]
            reading = np.minimum(wanted, end - 1)
            observed = self._observed[name][reading]
            modelled = self.gauges.sample(field)[..., self._gauge[reading]]
            return np.where((wanted >= end) | np.isnan(observed), 0.0, modelled - observed)

        def branch() -> None:
            compare(error)

        when(self._due[turn] == n, branch)


def _timetable(dataset: Dataset, mask: str, dt: float, steps: int) -> Timetable:
    geographic = "gauge_lat" in dataset.names
    positions = list(POSITIONS[geographic].values())
    y, x, numbers = _lists(dataset, *positions, "gauge_number")
    times, whose = _lists(dataset, "reading_time", "reading_gauge")
    chart = Chart(dataset, mask, geographic=geographic)
    names = np.asarray(dataset.variables["gauge"]) if "gauge" in dataset.names else numbers
    placed = chart.place(names.tolist(), y, x)

    label = dataset.label("reading_time")
    if label and label.units and SECONDS.get(label.units) != 1:
        raise InputError(f"`reading_time` must be in seconds from the start, not in {label.units}")
    step = np.floor(times / dt + 0.5) - 1
    # Gauges are found by their numbers, so that a subset of them can be selected.
    reading = np.flatnonzero((step >= 0) & (step < steps) & np.isin(whose, numbers))
    if not reading.size:
        raise InputError(
            f"no reading falls within the run, which lasts {steps * dt:g} s. They are from "
            f"{times.min():g} to {times.max():g} s after its start: check `start`, and the zone"
        )
    reading = reading[np.lexsort((times[reading], whose[reading], step[reading]))]
    by_number = np.argsort(numbers)
    return Timetable(
        [mask, *chart.names, *positions, "gauge_number", "reading_time", "reading_gauge"],
        placed.rows.tolist(),
        placed.columns.tolist(),
        reading,
        by_number[np.searchsorted(numbers[by_number], whose[reading])],
        step[reading].astype(int),
    )


def _lists(dataset: Dataset, *names: str) -> list[NDArray[Any]]:
    lists = [dataset[name] for name in names]
    for name, values in zip(names, lists, strict=True):
        if values.shape != (lists[0].size,) or not values.size or not np.isfinite(values).all():
            listed = ", ".join(f"`{name}`" for name in names)
            raise InputError(
                f"{listed} must be lists of numbers of one length, but `{name}` is not"
            )
    return lists
