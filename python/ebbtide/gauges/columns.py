"""A table's columns, by what they hold."""

import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeAlias

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.roles import matches
from ebbtide.gauges.digits import decimal_mark, numbers
from ebbtide.gauges.doubts import doubts_of_the_vertical
from ebbtide.gauges.formats import GRADES, by_headings, named_format
from ebbtide.gauges.headings import (
    BY_PLACE,
    COMPANIONS,
    TIME_ROLES,
    Heading,
    declared,
    listed,
    renamed,
    slug,
    unnumbered,
)
from ebbtide.gauges.layout import Block, any_layout, block
from ebbtide.gauges.positions import degrees
from ebbtide.gauges.quantities import check_are_levels
from ebbtide.gauges.sheet import NUMBER, Sheet, from_text, refuse
from ebbtide.gauges.statements import Statements
from ebbtide.gauges.table import PLACES, Table, TableOptions
from ebbtide.gauges.unread import (
    check_one_station,
    check_second_time,
    check_unread,
    distinct,
    lengths_stated,
)
from ebbtide.gauges.words import GOOD, LENGTHS, lengths_in, says, words
from ebbtide.gauges.workbook import read_workbook

Column: TypeAlias = "tuple[Heading, pd.Series]"
DATUMS = r"(?<![A-Z])(M[LH]{1,2}W|MSL|MTL|NAVD|NGVD|STND|NAP|A?CD|ODN|LAT)(?![A-Z])"
#: What a flag or a standard error of any of these says, it says of the readings.
INSTRUMENTS = r"sensor|gauge|gage|logger|instrument|device|probe|station|site|record|sample|total"
#: The subject of a grade whose place is not trusted. No column has this name.
EITHER = "?"


def columns_of(
    table: Table, options: TableOptions, stations: Iterable[str] = ()
) -> "list[Columns]":
    """A file in a named format may hold several tables. A column that has the name of one of the
    `stations` is no flag, though it be `Good Hope`."""
    names, separator = options.get("columns") or {}, None
    if isinstance(table, pd.DataFrame):
        _check_title(table, options)
        stated = Statements(doubts=doubts_of_the_vertical(str(table.columns.name or "")))
        blocks = [block(_with_its_index(table).rename_axis("row"), stated)]
    else:
        sheet = _read_sheet(Path(table))
        blocks, separator = named_format(sheet) or [any_layout(sheet, names)], sheet.separator
    slugs = set(map(slug, stations))
    for each in blocks:
        each.headings = [
            h._replace(role=None) if h.role in COMPANIONS and h.name in slugs else h
            for h in _by_company(each, slugs)
        ]
    return [Columns(by_headings(each, bool(names)), separator, options) for each in blocks]


def _check_title(table: pd.DataFrame, options: TableOptions) -> None:
    """The name of a frame's columns speaks of them all."""
    title = str(table.columns.name or "")
    check_are_levels([title], "", "make them a column with that name")
    # Kilometres tell where gauges are, and not how high the water is.
    if not options.get("units") and {LENGTHS[unit] for unit in lengths_in(title)} - {1, 1000}:
        raise InputError(f"its columns are named `{title}`: give their unit with `units`")


def _with_its_index(table: pd.DataFrame) -> pd.DataFrame:
    """An unnamed level may hold times, or the stations of frames that were joined. The last one
    may only number the rows."""
    names: list[Any] = []
    given = [*table.columns, *filter(None, table.index.names)]
    has_station = any(Heading.of(x).role == "station" for x in given)
    for at, name in enumerate(table.index.names):
        is_last, kind = at == table.index.nlevels - 1, table.index.get_level_values(at).dtype.kind
        has_times = any(Heading.of(x).role in TIME_ROLES for x in [*table.columns, *names] if x)
        if not name and (kind in "mM" or (is_last and at and kind not in "iu" and not has_times)):
            name = "time"
        elif not (name or has_station) and (not is_last or _may_name_things(table.index)):
            name = "unnamed site" if at == 0 else f"unnamed site {at}"
        names.append(name)
    kept = [name for name in names if name]
    rows = table.rename_axis(names)
    return (rows.reset_index(kept, allow_duplicates=True) if kept else rows).reset_index(drop=True)


def _may_name_things(index: "pd.Index") -> bool:
    """Whether its last level is more than a label for each row."""
    last = index.get_level_values(-1)
    is_timed = any(index.get_level_values(at).dtype.kind in "mM" for at in range(index.nlevels))
    is_timed |= any(Heading.of(name).role in TIME_ROLES for name in index.names if name)
    return not last.is_unique and (is_timed or last.dtype.kind not in "iuf")


def _read_sheet(path: Path) -> Sheet:
    try:
        content = path.read_bytes()
    except OSError as error:
        raise InputError(f"it cannot be read: {error.strerror}") from error
    return read_workbook(content) if path.suffix.lower() == ".xlsx" else from_text(content)


