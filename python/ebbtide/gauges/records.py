"""From the readings of several tables to one record for each station."""

from typing import Any, NamedTuple

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.doubts import Doubt
from ebbtide.gauges.table import KEYS, PLACES, SIGMA, TableOptions

# Positions are the same if they differ by no more than rounding: about 100 m, in degrees.
ROUNDING = 1e-3


class Tidied(NamedTuple):
    """One table's readings in metres and UTC, and what that rested on."""

    rows: pd.DataFrame
    #: Whether it names its stations. If not, they are known by their positions.
    is_named: bool
    #: The units of its levels in metres, and whether it or an option states them.
    units: frozenset[float]
    has_unit: bool
    #: Whether its times are stated to be in a zone other than UTC, if any zone is stated.
    is_local: bool | None
    datum: str
    #: What its `y` and `x` count: a length, `cells`, or nothing stated.
    map_unit: str
    #: Whether it has a word by which its levels may count downwards.
    may_fall: bool


class Stations(NamedTuple):
    """A table of stations by name, with their positions and standard errors."""

    rows: pd.DataFrame
    #: Whether the standard errors of levels were given with no unit.
    has_bare_sigma: bool
    map_unit: str
    #: Its columns that are not applied to the readings, but may be meant to be.
    doubts: list[Doubt]


def key(names: Any) -> Any:
    return pd.Series(names, dtype=object).astype(str).str.casefold().to_numpy()


def joined(tables: list[Tidied], stations: Stations | None, options: TableOptions) -> pd.DataFrame:
    """Overlapping tables are ordinary, so a reading that is repeated counts once."""
    if not tables:
        raise InputError("no table of gauges was given")
    if not (filled := [table for table in tables if len(table.rows)]):
        return pd.concat([table.rows for table in tables])
    if len({table.rows["time"].dtype.kind for table in filled}) > 1:
        raise InputError("some tables have dates, and others only the time since the start")
    tables = filled
    if options.get("positive") == "down" and len({t.may_fall for t in tables if t.units}) > 1:
        raise InputError(
            "only some tables say that their levels may count downwards, so one `positive` cannot "
            "serve: read each kind with `eb.read_gauges`, and give a list of the results"
        )
    rows = pd.concat([t.rows.assign(_table=i) for i, t in enumerate(tables)], ignore_index=True)
    rows["station"] = rows["station"].groupby(key(rows["station"])).transform("first")
    if "mean_over" in rows:
        rows["mean_over"] = rows["mean_over"].fillna(pd.Timedelta(0))
    rows["_is_named"] = np.array([table.is_named for table in tables])[rows["_table"]]
    if options.get("position") is not None and rows["station"][rows["_is_named"]].nunique() > 1:
        raise InputError("there are several stations, so one `position` cannot serve")
    if options.get("position") is None:
        rows["station"] = _told_apart(rows)
    places = _places(rows, stations, options)
    listed = None if stations is None else _for_each(stations.rows, rows["station"])
    rows["station"] = _by_position(rows, places)
    for name, own in rows.groupby("station")["_table"]:
        _check_alike(name, [tables[i] for i in own.unique()], options)
    rows = rows.drop(columns=["_table", "_is_named"])
    if stations is not None and listed is not None:
        if stations.has_bare_sigma and any(table.units - {1.0} for table in tables):
            raise InputError("the `sigma` of the `stations` needs a unit, such as `sigma (cm)`")
        rows = _with_sigmas(rows, listed)

    if "mean_over" in rows:
        spans = nominal(rows["mean_over"]).groupby(rows["station"])
        for station in spans.nunique().loc[lambda kinds: kinds > 1].index:
            raise InputError(f"gauge `{station}` has means beside other readings: name them apart")
    quantities = [name for name in rows if name not in KEYS]
    groups = rows.groupby(["station", "time"])[quantities]
    low, high = groups.min(), groups.max()
    for station, time in low.index[(low < high).any(axis=1)]:
        raise InputError(f"gauge `{station}` has two different readings for {time}")
    if "mean_over" in rows:
        low["mean_over"] = rows.groupby(["station", "time"])["mean_over"].first()
    readings = low.reset_index().join(places, on="station")
    order = pd.Index(rows["station"].unique()).get_indexer(readings["station"])
    readings = readings.iloc[np.argsort(order, kind="stable")].reset_index(drop=True)
    if options.get("datum") == "mean" and "eta" in readings:
        counts = readings["eta"].groupby(readings["station"]).count()
        if 2 * (counts == 1).sum() > counts.sum():
            raise InputError(
                f"gauge `{(counts == 1).idxmax()}` has one level, like most others, so `datum` "
                "'mean' leaves only zeros. Is the right column the `station`?"
            )
        readings["eta"] -= readings["eta"].groupby(readings["station"]).transform("mean")
    elif options.get("datum") and len({unit for table in tables for unit in table.units}) > 1:
        raise InputError("the levels have different units, so it is unclear which `datum` is in")
    readings = readings[[name for name in KEYS if name in readings] + quantities]
    if units := sorted({table.map_unit for table in [*tables, stations] if table} - {""}):
        readings.attrs["map_units"] = units
    return readings


def nominal(spans: "pd.Series") -> "pd.Series":
    """A day is one day, though it have 23 or 25 hours as the clocks change."""
    days = spans.dt.round("D")
    return spans.mask((days > pd.Timedelta(0)) & ((spans - days).abs() <= pd.Timedelta("1h")), days)


