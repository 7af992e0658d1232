"""Time zones as tables state them."""

import re
from collections import defaultdict
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache
from typing import Any
from zoneinfo import ZoneInfo, available_timezones

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.sheet import refuse

OFFSET = r"(?:UTC?|GMT|Z)?\s*(?:([-+])\s*(\d\d?):?(\d\d)?)?"
GERMAN = {"MEZ": "CET", "MESZ": "CEST"}
#: Local time all year without summer time, and local time with it.
STANDARD, CLOCK = "LST", "LST/LDT"
SUMMER = r"daylight|dst|(summer|sommer|sommar|zomer) ?(time|zeit|tid|tijd)|d ete|de verano|legale"
HOW = "give `zone` as an offset such as '+01:00', or as a place such as 'Europe/Amsterdam'"


def clear_zone(name: str) -> tzinfo | None:
    """An offset or a place. No abbreviation but UTC's is clear: CST is in Chicago and in China, and
    CET may be written all through the summer."""
    if match := re.fullmatch(OFFSET, name.strip(), re.IGNORECASE):
        sign, hours, minutes = match.groups("0")
        offset = timedelta(hours=int(hours), minutes=int(minutes)) * (-1 if sign == "-" else 1)
        is_real = timedelta(hours=-12) <= offset <= timedelta(hours=14) and int(minutes) < 60
        return timezone(offset) if is_real else None
    try:
        return ZoneInfo(name) if "/" in name else None
    except (KeyError, ValueError, OSError):
        return None


def is_utc(name: str) -> bool:
    return clear_zone(name) == UTC


@cache
def abbreviations() -> dict[str, set[timedelta | None]]:
    """Each with all the offsets that it stands for somewhere."""
    found = defaultdict(set)
    for place in map(ZoneInfo, available_timezones()):
        for time in (datetime(2020, month, 1, tzinfo=place) for month in (1, 7)):
            found[str(time.tzname())].add(time.utcoffset())
    found |= {german: found[english] for german, english in GERMAN.items()}
    return {name: offsets for name, offsets in found.items() if name.isalpha()}


def one_zone(stated: Iterable[str]) -> str:
    """What several statements amount to. `PST` beside `UTC-8` is the one zone."""
    stated = list(dict.fromkeys(stated))
    clear = {zone: name for name in stated if (zone := clear_zone(name))}
    vague = [name for name in stated if not clear_zone(name)]
    if not clear:
        return CLOCK if _are_seasons(vague) else _only(vague, stated)
    zone = next(iter(clear))
    offset = zone.utcoffset(None)
    for name in vague if offset is not None else []:
        is_local = name != CLOCK and name not in abbreviations() and bool(offset)
        if not is_local and offset not in abbreviations().get(name, ()):
            _only([clear[zone], name], stated)
    return _only(list(clear.values()), stated)


def _are_seasons(names: list[str]) -> bool:
    """Whether they are such as `EST` and `EDT`."""
    return len(names) > 1 and len({re.sub(r"(?<=.)[SD]?[TZ]$", "", name) for name in names}) == 1


def _only(names: list[str], stated: list[str]) -> str:
    if len(names) > 1 and "local" in names:
        names = [name for name in names if name != "local"]
    if len(names) > 1:
        listed = " and ".join(f"`{name}`" for name in stated)
        raise InputError(
            f"it states the time zones {listed}: take out what is not true of its times"
        )
    return names[0] if names else ""


def in_utc(
    column: "pd.Series", local: "pd.Series", stated: str, given: str | None, stations: Any
) -> "pd.Series":
    """The zone that is `given` serves where none is `stated`. It may explain one that is unclear,
    but never overrules it."""
    place = clear_zone(stated) if stated else None
    is_explained = bool(stated) and not place
    if not place:
        name = given or stated or "UTC"
        place = clear_zone(name)
        if not place:
            raise InputError(f"the time zone `{name}` is unknown or ambiguous: {HOW}")
    if is_explained:
        return _explained(column, local, stated, place, stations).dt.tz_convert("UTC")
    return _on_the_clock(column, local, place, stations).dt.tz_convert("UTC")


