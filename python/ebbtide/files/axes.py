"""Named axes. A model sees one layout, whatever the order and direction of a file's axes."""

import copy
import re
from collections.abc import Container, Iterable, Mapping
from itertools import combinations
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.grids import same_cells
from ebbtide.files.roles import (
    EDGES,
    INDICES,
    NAMES,
    THINGS,
    VERTICAL,
    axes_of_observations,
    has_dates,
    is_geographic,
    matches,
    role_of_list,
    stated_role,
    wraps,
)
from ebbtide.files.values import holds_times


class Axes:
    """The axes of a set of variables. Time comes first, y and x come last, and all three ascend.
    Other axes keep the order of the first of the largest variables that have them."""

    def __init__(self, variables: Mapping[str, Any], declared: Container[str] = ()) -> None:
        """`declared` are those of them that are said to be coordinates."""
        self._declared, self._has_layers_first = declared, False
        self._named = {name: x for name, x in variables.items() if hasattr(x, "dims")}
        self._largest_first = sorted((x.dims for x in self._named.values()), key=len, reverse=True)
        self._sizes = {dim: n for x in self._named.values() for dim, n in x.sizes.items()}
        self._flipped: dict[str, bool] = {}
        self._of_observations = axes_of_observations(self._sizes)
        self._roles = {dim: self._role(dim) for dim in set().union(*self._largest_first)}
        self._staggered: dict[str, str | None] = {}
        self._roles |= {dim: self._lent_role(dim) for dim, x in self._roles.items() if not x}
        self._staggered = {
            dim: self._staggered_role(dim) for dim, x in self._roles.items() if not x
        }
        self._roles |= self._staggered

    def role(self, dim: str) -> str | None:
        return self._roles.get(dim)

    def places(self, dim: str) -> tuple[str, NDArray[Any]] | None:
        """The name and the rising values of the coordinate that places an axis's cells."""
        values = self._positions(dim)
        if values is None or values.dtype.kind not in "fiu" or self._only_counts(dim):
            return None
        return self.coordinate(dim), np.sort(values)

    def _role(self, dim: str) -> str | None:
        """`time`, `y` or `x`, if the axis's coordinate or its name says so."""
        if dim in self._of_observations:
            return None
        coordinate = self._named.get(dim)
        return (
            (
                "time"
                if coordinate is not None and has_dates(coordinate)
                else stated_role(coordinate)
            )
            or next((role for role in "yx" if self._geographic(role, dim)), None)
            or next((role for role, names in NAMES.items() if matches(names, dim)), None)
        )

    def _lent_role(self, dim: str) -> str | None:
        """That of a coordinate with another name, such as `time(obs)`. An axis beside one that has
        the role already, or with several roles, or with names, only lists things."""
        lenders = self._lenders(dim)
        roles = {*lenders.values()}
        roles |= {r for k, x in self._along(dim) for r in "yx" if is_geographic(r, k, x)}
        if len(roles) != 1 or roles & {self._roles[other] for other in self._beside(dim)}:
            return None
        if any(_names_things(x, name in self._declared) for name, x in self._along(dim)):
            return None
        if self._is_apart(dim) or not any(self._is_meant(name) for name in lenders):
            return None
        if roles == {"time"}:
            return "time"
        # Tables may hold the numbers of a network's nodes, which a flip would change.
        is_mesh = any("connectivity" in str(x.attrs.get("cf_role")) for x in self._named.values())
        is_stated = any(stated_role(self._named[name]) for name in lenders)
        is_crossed = any(
            self._is_vertical(other)
            or {self._roles[other], *self._lenders(other).values()} & {*"yx"}
            for other in self._beside(dim)
        )
        return roles.pop() if (is_stated or is_crossed) and not is_mesh else None

    def _is_apart(self, dim: str) -> bool:
        """Whether it is plainly no other name for a y, an x or a time."""
        is_list = dim in self._of_observations or matches(f"{THINGS}|{EDGES}", dim)
        return is_list or self._is_vertical(dim)

    def _is_lone(self, dim: str) -> bool:
        """Whether it is the side of a section or a channel, or has its times by another name. No
        map then shows which other axes go with it, so it is never moved or flipped."""
        if self._roles[dim] == "time":
            return self.coordinate(dim) != dim
        twins = self._twins(dim, [self._roles[dim] or ""])
        return self.is_side(dim) and not any(map(self._spans_a_map, [dim, *twins]))

    def _lenders(self, dim: str) -> dict[str, str]:
        """With their roles, the variables that could place an axis whose own coordinate is at most
        some whole numbers."""
        own = self._named.get(dim)
        if own is not None and (own.dtype.kind not in "iu" or {"units", "axis"} & own.attrs.keys()):
            return {}
        return {k: role for k, x in self._along(dim) if k != dim and (role := role_of_list(k, x))}

    def _is_meant(self, name: str) -> bool:
        """Whether more than its name makes it a coordinate: `x` may be a model's unknowns."""
        x = self._named[name]
        return name in self._declared or bool(stated_role(x)) or has_dates(x)

    def _along(self, dim: str) -> list[tuple[str, Any]]:
        return [(name, x) for name, x in self._named.items() if x.dims == (dim,)]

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
        return attrs.get("axis") == "Z" or "positive" in attrs or matches(VERTICAL, dim)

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
            and (self._roles[other] == "time" or self.is_side(other))
        ]

    def is_side(self, dim: str) -> bool:
        """Whether it is the y or x of a map, a section or a channel. Off a map, a name such as `i`
        does not show that, and nor do the latitudes of some stations."""
        role = self._roles[dim]
        if role not in ("y", "x"):
            return False
        if self._spans_a_map(dim) or self._staggered.get(dim):
            return True
        name = self.coordinate(dim)
        coordinate = self._named.get(name)
        is_geographic_list = name != dim and is_geographic(role, name, coordinate)
        if stated_role(coordinate) or (name != dim and not is_geographic_list):
            return True
        if is_geographic(role, name, coordinate):
            return name == dim or matches(NAMES[role], dim)
        return not matches(INDICES, dim)

    def is_ordered(self, dim: str) -> bool:
        """Whether it is one of these axes, and one that a model always sees rising."""
        return dim in self._roles and (self._roles[dim] == "time" or self.is_side(dim))

    def is_unknown(self, dim: str) -> bool:
        """Whether nothing says what it is, or what it is not."""
        return self._roles.get(dim, "") is None and not self._is_apart(dim)

    def has_a_map(self) -> bool:
        return any(map(self.of_map, {*self._largest_first}))

    def has_positions(self, dim: str) -> bool:
        return self._positions(dim) is not None

    def rises_with(self, dim: str, side: str) -> bool:
        """Whether its coordinate is that of a side, as a model sees that."""
        ours, theirs = self._positions(dim), self._positions(side)
        return ours is not None and theirs is not None and same_cells(ours, np.sort(theirs))

    def may_be_copy(self, dim: str, side: str) -> bool:
        """Whether it may be a flipped side under a second name, as in a matrix."""
        ours, theirs = self._positions(dim), self._positions(side)
        if ours is not None and theirs is not None and not self._only_counts(dim):
            return same_cells(ours, theirs)
        is_akin = matches(rf"{re.escape(side)}(_?\d+|_\w+|[p'])", dim)
        return is_akin and self._sizes[dim] == self._sizes.get(side)

    def _spans_a_map(self, dim: str) -> bool:
        return any(dim in (self.of_map(dims) or ()) for dims in {*self._largest_first})

    def of_map(self, dims: tuple[str, ...]) -> tuple[str, str] | None:
        """The y and x among some axes, if they have one of each."""
        y, x = ([dim for dim in dims if self.role(dim) == role] for role in "yx")
        return (y[0], x[0]) if len(y) == len(x) == 1 else None

    def order(self, dims: tuple[str, ...]) -> tuple[str, ...]:
        last = self.of_map(dims) or ()
        first = [
            dim for dim in dims if self._roles[dim] == "time" and (last or not self._is_lone(dim))
        ]
        others = [dim for dim in dims if dim not in (*first, *last)]
        for part in first, others:
            example = next((given for given in self._largest_first if {*part} <= {*given}), dims)
            part.sort(key=example.index)
        if self._has_layers_first and not last and any(map(self._follows_a_side, others)):
            others.sort(key=self._follows_a_side)
        return (*first, *others, *last)

    def has_layers_last(self, dims: tuple[str, ...]) -> bool:
        """Whether they are those of a section whose side comes before its vertical axis."""
        pairs = () if self.of_map(dims) else combinations(self.order(dims), 2)
        return any(self.is_side(a) and self._is_vertical(b) for a, b in pairs)

    def with_layers_first(self) -> "Axes":
        other = copy.copy(self)
        other._has_layers_first = True
        return other

    def _follows_a_side(self, dim: str) -> bool:
        """Whether it is a side, or may be the faces of one."""
        return self.is_side(dim) or (not self._is_vertical(dim) and bool(self._twins(dim, "yx")))

    def flipped(self, dims: tuple[str, ...]) -> tuple[str, ...]:
        for dim in dims:
            if dim not in self._flipped:
                self._flipped[dim] = self._is_flipped(dim)
        return tuple(dim for dim in dims if self._flipped[dim])

    def falling_edges(self, bounds: Any) -> tuple[str, ...]:
        """CF orders a cell's two bounds as its coordinate runs, so they are flipped with it."""
        if bounds.ndim != 2 or bounds.shape[1] != 2 or not self.flipped(bounds.dims[:1]):
            return ()
        ends, cells = np.asarray(bounds), self._positions(bounds.dims[0])
        is_comparable = cells is not None and holds_times(cells) == holds_times(ends)
        if not is_comparable or self._roles[bounds.dims[1]] or ends.dtype.kind in "SU":
            return ()
        is_named = matches(EDGES, bounds.dims[1]) and (ends[:, 0] > ends[:, 1]).all()
        is_chain = (ends[1:, 0] == ends[:-1, 1]).all()
        are_around = ((ends[:, 0] >= cells) & (cells >= ends[:, 1])).all()
        return bounds.dims[1:] if are_around and (is_named or is_chain) else ()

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
            if placed or not self._is_lone(dim):
                return bool(role == "time" or placed or self.is_side(dim)) and self.descends(dim)
            if self.descends(dim) and (role != "time" or _are_even(positions)):
                name = self.coordinate(dim)
                raise InputError(
                    f"the coordinate `{name}` falls, where a model expects it to rise, and no map "
                    f"shows which other arrays would have to turn with it: use "
                    f"`dataset.sortby({name!r})`, or drop that coordinate to keep the order"
                )
            return False
        placed = [twin for twin in placed if not self._only_counts(twin)]
        falling = [
            twin
            for twin in placed
            if self.descends(twin) and (not self._is_lone(twin) or self._is_flipped(twin))
        ]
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
        return is_count and self._roles[dim] != "time" and self.coordinate(dim) == dim

    def coordinate(self, dim: str) -> str:
        """The name that an axis's coordinate has, or would have."""
        role = self._roles[dim]
        if role in ("y", "x") and (geographic := self._geographic(role, dim)):
            return geographic
        lenders = self._lenders(dim) if role else {}
        if {"y", "x"} <= {*lenders.values()}:
            return dim
        fitting = [name for name, its_role in lenders.items() if its_role == role]
        meant = [name for name in fitting if self._is_meant(name)]
        return min(
            meant or (fitting if role == "time" or self._spans_a_map(dim) else ()), default=dim
        )

    def times(self, dim: str) -> str:
        """The coordinate that would say when the records along an axis are, whatever its role."""
        if dim not in self._roles:
            return dim
        lent = [name for name, role in self._lenders(dim).items() if role == "time"]
        return self.coordinate(dim) if self._roles[dim] == "time" else min(lent, default=dim)

    def _positions(self, dim: str) -> NDArray[Any] | None:
        """An axis's coordinate, if it has one that can rise or fall."""
        name = self.coordinate(dim)
        x = self._named.get(name)
        if x is None or x.dims != (dim,) or x.size < 2:
            return None
        if x.dtype.kind not in "fiu":
            return np.asarray(x) if holds_times(x) else None
        if self._roles[dim] == "x" and wraps(name, x):
            return np.unwrap(np.asarray(x, float), period=360)
        return np.asarray(x)

    def descends(self, dim: str) -> bool:
        values: Any = self._positions(dim)
        descends = bool((values[1:] < values[:-1]).all())
        name = self.coordinate(dim)
        if self._spans_a_map(dim) and (values != values).any():
            raise InputError(
                f"the coordinate `{name}` has values that are missing, or outside its valid range. "
                'If they are right, give `eb.open` the option `valid_range="ignore"`'
            )
        if self._spans_a_map(dim) and not descends and not (values[1:] > values[:-1]).all():
            raise InputError(
                f"the coordinate `{name}` neither rises nor falls throughout, so cells that are "
                f"stored side by side are not neighbours: use `dataset.sortby({name!r})`"
            )
        is_series = self._roles[dim] == "time" and (name == dim or _are_even(values))
        if is_series and not descends and not (values[1:] >= values[:-1]).all():
            raise InputError(
                f"the times of `{dim}` are out of order, or some are missing: use "
                f"`dataset.sortby({name!r})`"
            )
        return descends

    def _geographic(self, role: str, dim: str) -> str | None:
        """The variable with an axis's latitudes or longitudes. An axis with both is a list of
        places, not a side of a map."""
        found = {
            r: [name for name, x in self._along(dim) if is_geographic(r, name, x)] for r in "yx"
        }
        others = any(names for other, names in found.items() if other != role)
        return found[role][0] if found[role] and not others else None


def _names_things(variable: Any, is_declared: bool) -> bool:
    is_text = is_declared and variable.dtype.kind in "SUOT" and not holds_times(variable)
    return is_text or "cf_role" in variable.attrs


def _are_even(times: NDArray[Any]) -> bool:
    """Whether they are those of one series. Observations may be listed in any order."""
    if (times != times).any():
        return False
    steps = np.diff(np.sort(times))
    return bool(steps.min() * 1.01 > steps.max())
