"""A rectangular grid, divided into one tile for each rank."""

import json
from collections.abc import Callable
from typing import Any, Literal

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.tracing.array import Array, as_shape, refuse, require_laid_out
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.control import NOTES, State, count_of, note_no_map, note_rows, trace_step
from ebbtide.tracing.edges import Edge, Side
from ebbtide.tracing.in_place import LoopState
from ebbtide.tracing.inputs import Input, native_input, part_of
from ebbtide.tracing.looks import TRACING
from ebbtide.tracing.lying import note_off_cells, note_periodic
from ebbtide.tracing.nest import leaves
from ebbtide.tracing.positions import note_plain, note_position
from ebbtide.tracing.sizes import measuring

Point = Literal["centre", "east", "north", "corner"]


class Grid:
    """Fields are arrays whose last two axes are y and x. A field is either a *tile*, with this
    rank's cells, or *padded*, with `halo` more on each side.

    `periodic` says whether y and x wrap round; past any other edge, halos hold zero. With `wet`,
    a mask that is positive in the cells that matter, ranks share out only those: land further than
    `halo` from them may belong to no rank. Sums and extremes then skip land, and records hold
    NaN there.

    Several steps of a time loop share one exchange where that is valid and pays. `exchange_every`
    says how many, in place of the library's own choice.
    """

    def __init__(
        self,
        comm: Comm,
        shape: tuple[int, ...],
        *,
        halo: int = 1,
        periodic: bool | tuple[bool, bool] = False,
        wet: Any = None,
        exchange_every: int | None = None,
    ) -> None:
        self.comm, self.shape, self.halo = comm, as_shape(shape), halo
        if len(self.shape) != 2:
            refuse(f"a grid's shape is (ny, nx), not {self.shape}. For layers, give `shape[-2:]`")
        if wet is not None and np.shape(wet) != self.shape:
            refuse(f"`wet` has shape {np.shape(wet)}, but the grid has {self.shape}")
        if isinstance(wet, Input):
            wet = self._map(wet)
        elif wet is not None:
            require_laid_out(wet)
            note_plain(wet := (np.asarray(wet) > 0).ravel())
        wraps = (periodic, periodic) if isinstance(periodic, bool) else periodic
        self._renews = exchange_every is not None
        self._grid = _native.Grid(comm._comm, self.shape, halo, wraps, wet, exchange_every)
        note_periodic(self.shape, wraps)
        # By this, a failure's cell is found in the whole grid.
        note = f"tiles of {(*self.shape, comm.size)}"
        note += "" if wet is None else f" with land and a halo of {halo}"
        if comm._is_world and comm.size > 1 and note not in NOTES.get():
            tiles = [*map(self._grid.tile, range(comm.size))]
            NOTES.get()[note] = json.dumps(tiles, separators=(",", ":"))
        #: This rank's rows and columns, as slices of a global field.
        self.tile = self.tile_of(comm.rank)
        self.tile_shape = tuple(cells.stop - cells.start for cells in self.tile)
        self.padded_shape = tuple(cells + 2 * halo for cells in self.tile_shape)

    def __repr__(self) -> str:
        y, x = (f"{cells.start}:{cells.stop}" for cells in self.tile)
        return f"<tile [{y}, {x}] of a grid of {self.shape}, with a halo of {self.halo}>"

    def tile_of(self, rank: int) -> tuple[slice, slice]:
        y, x = self._grid.tile(rank) or refuse(f"there is no rank {rank} of {self.comm.size}")
        return slice(*y), slice(*x)

    def owner(self, y: int, x: int) -> int | None:
        """The rank that has a cell, unless it is off the grid or was dropped as land."""
        note_position("a row number")
        return None if min(y, x) < 0 else self._grid.owner(y, x)

    def indices(self) -> tuple[Array, Array]:
        """The global row and column numbers of the tile's cells, which broadcast to the tile."""
        note_position("row numbers")
        return self._grid.indices()

    def edge(self, side: Side, *, inset: int = 0) -> Edge:
        """The outermost row or column on one side, or the one that is `inset` cells from it."""
        note_position("an edge")
        return Edge(self, side, inset)

    def read(self, input: Any, record: Any = None) -> Array:
        """This rank's tile of an input, or of `input[record]`, which streams long forcing.

        An input that is one short along an axis lies on the faces between the cells, as ROMS stores
        `u` and `v`. Each cell gets its east or north face, and the last has zero."""
        return part_of(input, self._grid.read(self._map(input), record, None))

    def read_padded(self, input: Any, record: Any = None, *, fill: Any = 0) -> Array:
        """As `read`, with the halo, which is `fill` outside the domain. It sends no messages."""
        return part_of(input, self._grid.read(self._map(input), record, fill))

    def _map(self, input: Any) -> Any:
        native = native_input(input)
        TRACING.get().require_one_grid(self, input.name)
        if input.shape[-2:] != self.shape:
            note_off_cells(input.name, self.shape)
        return native

    def exchange(self, *fields: Any) -> Any:
        """Each field padded with its neighbours' cells, corners included: one array for one field,
        or a tuple for several. A field that is padded already gets a new halo."""
        padded = self._grid.exchange(fields)
        return padded[0] if len(padded) == 1 else padded

    def time_loop(self, step: Callable[[State, Array], State], state: State, steps: int) -> State:
        """As `eb.time_loop`. If the grid has an `exchange_every`, each padded field of the state
        that the step begins by exchanging also leaves the loop exchanged."""
        loop = LoopState(state, step)

        def body(flat: Any, n: Array) -> Any:
            *new, _ = trace_step(loop, step, None, [*flat, n], steps, may_branch=not self._renews)
            return measured(new)

        measured = measuring(count_of(steps, "steps"), NOTES.get())
        last = self._grid.time_loop(count_of(steps, "steps"), leaves(state), body)
        return loop.end(last, range(steps, steps + 1), renews=self._renews)

    def at(self, padded: Any, *, y: int = 0, x: int = 0) -> Array:
        """For each cell of the tile, a padded field's value `y` rows and `x` columns on."""
        note_position("a stencil")
        return self._grid.at(padded, y, x)

    def interior(self, field: Any) -> Array:
        """This rank's own cells of a field, padded or not."""
        return self._grid.apply("interior", field)

    def average(self, padded: Any, source: Point, to: Point) -> Array:
        """A padded field's tile, averaged from one point of each cell to another."""
        note_position("a stencil")
        return self._grid.average(padded, source, to)

    def difference(self, padded: Any, source: Point, to: Point) -> Array:
        """A padded field's difference across each `to` point, half a cell from a `source` point."""
        note_position("a stencil")
        return self._grid.difference(padded, source, to)

    def sum(self, field: Any, axis: int | None = None, *, keepdims: bool = False) -> Array:
        """The exact sum over the whole grid, with each cell counted once. With an `axis`, which is
        y or x of the field, it sums along all of that, for each of the tile's columns or rows."""
        if axis is None:
            total = self._grid.apply("sum", field)
            return total.reshape((1,) * np.ndim(field)) if keepdims else total
        from_end = axis - np.ndim(field) if axis >= 0 else axis
        if from_end not in (-2, -1):
            refuse(f"axis {axis} of a field is not y or x. Sum its layers with `field.sum({axis})`")
        sums = self._grid.apply(f"sum along {'yx'[from_end]}", field)
        return sums if keepdims else np.squeeze(sums, from_end)

    def min(self, field: Any) -> Array:
        """The least value on the whole grid. In a tie, the first cell gets the derivative."""
        return self._grid.apply("min", field)[0]

    def max(self, field: Any) -> Array:
        return self._grid.apply("max", field)[0]

    def minloc(self, field: Any) -> tuple[Array, Array]:
        """The least value, and its row-major position in the global field."""
        note_position("a cell's number")
        return self._grid.apply("min", field)

    def maxloc(self, field: Any) -> tuple[Array, Array]:
        note_position("a cell's number")
        return self._grid.apply("max", field)

    def record(self, name: str, field: Any) -> None:
        """Writes this rank's cells of a global output."""
        note_rows(name)
        self._grid.record(name, field)

    def record_adjoint(self, name: str, field: Any, *, every: int = 1) -> Array:
        """`eb.record_adjoint` for a field. A cell's copies in halos change with it."""
        note_rows(f"adjoint_{name}")
        return self._grid.record_adjoint(name, field, count_of(every, "steps between rows"))

    def sample(self, field: Any, y: Any, x: Any) -> Array:
        """A field's values in the cells with these rows and columns, which may be traced. Every
        rank gives all the cells, and gets all the values. Land and all past an edge have zero."""
        note_position("row numbers")
        return self._grid.sample(field, y, x)

    def gauges(self, y: Any, x: Any) -> "Gauges":
        """Gauges on the cells with these rows and columns, which shape the program."""
        y, x = _positions(y, x)
        for gauge in np.flatnonzero((y < 0) | (x < 0) | (y % 1 != 0) | (x % 1 != 0)):
            refuse(f"gauge {gauge} at ({y[gauge]}, {x[gauge]}) is off the grid, or between cells")
        return Gauges(self._grid.gauges(y.astype(int).tolist(), x.astype(int).tolist()))

    def bilinear_gauges(self, y: Any, x: Any, on: Point = "centre") -> "Gauges":
        """Gauges that interpolate. Positions are in cells, with the first cell's centre at 0."""
        y, x = _positions(y, x)
        return Gauges(self._grid.bilinear_gauges(y.tolist(), x.tolist(), on))


