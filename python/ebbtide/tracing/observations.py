"""Comparing a model with observations, each at its own time, position and depth."""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.gauges.windows import NEVER, ROUNDING, check_start, other_times
from ebbtide.observations.attach import OBSERVED, SIGMA
from ebbtide.observations.placing import landmarks
from ebbtide.tracing.array import Array, asarray, refuse, zeros
from ebbtide.tracing.control import check, for_loop, when
from ebbtide.tracing.grid import Grid
from ebbtide.tracing.inputs import Inputs, native_input
from ebbtide.tracing.looks import TRACING, WatchedDataset

# A step's points are padded by less than this factor, to one of a few sizes that are each traced.
PADDING = 4
#: In metres. From here on, the depth of a dry cell may be a fill value.
DEEPEST = 9999


class Schedule(NamedTuple):
    shaped_by: list[str]
    #: For each step that has points: its number, its first point, and their count. A set that has
    #: a `most` leaves those to the job.
    steps: NDArray[Any] | None
    firsts: NDArray[Any] | None
    counts: NDArray[Any] | None
    #: The least and the greatest count of each group of steps.
    sizes: list[tuple[int, int]]
    #: The rows and columns of the cells that are copies, in order, and those of their originals.
    copies: NDArray[Any]
    originals: NDArray[Any]


#: All ranks of a trace share one.
SCHEDULES: WeakKeyDictionary[WatchedDataset, dict[Any, Schedule]] = WeakKeyDictionary()


class Observations:
    """The set that `eb.with_observations` put among the inputs under this name, for a run of
    `steps` steps of `dt` seconds. Each point belongs to the step in which its time falls, or at
    whose end it is. Those from the run's very start, before it or after it are left out."""

    def __init__(
        self, grid: Grid, inputs: Inputs, name: str, *, dt: float, steps: int, mask: str = "mask"
    ) -> None:
        if f"{name}_chart" not in inputs:
            raise InputError(
                f"the inputs have no observations `{name}`: add them with `eb.with_observations`"
            )
        dataset, run = TRACING.get(), (name, mask, float(dt), steps)
        known = SCHEDULES.setdefault(dataset, {})
        schedule = known[run] = known.get(run) or _schedule(dataset, *run)
        for input in schedule.shaped_by:
            native_input(inputs[input]).shape_program()
        self._grid, self._inputs, self._name, self._sizes = grid, inputs, name, schedule.sizes
        #: The same as in a `Schedule`. With no `_steps`, every step has its first and its count.
        self._steps: Any = None
        if schedule.steps is None:
            self._firsts, self._counts = self._share_out(float(dt), steps)
        else:
            self._steps, self._firsts, self._counts = map(asarray, schedule[1:4])
        self._dt, self._copies, self._originals = float(dt), schedule.copies, schedule.originals
        wet = grid.read(inputs[mask])
        self._wet = np.where((wet.reshape(wet.shape[-2:]) if wet.ndim > 2 else wet) > 0, 1.0, 0.0)

    def _share_out(self, dt: float, steps: int) -> tuple[Any, Any]:
        """Each step's first point and count, as the job finds them."""
        name, inputs, most = self._name, self._inputs, self._sizes[0][1]
        times, ends = inputs[f"{name}_time"][...].ravel(), _ends(dt, steps)
        is_sorted = ((times[1:] >= times[:-1]) | np.isnan(times[1:])).all()
        check(is_sorted, f"`{name}_time` is no longer in order: add the observations again")
        edges: Any = np.searchsorted(times, ends, "right")
        counts = edges[1:] - edges[:-1]
        check(
            (counts <= most).all(),
            f"a step has over {most} points of `{name}`: raise `most_in_a_step`",
        )
        has_later, has_earlier = edges[0] < np.isfinite(times).sum(), edges[-1] > 0
        for other in other_times(TRACING.get(), f"{name}_time"):
            has_later = has_later | (inputs[other][...] > 0).any()
            has_earlier = has_earlier | (inputs[other][...] <= steps * dt).any()
        check(
            np.isnan(times[0]) | (has_later & has_earlier),
            f"no point of `{name}` falls within the run: check `start`, and the zone",
        )
        return edges[:-1], counts

    def when_due(self, n: Array, compare: Callable[["Points"], object]) -> None:
        """Calls `compare(points)` on every rank, if step `n` has any."""
        at: Any
        if self._steps is None:
            at = np.clip(asarray(n).astype(int), 0, len(self._counts) - 1)
            first, count = self._firsts[at], np.where(at == n, self._counts[at], 0)
        else:
            at = np.minimum(np.searchsorted(self._steps, n), len(self._steps) - 1)
            first, count = self._firsts[at], np.where(self._steps[at] == n, self._counts[at], 0)

        def branch(size: int) -> None:
            compare(Points(self, n, first, count, size))

        for least, most in self._sizes:
            when((least <= count) & (count <= most), partial(branch, most))

    def _without_copies(self, rows: Any, columns: Any) -> tuple[Any, Any]:
        """A cell that repeats another across the grid's seam gives way to that one."""
        if not len(self._copies):
            return rows, columns
        width = self._grid.shape[1] + 2  # A cell may lie just past either edge.
        keys, wanted = asarray(self._copies @ [width, 1]), rows * width + columns
        at: Any = np.minimum(np.searchsorted(keys, wanted), len(keys) - 1)
        y, x = (asarray(z)[at] for z in self._originals.T)
        return np.where(keys[at] == wanted, y, rows), np.where(keys[at] == wanted, x, columns)


