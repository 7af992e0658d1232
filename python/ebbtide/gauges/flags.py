"""Quality flags. One archive's 1 is good and another's is bad, so no number is taken on trust."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.headings import Heading, listed, slug
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.statements import Statements
from ebbtide.gauges.words import BAD, DOUBTFUL, GOOD, LENGTHS, says
from ebbtide.gauges.zones import is_utc

OUT_OF_USE = r"(gauge|sensor|well) (\w+ )?(dry|removed|off)|dried|iced?|approx\w*|maintenance|test"
#: What programs write for an empty cell.
EMPTY = r"|nan?|<na>"
#: What people write for one. A legend or `good` may give these a meaning.
BLANK = r"-+|\.|n/a|n\.a\.|null|none"


def passes(
    heading: Heading, flags: "pd.Series", legend: Mapping[str, bool], good: Any
) -> "pd.Series":
    """Whether to keep each reading. `good` settles only the flags that the table leaves unclear."""
    codes = flags.astype(object).mask(flags.isna(), "").map(code_of)
    own = Statements(legend=dict(legend))
    own.read_legend(f"flag {heading.text}")
    # Under such a heading the good readings are ticked, so an empty cell is no tick.
    is_ticked = says("valid|good|use|usable", heading.name) and (codes != "").any()
    if isinstance(good, Mapping):
        good = {slug(name): x for name, x in good.items()}.get(slug(heading.text))
    chosen = None if good is None else set(map(code_of, np.ravel(np.array(good, object))))

    def verdict(code: str) -> bool | None:
        if not code:
            return (None if chosen is None else code in chosen) if is_ticked else True
        known = heading.verdict(code) if heading.verdict else _meaning(heading, code, own.legend)
        if known is None and chosen is not None:
            return code in chosen
        return True if known is None and re.fullmatch(BLANK, code, re.IGNORECASE) else known

    verdicts = {code: verdict(code) for code in codes.unique()}
    if unclear := [code for code, known in verdicts.items() if known is None]:
        why = (
            f"may mark a bad reading, and nothing explains {listed(sorted(unclear)[:10])}: give "
            "`good`, the flags of the readings to keep, or name the column `ignore` with `columns`"
        )
        refuse(flags, codes.isin(unclear), why)
    return codes.map(verdicts).astype(bool)


def code_of(flag: Any) -> str:
    return re.sub(rf"(?i)(?<=\d)\.0$|^({EMPTY})$", "", str(flag).strip())


def _meaning(heading: Heading, code: str, legend: Mapping[str, bool]) -> bool | None:
    if re.fullmatch(BAD, code, re.IGNORECASE):
        return False
    if heading.role == "remark":
        return legend.get(code, None if may_bear(code) else True)
    return True if re.fullmatch(GOOD, code, re.IGNORECASE) else legend.get(code)


def may_bear(remark: str) -> bool:
    """Whether a remark doubts its reading, or says what would count in a note."""
    if says(f"{DOUBTFUL}|{OUT_OF_USE}", remark) or re.search(r"\?|^[*!]+$", remark):
        return True
    try:
        stated = Statements().read([remark])
    except InputError:
        return True
    has_unit = any(LENGTHS.get(unit) != 1 for unit in stated.units + stated.other_units)
    return has_unit or bool(stated.doubts) or not all(map(is_utc, stated.zones))
