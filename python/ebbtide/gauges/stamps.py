"""The times of a table's rows, from its columns and from what it states of them."""

import re
from datetime import tzinfo
from functools import reduce
from itertools import takewhile
from typing import Any

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.columns import Columns
from ebbtide.gauges.doubts import ELSEWHEN, Doubt, doubts_of_means, read_zones
from ebbtide.gauges.headings import TIME_ROLES, Heading, in_brackets, listed
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.table import TableOptions
from ebbtide.gauges.times import (
    are_dates,
    durations,
    finest_part,
    is_serial,
    own_zones,
    parse_times,
)
from ebbtide.gauges.unread import check_finer
from ebbtide.gauges.words import PATTERN, orders_in, says, words, zones_in
from ebbtide.gauges.zones import STANDARD, abbreviations, clear_zone, is_utc, one_zone

MONTH = 365.25 / 12  # days
OF_NO_ZONE = r"date|time|and|ts|start|begin|iso|format"


def times_of(
    columns: Columns, rows: "pd.Series", stations: "pd.Series", options: TableOptions
) -> tuple[pd.DataFrame, bool | None]:
    """The `time` of some rows, with `mean_over` if they are means; and whether they are stated to
    be in a zone other than UTC, if any is stated."""
    headings = [heading for heading in columns.headings if heading.role in TIME_ROLES]
    units = [columns.unit(role) for role in ("time", "date") if role in columns]
    unit, zone = next(filter(_is_count, units), ""), options.get("zone")
    stamps, used = _stamps(columns, rows)
    stamps = stamps.rename(" ".join(h.text for h in headings))
    own = [] if unit else own_zones(stamps)
    is_elapsed = stamps.dtype.kind == "m" or (unit and not re.search(r" since \d", unit))
    for line in columns.stated.origins if is_elapsed and "since" not in unit else ():
        raise InputError(
            f"it says `{line}`, but its times would count from the run's start: name them `time (s "
            "since 2024-03-31 06:00)`, say, or `time (s since start)`, with `columns`"
        )
    stated = _stated_zone(columns, headings, unit, zone, has_none=bool(own or is_elapsed))
    if columns.is_unlabelled and not (stated or zone or any(own)):
        raise InputError(
            "NOAA CO-OPS writes GMT and local times alike: give `zone` as 'UTC' for `gmt`, as "
            "an offset such as '-05:00' for `lst`, or as a place for `lst_ldt`"
        )
    _check_patterns(headings, stamps)
    decimal = columns.decimal(stamps, options.get("decimal")) if unit else "."
    order = _order(columns, headings, options.get("day_first"))
    times = parse_times(
        stamps, stations=stations, unit=unit, stated=stated, zone=zone, order=order, decimal=decimal
    ).to_frame("time")
    unused = [x for role, x in columns.known.items() if role in {"hour", "minute", "second"} - used]
    if not unit and (others := columns.unknown + unused):
        finest = finest_part(stamps)
        for heading, cells in others:
            check_finer(heading, cells, finest)

    are_days = not unit and are_dates(stamps)
    are_days |= is_serial(unit) and (columns.numbers(stamps, decimal) % 1 == 0).all()
    span = _span(columns, rows, stamps, are_days, options.get("mean_over"))
    if are_days and options.get("mean_over") is None and "mean_over" not in columns:
        _check_not_monthly(times["time"], stations)
    if span is not None and not own and not is_elapsed:
        span = _on_the_clock(times["time"], span, _place(stated, zone))
    elif span is not None and stamps.dtype.kind == "M":
        span = _on_the_clock(times["time"], span, stamps.dt.tz)
    zones = [stated] if stated else own
    is_local = not all(map(is_utc, zones)) if zones else None
    return times if span is None else times.assign(mean_over=span), is_local


def _is_count(unit: str) -> bool:
    return unit.partition(" since ")[0].lower() in SECONDS


