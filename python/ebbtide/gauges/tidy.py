"""From a table's columns to one row for each reading, in metres and UTC."""

import os
import re
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.columns import TIME_ROLES, Heading, listed, renamed, slug, under_headings
from ebbtide.gauges.sheet import decimal_mark, numbers, read_sheet, refuse
from ebbtide.gauges.table import KEYS, Table, TableOptions
from ebbtide.gauges.times import parse_times
from ebbtide.units import METRES, SECONDS

PLACES = ["lat", "lon", "y", "x"]
NOT_QUANTITIES = {*KEYS, *TIME_ROLES, "zone", "units"}
# Archives write these for a gap. They count as one only far from a station's other values.
SENTINELS = r"9{2,}(\.9*)?|3276[78]\.?|8{3,}\.?|214748364[78]\.?"
HUGE = 1e19


def is_table(given: Any) -> bool:
    return isinstance(given, str | os.PathLike | pd.DataFrame)


@contextmanager
def naming(table: Table) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        name = "the table" if isinstance(table, pd.DataFrame) else os.fspath(table)
        raise InputError(f"{name}: {error}") from error.__cause__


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
        return given or decimal_mark([*places, *quantities], self.separator)


def tidied(table: Table, options: TableOptions) -> pd.DataFrame:
    stations = _stations(options)
    with naming(table):
        columns = Columns(table, options)
        if not TIME_ROLES & columns.known.keys():
            raise InputError(
                f"none of {listed(columns.texts)} is a time: name one `time` with `columns`"
            )
        own_name = "gauge" if isinstance(table, pd.DataFrame) else Path(table).stem
        own_name = options.get("station") or columns.notes.get("location") or own_name
        series = _series(columns, stations, own_name)
        decimal = columns.decimal(options.get("decimal"), [column for *_, column in series])

        parts: dict[Any, pd.DataFrame] = {}
        for station, quantity, unit, column in series:
            part = parts.setdefault(station, columns.positions(decimal))
            if "station" not in part:
                part.insert(0, "station", station or _names(columns, part, own_name))
            values = _without_sentinels(numbers(column, decimal), part["station"], options)
            if quantity == "eta":
                values = _in_metres(values, part["station"], unit, columns, options)
            part[quantity] = values
        quantities = list(dict.fromkeys(quantity for _, quantity, _, _ in series))
        is_read = (
            pd.concat([part[quantities] for part in parts.values()], axis=1).notna().any(axis=1)
        )
        if not is_read.any():
            raise InputError("it has no readings, only gaps")
        first = next(iter(parts.values()))
        times = _times(columns, is_read, first["station"], decimal, options)
        readings = pd.concat([part[is_read].assign(time=times) for part in parts.values()])
        readings = readings.dropna(subset=quantities, how="all")
        return _located(readings, columns, stations, options)


def _stations(options: TableOptions) -> pd.DataFrame | None:
    table = options.get("stations")
    if table is None:
        return None
    with naming(table):
        columns = Columns(table, {})
        positions = columns.positions(columns.decimal(options.get("decimal"), []))
        if "station" not in columns or positions.empty:
            raise InputError(f"it must have `station`, `lat` and `lon`: {listed(columns.texts)}")
        return _one_position_each(positions.assign(station=columns["station"].astype(str)))


def _series(
    columns: Columns, stations: pd.DataFrame | None, own_name: str
) -> list[tuple[Any, ...]]:
    """The columns of values: each with its one station or none, its quantity and its unit."""
    known = [
        (None, role, heading.unit, column)
        for role, (heading, column) in columns.known.items()
        if role not in NOT_QUANTITIES
    ]
    by_slug = {slug(name): name for name in ([] if stations is None else stations.index)}
    wide = [
        (by_slug.get(heading.name, heading.name), "eta", heading.unit, column)
        for heading, column in columns.unknown
    ]
    if known:
        return known
    if "station" not in columns and by_slug.keys() & {h.name for h, _ in columns.unknown}:
        return wide
    others = [
        (None, heading.name, heading.unit, column)
        for heading, column in columns.unknown
        if column.astype(str).str.match(r"[-+\u2212]?[.,]?\d").any()
    ]
    if not others:
        raise InputError(f"none of {listed(columns.texts)} holds readings")
    return others


