"""Numbers as tables spell them."""

import re
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from ebbtide.gauges.sheet import is_gap, refuse


def decimal_mark(
    column: "pd.Series", others: "list[pd.Series]", separator: str | None, thousands: bool | None
) -> str:
    """`1,234` is read by the numbers around it, since `1,5` and `0.125` can be read in one way.
    `thousands` is whether its unit makes numbers over 1000 likely, if that is known."""

    def matching(cells: "pd.Series", pattern: str) -> "pd.Series":
        is_text = pd.api.types.is_string_dtype(cells.dropna())
        return cells.str.fullmatch(pattern, na=False) if is_text else pd.Series(False, cells.index)

    grouping = r"\D?[1-9]\d{{0,2}}[{0}]\d{{3}}"
    plain = rf"(?!{grouping}$)\D?(\d+[^{{0}}\d])*\d*[{{0}}]\d+([eE]\S+|\W*[NSEW])?"

    def shown(columns: "list[pd.Series]") -> str:
        counts = {m: sum(matching(x, plain.format(m)).sum() for x in columns) for m in ".,"}
        return max(counts, key=counts.__getitem__) if any(counts.values()) else ""

    if own := shown([column]):
        return own
    unclear = {mark: matching(column, grouping.format(mark)) for mark in ".,"}
    marks = [mark for mark in unclear if unclear[mark].any()]
    if not marks:
        return "," if matching(column, r"\D?\d{1,3}(\.\d{3}){2,}").any() else "."
    mark, usual = marks[0], "," if separator == ";" else "."
    # A position is often pasted from a map, so its mark may confirm a reading but not change it.
    places = [x for x in others if re.match(r"(?i)lat|lon|lng", str(x.name))]
    beside = shown([x for x in others if not any(x is place for place in places)])
    decimal = beside or (mark if shown(places) == mark else usual)
    if decimal == mark:
        is_small = matching(column, r"\D?1?\d[.,]\d{3}")[unclear[mark]].all()
        has_hundreds = matching(column, r"\D?(?!999)[1-9]\d\d").any()
        is_clear = not (is_small and (has_hundreds or (thousands and separator not in (",", None))))
    else:
        is_clear = bool(beside) and thousands is not False
    if len(marks) > 1 or not is_clear:
        why = "may have a decimal mark or a separator of thousands: give `decimal`, '.' or ','"
        refuse(column, unclear[mark], why)
    return decimal


def numbers(column: "pd.Series", decimal: str) -> "pd.Series":
    """Floats, with NaN in the gaps."""
    if pd.api.types.is_numeric_dtype(column):
        values = column.astype(float)
    else:
        text = column.mask(is_gap(column)).astype("string").str.replace("\u2212", "-")
        other = "," if decimal == "." else "."
        groups = f"[{other}' \u00a0\u202f\u2019]"
        grouped = text.str.fullmatch(rf"[-+]?[1-9]\d{{0,2}}({groups}\d{{3}})+([{decimal}]\d*)?")
        text = text.mask(grouped.fillna(False), text.str.replace(groups, "", regex=True))
        whole = rf"[-+]?(\d+[{decimal}]?\d*|[{decimal}]\d+)([eE][-+]?\d+)?"
        if (wrong := ~text.str.fullmatch(whole).fillna(True)).any():
            hint = f" with the decimal mark '{decimal}'" if other in text[wrong].iloc[0] else ""
            refuse(column, wrong, f"is not a number{hint}")
        values = text.str.replace(",", ".").fillna("nan").astype(object).astype(float)
    if np.isinf(values).any():
        refuse(column, np.isinf(values), "is infinite")
    return values.mask(is_sea_birds_mark(values))


def is_sea_birds_mark(values: Any) -> NDArray[np.bool_]:
    """Its programs write this for a bad reading. It would pass for 0, and nothing measures it."""
    return np.isclose(np.asarray(values, float), -9.99e-29, rtol=1e-7, atol=0)
