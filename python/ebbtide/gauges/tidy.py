"""From a table's columns to one row for each reading, in metres and UTC."""

import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.columns import EITHER, INSTRUMENTS, Column, Columns, columns_of
from ebbtide.gauges.doubts import Doubt, doubts_of_the_vertical
from ebbtide.gauges.flags import passes
from ebbtide.gauges.gaps import (
    WIDEST_RANGE,
    check_apart,
    check_nulls,
    without_marks,
    without_stated,
)
from ebbtide.gauges.headings import TIME_ROLES, Heading, in_brackets, listed, slug
from ebbtide.gauges.quantities import check_are_levels
from ebbtide.gauges.records import Stations, Tidied, distinct_positions, one_each
from ebbtide.gauges.sheet import NUMBER, refuse
from ebbtide.gauges.stamps import times_of
from ebbtide.gauges.table import KEYS, SIGMA, Table, TableOptions
from ebbtide.gauges.unread import distinct, may_be_depths
from ebbtide.gauges.values import (
    check_metres,
    check_salinity,
    has_thousands,
    in_metres,
    unit_of_levels,
    unit_of_sigma,
)
from ebbtide.gauges.words import LENGTHS, says

NOT_QUANTITIES = {*KEYS, *TIME_ROLES, "zone", "units", "datum"}
#: Columns that are named like standard errors or flags, but are a density or an agency's codes.
NOT_COMPANIONS = r"^sigma (t|theta|[0-4])$|^(agency|site|station|state|county|parm|parameter) cd$"
#: No water has so much more salt than the rest of its record.
WIDEST_SALINITY = 100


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


def tidied(
    table: Table, stations: Stations | None, options: TableOptions, with_gaps: bool
) -> list[Tidied]:
    file_name = "gauge" if isinstance(table, pd.DataFrame) else Path(table).stem
    with naming(table):
        tables = columns_of(table, options, () if stations is None else stations.rows.index)
        found = [_tidied(each, file_name, stations, options, with_gaps) for each in tables]
        if not any(found):
            raise InputError("it has no readings, only gaps and values that are flagged as bad")
        return list(filter(None, found))


def _tidied(
    columns: Columns,
    file_name: str,
    stations: Stations | None,
    options: TableOptions,
    with_gaps: bool,
) -> Tidied | None:
    if not TIME_ROLES & columns.known.keys():
        raise InputError(
            f"none of {listed(columns.texts)} is a time: name one `time` with `columns`"
        )
    name = options.get("station") or columns.stated.constants.get("station")
    all_series = _series(columns, stations)
    if not all_series[0].heading.is_chosen and (all_series[0].station or columns.is_unheaded):
        remedy = (
            "give it a column `station`, and one that is headed with their quantity"
            if all_series[0].station
            else "name its columns with `columns`, such as time and salt"
        )
        check_are_levels(columns.stated.lines, file_name, remedy)
    columns.check_unread([series.heading for series in all_series])
    columns.stated.doubts += stations.doubts if stations else []
    columns.stated.doubts += _doubts_of_labels(all_series, columns)
    decimal, missing = options.get("decimal"), options.get("missing")

    parts: dict[Any, pd.DataFrame] = {}
    units, has_unit, had_values = set(), True, False
    for series in all_series:
        part = parts.setdefault(series.station, columns.positions(decimal))
        if "station" not in part:
            part.insert(0, "station", series.station or _names(columns, part, name or file_name))
        thousands = series.quantity == "eta" and has_thousands(series.heading, columns, options)
        thousands = thousands if series.quantity in ("eta", "salt") else None
        values = columns.numbers(series.cells, decimal, thousands)
        values = without_stated(values, columns.stated, missing)
        # Marks that are plainly gaps need no flag, and those that are flagged need no `missing`.
        values = without_marks(series.cells, values, part["station"], ())
        had_values |= bool(values.notna().any())
        values = _sound_values(series, values, part["station"], columns, options)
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
            check_apart(series.cells, values, part["station"], WIDEST_RANGE)
            values = 0 - values if options.get("positive") == "down" else values
        elif series.quantity == "salt":
            check_salinity(series.heading)
            check_apart(series.cells, values, part["station"], WIDEST_SALINITY)
        part[series.quantity] = values
        for heading, cells in _companions(series, all_series, columns, "sigma"):
            if series.quantity + SIGMA in part:
                raise InputError(f"`{series.cells.name}` has two columns of standard errors")
            sigma = without_stated(columns.numbers(cells, decimal, False), columns.stated, missing)
            sigma = without_marks(cells, sigma.where(values.notna()), part["station"], ())
            sigma = _positive(cells, sigma)
            if factor is not None:
                sigma = in_metres(sigma, _unit_of_sigma(heading, columns, factor))
            elif series.quantity == "salt":
                check_salinity(heading)
            part[series.quantity + SIGMA] = sigma

    quantities = list(dict.fromkeys(series.quantity for series in all_series))
    is_read = pd.concat([part[quantities] for part in parts.values()], axis=1).notna().any(axis=1)
    first = next(iter(parts.values()))
    if with_gaps and is_read.empty:
        rows = first.assign(time=pd.to_timedelta([]))
        return Tidied(rows, True, frozenset(), True, None, "", columns.map_unit(), False)
    # A `good` that keeps none of the values may be a slip.
    is_read |= with_gaps and (is_read.any() or not had_values or options.get("good") is None)
    if not is_read.any():
        return None
    read = [series.heading for series in all_series]
    if not options.get("station"):
        columns.check_stations(first["station"], read + [h for h, _ in columns.known.values()])
    times, is_local = times_of(columns, is_read, first["station"], options)
    _check_doubts(columns, quantities, stations, options)
    rows = pd.concat([part[is_read].join(times) for part in parts.values()])
    rows = rows if with_gaps else rows.dropna(subset=quantities, how="all")
    is_named = bool(name or "station" in columns or all_series[0].station)
    is_named |= stations is not None and file_name in stations.rows.index
    datum = columns.datum(is_read, first["station"], options.get("datum"))
    may_fall = bool(columns.stated.doubts_of("positive"))
    return Tidied(
        rows, is_named, frozenset(units), has_unit, is_local, datum, columns.map_unit(), may_fall
    )