def _by_company(table: Block, stations: set[str]) -> list[Heading]:
    """`min` is a minute only after the hour, and `id` names no station if it counts the rows."""
    headings = list(table.headings)
    roles = [heading.role for heading in headings]

    def cells(*wanted: str) -> pd.DataFrame:
        return table.rows[[at for at, role in enumerate(roles) if role in wanted]]

    for at, heading in enumerate(headings):
        before, after = roles[at - 1] if at else None, [h.name for h in headings[at + 1 : at + 2]]
        if heading.name == "min" and (before != "hour" or after == ["max"]):
            is_least = before != "hour" and any(h.name == "max" for h in headings)
            headings[at] = heading._replace(role="ignore" if is_least else None)
        elif heading.role == "second" and "minute" not in roles:
            headings[at] = heading._replace(role=None)
        elif heading.name == "id" and heading.role == "station":
            ids, places = table.rows[at].astype(str), cells(*PLACES)
            is_counted = ids.is_unique and ids.str.contains(r"\d").all()
            is_revisited = not places.size or places.duplicated().any()
            has_times = len(cells(*TIME_ROLES).drop_duplicates()) > 1
            if is_counted and is_revisited and has_times and not stations & {*map(slug, ids)}:
                headings[at] = heading._replace(role="ignore")
    return headings


