"""From a column of readings to their values: in metres, and without gaps."""

import re
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.columns import Columns
from ebbtide.gauges.headings import Heading, listed, slug
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.statements import LENGTHS, lengths_in
from ebbtide.gauges.table import TableOptions

# Archives write these for a gap. They count as one only far from a station's other values.
SENTINELS = r"9{2,}(\.9*)?|3276[78]\.?|8{3,}\.?|214748364[78]\.?"
HUGE = 1e19
# No sea's level ranges over so many metres: the greatest tides have 16.
WIDEST_RANGE = 30
SALINITY = r"|psu|pss(_?78)?|ppth?|g_kg(_1)?|1e_3|0_001|1|practical\w*|parts_per_thousand"
NOT_LENGTHS = r"\b(d?bar|mbar|[hk]?pa|psi|volts?|mv|counts?|in)\b"


def without_gaps(
    values: "pd.Series", stations: "pd.Series", columns: Columns, options: TableOptions
) -> "pd.Series":
    missing: Any = options.get("missing")
    nulls = [*columns.stated.nulls, *np.ravel([] if missing is None else missing)]
    values = values.mask(values.isin(nulls) | (values.abs() >= HUGE))
    large = np.unique(values[values.abs() >= 9])
    spelt = (np.format_float_positional(abs(x)) for x in large)
    suspect = values.isin(large[[bool(re.fullmatch(SENTINELS, text)) for text in spelt]])
    others = values.mask(suspect).groupby(stations)
    low, high = others.transform("min"), others.transform("max")
    reach = np.maximum(high - low, values.abs() / 2)
    return values.mask(suspect & ~values.between(low - reach, high + reach))


def check_nulls(values: "pd.Series", columns: Columns, options: TableOptions) -> None:
    for number, line in columns.stated.maybe_nulls.items():
        if options.get("missing") is None and (values == number).any():
            raise InputError(
                f"it says `{line}`, and {number:g} is among its values: give `missing`, the "
                "numbers that stand for a gap"
            )


def check_salinity(heading: Heading) -> None:
    if not re.fullmatch(SALINITY, slug(re.split(r"[,;]", heading.unit)[0])) or heading.unit == "%":
        raise InputError(f"its salinity is in `{heading.unit}`, but must be in psu or g/kg")


def unit_of_sigma(heading: Heading) -> float | None:
    """The metres in the unit that its heading states, if it states one."""
    factor = _one_unit(lengths_in(heading.text))
    if heading.unit and not factor:
        raise InputError(f"the standard errors in `{heading.text}` must be in m, cm, mm or ft")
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
    if re.match(NOT_LENGTHS, heading.unit.lower()) and not lengths_in(heading.text):
        is_inches = heading.unit.lower() == "in" and asked == LENGTHS["inches"]
        if not is_inches:
            raise InputError(f"`{heading.unit}` is no unit of length: convert the levels")
    units = lengths_in(heading.text) + [unit for unit in stated.units if unit in LENGTHS]
    factor = _one_unit(units)
    if factor and asked and factor != asked:
        raise InputError(f"its levels are in `{units[0]}`, but `units` is `{given}`")
    factor = factor or asked
    if "units" in columns:
        cells = columns["units"].astype(object)
        each = cells.map({x: _one_unit(lengths_in(str(x))) for x in cells.dropna().unique()})
        each = each.astype(float).mask(levels.isna())
        if factor and (differs := each.notna() & (each != factor)).any():
            refuse(cells, differs, f"is not the unit `{units[0] if units else given}`")
        if not factor and (unknown := each.isna() & levels.notna()).any():
            refuse(cells, unknown, "is not m, cm, mm or ft")
        return factor or each
    if factor:
        return factor
    for unknown in filter(None, [heading.unit, *stated.units]):
        raise InputError(f"`{unknown}` is no unit of length: give `units` as m, cm, mm or ft")
    for unit in stated.other_units:
        if LENGTHS[unit] != 1:
            raise InputError(f"it speaks of `{unit}`, which may be its levels' unit: give `units`")
    if columns.is_unlabelled:
        raise InputError("NOAA CO-OPS writes feet and metres alike: give `units` as m or ft")
    return None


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
