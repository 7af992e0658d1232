"""The vertical coordinate of a set of observations, as metres below the surface."""

import re
from typing import Any, Literal

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.roles import VERTICAL, matches
from ebbtide.files.units import METRES
from ebbtide.observations.marks import without_marks
from ebbtide.observations.variables import DECIBARS, Variable

#: The name of the variable with the points' depths, `False` if none has them, or `None` to find it.
Choice = str | Literal[False] | None
ADVICE = "give `depth`, the name of the variable with the points' depths, or `depth=False`"
FLOOR = r"(?i)(sea.?(floor|bed)|bottom).depth|depth (of|to) (the )?(sea.?(floor|bed)|bottom)|bathym"
DEPTHS = r"z|dep|depth\w?|dep[sf]m|(ctd|obs\w*|sampl\w+|sensor|instrument|bottle|nominal)_?depth"
HEIGHTS = r"(?i)(?<![a-z])(height|alt(itude)?|elev(ation)?)s?(?![a-z])"
ABOVE_FLOOR = (
    r"(?i)(above|off|(height|distance) from)[ _](the )?(sea.?)?(floor|bed|bottom)(?![-\w]| \w)"
)
ANY_FLOOR = r"(?i)(?<![a-z])((sea)?(floor|bed)|bottom|[hm]ab)(?![a-z])"
PRESSURES = r"(ctd_?|sea_?|(sea_)?water_)?(prs|press?|pressure)(_adjusted)?|prd?m"
#: CF's standard names for where a thing is in the vertical.
PLACING = r"depth|height|altitude|ocean_\w+_coordinate\w*|model_level_number"
#: These may say that too, or may be measured themselves.
MEASURING = r"sea_water_pressure(_due_to_sea_water)?|(depth_below|height_above)_\w+"
PASCALS = rf"[hkm]?pa|(hecto|kilo|mega)?pascals?|(m|milli)?bars?|mb|atm|psi[ag]?|{DECIBARS}"


def vertical(variables: list[Variable], choice: Choice) -> Variable | None:
    if choice is not None:
        named = [x for x in variables if x.name == choice]
        if choice is not False and not named:
            raise InputError(f"`depth` is {choice!r}, but the observations have no such variable")
        return named[0] if named else None
    possible = [x for x in variables if _may_be_vertical(x) and not _is_floor(x)]
    stated = [*filter(_is_stated, possible)]
    found = [*filter(_is_depth, possible)] or [*filter(_is_axis, possible)] or stated
    if not possible:  # An attribute and a word disagree.
        possible = [x for x in variables if _is_axis(x) and not x.says("standard_name")]
    if found[1:]:
        raise InputError(
            f"both `{found[0].name}` and `{found[1].name}` could be the `depth`: {ADVICE}"
        )
    for other in (x for x in possible if x not in found):
        if not found:
            raise InputError(f"`{other.name}` may say how deep the points are: {ADVICE}")
        # Cruises' tables have the sea floor's `DEPTH` beside each bottle's pressure.
        is_from_floor = re.search(ABOVE_FLOOR, other.says("standard_name"))
        if found[0] not in stated and not is_from_floor and not _agree(found[0], other):
            raise InputError(f"`{found[0].name}` and `{other.name}` give other depths: {ADVICE}")
    # Maps of the surface often have one level, at 0.
    is_surface = found and not _is_depth(found[0]) and np.unique(found[0].numbers()).tolist() == [0]
    return found[0] if found and not is_surface else None


def _is_depth(x: Variable) -> bool:
    return "depth" in (x.word, x.says("standard_name"))


def _is_axis(x: Variable) -> bool:
    return x.says("axis").upper() == "Z"


def _is_floor(x: Variable) -> bool:
    return bool(re.search(FLOOR, x.says("standard_name") or f"{x.word} {x.says('long_name')}"))


def _is_stated(x: Variable) -> bool:
    """CF marks a vertical coordinate by `axis`, a standard name, `positive` or a unit of pressure.
    A flux or a sea level may have the last two as well."""
    is_placing = x.is_coordinate or matches(DEPTHS, x.word)
    return (
        _is_axis(x)
        or matches(PLACING, x.says("standard_name"))
        or (is_placing and (bool(x.says("positive")) or matches(PASCALS, x.units)))
    )


