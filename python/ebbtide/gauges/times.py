"""Dates and times as tables spell them."""

import re
from datetime import datetime
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.digits import numbers
from ebbtide.gauges.sheet import is_gap, refuse
from ebbtide.gauges.zones import STANDARD, abbreviations, clear_zone, in_utc, is_utc

CLOCK = (
    r"(?:[T ,_]+(?P<hour>\d\d?)(?:[:.](?P<minute>\d\d)(?:[:.](?P<second>\d\d(?:[.,]\d+)?))?)?"
    r"\s*(?P<half>[AP]\.?M\.?)?)?"
)
ZONE = r"\s*(?P<zone>(?:UTC|GMT)?\s*[-+]\d\d?(?::?\d\d)?|[A-Z]{1,5})?"
MONTHS = ["JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC"]
DATES = [
    r"(?P<year>\d{4})[-/. ](?P<month>\d\d?)[-/. ](?P<day>\d\d?)" + CLOCK,
    # Unix times have ten digits too.
    r"(?!18\d{8}$)(?P<year>(?:1[89]|20)\d\d)(?P<month>\d\d)(?P<day>\d\d)[T ]?"
    r"(?:(?P<hour>\d\d)(?::?(?P<minute>\d\d)(?::?(?P<second>\d\d))?)?)?",
    r"(?P<first>\d\d?)[-/.](?P<next>\d\d?)[-/.](?P<year>\d{4}|\d\d)" + CLOCK,
    r"(?P<day>\d\d?)[-. ]+(?P<month>[A-Z]{3})[A-Z]*[-., ]+(?P<year>\d{4}|\d\d)" + CLOCK,
    r"(?P<month>[A-Z]{3})[A-Z]*[. ]+(?P<day>\d\d?)[, ]+(?P<year>\d{4})" + CLOCK,
]
#: The order of a date such as `24-Jul-01`, whose month has a name.
YEAR_BEFORE_NAME = "yMd"
#: In seconds, about the most that pandas can count.
LONGEST = 290 * 365.25 * 86400
PARTS = ["year", "month", "day", "first", "next", "hour", "minute", "second", "half", "zone"]


def moment(given: Any, zone: str | None) -> pd.Timestamp:
    """One date and time, in UTC."""
    try:
        return parse_times(pd.Series([str(given)], name="start"), zone=zone).iloc[0]
    except InputError as error:
        raise InputError(
            f"`start` is `{given}`, but must be one clear time, such as 2024-03-31T06:00+02:00"
        ) from error


def is_serial(unit: str) -> bool:
    """Whether a unit is that of a spreadsheet's dates."""
    return bool(re.fullmatch(r"(?i)d(ays?)? since (1899-12-3[01]|190[04]-01-01)[ T0:]*", unit))


def _since(
    column: "pd.Series", elapsed: "pd.Series", unit: str, stated: str, zone: str | None, who: Any
) -> "pd.Series":
    """A spreadsheet counts on the clock. Another count may be of the time that has passed, which
    differs once the clocks have changed."""
    origin = pd.Series([unit.partition(" since ")[2]], name="since")
    parts = _split(origin)
    local = _assemble(origin, parts, "").iloc[0]
    if local.year < 1583:
        raise InputError(f"`{unit}` may be in the Julian calendar: count from a later date")
    if parts["zone"].notna().any():
        return parse_times(origin, zone=zone).iloc[0] + elapsed
    if is_serial(unit):
        return in_utc(column, (local + elapsed).dt.round("ms"), stated, zone, who)
    times = parse_times(origin, stated=stated, zone=zone).iloc[0] + elapsed
    place = clear_zone(stated) or clear_zone(zone or "UTC")
    is_unix = local == pd.Timestamp(0) and not stated
    if stated != STANDARD:
        shown = times.dt.tz_convert("UTC" if is_unix else place).dt.tz_localize(None)
        if (differs := shown != local + elapsed).any():
            why = f"may count on the clock of {place}, or not: end its unit with `UTC` or an offset"
            refuse(column, differs, why)
    return times


