"""A dataset of observations, as lists with one entry for each point."""

from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.clocks import dated
from ebbtide.files.units import METRES, seconds_in, split_origin
from ebbtide.gauges.table import SIGMA

#: The names, and the standard names, of the variables that say when and where.
ROLES = {
    "time": ("time",),
    "lat": ("lat", "latitude"),
    "lon": ("lon", "longitude"),
    "y": ("y", "northing", "projection_y_coordinate"),
    "x": ("x", "easting", "projection_x_coordinate"),
    "depth": ("depth",),
}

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


def read_points(source: Any, start: Any) -> Points:
    import xarray

    if hasattr(source, "columns"):
        table = source.reset_index(drop=not any(source.index.names))
        source = {str(name): _plain(column) for name, column in table.items()}
    dataset = Dataset(source)
    found = {role: _variable(dataset, role) for role in ROLES}
    is_geographic = bool(found["lat"] and found["lon"])
    roles = {"time": "time"} | ({"y": "lat", "x": "lon"} if is_geographic else {"y": "y", "x": "x"})
    if not all(found[role] for role in roles.values()):
        raise InputError(
            "observations need `time`, and either `lat` and `lon` or `y` and `x`. These have "
            + ", ".join(f"`{name}`" for name in dataset.names)
        )
    places = {key: _array(dataset, found[role]) for key, role in roles.items()}
    units = {str(places[key].attrs.get("units", "")).lower() for key in "yx"} - {""}
    places["time"] = _seconds(places["time"], dataset.variables[found["time"]], start)
    if found["depth"]:
        places["depth"] = _metres_down(
            _array(dataset, found["depth"]), dataset.variables[found["depth"]]
        )
    others = {*found.values(), *getattr(dataset.source, "coords", ())}
    quantities = {
        name: _array(dataset, name)
        for name in dataset.names
        if name not in others and _holds_numbers(dataset.variables[name])
    }
    # These count even as coordinates, and must not be passed over as text.
    errors = [name + SIGMA for name in quantities if name + SIGMA in dataset.names]
    quantities |= {name: _array(dataset, name) for name in errors if name not in quantities}
    arrays = [*places.values(), *quantities.values()]
    is_labelled = all(not x.ndim or hasattr(dataset.variables[x.name], "dims") for x in arrays)
    if not is_labelled and len({x.dims for x in arrays if x.ndim}) > 1:
        raise InputError("the observations have different axes, so all need names: use xarray")
    try:
        alike = xarray.broadcast(*arrays) if is_labelled else np.broadcast_arrays(*arrays)
    except ValueError as error:
        shapes = ", ".join(f"`{x.name}` {x.shape}" for x in arrays)
        raise InputError(f"the observations' shapes do not fit together: {shapes}") from error
    lists = [np.asarray(x, float).ravel() for x in alike]
    values = dict(zip(quantities, lists[len(places) :], strict=True))
    sigmas = {name: values.pop(name + SIGMA) for name in quantities if name + SIGMA in values}
    for name in sigmas:
        if len({quantities[x].attrs.get("units") for x in (name, name + SIGMA)} - {None}) > 1:
            raise InputError(f"`{name}` and `{name}{SIGMA}` state different units: convert one")
    for name in (name for name in values if quantities[name].size < alike[0].size):
        raise InputError(
            f"`{name}` has shape {quantities[name].shape}, but the points have {alike[0].shape}, "
            "so its values would count several times: select the variables that belong together"
        )
    return Points(is_geographic, units, dict(zip(places, lists, strict=False)), values, sigmas)


def _plain(column: Any) -> Any:
    """Dates with a zone come in UTC."""
    return (column.dt.tz_convert(None) if hasattr(column.dtype, "tz") else column).to_numpy()


def _variable(dataset: Dataset, role: str) -> str:
    def fits(name: str) -> bool:
        attrs: Mapping[str, Any] = getattr(dataset.variables[name], "attrs", {})
        return name.lower() in ROLES[role] or attrs.get("standard_name") in ROLES[role]

    first, *others = [*filter(fits, dataset.names)] or [""]
    if others:
        raise InputError(f"both `{first}` and `{others[0]}` could be the `{role}`: drop one")
    return first


def _holds_numbers(variable: Any) -> bool:
    return (variable if hasattr(variable, "dtype") else np.asarray(variable)).dtype.kind in "fiu"


def _array(dataset: Dataset, name: str) -> Any:
    import xarray

    array = dataset.as_stored(name)
    if not _holds_numbers(array):
        raise InputError(f"`{name}` must hold numbers, or times as `datetime64`")
    dims, attrs = getattr(array, "dims", None), getattr(array, "attrs", {})
    return xarray.DataArray(np.asarray(array, float), dims=dims, name=name, attrs=attrs)


def _seconds(times: Any, stored: Any, start: Any) -> Any:

    from ebbtide.gauges.times import moment

    is_zoned = hasattr(getattr(stored, "dtype", None), "tz")
    exact = (
        np.asarray(getattr(stored, "data", stored), "M8[ns]") if is_zoned else np.asarray(stored)
    )
    if exact.dtype.kind not in "mM":
        unit, origin = split_origin(str(times.attrs.get("units", "s")))
        if origin is None and exact.dtype.kind in "fiu" and (length := seconds_in(unit)):
            return times * length
        if origin and exact.dtype.kind in "fiu":
            try:
                exact = dated(times.variable).values
            except ValueError as error:
                raise InputError(f"`{times.name}` cannot be read: {error}") from error
    if exact.dtype.kind == "M":
        if start is None:
            raise InputError(
                "the observations have dates: give `start`, the date and time at which the run "
                "begins"
            )
        exact = exact - moment(start, "UTC").to_datetime64()
    if exact.dtype.kind != "m":
        raise InputError(
            f"`{times.name}` must hold dates of the usual calendar as `datetime64`, or the time "
            "from the start in a unit such as `s`"
        )
    return times.copy(data=exact / np.timedelta64(1, "s"))


def _metres_down(depths: Any, stored: Any) -> Any:
    unit = str(depths.attrs.get("units", "m")).lower()
    if unit not in METRES:
        raise InputError(f"`{depths.name}` is in `{unit}`: convert it to metres")
    is_up = str(getattr(stored, "attrs", {}).get("positive")).lower() == "up"
    if is_up or (depths < 0).sum() > (depths > 0).sum():
        raise InputError(f"`{depths.name}` counts upward, but depths must count downward")
    return depths * METRES[unit]
