"""Quality flags. One archive's 1 is good and another's is bad, so no number is taken on trust."""

import re
from collections.abc import Container, Mapping
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files.roles import THINGS, matches
from ebbtide.files.values import flags_of
from ebbtide.gauges.flags import code_of
from ebbtide.gauges.headings import BY_PLACE, listed, slug
from ebbtide.gauges.words import BAD, GOOD
from ebbtide.observations.variables import ROLES, Variable

NAMED = (
    r"(^|_)(q[acf]|qartod|quality|status|flg)(\d|_|$)|flag(s|ged)?(\d|_|$)"
    r"|(qc|(^|_)(valid|good|bad))$"
)
RENAME = "name each flag `NAME_qc`, after its variable"
#: What follows a variable's whole name in that of its flag.
NEXT = r"_?(q[acf]|qartod|quality|status|fla?g|valid|good|bad)|_?[fq]?$"
#: These name another version of a variable.
REDONE = r"_(adj(usted)?|corr(ected)?|cal(ibrated)?|raw)_"
#: The names of variables that number the points, or groups of them.
GROUPS = (
    rf"({THINGS}|cast|profile|bottle|niskin|sample|cruise|dive|haul|tow|event|cycle|deployment"
    r"|platform|float|sensor|pass|track|orbit|scan|line)(_?(id|no|nbr|num|number|name))?"
)


def is_flag(x: Variable, variables: list[Variable]) -> bool:
    is_named = re.search(NAMED, x.word) or x.name.startswith(BY_PLACE)
    if is_named or x.says("standard_name").endswith("_flag"):
        return True
    is_measured = x.units not in ("", "1") or x.says("standard_name")
    is_ancillary = any(map(x.is_ancillary_to, variables))
    if "flag_values" in x.attrs:
        # A quantity may keep flags, such as one for land, among its own values.
        return is_ancillary or not is_measured
    if x.attrs.keys() & {"flag_masks", "flag_meanings"} or _holds_verdicts(x):
        return True
    # xarray makes floats of integers that have gaps.
    has_codes = np.dtype(x.attrs.get("dtype", float)).kind in "iu" or x.kind in "biuSUO"
    is_error = x.heading.role == "sigma" or "scale_factor" in x.attrs
    return is_ancillary and has_codes and not (is_measured or is_error or x.is_coordinate)


def _holds_verdicts(x: Variable) -> bool:
    """Whether it has only words such as `good` and `bad`, and some of the second kind."""
    if x.kind not in "OSUT":
        return False
    codes = filter(None, map(_code, x.as_given().flat))
    if _verdict(next(codes, "")) is None:  # This spares most texts the search.
        return False
    verdicts = {_verdict(code) for code in map(_code, pd.unique(x.as_given().ravel())) if code}
    return False in verdicts and None not in verdicts


def without_own_flags(x: Variable) -> Any:
    numbers = x.numbers()
    for flag in flags_of(x.stored) if x.is_labelled else ():
        numbers = numbers.where(abs(numbers - float(flag)) > 2e-7 * abs(float(flag)))
    return numbers


def subjects(
    flags: list[Variable],
    variables: list[Variable],
    values: list[Variable],
    places: list[Variable],
    declared: Container[str],
) -> dict[Variable, list[Variable]]:
    """The `values` that each is about. One that has no subject, or is about a place or a cast, is
    about whole points."""
    own = {
        flag: [x for x in variables if flag.is_ancillary_to(x)] + _named_in(flag, variables, NEXT)
        for flag in flags
    }
    unflagged = [x for x in values if not any(x in each for each in own.values())]
    found = {}
    for flag, named in own.items():
        # `PSAL_ADJUSTED_QC` may be a test of `PSAL`, or be about a variable that was renamed.
        if (
            not named
            and (named := _named_in(flag, variables, "_"))
            and re.search(REDONE, flag.word)
        ):
            named += [x for x in unflagged if not _identifies(x)]
        is_hinted = not re.search(NAMED, flag.word) and any(x.word in flag.word for x in values)
        is_hinted &= flag.name in declared
        if not named and values[1:] and (is_hinted or flag.name.startswith(BY_PLACE)):
            raise InputError(f"it is unclear what `{flag.name}` is about: {RENAME}")
        is_whole = not named or any(x in places or _identifies(x) for x in named)
        if is_whole and not own[flag] and (values[1:] or unflagged != values):
            _require_no_subject(flag, values, is_declared=flag.name in declared or bool(named))
        found[flag] = [x for x in values if is_whole or x in named]
    return found


