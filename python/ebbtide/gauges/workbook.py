"""A workbook's cells, with what their formats and comments add to their values."""

import io
import re
import zipfile
from datetime import datetime, time
from typing import Any

import openpyxl
import pandas as pd
from openpyxl.styles.numbers import is_datetime

from ebbtide.errors import InputError
from ebbtide.gauges.doubts import FALLING, read_unit
from ebbtide.gauges.flags import may_bear
from ebbtide.gauges.headings import Heading
from ebbtide.gauges.sheet import NUMBER, Sheet, from_cells
from ebbtide.gauges.unread import OF_WEATHER
from ebbtide.gauges.words import LENGTHS, lengths_in, says, words, zones_in

#: In a number format: text in quotes, an escaped letter, or a currency.
LITERAL = r'"([^"]*)"|\\(.)|\[\$([^]-]*)[^]]*]'
#: In that of a number, letters and marks show without quotes too, if they are no code.
BARE = rf"{LITERAL}|\[[^]]*]|[_*].|(?i:general|e[-+])|([^\W\d_]+|['\u2019\u2032\u2033])"
MARKS = dict.fromkeys("'\u2019\u2032", "ft") | dict.fromkeys(['"', "''", "\u2033", "in"], "inches")
HEMISPHERE = r"(?<![A-Za-z])[NSEW]$"
COMPASS = r"^(?:°|deg(?:rees?)?)?[ _]*([NSEW])(?:orth|outh|ast|est)?$"
#: By their rows and columns.
Cells = dict[tuple[int, int], str]


def read_workbook(content: bytes) -> Sheet:
    try:
        book = openpyxl.load_workbook(io.BytesIO(content), read_only=True, data_only=True)
        formulas, comments, is_stale = _behind_the_values(content)
        sheets = {x.title: _shown(x, formulas.get(x.title, {}), is_stale) for x in book.worksheets}
    except Exception as error:
        raise InputError(f"it cannot be read as a workbook: {error}") from error
    tables = [name for name, cells in sheets.items() if min(cells.shape) > 1] or list(sheets)[:1]
    if len(tables) > 1:
        raise InputError(
            f"the sheets {', '.join(tables)} each hold a table: save one as CSV, or give "
            "`pandas.read_excel(path, sheet_name)`"
        )
    name = tables[0]
    others = [row for other, x in sheets.items() if other != name for row in x.to_numpy()]
    notes = _notes(sheets[name], comments.get(name, {}))
    return from_cells(sheets[name], [*notes, *map(" ".join, others), name])


def _behind_the_values(content: bytes) -> tuple[dict[str, Cells], dict[str, Cells], bool]:
    """Each sheet's formulas and comments, and whether its writer left the formulas to be computed.
    Most workbooks have neither, and are spared a second reading."""
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        parts = archive.namelist()
        is_stale = any(
            re.search(rb'fullCalcOnLoad="(1|true)"', archive.read(part))
            for part in parts
            if part.endswith("workbook.xml")
        )
        if not any(
            "comment" in part.lower() or re.search(rb"[<:]f[ />]", archive.read(part))
            for part in parts
            if part.endswith(".xml")
        ):
            return {}, {}, False
    formulas, comments = {}, {}
    for sheet in openpyxl.load_workbook(io.BytesIO(content)).worksheets:
        cells = sheet._cells.items()  # Its rows would fill in all the cells that are absent.
        formulas[sheet.title] = {
            at: getattr(x.value, "text", x.value) for at, x in cells if x.data_type == "f"
        }
        comments[sheet.title] = {at: x.comment.text for at, x in cells if x.comment}
    return formulas, comments, is_stale


def _shown(sheet: Any, formulas: Cells, is_stale: bool) -> pd.DataFrame:
    units: Cells = {}

    def text(at: tuple[int, int], cell: Any) -> str:
        value = cell.value
        # Programs that write formulas leave nothing for their values, or 0.
        is_blank = cell.data_type == "n" and (value is None or (is_stale and value == 0))
        if is_blank and at in formulas:
            return f"{formulas[at]} (a formula with no value until a spreadsheet saves it)"
        if isinstance(value, datetime | time):
            zones = zones_in(_literal(cell.number_format))
            return " ".join([_moment(value, cell.number_format), *zones])
        if isinstance(value, bool) or not isinstance(value, int | float):
            return "" if value is None else str(value)
        first, *others = re.split(r';(?=(?:[^"]*"[^"]*")*[^"]*$)', cell.number_format or "")
        section = others[0] if others and value < 0 else first
        unit = _unit(first if value < 0 and says("below", section) else section)
        if _shows_another(value, section, unit):
            return f"{value} (which its format shows with another sign or scale)"
        if re.search(r"[^\W\d]", unit):
            unit = re.sub(COMPASS, r"\1", unit)
            is_side = re.search(HEMISPHERE, unit)
            if is_side and value < 0 and _literal(section) != _literal(first):
                value = abs(value)
            if not (is_side and value < 0 and unit[-1] in "NE"):  # Its sign says it all.
                units[at] = unit
        return str(int(value) if float(value).is_integer() else value)

    sheet.reset_dimensions()
    rows = [
        [text((line, column), cell) for column, cell in enumerate(row, 1)]
        for line, row in enumerate(sheet.rows, 1)
    ]
    _write_out(rows, units)
    cells = pd.DataFrame(rows).fillna("")
    cells = cells.set_axis(cells.index + 1)
    return cells.loc[(cells != "").any(axis=1), (cells != "").any(axis=0)]


