"""A row or column along a side of a grid, on which a model sets a boundary condition."""

from typing import TYPE_CHECKING, Any, Literal

import numpy as np

from ebbtide.tracing.array import Array, asarray, refuse
from ebbtide.tracing.inputs import Input
from ebbtide.tracing.lying import note_off_cells

if TYPE_CHECKING:
    from ebbtide.tracing.grid import Grid

Side = Literal["south", "north", "west", "east"]
#: The axis that each side lies across, and the direction of the interior along it.
SIDES = {"south": (0, 1), "north": (0, -1), "west": (1, 1), "east": (1, -1)}


class Edge:
    """What `grid.edge` gives. Its arrays are *lines*: a field's layers, and then the tile's stretch
    of the edge. Every rank makes the same calls, and those that lack the edge set nothing."""

    def __init__(self, grid: "Grid", side: Side, inset: int) -> None:
        if side not in SIDES:
            refuse(f"an edge is one of {', '.join(map(repr, SIDES))}, not {side!r}")
        self._grid = grid
        #: `inward` is 1 if the interior lies towards greater y or x, and otherwise -1.
        self._axis, self.inward = SIDES[side]
        extent, own = grid.shape[self._axis], grid.tile[self._axis]
        if not 0 <= inset < extent:
            refuse(f"an `inset` from the {side} must be 0 to {extent - 1}, not {inset}")
        place = inset if self.inward > 0 else extent - 1 - inset
        self._line = self._axis, place
        self._is_here = own.start <= place < own.stop
        self._place = place - own.start if self._is_here else 0

    def _index(self, place: int) -> tuple[Any, ...]:
        return (..., place, slice(None)) if self._axis == 0 else (..., place)

    def read(self, input: Input, record: Any = None) -> Array:
        """The tile's stretch of an input whose last axis runs along the edge, or of one record."""
        along = 1 - self._axis
        if input.shape[-1:] != (length := self._grid.shape[along],):
            refuse(f"data along this edge must end in {length} cells, but has shape {input.shape}")
        if isinstance(input, Input):
            note_off_cells(input.name, self._grid.shape, self._line)
        return input[(*(() if record is None else (record,)), ..., self._grid.tile[along])]

    def take(self, field: Any, inward: int = 0) -> Array:
        """A field on the edge, or so many cells inward, up to the grid's halo. That may be on
        another rank, so it exchanges a field that is not padded."""
        grid, field = self._grid, asarray(field)
        if inward and field.shape[-2:] != grid.padded_shape:
            field = grid.exchange(field)
        y, x = np.roll([inward * self.inward, 0], self._axis).tolist()
        tile = grid.at(field, y=y, x=x) if inward else grid.interior(field)
        return tile[self._index(self._place)]

    def set(self, field: Any, line: Any) -> Array:
        """A field's tile, with a line or a number on the edge."""
        tile = self._grid.interior(field)
        changed = tile.at[self._index(self._place)].set(line)
        return changed if self._is_here else tile