def _explained(
    column: "pd.Series", local: "pd.Series", stated: str, place: tzinfo, stations: Any
) -> "pd.Series":
    offset, offsets = place.utcoffset(None), abbreviations().get(stated)
    if not offsets and stated not in (STANDARD, CLOCK):
        _check_offsets(stated, place, local.max().year)
    if offset is not None:
        if stated == CLOCK or (offsets and offset not in offsets):
            raise InputError(
                f"its times are in `{stated}`, which `zone` cannot make {place}: {HOW}"
            )
    elif stated == STANDARD:
        seasons: Any = (place.utcoffset(datetime(local.max().year, month, 1)) for month in (1, 7))
        place = timezone(min(seasons))
    elif offsets:
        early, late = _both_readings(local, place)
        name = GERMAN.get(stated, stated)
        times = early.where(early.dt.strftime("%Z") == name, late)
        if (wrong := times.dt.strftime("%Z") != name).any():
            why = f"is in {stated}, but {place} was not then: give `zone` as the offset of {stated}"
            refuse(column, wrong, why)
        return times
    return _on_the_clock(column, local, place, stations)


def _check_offsets(text: str, place: tzinfo, year: int) -> None:
    """A statement that is not understood still rules out the zones that none of its numbers fit."""
    utc = r"(?i)(?<![a-z])(?:UTC?|GMT)(?![a-z])(?:\s*[-+]\s*\d[\d:]*(?![\d.]))?"
    named = {zone.utcoffset(None) for zone in map(clear_zone, re.findall(utc, text)) if zone}
    number = r"(\d\d?(?:\.\d+)?)(?::(\d\d))?(?![\d:])"
    counts = rf"(?:^|(?<!\d)[-+]|(?:plus|minus|hours|zone|utc)\W*){number}|\b{number} ?h"
    rest = re.sub(utc, "utc", text).replace("_", " ").lower()
    hours = [
        timedelta(hours=float(m[1] or m[3]), minutes=int(m[2] or m[4] or 0))
        for m in re.finditer(counts, rest)
    ]
    # In `Time zone: 10` only the sign is unclear.
    fitting: set[timedelta | None] = {sign * x for x in hours for sign in (1, -1)}
    fitting |= (
        named if (not hours and "hour" not in rest) or re.search("local|to get", rest) else set()
    )
    is_seasonal = re.search(rf"{SUMMER}|\(utc\) \w", rest)
    if place.utcoffset(None) is None:
        seasons = {place.utcoffset(datetime(year, month, 1)) for month in (1, 7)}
        if fitting and not (is_seasonal and fitting & seasons):
            raise InputError(
                f"its times are in `{text}`: give `zone` as that offset, with its sign"
            )
    elif (fitting and place.utcoffset(None) not in fitting) or re.search(
        rf"\b(with|and|including) ({SUMMER})", rest
    ):
        raise InputError(f"its times are in `{text}`, which `zone` cannot make {place}: {HOW}")


def _both_readings(local: "pd.Series", place: tzinfo) -> tuple[Any, Any]:
    one, other = (
        local.dt.tz_localize(place, ambiguous=[is_summer] * len(local), nonexistent="NaT")
        for is_summer in (True, False)
    )
    return one.where(one <= other, other), other.where(one <= other, one)


def _on_the_clock(
    column: "pd.Series", local: "pd.Series", place: tzinfo, stations: Any
) -> "pd.Series":
    """When summer time ends, an hour comes twice. A station's rows tell which is which, if they are
    in order and go back once in that hour."""
    if place.utcoffset(None) is not None:
        return local.dt.tz_localize(place)
    times, late = _both_readings(local, place)
    why = f"is skipped or repeated as the clocks change in {place}: add its offset"
    if times.isna().any():
        refuse(column, times.isna(), why)
    is_twice = times != late
    groups = pd.Series(0, local.index) if stations is None else stations[local.index]
    for _, own in local.groupby(groups) if is_twice.any() else ():
        own = own[::-1] if own.iloc[0] > own.iloc[-1] else own
        twice = own[is_twice[own.index]]
        for _, night in twice.groupby(twice.dt.year):
            turns = (night.diff() <= pd.Timedelta(0)).cumsum()
            if turns.iloc[-1] != 1 or len(twice) == len(own):
                refuse(column[night.index], turns >= 0, why)
            times[night.index[turns == 1]] = late[night.index[turns == 1]]
        if len(twice) and not times[own.index].is_monotonic_increasing:
            refuse(column[twice.index], twice.notna(), why)
    return times