def _moment(value: datetime | time, number_format: str) -> str:
    """A date has a time of day only if its cell has or shows one."""
    if isinstance(value, datetime) and value.time() == time():
        return str(value.date() if is_datetime(number_format.lower()) == "date" else value)
    return str(value)


def _literal(number_format: str, pattern: str = LITERAL) -> str:
    return "".join(map("".join, re.findall(pattern, number_format))).strip(" +-\u2212()")


def _unit(section: str) -> str:
    """The words beside a number, with those for a mark of feet or inches."""
    section = re.sub(r"(?<=[#0?])[\\\"]?['\u2019]\"?(?=[#0?]{3})", "", section)  # Swiss thousands
    mark, *rest = _literal(section, BARE).split(" ", 1)
    mark = MARKS.get(mark, mark) if mark != "in" or not rest else mark
    return " ".join([mark, *rest])


def _shows_another(value: float, section: str, unit: str) -> bool:
    """A comma after the digits divides by 1000, as if to show millimetres as metres."""
    codes = re.sub(BARE, "", section)
    is_scaled = re.search(r"[#0?],+(?![#0?,])|%", codes) and unit
    return bool(is_scaled or (value > 0 and re.match(r'(\[[^]]*]|["\\ ])*[-\u2212]', section)))


def _write_out(rows: list[list[str]], units: Cells) -> None:
    """Words that all of a column's numbers show go into its heading. A hemisphere, and words that
    only some show, go into their cells."""
    for column in {column for _, column in units}:
        cells = {at: row[column - 1] for at, row in enumerate(rows, 1) if row[column - 1 :]}
        lines = [at for at, text in cells.items() if NUMBER.match(text)]
        above = [at for at, text in cells.items() if text and at < min(lines, default=0)]
        heading = " ".join(cells[at] for at in above[-2:])
        shown = {units.get((at, column), "") for at in lines}
        stated = {LENGTHS[unit] for unit in lengths_in(heading)}
        factors = {LENGTHS.get(x) for unit in shown - {""} for x in lengths_in(unit) or [unit]}
        is_plain = all(read_unit(unit)[1] and not says(FALLING, unit) for unit in shown)
        if is_plain and (factors == stated or (factors == {1} and not above)):
            continue
        unit, *others = shown - ({""} if factors == {1} else set()) or {""}
        if above and not others and not re.search(HEMISPHERE, unit):
            if not says(" ".join(words(unit)), heading) and not says(r"^deg(rees?)?$", unit):
                rows[above[-1] - 1][column - 1] += f" ({unit})"
            continue
        for at in lines:
            rows[at - 1][column - 1] = f"{cells[at]} {units.get((at, column), '')}".strip()


def _notes(cells: pd.DataFrame, comments: Cells) -> list[str]:
    """A comment on a title, or on the heading of the times or the readings, is a note. Any other is
    about a part of the table, and must not bear on the readings."""
    has_numbers = cells.apply(lambda x: x.str.match(NUMBER.pattern)).any(axis=1) if comments else ()
    notes = []
    for (line, column), comment in comments.items():
        texts = cells.get(column - 1, pd.Series(dtype=str))
        is_head = not has_numbers.loc[:line].any()  # type: ignore[union-attr]
        is_title = line not in cells.index or (cells.loc[line] != "").sum() < 2
        heads = texts.loc[: has_numbers.idxmax() - 1]  # type: ignore[union-attr]
        role = Heading.of(texts.get(line, "")).role
        if is_head and (is_title or role in ("eta", "salt", "time", "date")):
            notes += comment.splitlines()
        elif any(map(may_bear, comment.splitlines())) and not any(
            says(OF_WEATHER, heading) for heading in heads.iloc[-1:]
        ):
            raise InputError(
                f"line {line} has the comment `{' '.join(comment.split())}`, which may bear on the "
                "readings: apply it, or write it in a heading or a column `flag`, and delete it"
            )
    return notes