def is_about(flag: Variable, x: Variable) -> bool:
    return flag.is_ancillary_to(x) or bool(_named_in(flag, [x], NEXT))


def _require_no_subject(flag: Variable, values: list[Variable], *, is_declared: bool) -> None:
    """`SAL_QC` may be about `salinity`, and `PROFILE_PSAL_QC` about `PSAL_CORRECTED`."""
    words = {re.sub(NAMED, "", x) for x in flag.word.split("_") if not x.isdigit()} - {""}
    words = {x for x in words if not matches("|".join([GROUPS, *ROLES.values(), "position"]), x)}
    if any(words & {*x.word.split("_")} for x in values):
        raise InputError(f"it is unclear what `{flag.name}` is about: {RENAME}, or drop it")
    if words and not is_declared:
        raise InputError(
            f"it is unclear what `{flag.name}` is about: {RENAME}, or if it is about whole points, "
            "give `good` as a dict that names it"
        )


def _named_in(flag: Variable, variables: list[Variable], before: str) -> list[Variable]:
    lengths = {
        x: len(word)
        for x in variables
        for word in (x.word, slug(x.name))
        if re.search(rf"(^|_){word}({before})", flag.word)
    }
    return [x for x, length in lengths.items() if length == max(lengths.values())]


def _identifies(x: Variable) -> bool:
    return x.is_coordinate or x.kind in "SUT" or matches(GROUPS, x.word)


def chosen(flags: list[Variable], good: Any) -> dict[str, set[str]]:
    """By a flag's name, the values that the user calls good."""
    if good is None:
        return {}
    if isinstance(good, Mapping):
        return {name: _codes(x) for name, x in good.items()}
    if not flags:
        raise InputError(
            "`good` is given, but no flag of the readings is found: give it as a dict by the "
            f"flags' names, or {RENAME}"
        )
    codes, stated = _codes(good), [*map(_plain_verdicts, flags)]
    # The list may overrule only what all of them say, or it could be meant for just the others.
    overruled = {(k, is_good) for x in stated for k, is_good in x if is_good != (k in codes)}
    if len({"flag_masks" in x.attrs for x in flags}) > 1 or any(overruled - x for x in stated):
        raise InputError(
            f"the flags {listed(x.name for x in flags)} have different meanings: give `good` "
            "as a dict by their names"
        )
    return {x.name: codes for x in flags}


def _plain_verdicts(flag: Variable) -> set[tuple[str, bool]]:
    words = [] if flag.kind in "fiu" else map(_code, pd.unique(flag.as_given().ravel()))
    meanings = {word: word for word in words} | _legend(flag)
    return {(code, x) for code, word in meanings.items() if (x := _verdict(word)) is not None}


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


def _codes(given: Any) -> set[str]:
    is_several = np.iterable(given) and not isinstance(given, str | bytes)
    return {*map(_code, given if is_several else [given])}


def _code(flag: Any) -> str:
    return code_of(flag.decode("latin-1") if isinstance(flag, bytes) else flag)


def _legend(flag: Variable) -> dict[str, str]:
    values, meanings = flag.attrs.get("flag_values", []), flag.says("flag_meanings").split()
    values = re.findall(r"[^\s,]+", values) if isinstance(values, str) else np.ravel(values)
    if flag.is_labelled and flag.kind in "fiu":
        values = flags_of(flag.stored) or values
    if "flag_masks" in flag.attrs or len(values) != len(meanings):
        return {}
    return dict(zip(map(_code, values), meanings, strict=True))


def _verdict(meaning: str) -> bool | None:
    if matches(rf"({BAD}|no(?=_data)|probably_bad)(_data\w*|_value)?", meaning):
        return False
    return matches(rf"({GOOD}|best)(_data|_value|_quality)?", meaning) or None