def _for_each(by_name: pd.DataFrame, names: "pd.Series") -> pd.DataFrame:
    return by_name.set_axis(key(by_name.index)).reindex(key(names)).set_axis(names.index)


def distinct_positions(rows: pd.DataFrame) -> pd.DataFrame:
    places = [name for name in PLACES if name in rows]
    if len(places) > 2:
        raise InputError("some gauges have `lat` and `lon`, and others `y` and `x`")
    positions = rows[["station", *places]].dropna().drop_duplicates()
    same = positions.assign(lon=(positions["lon"] % 360).round(9)) if "lon" in places else positions
    return positions[~same.duplicated().to_numpy()].set_index("station")


def one_each(facts: pd.DataFrame, what: str, advice: str) -> pd.DataFrame:
    for name in facts.index[facts.index.duplicated()]:
        one, other = facts.loc[name].to_numpy().tolist()[:2]
        raise InputError(f"gauge `{name}` has two {what}, {one} and {other}: {advice}")
    return facts


def _places(rows: pd.DataFrame, stations: Stations | None, options: TableOptions) -> pd.DataFrame:
    """An option gives a position that the tables lack, or chooses among those that they state."""
    stated, names = distinct_positions(rows), pd.Series(rows["station"].unique())
    given, position = pd.DataFrame(), options.get("position")
    if position is not None:
        if np.shape(position) != (2,) or not (abs(position[0]) <= 90 and abs(position[1]) <= 360):
            raise InputError(f"`position` is {position}, but must be a latitude and a longitude")
        given = pd.DataFrame({"lat": float(position[0]), "lon": float(position[1])}, names)
    elif stations is not None:
        given = _for_each(stations.rows.filter(PLACES), names).set_axis(names).dropna()
    if not given.empty:
        stated = stated if list(stated) == list(given) else given.iloc[:0]
        for name in given.index.intersection(stated.index):
            apart = stated.loc[[name]] - given.loc[name]
            if "lon" in apart:
                apart["lon"] = (apart["lon"] + 180) % 360 - 180
            if apart.abs().max(axis=1).min() > ROUNDING:
                raise InputError(
                    f"gauge `{name}` is at {stated.loc[[name]].iloc[0].tolist()} by its table, but "
                    f"{'`stations`' if position is None else '`position`'} puts it at "
                    f"{given.loc[name].tolist()}: leave out the one that is wrong"
                )
        stated = pd.concat([given, stated.drop(given.index, errors="ignore")])
    return one_each(
        stated, "positions", "name them apart, or choose one with `position` or `stations`"
    )


def _told_apart(rows: pd.DataFrame) -> "pd.Series":
    """Tables that name no station may have one file name, or none, and be of different places.
    Those are named by their positions."""
    names, stated = rows["station"].copy(), distinct_positions(rows[~rows["_is_named"]])
    for name in stated.index[stated.index.duplicated()].unique():
        apart = stated.loc[name] - stated.loc[name].iloc[0]
        if "lon" in apart:
            apart["lon"] = (apart["lon"] + 180) % 360 - 180
        if apart.abs().max(axis=None) > ROUNDING:
            own = rows[(rows["station"] == name) & ~rows["_is_named"]]
            places = own.groupby("_table")[list(stated)].transform("first").dropna()
            names[places.index] = places.astype(str).agg(", ".join, axis=1)
    return names


def _by_position(rows: pd.DataFrame, places: pd.DataFrame) -> "pd.Series":
    """A table that names no station continues the record of its kind at the same position."""
    firsts = rows.sort_values("_is_named", ascending=False, kind="stable")
    firsts = firsts.drop_duplicates("station").filter(["station", "_is_named", "mean_over"])
    firsts = firsts.join(places, on="station", how="inner")
    if places.empty or firsts.empty:
        return rows["station"]
    if "mean_over" in firsts:
        firsts["mean_over"] = nominal(firsts["mean_over"])
    if "lon" in firsts:
        firsts["lon"] = (firsts["lon"] % 360).round(9)
    alike = firsts.groupby(list(firsts.filter([*PLACES, "mean_over"])))["station"]
    new = alike.transform("first").set_axis(firsts["station"])[~firsts["_is_named"].to_numpy()]
    return rows["station"].replace({old: name for old, name in new.items() if old != name})


def _check_alike(name: str, tables: list[Tidied], options: TableOptions) -> None:
    """A default must not stand in for what another table of the same station contradicts."""
    levels = [table for table in tables if table.units]
    if any(not t.has_unit for t in levels) and any(t.units != {1.0} for t in levels):
        raise InputError(f"only some tables of gauge `{name}` state their unit: give `units`")
    if {None, True} <= {table.is_local for table in tables} and not options.get("zone"):
        raise InputError(f"only some tables of gauge `{name}` state their zone: give `zone`")
    datums = {table.datum.casefold(): table.datum for table in levels if table.datum}
    if len(datums) > 1:
        both = " and ".join(f"`{datum}`" for datum in datums.values())
        raise InputError(f"the levels of gauge `{name}` have the datums {both}: name them apart")


def _with_sigmas(rows: pd.DataFrame, listed: pd.DataFrame) -> pd.DataFrame:
    """A station's standard error serves the readings that have none of their own."""
    for name in listed.columns.difference(PLACES):
        if name.removesuffix(SIGMA) in rows:
            own = listed[name].where(rows[name.removesuffix(SIGMA)].notna())
            rows[name] = rows[name].fillna(own) if name in rows else own
    return rows