class Gauges:
    """Places on a grid, each sampled by the rank that has its cell."""

    def __init__(self, gauges: Any) -> None:
        self._gauges = gauges
        #: The numbers of this rank's gauges.
        self.own = np.array(gauges.own, dtype=int)

    def sample(self, field: Any) -> Array:
        """A field's values at this rank's gauges, along a last axis that replaces y and x."""
        return self._gauges.sample(field)

    def collect(self, samples: Any) -> Array | None:
        """The samples of all gauges, on rank 0, which takes one message from each rank that has
        any. Other ranks get `None`."""
        return self._gauges.collect(samples)

    def record(self, name: str, samples: Any) -> None:
        """Writes this rank's samples to an output that has all the gauges."""
        note_rows(name)
        note_no_map(name)
        NOTES.get()[f"gauges in {name}"] = ""
        self._gauges.record(name, samples)


def _positions(y: Any, x: Any) -> tuple[Any, Any]:
    y, x = np.atleast_1d(np.asarray(y)), np.atleast_1d(np.asarray(x))
    if y.ndim != 1 or y.shape != x.shape:
        refuse(f"gauges need one row and one column each, but have shapes {y.shape} and {x.shape}")
    note_position("row numbers")
    if flipped := TRACING.get().flipped_axis():
        raise InputError(
            f"the axis `{flipped}` is stored from high to low, so a gauge's row or column could "
            "count from either end. Place the gauges by position, with `eb.with_gauges`, or sort "
            "the axis and count from its low end"
        )
    return y, x
