"""Named axes. A model sees one layout, whatever the order and direction of a file's axes."""

import re
from collections.abc import Container, Iterable, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.values import holds_times

if TYPE_CHECKING:
    import xarray

# What CF, NEMO, ROMS, MITgcm, WRF and CMIP files call their axes.
NAMES = {
    "time": r"t|time|steps?|time_\w+|\w+_time",
    "y": r"y|j|n[yj]|[yj]_\w+|y[cghqtuv](_ocean)?|yp1|[nrs]?lat(itude)?([cghqtuv]|_\w+)?"
    r"|eta_\w+|south_north\w*|north(ing)?|rows?",
    "x": r"x|i|n[xi]|[xi]_\w+|x[cghqtuv](_ocean)?|xp1|[nrs]?lon(gitude)?([cghqtuv]|_\w+)?"
    r"|xi_\w+|west_east\w*|east(ing)?|col(umn)?s?",
}
VERTICAL = r"[nk]?[zk]\w?|[zks]_\w+|\w*(depth|lev|layer|height|sigma|bottom_top)\w*"
STANDARD_SIDES = r"projection_([yx])_(?:angular_)?coordinate|grid_(lat|long)itude"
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
    #: The axes along which the user has it the other way round from `coords`, as one in a dict may.
    turned: tuple[str, ...] = ()

    @property
    def model_shape(self) -> tuple[int, ...]:
        return tuple(self.shape[self.dims.index(dim)] for dim in self.order)

    @property
    def is_rearranged(self) -> bool:
        return self.order != self.dims or bool(self.flipped)

    @property
    def layout(self) -> tuple[bool, bool, bool]:
        """Of a map's two sides: whether they are stored transposed, and whether each is flipped."""
        *_, y, x = self.order
        return self.dims.index(x) < self.dims.index(y), y in self.flipped, x in self.flipped

    def arrange(self, stored: NDArray[Any]) -> NDArray[Any]:
        """From the layout of `coords` to the model's."""
        turned = stored.transpose([self.dims.index(dim) for dim in self.order])
        return np.flip(turned, tuple(map(self.order.index, self.flipped)))

    def restore(self, values: NDArray[Any]) -> "xarray.DataArray":
        """From the model's layout to the user's, with its coordinates."""
        import xarray

        values = np.flip(values, tuple(map(self.order.index, self.flipped)))
        array = xarray.DataArray(values, self.coords, self.order).transpose(*self.dims)
        return array.isel({dim: slice(None, None, -1) for dim in self.turned})


def label_among(
    labels: Mapping[str, Label],
    read: Container[str],
    names: tuple[str, ...],
    shape: tuple[int, ...],
) -> Label:
    """For an array that a model made, whose last axes have these names: the layout and coordinates
    of the inputs that have such axes. With no names, its last axes are those of the maps that have
    their shape. If those differ, it takes what they share, with those that were `read` first."""
    maps = {
        k: x for k, x in labels.items() if x.dims[1:] and x.model_shape == shape[-len(x.dims) :]
    }
    if len({x.layout for x in maps.values()}) > 1:
        maps = {name: x for name, x in maps.items() if name in read} or maps
    like = max(maps.values(), key=lambda x: len(x.dims), default=None)
    if like and not names:
        names = like.order
        if any(x.order != names[-len(x.order) :] for x in maps.values()):
            return _label_shared(list(maps.values()), shape)
    names = names[max(len(names) - len(shape), 0) :]
    order = (*(f"dim_{i}" for i in range(len(shape) - len(names))), *names)
    sizes = dict(zip(order, shape, strict=True))
    fitting = [
        x
        for x in labels.values()
        if {*x.dims} <= {*names} and x.shape == (*map(sizes.get, x.dims),)
    ]
    last = max((x.dims for x in fitting if x.dims[1:]), key=len, default=())
    dims = (*(dim for dim in order if dim not in last), *last)
    coords = {key: c for x in fitting if x.dims for key, c in x.coords.items()}
    flipped = {dim for x in fitting for dim in x.flipped}
    # A model's own names for y and x, where the inputs have others.
    known = {dim for x in labels.values() for dim in x.dims}
    for role, at in ("y", -2), ("x", -1):
        is_own = maps and order[at] not in known and _matches(NAMES[role], order[at])
        if is_own and all(x.order[at] in x.flipped for x in maps.values()):
            flipped.add(order[at])
    return Label(dims, tuple(map(sizes.__getitem__, dims)), coords, None, order, tuple(flipped))


