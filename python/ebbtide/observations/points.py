"""A dataset of observations, as lists with one entry for each point."""

import re
from collections.abc import Mapping
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.hemispheres import ADVICE, counts_backwards
from ebbtide.files.roles import matches
from ebbtide.files.units import METRES, same_units
from ebbtide.gauges.headings import Heading
from ebbtide.observations import depths, flags, times
from ebbtide.observations.marks import without_marks, without_stated
from ebbtide.observations.variables import ROLES, Variable, errors_of, with_role

Lists = dict[str, NDArray[np.float64]]


class Points(NamedTuple):
    is_geographic: bool
    #: Those that `y` and `x` state.
    units: set[str]
    #: `time` in seconds from the start, `y`, `x`, and any `depth` in metres downward.
    places: Lists
    #: By quantity.
    values: Lists
    sigmas: Lists


def read_points(source: Any, start: Any, depth: depths.Choice, good: Any, missing: Any) -> Points:
    if hasattr(source, "columns"):
        table = source.reset_index(drop=not any(source.index.names))
        source = {str(name): _plain(column) for name, column in table.items()}
    dataset = Dataset(source)
    variables = [Variable(dataset, name) for name in dataset.names]
    for option, given in ("missing", missing), ("good", good):
        for name in given.keys() - {*dataset.names} if isinstance(given, Mapping) else ():
            raise InputError(f"`{option}` is given for `{name}`, which the observations lack")
    declared = good.keys() if isinstance(good, Mapping) else ()
    flagging = [x for x in variables if x.name in declared or flags.is_flag(x, variables)]
    variables = [x for x in variables if x not in flagging]
    places = _Places(variables, start, depth, missing)

    others = [x for x in variables if x not in places.variables]
    values, errors = _quantities(others, places, {x.says("bounds") for x in variables})
    values = {x: without_marks(z, missing) for x, z in values.items()}
    sigmas = {x: without_marks(z.numbers(), missing) / _multiplier(z) for x, z in errors.items()}
    arrays = [*places.arrays.values(), *values.values(), *sigmas.values()]
    axes = set().union(*map(_axes, arrays))

    def bears_on_points(flag: Variable) -> bool:
        """It may have an axis of its own, with an entry for each test."""
        own = _axes(flag.stored) if flag.is_labelled else axes
        # Argo's grade of a profile only sums up the flags of its levels.
        is_summary = flag.word in {f"profile_{x.word}" for x in flagging}
        fits = own <= axes or own >= axes > set() or any(map(flag.is_ancillary_to, values))
        if not fits and not is_summary:
            _require_other_points(flag, variables, arrays)
        return fits and not is_summary

    bearing = [*filter(bears_on_points, flagging)]
    about = flags.subjects(bearing, variables, [*values], places.variables, declared)
    chosen = flags.chosen([flag for flag in about if about[flag]], good)
    passing = {x: flags.passes(x, chosen.get(x.name)) for x in about if about[x]}
    passing = {x: z.all(_axes(z) - axes) if x.is_labelled else z for x, z in passing.items()}

    lists = _as_lists([*arrays, *passing.values()], dataset)
    for flag in passing:
        for x in about[flag]:
            lists[x.name] = np.where(lists[flag.name], lists[x.name], np.nan)
    return Points(
        places.is_geographic,
        places.units,
        {key: lists[z.name] for key, z in places.arrays.items()},
        {x.name: lists[x.name] for x in values},
        {x.name: lists[z.name] for x, z in sigmas.items()},
    )


def _require_other_points(flag: Variable, variables: list[Variable], arrays: list[Any]) -> None:
    """For a flag on axes that the points lack. It is theirs by position, if it is as long as they
    are, and is not about some variable on its own axes."""
    ours = {dim: n for z in arrays for dim, n in z.sizes.items()}
    strange = _axes(flag.stored) - ours.keys()
    beside = [x for x in variables if x.is_labelled and strange <= _axes(x.stored)]
    is_theirs = any(flags.is_about(flag, x) for x in beside if x.stored.dims != (x.name,))
    if (
        strange
        and not is_theirs
        and {flag.stored.sizes[dim] for dim in strange} <= {*ours.values()}
    ):
        raise InputError(
            f"it is unclear whether `{flag.name}` is about these points, since its axes are "
            f"{flag.stored.dims}, and theirs are {(*ours,)}: give it their axes, or drop it"
        )


class _Places:
    """When and where the points are, and the variables that say so."""

    def __init__(
        self, variables: list[Variable], start: Any, depth: depths.Choice, missing: Any
    ) -> None:
        time, y, x = (with_role(variables, role) for role in ("time", "lat", "lon"))
        self.is_geographic = bool(y and x)
        if not self.is_geographic:
            y, x = (with_role(variables, role) for role in "yx")
        if not (time and y and x):
            raise InputError(
                "observations need `time`, and either `lat` and `lon` or `y` and `x`. These have "
                + ", ".join(f"`{each.name}`" for each in variables)
            )
        others = [each for each in variables if each not in (time, y, x)]
        times.check_stands_alone(time, others)
        offsets, vertical = times.offsets_among(others), depths.vertical(others, depth)
        self.variables = [time, y, x, *offsets, *filter(None, [vertical])]
        for place, role in (y, ROLES["lat"]), (x, ROLES["lon"]), (vertical, "depth"):
            for other in others if place else ():
                _check_is_no_part(other, place, role)
        self.units = {y.units.lower(), x.units.lower()} - {""}
        self.may_lack_depths = not vertical and depth is None

        when = times.seconds(time, start, missing)
        for offset in offsets:
            when = when + times.seconds(offset, None, missing)
        times.check_is_whole(time, when, start, others)
        self.arrays = {"time": when.rename(time.name)}
        for key, each in ("y", y), ("x", x):
            numbers = without_stated(each.numbers(), missing)
            self.arrays[key] = _degrees(key, each, numbers) if self.is_geographic else numbers
        if vertical:
            latitudes = self.arrays["y"] if self.is_geographic else None
            self.arrays["depth"] = depths.metres_down(vertical, latitudes, missing)


