"""The one way between times that are counted in a file's units, and dates."""

import re
import warnings
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

from ebbtide.files.units import same_units, seconds_in, split_origin
from ebbtide.files.values import ORIGIN, UNIX_TIME, counted, date_after, holds_times, unclear_zone

#: Units, and a calendar.
Clock = tuple[str, str]
#: The attributes that may give the zone of times whose units state none.
ZONES = "time_zone", "timezone"
#: The origins that xarray and cftime both read rightly.
PLAIN = r"\d+-\d\d?-\d\d?(?:[T ]\d\d?:\d\d?(?::[\d.]+)?(?: ?(?:Z|UTC|[-+]\d\d:\d\d))?)?"


def clock_of(variable: Any) -> Clock:
    """That of a variable's numbers, in words that the libraries read rightly. Dates that xarray
    has made keep their file's words, by which it turns them back into that file's numbers."""
    stated = variable.attrs | variable.encoding
    units, calendar = str(stated.get("units", "")), str(stated.get("calendar", "standard"))
    unit, origin = split_origin(units)
    is_odd = origin and not re.fullmatch(PLAIN, origin) and re.fullmatch(f"(?i){ORIGIN}", origin)
    if is_odd and "units" not in variable.encoding:
        with suppress(ValueError):  # Its calendar has no such date.
            units = f"{unit} since {date_after(str(origin), 0, calendar).isoformat(' ')}"
    return units, calendar


def states_a_zone(units: str) -> bool:
    found = re.match(ORIGIN, split_origin(units)[1] or "", re.IGNORECASE)
    return bool(found and found[0][max(found.end("day"), found.end("clock")) :].strip())


def shared_clock(variables: Iterable[Any]) -> Clock:
    """For dates that have none: that of the others if they agree, so that all can be compared."""
    stated = {clock for clock in map(clock_of, variables) if " since " in clock[0]}
    return stated.pop() if len(stated) == 1 else UNIX_TIME


def dated(variable: Any) -> Any:
    """Decoded numbers that count from a date, as dates in UTC. All others stay as they are, and so
    do those in months or years, which have no fixed length."""
    import xarray

    origin = split_origin(str(variable.attrs.get("units")))[1]
    if variable.dtype.kind not in "fiu" or not origin:
        return variable
    if zone := unclear_zone(origin):
        raise ValueError(
            f"its times count from a date in `{zone}`, which is no clear zone: write that in its "
            "`units` as an offset, such as `+01:00`"
        )
    units = {"units": clock_of(variable)[0]}
    coded = variable.to_base_variable()
    spent = ZONES if states_a_zone(str(variable.attrs["units"])) else ()
    coded.attrs = {key: x for key, x in variable.attrs.items() if key not in spent} | units
    with (
        suppress(ValueError, OverflowError),
        warnings.catch_warnings(action="ignore", category=xarray.SerializationWarning),
    ):
        alone = xarray.Dataset({"only": coded})
        return xarray.decode_cf(alone, mask_and_scale=False, decode_coords=False)["only"].variable
    return variable


def on_clock(variable: Any, clock: Clock) -> Any:
    """Dates or durations in any form, as numbers in another variable's units, if those are of their
    kind. Anything else stays as it is."""
    unit, origin = split_origin(clock[0])
    if origin and clock_of(variable) != clock:
        variable = dated(variable)
        if holds_times(variable) and (zone := unclear_zone(origin)):
            raise ValueError(f"its dates would have to be counted in `{zone}`, which is unclear")
    if not holds_times(variable) or seconds_in(unit) is None:
        return variable
    variable = variable.to_base_variable()
    variable.encoding = {}
    if " since " in counted(variable[(slice(1),) * variable.ndim], UNIX_TIME).attrs["units"]:
        return counted(variable, clock) if origin else variable
    variable.encoding = {} if origin else {"units": unit}
    return counted(variable, clock)


def timed_as(theirs: Any, ours: Any) -> Any:
    """Their times in the form that ours have, dates or numbers, if both say enough for that."""
    with suppress(ValueError):
        return dated(theirs) if holds_times(ours) else on_clock(theirs, clock_of(ours))
    return theirs


def same_labels(one: Any, other: Any) -> bool:
    """Whether two coordinates stand for the same, whatever their numbers count from."""
    with suppress(ValueError):
        one, other = dated(one), dated(other)
    units = [str(x.attrs.get("units", "")) for x in (one, other)]
    with suppress(TypeError):  # Dates of two calendars cannot be compared.
        return (not all(units) or same_units(*units)) and bool(one.equals(other))
    return False
