"""Arrays that are taken as they are stored, beside maps that are flipped or transposed."""

import re
from collections.abc import Mapping
from typing import Any

from ebbtide.errors import InputError
from ebbtide.files.axes import Axes
from ebbtide.files.labels import Label


def check_unnamed(name: str, shape: tuple[int, ...], labels: Mapping[str, Label]) -> None:
    """A plain array could be in the layout of its named neighbours, or in the model's."""
    for other, label in labels.items():
        sizes = dict(zip(label.dims, label.shape, strict=True))
        is_alike = len(shape) > 1 and {*shape[-2:]} <= {*label.shape} and label.is_rearranged
        if is_alike or any(sizes[dim] in shape for dim in label.flipped):
            raise InputError(
                f"the input `{name}` has no named axes, so it cannot be matched with `{other}`, "
                "which is stored transposed or flipped: make it a DataArray with the axes of that"
            )


def check_unknown(name: str, labels: Mapping[str, Label], axes: Axes) -> None:
    """So could one whose axes have names that say nothing."""
    own = labels[name]
    if all(re.fullmatch(r"dim_\d+", str(dim)) for dim in own.dims) and not own.is_rearranged:
        return check_unnamed(name, own.shape, labels)
    unknown = [dim for dim in own.dims if axes.is_unknown(dim)]
    is_map = len(own.dims) > 1 and unknown[-2:] == [*own.dims[-2:]]
    for other, label in labels.items() if unknown else ():
        pairs = [(a, b) for a in unknown for b in label.flipped if axes.may_be_copy(a, b)]
        if is_map and len(label.sides) == 2 and any(label.layout):
            is_alike = sorted(own.shape[-2:]) == sorted(label.model_shape[-2:])
            if is_alike and not all(map(axes.rises_with, own.dims[-2:], label.order[-2:])):
                pairs = [*zip(own.dims[-2:], label.order[-2:], strict=True)]
        for dim, side in pairs:
            raise InputError(
                f"`{other}` is stored transposed or flipped, and nothing says whether the axis "
                f"`{dim}` of `{name}` goes with its `{side}`: give it that name, or sort and "
                "transpose all the inputs so that y and x rise and come last"
            )


def stray_axis(given: Any, axes: Axes) -> str | None:
    """Of a named array that is taken by position, or a list of them: an axis that does not lie as
    it would in an input."""
    if isinstance(given, list | tuple):
        parts = given if given and hasattr(given[0], "__len__") else ()
        return next(filter(None, (stray_axis(part, axes) for part in parts)), None)
    if not hasattr(given, "sizes") or not hasattr(given, "dtype"):
        return None
    coords = {key: c.variable for key, c in getattr(given, "coords", {}).items()}
    own = Axes({**coords, "": getattr(given, "variable", given)}, coords)
    sides = own.of_map(given.dims) if axes.has_a_map() else None
    for dim in given.dims:
        if own.has_positions(dim):
            is_ordered = dim in (sides or ()) or axes.is_ordered(dim)
            if is_ordered and own.descends(dim):
                return str(dim)
        elif axes.is_ordered(dim) and axes.flipped((dim,)):
            return str(dim)
    is_transposed = sides and given.dims.index(sides[0]) > given.dims.index(sides[1])
    return sides[0] if sides and is_transposed else None
