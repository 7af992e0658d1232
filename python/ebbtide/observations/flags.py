"""Quality flags. One archive's 1 is good and another's is bad, so no number is taken on trust."""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.roles import matches
from ebbtide.gauges.flags import code_of
from ebbtide.gauges.headings import listed, slug
from ebbtide.gauges.words import BAD, GOOD
from ebbtide.observations.variables import Variable

NAMED = (
    r"(^|_)(q[acf]|qartod|quality|status)(\d|_|$)|flag(s|ged)?(\d|_|$)|(qc|(^|_)(valid|good|bad))$"
)


def is_flag(x: Variable, variables: list[Variable]) -> bool:
    if re.search(NAMED, x.word) or x.says("standard_name").endswith("_flag"):
        return True
    if "flag_values" not in x.attrs:
        return bool(x.attrs.keys() & {"flag_masks", "flag_meanings"})
    # A quantity may keep flags, such as one for land, among its own values.
    is_measured = x.units not in ("", "1") or x.says("standard_name")
    return any(map(x.is_ancillary_to, variables)) or not is_measured


def without_own_flags(x: Variable) -> Any:
    numbers, flags = x.numbers(), np.ravel(x.attrs.get("flag_values", []))
    if not flags.size or flags.dtype.kind not in "fiu":
        return numbers
    for flag in flags * float(x.attrs.get("scale_factor", 1)) + x.attrs.get("add_offset", 0):
        numbers = numbers.where(abs(numbers - flag) > 2e-7 * abs(flag))
    return numbers


def subjects(flag: Variable, variables: list[Variable]) -> list[Variable]:
    """The variables that it is about. With none, it is about whole points."""
    if stated := [x for x in variables if flag.is_ancillary_to(x)]:
        return stated
    lengths = {
        x: len(word)
        for x in variables
        for word in (x.word, slug(x.name))
        if x is not flag and re.search(rf"(^|_){re.escape(word)}(_|qc$|flag$|$)", flag.word)
    }
    return [x for x, length in lengths.items() if length == max(lengths.values())]


def chosen(flags: list[Variable], good: Any) -> dict[str, set[str]]:
    """By a flag's name, the values that the user calls good."""
    if good is None:
        return {}
    if not isinstance(good, Mapping):
        legends = [(code, word) for x in flags for code, word in _legend(x).items()]
        verdicts = {(code, _verdict(word)) for code, word in legends if _verdict(word) is not None}
        has_bits = len({"flag_masks" in x.attrs for x in flags}) > 1
        if has_bits or len(verdicts) > len(dict(verdicts)):
            raise InputError(
                f"the flags {listed(x.name for x in flags)} have different meanings: give `good` "
                "as a dict by their names"
            )
        good = {x.name: good for x in flags}
    return {name: {*map(_code, x if _is_several(x) else [x])} for name, x in good.items()}


def passes(flag: Variable, good: set[str] | None) -> Any:
    """Where it lets a value be kept. An empty flag says nothing against one."""
    given = flag.numbers().values if flag.kind in "fiu" else flag.as_given()
    at, distinct = pd.factorize(given.ravel(), use_na_sentinel=False)
    codes, legend = [*map(_code, distinct)], _legend(flag)
    verdicts = [
        not code or (_verdict(legend.get(code, code)) if good is None else code in good)
        for code in codes
    ]
    if unclear := sorted(code for code, x in zip(codes, verdicts, strict=True) if x is None):
        raise InputError(
            f"`{flag.name}` may mark bad values, and it is unclear whether {listed(unclear[:10])} "
            f"does: give `good`, all the flags of the values to keep, or drop `{flag.name}`"
        )
    return flag.holding(np.array(verdicts, bool)[at].reshape(given.shape))


def _is_several(given: Any) -> bool:
    return np.iterable(given) and not isinstance(given, str | bytes)


def _code(flag: Any) -> str:
    return code_of(flag.decode("latin-1") if isinstance(flag, bytes) else flag)


def _legend(flag: Variable) -> dict[str, str]:
    values, meanings = flag.attrs.get("flag_values", []), flag.says("flag_meanings").split()
    values = re.findall(r"[^\s,]+", values) if isinstance(values, str) else np.ravel(values)
    if "flag_masks" in flag.attrs or len(values) != len(meanings):
        return {}
    return dict(zip(map(_code, values), meanings, strict=True))


def _verdict(meaning: str) -> bool | None:
    if matches(rf"({BAD}|no(?=_data)|probably_bad)(_data\w*|_value)?", meaning):
        return False
    return matches(rf"({GOOD}|best)(_data|_value|_quality)?", meaning) or None
