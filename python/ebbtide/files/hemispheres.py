"""Which way a variable of latitudes or longitudes says that it counts."""

import re
from collections.abc import Mapping
from typing import Any

from ebbtide.errors import InputError

ADVICE = "give it in `degrees_east` or `degrees_north`, with no attribute that says otherwise"
#: The usual direction of each role, and its opposite.
SIDES = {"y": ("north", "south"), "x": ("east", "west")}


def counts_backwards(role: str, name: str, attrs: Mapping[Any, Any]) -> bool:
    """Whether it counts south or west. Only `units` and `positive` can settle that."""
    usual, opposite = SIDES[role]
    stated = [str(attrs.get(key, "")).lower() for key in ("units", "positive")]
    stated = [text for text in stated if not all(_names(side, text) for side in SIDES[role])]
    sides = {side for side in SIDES[role] for text in stated if _ends_in(side, text)}
    if sides == {usual, opposite}:
        raise InputError(f"the `units` and the `positive` of `{name}` disagree: {ADVICE}")
    if opposite in sides:
        return True
    for key in "units", "long_name", "description", "comment":
        if _suggests(opposite, str(attrs.get(key, "")).lower()):
            raise InputError(
                f"the `{key}` of `{name}` suggests that it counts {opposite}: {ADVICE}. "
                f"Observations may have the units `degrees_{opposite}` instead"
            )
    return False


def _names(side: str, text: str) -> bool:
    return bool({side, side[0]} & set(re.findall("[a-z]+", text)))


def _ends_in(side: str, text: str) -> bool:
    """As `degrees_W` does, but not `-W` or `negative west`."""
    ending = rf"(^|[\W_]|deg(ree)?+s?+)({side}|{side[0]})$"
    return bool(re.search(ending, text)) and not re.search(r"neg|(?<!\w)-", text)


def _suggests(side: str, text: str) -> bool:
    wordings = (
        rf"positive[ _](is |to |towards? |the )*{side}|{side}(wards?)?[ _](is )?positive"
        rf"|^{side} l\w+itude$|\(deg(rees)?[ _]({side}|{side[0]})\)"
    )
    return bool(re.search(wordings, text)) and "negative" not in text
