"""Comparing a model with gauges' readings, each at its own place and time."""

from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from ebbtide.errors import InputError
from ebbtide.gauges.attach import SIGMAS
from ebbtide.gauges.timetable import Timetable, timetable
from ebbtide.gauges.windows import NEVER
from ebbtide.tracing.array import Array, asarray, zeros
from ebbtide.tracing.control import check, for_loop, when
from ebbtide.tracing.grid import Gauges, Grid
from ebbtide.tracing.inputs import Inputs
from ebbtide.tracing.looks import TRACING, WatchedDataset

#: All ranks of a trace share one.
TIMETABLES: WeakKeyDictionary[WatchedDataset, dict[Any, Timetable]] = WeakKeyDictionary()


class Readings:
    """The readings that `eb.with_gauges` put among the inputs, for a run of `steps` steps of `dt`
    seconds. Each belongs to the cell that holds its gauge, and to the step that ends nearest to its
    time. Those nearest to the run's start, or to no step of it, are left out. No messages are sent.
    """

    def __init__(
        self, grid: Grid, inputs: Inputs, *, dt: float, steps: int, mask: str = "mask"
    ) -> None:
        dataset, run = TRACING.get(), (mask, float(dt), steps)
        known = TIMETABLES.setdefault(dataset, {})
        table = known[run] = known.get(run) or timetable(dataset, *run)
        # A grid of faces or corners has one row or column more or less than the cells.
        if (abs(np.subtract(dataset[mask].shape[-2:], grid.shape)) > 1).any():
            raise InputError(
                f"the gauges are placed on `{mask}`, of shape {dataset[mask].shape}, but the grid "
                f"has {grid.shape}: give `eb.Readings` and `eb.with_gauges` a `mask` of the grid's"
            )
        dataset.require_one_grid(grid, mask)
        for name in (*table.shaped_by, "gauge_mean_over", "reading_mean_over"):
            np.asarray(inputs.get(name), float)  # Its values, or its absence, shape the program.
        #: The gauges, to sample or record a field at.
        self.gauges = Gauges(grid._grid.gauges(table.rows, table.columns))
        #: The quantities that were observed, such as `eta` for the input `observed_eta`.
        self.names = [
            name.removeprefix("observed_")
            for name in (dataset.look("sets") if isinstance(inputs, Inputs) else inputs)
            if name.startswith("observed_") and inputs[name].shape == inputs["reading_time"].shape
        ]
        for name in self.names:
            if (
                SIGMAS + name in inputs
                and inputs[SIGMAS + name].shape != inputs["reading_time"].shape
            ):
                raise InputError(f"`{SIGMAS}{name}` must have one value for each reading")
        #: Whether any reading is a mean over several steps, which needs `add_up`.
        self.has_means = bool(table.has_means.any())
        self._adds_up = table.has_means[self.gauges.own]
        self._steps = steps
        self._run = run if isinstance(inputs, Inputs) else None

        # Every rank takes the same turns, so that no misfit can depend on who has which gauge.
        due, starts = np.unique(table.step, return_index=True)
        turns = np.maximum.reduceat(table.turn, starts) + 1
        if not due.size:
            due, turns = np.array([NEVER]), np.array([1])
        self._most_turns, self._count = int(turns.max()), len(self.gauges.own)
        if not self._count:
            return
        own = np.flatnonzero(np.isin(table.gauge, self.gauges.own))
        place = np.searchsorted(self.gauges.own, table.gauge[own])
        begins = self._key(table.step[own] - table.length[own] + 1, 0, place)
        self._begins = np.append(np.sort(begins), self._key(steps, 0, 0))
        keys = self._key(table.step[own], table.turn[own], place)
        own, keys = own[np.argsort(keys)], np.sort(keys)
        # A last key that nothing matches ends every search, on a rank with no readings too.
        keys = np.append(keys, self._key(steps, 0, 0))
        self._due, self._turns, self._keys = asarray(due), asarray(turns), asarray(keys)
        self._length = asarray(np.append(table.length[own], 1)) if self.has_means else None
        reading = np.append(table.reading[own], 0)
        self._observed = {name: inputs["observed_" + name][reading] for name in self.names}
        self._sigmas = {
            name: inputs[SIGMAS + name][reading] for name in self.names if SIGMAS + name in inputs
        }

    def _key(self, step: Any, turn: Any, place: Any) -> Any:
        return (step * self._most_turns + turn) * self._count + place

    def _each(self, what: str, result: Any, *args: Any) -> Any:
        """Vouches, for the proof that a job is the serial run, that `result` at each gauge depends
        on `args` and on that gauge's readings, and not on which other gauges this rank has."""
        if self._run is None:
            return result
        return self.gauges._gauges.each(f"{what} {self._run}", list(args), asarray(result))

    def no_sums(self) -> Array:
        """What `add_up` starts from."""
        return self._each("no sums", zeros(self._count))

    def add_up(self, n: Array, sums: Any, field: Any) -> Any:
        """At each of this rank's gauges, a field's sum since the present mean began. Keep it in the
        state, and add to it in every step."""
        goes_on: Any = self._adds_up
        if goes_on.any():
            begins, keys = asarray(self._begins), self._key(n, 0, np.arange(self._count))
            at: Any = np.minimum(np.searchsorted(begins, keys), len(begins) - 1)
            # Any other number could make the key of another gauge, or the one that ends the list.
            is_step = (n == np.floor(n)) & (n < self._steps)
            goes_on = ~((begins[at] == keys) & is_step) & goes_on
        return np.where(self._each("goes on", goes_on, n), sums, 0.0) + self.gauges.sample(field)

    def when_due(self, n: Array, compare: Callable[["Errors"], object]) -> None:
        """Calls `compare(error)` on the ranks that have gauges, if there are readings for the end
        of step `n`. If a gauge has several, it is called once for each."""
        if not self._count:
            return
        at: Any = np.minimum(np.searchsorted(self._due, n), len(self._due) - 1)

        def take(turn: Any) -> None:
            compare(Errors(self, n, turn))

        def branch() -> None:
            if self._most_turns == 1:
                return take(0)
            for_loop(
                lambda _, turn: when(turn < self._turns[at], lambda: take(turn)) or (),
                (),
                self._most_turns,
            )

        when(self._due[at] == n, branch)