def _stated_zone(
    columns: Columns, headings: list[Heading], unit: str, given: str | None, *, has_none: bool
) -> str:
    """`has_none` is whether the times have no need of a zone."""
    zones: list[str] = []
    doubts = columns.stated.doubts
    for heading in headings:
        name, label = in_brackets(heading)
        label = "" if heading.unit == unit else label
        if says(ELSEWHEN, heading.text):
            doubts.append(Doubt(heading.text, "stamp"))
        if heading.is_chosen:  # The user has said what the words before any zone mean.
            name = re.sub(r"^[^\W\d_]+[\W_]+(?=(?i:utc|gmt))", "", name)
        found, unclear = read_zones(f"time {name} ({label})", is_label=True)
        unclear = [x for x in unclear if not x.is_weak]
        rest = re.sub(PATTERN, "", label).strip(") (")
        if not found and not unclear and not all(says(OF_NO_ZONE, x) for x in words(rest)):
            found = [rest]  # What is left of its brackets can only be a zone.
        zones += found
        doubts += [doubt._replace(text=heading.text) for doubt in unclear]
    for heading, _ in columns.known.values():
        if heading.role in ("eta", "salt") and says("utc|gmt", heading.text):
            zones += zones_in(heading.text)
    if "zone" in columns:
        _check_column(columns["zone"], zones)
    stated = one_zone(zones + columns.stated.zones)
    for doubt in [] if has_none else columns.stated.doubts_of("zone", is_stated=bool(stated)):
        if not given:
            doubt.refuse()
        if clear_zone(stated or "?") not in (None, clear_zone(given)):
            raise InputError(
                f"it says both `{stated}` and `{doubt.text}`: take out what is not true"
            )
        stated = stated or ("local" if doubt.is_weak else doubt.text)
    return stated


def _check_column(cells: "pd.Series", headed: list[str]) -> None:
    """Beside times that are headed as UTC, a column may give the station's own zone."""
    for zone in filter(None, map(clear_zone, headed)):
        for cell in cells.dropna().unique():
            if str(cell) not in ("", "0") and clear_zone(str(cell)) != zone:
                why = f"is not the zone that the times are headed with, {zone}: name it `ignore`"
                refuse(cells, cells == cell, why + " with `columns`, or take that out")


def _check_patterns(headings: list[Heading], stamps: "pd.Series") -> None:
    is_run_together = bool(re.match(r"\d{6}", str(stamps.iloc[0])))
    for heading in headings:
        text = heading.text.lower()
        is_other = is_run_together and re.search(r"(?<![a-z])(yymm|ddmm|mmdd|y+ddmm)", text)
        if is_other or re.search(r"(?<![a-z:.])mm:ss", text):
            raise InputError(f"`{heading.text}` cannot be read: write times as 2024-03-31 06:00")


def _span(
    columns: Columns, rows: "pd.Series", stamps: "pd.Series", are_days: bool, given: Any
) -> Any:
    """How long each reading is a mean over, if it is one."""
    span = given
    if "mean_over" in columns:
        span = columns["mean_over"][rows]
        if given is not None and (other := durations(span) != durations(given)).any():
            refuse(span, other, f"is not the `mean_over` that was given, {given}")
    # A data frame's dates all have a time of day, whether or not one was meant.
    if span is None and stamps.dtype.kind == "M" and finest_part(stamps) == "day":
        are_days = "time" not in columns
        if not are_days and stamps.nunique() > 1 and str(stamps.dt.tz) != "UTC":
            raise InputError(
                "its times are all at midnight: give `mean_over` as '1 day' if they are daily "
                "means, or else as 0"
            )
    for role in {"eta", "salt"} & columns.known.keys():
        columns.stated.doubts += doubts_of_means(columns.known[role][0].text, is_label=True)
    if span is None or pd.Series(durations(span)).max() > pd.Timedelta(0):
        for doubt in columns.stated.doubts_of("stamp"):
            doubt.refuse()
    if span is not None:
        return durations(span)
    for doubt in columns.stated.doubts_of("mean_over", is_stated=are_days):
        doubt.refuse()
    return durations("1 day") if are_days else None


def _place(stated: str, given: str | None) -> tzinfo | None:
    """The zone whose clocks the times follow. `PST` is one offset, whatever place explains it."""
    if stated == STANDARD or stated in abbreviations():
        return None
    return clear_zone(stated or "?") or clear_zone(given or "UTC")