def _names(columns: Columns, positions: pd.DataFrame, own_name: str) -> Any:
    if "station" in columns:
        # A spreadsheet may name a station only in the first of its rows.
        names = columns["station"].astype("string").replace("", None).ffill()
        if names.isna().any():
            refuse(columns["station"], names.isna(), "names no station")
        return names.astype(str).str.replace(r"\s+", " ", regex=True)
    if positions.size and len(positions.dropna().drop_duplicates()) > 1:
        return positions.ffill().astype(str).agg(", ".join, axis=1)
    return own_name


def _without_sentinels(values: "pd.Series", stations: "pd.Series", options: TableOptions) -> Any:
    missing: Any = options.get("missing")
    values = values.mask(values.isin(np.ravel([] if missing is None else missing)))
    values = values.mask(values.abs() >= HUGE)
    large = np.unique(values[values.abs() >= 9])
    spelt = (np.format_float_positional(abs(x)) for x in large)
    suspect = values.isin(large[[bool(re.fullmatch(SENTINELS, text)) for text in spelt]])
    others = values.mask(suspect).groupby(stations)
    low, high = others.transform("min"), others.transform("max")
    reach = np.maximum(high - low, values.abs() / 2)
    return values.mask(suspect & ~values.between(low - reach, high + reach))


def _in_metres(
    levels: "pd.Series", stations: "pd.Series", unit: str, columns: Columns, options: TableOptions
) -> "pd.Series":
    """The unit may come with its datum, as in `ft above MLLW`."""

    def metres(text: Any) -> float | None:
        return METRES.get(slug(text).partition("_")[0])

    noted = columns.notes.get("units") or columns.notes.get("unit")
    given, stated = options.get("units"), unit or (noted if metres(noted) else "")
    if given and metres(stated) not in (None, metres(given)):
        raise InputError(f"its levels are in `{stated}`, but `units` is `{given}`")
    factor: Any = metres(given or stated or "m")
    if "units" in columns and not given:
        factor = columns["units"].map(metres).astype(float)
        if (unknown := factor.isna() & levels.notna()).any():
            refuse(columns["units"], unknown, "is not m, cm, mm or ft")
    if factor is None:
        raise InputError(
            f"`{given or stated}` is no unit of length: give `units` as m, cm, mm or ft"
        )

    datum = options.get("datum") or 0.0
    if datum == "mean":
        levels = levels * factor
        return levels - levels.groupby(stations).transform("mean")
    if isinstance(datum, str) or not np.isfinite(datum):
        raise InputError(f"`datum` is `{datum}`, but must be a number or 'mean'")
    return (levels - datum) * factor


