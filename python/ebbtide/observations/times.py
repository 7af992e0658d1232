"""The times of a set of observations, as seconds from the start of the run."""

import re
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.clocks import ZONES, dated, states_a_zone
from ebbtide.files.roles import matches
from ebbtide.files.units import seconds_in, split_origin
from ebbtide.gauges.times import moment, parse_times
from ebbtide.gauges.words import zones_in
from ebbtide.gauges.zones import is_utc
from ebbtide.observations.marks import without_stated
from ebbtide.observations.variables import Variable

#: The names of a part of a time, with the seconds in its unit and in the next larger one.
PARTS = [
    (r"hours?|hh|hr|time_of_day|hh_?mm(_?ss)?|(utc|gmt|local|clock)_time", 3600, 86400),
    (r"minutes?|mins?", 60, 3600),
    (r"seconds?|secs?", 1, 60),
]


def offsets_among(variables: list[Variable]) -> list[Variable]:
    """A swath may have one reference time, and each pixel's offset from it."""
    found: list[Variable] = []
    for x in variables:
        if x.kind == "M" or split_origin(x.units)[1]:
            continue
        is_span = x.kind == "m" or seconds_in(x.units)
        is_stated = re.search(
            r"(?i)\b(from|after|since) (the )?reference time", x.says("long_name")
        )
        if is_span and (is_stated or x.word == "sst_dtime") and not found:
            found.append(x)
        elif is_stated or matches(r"(\w+_)?(dtime|time_(offset|delta)|delta_?time)", x.word):
            raise InputError(
                f"`{x.name}` may be an offset from the points' time: add it to that if it is, and "
                "drop it"
            )
    return found


def check_stands_alone(time: Variable, variables: list[Variable]) -> None:
    """Beside a date, 0630 is a time of day."""
    for x in variables:
        is_day = x.heading.role in ("date", "day") and time.kind in "fium"
        is_zone = x.heading.role == "zone" and not all(
            is_utc(zone) or matches(r"0(\.0)?", zone)
            for zone in np.unique(x.as_given().astype(str))
        )
        if is_zone or (is_day and not split_origin(time.units)[1]):
            raise _not_whole(time, x)


def check_is_whole(time: Variable, elapsed: Any, start: Any, variables: list[Variable]) -> None:
    """Whole days beside a column of hours lack those hours, unless they show the same."""
    clock = elapsed.values[np.isfinite(elapsed.values)]
    for x in variables:
        for names, unit, whole in PARTS:
            if not matches(names, x.word) or np.unique(clock % whole).size != 1:
                continue
            since_1970 = clock[0] + (0 if start is None else moment(start, "UTC").timestamp())
            given = pd.Series(x.as_given().ravel()).dropna()
            if (pd.to_numeric(given, errors="coerce") != since_1970 % whole // unit).any():
                raise _not_whole(time, x)


def _not_whole(time: Variable, other: Variable) -> InputError:
    return InputError(
        f"`{other.name}` may hold a part of the points' times: put all of it in `{time.name}`, "
        f"and drop `{other.name}`"
    )


def seconds(variable: Variable, start: Any, missing: Any) -> Any:
    try:
        if variable.kind in "fiu":
            counts = without_stated(variable.numbers(), missing)
            unit, origin = split_origin(variable.units or "s")
            if origin is None and (length := seconds_in(unit)):
                return counts * length
            clock = {"units": variable.units, "calendar": variable.says("calendar") or "standard"}
            exact = _in_utc(variable, dated(counts.assign_attrs(clock).variable).values)
        else:
            exact = _in_utc(variable, variable.as_given())
    except (ValueError, InputError) as error:
        # Only gauge tables have these options.
        remedy = "convert it with `pandas.to_datetime`, to dates in UTC"
        why = re.sub("give `(day_first|zone)`.*", remedy, str(error))
        raise InputError(f"`{variable.name}` cannot be read: {why}") from error
    if exact.dtype.kind == "M":
        if start is None:
            raise InputError(
                "the observations have dates: give `start`, the date and time at which the run "
                "begins"
            )
        exact = exact - moment(start, "UTC").to_datetime64()
    if exact.dtype.kind != "m":
        raise InputError(
            f"`{variable.name}` must hold dates of the usual calendar, or the time from the start "
            "in a unit such as `s`"
        )
    return variable.holding(exact / np.timedelta64(1, "s"))


def _in_utc(variable: Variable, given: Any) -> Any:
    """Dates and durations in any form, as NumPy's. Text is read as that of a gauge table is."""
    if hasattr(getattr(variable.stored, "dtype", None), "tz"):
        return np.asarray(getattr(variable.stored, "data", variable.stored), "M8[ns]")
    column = pd.Series(given.ravel().astype(str) if given.dtype.kind == "S" else given.ravel())
    kind, known = pd.api.types.infer_dtype(column), column.dropna().rename(variable.name)
    zones = *zones_in(variable.name), *map(variable.says, ZONES)
    zone = next((zone for zone in zones if zone and not is_utc(zone)), "")
    counted = variable.units or str(getattr(variable.stored, "encoding", {}).get("units", ""))
    if zone and kind.startswith("date") and split_origin(counted)[1]:
        return given + _to_utc(counted, zone, known)
    if kind.startswith("timedelta"):
        return pd.to_timedelta(column).to_numpy().reshape(given.shape)
    if kind == "string" or (zone and kind.startswith("date")):
        known = parse_times(known.astype(str), stated=zone, zone=None if zone else "UTC")
    elif not kind.startswith("date"):
        return given
    dates = pd.to_datetime(known, utc=True).dt.tz_localize(None)
    return dates.reindex(column.index).to_numpy().reshape(given.shape)


def _to_utc(counted: str, zone: str, dates: Any) -> Any:
    """Only the origin of counts has a zone, and that of Unix time is UTC."""
    import xarray

    origin = dated(xarray.Variable((), 0, {"units": counted})).values
    if states_a_zone(counted) or origin == np.datetime64(0, "s"):
        return np.timedelta64(0, "s")
    local = np.unique(np.append(np.asarray(dates, "M8[s]"), origin.astype("M8[s]")))
    in_zone = parse_times(pd.Series(local.astype(str), name=dates.name), stated=zone)
    offsets = pd.to_datetime(in_zone, utc=True).dt.tz_localize(None).to_numpy() - local
    if (offsets != offsets[0]).any():
        raise InputError(
            f"the clocks of `{zone}` change during its counts, which may or may not show that: "
            "write an offset in its `units` if they are elapsed time, or else convert it to UTC"
        )
    return offsets[0]
