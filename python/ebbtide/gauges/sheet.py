"""From a table as a person or a spreadsheet saved it, to its cells."""

import csv
import io
import re
from bisect import bisect
from itertools import zip_longest
from typing import Any, NamedTuple, NoReturn

import numpy as np
import pandas as pd
from bs4 import UnicodeDammit

from ebbtide.errors import InputError

FAILED_FORMULA = r"#N/A|#DIV/0!|#[A-Z]+[!?]"
GAPS = rf"|-+|\.|\?|\*+|nan|nat|n/?a|n\.a\.|null|none|missing|{FAILED_FORMULA}"
NOTE = re.compile(rf"\s*\"?(?!{FAILED_FORMULA})#")
# The separators that are least likely to be part of a value come first.
SEPARATORS = "\t;|,"
MOST_COLUMNS = 2000
NUMBER = re.compile(r"[-+\u2212]?[.,]?\d")
DATE = re.compile(r"\d+[-/. ]\w+[-/. ]\d+|\d{8}|[A-Za-z]{3,9}\.? \d\d?,? \d{4}")
#: Cells by their line.
Rows = dict[Any, list[str]]


class Sheet(NamedTuple):
    """Cells as text, indexed by their line. `notes` holds the lines that begin with `#`, and a
    workbook's comments, its other sheets and its own sheet's name."""

    cells: pd.DataFrame
    notes: list[str]
    separator: str | None
    #: The line of each note that is on the table's own sheet.
    note_lines: list[int]
    #: How many cells each line of text has, empty ones too. Spaces cannot tell.
    widths: dict[int, int]
    #: The last line, if it has no end.
    open_line: int | None = None


def from_cells(cells: pd.DataFrame, notes: list[str]) -> Sheet:
    """`notes` are those that are not among the cells."""
    rows = _tidy(cells).T.to_dict("list")
    marked = {line: row for line, row in rows.items() if NOTE.match(row[0])}
    kept, noted = _sort_out(marked, {k: row for k, row in rows.items() if k not in marked})
    notes = [*(" ".join(marked[line]) for line in noted), *notes]
    return Sheet(_cells(kept), [note.strip("# ") for note in notes], None, noted, {})


def from_text(content: bytes) -> Sheet:
    text = UnicodeDammit(content, user_encodings=["utf-8", "windows-1252"]).unicode_markup or ""
    if "\0" in text:
        raise InputError("it is not text: save it as CSV in UTF-8, or as .xlsx")
    lines = io.StringIO(text.lstrip("\ufeff").rstrip("\x1a"), newline=None).readlines()
    marked = {at: line for at, line in enumerate(lines, 1) if NOTE.match(line)}
    lines = ["\n" if NOTE.match(line) or re.match('"?sep=', line) else line for line in lines]
    unmarked = [line for line in lines if line.strip()]
    separator = _separator(unmarked if len(unmarked) > 1 else [*marked.values(), *unmarked])
    split = {at: _rows([line], separator)[1] for at, line in marked.items()}
    rows, noted = _sort_out(split, _rows(lines, separator))
    notes = [marked[at].strip('"#,; \t\n') for at in noted]
    widths = {line: len(row) for line, row in rows.items() if separator != " "}
    cells = _cells(rows)
    open_line = None if lines[-1].endswith("\n") else len(lines)
    return Sheet(cells, notes, separator, noted, widths, open_line)


def _rows(lines: list[str], separator: str) -> Rows:
    if separator == " ":
        lines = [" ".join(line.split()) + "\n" for line in lines]
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    rows, first = {}, 1
    try:
        for row in reader:
            if len(row) > MOST_COLUMNS:
                raise InputError(f"line {first} has more than {MOST_COLUMNS} cells")
            # A cell may have several lines, but none that is a row.
            within = [x for cell in row if "\n" in cell.strip(" ") for x in cell.split("\n")]
            for line in within if reader.line_num > first else ():
                if sum(kind != "" for kind in _shape(line.split(separator))) > 1:
                    raise InputError(
                        f"line {first} has a quote that is left open, and takes in `{line}`: close "
                        "it, or take it out"
                    )
            rows[first], first = row, reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"line {first}: {error}. Is a quote left open?") from error
    return rows


def _shape(row: list[str]) -> list[str]:
    cells = (cell.strip() for cell in row)
    return ["date" if DATE.match(x) else "number" if NUMBER.match(x) else "" for x in cells]


def _sort_out(marked: Rows, rows: Rows) -> tuple[Rows, list[int]]:
    """The rows, and the lines of the notes. A line that begins with `#` may also be headings, a row
    such as that of station `#2`, or a row that was struck out."""
    rows = {line: row for line, row in rows.items() if any(row)}
    lines, noted = list(rows), []
    data = [row for row in rows.values() if marked and any(_shape(row[1:]))]
    shapes = {tuple(_shape(row[1:])) for row in data}
    firsts = {row[0].strip() for row in data}
    kinds = set(_shape(list(firsts)))
    for line, row in marked.items():
        first, shape = row[0].strip().lstrip("# "), _shape(row[1:])
        after = bisect(lines, line)
        following = rows[lines[after]] if after < len(lines) else []
        is_full = len(row) == len(following) > 2 and all(row[1:]) and any(_shape(following))
        is_row = after > 0 and (tuple(shape) in shapes if data else sum(map(bool, shape)) > 1)
        if not first and is_full and not any(shape) and _shape(following)[0] != "date":
            rows[line] = row
        elif not is_row or (not first and len(row) > 2):
            noted.append(line)
        elif first in firsts or _shape([first])[0] in kinds - {""}:
            continue
        elif "" not in kinds and data:
            noted.append(line)
        elif first.isdigit():
            rows[line] = row
        elif sum(map(bool, shape)) < 2:
            noted.append(line)
        else:
            raise InputError(
                f"line {line} begins with `{row[0]}`, and may be a row or a note: take out the `#` "
                "or the line"
            )
    return dict(sorted(rows.items())), noted


def _cells(rows: Rows) -> pd.DataFrame:
    columns = zip_longest(*rows.values(), fillvalue="")
    return _tidy(pd.DataFrame(dict(enumerate(columns)), list(rows)))


def _separator(lines: list[str]) -> str:
    """The first that most lines have. The comma in `12:00 1,5` is decimal, and does not count."""
    sample = [re.sub(r'"[^"]*"', "", line).strip() for line in lines[-200:]]
    sample = [re.sub(r"(?<=\S) +[-+]?\d+,\d+(?= |$)", " 0", line) for line in sample]
    common = (mark for mark in SEPARATORS if 2 * sum(mark in line for line in sample) > len(sample))
    return next(common, " ")


def _tidy(cells: pd.DataFrame) -> pd.DataFrame:
    cells = cells.fillna("").astype(str).apply(lambda column: column.str.strip())
    filled = cells != ""
    if not filled.any(axis=None):
        raise InputError("it is empty")
    return cells.loc[filled.any(axis=1), filled.any(axis=0)].rename_axis("line")


def is_gap(column: "pd.Series") -> "pd.Series":
    return column.isna() | column.astype(str).str.fullmatch(GAPS, case=False)


def refuse(column: "pd.Series", where: Any, why: str) -> NoReturn:
    """Names the first of the cells that are at fault."""
    first = int(np.argmax(np.asarray(where)))
    row = f"{column.index.name or 'row'} {column.index[first]}"
    raise InputError(f"{row}: `{column.iloc[first]}` in the column `{column.name}` {why}")
