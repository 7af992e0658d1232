"""Which way a variable of latitudes or longitudes says that it counts."""

import re
from collections.abc import Mapping
from typing import Any

from ebbtide.errors import InputError

ADVICE = "give it in `degrees_east` or `degrees_north`, with no attribute that says otherwise"
#: The usual direction of each role, and its opposite.
SIDES = {"y": ("north", "south"), "x": ("east", "west")}
#: Words that leave the meaning of a side as it is.
PLAIN = (
    r"deg(ree)?s?|dec(imal)?|dd|arc|rad(ians?)?|lat(itude)?|lon(gitude)?|greenwich|equator"
    r"|\+|is|to|towards?|the|of|in|wgs|gps|epsg|degr[eé]s?|(dezimal)?grad(os?|i|e[nr])?|graus?"
)


def counts_backwards(
    role: str, name: str, attrs: Mapping[Any, Any], *, is_unsigned: bool = False
) -> bool:
    """Whether it counts south or west. Only `units` and `positive` can settle that. If it
    `is_unsigned`, its values would suit either side, so any other mention of one is a doubt."""
    usual, opposite = SIDES[role]
    stated = [_words(role, attrs.get(key, "")) for key in ("units", "positive")]
    telling = [{x for x in words if not re.fullmatch(PLAIN, x)} for words in stated]
    if {usual} in telling and {opposite} in telling:
        raise InputError(f"the `units` and the `positive` of `{name}` disagree: {ADVICE}")
    if {opposite} in telling:
        return True
    # Unlike prose, these two are there to be obeyed, so any word in them may be a side.
    for key, words in zip(("units", "positive"), telling, strict=True):
        is_unknown = any(x.isalpha() for x in words) and not words & {usual, opposite}
        if is_unknown and (key == "positive" or {usual} not in telling):
            raise InputError(f"the `{key}` of `{name}` may say that it counts {opposite}: {ADVICE}")
    for key in "units", "positive", "long_name", "description", "comment":
        text = str(attrs.get(key, ""))
        is_open = {usual} not in telling and (is_unsigned or key in ("units", "positive"))
        if _suggests(opposite, text.lower()) or (is_open and _leans_back(role, text)):
            raise InputError(
                f"the `{key}` of `{name}` suggests that it counts {opposite}: {ADVICE}. "
                f"Observations may have the units `degrees_{opposite}` instead"
            )
    return False


def _words(role: str, text: Any) -> list[str]:
    """With one spelling for each side, and `+` or `-` for each sign."""
    spellings = {rf"{side}(wards?)?|{side[0]}": side for side in SIDES[role]}
    spellings |= {r"pos(itive)?|plus|>": "+", r"neg(ative)?|minus|<": "-"}
    # Such an `s` is a plural, a possessive or some seconds, and such an `o` is a degree.
    text = re.sub(r"(?<=\w)(['\u2019]s|\(s\))|\d ?s\b|\bo(?=[NSEW]$)|\xba", " ", str(text))
    text = re.sub(r"(?<=[a-z])S$", " S", re.sub(r"[\u2212\u2013]", "-", text)).lower()
    # A dash before a number or a blank may be no side's sign, so it stays as an unknown word.
    signs = r"[<>+]|-(?= ?(?:=|is\b|for\b))|(?<=[a-z])-(?! ?\w)|(?<!\w)-[ \d]?"
    found = re.findall(rf"[a-z]+?(?=deg)|deg(?:ree|r[eé])?s?(?!outh)|[^\W\d_]+|{signs}", text)
    return [next((to for old, to in spellings.items() if re.fullmatch(old, x)), x) for x in found]


def _leans_back(role: str, text: str) -> bool:
    """Sides and signs go in pairs, as in `east negative, west positive`."""
    words, opposite = _words(role, text), SIDES[role][1]
    sides, signs = ([x for x in words if x in kind] for kind in (SIDES[role], ("+", "-")))
    if sides and len(sides) == len(signs):
        return (sides[0] == opposite) == (signs[0] == "+")
    return {*sides} == {opposite} and "-" not in signs


def _suggests(side: str, text: str) -> bool:
    wordings = (
        rf"positive[ _](is |to |towards? |the )*{side}|{side}(wards?)?[ _](is )?positive"
        rf"|^{side} l\w+itude$|\(deg(rees)?[ _]({side}|{side[0]})\)"
    )
    return bool(re.search(wordings, text)) and "negative" not in text
