"""What models, plans, jobs and results show of themselves, at a prompt and in a notebook."""

import json
import re
from collections.abc import Iterable, Mapping, Sequence
from html import escape
from typing import TYPE_CHECKING, Any

from ebbtide import _native

LABEL_WIDTH = 12


class Summarised:
    """Shows its `repr` in a notebook: as a table, if each line is a label and a text."""

    __slots__ = ()

    def _repr_html_(self) -> str:
        text = repr(self)
        rows = [(line[:LABEL_WIDTH], line[LABEL_WIDTH:]) for line in text.split("\n")]
        if all(re.fullmatch(r"\w+( \w+)? +", label) and rest for label, rest in rows):
            return html_table((label.strip(), rest) for label, rest in rows)
        return f"<pre>{escape(text)}</pre>"


def labelled_lines(rows: Mapping[str, Any]) -> str:
    """Rows with nothing to say are left out."""
    return "\n".join(f"{label:<{LABEL_WIDTH}}{text}" for label, text in rows.items() if text)


def html_table(rows: Iterable[Sequence[str]], headings: Sequence[str] = ()) -> str:
    """Without headings, each row's first cell is one."""

    def line(cells: Sequence[str], heads: int) -> str:
        tags = ("th" if i < heads else "td" for i in range(len(cells)))
        pairs = zip(tags, map(escape, cells), strict=True)
        return "".join(f'<{tag} style="text-align: left">{text}</{tag}>' for tag, text in pairs)

    lines = [line(headings, len(headings)), *(line(row, 0 if headings else 1) for row in rows)]
    return "<table>" + "".join(f"<tr>{cells}</tr>" for cells in lines if cells) + "</table>"


class Report(Summarised):
    """A plan or a job's progress. It prints as a summary, and `vars(report)` lists its figures."""

    __slots__ = ("__dict__", "_summary")

    def __init__(self, summary: str, figures: str) -> None:
        self._summary: str = _native.printable(summary)
        vars(self).update(json.loads(figures))

    def __repr__(self) -> str:
        return self._summary

    if TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any: ...
