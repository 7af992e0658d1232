"""Observations as inputs of a model: placed, sorted by time, and in rows that a job streams."""

import math
from typing import TYPE_CHECKING, Any, Literal

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset, Source
from ebbtide.files.units import METRES
from ebbtide.gauges.attach import merged
from ebbtide.gauges.coordinates import as_map
from ebbtide.gauges.places import Chart
from ebbtide.gauges.starts import stated_start
from ebbtide.observations.placing import landmarks, place

if TYPE_CHECKING:
    from ebbtide.observations.points import Points

#: After a set's name, these name its inputs.
PARTS = "time", "row", "column", "depth", "chart", "most", "start"
OBSERVED, SIGMA = "observed_", "sigma_"


def with_observations(
    inputs: Source,
    name: str,
    observations: Any,
    *,
    start: Any = None,
    mask: str = "mask",
    floor: str | None = None,
    drop_outside: bool = False,
    depth: str | Literal[False] | None = None,
    good: Any = None,
    missing: Any = None,
    most: int | None = None,
    most_in_a_step: int | None = None,
) -> Any:
    """The inputs with a set of observations in place of any of that name, for `eb.Observations`.

    `observations` is a dataset, its file, a dict or a DataFrame. It has `time`, either `lat` and
    `lon` or the map's own `y` and `x`, and perhaps `depth`. Every other variable is a quantity, or
    as `NAME_sigma` its standard error. `start` is the date and time at which the run begins. A
    point on land or off the grid is refused, or left out with `drop_outside`. So is one below
    `floor`, which names an input with the depth of each cell in metres.

    The rest settle what the set leaves unclear. `depth` names the variable with the points' depths,
    or is `False` if none has them. `good` lists the flags of the values to keep, or is a dict of
    such lists by the flags' names, which may be any. `missing` lists the numbers that stand for a
    gap, or is such a dict too.

    `most` leaves room for so many points, of which `most_in_a_step` may fall in one step. Their
    times and number then shape no program, so one that is traced serves every window.
    """
    import xarray

    if not isinstance(name, str) or not name.isidentifier():
        raise InputError("give the observations a name such as `casts`, as the second argument")
    from ebbtide.observations.points import read_points  # pandas is slow to import

    dataset, points = Dataset(inputs), read_points(observations, start, depth, good, missing)
    chart = Chart(dataset, mask, geographic=points.is_geographic)
    for unit in () if points.is_geographic else points.units:
        chart.check_unit(unit)
    kept = _with_values(points)
    kept = kept[np.argsort(points.places["time"][kept], kind="stable")]
    y, x = (points.places[key][kept] for key in "yx")

    def first_of(chosen: NDArray[Any]) -> str:
        return chart.text(f"{y[chosen][0]:g}", f"{x[chosen][0]:g}")

    at = place(chart, y, x)
    if (is_in_a_hole := np.isinf(at[0])).any() and (why := chart.unplaced_water()):
        raise InputError(f"the point of `{name}` at {first_of(is_in_a_hole)} {why}")
    last = np.subtract(chart.wet.shape, 1)
    cells = np.minimum(np.nan_to_num(at.T + 0.5, posinf=0).astype(int), last)
    chart.follow_bounds(cells, y, x)
    cells = chart.original(cells).T
    is_inside = np.isfinite(at[0]) & chart.wet[*cells]
    if floor is not None and "depth" in points.places:
        is_inside &= points.places["depth"][kept] <= _floor(dataset, floor, mask)[*cells]
    if not (drop_outside or is_inside.all()):
        raise InputError(
            f"{np.count_nonzero(~is_inside)} of the {len(kept)} points of `{name}` are on land or "
            f"off the grid{' or below its floor' * bool(floor)}, such as that at "
            f"{first_of(~is_inside)}: `drop_outside=True` leaves them out"
        )
    kept, at = kept[is_inside], at[:, is_inside]

    room = _room(name, len(kept), most, most_in_a_step)
    lists = {key: z for key, z in points.places.items() if key in PARTS}
    lists |= {OBSERVED + key: z for key, z in points.values.items()}
    lists |= {SIGMA + key: z for key, z in points.sigmas.items()}
    lists = {key: z[kept] for key, z in lists.items()} | {"row": at[0], "column": at[1]}
    dims = f"{name}_batch", f"{name}_point"
    new = xarray.Dataset({f"{name}_{key}": (dims, _in_rows(z, room)) for key, z in lists.items()})
    new[f"{name}_chart"] = f"{name}_landmark", landmarks(chart)
    new = new.assign(stated_start(name, start, "UTC"))
    if most is not None:
        new[f"{name}_most"] = min(most_in_a_step or most, most)
    old = {x for x in dataset.names if x.startswith((f"{name}_{OBSERVED}", f"{name}_{SIGMA}"))}
    old |= {f"{name}_{part}" for part in PARTS} & {*dataset.names}
    if old and f"{name}_chart" not in old:
        raise InputError(f"`{min(old)}` is an input already: give the observations another name")
    return merged(dataset, new, old)


def _floor(dataset: Dataset, name: str, mask: str) -> NDArray[Any]:
    depths, wet = as_map(dataset, name), as_map(dataset, mask) > 0
    unit = str(getattr(dataset.label(name), "units", None) or "m").lower()
    if depths.shape != wet.shape or unit not in METRES:
        raise InputError(f"`{name}` must hold a length for each cell of `{mask}`")
    if np.median(np.nan_to_num(depths[wet])) <= 0:
        raise InputError(f"`{name}` must count downward from the surface")
    return depths * METRES[unit]


def _with_values(points: "Points") -> NDArray[np.intp]:
    """The points at which anything was observed."""
    if not points.values:
        raise InputError("the observations have no values, besides their times and positions")
    has_value = np.any([~np.isnan(z) for z in points.values.values()], axis=0)
    for key, z in points.places.items():
        if lacking := np.count_nonzero(has_value & ~np.isfinite(z)):
            what = "position" if key in "yx" else key
            raise InputError(
                f"{lacking} of the observations have a value, but no {what}. If `missing` has "
                "taken a true one for a gap, give that as a dict by the variables' names"
            )
    return np.flatnonzero(has_value)


def _room(name: str, count: int, most: int | None, most_in_a_step: int | None) -> int:
    for word, x in ("most", most), ("most_in_a_step", most_in_a_step):
        if x is not None and not (isinstance(x, int | np.integer) and x > 0):
            raise InputError(f"`{word}` is {x!r}, but must be an integer, 1 or more")
    if most is None and most_in_a_step:
        raise InputError("`most_in_a_step` needs `most`, for the whole set")
    if most is not None and count > most:
        raise InputError(f"`{name}` has {count} points, but `most` is {most}")
    return count if most is None else most


def _in_rows(values: NDArray[Any], room: int) -> NDArray[Any]:
    """NaN fills the rest. An empty set has one row."""
    width = math.isqrt(room) + 1
    spare = max(1, -(-room // width)) * width - len(values)
    return np.append(values, np.full(spare, np.nan)).reshape(-1, width)
