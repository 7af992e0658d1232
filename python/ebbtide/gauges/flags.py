"""Quality flags. One archive's 1 is good and another's is bad, so no number is taken on trust."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.gauges.headings import Heading, listed
from ebbtide.gauges.sheet import is_gap, refuse
from ebbtide.gauges.statements import BAD, GOOD


def passes(
    heading: Heading, flags: "pd.Series", legend: Mapping[str, bool], good: Any
) -> "pd.Series":
    """Whether to keep each reading. `good` settles only the flags that the table leaves unclear."""
    codes = flags.astype(object).mask(is_gap(flags), "").map(_code)
    chosen = None if good is None else set(map(_code, np.ravel(np.array(good, object))))

    def verdict(code: str) -> bool | None:
        if not code:
            return True
        known = heading.verdict(code) if heading.verdict else _meaning(heading, code, legend)
        return code in chosen if known is None and chosen is not None else known

    verdicts = {code: verdict(code) for code in codes.unique()}
    if unclear := [code for code, known in verdicts.items() if known is None]:
        why = (
            f"may mark a bad reading, and nothing explains {listed(sorted(unclear)[:10])}: give "
            "`good`, the flags of the readings to keep, or name the column `ignore` with `columns`"
        )
        refuse(flags, codes.isin(unclear), why)
    return codes.map(verdicts).astype(bool)


def _code(flag: Any) -> str:
    return re.sub(r"(?<=\d)\.0$", "", str(flag).strip())


def _meaning(heading: Heading, code: str, legend: Mapping[str, bool]) -> bool | None:
    if re.fullmatch(BAD, code, re.IGNORECASE):
        return False
    if heading.role == "remark":
        return None if re.search(rf"\b({BAD})\b", code, re.IGNORECASE) else True
    return True if re.fullmatch(GOOD, code, re.IGNORECASE) else legend.get(code)
