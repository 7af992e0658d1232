"""A table's columns, by what they hold."""

import re
from collections.abc import Iterable
from functools import reduce
from pathlib import Path
from typing import TypeAlias

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import SECONDS
from ebbtide.gauges.formats import by_headings, named_format
from ebbtide.gauges.headings import COMPANIONS, TIME_ROLES, Heading, listed, renamed, slug
from ebbtide.gauges.layout import Block, any_layout, block
from ebbtide.gauges.sheet import decimal_mark, is_gap, numbers, read_sheet, refuse
from ebbtide.gauges.statements import Statements, lengths_in, orders_in, seeming_role, zones_in
from ebbtide.gauges.table import PLACES, Table, TableOptions
from ebbtide.gauges.times import are_dates, durations, own_zones, parse_times
from ebbtide.gauges.zones import is_utc, one_zone

Column: TypeAlias = "tuple[Heading, pd.Series]"
DATUMS = r"(?<![A-Z])(M[LH]{1,2}W|MSL|MTL|NAVD|NGVD|STND|NAP|A?CD|ODN|LAT)(?![A-Z])"
PATTERN = re.compile(r"\b(?:[ymdhs]{2,}|iso ?8601|ddthh)(?:\b|(?=z))[-/.:, ]*", re.IGNORECASE)


def columns_of(
    table: Table, options: TableOptions, stations: Iterable[str] = ()
) -> "list[Columns]":
    """A file in a named format may hold several tables. A column that has the name of one of the
    `stations` is no flag, though it be `Good Hope`."""
    names, separator = options.get("columns") or {}, None
    if isinstance(table, pd.DataFrame):
        is_indexed = any(table.index.names) or table.index.dtype.kind in "mM"
        rows = table.rename_axis([name or "time" for name in table.index.names])
        blocks = [block(rows.reset_index(drop=not is_indexed).rename_axis("row"), Statements())]
    else:
        sheet = read_sheet(Path(table))
        blocks, separator = named_format(sheet) or [any_layout(sheet, names)], sheet.separator
    slugs = set(map(slug, stations))
    for each in blocks:
        each.headings = [
            h._replace(role=None) if h.role in COMPANIONS and h.name in slugs else h
            for h in each.headings
        ]
    return [Columns(by_headings(each, bool(names)), separator, options) for each in blocks]