def _doubts_of_labels(all_series: list[Series], columns: Columns) -> list[Doubt]:
    """A heading speaks only of its own column, and a station's name of none."""
    found = []
    for series in all_series:
        text = series.heading.unit if series.station else series.heading.text
        kind = "positive" if series.quantity == "eta" else "depths"
        is_named = series.quantity in ("eta", "salt")
        found += [x for x in doubts_of_the_vertical(text) if is_named and x.kind == kind]
    for heading, cells in (columns.known[role] for role in ("units", "datum") if role in columns):
        found += [
            x for text in [heading.text, *distinct(cells)] for x in doubts_of_the_vertical(text)
        ]
    return found


def _check_doubts(
    columns: Columns, quantities: list[str], stations: Stations | None, options: TableOptions
) -> None:
    """Those of its zone, its means and its unit are settled where these are read."""
    has_flags = any(heading.role == "flag" for heading, _ in columns.companions)
    is_settled = {
        "datum": options.get("datum") is not None
        or columns.known.keys() & {"eta", "salt"} == {"salt"},
        "positive": options.get("positive") is not None or "eta" not in quantities,
        "depths": options.get("depths") is not None or quantities == ["eta"],
        "missing": options.get("missing") is not None or has_flags,
        "position": options.get("position") is not None or stations is not None,
    }
    for doubt in columns.stated.doubts:
        if not is_settled.get(doubt.kind, True):
            doubt.refuse()


def _sound_values(
    series: Series,
    values: "pd.Series",
    stations: "pd.Series",
    columns: Columns,
    options: TableOptions,
) -> "pd.Series":
    missing = options.get("missing")
    flags = _companions(series, [], columns, "flag") + _companions(series, [], columns, "remark")
    for heading, cells in flags:
        _require_subject(heading, columns, options.get("good"))
        kept = passes(heading, cells[values.notna()], columns.stated.legend, options.get("good"))
        values = values.where(kept.reindex(values.index, fill_value=False))
    check_nulls(values, columns.stated, missing)
    return without_marks(series.cells, values, stations, missing)


def _require_subject(flag: Heading, columns: Columns, good: Any) -> None:
    """Beside several quantities, `PSAL_QC` may be about `salinity` alone."""
    is_chosen = isinstance(good, Mapping) and slug(flag.text) in map(slug, good)
    is_settled = flag.role != "flag" or flag.verdict or flag.is_chosen or is_chosen
    is_of_all = flag.subject in ("", EITHER) or says(f"^({INSTRUMENTS})$", flag.subject)
    if not (is_settled or is_of_all or columns.subject_of(flag)) and columns.quantities()[1:]:
        raise InputError(
            f"it is unclear what the column `{flag.text}` is the flag of: with `columns`, name it "
            "after its column, as `salt_qc`, or `flag` if it is about whole rows, or `ignore`"
        )


