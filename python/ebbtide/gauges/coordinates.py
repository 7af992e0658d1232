"""Which inputs say where on Earth the cells of a map are, and which of their values to believe."""

import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.hemispheres import ADVICE, counts_backwards
from ebbtide.files.roles import is_geographic

# What MOM, NEMO, POP and WRF call the positions of their cells' centres, often with no units.
CENTRES = {
    "y": r"geolat(_t)?|gphit|tlat|xlat(_m)?",
    "x": r"geolon(_t)?|glamt|tlong?|xlong(_m)?",
}
WORDS = {"y": "lat", "x": "lon"}


def as_map(dataset: Dataset, name: str) -> NDArray[Any]:
    """An input without the axes of length one that lead it, as a time does in NEMO's grid files."""
    values = dataset[name]
    return values.reshape(values.shape[-2:]) if {*values.shape[:-2]} == {1} else values


def latitudes_and_longitudes(dataset: Dataset, name: str) -> list[list[str]]:
    """The inputs that may hold a map's latitudes, and those that may hold its longitudes. Beside
    coordinates with two axes, those with one are only nominal."""
    label, labels, shape = dataset.label(name), dataset.labels(), as_map(dataset, name).shape

    def axes_shared(role: str, axis: int, other: str) -> int:
        theirs = labels.get(other)
        if not _holds_degrees(role, other, dataset.variables[other] if theirs else None):
            return 0
        if label and theirs:
            if theirs.order[-2:] == label.order[-2:] and np.prod(theirs.shape) == np.prod(shape):
                return 2
            return int(theirs.order == (label.order[-2:][axis],))
        return {(shape[axis],): 1, shape: 2}.get(as_map(dataset, other).shape, 0)

    found = []
    for axis, role in enumerate("yx"):
        fits = {other: axes_shared(role, axis, other) for other in dataset.names}
        most = max(1, *fits.values())
        best = [other for other, axes in fits.items() if axes == most]
        found.append([other for other in best if other in _named_by(dataset, name)] or best)
        # Its axis has been laid out to rise, and so a model would see the map mirrored.
        for other in labels.keys() & found[-1][:1]:
            if counts_backwards(role, other, dataset.variables[other].attrs):
                raise InputError(f"`{other}` counts south or west: {ADVICE}")
    return found


def true_coordinates(dataset: Dataset, name: str) -> list[str]:
    """The one input with a map's latitudes, and the one with its longitudes."""
    found = latitudes_and_longitudes(dataset, name)
    for role, (first, *others) in zip("yx", (names or [""] for names in found), strict=True):
        if not first:
            raise InputError(
                f"latitudes and longitudes are needed, but the cells of `{name}` have none: add "
                "the inputs `lat` and `lon`, in degrees, with one or two axes"
            )
        for other in others:
            if not np.allclose(dataset[first], dataset[other], rtol=0, atol=1e-5, equal_nan=True):
                raise InputError(
                    f"both `{first}` and `{other}` could say where the cells of `{name}` are: drop "
                    f"the one that does not, or name the other in the `coordinates` of `{name}`"
                )
        for lost in set(_named_by(dataset, name)) - set(dataset.names):
            is_true = re.fullmatch(CENTRES[role], lost.lower()) or lost == "nav_" + WORDS[role]
            if is_true and dataset[first].ndim == 1:
                raise InputError(
                    f"`{name}` names `{lost}` among its `coordinates`, but the inputs lack it, and "
                    f"`{first}` may be only nominal: add `{lost}` from the model's grid file"
                )
    return [names[0] for names in found]


def own_coordinates(dataset: Dataset, name: str) -> list[str]:
    """The names of a map's y and x. They need not be those of its axes, nor be among the inputs."""
    label = dataset.label(name)
    if label is None:
        return ["y", "x"]
    found = []
    for role, axis, way in zip("yx", label.order[-2:], ["northing", "easting"], strict=True):
        fitting = [
            other
            for order in (label.order, label.order[-2:], (axis,))
            for other, theirs in dataset.labels().items()
            if theirs.order == order
            and (order != (axis,) or axis not in dataset.names)
            and (
                other.lower() in (role, f"{role}_rho", way)
                or dataset.variables[other].attrs.get("standard_name")
                == f"projection_{role}_coordinate"
            )
        ]
        found.append(next(iter(fitting), axis))
    return found


def holes(lat: NDArray[Any], lon: NDArray[Any], wet: NDArray[Any]) -> NDArray[Any]:
    """The cells whose coordinates are a fill value. Models that skip their blocks of land leave
    NaN there, or a huge number, or one such as 0 or -1 that looks like a position."""
    found = ~((np.abs(lat) <= 90) & (np.abs(lon) <= 720)) | ((lat == lon) & ~wet)
    for y, x, marks in (lat, lon, found), (lat.T, lon.T, found.T):
        is_repeated = (y[1:] == y[:-1]) & (x[1:] == x[:-1])
        marks[1:] |= is_repeated
        marks[:-1] |= is_repeated
    return found


def _holds_degrees(role: str, name: str, variable: Any) -> bool:
    attrs = getattr(variable, "attrs", {})
    if not is_geographic(role, name, variable) and not re.fullmatch(CENTRES[role], name.lower()):
        return False
    # A rotated pole's degrees, or a projection's metres, may be called `lat` and `lon` too.
    is_rotated = str(attrs.get("standard_name")).startswith(("grid_", "projection_"))
    return not is_rotated and not re.match(r"rad|k?m$|(kilo)?met", str(attrs.get("units")).lower())


def _named_by(dataset: Dataset, name: str) -> list[str]:
    """CF's `coordinates`, which xarray moves from a variable's attributes to its encoding."""
    variable = dataset.variables[name] if dataset.label(name) else None
    stated = getattr(variable, "encoding", {}) | getattr(variable, "attrs", {})
    return str(stated.get("coordinates") or "").split()
