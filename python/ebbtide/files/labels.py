"""An array's layout in its file and in a model, and the way back from the one to the other."""

import json
from collections.abc import Container, Mapping
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.roles import INDICES, NAMES, axes_of_observations, matches

if TYPE_CHECKING:
    import xarray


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
    #: Those that are a `y` or an `x`, each with which.
    sides: tuple[tuple[str, str], ...] = ()
    #: In the bounds of a flipped coordinate, the axis of a cell's two ends, if that is flipped too.
    edges: tuple[str, ...] = ()
    #: Whether the first axis in the model's order is a time.
    is_timed: bool = False

    @property
    def model_shape(self) -> tuple[int, ...]:
        return tuple(self.shape[self.dims.index(dim)] for dim in self.order)

    @property
    def is_rearranged(self) -> bool:
        return self.order != self.dims or bool(self.flipped)

    @property
    def reordered(self) -> set[str]:
        """The axes that a model sees flipped, or as the sides of a map that is transposed."""
        sides = [*dict(self.sides)]
        swapped = sides if sides != [dim for dim in self.order if dim in sides] else []
        return {*self.flipped, *self.turned, *swapped}

    @property
    def reversed(self) -> set[str]:
        """The axes that the user's array and the model's run along from opposite ends."""
        return {*self.flipped, *self.edges} ^ {*self.turned}

    @property
    def layout(self) -> tuple[bool, bool, bool]:
        """Of a map's two sides: whether they are stored transposed, and whether each is flipped."""
        *_, y, x = self.order
        return self.dims.index(x) < self.dims.index(y), y in self.flipped, x in self.flipped

    def last_axes(self, count: int) -> "Label":
        """That of one record, or one layer."""
        order = self.order[-count:]
        sizes = {dim: n for dim, n in zip(self.dims, self.shape, strict=True) if dim in order}
        coords = {key: c for key, c in self.coords.items() if c.dims and {*c.dims} <= {*order}}
        flipped = tuple(dim for dim in self.flipped if dim in order)
        return Label((*sizes,), (*sizes.values(),), coords, None, order, flipped, (), self.sides)

    def arrange(self, stored: NDArray[Any]) -> NDArray[Any]:
        """From the layout of `coords` to the model's."""
        turned = stored.transpose([self.dims.index(dim) for dim in self.order])
        return np.flip(turned, tuple(map(self.order.index, self.flipped + self.edges)))

    def stored_box(self, box: tuple[slice, ...]) -> tuple[slice, ...]:
        """What `arrange` makes into this box of the model's."""
        cells = dict(zip(self.order, box, strict=True))
        return tuple(
            slice(n - cells[d].stop, n - cells[d].start)
            if d in self.flipped + self.edges
            else cells[d]
            for d, n in zip(self.dims, self.shape, strict=True)
        )

    def users_cell(self, index: list[int]) -> list[int]:
        """Where `restore` puts this cell of the model's."""
        cells = dict(zip(self.order, index, strict=True))
        sizes = zip(self.dims, self.shape, strict=True)
        return [n - 1 - cells[dim] if dim in self.reversed else cells[dim] for dim, n in sizes]

    def restore(self, values: NDArray[Any]) -> "xarray.DataArray":
        """From the model's layout to the user's, with its coordinates."""
        import xarray

        values = np.flip(values, tuple(map(self.order.index, self.flipped + self.edges)))
        array = xarray.DataArray(values, self.coords, self.order).transpose(*self.dims)
        return array.isel({dim: slice(None, None, -1) for dim in self.turned})


def label_of_output(
    labels: Mapping[str, Label],
    read: Container[str],
    notes: Mapping[str, str],
    name: str,
    shape: tuple[int, ...],
) -> Label:
    """By what its program's notes say of it."""
    names = tuple(json.loads(notes.get(f"axes of {name}", "[]")))
    if not names and f"no map in {name}" in notes:
        labels = {key: x for key, x in labels.items() if len(x.sides) < 2}
    if not names:
        labels = _examples(labels, shape, has_rows=f"rows in {name}" in notes)
    try:
        return label_among(labels, read, names, shape)
    except InputError as error:
        raise InputError(f"the output `{name}` cannot be labelled, as {error}") from None


def _examples(
    labels: Mapping[str, Label], shape: tuple[int, ...], *, has_rows: bool
) -> Mapping[str, Label]:
    """Those that an output with no `dims` may be like. Only a time may stand for its rows. If no
    input has its shape, a map with more axes may have its sides."""
    apart = axes_of_observations(dim for x in labels.values() for dim in x.dims)
    labels = {name: x for name, x in labels.items() if apart.isdisjoint(x.dims)}
    whole = {
        name: x
        for name, x in labels.items()
        if not has_rows or x.is_timed or len(x.dims) != len(shape)
    }
    if any(x.dims[1:] and x.model_shape == shape[-len(x.dims) :] for x in whole.values()):
        return whole
    maps = {k: x for k, x in labels.items() if {*x.order[-2:]} == {*dict(x.sides)} and x.dims[2:]}
    return whole | {name: x.last_axes(2) for name, x in maps.items() if shape[has_rows + 1 :]}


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
    every = [each for x in fitting if x.dims for each in x.coords.items()]
    coords = dict(every)
    unsure = {key for key, c in every if not c.ndim and not c.equals(coords[key])}
    coords = {key: c for key, c in coords.items() if key not in unsure}
    flipped = {dim for x in fitting for dim in x.flipped}
    flipped |= {dim for dim in names if _goes_with_flipped(labels, read, dim, sizes[dim])}
    return Label(dims, tuple(map(sizes.__getitem__, dims)), coords, None, order, tuple(flipped))


def _goes_with_flipped(
    labels: Mapping[str, Label], read: Container[str], dim: str, size: int
) -> bool:
    """Whether an output's axis runs along some that are flipped. It may be a y or an x with a name
    or a length of the model's own."""
    sides = {axis: role for x in labels.values() for axis, role in x.sides}
    axes = [
        (name, axis, length, axis in x.flipped)
        for name, x in labels.items()
        for axis, length in zip(x.dims, x.shape, strict=True)
    ]
    for _, axis, length, is_flipped in axes:
        if axis == dim:
            return is_flipped and (length == size or dim in sides)
    role = next((role for role in "yx" if matches(NAMES[role], dim)), "")
    along = [(name, length, flip) for name, axis, length, flip in axes if sides.get(axis) == role]
    twins = [x for x in along if x[1] == size] or [x for x in along if abs(x[1] - size) == 1]
    twins = twins or ([] if matches(INDICES, dim) else along)
    twins = [x for x in twins if x[0] in read] or twins
    return bool(twins) and all(flip for *_, flip in twins)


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
