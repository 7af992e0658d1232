"""What a table's columns hold, from their headings."""

import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from ebbtide.errors import InputError
from ebbtide.files.units import METRES

# Where several columns could serve as `station`, the first of these that fits is taken.
ROLES = [
    ("station", r"(station|gauge|gage|site)(_?name)?"),
    ("station", r"name|location"),
    ("station", r"(station|gauge|gage|site)_?(id|code|no|number)|id"),
    ("lat", r"lat(itude)?"),
    ("lon", r"lon(g|gitude)?|lng"),
    ("y", r"y|northing|row"),
    ("x", r"x|easting|col(umn)?"),
    ("time", r"time|date_?(and_)?time|time_?stamp|t"),
    ("date", r"date"),
    ("year", r"year|yyyy|yr"),
    ("month", r"month|mon"),
    ("day", r"day|dd"),
    ("hour", r"hour|hh|hr"),
    ("minute", r"minute|min"),
    ("second", r"second|sec|ss"),
    ("zone", r"(time_?)?zone|tz"),
    ("mean_over", r"mean_over"),
    ("units", r"units?"),
    ("eta", r"eta|zeta|ssh|wl|(water_?|sea_?|tide_)?level|(sea_surface|water|tide)_height"),
    ("salt", r"salt|sal|salinity"),
]
TIME_ROLES = {"time", "date", "year", "month", "day", "hour", "minute", "second"}
SUFFIXES = {*METRES, "s", "seconds", "hours", "days", "utc", "gmt", "local", "psu", "deg"}


class Heading(NamedTuple):
    """`Water Level (cm)` has the name `water_level`, the unit `cm` and the role `eta`."""

    name: str
    unit: str
    role: str | None
    precedence: int = 0

    @staticmethod
    def of(text: Any) -> "Heading":
        name, *rest = re.split(r"[(\[]", str(text), maxsplit=1)
        name, unit = slug(name), "".join(rest).strip(")] ")
        unit = unit if unit.strip("-") else ""
        stem, _, suffix = name.rpartition("_")
        spellings = [(name, unit), *([(stem, suffix)] if suffix in SUFFIXES else [])]
        for spelling, its_unit in spellings:
            for precedence, (role, pattern) in enumerate(ROLES):
                if re.fullmatch(pattern, spelling):
                    return Heading(spelling, its_unit, role, precedence)
        return Heading(name, unit, None)


def slug(text: Any) -> str:
    return re.sub(r"[\W_]+", "_", str(text).casefold()).strip("_")


def renamed(headings: Sequence[Any], columns: Mapping[str, str]) -> list[Heading]:
    """A column that the user has named keeps its unit, and is the only one in its role."""
    wanted = {slug(old): Heading.of(new) for old, new in columns.items()}
    taken = {heading.role for heading in wanted.values()}
    found = []
    for text in headings:
        old = Heading.of(text)
        new = wanted.pop(slug(text), None) or wanted.pop(old.name, None)
        if new:
            found.append(new._replace(unit=new.unit or old.unit, role=new.role or new.name))
        else:
            found.append(old._replace(role=None) if old.role in taken else old)
    for name in wanted:
        raise InputError(f"it has no column `{name}`, only {listed(headings)}")
    return found


def listed(headings: Any) -> str:
    return ", ".join(f"`{heading}`" for heading in headings)
