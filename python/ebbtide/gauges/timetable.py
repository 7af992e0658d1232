"""Which cell, and which steps of a run, each reading belongs to."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.units import SECONDS
from ebbtide.gauges.attach import POSITIONS
from ebbtide.gauges.places import Chart

# Days that begin at local midnight shift by an hour when the clocks change.
SLACK = 0.05


class Timetable(NamedTuple):
    shaped_by: list[str]
    #: For each gauge: its cell, and in steps, where one of its means begins and how long each is.
    rows: list[int]
    columns: list[int]
    phase: NDArray[Any]
    period: NDArray[Any]
    #: For each reading within the run, in the run's order: its place among all the readings, its
    #: gauge, its last step, its number of steps, and its turn among its gauge's in that step.
    reading: NDArray[Any]
    gauge: NDArray[Any]
    step: NDArray[Any]
    length: NDArray[Any]
    turn: NDArray[Any]


def window(n: Any, phase: Any, period: Any) -> Any:
    """Which of a gauge's means the middle of step `n` falls in."""
    return np.floor((n + 0.5 - phase) / period)


def timetable(dataset: Dataset, mask: str, dt: float, steps: int) -> Timetable:
    if "reading_time" not in dataset.names:
        raise InputError(
            "the model compares with gauges, but the inputs have no readings: add a table of them "
            "with `eb.with_gauges` or `ebbtide gauges`"
        )
    geographic = "gauge_lat" in dataset.names
    of_gauges = [*POSITIONS[geographic].values(), "gauge_number"]
    of_gauges += ["gauge_mean_over"] if "gauge_mean_over" in dataset.names else []
    y, x, numbers, *spans = _lists(dataset, *of_gauges)
    times, whose = _lists(dataset, "reading_time", "reading_gauge")
    label = dataset.label("reading_time")
    if label and label.units and SECONDS.get(label.units) != 1:
        raise InputError(f"`reading_time` must be in seconds from the start, not in {label.units}")
    chart = Chart(dataset, mask, geographic=geographic)
    names = dataset.texts("gauge") if "gauge" in dataset.names else numbers.tolist()
    placed = chart.place(names, y, x)

    # Gauges are found by their numbers, so that some of them can be selected.
    by_number = np.argsort(numbers)
    gauge = by_number[np.searchsorted(numbers[by_number], whose).clip(max=len(numbers) - 1)]
    is_kept = numbers[gauge] == whose
    span = spans[0] / dt if spans else np.zeros(len(numbers))
    first = np.floor(times / dt + span[gauge] / 2 + 0.5) - 1
    last, phase, period = first.copy(), np.zeros_like(span), np.maximum(span, 1)
    for one in np.flatnonzero(span > 1):
        own = is_kept & (gauge == one)
        phase[one], first[own], last[own] = _means(names[one], times[own] / dt, span[one], steps)

    reading = np.flatnonzero(is_kept & (first >= 0) & (first <= last) & (last < steps))
    if not reading.size:
        raise InputError(
            f"no reading falls within the run, which lasts {steps * dt:g} s. They are from "
            f"{times.min():g} to {times.max():g} s after its start"
            + (f", and means over {dt * span.max():g} s" if span.any() else "")
            + ": check `start`, and the zone"
        )
    reading = reading[np.lexsort((times[reading], whose[reading], last[reading]))]
    order = np.arange(reading.size)
    is_new = np.append(True, (np.diff(last[reading]) != 0) | (np.diff(whose[reading]) != 0))
    return Timetable(
        [mask, *chart.names, *of_gauges, "reading_time", "reading_gauge"],
        placed.rows.tolist(),
        placed.columns.tolist(),
        phase,
        period,
        reading,
        gauge[reading],
        last[reading].astype(int),
        (last - first + 1)[reading],
        order - np.maximum.accumulate(order * is_new),
    )


def _means(name: str, begins: NDArray[Any], period: float, steps: int) -> tuple[Any, Any, Any]:
    """A gauge's phase, and the first and last step of each mean. A mean that is not all within the
    run gets a step outside it."""
    phase = min(begins.tolist(), key=lambda begin: (abs(begin), begin), default=0.0)
    number = np.round((begins - phase) / period)
    is_near = (begins > -period) & (begins < steps)
    if (is_near & (np.abs((begins - phase) / period - number) > SLACK)).any():
        raise InputError(f"the means of gauge `{name}` must begin whole numbers of means apart")
    windows = window(np.arange(-1, steps + 1), phase, period)
    return phase, np.searchsorted(windows, number) - 1, np.searchsorted(windows, number + 1) - 2


def _lists(dataset: Dataset, *names: str) -> list[NDArray[Any]]:
    lists = [dataset[name] for name in names]
    for name, values in zip(names, lists, strict=True):
        if values.shape != (lists[0].size,) or not values.size or not np.isfinite(values).all():
            listed = ", ".join(f"`{name}`" for name in names)
            raise InputError(f"{listed} must be lists of numbers of one length: `{name}` is not")
    return lists