def _times(
    columns: Columns, rows: Any, stations: "pd.Series", decimal: str, options: TableOptions
) -> "pd.Series":
    def text(role: str) -> Any:
        whole = columns[role][rows].astype(str).str.removesuffix(".0")
        return whole.str.zfill(2) if role in ("minute", "second") else whole

    clock = [text(role) for role in ("hour", "minute", "second") if role in columns]
    clock = [clock[0].str.cat(clock[1:], sep=":")] if len(clock) > 1 else clock
    if {"year", "month", "day"} <= columns.known.keys():
        pieces = [text("year").str.cat([text("month"), text("day")], sep="-")]
    elif "date" in columns:
        dates = columns["date"][rows]
        has_clock = "time" in columns or clock
        pieces = [dates.astype(str).str.removesuffix(" 00:00:00") if has_clock else dates]
    elif "time" in columns:
        pieces, clock = [], []
    else:
        raise InputError(
            f"its times need a date, or a year, month and day: {listed(columns.texts)}"
        )
    pieces += [columns["time"][rows]] if "time" in columns else clock
    pieces += [columns["zone"][rows].fillna("")] if "zone" in columns else []
    stamps = pieces[0]
    for piece in pieces[1:]:
        stamps = (stamps.astype(str) + " " + piece.astype(str)).str.strip().rename(pieces[0].name)

    # A heading may hold a count's unit, a zone, or only a pattern such as `yyyy-mm-dd`.
    units = [columns.unit(role) for role in ("time", "date") if role in columns]
    unit = next((unit for unit in units if unit.partition(" since ")[0].lower() in SECONDS), "")
    pattern = " ".join(units).lower()
    zones = [
        re.sub(r"(?i)\b(?:[ymdhs]{2,}|iso ?8601)\b[-/.:, ]*", "", text).strip()
        for text in units
        if text != unit
    ]
    stated = next(filter(None, [*zones, *map(columns.notes.get, ["timezone", "time_zone"])]), None)
    day_first = options.get("day_first")
    if day_first is None and (order := re.search(r"\b(dd\Wmm|mm\Wdd)\Wyy", pattern)):
        day_first = order[1].startswith("d")
    zone = options.get("zone") or stated
    return parse_times(
        stamps, stations=stations, unit=unit, zone=zone, day_first=day_first, decimal=decimal
    )


def _located(
    readings: pd.DataFrame, columns: Columns, stations: pd.DataFrame | None, options: TableOptions
) -> pd.DataFrame:
    position = options.get("position")
    # The NOOS format has its station's longitude first.
    noted = re.fullmatch(
        r"\(\s*(-?[\d.]+)\s*,\s*(-?[\d.]+)\s*\)", columns.notes.get("position", "")
    )
    if position is not None:
        if readings["station"].nunique() > 1:
            raise InputError("it has several stations, so one `position` cannot serve")
        if np.shape(position) != (2,) or not (abs(position[0]) <= 90 and abs(position[1]) <= 360):
            raise InputError(f"`position` is {position}, but must be a latitude and a longitude")
    elif stations is not None:
        kept = readings.drop(columns=PLACES, errors="ignore")
        return kept.join(stations, on="station")
    elif noted and "lat" not in readings:
        position = float(noted[2]), float(noted[1])
    if position is None:
        return readings
    kept = readings.drop(columns=PLACES, errors="ignore")
    return kept.assign(lat=float(position[0]), lon=float(position[1]))


def _one_position_each(rows: pd.DataFrame) -> pd.DataFrame:
    places = [name for name in PLACES if name in rows]
    if len(places) > 2:
        raise InputError("some gauges have `lat` and `lon`, and others `y` and `x`")
    positions = rows[["station", *places]].dropna().drop_duplicates()
    same = positions.assign(lon=(positions["lon"] % 360).round(9)) if "lon" in places else positions
    positions = positions[~same.duplicated().to_numpy()]
    for name in positions["station"][positions["station"].duplicated()]:
        one, other = positions[positions["station"] == name][places].to_numpy().tolist()[:2]
        raise InputError(f"gauge `{name}` has two positions, {one} and {other}: name them apart")
    return positions.set_index("station")


def joined(tables: list[pd.DataFrame]) -> pd.DataFrame:
    """Overlapping tables are ordinary, so a reading that is repeated counts once."""
    if not tables:
        raise InputError("no table of gauges was given")
    if len({table["time"].dtype.kind for table in tables}) > 1:
        raise InputError("some tables have dates, and others only the time since the start")
    rows = pd.concat(tables, ignore_index=True)
    quantities = [name for name in rows if name not in KEYS]
    groups = rows.groupby(["station", "time"])[quantities]
    low, high = groups.min(), groups.max()
    for station, time in low.index[(low < high).any(axis=1)]:
        raise InputError(f"gauge `{station}` has two different readings for {time}")
    readings = low.reset_index().join(_one_position_each(rows), on="station")
    order = pd.Index(rows["station"].unique()).get_indexer(readings["station"])
    readings = readings.iloc[np.argsort(order, kind="stable")].reset_index(drop=True)
    return readings[[name for name in KEYS if name in readings] + quantities]
