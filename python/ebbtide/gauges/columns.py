"""What a table's columns hold, from their headings."""

import re
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.sheet import Sheet, is_gap, usual_width
from ebbtide.units import METRES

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


def under_headings(sheet: Sheet, columns: Mapping[str, str] | Sequence[str]) -> pd.DataFrame:
    """The rows of data, without the titles above them, and with a heading for each column."""
    cells = sheet.cells.rename_axis("line")
    known = {slug(name) for name in columns} if isinstance(columns, Mapping) else set()
    filled = cells != ""
    begins_with_digit = cells.head(200).apply(lambda column: column.str.match(r"[-+\u2212]?\.?\d"))

    def score(row: Sequence[str]) -> int:
        return sum(bool(Heading.of(text).role or slug(text) in known) for text in row if text)

    # Data begins at the first row that is about as full as most, and has two numbers or dates.
    is_data = (begins_with_digit.sum(axis=1) >= 2) & (cells.head(200).apply(score, axis=1) == 0)
    is_data |= (
        begins_with_digit.any(axis=1)
        & cells.head(200).apply(_has_a_date, axis=1)
        & (filled.head(200).sum(axis=1) >= max(usual_width(cells) - 1, 2))
    )
    above = cells.head(int(is_data.argmax()) if is_data.any() else 1)
    notes = [re.split(r"\s+" if sheet.separator == " " else r"[\t;|,]", n) for n in sheet.notes]
    header = max(above.index[::-1], key=lambda line: score(above.loc[line]), default=None)
    rows = cells.iloc[len(above) :]
    width = int(filled.iloc[len(above) :].any().sum())

    if not isinstance(columns, Mapping):
        rows = rows.loc[:, (rows != "").any()]
        if len(columns) != width:
            raise InputError(f"it has {width} columns, but `columns` names {len(columns)}")
        return rows.set_axis(list(columns), axis=1)
    if header is not None and (score(above.loc[header]) or filled.loc[header].sum() >= width):
        return _headed(cells, header, len(above), sheet.separator)
    rows = rows.loc[:, (rows != "").any()]
    if notes and len(notes[-1]) == width and score(notes[-1]):
        return rows.set_axis(notes[-1], axis=1)
    return rows.set_axis(_unheaded(rows), axis=1)


def _has_a_date(row: "pd.Series") -> bool:
    return any(re.match(r"\d+[-/.]\w+[-/.]\d+|\d{8}", text) for text in row)


def _headed(cells: pd.DataFrame, header: int, first: int, separator: str | None) -> pd.DataFrame:
    headings, rows = cells.loc[header], cells.iloc[first:]
    # Tables from ERDDAP, among others, have their units in a row below the headings.
    for _, below in cells.iloc[:first].loc[header + 1 :].iterrows():
        if below.str.match(r"[-+]?\d").any():
            rows = cells.loc[below.name :]
            break
        if not below.str.fullmatch("[-=: ]*").all():
            units = below.str.strip("()[]")
            headings = headings.where(units == "", headings + " (" + units + ")")
    rows = rows[(rows != cells.loc[header]).any(axis=1)]  # Joined files repeat their headings.
    spill = rows.loc[:, headings == ""]
    last = headings[headings != ""].index[-1]
    if separator == " " and (headings != "").sum() + 1 == usual_width(rows):
        for column in rows.columns[1:][rows.iloc[0, 1:].str.match(r"\d\d?:\d\d")][:1]:
            at = rows.columns.get_loc(column)
            stamp = rows.iloc[:, at - 1] + " " + rows[column]
            rows = rows.assign(**{"_": ""}).drop(columns=column)
            rows.iloc[:, at - 1] = stamp
            rows, spill = rows.set_axis(cells.columns, axis=1), spill.iloc[:0]
    if (extra := (spill.loc[:, spill.columns > last] != "").any(axis=1)).any():
        raise InputError(
            f"line {extra.idxmax()} has more cells than the table has headings. Is there a decimal "
            "comma between commas, or a name with a space between spaces?"
        )
    rows = rows.loc[:, headings != ""].set_axis(list(headings[headings != ""]), axis=1)
    if separator == " " and (short := (rows == "").any(axis=1)).any() and rows.shape[1] > 2:
        raise InputError(
            f"line {short.idxmax()} has too few cells, and between spaces it is unclear which is "
            "missing: write NaN for it"
        )
    return rows


def _unheaded(rows: pd.DataFrame) -> list[str]:
    """With no headings, a table can only be one station's times and levels."""
    width, first = rows.shape[1], rows.iloc[0].tolist()
    if width == 2:
        return ["time", "eta"]
    if width == 3 and ":" in first[1]:
        return ["date", "time", "eta"]
    is_whole = all(rows[column].str.fullmatch(r"\d{1,4}").all() for column in rows.columns[:-1])
    is_level = not rows.iloc[:, -1][~is_gap(rows.iloc[:, -1])].empty
    if 4 <= width <= 7 and is_whole and is_level and len(first[0]) == 4:
        return [*["year", "month", "day", "hour", "minute", "second"][: width - 1], "eta"]
    raise InputError(
        f"its {width} columns have no headings that are known: name them with `columns`, such as "
        "station, lat, lon, time and eta"
    )
