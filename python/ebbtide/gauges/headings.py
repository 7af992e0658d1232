"""What a table's columns hold, from their headings."""

import re
from collections.abc import Callable, Container, Mapping, Sequence
from typing import Any, NamedTuple

from ebbtide.errors import InputError
from ebbtide.gauges.words import LENGTHS, plain, zones_in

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
    ("minute", r"minutes?|mins?"),
    ("second", r"seconds?|secs?|ss"),
    ("zone", r"(time_?)?zone|tz(_cd)?|(utc|gmt|tz)_?offset"),
    ("mean_over", r"mean_over"),
    ("units", r"(level_|eta_)?units?|uom|unit_of_measure(ment)?"),
    ("datum", r"(vertical_)?datum"),
    ("eta", r"eta|zeta|ssh|wl|(water_?|sea_?|tide_)?level|(sea_surface|water|tide)_height"),
    ("salt", r"salt|sal|salinity"),
    ("ignore", r"ignore"),
]
TIME_ROLES = {"time", "date", "year", "month", "day", "hour", "minute", "second"}
# Columns about another column. The rest of their heading may say which.
COMPANIONS = {
    "sigma": r"sigma|(standard|std)_?err(or)?|uncertainty",
    "flag": r"q[acf]|^q$|cd$|qa_?qc|qartod|[a-z]*flags?|qual(ity|ifiers?)?|status"
    r"|flg|^qv(?=_[a-z]+(_|$))|grade|(is_)?(valid|good|bad)|use|usable|suspect|rejected|flagged",
    "remark": r"remarks?|comments?|notes?",
}
#: Ocean Data View begins the heading of each flag so, and puts that behind its column.
BY_PLACE = "QV:"
#: In the heading of a standard error, these show that it may not be in the readings' unit.
NO_PLAIN_ERROR = r"(^|_)(per_?cent\w*|pct|rel|relative|fractional|variance|squared?|sigma_?2)(_|$)"
AFTER_NAME = r"[(\[]|, | in (?=\w)"
SUFFIXES = {*LENGTHS, "s", "seconds", "hours", "days", "utc", "gmt", "local", "psu", "deg"}


class Heading(NamedTuple):
    """`Water Level (cm)` has the name `water_level`, the unit `cm` and the role `eta`."""

    text: str
    name: str
    unit: str
    role: str | None
    precedence: int = 0
    #: For a companion, the name of the column that it is about, if it says.
    subject: str = ""
    #: For the flags of a named format, whether each marks a good reading, if it is known.
    verdict: Callable[[str], bool | None] | None = None
    #: Whether the user gave it its role.
    is_chosen: bool = False

    @staticmethod
    def of(given: Any, beside: Container[str] = ()) -> "Heading":
        """The name of a column `beside` it, such as `relative_sea_level`, is only a name in it."""
        text = plain(given)
        name, *rest = re.split(AFTER_NAME, text, maxsplit=1)
        name, unit = slug(name), "".join(rest).strip(")] ")
        unit = unit if unit.strip("-") else "%" * ("%" in text)
        if text.startswith(BY_PLACE):
            return Heading(text, name, unit, "flag", subject=name.removeprefix("qv_"))
        stem, _, suffix = name.rpartition("_")
        spellings = [(name, unit), *([(stem, suffix)] if suffix in SUFFIXES else [])]
        timed = re.match(r"(date_?time|time_?stamp|time|date)(_(?!zone)|utc|gmt)", name)
        spellings += [(timed[1], unit)] if timed and zones_in(text) else []
        for spelling, its_unit in spellings:
            for precedence, (role, pattern) in enumerate(ROLES):
                if re.fullmatch(pattern, spelling):
                    return Heading(text, spelling, its_unit, role, precedence)
        spelling, its_unit = spellings[1] if suffix in SUFFIXES else spellings[0]
        for role, pattern in COMPANIONS.items():
            if match := re.search(rf"(^|_)({pattern})(\d|code|level)?(_|$)", spelling):
                subject = spelling[: match.start()] or spelling[match.end() :]
                subject = re.sub(r"^(obs\w*|measurement|reading|value|data)$", "", subject)
                own = name.replace(subject, "", 1) if subject in beside else name
                if role == "sigma" and (other := re.search(NO_PLAIN_ERROR, own)):
                    its_unit = other[0].strip("_")
                return Heading(text, name, its_unit, role, subject=subject)
        return Heading(text, name, unit, None)


def in_brackets(heading: Heading) -> tuple[str, str]:
    """A heading's name as it is written, and all that follows it."""
    name, *rest = re.split(AFTER_NAME, heading.text, maxsplit=1)
    return name, "".join(rest).strip(")] ")


def slug(text: Any) -> str:
    return re.sub(r"[\W_]+", "_", str(text).casefold()).strip("_")


def unnumbered(name: str) -> str:
    """pandas numbers the headings that repeat."""
    return re.sub(r"_\d+$", "", name)


def declared(headings: list[Heading], good: Any) -> list[Heading]:
    """The columns that a dict for `good` names are flags, as `saltf` is of `salt`."""
    names = {*map(slug, good)} if isinstance(good, Mapping) else set()
    for name in names - {slug(h.text) for h in headings}:
        only = listed(h.text for h in headings)
        raise InputError(f"`good` is given for `{name}`, but it has only {only}")
    return [
        h._replace(role="flag", subject=re.sub("_?[fq]$", "", h.name), is_chosen=True)
        if slug(h.text) in names and h.role != "flag"
        else h
        for h in headings
    ]


def renamed(headings: list[Heading], columns: Mapping[str, str] | Sequence[str]) -> list[Heading]:
    """A column that the user has named is the only one in its role. All that its old heading
    states still holds, and a flag stays one unless it is named `ignore`."""
    if not isinstance(columns, Mapping):
        if len(columns) != len(headings):
            raise InputError(f"it has {len(headings)} columns, but `columns` names {len(columns)}")
        return [_named(old, Heading.of(new)) for old, new in zip(headings, columns, strict=True)]
    wanted = {slug(old): Heading.of(new) for old, new in columns.items()}
    taken = {heading.role for heading in wanted.values()} - COMPANIONS.keys()
    found, unused = [], set(wanted)
    for old in headings:
        key = slug(old.text) if slug(old.text) in wanted else old.name
        if key in unused or (key in wanted and wanted[key].role == "ignore"):
            new = wanted[key]
            found.append(_named(old, new._replace(role=new.role or new.name)))
            unused.discard(key)
        else:
            found.append(old._replace(role=None) if old.role in taken - {"ignore"} else old)
    for name in unused:
        raise InputError(f"it has no column `{name}`, only {listed(h.text for h in headings)}")
    return found


def _named(old: Heading, new: Heading) -> Heading:
    if old.role == "flag" and new.role in (None, "flag"):
        return old._replace(subject=new.subject or old.subject, is_chosen=True) if new.role else old
    text = f"{old.text} {new.text}" if new.unit else old.text or new.text
    name = old.name if new.role and old.name else new.name
    return new._replace(text=text, name=name, unit=new.unit or old.unit, is_chosen=True)


def listed(headings: Any) -> str:
    return ", ".join(f"`{heading}`" for heading in headings)
