"""Numbers that stand for a gap."""

import re
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.statements import Statements

# Archives and loggers write these for a gap, but a reading may be one of them too.
SENTINELS = r"9{2,}(\.9*)?|9\.9+|9{5}\d+|3276[78]|6553[45]|8{3,}|[67]999|214748364[78]|2147483600"
HUGE = 1e19
#: No sea's level ranges over so many metres: the greatest tides have 16.
WIDEST_RANGE = 30
#: So many readings show how a record varies.
ENOUGH = 10
WHY = "may stand for a gap: give `missing`, the numbers that do. It is kept if it is not one"


def without_stated(values: "pd.Series", stated: Statements, missing: Any) -> "pd.Series":
    """Single precision is compared, since the values may once have been stored in it."""
    nulls = np.array([*stated.nulls, *np.ravel([] if missing is None else missing)], np.float32)
    values = values.mask(values.abs() >= HUGE)
    return values.mask(np.isin(values.to_numpy(np.float32), nulls))


def without_marks(
    cells: "pd.Series", values: "pd.Series", stations: "pd.Series", missing: Any
) -> "pd.Series":
    """A usual mark is a gap if it is far from its station's other values, and a reading if the
    record runs smoothly through it. Between the two only `missing` can tell."""
    large = np.unique(values[values.abs() >= 9])
    spelt = (np.format_float_positional(np.float32(abs(x)), trim="-") for x in large)
    marks = large[[bool(re.fullmatch(SENTINELS, text)) for text in spelt]]
    found = values.to_numpy(copy=True)
    known = np.flatnonzero(values.notna())
    for rows in pd.Series(known).groupby(stations.to_numpy()[known]).indices.values():
        at = known[rows]
        is_gap, is_unclear = _judge(found[at], np.isin(found[at], marks))
        if missing is None and is_unclear.any():
            refuse(cells.iloc[at], is_unclear, WHY)
        found[at[is_gap]] = np.nan
    return pd.Series(found, values.index)


def _judge(record: NDArray[Any], is_mark: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """Which of one station's values are gaps, and which may be."""
    others = record[~is_mark]
    is_short = len(others) < ENOUGH
    if not len(others):
        is_likely = (record > 0) & (record < 1000) & (len(record) == 1)
        return ~is_likely, is_likely
    low, high = others.min(), others.max()
    beyond = np.maximum(low - record, record - high)
    is_gap = is_mark & (beyond > np.maximum(high - low, np.abs(record) / 2))
    # A few readings of 20 cm do not show that 99 cm is none.
    is_unclear = is_gap & is_short & (record > 0) & (record < 1000) & (record < 5 * high)
    is_gap &= ~is_unclear
    if len(others) > 2 and (is_mark & ~is_gap).any():
        at = np.flatnonzero(~is_gap)
        is_abrupt, is_stuck = _breaks(record[at], is_mark[at])
        is_gap[at] = is_abrupt & (beyond[at] > 0) & (not is_short)
        is_unclear[at] |= (is_abrupt | is_stuck) & ~is_gap[at] & ~(is_short & (record[at] == 99))
    # Any other mark shows as a round or a repeated number that stands apart from all the rest.
    distinct, counts = np.unique(record[~is_gap], return_counts=True)
    for end, near, far in [(0, 1, -1), (-1, -2, 0)] if len(distinct) > ENOUGH else []:
        void, spread = abs(distinct[end] - distinct[near]), abs(distinct[near] - distinct[far])
        is_round = distinct[end] <= 0 and distinct[end] % 1 == 0
        if void > spread / 2 and (counts[end] > 1 or (is_round and void > spread)):
            is_unclear |= (record == distinct[end]) & (is_round or void > spread)
    return is_gap, is_unclear


def _breaks(record: NDArray[Any], is_mark: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
    """The marks that the record leaps to and from, and those that it stays at as at no other."""
    steps = np.abs(np.diff(record))[~(is_mark[1:] | is_mark[:-1])]
    if len(steps) < ENOUGH:
        steps = np.abs(np.diff(record[~is_mark]))
    starts = np.flatnonzero(np.append(True, np.diff(record) != 0))
    lengths, leaps = np.diff(starts, append=len(record)), np.abs(np.diff(record[starts]))
    sides = np.append(np.nan, leaps), np.append(leaps, np.nan)
    is_abrupt = np.fmin(*sides) > 2 * np.quantile(steps, 0.99, method="higher")
    is_stuck = lengths > lengths[~is_mark[starts]].max()
    is_stuck &= np.fmax(*sides) > np.where(lengths > 2, np.median(steps), steps.max())
    return is_mark & np.repeat(is_abrupt, lengths), is_mark & np.repeat(is_stuck, lengths)


def check_nulls(values: "pd.Series", stated: Statements, missing: Any) -> None:
    for number, line in stated.maybe_nulls.items():
        if missing is None and (values == number).any():
            raise InputError(
                f"it says `{line}`, and {number:g} is among its values: give `missing`, the "
                "numbers that stand for a gap"
            )


def check_apart(
    cells: "pd.Series", values: "pd.Series", stations: "pd.Series", widest: float
) -> None:
    """No reading lies further than `widest` from the rest of its station's."""
    groups = values.groupby(stations)
    distance = (values - groups.transform("median")).abs()
    usual = distance.groupby(stations).transform("median")
    if (is_apart := (distance > widest) & (distance > 10 * usual)).any():
        why = (
            "is far from its station's other values: take it out, or give `missing` if it is a gap"
        )
        refuse(cells, is_apart, why)
