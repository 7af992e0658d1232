"""Finding a table's headings among its titles, notes and rows."""

import re
from collections.abc import Iterable, Mapping, Sequence

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.headings import Heading, slug
from ebbtide.gauges.sheet import Sheet

MOST_TITLES = 200
NUMBER = re.compile(r"[-+\u2212]?[.,]?\d")
DATE = re.compile(r"\d+[-/. ]\w+[-/. ]\d+|\d{8}")
CLOCK = re.compile(r"\d\d?:\d\d")


def under_headings(sheet: Sheet, columns: Mapping[str, str] | Sequence[str]) -> pd.DataFrame:
    """The rows of data, indexed by their lines, with a heading for each column."""
    cells = sheet.cells.rename_axis("line")
    renames = {slug(name) for name in columns} if isinstance(columns, Mapping) else set()

    def known(row: Iterable[str]) -> int:
        return sum(bool(Heading.of(text).role or slug(text) in renames) for text in row if text)

    def is_data(row: list[str]) -> bool:
        """A title may have a date, but not as many cells as a row."""
        numbers = sum(bool(NUMBER.match(text)) for text in row)
        is_full = sum(map(bool, row)) >= max(width - 1, 2)
        return (numbers > 1 and not known(row)) or (is_full and any(map(DATE.match, row)))

    width = (cells != "").sum(axis=1).mode().max()
    top = cells.head(MOST_TITLES).to_numpy().tolist()
    first = next((i for i, row in enumerate(top) if is_data(row)), 1)
    rows = cells.iloc[first:].loc[:, lambda rows: (rows != "").any()]
    if not isinstance(columns, Mapping):
        if len(columns) != rows.shape[1]:
            raise InputError(f"it has {rows.shape[1]} columns, but `columns` names {len(columns)}")
        return rows.set_axis(list(columns), axis=1)

    header = max(reversed(range(first)), key=lambda i: known(top[i]), default=None)
    if header is not None and (known(top[header]) or sum(map(bool, top[header])) >= width):
        return _headed(cells.iloc[header], cells.iloc[header + 1 :], sheet.separator)
    # NumPy, among others, writes the headings as a note.
    noted = re.split(r"\s+" if sheet.separator == " " else r"[\t;|,]", "".join(sheet.notes[-1:]))
    is_header = len(noted) == rows.shape[1] and known(noted)
    return rows.set_axis(noted if is_header else _unheaded(rows), axis=1)


def _headed(headings: "pd.Series", rows: pd.DataFrame, separator: str | None) -> pd.DataFrame:
    rows = rows[(rows != headings).any(axis=1)]  # Files that were joined repeat their headings.
    # A rule, or a row of units as ERDDAP writes, may lie between the headings and the data.
    while len(rows) and not any(map(NUMBER.match, rows.iloc[0])):
        units, rows = rows.iloc[0].str.strip("()[]-=: "), rows.iloc[1:]
        headings = headings.mask((units != "") & (headings != ""), headings + " (" + units + ")")
    is_headed = headings != ""
    if separator == " " and len(rows) and (rows.iloc[0] != "").sum() == is_headed.sum() + 1:
        rows = _with_whole_stamps(rows)

    beyond = rows.loc[:, rows.columns > headings.index[is_headed][-1]]
    if (is_long := (beyond != "").any(axis=1)).any():
        raise InputError(
            f"line {is_long.idxmax()} has more cells than the table has headings. Is there a "
            "decimal comma between commas, or a name with a space between spaces?"
        )
    rows = rows.loc[:, is_headed].set_axis(list(headings[is_headed]), axis=1)
    if separator == " " and rows.shape[1] > 2 and (is_short := (rows == "").any(axis=1)).any():
        raise InputError(
            f"line {is_short.idxmax()} has too few cells, and between spaces it is unclear which "
            "is missing: write NaN for it"
        )
    return rows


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