class Points:
    """The points of one step. Every rank has them all, and their number is padded."""

    def __init__(self, of: Observations, n: Array, first: Any, count: Any, size: int) -> None:
        self._of, self._n, self._first, self._size = of, n, first, size
        numbers: Any = np.cumsum(zeros(size, int) + 1) - 1
        self._is_real = numbers < count
        # The padding repeats the first point.
        self._offsets = np.where(self._is_real, numbers, 0)
        row, column = self._read("row"), self._read("column")
        down, along = np.array([[0], [0], [1], [1]]), np.array([[0], [1], [0], [1]])
        rows, columns = np.floor(row).astype(int) + down, np.floor(column).astype(int) + along
        weights = (1 - abs(row - rows)) * (1 - abs(column - columns))
        self._cells = of._without_copies(rows, columns)
        self._weights = _in_water(weights, self._at_corners(of._wet) > 0)
        check(
            self._weights.sum(0) > 0,
            f"a point of `{of._name}` is on land: add them to the inputs again",
        )

    def _read(self, part: str) -> Any:
        input = self._of._inputs[f"{self._of._name}_{part}"]
        length, width = input.shape
        top, count = self._first // width, min((self._size + width - 2) // width + 1, length)

        def read(rows: Any, turn: Any) -> Any:
            return rows.at[turn].set(input[np.minimum(top + turn, length - 1)])

        rows = for_loop(read, zeros((count, width)), count)
        return rows.ravel()[self._first % width + self._offsets]

    def _has(self, part: str) -> bool:
        return f"{self._of._name}_{part}" in self._of._inputs

    def interpolate(
        self, field: Any, after: Any = None, *, depths: Any = None, wet: Any = None
    ) -> Any:
        """A field of the cells' centres, at each point. With `after`, the field is that at the
        step's start, and is blended with that at its end. Layers need their `depths`, in metres
        downward, as a list or a field, and `wet`: a field that is positive in water, or `True` if
        all layers are. Beyond the outermost water, the field is taken to be level."""
        at_corners = self._at_corners(field)
        if after is not None:
            passed = self._read("time") / self._of._dt - self._n
            at_corners = at_corners + passed * (self._at_corners(after) - at_corners)
        if depths is not None:
            return self._at_depth(at_corners, asarray(depths), wet)
        if at_corners.ndim > 2 or wet is not None:
            refuse("a field with layers needs their `depths`. Or give one layer, as `field[0]`")
        if self._has("depth"):
            refuse("these points have depths: give layers and their `depths`, or drop the `depth`")
        return np.where(self._weights > 0, self._weights * at_corners, 0.0).sum(0)

    def _at_corners(self, field: Any) -> Any:
        return self._of._grid.sample(field, *self._cells)

    def _at_depth(self, columns: Any, depths: Any, wet: Any) -> Any:
        if not self._has("depth"):
            refuse(f"the points of `{self._of._name}` have no `depth`: give one layer of the field")
        if columns.ndim != 3 or depths.ndim not in (1, 3) or len(depths) != len(columns):
            refuse(f"`depths` has shape {depths.shape}, but the layers have {columns.shape[:-2]}")
        if wet is True:
            is_wet, across = None, self._weights
        elif np.ndim(wet) == 3 and len(wet) == len(columns):
            is_wet = self._at_corners(np.where(wet > 0, 1.0, 0.0)) > 0
            across = _in_water(self._weights, is_wet)
        else:
            refuse(
                "some layers may lie below the sea floor: give `wet`, a field with the same layers "
                "that is positive in water. Or say `wet=True` if all are, as sigma layers are"
            )
        weights = across * self._shares_of_layers(depths, is_wet, across)
        total = weights.sum(0).sum(0)
        check(
            total > 0,
            f"a point of `{self._of._name}` has no `wet` cell around it: leave it out, as "
            "`eb.with_observations` does with `floor` and `drop_outside`",
        )
        return (weights * np.where(across > 0, columns, 0.0)).sum(0).sum(0) / total

    def _shares_of_layers(self, depths: Any, is_wet: Any, across: Any) -> Any:
        """The weights of linear interpolation in each column, among the layers that count."""
        is_field = depths.size > len(depths)
        depths = self._at_corners(depths) if is_field else depths.reshape(-1, 1, 1)
        counts: Any = zeros(depths.shape) == 0
        if is_field and is_wet is not None:
            depths, counts = _through_the_rock(depths, is_wet, across)
        gaps = np.diff(depths, axis=0)
        skipped, above = ~(counts[1:] & counts[:-1]), np.cumsum(np.where(counts, 1.0, 0.0), axis=0)
        is_unbroken = np.where(skipped, 0.0, 1.0).sum(0) >= above[-1] - 1
        in_order = (skipped | (gaps > 0)).all(0) | (skipped | (gaps < 0)).all(0)
        check(
            (in_order & is_unbroken) | (self._weights == 0),
            "the `depths` of the layers must all rise, or all fall",
        )
        depth = self._read("depth")
        # Heights would give every point the top layer's value. A flooded bank has a few of them.
        are_heights = (depths.sum(0) < 0) & (depths < depth).all(0) & (depth > 0)
        is_used = (self._weights > 0) & counts.any(0)
        check(
            (~are_heights & is_used).any(0) | ~is_used.any(0),
            "the layers' `depths` are negative, but must count downward from the surface",
        )
        passed = (depth - depths[:-1]) / np.where(abs(gaps) > 0, gaps, 1.0)
        passed = np.where(passed >= 0, np.where(passed < 1, passed, 1.0), 0.0)
        passed = np.where(skipped, np.where(above[:-1] > 0, 0.0, 1.0), passed)
        none = zeros((1, *passed.shape[1:]))
        shares = np.concatenate([none + 1, passed]) - np.concatenate([passed, none])
        if not is_field or is_wet is None:
            return shares
        # Where the rock has no depths, it is taken to begin within two layers of the last water.
        lowest = depths.max(0)
        thickest = np.concatenate([none, np.where(skipped, 0.0, abs(gaps))]).max(0)
        is_near = depth <= lowest + 2 * np.where(thickest > 0, thickest, lowest)
        return np.where((is_used & (is_near | counts.all(0))).any(0), shares, 0.0)

    def observed(self, name: str) -> Any:
        """A quantity's values, with NaN where a point has none."""
        if not self._has(OBSERVED + name):
            raise InputError(f"the observations `{self._of._name}` have no `{name}`")
        return np.where(self._is_real, self._read(OBSERVED + name), np.nan)

    def residuals(self, name: str, modelled: Any, *, sigma: float | None = None) -> Any:
        """The modelled values less the observed, over their standard errors, or 0 where there is
        none. `sigma` serves the points that have no standard error of their own."""
        observed, default = self.observed(name), np.nan if sigma is None else sigma
        if np.shape(modelled) != observed.shape:
            refuse(f"`residuals` takes what `interpolate` gives, not shape {np.shape(modelled)}")
        if sigma is None and not self._has(SIGMA + name):
            raise InputError(f"the observations have no `{name}_sigma`: give `residuals` a `sigma`")
        is_absent = np.isnan(observed)
        sigmas = self._read(SIGMA + name) if self._has(SIGMA + name) else asarray(default)
        sigmas = np.where(is_absent, 1.0, np.where(np.isnan(sigmas), default, sigmas))
        check((sigmas > 0) & np.isfinite(sigmas), f"a value of `{name}` has no positive `sigma`")
        return np.where(is_absent, 0.0, modelled - observed) / sigmas


