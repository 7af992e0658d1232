"""Numbers such as -999, which tables write where nothing was observed."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.gauges.digits import is_sea_birds_mark
from ebbtide.gauges.gaps import HUGE, SENTINELS


def without_stated(array: Any, missing: Any) -> Any:
    """A mark may once have been stored in single precision."""
    missing = _stated_for(array, missing)
    try:
        marks = np.array([] if missing is None else missing, float).ravel()
    except (TypeError, ValueError) as error:
        raise InputError(f"`missing` is {missing!r}, but must be a number or a list") from error
    is_gap = np.isin(array, [*marks, *marks.astype(np.float32)]) | is_sea_birds_mark(array)
    return array.copy(data=np.where(is_gap, np.nan, array)) if is_gap.any() else array


def _stated_for(array: Any, missing: Any) -> Any:
    return missing.get(array.name) if isinstance(missing, Mapping) else missing


def without_marks(array: Any, missing: Any, *, least: float = 99) -> Any:
    """A usual mark is a value if others come near it, or if it is positive and below `least`. It is
    a gap if it is huge, or far below them all. Between the two only `missing` can tell. Points are
    in no order, so unlike a gauge's record they show no leap."""
    array = without_stated(array, missing)
    if _stated_for(array, missing) is not None:
        return array
    others = array.values[np.isfinite(array.values)]
    marks: list[float] = []
    for end in np.min, np.max:
        while others.size and _is_usual(mark := float(end(others)), least):
            if abs(mark) >= HUGE and sum(abs(x) >= HUGE for x in marks) > 1:
                return array  # The quantity itself is of that size.
            others, marks = others[others != mark], [*marks, mark]
    low, high = (others.min(), others.max()) if others.size else (0, 0)
    apart = [x for x in marks if max(low - x, x - high) > abs(x) / 3]
    for mark in apart:
        if abs(mark) < HUGE and not (mark <= -999 and low - mark > high - low):
            raise InputError(
                f"`{array.name}` holds {mark:g}, which may stand for a gap: give `missing`, the "
                "numbers that do, or `missing=[]` if none does"
            )
    return without_stated(array, apart)


def _is_usual(number: float, least: float) -> bool:
    if abs(number) >= HUGE or number == -9:
        return True
    spelt = np.format_float_positional(np.float32(abs(number)), trim="-")
    return not 0 < number < least and bool(re.fullmatch(rf"{SENTINELS}|10{{9,}}", spelt))
