"""Which way a variable of latitudes or longitudes says that it counts."""

import re
from collections.abc import Mapping
from typing import Any

from ebbtide.errors import InputError

ADVICE = "give it in `degrees_east` or `degrees_north`, with no attribute that says otherwise"
SIDE, SIGN = r"(north|east|south|west)(?:wards?|ern)?", r"(positive|negative)"
BETWEEN = r"[\s_:=-]+(?:(?:is|are|to|towards?|the|for|in|values|hemisphere|l\w+itudes?) )*"
#: Such as `positive west`, or `west is negative`. In `degrees east`, the side belongs to the unit.
RULE = rf"{SIGN}{BETWEEN}{SIDE}|(?<!degrees[ _])(?<!degree[ _]){SIDE}{BETWEEN}{SIGN}"
#: A unit ends in its side, as `degrees_W` does.
UNIT = r"(?:^|[\W_]|deg|degrees|degree(?!s$))(north|east|south|west|[nesw])$"
#: Other texts may speak of a cell's west face, so there it counts only with no other words.
AROUND = r"(?:[\W_]|decimal|deg(?:rees?)?+|l(?:at|ong)itude|in|positive)*"
ALONE = rf"^{AROUND}(north|east|south|west|[nesw]){AROUND}$"


def counts_backwards(name: str, attrs: Mapping[Any, Any]) -> bool:
    """Whether it counts south or west."""
    said: dict[bool, str] = {}
    for key in "units", "positive", "long_name", "description", "comment":
        text = str(attrs.get(key, "")).lower()
        rules = [(a or d, b or c) for a, b, c, d in re.findall(RULE, text)]
        if not rules and (bare := re.search(UNIT if key == "units" else ALONE, text)):
            rules.append(("positive", bare[1]))
        said |= {(side[0] in "sw") == (sign == "positive"): key for sign, side in rules}
    if len(said) > 1:
        raise InputError(
            f"the `{said[True]}` and the `{said[False]}` of `{name}` give it opposite signs: "
            + ADVICE
        )
    return True in said