def _through_the_rock(depths: Any, is_wet: Any, across: Any) -> tuple[Any, Any]:
    """The corners' depths, and which of them count. A model may leave any number in its dry cells.
    Unless those go on in order, they take the depth of the water beside them, so that a shallow
    column has no share in a point far below its floor."""
    gaps = np.diff(depths, axis=0)
    goes_on = ((gaps > 0).all(0) | (gaps < 0).all(0)) & (is_wet | (depths > 0)).all(0)
    is_kept = is_wet | (goes_on & (depths < DEEPEST).all(0))
    beside = (across * np.where(across > 0, depths, 0.0)).sum(1, keepdims=True)
    return np.where(is_kept, depths, beside), is_kept | (across.sum(1, keepdims=True) > 0)


def _in_water(weights: Any, is_wet: Any) -> Any:
    """The weights of four corners, along the last axis but one, shared among those in water."""

    def of(*corners: int) -> Any:
        return np.take(weights, corners, axis=-2)

    weights = np.where(is_wet, weights, 0.0)
    # Water that touches only at a corner is on the other side of the land.
    is_apart = (of(1, 0, 0, 1) + of(2, 3, 3, 2) == 0) & (weights < of(3, 2, 1, 0))
    weights = np.where(is_apart, 0.0, weights)
    total = weights.sum(-2, keepdims=True)
    return weights / np.where(total > 0, total, 1.0)


