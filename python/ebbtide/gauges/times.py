"""Dates and times as tables spell them."""

import re
from datetime import timedelta, timezone, tzinfo
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.sheet import is_gap, numbers, refuse

OFFSET = r"(?:UTC|GMT|Z)?\s*(?:([-+])(\d\d?):?(\d\d)?)?"
CLOCK = (
    r"(?:[T ,_]+(?P<hour>\d\d?)(?:[:.](?P<minute>\d\d)(?:[:.](?P<second>\d\d(?:[.,]\d+)?))?)?"
    r"\s*(?P<half>[AP]\.?M\.?)?)?"
)
ZONE = r"\s*(?P<zone>(?:UTC|GMT)?\s*[-+]\d\d?(?::?\d\d)?|[A-Z]{1,5})?"
MONTHS = ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"]
DATES = [
    r"(?P<year>\d{4})[-/. ](?P<month>\d\d?)[-/. ](?P<day>\d\d?)" + CLOCK,
    r"(?P<year>\d{4})(?P<month>\d\d)(?P<day>\d\d)[T ]?"
    r"(?:(?P<hour>\d\d)(?::?(?P<minute>\d\d)(?::?(?P<second>\d\d))?)?)?",
    r"(?P<first>\d\d?)[-/.](?P<next>\d\d?)[-/.](?P<year>\d{4}|\d\d)" + CLOCK,
    r"(?P<day>\d\d?)[-. ]+(?P<month>[A-Z]{3})[A-Z]*[-., ]+(?P<year>\d{4}|\d\d)" + CLOCK,
    r"(?P<month>[A-Z]{3})[A-Z]*[. ]+(?P<day>\d\d?)[, ]+(?P<year>\d{4})" + CLOCK,
]
PARTS = ["year", "month", "day", "first", "next", "hour", "minute", "second", "half", "zone"]


def time_zone(name: str) -> tzinfo:
    """Abbreviations other than UTC's are refused: CET, say, may or may not have summer time."""
    if match := re.fullmatch(OFFSET, name.strip(), re.IGNORECASE):
        sign, hours, minutes = match.groups("0")
        offset = timedelta(hours=int(hours), minutes=int(minutes))
        if offset < timedelta(hours=24):
            return timezone(-offset if sign == "-" else offset)
    try:
        if "/" in name:
            return ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        pass
    raise InputError(
        f"the time zone `{name}` is unknown or ambiguous: give `zone` as an offset such as "
        "'+01:00', or as a place such as 'Europe/Amsterdam'"
    )


def moment(given: Any, zone: str | None) -> pd.Timestamp:
    """One date and time, in UTC."""
    try:
        return parse_times(pd.Series([str(given)], name="start"), zone=zone).iloc[0]
    except InputError as error:
        raise InputError(
            f"`start` is `{given}`, but must be one clear time, such as 2024-03-31T06:00+02:00"
        ) from error


def parse_times(
    column: "pd.Series",
    *,
    stations: "pd.Series | None" = None,
    unit: str = "",
    zone: str | None = None,
    day_first: bool | None = None,
    decimal: str = ".",
) -> "pd.Series":
    """Times in UTC, or durations if the heading's `unit` is one of time. `zone` is for the times
    that state none."""
    if (gaps := is_gap(column)).any():
        refuse(column, gaps, "leaves a reading with no time")
    if column.dtype.kind == "m":
        return column
    if column.dtype.kind == "M":
        is_aware = column.dt.tz is not None
        return column.dt.tz_convert("UTC") if is_aware else _in_utc(column, column, zone, stations)
    span, _, origin = unit.partition(" since ")
    if span.lower() in SECONDS:
        elapsed = pd.to_timedelta(numbers(column, decimal) * SECONDS[span.lower()], unit="s")
        is_dated = origin and origin.lower() != "start"
        return moment(origin, zone) + elapsed if is_dated else elapsed

    parts = _split(column)
    local = _assemble(column, parts, day_first)
    times = pd.Series(pd.NaT, column.index, "datetime64[us, UTC]")
    for stated, rows in parts.groupby(parts["zone"].fillna("")).groups.items():
        # A `zone` that was given explains an abbreviation, but cannot overrule an offset.
        is_clear = stated and re.fullmatch(OFFSET, stated)
        name = stated if is_clear else zone or stated
        times[rows] = _in_utc(column[rows], local[rows], name, stations)
    return times