class Errors:
    """Compares fields with the readings of one time. The last axis of all that it gives is that of
    `readings.gauges.own`, whichever gauges have a reading."""

    def __init__(self, readings: Readings, n: Array, turn: Any) -> None:
        self._readings, self._time = readings, (n, turn)
        keys = readings._key(n, turn, np.arange(readings._count))
        self._at: Any = np.minimum(np.searchsorted(readings._keys, keys), len(readings._keys) - 1)
        self._is_due = readings._each("due", readings._keys[self._at] == keys, n, turn)

    def _due(self, what: str, of_readings: Any) -> Any:
        """At each gauge, its reading's entry in a list, or 1 if it has no reading."""
        found = np.where(self._is_due, of_readings[self._at], 1.0)
        return self._readings._each(what, found, *self._time)

    def _observed(self, name: str) -> Any:
        return self._due(f"observed_{name}", self._readings._observed[name])

    def __call__(self, name: str, field: Any = None, *, sums: Any = None) -> Any:
        """At each gauge, the field's value less the reading's, or 0 where there is none. Means
        need `sums` in place of the field, and that serves the other readings too."""
        readings = self._readings
        if readings.has_means and sums is None:
            raise InputError(
                "some readings are means over time, so the model must `add_up` its field. If "
                "they are values at an instant, give the table `mean_over=0`"
            )
        modelled = readings.gauges.sample(field) if sums is None else sums
        if readings._length is not None:
            modelled = modelled / self._due("length", readings._length)
        return np.where(self.present(name), modelled - self._observed(name), 0.0)

    def present(self, name: str) -> Any:
        """Whether each gauge has a reading."""
        if name not in self._readings.names:
            known = ", ".join(self._readings.names)
            raise InputError(f"the gauges have no `{name}`, only {known}")
        return self._is_due & ~np.isnan(self._observed(name))

    def sigma(self, name: str, default: float | None = None) -> Any:
        """Each reading's standard error, or `default` for one that has none. It is positive where
        there is no reading too, so it is always safe to divide by."""
        present = self.present(name)
        if name not in self._readings._sigmas:
            if default is None:
                raise InputError(
                    f"the readings of `{name}` have no standard errors: give their table, or that "
                    "of the `stations`, a column `sigma`"
                )
            return default
        sigma = self._due(SIGMAS + name, self._readings._sigmas[name])
        if default is not None:
            sigma = np.where(np.isnan(sigma), default, sigma)
        sigma = np.where(present, sigma, 1.0)
        check((sigma > 0) & np.isfinite(sigma), f"a reading of `{name}` has no positive `sigma`")
        return sigma
