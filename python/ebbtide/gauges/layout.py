"""Finding a table's headings among its titles, notes and rows."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.breaks import check_breaks
from ebbtide.gauges.headings import Heading, slug
from ebbtide.gauges.sheet import DATE, NUMBER, Sheet, refuse
from ebbtide.gauges.statements import Statements

MOST_TITLES = 200
NOOS_UNIT = r"Unit\s*:\s*waterlevel\w*$"
NOOS_POSITION = r"Position\s*:\s*\(\s*(-?[\d.]+)\s*,\s*(-?[\d.]+)\s*\)"
CLOCK = re.compile(r"\d\d?:\d\d")


@dataclass
class Block:
    """Rows of data by their lines, in numbered columns, and all that is said about them."""

    rows: pd.DataFrame
    headings: list[Heading]
    stated: Statements
    #: Whether its format is written in several units and zones, with nothing to show which.
    is_unlabelled: bool = False
    #: Whether it has no headings, so that they were guessed from its shape.
    is_unheaded: bool = False


def block(rows: pd.DataFrame, stated: Statements) -> Block:
    names = {Heading.of(text).name for text in rows.columns}
    headings = [Heading.of(text, names) for text in rows.columns]
    return Block(rows.set_axis(range(len(headings)), axis=1), headings, stated)


def any_layout(sheet: Sheet, columns: Mapping[str, str] | Sequence[str]) -> Block:
    """A table in no named format. Every line that is not data may state something."""
    rows, titles, notes = _find_rows(sheet, columns)
    if is_unheaded := isinstance(columns, Mapping) and not any(rows.columns):
        rows = rows.set_axis(_unheaded(rows), axis=1)
    first, filled = rows.iloc[:, 0], (rows != "").sum(axis=1)
    is_footer = (filled == 1) & first.str.contains(r"^[^\d\s][^:=]*[\s:=]")
    _check_separated(rows[filled < rows.shape[1]].rename_axis("line"))
    titles = pd.concat([titles, rows[is_footer].set_axis(range(rows.shape[1]), axis=1)]).fillna("")
    between = {" ": " ", ",": ","}.get(sheet.separator or "", "\t")
    lines = [between.join(filter(None, row)) for row in titles.to_numpy().tolist()]
    # NOOS has its longitude first, and names its quantity in place of a unit.
    stated = Statements().read(x for x in notes + lines if not re.match(NOOS_UNIT, x))
    check_breaks(sheet, rows)
    for position in filter(None, (re.fullmatch(NOOS_POSITION, note) for note in notes)):
        stated.state("lon", position[1])
        stated.state("lat", position[2])
    return replace(block(rows[~is_footer], stated), is_unheaded=is_unheaded)


def _check_separated(rows: pd.DataFrame) -> None:
    """A row from a file with another separator falls into one cell, and would pass for a gap."""
    date, value = r"\d+[-/.]\d+[-/.]\d+", r"-?\d+(?:[.,]\d+)?(?:[;,|\t].*)?"
    stamp = rf"{date}[;,|\t]|{date}[T ;,|\t]\d\d?:[\d:]+Z?[;,|\t ]"
    for at in range(rows.shape[1] - 1):
        cells = rows.iloc[:, at][(rows.iloc[:, at + 1 :] == "").all(axis=1)]
        if (is_row := cells.str.fullmatch(rf"(?:.*[;,|\t ])?(?:{stamp}) *{value}")).any():
            refuse(cells, is_row, "is a row that is not separated as the others are")


def _find_rows(
    sheet: Sheet, columns: Mapping[str, str] | Sequence[str]
) -> tuple[pd.DataFrame, pd.DataFrame, list[str]]:
    """The rows of data under their headings, the titles, and the notes."""
    cells = sheet.cells
    renames = {slug(name) for name in columns} if isinstance(columns, Mapping) else set()

    def known(row: Iterable[str]) -> int:
        return sum(_is_known(text) or slug(text) in renames for text in row if text)

    def is_data(row: list[str]) -> bool:
        """A title may have a date, but not as many cells as a row."""
        is_full = sum(map(bool, row)) >= max(width - 1, 2)
        is_dated = is_full and any(map(DATE.match, row))
        return is_dated or (len(_numbers(row)) > 1 and not known(row))

    width = (cells != "").sum(axis=1).mode().max()
    top = cells.head(MOST_TITLES).to_numpy().tolist()
    # A logger's title may be full of numbers, but not in the places where the rows have them.
    clear = next((i for i, row in enumerate(top) if known(row) > 1 and not _numbers(row)), 0)
    later = {_numbers(row) for row in top[clear + 1 :]}
    is_title = [i < clear and _numbers(row) not in later for i, row in enumerate(top)]
    first = next((i for i, row in enumerate(top) if is_data(row) and not is_title[i]), 1)
    rows = cells.iloc[first:].loc[:, lambda rows: (rows != "").any()]

    header = max(reversed(range(first)), key=lambda i: known(top[i]), default=None)
    if header is not None and (known(top[header]) or sum(map(bool, top[header])) >= width):
        is_listed = not isinstance(columns, Mapping)
        if not is_listed or sum(map(bool, top[header])) == len(columns):
            headed = under(cells.iloc[header], cells.iloc[header + 1 :], sheet.separator)
            if not is_listed or headed.shape[1] == len(columns):
                return headed, cells.iloc[:header], sheet.notes
    # NumPy, among others, writes the headings as a note.
    noted = re.split(r"\s+" if sheet.separator == " " else r"[\t;|,]", "".join(sheet.notes[-1:]))
    is_header = len(noted) == rows.shape[1] and known(noted)
    if is_header:
        return rows.set_axis(noted, axis=1), cells.iloc[:first], sheet.notes[:-1]
    return rows.set_axis([""] * rows.shape[1], axis=1), cells.iloc[:first], sheet.notes


def _numbers(row: list[str]) -> tuple[int, ...]:
    return tuple(at for at, text in enumerate(row) if NUMBER.match(text))


def _is_known(text: str) -> bool:
    """A cell of data or of a title may well be `good`, or speak of `quality`."""
    return Heading.of(text).role not in (None, "flag", "remark")


def under(headings: "pd.Series", rows: pd.DataFrame, separator: str | None) -> pd.DataFrame:
    rows = rows[(rows != headings).any(axis=1)]  # Files that were joined repeat their headings.
    # A rule, or a row of units as ERDDAP writes, may lie between the headings and the data.
    while len(rows) and not any(map(NUMBER.match, rows.iloc[0].str.replace("1e-3", ""))):
        units, rows = rows.iloc[0].str.strip("()[]-=: "), rows.iloc[1:]
        headings = headings.mask((units != "") & (headings != ""), headings + " (" + units + ")")
    rows = _without_row_names(headings, rows)
    is_headed = headings != ""
    if separator == " " and len(rows) and (rows.iloc[0] != "").sum() == is_headed.sum() + 1:
        rows = _with_whole_stamps(rows)

    beyond = rows.loc[:, rows.columns > headings.index[is_headed][-1]]
    if (is_long := (beyond != "").any(axis=1)).any():
        raise InputError(
            f"line {is_long.idxmax()} has more cells than the table has headings. Is there a "
            "decimal comma between commas, or a name with a space between spaces?"
        )
    # A column between others may hold flags, though it has no heading.
    is_inner = ~is_headed & is_headed.cummax() & (rows != "").any()
    headings = headings.mask(is_inner, [f"Unnamed: {at}" for at in range(len(headings))])
    is_headed |= is_inner
    rows = rows.loc[:, is_headed].set_axis(list(headings[is_headed]), axis=1)
    if separator == " " and rows.shape[1] > 2 and (is_short := (rows == "").any(axis=1)).any():
        raise InputError(
            f"line {is_short.idxmax()} has too few cells, and between spaces it is unclear which "
            "is missing: write NaN for it"
        )
    return rows


def _without_row_names(headings: "pd.Series", rows: pd.DataFrame) -> pd.DataFrame:
    """R numbers its rows, and may leave no room for that among the headings."""
    is_shifted = len(rows) and headings.iloc[-1] == "" and (headings.iloc[:-1] != "").all()
    if not is_shifted or (rows.iloc[:, -1] == "").any() or not any(map(DATE.match, rows.iloc[0])):
        return rows
    names = rows.iloc[:, 0]
    is_counted = names.str.fullmatch(r"\d{1,7}").all() and names.is_unique and names.iloc[0] == "1"
    return rows.shift(-1, axis=1, fill_value="") if is_counted else rows


def _with_whole_stamps(rows: pd.DataFrame) -> pd.DataFrame:
    """Between spaces, a date and its time of day fall into two cells under one heading."""
    columns = [rows[label] for label in rows]
    for at in range(1, len(columns)):
        if CLOCK.match(columns[at].iloc[0]):
            columns[at - 1 : at + 1] = [columns[at - 1] + " " + columns[at]]
            return pd.DataFrame(dict(zip(rows, [*columns, ""], strict=True)))
    return rows


def _unheaded(rows: pd.DataFrame) -> list[str]:
    """With no headings, a table can only be one station's times and levels."""
    width = rows.shape[1]

    def mostly(column: int, pattern: str) -> bool:
        return rows.iloc[:, column].str.match(pattern).mean() > 0.5

    if width == 2:
        return ["time", "eta"]
    if width == 3 and mostly(1, CLOCK.pattern):
        return ["date", "time", "eta"]
    parts = ["year", "month", "day", "hour", "minute", "second"][: width - 1]
    digits = [r"[12]\d{3}(\.0)?$", *[r"\d\d?(\.0)?$"] * (width - 2)]
    if 4 <= width <= 7 and all(map(mostly, range(width), digits)):
        return [*parts, "eta"]
    raise InputError(
        f"its {width} columns have no headings that are known: name them with `columns`, such as "
        "station, lat, lon, time and eta"
    )
