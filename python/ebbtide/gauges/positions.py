"""A column of positions, with the sign that its heading and its cells give it."""

import re

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.digits import numbers
from ebbtide.gauges.headings import Heading
from ebbtide.gauges.sheet import refuse
from ebbtide.gauges.words import FILLER, says, without_names, words

#: The usual direction of each, and its opposite.
SIDES = {"lat": ("n|north|northwards?", "s|south|southwards?")}
SIDES |= {"lon": ("e|east|eastwards?", "w|west|westwards?")}
DEGREES = r"deg|degs|degrees?|dec|decimal|dd|d+|o|grad|gps|signed|epsg|4326|0|90|180|360|ed|50"


def degrees(heading: Heading, cells: "pd.Series", nulls: list[float]) -> "pd.Series":
    """`124.2 W` is -124.2, and so is 124.2 under the heading `lon (W)`. No position has thousands,
    so either mark is decimal."""
    role, column, side = str(heading.role), cells, pd.Series("", cells.index)
    if not pd.api.types.is_numeric_dtype(cells):
        parts = cells.str.extract(r"^(.*\d)\s*°?\s*([NSEW]?)$")
        column = parts[0].fillna(cells).str.replace(",", ".").rename(cells.name)
        side = parts[1].fillna("")
    values = numbers(column, ".").mask(lambda x: x.isin(nulls))
    if (is_swapped := ~side.isin(["", *("NS" if role == "lat" else "EW")])).any():
        refuse(cells, is_swapped, "is on another axis. Are the columns swapped?")
    is_reversed, is_signed = _convention(heading)
    is_opposite = side.isin(["S", "W"]) | ((side == "") & is_reversed)
    is_twice = (values < 0) & ((side != "") | (is_reversed and not is_signed))
    if is_twice.any():
        refuse(cells, is_twice, "has both a sign and a direction: take one out")
    limit = 90 if role == "lat" else 360
    if (beyond := np.abs(values) > limit).any():
        refuse(cells, beyond, f"is beyond {limit} degrees. Are the columns swapped?")
    return values.mask(is_opposite, -values)


def _convention(heading: Heading) -> tuple[bool, bool]:
    """Whether it counts south or west, and whether it says what a sign means."""
    usual, opposite = SIDES[str(heading.role)]
    if says(r"rad\w*|min|minutes|dms|d+mm\w*|mm\w*", heading.text):
        raise InputError(f"`{heading.text}` must be in decimal degrees")
    text = re.sub(
        r"(?<![\w)])-(?= ?(ve\b|=|[A-Za-z]))|(?<=\b[NSEW])-(?!\w)", " negative ", heading.text
    )
    text = re.sub(r"\+(?! ?\d)", " positive ", text)
    senses, sides = set(), set()
    for part in re.split(r"[,;/]|\band\b", text):
        named = {x for x, names in enumerate((usual, opposite)) if says(names, part)}
        signs = {x for x, names in enumerate(("positive|pos", "negative|neg")) if says(names, part)}
        senses |= {side != sign for side in named for sign in signs}
        sides |= named
    known = rf"{usual}|{opposite}|{DEGREES}|positive|pos|negative|neg|ve"
    is_whole = all(
        word in FILLER or re.fullmatch(known, word) for word in words(without_names(heading.unit))
    )
    # It is east in German and Dutch, and west in French and Spanish.
    is_either = heading.role == "lon" and re.search(r"\bO\b", heading.unit)
    if len(senses) > 1 or not is_whole or is_either:
        raise InputError(
            f"it is unclear how `{heading.text}` counts: name it `{heading.role} (degrees)` with "
            "`columns` if that is north or east"
        )
    return (senses.pop(), True) if senses else (sides == {1}, False)
