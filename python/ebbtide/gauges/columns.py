"""A table's columns, by what they hold."""

import re
from collections.abc import Mapping
from functools import reduce
from pathlib import Path

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.headings import Heading, listed, renamed, slug
from ebbtide.gauges.layout import under_headings
from ebbtide.gauges.sheet import decimal_mark, numbers, read_sheet, refuse
from ebbtide.gauges.table import Table, TableOptions
from ebbtide.gauges.times import are_dates, durations, parse_times

PLACES = ["lat", "lon", "y", "x"]
PATTERN = re.compile(r"\b(?:[ymdhs]{2,}|iso ?8601)\b[-/.:, ]*", re.IGNORECASE)


class Columns:
    """A table's columns by their roles, and what its notes say."""

    def __init__(self, table: Table, options: TableOptions) -> None:
        columns, notes, self.separator = options.get("columns") or {}, [], None
        if isinstance(table, pd.DataFrame):
            is_indexed = any(table.index.names) or table.index.dtype.kind in "mM"
            rows = table.rename_axis([name or "time" for name in table.index.names])
            rows = rows.reset_index(drop=not is_indexed).rename_axis("row")
            rows = rows if isinstance(columns, Mapping) else rows.set_axis(list(columns), axis=1)
        else:
            sheet = read_sheet(Path(table))
            rows, notes, self.separator = under_headings(sheet, columns), *sheet[1:]
        pairs = (note.partition(":") for note in notes)
        self.notes = {slug(key): value.strip() for key, _, value in pairs}
        self.texts, self.index = list(rows.columns), rows.index
        headings = renamed(self.texts, columns if isinstance(columns, Mapping) else {})
        self.unknown: list[tuple[Heading, pd.Series]] = []
        self.known: dict[str, tuple[Heading, pd.Series]] = {}
        for i, heading in sorted(enumerate(headings), key=lambda pair: pair[1].precedence):
            column = rows.iloc[:, i]
            if column.dtype == object:
                column = column.map(lambda cell: str(cell).strip(), na_action="ignore")
            if heading.role is None:
                self.unknown.append((heading, column))
            elif heading.role not in self.known:
                self.known[heading.role] = heading, column
            elif heading.role != "station":
                both = listed([self[heading.role].name, column.name])
                raise InputError(
                    f"the columns {both} could both be `{heading.role}`: choose with `columns`"
                )

    def __contains__(self, role: str) -> bool:
        return role in self.known

    def __getitem__(self, role: str) -> "pd.Series":
        return self.known[role][1]

    def unit(self, role: str) -> str:
        return self.known[role][0].unit

    def positions(self, decimal: str) -> pd.DataFrame:
        pair = ["lat", "lon"] if "lat" in self or "lon" in self else ["y", "x"]
        if (pair[0] in self) != (pair[1] in self):
            raise InputError(f"it must have both `{pair[0]}` and `{pair[1]}`: {listed(self.texts)}")
        found = {role: self._degrees(role, decimal) for role in pair if role in self}
        return pd.DataFrame(found, self.index)

    def _degrees(self, role: str, decimal: str) -> "pd.Series":
        """`124.2 W` is -124.2, and so is 124.2 under the heading `lon (W)`."""
        column, side = self[role], pd.Series("", self.index)
        if not pd.api.types.is_numeric_dtype(column):
            parts = column.str.extract(r"^(.*\d)\s*°?\s*([NSEW]?)$")
            column, side = parts[0].fillna(column).rename(column.name), parts[1].fillna("")
        is_reversed = re.search(r"(^|[^a-z])(s|w|south|west)$", self.unit(role).lower())
        values = numbers(column, decimal)
        values = values.mask(side.isin(["S", "W"]) | ((side == "") & bool(is_reversed)), -values)
        limit = {"lat": 90, "lon": 360}.get(role, np.inf)
        if (beyond := values.abs() > limit).any():
            refuse(self[role], beyond, f"is beyond {limit} degrees. Are the columns swapped?")
        return values

    def decimal(self, given: str | None, quantities: "list[pd.Series]") -> str:
        if given not in (None, ".", ","):
            raise InputError(f"`decimal` is `{given}`, but must be '.' or ','")
        places = [self[role] for role in PLACES if role in self]
        counts = [self["time"]] if "time" in self and _count_of(self.unit("time")) else []
        others = [column for _, column in self.unknown]
        return given or decimal_mark([*places, *quantities, *counts], others, self.separator)

    def times(
        self, rows: "pd.Series", stations: "pd.Series", decimal: str, options: TableOptions
    ) -> pd.DataFrame:
        """The `time` of some rows, and `mean_over` if they are means."""
        # A heading may hold a count's unit, a zone, or only a pattern such as `yyyy-mm-dd`.
        stated = [self.unit(role) for role in ("time", "date") if role in self]
        unit = next(filter(_count_of, stated), "")
        zones = [PATTERN.sub("", text).strip() for text in stated if text != unit]
        zones += [self.notes.get(key, "") for key in ("timezone", "time_zone")]
        day_first = options.get("day_first")
        order = re.search(r"\b(dd\Wmm|mm\Wdd)\Wyy", " ".join(stated).lower())
        if day_first is None and order:
            day_first = order[1].startswith("d")
        zone, stamps = options.get("zone") or next(filter(None, zones), None), self._stamps(rows)
        times = parse_times(
            stamps, stations=stations, unit=unit, zone=zone, day_first=day_first, decimal=decimal
        ).to_frame("time")

        span = options.get("mean_over")
        if span is None and "mean_over" in self:
            span = self["mean_over"][rows]
        if span is None and not unit and are_dates(stamps):
            span = "1 day"
        return times if span is None else times.assign(mean_over=durations(span))

    def _stamps(self, rows: "pd.Series") -> "pd.Series":
        """One text for each row, however many columns its time is spread over."""

        def text(role: str) -> "pd.Series":
            whole = self[role][rows].astype(str).str.replace(r"\.0$| 00:00:00$", "", regex=True)
            return whole.str.zfill(2) if role in ("minute", "second") else whole

        def joined(roles: list[str], separator: str) -> "pd.Series":
            return reduce(lambda a, b: (a + separator + b).rename(a.name), map(text, roles))

        if {"year", "month", "day"} <= self.known.keys():
            pieces = [joined(["year", "month", "day"], "-")]
        elif "date" in self:
            pieces = [text("date") if {"time", "hour"} & self.known.keys() else self["date"][rows]]
        elif "time" in self:
            pieces = []
        else:
            raise InputError(f"it needs a date, or a year, month and day: {listed(self.texts)}")
        if "time" in self:
            pieces.append(self["time"][rows])
        elif "hour" in self:
            pieces.append(joined([key for key in ("hour", "minute", "second") if key in self], ":"))
        if "zone" in self:
            pieces.append(self["zone"][rows].fillna(""))
        return reduce(lambda a, b: (a.astype(str) + " " + b.astype(str)).rename(a.name), pieces)


def _count_of(unit: str) -> bool:
    return unit.partition(" since ")[0].lower() in SECONDS
