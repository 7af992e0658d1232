"""From a table as a person or a spreadsheet saved it, to its cells and their numbers."""

import csv
import io
import re
from collections import Counter
from collections.abc import Iterable
from itertools import zip_longest
from pathlib import Path
from typing import Any, NamedTuple, NoReturn

import charset_normalizer
import numpy as np
import pandas as pd

from ebbtide.errors import InputError

GAPS = r"|-+|\.|\?|\*+|nan|nat|#?n/?a|n\.a\.|null|none|missing|#\w+[!?]|#div/0!"
# The separators that are least likely to be part of a value come first.
SEPARATORS = "\t;|,"
ENCODINGS = ["utf_8", "utf_16", "utf_16_le", "utf_16_be", "utf_32", "cp1252", "latin_1"]


class Sheet(NamedTuple):
    """Cells as text, indexed by their line. `notes` holds the lines that begin with `#`."""

    cells: pd.DataFrame
    notes: list[str]
    separator: str | None


def read_sheet(path: Path) -> Sheet:
    try:
        if path.suffix.lower() == ".xlsx":
            cells = pd.read_excel(path, header=None, dtype=str, keep_default_na=False)
            return Sheet(_tidy(cells.set_axis(cells.index + 1)), [], None)
        text = charset_normalizer.from_bytes(path.read_bytes(), cp_isolation=ENCODINGS).best()
    except Exception as error:
        raise InputError(f"it cannot be read: {getattr(error, 'strerror', error)}") from error
    if text is None:
        raise InputError("it is not text: save it as CSV in UTF-8, or as .xlsx")
    lines = io.StringIO(str(text).lstrip("\ufeff").rstrip("\x1a"), newline=None).readlines()
    notes = [line.strip("# \t\n") for line in lines if line.lstrip().startswith("#")]
    lines = ["\n" if re.match(r'\s*#|"?sep=', line) else line for line in lines]
    separator = _separator([line for line in lines if line.strip()])
    if separator == " ":
        lines = [" ".join(line.split()) for line in lines]
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    try:
        rows = [(reader.line_num, row) for row in reader]
    except csv.Error as error:
        raise InputError(f"line {reader.line_num}: {error}. Is a quote left open?") from error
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
    return cells.loc[filled.any(axis=1), filled.any(axis=0)]


def usual_width(cells: pd.DataFrame) -> int:
    return (cells != "").sum(axis=1).mode().max()


def is_gap(column: "pd.Series") -> "pd.Series":
    return column.isna() | column.astype(str).str.fullmatch(GAPS, case=False)


def refuse(column: "pd.Series", where: Any, why: str) -> NoReturn:
    """Names the first of the cells that are at fault."""
    first = int(np.argmax(np.asarray(where)))
    row = f"{column.index.name or 'row'} {column.index[first]}"
    raise InputError(f"{row}: `{column.iloc[first]}` in the column `{column.name}` {why}")


def decimal_mark(columns: "Iterable[pd.Series]", separator: str | None) -> str:
    """`1,234` is read by the numbers around it, since `1,5` and `0.125` can be read in one way."""
    texts = [column for column in columns if not pd.api.types.is_numeric_dtype(column)]
    clear: Counter[str] = Counter()
    unclear = {}
    for column in texts:
        for mark in ".,":
            has_it = column.str.fullmatch(rf"[^{mark}]*[{mark}]\d+([eE]\S+)?", na=False)
            could_group = column.str.fullmatch(rf"\D?[1-9]\d{{0,2}}[{mark}]\d{{3}}", na=False)
            if (has_it & ~could_group).any():
                clear[mark] += (has_it & ~could_group).sum()
            elif could_group.any():
                unclear[mark] = column, could_group
    if clear:
        return clear.most_common(1)[0][0]
    usual = "," if separator == ";" else "."
    for mark in unclear.keys() - {usual}:
        refuse(
            *unclear[mark],
            f"may have a decimal mark or a separator of thousands: give `decimal` as '{mark}' or "
            f"'{usual}'",
        )
    return usual if unclear else "."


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