def _on_the_clock(times: "pd.Series", span: Any, place: tzinfo | None) -> Any:
    """Whole days from midnight end at midnight, though the clocks change in between."""
    if place is None or place.utcoffset(None) is not None:
        return span
    spans = pd.Series(span, times.index)
    local = times.dt.tz_convert(place).dt.tz_localize(None)
    are_days = (local == local.dt.normalize()) & (spans == spans.dt.round("D"))
    is_first = [True] * len(times)
    ends = (local + spans).dt.tz_localize(place, ambiguous=is_first, nonexistent="shift_forward")
    return spans.mask(are_days & (spans > pd.Timedelta(0)), ends - times)


def _order(columns: Columns, headings: list[Heading], day_first: bool | None) -> str:
    if {"year", "month", "day"} <= columns.known.keys():
        return "ymd"
    orders = {order for h in headings for order in orders_in(h.text)} or {*columns.stated.orders}
    if day_first is not None and {order.lower() for order in orders} != {"ymd"}:
        orders.add("dmy" if day_first else "mdy")
    if len(orders) > 1:
        raise InputError(
            "it states another order of day and month than "
            + ("its other notes do" if day_first is None else "`day_first` gives")
        )
    return next(iter(orders), "")


def _stamps(columns: Columns, rows: "pd.Series") -> "tuple[pd.Series, set[str]]":
    """One text for each row, however many columns its time is spread over, and the parts of a
    clock that are among those."""

    def text(role: str) -> "pd.Series":
        whole = columns[role][rows].astype(str).str.replace(r"\.0$| 00:00:00$", "", regex=True)
        return whole.str.zfill(2) if role in ("year", "day", "minute", "second") else whole

    def joined(roles: list[str], separator: str) -> "pd.Series":
        return reduce(lambda a, b: (a + separator + b).rename(a.name), map(text, roles))

    if {"year", "month", "day"} <= columns.known.keys():
        pieces = [joined(["year", "month", "day"], "-")]
    elif "date" in columns:
        has_clock = {"time", "hour"} & columns.known.keys()
        pieces = [text("date") if has_clock else columns["date"][rows]]
    elif "time" in columns:
        pieces = []
    else:
        raise InputError(f"it needs a date, or a year, month and day: {listed(columns.texts)}")
    clock = []
    if "time" in columns:
        pieces = _with_time(pieces, columns["time"][rows])
    elif "hour" in columns:
        clock = list(takewhile(columns.__contains__, ["hour", "minute", "second"]))
        pieces.append(joined(clock, ":"))
    if "zone" in columns:
        zones = columns["zone"][rows].astype(object).fillna("").astype(str)
        if (is_bare := zones.str.match(r"[1-9]|0.|[-+]\d{3}$")).any():
            refuse(zones, is_bare, "is no clear zone: write its offset as `+01:00`")
        pieces.append(zones.replace("0", "Z"))
    whole = reduce(lambda a, b: (a.astype(str) + " " + b.astype(str)).rename(a.name), pieces)
    return whole, {*clock}


def _with_time(dates: "list[pd.Series]", times: "pd.Series") -> "list[pd.Series]":
    """A time may be the time since midnight, or may have its date already."""
    if dates and times.dtype.kind == "m":
        if (is_odd := (times < pd.Timedelta(0)) | (times >= pd.Timedelta(days=1))).any():
            refuse(times, is_odd, "is no time of day")
        return [*dates, (pd.Timestamp(0) + times).dt.strftime("%H:%M:%S.%f")]
    is_whole = times.astype(str).str.match(r"\d{4}-\d\d-\d\d")
    if not dates or not is_whole.all():
        return [*dates, times]
    days = pd.to_datetime(dates[0].astype(str), format="%Y-%m-%d", errors="coerce")
    if (differs := days.dt.strftime("%Y-%m-%d") != times.astype(str).str[:10]).any():
        refuse(times, differs, "is not on its row's date: name that `ignore` with `columns`")
    return [times]


def _check_not_monthly(times: "pd.Series", stations: "pd.Series") -> None:
    """Dates that are all whole months apart are more likely to stand for months or years."""
    gaps = times.sort_values().groupby(stations).diff().dropna().dt.round("D").dt.days
    gaps = gaps[gaps > 0]
    months = (gaps / MONTH).round()
    if len(gaps) > 1 and ((months > 0) & ((gaps - months * MONTH).abs() < 3)).all():
        raise InputError(
            "its dates are a month or a year apart, or several, so they may not be daily means: "
            "give `mean_over`, or a column of that name"
        )
