"""The times of a set of observations, as seconds from the start of the run."""

import re
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.clocks import dated
from ebbtide.files.roles import matches
from ebbtide.files.units import seconds_in, split_origin
from ebbtide.gauges.times import moment, parse_times
from ebbtide.gauges.words import zones_in
from ebbtide.gauges.zones import is_utc
from ebbtide.observations.marks import without_stated
from ebbtide.observations.variables import Variable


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
            raise InputError(
                f"`{x.name}` may hold a part of the points' times: put all of it in `{time.name}`, "
                f"and drop `{x.name}`"
            )


def seconds(variable: Variable, start: Any, missing: Any) -> Any:
    try:
        if variable.kind in "fiu":
            counts = without_stated(variable.numbers(), missing)
            unit, origin = split_origin(variable.units or "s")
            if origin is None and (length := seconds_in(unit)):
                return counts * length
            clock = {"units": variable.units, "calendar": variable.says("calendar") or "standard"}
            exact = dated(counts.assign_attrs(clock).variable).values
        else:
            exact = _in_utc(variable)
    except (ValueError, InputError) as error:
        raise InputError(f"`{variable.name}` cannot be read: {error}") from error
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


def _in_utc(variable: Variable) -> Any:
    """Dates and durations in any form, as NumPy's. Text is read as that of a gauge table is."""
    if hasattr(getattr(variable.stored, "dtype", None), "tz"):
        return np.asarray(getattr(variable.stored, "data", variable.stored), "M8[ns]")
    given = variable.as_given()
    column = pd.Series(given.ravel().astype(str) if given.dtype.kind == "S" else given.ravel())
    kind, known = pd.api.types.infer_dtype(column), column.dropna().rename(variable.name)
    zones = *zones_in(variable.name), variable.says("time_zone"), variable.says("timezone")
    zone = next((zone for zone in zones if zone and not is_utc(zone)), "")
    if kind.startswith("timedelta"):
        return pd.to_timedelta(column).to_numpy().reshape(given.shape)
    if kind == "string" or (zone and kind.startswith("date")):
        known = parse_times(known.astype(str), stated=zone, zone=None if zone else "UTC")
    elif not kind.startswith("date"):
        return given
    dates = pd.to_datetime(known, utc=True).dt.tz_localize(None)
    return dates.reindex(column.index).to_numpy().reshape(given.shape)