def parse_times(
    column: "pd.Series",
    *,
    stations: "pd.Series | None" = None,
    unit: str = "",
    stated: str = "",
    zone: str | None = None,
    order: str = "",
    decimal: str = ".",
) -> "pd.Series":
    """Times in UTC, or durations if the heading's `unit` is one of time. A time's own zone comes
    first, then the one that its table has `stated`, and last `zone`. `order` is such as `dmy`."""
    if (gaps := is_gap(column)).any():
        refuse(column, gaps, "leaves a reading with no time")
    if column.dtype.kind == "m":
        return column
    if column.dtype.kind == "M":
        is_aware = column.dt.tz is not None
        if is_aware:
            return column.dt.tz_convert("UTC")
        return in_utc(column, column, stated, zone, stations)
    span, _, origin = unit.partition(" since ")
    if span.lower() in SECONDS:
        seconds = numbers(column, decimal) * SECONDS[span.lower()]
        if (is_long := seconds.abs() > LONGEST).any():
            refuse(column, is_long, "is over 290 years: count from a later date")
        elapsed = pd.to_timedelta(seconds, unit="s")
        is_dated = origin and origin.lower() != "start"
        return _since(column, elapsed, unit, stated, zone, stations) if is_dated else elapsed

    parts = _split(column)
    local = _assemble(column, parts, order)
    zones = parts["zone"].fillna("").astype(str)
    for name in zones.unique():
        if name and not clear_zone(name) and name != STANDARD and name not in abbreviations():
            refuse(column, zones == name, f"ends in `{name}`, which is no known time zone")
    times = pd.Series(pd.NaT, column.index, "datetime64[us, UTC]")
    for own, rows in parts.groupby(zones).groups.items():
        times[rows] = in_utc(column[rows], local[rows], own or stated, zone, stations)
    _check_zones(column, zones, stations, bool(stated or zone))
    if not any(map(_may_be_west, filter(None, [stated, zone]))):
        _check_spans(column)
    return times


def _check_zones(
    column: "pd.Series", zones: "pd.Series", stations: "pd.Series | None", has_default: bool
) -> None:
    behind = zones[zones.str.match(r"-\d\d:\d\d")]
    groups = pd.Series(0, zones.index) if stations is None else stations[zones.index]
    if (behind.groupby(groups).nunique() > 2).any():
        why = "may be a span of time, since its offset keeps changing: give only its beginning"
        refuse(column, zones.isin(behind), why)
    is_local = zones.isin([x for x in zones.unique() if x and not is_utc(x)])
    if (
        not has_default
        and (bare := (zones == "") & is_local.groupby(groups).transform("any")).any()
    ):
        refuse(column, bare, "has no zone, though other times of its station have: give `zone`")


def _may_be_west(zone: str) -> bool:
    place = clear_zone(zone)
    offsets = [place.utcoffset(datetime(2024, 1, 1))] if place else abbreviations().get(zone, ())
    return any(offset is not None and offset.days < 0 for offset in offsets)


def _check_spans(column: "pd.Series") -> None:
    """`06:00-07:00` may be an hour, or a time at UTC-7. No span ends before it begins."""
    span = r"[ ,_](\d\d?:\d\d) ?- ?(\d\d:\d\d)$"
    if column.head(1).astype(str).str.contains(r"\d ?- ?\d\d:\d\d$").all():
        ends = column.astype(str).str.extract(span).fillna("")
        if (is_span := ends[0].str.zfill(5) < ends[1]).all():
            why = "may be a span of time: give only its beginning, or a `T` before it if it is none"
            refuse(column, is_span, why)


def durations(given: Any) -> Any:
    """One or a column. A bare number other than 0 has no unit, and is refused."""
    texts = pd.Series(given).astype(str)
    spans = pd.to_timedelta(texts, errors="coerce")
    is_bare = pd.to_numeric(texts, errors="coerce").fillna(0) != 0
    for text in texts[is_bare | ~(spans >= pd.Timedelta(0))]:
        raise InputError(f"`mean_over` is `{text}`, but must be a duration such as '1h', or 0")
    return spans if np.ndim(given) else spans.iloc[0]


def own_zones(column: "pd.Series") -> list[str]:
    """The zones that the first of some times are written with."""
    if column.dtype.kind in "mM":
        return [str(column.dt.tz)] if getattr(column.dt, "tz", None) else []
    return list(_split(column.head())["zone"].dropna())


