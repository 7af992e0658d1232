"""Comparing a model with gauges' readings, each at its own place and time."""

from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.gauges.timetable import Timetable, timetable, window
from ebbtide.tracing.array import Array, asarray, zeros
from ebbtide.tracing.control import when
from ebbtide.tracing.grid import Gauges, Grid
from ebbtide.tracing.inputs import TRACING, Inputs

Error = Callable[..., Any]
#: All ranks of a trace share one.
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
        table = known[run] = known.get(run) or timetable(dataset, *run)
        for name in (*table.shaped_by, "gauge_mean_over"):
            np.asarray(inputs.get(name))  # Its values, or its absence, shape the program.
        #: The gauges, to sample or record a field at.
        self.gauges = Gauges(grid._grid.gauges(table.rows, table.columns))
        #: The quantities that were observed, such as `eta` for the input `observed_eta`.
        self.names = [
            name.removeprefix("observed_")
            for name in inputs
            if name.startswith("observed_") and dataset[name].shape == dataset["reading_time"].shape
        ]
        #: Whether any reading is a mean over several steps, which needs `add_up`.
        self.has_means = bool((table.period > 1).any())
        self._windows = table.phase[self.gauges.own], table.period[self.gauges.own]

        own = np.isin(table.gauge, self.gauges.own)
        due, first, counts = np.unique(table.step[own], return_index=True, return_counts=True)
        self._most = counts.max(initial=0)
        if self._most:
            self._due, self._first = asarray(due), asarray(np.append(first, own.sum()))
            self._gauge = asarray(np.searchsorted(self.gauges.own, table.gauge[own]))
            self._length = asarray(table.length[own]) if self.has_means else None
            reading = table.reading[own]
            self._observed = {name: inputs["observed_" + name][reading] for name in self.names}

    def no_sums(self) -> Array:
        """What `add_up` starts from."""
        return zeros(len(self.gauges.own))

    def add_up(self, n: Array, sums: Any, field: Any) -> Any:
        """At each of this rank's gauges, a field's sum since the present mean began. Keep it in the
        state, and add to it in every step."""
        if not self._most:
            return sums
        goes_on = window(n, *self._windows) == window(n - 1, *self._windows)
        return np.where(goes_on, sums, 0.0) + self.gauges.sample(field)

    def when_due(self, n: Array, compare: Callable[[Error], object]) -> None:
        """Calls `compare(error)` if this rank has readings for the end of step `n`. For each of
        them, `error(name, field)` gives the field's value less the reading's, or 0 in a gap.
        Means need `error(name, sums=...)`, which serves the other readings too."""
        if not self._most:
            return
        turn: Any = np.minimum(np.searchsorted(self._due, n), len(self._due) - 1)

        def error(name: str, field: Any = None, *, sums: Any = None) -> Any:
            if self.has_means and sums is None:
                raise InputError(
                    "some readings are means over time, so the model must `add_up` its field. If "
                    "they are values at an instant, give the table `mean_over=0`"
                )
            if name not in self.names:
                raise InputError(f"the gauges have no `{name}`, only {', '.join(self.names)}")
            wanted, end = self._first[turn] + np.arange(self._most), self._first[turn + 1]
            reading = np.minimum(wanted, end - 1)
            observed = self._observed[name][reading]
            samples = self.gauges.sample(field) if sums is None else sums
            modelled = samples[..., self._gauge[reading]]
            if self._length is not None:
                modelled = modelled / self._length[reading]
            return np.where((wanted >= end) | np.isnan(observed), 0.0, modelled - observed)

        def branch() -> None:
            compare(error)

        when(self._due[turn] == n, branch)