def _label_shared(maps: list[Label], shape: tuple[int, ...]) -> Label:
    """Maps on different points, such as cells and faces, may still be stored in the same way."""
    if len({x.layout for x in maps}) > 1:
        raise InputError(
            "the inputs' maps of its shape are stored in different ways: name its axes with "
            "`eb.label_output(name, dims=...)`"
        )
    like, order = maps[0], [f"dim_{i}" for i in range(len(shape))]
    for at in -2, -1:
        if len({x.order[at] for x in maps}) == 1:
            order[at] = like.order[at]
    sides = dict(zip(like.order[-2:], order[-2:], strict=True))
    dims = (*order[:-2], *(sides[dim] for dim in like.dims if dim in sides))
    coords = {key: c for key, c in like.coords.items() if c.dims and {*c.dims} <= {*order}}
    flipped = tuple(sides[dim] for dim in like.flipped if dim in sides)
    stored = tuple(shape[order.index(dim)] for dim in dims)
    return Label(dims, stored, coords, None, tuple(order), flipped)


class Axes:
    """The axes of a set of variables. Time comes first, y and x come last, and all three ascend.
    Other axes keep the order of the first of the largest variables that have them."""

    def __init__(self, variables: Mapping[str, Any]) -> None:
        self._named = {name: x for name, x in variables.items() if hasattr(x, "dims")}
        self._largest_first = sorted((x.dims for x in self._named.values()), key=len, reverse=True)
        self._sizes = {dim: n for x in self._named.values() for dim, n in x.sizes.items()}
        self._flipped: dict[str, bool] = {}
        self._roles = {dim: self._role(dim) for dim in set().union(*self._largest_first)}
        self._roles |= {dim: self._staggered_role(dim) for dim, x in self._roles.items() if not x}

    def role(self, dim: str) -> str | None:
        return self._roles[dim]

    def places(self, dim: str) -> tuple[str, NDArray[Any]] | None:
        """The name and the rising values of the coordinate that places an axis's cells."""
        values = self._positions(dim)
        if values is None or values.dtype.kind not in "fiu" or self._only_counts(dim):
            return None
        return self._coordinate(dim), np.sort(values)

    def _role(self, dim: str) -> str | None:
        """`time`, `y` or `x`, if the axis's coordinate or its name says so."""
        coordinate = self._named.get(dim)
        attrs = getattr(coordinate, "attrs", {})
        stated = {"T": "time", "Y": "y", "X": "x"}.get(str(attrs.get("axis")).upper())
        if found := re.fullmatch(STANDARD_SIDES, str(attrs.get("standard_name"))):
            stated = found[1] or {"lat": "y", "long": "x"}[found[2]]
        if coordinate is not None and (
            (coordinate.dtype.kind != "m" and holds_times(coordinate))
            or " since " in str(attrs.get("units")).lower()
        ):
            stated = "time"
        return (
            stated
            or next((role for role in "yx" if self._geographic(role, dim)), None)
            or next((role for role, names in NAMES.items() if _matches(names, dim)), None)
        )

    def _staggered_role(self, dim: str) -> str | None:
        """`y` or `x`, for an axis of any name whose points lie between those of a map's side."""
        beside = {self._roles[other] for other in self._beside(dim)}
        roles = {
            self._roles[side]
            for side in self._twins(dim, "yx")
            if self._roles[side] not in beside and self._is_between(dim, side)
        }
        return roles.pop() if len(roles) == 1 and not self._is_vertical(dim) else None

    def _is_between(self, dim: str, side: str) -> bool:
        ours, theirs = self._positions(dim), self._positions(side)
        if (
            ours is None
            or theirs is None
            or ours.dtype.kind != "f"
            or theirs.dtype.kind not in "fiu"
        ):
            return False
        is_ours = np.argsort(np.concatenate([ours, theirs])) < ours.size
        return bool((is_ours[1:] != is_ours[:-1]).all()) and not np.isin(ours, theirs).any()

    def _is_vertical(self, dim: str) -> bool:
        attrs = getattr(self._named.get(dim), "attrs", {})
        return attrs.get("axis") == "Z" or "positive" in attrs or _matches(VERTICAL, dim)

    def _beside(self, dim: str) -> set[str]:
        """The axes that share a variable with it."""
        return {other for dims in {*self._largest_first} if dim in dims for other in dims} - {dim}

    def _twins(self, dim: str, roles: Iterable[str]) -> list[str]:
        """The axes with these roles whose place it could take, as faces take that of cells."""
        others = sorted(self._sizes.keys() - self._beside(dim) - {dim})
        return [
            other
            for other in others
            if self._roles[other] in {*roles}
            and abs(self._sizes[other] - self._sizes[dim]) <= 1
            and (self._roles[other] == "time" or self._spans_a_map(other))
        ]

    def _spans_a_map(self, dim: str) -> bool:
        return any(dim in (self.of_map(dims) or ()) for dims in {*self._largest_first})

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
                self._flipped[dim] = self._is_flipped(dim)
        return tuple(dim for dim in dims if self._flipped[dim])

    def _is_flipped(self, dim: str) -> bool:
        """An axis's own coordinate decides. With none, it goes with its twins, if that is clear."""
        role, positions = self._roles[dim], self._positions(dim)
        if self._sizes[dim] < 2 or (role is None and self._is_vertical(dim)):
            return False
        twins = self._twins(dim, [role] if role else "yx")
        if role is None:
            twins = [twin for twin in twins if self._stands_in_for(dim, twin)]
        placed = [twin for twin in twins if self._positions(twin) is not None]
        if role and positions is not None and not self._only_counts(dim):
            return bool(role == "time" or placed or self._spans_a_map(dim)) and self.descends(dim)
        placed = [twin for twin in placed if not self._only_counts(twin)]
        falling = [twin for twin in placed if self.descends(twin)]
        if not falling:
            return False
        is_akin = any(x[0].lower() == dim[0].lower() or self._stands_in_for(dim, x) for x in placed)
        if role in ("y", "x") and positions is None and falling == placed and is_akin:
            return True
        raise InputError(
            f"`{falling[0]}` falls, so it is flipped, and nothing says whether the axis `{dim}` "
            f"goes with it: give `{dim}` a coordinate with CF's attribute `axis`"
        )

    def _stands_in_for(self, dim: str, twin: str) -> bool:
        """Whether it is found beside the other side of the twin's map."""
        other_side = {"y": "x", "x": "y"}.get(self._roles[twin] or "")
        shared = self._beside(dim) & self._beside(twin)
        return other_side is not None and any(self._roles[x] == other_side for x in shared)

    def _only_counts(self, dim: str) -> bool:
        """Whether its coordinate may be no more than the numbers of its rows."""
        values, attrs = self._positions(dim), getattr(self._named.get(dim), "attrs", {})
        if values is None or values.dtype.kind not in "iu" or {"units", "axis"} & attrs.keys():
            return False
        is_count = values[0] in (0, 1) and bool((np.diff(values) == 1).all())
        return is_count and self._roles[dim] != "time" and self._coordinate(dim) == dim

    def _coordinate(self, dim: str) -> str:
        role = self._roles[dim]
        return (role in ("y", "x") and self._geographic(role, dim)) or dim

    def _positions(self, dim: str) -> NDArray[Any] | None:
        """An axis's coordinate, if it has one that can rise or fall."""
        name = self._coordinate(dim)
        x = self._named.get(name)
        if x is None or x.dims != (dim,) or x.size < 2:
            return None
        if x.dtype.kind not in "fiu":
            return np.asarray(x) if holds_times(x) else None
        if self._roles[dim] == "x" and (is_geographic("x", name, x) or _matches(r"s?lon.*", name)):
            return np.unwrap(np.asarray(x, float), period=360)
        return np.asarray(x)

    def descends(self, dim: str) -> bool:
        values: Any = self._positions(dim)
        descends = bool((values[1:] < values[:-1]).all())
        if self._spans_a_map(dim) and not descends and not (values[1:] > values[:-1]).all():
            name = self._coordinate(dim)
            raise InputError(
                f"the coordinate `{name}` neither rises nor falls throughout, so cells that are "
                f"stored side by side are not neighbours: use `dataset.sortby({name!r})`"
            )
        if self._roles[dim] == "time" and not descends and not (values[1:] >= values[:-1]).all():
            raise InputError(
                f"the times of `{dim}` are out of order, or some are missing: use "
                f"`dataset.sortby({dim!r})`"
            )
        return descends

    def _geographic(self, role: str, dim: str) -> str | None:
        """The variable with an axis's latitudes or longitudes. An axis with both is a list of
        places, not a side of a map."""
        along = {name: x for name, x in self._named.items() if x.dims == (dim,)}
        found = {r: [name for name, x in along.items() if is_geographic(r, name, x)] for r in "yx"}
        others = any(names for other, names in found.items() if other != role)
        return found[role][0] if found[role] and not others else None
