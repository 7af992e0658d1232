"""Which cell, and which steps of a run, each reading belongs to."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.attach import POSITIONS
from ebbtide.gauges.windows import ROUNDING, check_start, no_times
from ebbtide.tracing.looks import WatchedDataset

# A mean may reach so far into the next one, since loggers stamp a little early or late.
SLACK = 0.05


class Timetable(NamedTuple):
    shaped_by: list[str]
    #: For each gauge: its cell, and whether its readings are means over several steps.
    rows: list[int]
    columns: list[int]
    has_means: NDArray[Any]
    #: For each reading within the run, in the run's order: its place among all the readings, its
    #: gauge, its last step, its number of steps, and its turn among its gauge's in that step.
    reading: NDArray[Any]
    gauge: NDArray[Any]
    step: NDArray[Any]
    length: NDArray[Any]
    turn: NDArray[Any]


def timetable(dataset: WatchedDataset, mask: str, dt: float, steps: int) -> Timetable:
    if "reading_time" not in dataset:
        raise InputError(
            "the model compares with gauges, but the inputs have no readings: add a table of them "
            "with `eb.with_gauges` or `ebbtide gauges`"
        )
    geographic = "gauge_lat" in dataset
    of_gauges = [*POSITIONS[geographic].values(), "gauge_number"]
    of_gauges += ["gauge_mean_over"] if "gauge_mean_over" in dataset else []
    y, x, numbers, *spans = _lists(dataset, *of_gauges)
    of_readings = ["reading_time", "reading_gauge"]
    of_readings += ["reading_mean_over"] if spans and "reading_mean_over" in dataset else []
    times, whose, *own_spans = _lists(dataset, *of_readings)
    units = dataset.look("units", "reading_time")
    if units and SECONDS.get(units) != 1:
        raise InputError(f"`reading_time` must be in seconds from the start, not in {units}")
    chart = dataset.chart(mask, geographic=geographic)
    names = dataset.for_messages("gauge") if "gauge" in dataset else numbers.tolist()
    placed = chart.place(names, y, x)

    # Gauges are found by their numbers, so that some of them can be selected.
    by_number = np.argsort(numbers)
    gauge = by_number[np.searchsorted(numbers[by_number], whose).clip(max=len(numbers) - 1)]
    is_kept = numbers[gauge] == whose
    span = spans[0] / dt if spans else np.zeros(len(numbers))
    first = np.floor(times / dt + span[gauge] / 2 + 0.5 + ROUNDING) - 1
    last, lengths = first.copy(), own_spans[0] / dt if own_spans else span[gauge]
    for one in np.flatnonzero(span > 1):
        own = np.flatnonzero(is_kept & (gauge == one))
        own = own[np.argsort(times[own])]
        first[own], last[own] = _means(names[one], times[own] / dt, lengths[own], steps)

    reading = np.flatnonzero(is_kept & (first >= 0) & (first <= last) & (last < steps))
    shaped_by = [mask, *chart.names, *chart.bounds, *of_gauges, *of_readings]
    if not reading.size:
        is_early, is_late = last[is_kept] < 0, first[is_kept] >= steps
        if not (is_early | is_late).all():
            raise InputError(
                no_times("reading", times, steps * dt)
                + f". They are means over {dt * span.max():g} s, and none is whole within it"
            )
        if is_kept.any() and (is_early.all() or is_late.all()):
            are_early = bool(is_early.all())
            shaped_by += check_start(
                dataset, "reading", "reading_time", steps * dt, are_early=are_early
            )
    reading = reading[np.lexsort((times[reading], whose[reading], last[reading]))]
    order = np.arange(reading.size)
    is_new = np.append(True, (np.diff(last[reading]) != 0) | (np.diff(whose[reading]) != 0))
    return Timetable(
        shaped_by,
        placed.rows.tolist(),
        placed.columns.tolist(),
        span > 1,
        reading,
        gauge[reading],
        last[reading].astype(int),
        (last - first + 1)[reading],
        order - np.maximum.accumulate(order * is_new),
    )


def _means(name: str, begins: NDArray[Any], lengths: NDArray[Any], steps: int) -> tuple[Any, Any]:
    """The first and the last step of each mean, which has the steps whose middles fall in it."""
    ends, following = begins + lengths, np.append(begins[1:], np.inf)
    if ((ends > 0) & (begins < steps) & (ends - following > SLACK * lengths)).any():
        raise InputError(f"the means of gauge `{name}` overlap: each must end before the next")
    middle = 0.5 + ROUNDING
    return np.ceil(begins - middle), np.ceil(np.minimum(ends, following) - middle) - 1


def _lists(dataset: WatchedDataset, *names: str) -> list[NDArray[Any]]:
    lists = [dataset[name] for name in names]
    for name, values in zip(names, lists, strict=True):
        if values.shape != (lists[0].size,) or not np.isfinite(values).all():
            listed = ", ".join(f"`{name}`" for name in names)
            raise InputError(f"{listed} must be lists of numbers of one length: `{name}` is not")
    return lists
