"""From a table as a person or a spreadsheet saved it, to its cells and their numbers."""

import csv
import io
import re
from itertools import zip_longest
from pathlib import Path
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


class Sheet(NamedTuple):
    """Cells as text, indexed by their line. `notes` holds the lines that begin with `#`, and a
    workbook's other sheets."""

    cells: pd.DataFrame
    notes: list[str]
    separator: str | None


def read_sheet(path: Path) -> Sheet:
    try:
        content = path.read_bytes()
    except OSError as error:
        raise InputError(f"it cannot be read: {error.strerror}") from error
    return _from_workbook(content) if path.suffix.lower() == ".xlsx" else _from_text(content)


def _from_workbook(content: bytes) -> Sheet:
    try:
        plainly = {"header": None, "dtype": str, "keep_default_na": False}
        sheets = pd.read_excel(io.BytesIO(content), None, engine="openpyxl", **plainly)
    except Exception as error:
        raise InputError(f"it cannot be read as a workbook: {error}") from error
    tables = [name for name, cells in sheets.items() if min(cells.shape) > 1] or list(sheets)[:1]
    if len(tables) > 1:
        raise InputError(
            f"the sheets {', '.join(tables)} each hold a table: save one as CSV, or give "
            "`pandas.read_excel(path, sheet_name)`"
        )
    cells = sheets[tables[0]]
    cells = _tidy(cells.set_axis(cells.index + 1))
    is_note = cells.iloc[:, 0].str.match(NOTE.pattern)
    others = [rows for name, rows in sheets.items() if name != tables[0]]
    noted = [row for rows in (cells[is_note], *others) for row in rows.fillna("").to_numpy()]
    return Sheet(_tidy(cells[~is_note]), [" ".join(row).strip("# ") for row in noted], None)


def _from_text(content: bytes) -> Sheet:
    text = UnicodeDammit(content, user_encodings=["utf-8", "windows-1252"]).unicode_markup or ""
    if "\0" in text:
        raise InputError("it is not text: save it as CSV in UTF-8, or as .xlsx")
    lines = io.StringIO(text.lstrip("\ufeff").rstrip("\x1a"), newline=None).readlines()
    notes = [line.strip('"#,; \t\n') for line in lines if NOTE.match(line)]
    lines = ["\n" if NOTE.match(line) or re.match('"?sep=', line) else line for line in lines]
    separator = _separator([line for line in lines if line.strip()])
    if separator == " ":
        lines = [" ".join(line.split()) for line in lines]
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    try:
        rows = [(reader.line_num, row) for row in reader]
    except csv.Error as error:
        raise InputError(f"line {reader.line_num}: {error}. Is a quote left open?") from error
    if widest := next((line for line, row in rows if len(row) > MOST_COLUMNS), None):
        raise InputError(f"line {widest} has more than {MOST_COLUMNS} cells")
    columns = zip_longest(*(row for _, row in rows), fillvalue="")
    cells = pd.DataFrame(dict(enumerate(columns)), [line for line, _ in rows])
    return Sheet(_tidy(cells), notes, separator)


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


def decimal_mark(
    needed: "list[pd.Series]", others: "list[pd.Series]", separator: str | None
) -> str:
    """`1,234` is read by the numbers around it, since `1,5` and `0.125` can be read in one way."""

    def matching(columns: "list[pd.Series]", pattern: str) -> "list[tuple[pd.Series, pd.Series]]":
        texts = (column for column in columns if pd.api.types.is_string_dtype(column.dropna()))
        return [(column, column.str.fullmatch(pattern, na=False)) for column in texts]

    grouping = r"\D?[1-9]\d{{0,2}}[{0}]\d{{3}}"
    plain = rf"(?!{grouping}$)\D?(\d+[^{{0}}\d])*\d*[{{0}}]\d+([eE]\S+|\W*[NSEW])?"
    for columns in (needed, others):
        counts = {m: sum(hit.sum() for _, hit in matching(columns, plain.format(m))) for m in ".,"}
        if any(counts.values()):
            return max(counts, key=counts.__getitem__)
    usual, unusual = ",." if separator == ";" else ".,"
    for column, unclear in matching(needed, grouping.format(unusual)):
        if unclear.any():
            why = "may have a decimal mark or a separator of thousands: give `decimal`, '.' or ','"
            refuse(column, unclear, why)
    return usual


def numbers(column: "pd.Series", decimal: str) -> "pd.Series":
    """Floats, with NaN in the gaps."""
    if pd.api.types.is_numeric_dtype(column):
        values = column.astype(float)
    else:
        text = column.mask(is_gap(column)).astype("string").str.replace("\u2212", "-")
        other = "," if decimal == "." else "."
        groups = f"[{other}' \u00a0\u202f\u2019]"
        grouped = text.str.fullmatch(rf"[-+]?[1-9]\d{{0,2}}({groups}\d{{3}})+([{decimal}]\d*)?")
        text = text.mask(grouped.fillna(False), text.str.replace(groups, "", regex=True))
        whole = rf"[-+]?(\d+[{decimal}]?\d*|[{decimal}]\d+)([eE][-+]?\d+)?"
        if (wrong := ~text.str.fullmatch(whole).fillna(True)).any():
            hint = f" with the decimal mark '{decimal}'" if other in text[wrong].iloc[0] else ""
            refuse(column, wrong, f"is not a number{hint}")
        values = text.str.replace(",", ".").fillna("nan").astype(object).astype(float)
    if np.isinf(values).any():
        refuse(column, np.isinf(values), "is infinite")
    return values
