"""What a variable's name and attributes say of the direction that it measures."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np

from ebbtide.files.units import METRES
from ebbtide.files.values import holds_times

# What CF, NEMO, ROMS, MITgcm, WRF and CMIP files call their axes.
NAMES = {
    "time": r"t|time|steps?|time_\w+|\w+_time",
    "y": r"y|j|n[yj]|[yj]_\w+|y[cghqtuv](_ocean)?|yp1|[nrs]?lat(itude)?([cghqtuv]|_\w+)?"
    r"|eta_\w+|south_north\w*|north(ing)?|rows?",
    "x": r"x|i|n[xi]|[xi]_\w+|x[cghqtuv](_ocean)?|xp1|[nrs]?lon(gitude)?([cghqtuv]|_\w+)?"
    r"|xi_\w+|west_east\w*|east(ing)?|col(umn)?s?",
}
#: Of those, the names that the axes of any matrix may have.
INDICES = r"n?[ij]|[ij]_\w+|rows?|col(umn)?s?"
#: What they call a coordinate that has another name than its axis.
COORDINATES = {
    "time": r"times?|date_?time|time_?stamp|(valid|ocean)_time",
    "y": r"y(_?[cgtuv]|_rho)?|northing",
    "x": r"x(_?[cgtuv]|_rho)?|easting",
}
VERTICAL = r"[nk]?[zk]\w?|[zks]_\w+|\w*(depth|lev|layer|height|sigma|bottom_top)\w*"
#: The axis of a cell's edges, which CF puts last.
EDGES = r"nv\d?|nb\d?|d2|\w*(bnds?|bounds?|vertices|vertex)"
#: Axes that list things, and so follow no side.
THINGS = (
    r"(n_?|num_?)?(stations?|gau?ges?|sites?|particles?|floats?|drifters?|tracers?|species|modes?"
    r"|param\w*|coef\w*|members?|ensembles?|comp(onent)?s?|constituents?|rivers?|readings?|pairs?|two)"
)
STANDARD_SIDES = r"projection_([yx])_(?:angular_)?coordinate|grid_(lat|long)itude"
GEOGRAPHIC = {
    "y": ("latitude", r"degrees?_?n(orth)?", r"(nav_)?lat(itude)?(_rho)?"),
    "x": ("longitude", r"degrees?_?e(ast)?", r"(nav_)?lon(gitude)?(_rho)?"),
}
MOST_DEGREES = 720


def matches(pattern: str, text: Any) -> bool:
    return re.fullmatch(pattern, str(text), re.IGNORECASE) is not None


def axes_of_observations(dims: Iterable[str]) -> set[str]:
    """Those in which `eb.with_observations` keeps a set. Their names say nothing."""
    sets = [dim.removesuffix("_landmark") for dim in map(str, dims) if dim.endswith("_landmark")]
    return {f"{name}_{axis}" for name in sets for axis in ("batch", "point", "landmark")}


def is_geographic(role: str, name: str, variable: Any) -> bool:
    """Whether a variable stands as latitudes, for the role `y`, or as longitudes, for `x`."""
    standard_name, units, names = GEOGRAPHIC[role]
    attrs = getattr(variable, "attrs", {})
    return (
        attrs.get("standard_name") == standard_name
        or matches(units, attrs.get("units"))
        or matches(names, name)
    )


def may_be_degrees(variable: Any) -> bool:
    """A flat basin's metres often have the name of longitudes, and even their units."""
    if str(getattr(variable, "attrs", {}).get("units")).lower() in METRES:
        return False
    values = np.asarray(variable, float)
    if values.ndim == 1 and values.size > 2 and (abs(np.diff(values)) > 180).all():
        return False
    # Holes over land are filled with one number, which may be huge.
    sizes = abs(values[np.isfinite(values)])
    return np.unique(sizes[sizes > MOST_DEGREES]).size < 2


def wraps(name: str, variable: Any) -> bool:
    """Whether it holds longitudes, which come round at 360."""
    is_named = is_geographic("x", name, variable) or matches(r"s?lon.*", name)
    return is_named and may_be_degrees(variable)


def stated_role(variable: Any) -> str | None:
    """`time`, `y` or `x`, by CF's `axis` or `standard_name`."""
    attrs = getattr(variable, "attrs", {})
    if found := re.fullmatch(STANDARD_SIDES, str(attrs.get("standard_name"))):
        return found[1] or {"lat": "y", "long": "x"}[found[2]]
    return {"T": "time", "Y": "y", "X": "x"}.get(str(attrs.get("axis")).upper())


def has_dates(variable: Any) -> bool:
    return (variable.dtype.kind != "m" and holds_times(variable)) or (
        " since " in str(variable.attrs.get("units")).lower()
    )


def role_of_list(name: str, variable: Any) -> str | None:
    """What a variable with one axis would measure, if it were that axis's coordinate."""
    if variable.ndim != 1:
        return None
    named = next((role for role, names in COORDINATES.items() if matches(names, name)), None)
    is_time = variable.attrs.get("standard_name") == "time"
    is_time |= matches("dates?", name) and has_dates(variable)
    role = stated_role(variable) or ("time" if is_time else named)
    is_usable = role and (variable.dtype.kind in "fiu" or holds_times(variable))
    return role if is_usable else None