def durations(given: Any) -> Any:
    """One or a column. A bare number other than 0 has no unit, and is refused."""
    texts = pd.Series(given).astype(str)
    spans = pd.to_timedelta(texts, errors="coerce")
    is_bare = pd.to_numeric(texts, errors="coerce").fillna(0) != 0
    for text in texts[is_bare | ~(spans >= pd.Timedelta(0))]:
        raise InputError(f"`mean_over` is `{text}`, but must be a duration such as '1h', or 0")
    return spans if np.ndim(given) else spans.iloc[0]


def are_dates(column: "pd.Series") -> bool:
    """Whether all are written as dates, with no time of day."""
    if column.dtype.kind in "mM":
        return False
    return all(_split(some)["hour"].isna().all() for some in (column.head(), column))


def _split(column: "pd.Series") -> pd.DataFrame:
    text, found = column.astype(str).str.upper().str.replace(r"\s+", " ", regex=True), []
    for pattern in DATES:
        parts = text.str.extract(f"^{pattern}{ZONE}$").dropna(subset="year")
        found.append(parts.reindex(columns=PARTS).astype(object))
        text = text.drop(parts.index)
    if len(text):
        why = "is not a date and time, such as 2024-03-31 06:00"
        if re.fullmatch(r"[-+\d.,E]+", text.iloc[0]):
            why += (
                ". For a count, put its unit in the heading: `time (s)` from the run's start, or "
                "`time (days since 1899-12-30)` for a spreadsheet's serial numbers"
            )
        refuse(column, column.index.isin(text.index), why)
    return pd.concat(found).reindex(column.index)


def _assemble(column: "pd.Series", parts: pd.DataFrame, day_first: bool | None) -> "pd.Series":
    month = parts["month"].replace({name: str(i + 1) for i, name in enumerate(MONTHS)})
    second = parts["second"].fillna("0").astype(str).str.replace(",", ".")
    counts = parts[PARTS[:-2]].assign(month=month, second=second)
    counts = counts.apply(pd.to_numeric, errors="coerce").fillna({"hour": 0, "minute": 0})
    year = counts["year"].mask(counts["year"] < 100, 1969 + (counts["year"] - 69) % 100)
    half = parts["half"].fillna("").astype(str).str[:1]
    hour = counts["hour"].where(half == "", counts["hour"] % 12 + 12 * (half == "P"))
    seconds = 3600 * hour + 60 * counts["minute"] + counts["second"]
    is_clock = (seconds <= 86400) & (counts["minute"] < 60) & (counts["second"] < 61)
    clock = pd.to_timedelta(seconds.where(is_clock), unit="s")

    def read(day: str, month: str) -> "pd.Series":
        given = {"month": counts["month"].fillna(counts[month])}
        given |= {"year": year, "day": counts["day"].fillna(counts[day])}
        dates = pd.to_datetime(pd.DataFrame(given).fillna(0), errors="coerce")
        return (dates + clock).where(year.notna()).dt.round("us").dt.as_unit("us")

    orders = {True: read("first", "next"), False: read("next", "first")}
    if day_first is None:
        is_dotted = column.astype(str).str.match(r"\d\d?\.").all()  # No country writes month.day.
        valid = {order: times.notna().sum() for order, times in orders.items()}
        day_first = is_dotted or valid[True] >= valid[False]
        differs = (orders[True] != orders[False]) & orders[True].notna() & orders[False].notna()
        if not is_dotted and valid[True] == valid[False] == len(column) and differs.any():
            refuse(column, differs, "may have the day or the month first: give `day_first`")
    if (wrong := orders[day_first].isna()).any():
        refuse(column, wrong, "is no real date and time")
    return orders[day_first]


def _in_utc(
    column: "pd.Series", local: "pd.Series", zone: str | None, stations: "pd.Series | None"
) -> "pd.Series":
    """When summer time ends, an hour comes twice. The order of a station's rows tells which."""
    place = time_zone(zone or "UTC")
    times = local.dt.tz_localize(place, ambiguous="NaT", nonexistent="NaT")
    if times.isna().any():
        groups = pd.Series(0, local.index) if stations is None else stations[local.index]
        for _, own in local.groupby(groups):
            try:
                times[own.index] = own.dt.tz_localize(place, ambiguous="infer")
            except ValueError:
                why = f"is skipped or repeated as the clocks change in {zone}: add its offset"
                refuse(column[own.index], times[own.index].isna(), why)
    return times.dt.tz_convert("UTC")
