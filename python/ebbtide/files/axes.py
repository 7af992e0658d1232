"""Named axes. A model sees one layout, whatever the order and direction of a file's axes."""

import re
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError

if TYPE_CHECKING:
    import xarray

# What CF, NEMO, ROMS, MITgcm, WRF and CMIP files call their axes.
NAMES = {
    "time": r"t|time|steps?|time_\w+|\w+_time",
    "y": r"y|j|n[yj]|[yj]_\w+|y[cghqtuv](_ocean)?|n?lat(itude)?|rlat|eta_\w+|south_north\w*"
    r"|north(ing)?|rows?",
    "x": r"x|i|n[xi]|[xi]_\w+|x[cghqtuv](_ocean)?|n?lon(gitude)?|rlon|xi_\w+|west_east\w*"
    r"|east(ing)?|col(umn)?s?",
}
GEOGRAPHIC = {
    "y": ("latitude", r"degrees?_?n(orth)?", r"(nav_)?lat(itude)?(_rho)?"),
    "x": ("longitude", r"degrees?_?e(ast)?", r"(nav_)?lon(gitude)?(_rho)?"),
}


def is_geographic(role: str, name: str, variable: Any) -> bool:
    """Whether a variable holds latitudes, for the role `y`, or longitudes, for `x`."""
    standard_name, units, names = GEOGRAPHIC[role]
    attrs = getattr(variable, "attrs", {})
    return (
        attrs.get("standard_name") == standard_name
        or _matches(units, attrs.get("units"))
        or _matches(names, name)
    )


def _matches(pattern: str, text: Any) -> bool:
    return re.fullmatch(pattern, str(text), re.IGNORECASE) is not None


class Label(NamedTuple):
    """What xarray knows of an array, beside its numbers, and how a model sees it."""

    dims: tuple[str, ...]
    shape: tuple[int, ...]
    coords: dict[str, Any]
    units: str | None
    #: The axes in the model's order, and those of them that it sees from their other end.
    order: tuple[str, ...]
    flipped: tuple[str, ...]

    @property
    def model_shape(self) -> tuple[int, ...]:
        return tuple(self.shape[self.dims.index(dim)] for dim in self.order)

    @property
    def is_rearranged(self) -> bool:
        return self.order != self.dims or bool(self.flipped)

    def arrange(self, stored: NDArray[Any]) -> NDArray[Any]:
        """From the user's layout to the model's."""
        turned = stored.transpose([self.dims.index(dim) for dim in self.order])
        return np.flip(turned, tuple(map(self.order.index, self.flipped)))

    def restore(self, values: NDArray[Any]) -> "xarray.DataArray":
        """From the model's layout to the user's, with its coordinates."""
        import xarray

        values = np.flip(values, tuple(map(self.order.index, self.flipped)))
        return xarray.DataArray(values, self.coords, self.order).transpose(*self.dims)


def label_among(labels: Iterable[Label], names: tuple[str, ...], shape: tuple[int, ...]) -> Label:
    """For an array that a model made, whose last axes have these names: the layout and coordinates
    of the inputs that have such axes. With no names, its last axes are those of the maps that have
    their shape, if the maps agree."""
    labels = list(labels)
    if not names:
        maps = [x.order for x in labels if x.dims[1:] and x.model_shape == shape[-len(x.dims) :]]
        names = max(maps, key=len, default=())
        names = names if all(dims == names[-len(dims) :] for dims in maps) else ()
    names = names[max(len(names) - len(shape), 0) :]
    order = (*(f"dim_{i}" for i in range(len(shape) - len(names))), *names)
    sizes = dict(zip(order, shape, strict=True))
    fitting = [x for x in labels if {*x.dims} <= {*names} and x.shape == (*map(sizes.get, x.dims),)]
    last = max((x.dims for x in fitting if x.dims[1:]), key=len, default=())
    dims = (*(dim for dim in order if dim not in last), *last)
    coords = {key: c for x in fitting if x.dims for key, c in x.coords.items()}
    flipped = tuple({dim for x in fitting for dim in x.flipped})
    return Label(dims, tuple(map(sizes.__getitem__, dims)), coords, None, order, flipped)


class Axes:
    """The axes of a set of variables. Time comes first, y and x come last, and all three ascend.
    Other axes keep the order of the first of the largest variables that have them."""

    def __init__(self, variables: Mapping[str, Any]) -> None:
        self._named = {name: x for name, x in variables.items() if hasattr(x, "dims")}
        self._largest_first = sorted((x.dims for x in self._named.values()), key=len, reverse=True)
        self._flipped: dict[str, bool] = {}
        self._roles = {dim: self._role(dim) for dim in set().union(*self._largest_first)}

    def _role(self, dim: str) -> str | None:
        """`time`, `y` or `x`, if the axis's coordinate or its name says so."""
        coordinate = self._named.get(dim)
        attrs = getattr(coordinate, "attrs", {})
        stated = {"T": "time", "Y": "y", "X": "x"}.get(str(attrs.get("axis")))
        if coordinate is not None and (
            coordinate.dtype.kind == "M" or " since " in str(attrs.get("units"))
        ):
            stated = "time"
        return (
            stated
            or next((role for role in "yx" if self._geographic(role, dim)), None)
            or next((role for role, names in NAMES.items() if _matches(names, dim)), None)
        )

    def of_map(self, dims: tuple[str, ...]) -> tuple[str, str] | None:
        """The y and x among some axes, if they have one of each."""
        y, x = ([dim for dim in dims if self._roles[dim] == role] for role in "yx")
        return (y[0], x[0]) if len(y) == len(x) == 1 else None

    def order(self, dims: tuple[str, ...]) -> tuple[str, ...]:
        last = self.of_map(dims) or ()
        first = [dim for dim in dims if self._roles[dim] == "time"]
        others = [dim for dim in dims if dim not in (*first, *last)]
        example = next((given for given in self._largest_first if {*others} <= {*given}), dims)
        return (*first, *sorted(others, key=example.index), *last)

    def flipped(self, dims: tuple[str, ...]) -> tuple[str, ...]:
        for dim in dims:
            if dim not in self._flipped:
                self._flipped[dim] = self._descends(dim)
        return tuple(dim for dim in dims if self._flipped[dim])

    def _descends(self, dim: str) -> bool:
        role = self._roles[dim]
        spans_a_map = any(dim in (self.of_map(dims) or ()) for dims in {*self._largest_first})
        if role is None or (role != "time" and not spans_a_map):
            return False
        geographic = spans_a_map and self._geographic(role, dim)
        name = geographic or dim
        if name not in self._named or self._named[name].dtype.kind not in "fiumM":
            return False
        values = np.asarray(self._named[name])
        if values.shape != (values.size,) or values.size < 2:
            return False
        if geographic and role == "x":
            values = np.unwrap(values.astype(float), period=360)
        descends = bool((values[1:] < values[:-1]).all())
        if spans_a_map and not descends and not (values[1:] > values[:-1]).all():
            raise InputError(
                f"the coordinate `{name}` neither rises nor falls throughout, so cells that are "
                f"stored side by side are not neighbours: use `dataset.sortby({name!r})`"
            )
        return descends

    def _geographic(self, role: str, dim: str) -> str | None:
        """The variable with an axis's latitudes or longitudes. An axis with both is a list of
        places, not a side of a map."""
        along = {name: x for name, x in self._named.items() if x.dims == (dim,)}
        found = {r: [name for name, x in along.items() if is_geographic(r, name, x)] for r in "yx"}
        others = any(names for other, names in found.items() if other != role)
        return found[role][0] if found[role] and not others else None
