"""Lines that break the run of a table's rows, and leave the rows around them in doubt."""

import re
from typing import NoReturn

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.headings import TIME_ROLES, Heading
from ebbtide.gauges.sheet import NUMBER, Sheet, is_gap
from ebbtide.gauges.statements import Statements
from ebbtide.gauges.words import says

APART = "keep the parts in files of their own, and give a list of them"
#: A note between the rows with only these tells what happened, and names no station.
EVENTS = (
    r"maintenance|servic\w+|repair\w*|batter\w+|clean\w*|download\w*|visit\w*|gaps?|data|outage"
)
EVENTS += r"|restart\w*|inspect\w*|storm|power|continued|changed?|replaced|end|start"


def check_breaks(sheet: Sheet, rows: pd.DataFrame) -> None:
    """`rows` are the lines under the headings, without those that repeat them."""
    has_digits = rows.apply(lambda cells: cells.str.match(NUMBER.pattern))
    data = rows.index[has_digits.any(axis=1)]
    if len(data) > 1:
        _check_names(sheet, rows, data)
        _check_notes(sheet, rows, data)
        _check_widths(sheet, rows, data)


def _check_names(sheet: Sheet, rows: pd.DataFrame, data: "pd.Index") -> None:
    """A word in place of a time may name the station of the rows below it."""
    if Heading.of(rows.columns[0]).role not in TIME_ROLES:
        return
    first = rows.iloc[:, 0].loc[data[0] : data[-1]].drop(data)
    is_lone = (rows.loc[first.index] != "").sum(axis=1) == 1
    for line, text in first[is_lone & ~is_gap(first) & first.str.contains(r"\w")].items():
        _refuse_if_news(sheet, data, line, text, is_a_name=len(text.split()) < 4)


def _check_notes(sheet: Sheet, rows: pd.DataFrame, data: "pd.Index") -> None:
    """Files that were joined repeat their headings, under notes of their own."""
    repeated = sheet.cells.loc[data[0] : data[-1]].index.difference(rows.index)
    notes = [*zip(sheet.note_lines, sheet.notes, strict=False)]
    is_titled = any(line < data[0] and _is_a_title(text) for line, text in notes)
    for line, text in notes:
        if data[0] < line < data[-1]:
            heads_a_part = ((repeated > line) & (repeated < data[data > line][0])).any()
            is_a_name = heads_a_part or (
                is_titled and _is_a_title(text) and not says(f"^(({EVENTS}) ?)+$", text)
            )
            _refuse_if_news(sheet, data, line, text, is_a_name=is_a_name)


def _is_a_title(note: str) -> bool:
    return bool(re.fullmatch(r"([A-Z\u00c0-\u00de][\w.'-]* ?){1,3}", note.strip("#%* \t")))


def _refuse_if_news(
    sheet: Sheet, data: "pd.Index", line: object, text: str, *, is_a_name: bool
) -> None:
    above = [x for at, x in zip(sheet.note_lines, sheet.notes, strict=False) if at < data[0]]
    above += [" ".join(row).strip() for row in sheet.cells.loc[: data[0] - 1].to_numpy()]
    if _undated(text) in map(_undated, above):
        return
    before, own = Statements().read(above), Statements().read([text])
    is_news = {*own.zones} - {*before.zones} or {*own.units} - {*before.units}
    if is_a_name or is_news or own.constants.items() - before.constants.items():
        raise InputError(
            f"line {line} says `{text}` between its rows, which may hold only from there on: "
            f"take it out, or {APART}"
        )


def _undated(text: str) -> str:
    months = r"\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*"
    moments = rf"\d+[-/.]\d+[-/.]\d+t?|\d\d?:[\d:]+|\b(19|20)\d\d\b|{months}"
    return " ".join(re.findall(r"[-+]?\w+", re.sub(moments, " ", text.lower())))


def _check_widths(sheet: Sheet, rows: pd.DataFrame, data: "pd.Index") -> None:
    """A row may leave out its last cells. But the file may have been cut off in it, or its last
    number may be like those of the next column, and unlike those of its own."""
    cells, widths = sheet.cells.loc[data], pd.Series(sheet.widths, data, float)
    is_short = widths <= cells.columns[-1]
    if not is_short.any() or is_short.all():
        return
    values = cells.apply(lambda x: pd.to_numeric(x.str.replace(",", "."), errors="coerce"))
    low, high = values[~is_short].min(), values[~is_short].max()
    usual = values.columns[values[~is_short].notna().mean() >= 0.5]
    flags = rows.loc[data, [Heading.of(text).role == "flag" for text in rows.columns]]
    flags = flags.set_axis(range(flags.shape[1]), axis=1)
    for line in data[is_short]:
        at = int(widths[line]) - 1
        if (
            line == sheet.open_line
            and ((flags.loc[line] == "") & (flags.drop(line) != "").all()).any()
        ):
            _refuse_short(line)
        if at not in usual or at == usual[-1] or pd.isna(last := values.loc[line, at]):
            continue
        own, next_one = (max(low[x] - last, last - high[x], 0) for x in (at, usual[usual > at][0]))
        if line == sheet.open_line or own > next_one + (high[at] - low[at]):
            _refuse_short(line)


def _refuse_short(line: object) -> NoReturn:
    raise InputError(
        f"line {line} has too few cells, so it was cut off or it is unclear which is missing: "
        "complete it, or take it out"
    )