class Columns:
    """A table's columns by their roles, and what its notes say."""

    def __init__(self, table: Block, separator: str | None, options: TableOptions) -> None:
        self.stated, self.is_unlabelled, self.separator = (
            table.stated,
            table.is_unlabelled,
            separator,
        )
        self.headings = renamed(table.headings, options.get("columns") or {})
        self.texts = [
            old.text or new.text for old, new in zip(table.headings, self.headings, strict=True)
        ]
        self.index = table.rows.index
        self.unknown: list[Column] = []
        self.known: dict[str, Column] = {}
        #: Flags, remarks and standard errors.
        self.companions: list[Column] = []
        for i, heading in sorted(enumerate(self.headings), key=lambda pair: pair[1].precedence):
            column = table.rows[i].rename(self.texts[i])
            if column.dtype == object:
                column = column.map(lambda cell: str(cell).strip(), na_action="ignore")
            if heading.role in COMPANIONS:
                self.companions.append((heading, column))
                continue
            self.stated.read_nulls(heading.text)
            if heading.role == "ignore":
                continue
            if heading.role is None:
                self.unknown.append((heading, column))
            elif heading.role not in self.known:
                self.known[heading.role] = heading, column
            elif heading.role != "station":
                both = listed([self[heading.role].name, column.name])
                raise InputError(
                    f"the columns {both} could both be `{heading.role}`: choose with `columns`"
                )
        if not {*PLACES} & self.known.keys() and {"lat", "lon"} <= self.stated.constants.keys():
            for role in "lat", "lon":
                cells = pd.Series(self.stated.constants[role], self.index, name=role)
                self.known[role] = Heading.of(role), cells

    def __contains__(self, role: str) -> bool:
        return role in self.known

    def __getitem__(self, role: str) -> "pd.Series":
        return self.known[role][1]

    def unit(self, role: str) -> str:
        return self.known[role][0].unit

    def check_unread(self, read: list[Heading]) -> None:
        """Whatever its heading, a column that is not read must not seem to say what others mean."""
        for heading, cells in self.unknown:
            if heading in read:
                continue
            some = [str(cell).strip() for cell in cells[~is_gap(cells)].unique()[:100]]
            role = seeming_role(heading.text, some)
            if role and role not in self:
                raise InputError(
                    f"the column `{heading.text}` seems to say what the readings mean: "
                    + (f"name it `{role}` with `columns`" if role != "other" else "apply it")
                    + ", or name it `ignore`"
                )

    def subject_of(self, companion: Heading) -> Heading | None:
        """The column that a flag or a standard error names. Of several with one heading, each is
        about the column that it follows."""
        others = [h for h in self.headings if h.role not in COMPANIONS]
        words = f"_{companion.subject}_"
        role = Heading.of(companion.subject).role
        named = [h for h in others if f"_{h.name}_" in words or (role and h.role == role)]
        named = [h for h in named if h.role not in TIME_ROLES]
        if named:
            return max(named, key=lambda h: (h.name == companion.subject, len(h.name)))
        kind = re.sub(r"_\d+$", "", companion.name)  # pandas numbers the headings that repeat.
        twins = [i for i, h in enumerate(self.headings) if re.fullmatch(rf"{kind}(_\d+)?", h.name)]
        if not any(h in others for h in self.headings[twins[0] : twins[-1]]):
            return None
        at = next(i for i in twins if self.headings[i] is companion)
        return next((h for h in reversed(self.headings[:at]) if h in others), None)

    def datum(self, rows: "pd.Series", stations: "pd.Series") -> str:
        """What its levels are said to be above, if that is one thing."""
        if "datum" not in self:
            level = self.known.get("eta")
            named = re.search(DATUMS, level[0].text.upper()) if level else None
            return named[0] if named else self.stated.constants.get("datum", "")
        cells = self["datum"][rows]
        if (other := cells != cells.groupby(stations).transform("first")).any():
            refuse(cells, other, "is not the datum of its station's first reading")
        return str(cells.iloc[0]) if cells.nunique() == 1 else ""

    def map_unit(self) -> str:
        if "y" not in self or "lat" in self:
            return ""
        heading = self.known["y"][0]
        return "cells" if heading.name == "row" else next(iter(lengths_in(heading.text)), "")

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
        if role in ("lat", "lon") and re.search(r"rad|min|dms|ddmm", self.unit(role).lower()):
            raise InputError(f"`{column.name}` must be in decimal degrees")
        is_reversed = re.search(r"(^|[^a-z])(s|w|south|west)$", self.unit(role).lower())
        values = numbers(column, decimal).mask(lambda x: x.isin(self.stated.nulls))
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
    ) -> tuple[pd.DataFrame, bool | None]:
        """The `time` of some rows, with `mean_over` if they are means; and whether they are stated
        to be in a zone other than UTC, if any is stated."""
        headings = [heading for heading in self.headings if heading.role in TIME_ROLES]
        units = [self.unit(role) for role in ("time", "date") if role in self]
        unit = next(filter(_count_of, units), "")
        zones = [zone for h in headings for zone in zones_in(h.text.partition(" since ")[0])]
        # What is left of a heading's brackets, after any pattern such as `yyyy-mm-dd`, is a zone.
        zones = zones or [PATTERN.sub("", text).strip(") (") for text in units if text != unit]
        stated = one_zone(filter(None, zones + self.stated.zones))
        stamps = self._stamps(rows).rename(" ".join(h.text for h in headings))
        if self.is_unlabelled and not (stated or options.get("zone") or any(own_zones(stamps))):
            raise InputError(
                "NOAA CO-OPS writes GMT and local times alike: give `zone` as 'UTC' for `gmt`, as "
                "an offset such as '-05:00' for `lst`, or as a place for `lst_ldt`"
            )
        order = self._order(headings, options.get("day_first"))
        times = parse_times(
            stamps,
            stations=stations,
            unit=unit,
            stated=stated,
            zone=options.get("zone"),
            order=order,
            decimal=decimal,
        ).to_frame("time")
        zones = [stated] if stated else [] if unit else own_zones(stamps)
        is_local = not all(map(is_utc, zones)) if zones else None

        span = options.get("mean_over")
        if "mean_over" in self:
            own = self["mean_over"][rows]
            if span is not None and (other := durations(own) != durations(span)).any():
                refuse(own, other, f"is not the `mean_over` that was given, {span}")
            span = own
        if span is None and not unit and are_dates(stamps):
            span = "1 day"
        return times if span is None else times.assign(mean_over=durations(span)), is_local

    def _order(self, headings: list[Heading], day_first: bool | None) -> str:
        orders = {order for h in headings for order in orders_in(h.text)} or {*self.stated.orders}
        if day_first is not None and orders != {"ymd"}:
            orders.add("dmy" if day_first else "mdy")
        if len(orders) > 1:
            raise InputError(
                "it states another order of day and month than "
                + ("its other notes do" if day_first is None else "`day_first` gives")
            )
        return next(iter(orders), "")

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
            zones = self["zone"][rows].astype(object).fillna("").astype(str)
            if (is_bare := zones.str.match(r"[1-9]|0.")).any():
                refuse(zones, is_bare, "is no clear zone: write its offset as `+01:00`")
            pieces.append(zones.replace("0", "Z"))
        return reduce(lambda a, b: (a.astype(str) + " " + b.astype(str)).rename(a.name), pieces)


def _count_of(unit: str) -> bool:
    return unit.partition(" since ")[0].lower() in SECONDS