def _check_is_no_part(other: Variable, place: Any, names: str) -> None:
    """A place's unit, minutes or hemisphere may be in a column of their own, which is not read."""
    stem = rf"(?:{names}|{re.escape(place.word)})"
    if not (found := re.fullmatch(rf"{stem}_(\w+)|(\w+)_{stem}", other.word)):
        return
    role = Heading.of(found[1] or found[2]).role
    is_text = other.kind in "OSUT"
    texts = {x.strip() for x in np.unique(other.as_given().astype(str))} if is_text else set()
    texts -= {"", "nan", "None", "<NA>"}
    is_angle = names != "depth" and place.word not in "yx"
    is_usual = all(
        matches(r"deg\w*", x) if is_angle else same_units(x, place.units or "m") for x in texts
    )
    is_a_part = role in ("minute", "second") and is_angle
    if is_a_part or (role == "units" and not is_usual) or {*map(str.upper, texts)} & {"S", "W"}:
        raise InputError(
            f"`{other.name}` may hold a part of the points' `{place.name}`, or its unit: put all "
            f"of that in `{place.name}`, and drop `{other.name}`"
        )


def _degrees(role: str, variable: Variable, angles: Any) -> Any:
    """North or east."""
    name, units = variable.name, variable.units
    if units.lower() in METRES or variable.says("standard_name").startswith("grid_"):
        raise InputError(f"`{name}` says that it is no true latitude or longitude: convert it")
    if matches(r"rad(ians?)?([\W_].*)?", units):
        angles = np.degrees(angles)
    is_unsigned = not ((angles < 0) | (angles > 180)).any()
    if not counts_backwards(role, name, variable.attrs | {"units": units}, is_unsigned=is_unsigned):
        return angles
    if (angles < 0).any():
        raise InputError(
            f"`{name}` counts south or west and has negative values, which may lie on either "
            f"side: {ADVICE}"
        )
    return -angles


def _multiplier(errors: Variable) -> float:
    """How many standard errors each of its values is."""
    stated = errors.attrs.get("standard_error_multiplier", 1)
    with suppress(ValueError):
        if 0 < (number := np.asarray(stated, float).item()) < np.inf:
            return float(number)
    raise InputError(f"the `standard_error_multiplier` of `{errors.name}` is no positive number")


def _quantities(
    variables: list[Variable], places: _Places, bounds: set[str]
) -> tuple[dict[Variable, Any], dict[Variable, Variable]]:
    """Their values, and the variables with their standard errors. A quantity has a value of its own
    for each point. Other numbers, such as those of casts, would count several times."""
    numeric = [x for x in variables if x.kind in "fiu" and not x.is_coordinate]
    errors = {x: found for x in numeric if (found := errors_of(x, variables))}
    numbers = {
        x: flags.without_own_flags(x)
        for x in numeric
        if x not in errors.values() and x.name not in bounds
    }
    placed = set().union(*map(_axes, places.arrays.values()))
    widest = max(
        (_axes(z) for z in numbers.values() if _axes(z) >= placed), key=len, default=placed
    )
    values = {x: z for x, z in numbers.items() if _axes(z) == widest}
    for x, z in () if values else numbers.items():
        raise InputError(
            f"`{x.name}` has shape {z.shape}, and lacks an axis of the points, so its values would "
            "count several times: select the variables that belong together"
        )
    for x in values:
        if x.is_labelled and places.may_lack_depths and widest - placed:
            raise InputError(
                f"nothing says where the values of `{x.name}` lie along `{min(widest - placed)}`: "
                + depths.ADVICE
            )
        if sigma := errors.get(x):
            if sigma.units and not same_units(x.units or "1", sigma.units):
                raise InputError(
                    f"`{x.name}` and `{sigma.name}` have different units: give both the same"
                )
            if not _axes(sigma.numbers()) <= widest:
                raise InputError(f"`{sigma.name}` has an axis that `{x.name}` lacks")
    return values, {x: errors[x] for x in values if x in errors}


def _axes(array: Any) -> set[str]:
    return {dim for dim, size in array.sizes.items() if size != 1}


def _as_lists(arrays: list[Any], dataset: Dataset) -> Lists:
    import xarray

    is_labelled = all(not x.ndim or hasattr(dataset.variables[x.name], "dims") for x in arrays)
    if not is_labelled and len({x.dims for x in arrays if x.ndim}) > 1:
        raise InputError("the observations have different axes, so all need names: use xarray")
    try:
        alike = xarray.broadcast(*arrays) if is_labelled else np.broadcast_arrays(*arrays)
    except ValueError as error:
        shapes = ", ".join(f"`{x.name}` {x.shape}" for x in arrays)
        raise InputError(f"the observations' shapes do not fit together: {shapes}") from error
    return {x.name: np.asarray(z).ravel() for x, z in zip(arrays, alike, strict=True)}


def _plain(column: Any) -> Any:
    """Dates keep their zone, which NumPy's cannot."""
    if column.empty and column.dtype.kind == "O":  # Nothing has shown its type.
        return np.zeros(0)
    return column.array if hasattr(column.dtype, "tz") else column.to_numpy()