def _may_be_vertical(x: Variable) -> bool:
    is_length = x.units.lower() in METRES
    is_sea_level = x.heading.role == "eta" and x.word != "level"
    is_described = x.says("standard_name") or is_sea_level or x.heading.role == "sigma"
    is_marked = x.says("positive") and (is_length or matches(f"{PASCALS}|1?", x.units))
    return (
        _is_stated(x)
        or matches(DEPTHS, x.word)
        or matches(MEASURING, x.says("standard_name"))
        or (matches(PRESSURES, x.word) and not x.units)
        or (not is_described and (bool(is_marked) or matches(DECIBARS, x.units)))
        or (matches(f"{PRESSURES}|p", x.word) and matches(DECIBARS, x.units))
        or (is_length and x.says("positive").lower() == "down")
        or (is_length and x.is_coordinate and matches(f"{VERTICAL}|alt(itude)?|elevation", x.word))
    )


def _agree(one: Variable, other: Variable) -> bool:
    """At most points. A decibar is about a metre."""
    a, b = (abs(x.numbers()) * METRES.get(x.units.lower(), 1) for x in (one, other))
    if any(b.sizes.get(dim, size) != size for dim, size in a.sizes.items()):
        return False
    excess = abs(a - b) - (1 + 0.05 * a)
    return bool(4 * (excess > 0).sum() <= (excess <= 0).sum())


def metres_down(variable: Variable, latitudes: Any, missing: Any) -> Any:
    positive = variable.says("positive").lower()
    if positive not in ("", "up", "down"):
        raise InputError(f'the `positive` of `{variable.name}` must be "up" or "down"')
    names = f"{variable.name}, {variable.says('standard_name')}, {variable.says('long_name')}"
    texts = " ".join([names, *map(variable.says, ("description", "comment"))])
    is_open = not (positive or "depth" in names.lower() or matches(DECIBARS, variable.units))
    if (positive != "down" and re.search(ABOVE_FLOOR, names)) or (
        is_open and re.search(ANY_FLOOR, texts)
    ):
        raise InputError(
            f"`{variable.name}` may count from the sea floor. If so, convert it to depths below "
            'the surface. If it holds such depths, give it the attribute `positive`, "down"'
        )
    if not positive and re.search(HEIGHTS, names) and not re.search("(?i)depth|below", names):
        raise InputError(
            f"`{variable.name}` may hold heights. If it counts from the surface, give it the "
            'attribute `positive`, "up" or "down". If the points are not under water, give '
            "`depth=False`"
        )
    unit = variable.units.lower() or "m"
    depths = without_marks(variable.numbers(), missing, least=999)
    if matches(DECIBARS, unit) and latitudes is not None:
        depths = _under_pressure(depths, latitudes)
    elif unit in METRES:
        depths = depths * METRES[unit] * (-1 if positive == "up" else 1)
    else:
        raise InputError(f"`{variable.name}` is in `{unit}`: convert it to metres")
    if not variable.units and not matches(DEPTHS, variable.word) and not _is_depth(variable):
        raise InputError(f"`{variable.name}` states no unit: give it `units`, such as m or dbar")
    if (depths < 0).sum() > (depths > 0).sum():
        raise InputError(
            f"`{variable.name}` counts upward, but depths must count downward. Its attribute "
            '`positive` may be "up" or "down". If the points are not under water, give '
            "`depth=False`"
        )
    return depths.rename(variable.name)


def _under_pressure(decibars: Any, latitudes: Any) -> Any:
    """Saunders and Fofonoff's depth in a standard ocean: UNESCO technical paper 44, of 1983."""
    p, x = decibars, np.sin(np.radians(latitudes)) ** 2
    gravity = 9.780318 * (1 + (5.2788e-3 + 2.36e-5 * x) * x) + 1.092e-6 * p
    return (((-1.82e-15 * p + 2.279e-10) * p - 2.2512e-5) * p + 9.72659) * p / gravity