def finest_part(column: "pd.Series") -> str:
    """The last part that any of some times is written with."""
    if column.dtype.kind in "mM":
        is_whole = column.dtype.kind == "M" and (column == column.dt.normalize()).all()
        return "day" if is_whole else "second"
    parts = _split(column.iloc[:: len(column) // 100 + 1])
    return next((x for x in ("second", "minute", "hour") if parts[x].notna().any()), "day")


def are_dates(column: "pd.Series") -> bool:
    """Whether all are written as dates, with no time of day."""
    if column.dtype.kind in "mM":
        return False
    return all(_split(some)["hour"].isna().all() for some in (column.head(), column))


def _split(column: "pd.Series") -> pd.DataFrame:
    if (gaps := is_gap(column)).any():
        refuse(column, gaps, "leaves a reading with no time")
    text, found = column.astype(str).str.upper().str.replace(r"\s+", " ", regex=True), []
    for pattern in DATES:
        parts = text.str.extract(f"^{pattern}{ZONE}$").dropna(subset="year")
        found.append(parts.reindex(columns=PARTS).astype(object))
        text = text.drop(parts.index)
    if len(text):
        why = "is not a date and time, such as 2024-03-31 06:00"
        if re.fullmatch(r"[-+\d.,E]+", text.iloc[0]):
            why += (
                ". For a count, put its unit in the heading: `time (s)` from the run's start, "
                "`time (s since 1970-01-01 UTC)` for Unix times, or "
                "`time (days since 1899-12-30)` for a spreadsheet's serial numbers"
            )
        refuse(column, column.index.isin(text.index), why)
    return pd.concat(found).reindex(column.index)


def _assemble(column: "pd.Series", parts: pd.DataFrame, order: str) -> "pd.Series":
    month = parts["month"].replace({name: str(i + 1) for i, name in enumerate(MONTHS)})
    second = parts["second"].fillna("0").astype(str).str.replace(",", ".")
    counts = parts[PARTS[:-2]].assign(month=month, second=second)
    counts = counts.apply(pd.to_numeric, errors="coerce").fillna({"hour": 0, "minute": 0})
    half = parts["half"].fillna("").astype(str).str[:1]
    hour = counts["hour"].where(half == "", counts["hour"] % 12 + 12 * (half == "P"))
    seconds = 3600 * hour + 60 * counts["minute"] + counts["second"]
    is_clock = (seconds <= 86400) & (counts["minute"] < 60) & (counts["second"] < 61)
    is_clock &= (half != "A") | (counts["hour"] <= 12)
    clock = pd.to_timedelta(seconds.where(is_clock), unit="s")
    _check_clocks(column, counts)

    is_numeric, is_short = counts["first"].notna(), parts["year"].str.len() == 2

    def read(order: str) -> "pd.Series":
        """Only a date that is all short numbers has an order to choose."""
        written = dict(
            zip(order.lower(), (counts[x] for x in ("first", "next", "year")), strict=True)
        )
        given = {x: counts[x].mask(is_numeric, written[x[0]]) for x in ("year", "month", "day")}
        if order == YEAR_BEFORE_NAME:  # It was taken apart as if its day came first.
            is_turned = is_short & ~is_numeric
            given["year"] = given["year"].mask(is_turned, counts["day"])
            given["day"] = given["day"].mask(is_turned, counts["year"])
        year = given["year"]
        given["year"] = year.mask(is_short, 1969 + (year - 69) % 100)
        dates = pd.to_datetime(pd.DataFrame(given).fillna(0), errors="coerce")
        return (dates + clock).where(year.notna()).dt.round("us").dt.as_unit("us")

    if order == "ydm":
        raise InputError("its dates have the day between the year and the month: write 2024-03-31")
    # No country writes month.day.
    is_dotted = column[is_numeric].astype(str).str.match(r"\d\d?\.").all()
    orders = ["dmy", *([] if is_dotted else ["mdy"])]
    orders += ["ymd"] if (counts["year"][is_numeric] < 100).any() else []
    readings = {each: read(each) for each in ([order] if order else orders)}
    times = max(readings.values(), key=lambda times: times.notna().sum())
    if times.isna().any():
        refuse(column, times.isna(), "is no real date and time")
    for each, other in readings.items():
        if other.notna().all() and (other != times).any():
            first = "year" if each == "ymd" else "month"
            why = f"may have the day or the {first} first: give `day_first`"
            why += ", or put `(yy-mm-dd)` in the heading" if "ymd" in readings else ""
            refuse(column, other != times, why)
    years = times.dt.year[is_short]
    if years.max() - years.min() > 50 or years.max() > pd.Timestamp.now().year + 1:
        refuse(
            column, times.dt.year == years.max(), "may be in either century: write its year whole"
        )
    return times


def _check_clocks(column: "pd.Series", counts: pd.DataFrame) -> None:
    """`12.50` is a time of day in some countries, and half past twelve in decimal hours."""
    is_dotted = column.astype(str).str.contains(r"[T ,_]\d\d?\.\d\d(?![.\d])")
    if is_dotted.any() and "hh.mm" not in str(column.name).lower():
        minutes = counts["minute"][is_dotted]
        hours = counts["hour"][is_dotted]
        # Decimal hours that went on for so long would have passed .59, unless they were halves.
        if minutes.any() and (hours.nunique() < 3 or minutes.isin([0, 25, 50]).all()):
            why = "may be in hours and minutes, or in decimal hours: put `(hh.mm)` in the heading"
            refuse(column, is_dotted & (counts["minute"] > 0), why)
