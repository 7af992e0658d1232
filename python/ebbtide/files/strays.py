"""Arrays that are taken as they are stored, beside maps that are flipped or transposed."""

import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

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
    if (
        all(re.fullmatch(r"dim_\d+(_dim_\d+)?", str(dim)) for dim in own.dims)
        and not own.is_rearranged
    ):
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


class Lie(NamedTuple):
    """How a named array lies, without its values, so that a program can keep it as JSON."""

    #: For each axis, whether it falls. `None` has no coordinate, and a text says what is amiss.
    falls: dict[str, bool | str | None]
    #: Its y and x, if it is a map.
    sides: tuple[str, str] | None

    @property
    def is_transposed(self) -> bool:
        return self.sides is not None and self.sides[0] != next(
            dim for dim in self.falls if dim in self.sides
        )

    @property
    def is_turned(self) -> bool:
        return self.is_transposed or any(self.falls.values())

    def stray_axis(self, axes: Axes) -> str | None:
        """An axis that does not lie as it would in an input with these `axes`."""
        sides = self.sides if axes.has_a_map() else None
        for dim, falls in self.falls.items():
            if falls is None and axes.is_ordered(dim) and axes.flipped((dim,)):
                return dim
            if falls and (dim in (sides or ()) or axes.is_ordered(dim)):
                if isinstance(falls, str):
                    raise InputError(falls)
                return dim
        return sides[0] if sides and self.is_transposed else None


def lies_of(given: Any) -> Iterator[Lie]:
    """Those of a named array, or of a list of them, that would not go with every set of inputs."""
    if isinstance(given, list | tuple):
        for part in given if given and hasattr(given[0], "__len__") else ():
            yield from lies_of(part)
    elif hasattr(type(given), "sizes") and hasattr(type(given), "dtype"):
        coords = {key: c.variable for key, c in getattr(given, "coords", {}).items()}
        own = Axes({**coords, "": getattr(given, "variable", given)}, coords)
        lie = Lie({str(dim): _falls(own, dim) for dim in given.dims}, own.of_map(given.dims))
        if lie.is_turned or None in lie.falls.values():
            yield lie


def _falls(axes: Axes, dim: str) -> bool | str | None:
    try:
        return axes.descends(dim) if axes.has_positions(dim) else None
    except InputError as error:
        return str(error)


def stray_axis(lies: Iterable[Lie], axes: Axes) -> str | None:
    return next(filter(None, (lie.stray_axis(axes) for lie in lies)), None)
