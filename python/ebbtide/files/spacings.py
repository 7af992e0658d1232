"""Flipping an axis leaves behind the spacings and the row numbers that were made from it."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.dataset import Dataset
from ebbtide.files.units import METRES, seconds_in

#: From a coordinate's unit to a spacing's: itself, a degree in radians, kilometres and metres, and
#: kilometres to and from metres.
FACTORS = 1, np.pi / 180, 111.2, 111.2e3, 1e3, 1e-3
#: No spacing or row number has one of these in its units.
OTHER_MEASURES = r"(?<![^\W\d])([WNJKs]|h?Pa|kg|day|psu|PSU|deg(rees?)?_?C|[Cc]elsius)(?![^\W\d])"
SHORT_LIST = 3
#: These count gauges, and not rows.
OF_GAUGES = "gauge_number", "reading_gauge"


def flipped_sides(dataset: Dataset, names: Iterable[str]) -> dict[str, int]:
    """With their lengths, the axes of these inputs that a model sees from their other end."""
    labels = filter(None, map(dataset.label, sorted(names)))
    return {dim: x.shape[x.dims.index(dim)] for x in labels for dim in x.flipped}


def is_falling_step(values: Any, dataset: Dataset, dim: str) -> bool:
    """Whether they are an axis's steps as it is stored, or their inverses. In a list as short as
    `[dy, dx]`, one of them will do."""
    numbers = np.ravel(values)
    falls = numbers.dtype.kind in "fi" and (numbers < 0).any()
    if not falls or not (places := dataset.axes.places(dim)):
        return False
    steps, lengths = np.diff(places[1].astype(float)), -numbers[np.isfinite(numbers)]
    ends = np.outer(FACTORS, [0.99 * steps.min(), 1.01 * steps.max()])
    enough = np.any if numbers.size <= SHORT_LIST else np.all
    ranges = *ends, *1 / ends[:, ::-1]
    return any(enough((low <= lengths) & (lengths <= high)) for low, high in ranges)


def possible_steps(values: NDArray[Any]) -> list[float]:
    """At most four numbers that `is_falling_step` judges as it would all these, or none if it could
    never take them for steps."""
    numbers = values[np.isfinite(values)]
    if values.size <= SHORT_LIST:
        return [float(x) for x in numbers if x < 0]
    is_falling = numbers.size and numbers.max() < 0
    return 2 * [float(numbers.min()), float(numbers.max())] if is_falling else []


def check_inputs_turn(dataset: Dataset, names: list[str]) -> None:
    """Any of the caller's numbers may be from a dataset that they hold. A file's integers may be
    its rows too, but only the steps themselves show a spacing there."""
    for dim, length in flipped_sides(dataset, names).items():
        for name in sorted({*names} - {*dataset.placing, *OF_GAUGES}):
            label, shape = dataset.label(name), dataset.kind(name).shape
            if len(shape) > 2 or (label and label.is_timed and len(shape) > 1):
                continue
            if label and re.search(OTHER_MEASURES, label.units or ""):
                continue
            # A map is read whole only if its first row could be of steps.
            if label and shape[1:] and (dataset.part(name, (slice(1), slice(None))) >= 0).any():
                continue
            values = dataset.part(name)
            is_loose = not (label and (label.sides or label.is_timed))
            units = str(getattr(label, "units", None) or "").lower()
            is_count = values.dtype.kind in "iu" and not (units in METRES or seconds_in(units))
            is_loose &= not dataset.path or is_count
            if is_falling_step(values, dataset, dim) or (
                is_loose and shortest_axis(values) <= length
            ):
                raise InputError(
                    f"the input `{name}` may hold a spacing or a row number of `{dim}` as that is "
                    "stored, but a model sees that axis flipped. `sortby` the dataset first, and "
                    "make such numbers from the sorted one"
                )


def shortest_axis(values: NDArray[Any]) -> float:
    """The least length of a falling axis whose row numbers, or whose spacing, they could be."""
    if values.dtype.kind in "iu" and values.size:
        return int(values.max()) + 1
    return 0 if values.size == 1 and values.item() < 0 else np.inf
