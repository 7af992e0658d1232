"""From a table's columns to one row for each reading, in metres and UTC."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.columns import Column, Columns, columns_of
from ebbtide.gauges.flags import passes
from ebbtide.gauges.headings import TIME_ROLES, Heading, listed, slug
from ebbtide.gauges.records import Stations, Tidied, distinct_positions, one_each
from ebbtide.gauges.sheet import numbers, refuse
from ebbtide.gauges.table import KEYS, SIGMA, Table, TableOptions
from ebbtide.gauges.values import (
    check_metres,
    check_nulls,
    check_salinity,
    in_metres,
    unit_of_levels,
    unit_of_sigma,
    without_gaps,
)

NOT_QUANTITIES = {*KEYS, *TIME_ROLES, "zone", "units", "datum"}


class Series(NamedTuple):
    """A column of values, with its one station if it has one."""

    station: str | None
    quantity: str
    heading: Heading
    cells: "pd.Series"


def is_table(given: Any) -> bool:
    return isinstance(given, str | os.PathLike | pd.DataFrame)


@contextmanager
def naming(table: Table) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        name = "the table" if isinstance(table, pd.DataFrame) else os.fspath(table)
        raise InputError(f"{name}: {error}") from error.__cause__


def tidied(table: Table, stations: Stations | None, options: TableOptions) -> list[Tidied]:
    file_name = "gauge" if isinstance(table, pd.DataFrame) else Path(table).stem
    with naming(table):
        tables = columns_of(table, options, () if stations is None else stations.rows.index)
        found = [_tidied(each, file_name, stations, options) for each in tables]
        if not any(found):
            raise InputError("it has no readings, only gaps and values that are flagged as bad")
        return list(filter(None, found))


def _tidied(
    columns: Columns, file_name: str, stations: Stations | None, options: TableOptions
) -> Tidied | None:
    if not TIME_ROLES & columns.known.keys():
        raise InputError(
            f"none of {listed(columns.texts)} is a time: name one `time` with `columns`"
        )
    name = options.get("station") or columns.stated.constants.get("station")
    all_series = _series(columns, stations)
    columns.check_unread([series.heading for series in all_series])
    sigmas = [column for heading, column in columns.companions if heading.role == "sigma"]
    decimal = columns.decimal(options.get("decimal"), [s.cells for s in all_series] + sigmas)

    parts: dict[Any, pd.DataFrame] = {}
    units, has_unit = set(), True
    for series in all_series:
        part = parts.setdefault(series.station, columns.positions(decimal))
        if "station" not in part:
            part.insert(0, "station", series.station or _names(columns, part, name or file_name))
        values = _sound_values(series, part["station"], columns, decimal, options)
        factor = None
        if series.quantity == "eta":
            heading = series.heading
            if series.station:  # Its name may have a word that is a unit.
                heading = heading._replace(text=f"({heading.unit})")
            factor = unit_of_levels(heading, values, columns, options)
            if factor is None:
                check_metres(values, part["station"])
                factor, has_unit = 1.0, False
            units |= set(pd.Series(factor).dropna().unique())
            values = in_metres(values, factor, options.get("datum"))
        elif series.quantity == "salt":
            check_salinity(series.heading)
        part[series.quantity] = values
        for heading, cells in _companions(series, all_series, columns, "sigma"):
            if series.quantity + SIGMA in part:
                raise InputError(f"`{series.cells.name}` has two columns of standard errors")
            sigma = without_gaps(numbers(cells, decimal), part["station"], columns, options)
            sigma = _positive(cells, sigma.where(values.notna()))
            if factor is not None:
                sigma = in_metres(sigma, unit_of_sigma(heading) or factor)
            elif series.quantity == "salt":
                check_salinity(heading)
            part[series.quantity + SIGMA] = sigma

    quantities = list(dict.fromkeys(series.quantity for series in all_series))
    is_read = pd.concat([part[quantities] for part in parts.values()], axis=1).notna().any(axis=1)
    if not is_read.any():
        return None
    first = next(iter(parts.values()))
    times, is_local = columns.times(is_read, first["station"], decimal, options)
    rows = pd.concat([part[is_read].join(times) for part in parts.values()])
    rows = rows.dropna(subset=quantities, how="all")
    is_named = bool(name or "station" in columns or all_series[0].station)
    is_named |= stations is not None and file_name in stations.rows.index
    datum = columns.datum(is_read, first["station"])
    return Tidied(rows, is_named, frozenset(units), has_unit, is_local, datum, columns.map_unit())


def _sound_values(
    series: Series, stations: "pd.Series", columns: Columns, decimal: str, options: TableOptions
) -> "pd.Series":
    values = without_gaps(numbers(series.cells, decimal), stations, columns, options)
    flags = _companions(series, [], columns, "flag") + _companions(series, [], columns, "remark")
    for heading, cells in flags:
        kept = passes(heading, cells[values.notna()], columns.stated.legend, options.get("good"))
        values = values.where(kept.reindex(values.index, fill_value=False))
    check_nulls(values, columns, options)
    return values


def _companions(series: Series, among: list[Series], columns: Columns, role: str) -> list[Column]:
    """The flags or standard errors of a series. One that names no column is about all of them."""
    found = []
    for heading, cells in columns.companions:
        if heading.role != role:
            continue
        subject = columns.subject_of(heading)
        # Such as `sigma_t`, which is a density, and `agency_cd`.
        if subject is None and heading.subject and (role == "sigma" or heading.name[-3:] == "_cd"):
            continue
        if subject is None and len({other.quantity for other in among}) > 1:
            raise InputError(
                f"the column `{cells.name}` could be the standard error of any quantity: name it "
                f"`{among[0].quantity}{SIGMA}`, say, with `columns`"
            )
        if subject in (None, series.heading):
            found.append((heading, cells))
    return found


def _positive(cells: "pd.Series", sigma: "pd.Series") -> "pd.Series":
    if (sigma <= 0).any():
        why = "is no standard error, which is positive: name the column `ignore` with `columns`"
        refuse(cells, sigma <= 0, why)
    return sigma


def read_stations(options: TableOptions) -> Stations | None:
    table = options.get("stations")
    if table is None:
        return None
    with naming(table):
        columns, *_ = columns_of(table, {})
        sigmas = [column for column in columns.companions if column[0].role == "sigma"]
        decimal = columns.decimal(options.get("decimal"), [cells for _, cells in sigmas])
        rows = columns.positions(decimal)
        if "station" not in columns or (rows.empty and not sigmas):
            raise InputError(
                f"it must have `station`, and `lat` and `lon` or `sigma`: {listed(columns.texts)}"
            )
        names = _names(columns, rows, "")
        found = one_each(distinct_positions(rows.assign(station=names)), "positions", "keep one")
        is_bare = False
        for heading, cells in sigmas:
            quantity = Heading.of(heading.subject or "eta")
            sigma = _positive(
                cells, numbers(cells, decimal).mask(lambda x: x.isin(columns.stated.nulls))
            )
            if quantity.role == "eta":
                is_bare |= unit_of_sigma(heading) is None
                sigma = in_metres(sigma, unit_of_sigma(heading) or 1.0)
            each = pd.DataFrame({"station": names, (quantity.role or quantity.name) + SIGMA: sigma})
            each = each.dropna().drop_duplicates().set_index("station")
            found = found.join(one_each(each, "standard errors", "keep one"), how="outer")
        if found.index.str.casefold().has_duplicates:
            raise InputError("it has names that differ only in their case")
        return Stations(found, is_bare, columns.map_unit())


def _series(columns: Columns, stations: Stations | None) -> list[Series]:
    known = [
        Series(None, role, *column)
        for role, column in columns.known.items()
        if role not in NOT_QUANTITIES
    ]
    if known:
        return known
    by_slug = {slug(name): name for name in ([] if stations is None else stations.rows.index)}
    if "station" not in columns and by_slug.keys() & {h.name for h, _ in columns.unknown}:
        return [Series(by_slug.get(h.name, h.name), "eta", h, x) for h, x in columns.unknown]
    others = [
        Series(None, heading.name, heading, column)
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
