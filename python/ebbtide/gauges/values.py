"""From a column of readings to their values: in metres."""

import re
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.columns import Columns
from ebbtide.gauges.doubts import Doubt, cannot_obey, read_unit
from ebbtide.gauges.gaps import WIDEST_RANGE
from ebbtide.gauges.headings import Heading, in_brackets, listed, slug
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.table import TableOptions
from ebbtide.gauges.words import LENGTHS, SCALE, clauses, says, spaced, words

SALINITY = r"|psu|pss(_?78)?|ppth?|g_kg(_1)?|1e_3|0_001|1|practical\w*|parts_per_thousand"
NOT_SALINITY = r"mg|ppm|[mu] ?s cm|percent|pct|conductivity"
NOT_LENGTHS = r"[dm]? ?bar|[hk]? ?pa|psi|volts?|m ?v|counts?"


def check_salinity(heading: Heading) -> None:
    if not re.fullmatch(SALINITY, slug(re.split(r"[,;]", heading.unit)[0])) or heading.unit == "%":
        raise InputError(f"its salinity is in `{heading.unit}`, but must be in psu or g/kg")
    if says(NOT_SALINITY, in_brackets(heading)[0]) or re.search(SCALE, spaced(heading.text)):
        raise InputError(f"its salinity is `{heading.text}`, but must be in psu or g/kg")


def unit_of_sigma(heading: Heading) -> float | None:
    """The metres in the unit that its heading states, if it states one."""
    factor = _one_unit(read_unit(heading.text, is_name=True)[0])
    unit = re.sub(r"(?i)\b1[ -]?(sigma|sd|\u03c3)|\bstandard (error|deviation)", "", heading.unit)
    if heading.unit and not (factor and read_unit(unit)[1]):
        raise InputError(
            f"the standard errors in `{heading.text}` must be in m, cm, mm or ft, and no more: "
            "name the column `sigma (m)`, say, or `ignore`, with `columns`"
        )
    return factor


def _one_unit(units: list[str]) -> float | None:
    factors = {LENGTHS[unit] for unit in units}
    if len(factors) > 1:
        raise InputError(
            f"it states the units {listed(dict.fromkeys(units))}: take out what is not true of its "
            "levels"
        )
    return next(iter(factors), None)


def unit_of_levels(
    heading: Heading, levels: "pd.Series", columns: Columns, options: TableOptions
) -> Any:
    """In metres, for all rows or for each, unless neither the table nor an option states it."""
    given, stated = options.get("units"), columns.stated
    if given and given.lower() not in LENGTHS:
        raise InputError(f"`{given}` is no unit of length: give `units` as m, cm, mm or ft")
    asked = LENGTHS[given.lower()] if given else None
    units, doubts = _units_of(heading, asked)
    units += [unit for unit in stated.units if unit in LENGTHS]
    factor = _one_unit(units)
    if factor and asked and factor != asked:
        raise InputError(f"its levels are in `{units[0]}`, but `units` is `{given}`")
    for doubt in doubts + stated.doubts_of("units"):
        if doubt.is_weak and (factor or "units" in columns):
            continue
        if not asked:
            doubt.refuse()
        scaled = re.search(SCALE, spaced(doubt.text)) and not doubt.is_weak
        if scaled and asked in map(LENGTHS.get, words(doubt.text)):
            cannot_obey(doubt.text)
    factor = factor or asked
    if "units" in columns:
        cells = columns["units"].astype(object)
        read = {x: read_unit(str(x)) for x in cells[levels.notna()].dropna().unique()}
        for x, (_, is_whole) in read.items():
            if not is_whole and says(f"{NOT_LENGTHS}|{'|'.join(LENGTHS)}", str(x)):
                refuse(cells, cells == x, "is not m, cm, mm or ft")
        each = cells.map({x: _one_unit(own) for x, (own, _) in read.items()})
        each = each.astype(float).mask(levels.isna())
        if factor and (differs := each.notna() & (each != factor)).any():
            refuse(cells, differs, f"is not the unit `{units[0] if units else given}`")
        if not factor and (unknown := each.isna() & levels.notna()).any():
            refuse(cells, unknown, "is not m, cm, mm or ft")
        return factor or each
    if factor:
        return factor
    for unknown in stated.units:
        raise InputError(f"`{unknown}` is no unit of length: give `units` as m, cm, mm or ft")
    for unit in stated.other_units:
        if LENGTHS[unit] != 1:
            raise InputError(f"it speaks of `{unit}`, which may be its levels' unit: give `units`")
    if columns.is_unlabelled:
        raise InputError("NOAA CO-OPS writes feet and metres alike: give `units` as m or ft")
    return None


def _units_of(heading: Heading, asked: float | None) -> tuple[list[str], list[Doubt]]:
    """The lengths in the heading of some levels, and what else in it may change them."""
    name, label = in_brackets(heading)
    if re.search(SCALE, spaced(heading.text)):
        return [], [Doubt(heading.text, "units")]
    # A null value is read elsewhere.
    label = ",".join(x for x in clauses(label) if not says(r"missing|null|no ?data|gaps?|fill", x))
    (named, is_plain), (units, is_whole) = read_unit(name, is_name=True), read_unit(label)
    is_inches = words(label) == ["in"]
    if not named + units and (says(NOT_LENGTHS, heading.text) or is_inches):
        if not (is_inches and asked == LENGTHS["inches"]):
            raise InputError(f"`{heading.unit or name}` is no unit of length: convert the levels")
    elif not named + units and not asked and (not is_whole or re.search("['\"%]", label)):
        raise InputError(f"`{label}` is no unit of length: give `units` as m, cm, mm or ft")
    doubts = [Doubt(heading.text, "units", is_weak=is_whole)] * (not (is_plain and is_whole))
    return named + units, doubts


def has_thousands(heading: Heading, columns: Columns, options: TableOptions) -> bool | None:
    """Whether levels are in a unit so small that they may well pass 1000."""
    if "units" in columns:
        return None
    said = [*words(heading.text), *columns.stated.units, str(options.get("units")).lower()]
    return any(LENGTHS.get(unit, 1) < 0.1 for unit in said)


def check_metres(levels: "pd.Series", stations: "pd.Series") -> None:
    ranges = levels.groupby(stations).agg(["min", "max"])
    for name, low, high in ranges[ranges["max"] - ranges["min"] > WIDEST_RANGE].itertuples():
        raise InputError(
            f"it states no unit, and the levels of `{name}` go from {low:g} to {high:g}, "
            "which is no sea's in metres: give `units` as m, cm, mm or ft, or `missing` if "
            "one of these stands for a gap"
        )


def in_metres(lengths: "pd.Series", factor: Any, datum: Any = None) -> "pd.Series":
    """A `datum` of "mean" waits until each station's record is whole."""
    datum = 0.0 if datum in (None, "mean") else datum
    if isinstance(datum, str) or not np.isfinite(datum):
        raise InputError(f"`datum` is `{datum}`, but must be a number or 'mean'")
    converted = (lengths - datum) * factor
    # Rounding makes 2014 mm the very number that 2.014 m is.
    return converted.where(converted == lengths, converted.round(12))
