"""From a table's columns to one row for each reading, in metres and UTC."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.units import METRES
from ebbtide.gauges.columns import PLACES, Columns
from ebbtide.gauges.headings import TIME_ROLES, listed, slug
from ebbtide.gauges.sheet import numbers, refuse
from ebbtide.gauges.table import KEYS, Table, TableOptions

NOT_QUANTITIES = {*KEYS, *TIME_ROLES, "zone", "units"}
# Archives write these for a gap. They count as one only far from a station's other values.
SENTINELS = r"9{2,}(\.9*)?|3276[78]\.?|8{3,}\.?|214748364[78]\.?"
HUGE = 1e19
# No sea's level ranges over so many metres: the greatest tides have 16.
WIDEST_RANGE = 30


def is_table(given: Any) -> bool:
    return isinstance(given, str | os.PathLike | pd.DataFrame)


@contextmanager
def naming(table: Table) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        name = "the table" if isinstance(table, pd.DataFrame) else os.fspath(table)
        raise InputError(f"{name}: {error}") from error.__cause__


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
        times = columns.times(is_read, first["station"], decimal, options)
        readings = pd.concat([part[is_read].join(times) for part in parts.values()])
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
    elif not (given or stated):
        ranges = levels.groupby(stations).agg(["min", "max"])
        for name, low, high in ranges[ranges["max"] - ranges["min"] > WIDEST_RANGE].itertuples():
            raise InputError(
                f"it states no unit, and the levels of `{name}` go from {low:g} to {high:g}, "
                "which is no sea's in metres: give `units` as m, cm, mm or ft, or `missing` if "
                "one of these stands for a gap"
            )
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
    converted = (levels - datum) * factor
    # Rounding makes 2014 mm the very number that 2.014 m is.
    return converted.where(converted == levels, converted.round(12))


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
    places = _one_position_each(rows)
    if "mean_over" in rows:
        spans = rows["mean_over"].fillna(pd.Timedelta(0)).groupby(rows["station"])
        for station in spans.nunique().loc[lambda kinds: kinds > 1].index:
            raise InputError(f"gauge `{station}` has means beside other readings: name them apart")
        places = places.join(spans.first(), how="outer")
    groups = rows.groupby(["station", "time"])[quantities]
    low, high = groups.min(), groups.max()
    for station, time in low.index[(low < high).any(axis=1)]:
        raise InputError(f"gauge `{station}` has two different readings for {time}")
    readings = low.reset_index().join(places, on="station")
    order = pd.Index(rows["station"].unique()).get_indexer(readings["station"])
    readings = readings.iloc[np.argsort(order, kind="stable")].reset_index(drop=True)
    return readings[[name for name in KEYS if name in readings] + quantities]