class Columns:
    """A table's columns by their roles, and what its notes say."""

    def __init__(self, table: Block, separator: str | None, options: TableOptions) -> None:
        self.stated, self.is_unlabelled, self.separator = (
            table.stated,
            table.is_unlabelled,
            separator,
        )
        self.is_unheaded = table.is_unheaded
        named = renamed(table.headings, options.get("columns") or {})
        self.headings = _with_unclear_grades(declared(named, options.get("good")), table.rows)
        self.texts = [
            old.text or new.text for old, new in zip(table.headings, self.headings, strict=True)
        ]
        self.index = table.rows.index
        self._cells: dict[int, pd.Series] = {}
        self.unknown: list[Column] = []
        self.known: dict[str, Column] = {}
        #: Flags, remarks and standard errors.
        self.companions: list[Column] = []
        for i, heading in sorted(enumerate(self.headings), key=lambda pair: pair[1].precedence):
            column = table.rows[i].rename(self.texts[i])
            if column.dtype == object:
                column = column.map(lambda cell: str(cell).strip(), na_action="ignore")
            self._cells[i] = column
            if heading.role in COMPANIONS:
                self.companions.append((heading, column))
                continue
            self.stated.read_nulls(heading.text)
            if heading.role == "ignore":
                continue
            if heading.role is None:
                self.unknown.append((heading, column))
            elif heading.role not in self.known:
                self.known[heading.role] = heading, column
            elif heading.role != "station":
                both = listed([self[heading.role].name, column.name])
                raise InputError(
                    f"the columns {both} could both be `{heading.role}`: choose with `columns`"
                )
        if not {*PLACES} & self.known.keys() and {"lat", "lon"} <= self.stated.constants.keys():
            for role in "lat", "lon":
                cells = pd.Series(self.stated.constants[role], self.index, name=role)
                self.known[role] = Heading.of(role), cells

    def __contains__(self, role: str) -> bool:
        return role in self.known

    def __getitem__(self, role: str) -> "pd.Series":
        return self.known[role][1]

    def unit(self, role: str) -> str:
        return self.known[role][0].unit

    def check_unread(self, read: list[Heading]) -> None:
        """Whatever its heading, a column that is not read must not seem to say what others mean."""
        places = [at for at, heading in enumerate(self.headings) if heading in read]
        for at, heading in enumerate(self.headings):
            if heading.role is None and heading not in read:
                if not any(self._cells[at].equals(x) for _, x in self.known.values()):
                    check_second_time(heading, self._cells[at], read, places[0] < at < places[-1])
                follows = self.headings[at - 1].role if at else None
                self.stated.doubts += check_unread(heading, self._cells[at], self.known, follows)
                self.stated.other_units += lengths_stated(heading, self._cells[at])

    def check_stations(self, stations: "pd.Series", read: list[Heading]) -> None:
        for at, heading in enumerate(self.headings):
            is_chosen = "station" in self and self.known["station"][0].is_chosen
            if heading.role in (None, "station") and heading not in read and not is_chosen:
                check_one_station(heading, self._cells[at], stations)

    def quantities(self) -> list[Heading]:
        """The columns of measurements, whether or not they are read."""
        return [
            h
            for at, h in enumerate(self.headings)
            if h.role not in COMPANIONS and _is_quantity(h, self._cells[at])
        ]

    def subject_of(self, companion: Heading) -> Heading | None:
        """The column that a flag or a standard error names. Of several with one heading, each is
        about the column that it follows."""
        others = self.quantities()
        subject = f"_{companion.subject}_"
        role = Heading.of(companion.subject).role
        named = [h for h in others if f"_{h.name}_" in subject or (role and h.role == role)]
        if named:
            return max(named, key=lambda h: (h.name == companion.subject, len(h.name)))
        if companion.subject == EITHER:
            return None
        kind = unnumbered(companion.name)
        twins = [i for i, h in enumerate(self.headings) if re.fullmatch(rf"{kind}(_\d+)?", h.name)]
        is_placed = companion.text.startswith(BY_PLACE) and not kind.endswith("_sample")
        if not (is_placed or any(h in others for h in self.headings[twins[0] : twins[-1]])):
            return None
        at = next(i for i in twins if self.headings[i] is companion)
        # Ocean Data View puts a column's spread between it and its flag.
        others = [h for h in others if not re.fullmatch("standard_dev|error", h.name)]
        return next((h for h in reversed(self.headings[:at]) if h in others), None)

    def datum(self, rows: "pd.Series", stations: "pd.Series", given: object) -> str:
        """What its levels are said to be above, if that is one thing."""
        if "datum" not in self:
            level = self.known.get("eta")
            named = re.search(DATUMS, level[0].text.upper()) if level else None
            return named[0] if named else self.stated.constants.get("datum", "")
        cells = self["datum"][rows]
        if (other := cells != cells.groupby(stations).transform("first")).any():
            refuse(cells, other, "is not the datum of its station's first reading")
        heights = [x for x in distinct(cells) if re.fullmatch(r"[-+]?[\d.,]+ ?[a-z]*", x)]
        is_settled = given == "mean" or (given is not None and len(heights) == 1)
        if any(re.search("[1-9]", x) for x in heights) and not is_settled:
            why = (
                "may be meant to be added to the levels, or taken from them: give `datum`, or "
                "apply it and name the column `ignore` with `columns`"
            )
            refuse(cells, cells.notna(), why)
        return str(cells.iloc[0]) if cells.nunique() == 1 else ""

    def map_unit(self) -> str:
        if "y" not in self or "lat" in self:
            return ""
        y, x = (self.known[role][0] for role in "yx")
        units = {word for word in words(f"{y.text} {x.text}") if word in LENGTHS}
        if len({LENGTHS[unit] for unit in units}) > 1:
            raise InputError(f"`{y.text}` and `{x.text}` must be in one unit")
        return "cells" if y.name == "row" else min(units, default="")

    def positions(self, decimal: str | None) -> pd.DataFrame:
        pair = ["lat", "lon"] if "lat" in self or "lon" in self else ["y", "x"]
        if (pair[0] in self) != (pair[1] in self):
            raise InputError(f"it must have both `{pair[0]}` and `{pair[1]}`: {listed(self.texts)}")
        nulls = self.stated.nulls
        found = {
            role: degrees(*self.known[role], nulls)
            if role in ("lat", "lon")
            else self.numbers(self[role], decimal).mask(lambda x: x.isin(nulls))
            for role in pair
            if role in self
        }
        return pd.DataFrame(found, self.index)

    def decimal(self, cells: "pd.Series", given: str | None, thousands: bool | None = None) -> str:
        if given not in (None, ".", ","):
            raise InputError(f"`decimal` is `{given}`, but must be '.' or ','")
        others = [x for h, x in [*self.known.values(), *self.unknown] if h.role != "station"]
        others += [x for h, x in self.companions if h.role == "sigma"]
        return given or decimal_mark(cells, others, self.separator, thousands)

    def numbers(
        self, cells: "pd.Series", decimal: str | None, thousands: bool | None = None
    ) -> "pd.Series":
        return numbers(cells, self.decimal(cells, decimal, thousands))


def _with_unclear_grades(headings: list[Heading], rows: pd.DataFrame) -> list[Heading]:
    """A grade that could belong to two quantities may keep a reading, but only `good` drops one."""

    def unclear(h: Heading) -> Heading:
        if h.role != "flag" or h.is_chosen or unnumbered(h.name) not in GRADES:
            return h
        if h.verdict:
            return h._replace(subject=h.subject or EITHER)
        others = [
            x
            for at, x in enumerate(headings)
            if x.role not in COMPANIONS and _is_quantity(x, rows[at])
        ]
        if len(others) < 2:
            return h
        return h._replace(subject=EITHER, verdict=lambda code: matches(GOOD, code) or None)

    return [*map(unclear, headings)]


def _is_quantity(heading: Heading, cells: "pd.Series") -> bool:
    """Whether it holds measurements, which may have flags of their own."""
    if heading.role in {*TIME_ROLES, *PLACES, "station", "zone", "units", "datum", "mean_over"}:
        return False
    if heading.role not in (None, "ignore"):
        return True
    is_instrument = says(rf"^({INSTRUMENTS})( (id|no|number))?$", heading.name)
    some = distinct(cells)
    return not is_instrument and (not some or any(map(NUMBER.match, some)))