def _schedule(dataset: WatchedDataset, name: str, mask: str, dt: float, steps: int) -> Schedule:
    placed_on = dataset[f"{name}_chart"]
    chart = dataset.chart(mask, geographic=bool(placed_on[0]))
    if not np.allclose(landmarks(chart), placed_on, rtol=0, atol=1e-12 * abs(placed_on).max()):
        raise InputError(
            f"the observations `{name}` were placed on another map than `{mask}`: add them again"
        )
    copies = np.argwhere(chart.is_copy)
    of_copies, seam = [mask] if len(copies) else [], (copies, chart.original(copies))
    if f"{name}_most" in dataset:
        most = int(dataset[f"{name}_most"])
        shaped_by = [*chart.names, f"{name}_chart", f"{name}_most", *of_copies]
        return Schedule(shaped_by, None, None, None, _sizes(np.arange(1, most + 1)), *seam)
    times = dataset[f"{name}_time"].ravel()
    if not ((times[1:] >= times[:-1]) | np.isnan(times[1:])).all():
        raise InputError(f"`{name}_time` is no longer in order: add the observations again")
    shaped_by = [*chart.names, f"{name}_chart", f"{name}_time", *of_copies]
    edges = np.searchsorted(times, _ends(dt, steps), "right")
    firsts, counts, total = edges[:-1], np.diff(edges), np.isfinite(times).sum()
    if total and (edges[0] == total or not edges[-1]):
        what, are_early = f"point of `{name}`", bool(edges[0])
        shaped_by += check_start(dataset, what, f"{name}_time", steps * dt, are_early=are_early)
    due = np.flatnonzero(counts)
    firsts, counts = firsts[due], counts[due]
    if not due.size:
        due, firsts, counts = np.array([NEVER]), np.array([0]), np.array([1])
    return Schedule(shaped_by, due, firsts, counts, _sizes(counts), *seam)


def _ends(dt: float, steps: int) -> NDArray[np.float64]:
    return dt * (np.arange(steps + 1) + ROUNDING)


def _sizes(counts: NDArray[Any]) -> list[tuple[int, int]]:
    sizes = []
    while counts.size:
        sizes.append((int(counts.max()) // PADDING + 1, int(counts.max())))
        counts = counts[counts < sizes[-1][0]]
    return sizes