def _companions(series: Series, among: list[Series], columns: Columns, role: str) -> list[Column]:
    """The flags or standard errors of a series. One that names no column is about all of them."""
    found = []
    for heading, cells in columns.companions:
        if heading.role != role:
            continue
        subject = columns.subject_of(heading)
        if subject is None and says(NOT_COMPANIONS, heading.name) and not heading.is_chosen:
            continue
        is_of_all = not heading.subject or says(f"^({INSTRUMENTS})$", heading.subject)
        if subject is None and role == "sigma" and not is_of_all:
            raise InputError(
                f"it is unclear what the column `{cells.name}` is the standard error of: name it "
                f"`{series.quantity}{SIGMA}`, say, or `ignore`, with `columns`"
            )
        if subject is None and len({other.quantity for other in among}) > 1:
            raise InputError(
                f"the column `{cells.name}` could be the standard error of any quantity: name it "
                f"`{among[0].quantity}{SIGMA}`, say, with `columns`"
            )
        if subject in (None, series.heading):
            found.append((heading, cells))
    return found


def _unit_of_sigma(heading: Heading, columns: Columns, of_levels: Any) -> Any:
    own = unit_of_sigma(heading)
    for unit, line in [] if own else columns.stated.sigma_units:
        if (pd.Series(of_levels).dropna() != LENGTHS[unit]).any():
            raise InputError(
                f"it says `{line}`, which may be the unit of `{heading.text}`: name that column "
                f"`sigma ({unit})`, say, with `columns`"
            )
    return own or of_levels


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
        decimal = options.get("decimal")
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
            sigma = without_stated(columns.numbers(cells, decimal, False), columns.stated, None)
            sigma = _positive(cells, sigma)
            if quantity.role == "eta":
                is_bare |= unit_of_sigma(heading) is None
                sigma = in_metres(sigma, unit_of_sigma(heading) or 1.0)
            each = pd.DataFrame({"station": names, (quantity.role or quantity.name) + SIGMA: sigma})
            each = each.dropna().drop_duplicates().set_index("station")
            found = found.join(one_each(each, "standard errors", "keep one"), how="outer")
        if found.index.str.casefold().has_duplicates:
            raise InputError("it has names that differ only in their case")
        return Stations(found, is_bare, columns.map_unit(), _unapplied(columns))


def _unapplied(stations: Columns) -> list[Doubt]:
    """A table of stations gives no zone, unit or datum to their readings."""
    found = []
    for heading, cells in [*stations.known.values(), *stations.unknown]:
        text, some = f"{heading.text}` among the `stations", distinct(cells)
        is_height = any(NUMBER.match(cell) and cell.strip("-+0.,") for cell in some)
        if is_height and says("datum|offset|zero", heading.name) and heading.role != "zone":
            found.append(Doubt(text, "datum"))
        elif may_be_depths(heading, some):
            found.append(Doubt(text, "depths"))
        elif heading.role in ("zone", "units") and {*some} - {"UTC", "GMT", "0", "m"}:
            found.append(Doubt(text, heading.role, is_weak=True))
    return found


def _series(columns: Columns, stations: Stations | None) -> list[Series]:
    known = [
        Series(None, role, *column)
        for role, column in columns.known.items()
        if role not in NOT_QUANTITIES
    ]
    if known:
        return known
    names = [] if stations is None else [*stations.rows.index]
    named = [(h, x) for h, x in columns.unknown if h.name and not h.name.startswith("unnamed_")]
    if "station" not in columns and {*map(slug, names)} & {h.name for h, _ in columns.unknown}:
        return [Series(_station_of(h, named, names), "eta", h, x) for h, x in named]
    others = [
        Series(None, heading.name, heading, column)
        for heading, column in named
        if column.astype(str).str.match(r"[-+\u2212]?[.,]?\d").any()
    ]
    if not others:
        raise InputError(f"none of {listed(columns.texts)} holds readings")
    return others


def _station_of(heading: Heading, columns: list[Any], names: list[Any]) -> Any:
    """Names such as `km -2` and `km 2` are told apart only as they are written."""
    alike = [name for name in names if slug(name) == heading.name]
    written = [in_brackets(h)[0].strip() for h, _ in columns if h.name == heading.name]
    if len(alike) < 2 and len(written) < 2:
        return alike[0] if alike else heading.name
    own = in_brackets(heading)[0].strip()
    if own not in alike or written.count(own) > 1:
        raise InputError(
            f"it is unclear which gauge `{heading.text}` is: give each gauge one column, with its "
            "name just as `stations` has it"
        )
    return own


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
