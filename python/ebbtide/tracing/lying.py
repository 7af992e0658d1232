"""The notes by which a calibration knows where a field's cells lie, and so which are neighbours."""

import json
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.tracing.control import NOTES

Shape = tuple[int, ...]
#: The axis that a line lies across, and its place on that.
Line = tuple[int, int] | None


def note_periodic(grid: Shape, wraps: tuple[bool, bool]) -> None:
    NOTES.get().update({_periodic(grid, axis): "" for axis in (0, 1) if wraps[axis]})


def note_off_cells(name: str, grid: Shape, line: Line = None) -> None:
    """For an input on a grid's faces, or along a line of it."""
    NOTES.get()[_off_cells(name) + json.dumps([grid, line], default=int)] = ""


def note_mesh(*counts: int) -> None:
    NOTES.get().update({_mesh(count): "" for count in counts})


def is_on_a_mesh(notes: Mapping[str, str], shape: Shape) -> bool:
    """Whether a field's last axis runs over nodes or elements."""
    return bool(shape) and _mesh(shape[-1]) in notes


def periodic_axes(notes: Mapping[str, str], name: str, shape: Shape) -> set[int]:
    found = set()
    for grid, line in _grids(notes, name, shape):
        sides = {-1: 1 - line[0]} if line else {-2: 0, -1: 1}
        wrapping = {at: x for at, x in sides.items() if _periodic(grid, x) in notes}
        found |= {len(shape) + at for at, x in wrapping.items() if shape[at] == grid[x]}
    return found


def wet_cells(
    notes: Mapping[str, str], name: str, shape: Shape, of_grid: Callable[[Shape], NDArray[Any]]
) -> Any:
    """A face is wet if it has water on both sides."""
    found = False
    for grid, line in _grids(notes, name, shape):
        wet = of_grid(grid)
        for axis in () if line else np.flatnonzero(np.subtract(grid, shape[-2:])):
            wet = np.delete(wet, 0, axis) & np.delete(wet, -1, axis)
        found = found | (wet.take(line[1], line[0]) if line else wet)
    return found


def _grids(notes: Mapping[str, str], name: str, shape: Shape) -> Iterator[tuple[Shape, Line]]:
    start = _off_cells(name)
    noted = [json.loads(key.removeprefix(start)) for key in notes if key.startswith(start)]
    return ((tuple(grid), line) for grid, line in noted or [(shape[-2:], None)])


def _periodic(grid: Shape, axis: int) -> str:
    return f"a grid of {[*map(int, grid)]} is periodic in {'yx'[axis]}"


def _off_cells(name: str) -> str:
    return f"`{name}` lies on the faces or a line of "


def _mesh(count: int) -> str:
    return f"a mesh has a list of {count}"
