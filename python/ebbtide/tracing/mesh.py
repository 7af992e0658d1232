"""An unstructured mesh, divided among the ranks."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.control import count_of, note_rows
from ebbtide.tracing.inputs import Input, native_input, part_of
from ebbtide.tracing.looks import TRACING
from ebbtide.tracing.lying import note_mesh


class Mesh:
    """A mesh has `nodes` nodes, which hold the state, and `elements`, a row of node numbers for
    each: the vertices and triangles of finite elements, or the cells and faces of finite volumes.

    A rank holds the elements within `layers` of its own nodes, and their other nodes as ghosts. A
    field's last axis runs over the rank's own nodes or, once *padded*, over its ghosts too.

    An input is read as UGRID describes it: its numbers may count from `start_index`, and an
    element with fewer corners than the others has missing values in their place.
    """

    def __init__(self, comm: Comm, nodes: int, elements: Any, *, layers: int = 1) -> None:
        self.comm = comm
        table = _from_ugrid(elements) if isinstance(elements, Input) else elements
        present = None
        if isinstance(table, Input):
            self._mesh = _native.Mesh.from_input(comm._comm, nodes, native_input(elements), layers)
        else:
            numbers, present = _node_numbers(table)
            self._mesh = _native.Mesh(comm._comm, nodes, numbers.ravel(), numbers.shape[1], layers)
        #: The global numbers of this rank's own nodes, and of those followed by its ghosts.
        self.own_nodes: NDArray[np.int64] = self._mesh.numbers("own_nodes")
        self.padded_nodes: NDArray[np.int64] = self._mesh.numbers("padded_nodes")
        #: The global numbers of the elements that it holds. Neighbours hold some of them too.
        self.elements: NDArray[np.int64] = self._mesh.numbers("elements")
        self._present = None if present is None or present.all() else present[self.elements].T
        self._corners = np.shape(table)[1]
        note_mesh(nodes, np.shape(table)[0])

    def __repr__(self) -> str:
        own, ghosts = len(self.own_nodes), len(self.padded_nodes) - len(self.own_nodes)
        return f"<{own} nodes, {ghosts} ghosts and {len(self.elements)} elements of a mesh>"

    def owners(self) -> NDArray[np.int64]:
        """Each node's rank."""
        return self._mesh.numbers("owners")

    def owns_element(self) -> Array:
        """For each of this rank's elements, whether it is the one rank to count it in a sum."""
        return self._mesh.owns_element()

    def read(self, input: Any, record: Any = None) -> Array:
        """This rank's own nodes of an input, or of `input[record]`."""
        return part_of(input, self._mesh.read("own_nodes", native_input(input), record))

    def read_padded(self, input: Any, record: Any = None) -> Array:
        return part_of(input, self._mesh.read("padded_nodes", native_input(input), record))

    def read_elements(self, input: Any, record: Any = None) -> Array:
        """This rank's elements of an input whose last axis runs over the elements."""
        return part_of(input, self._mesh.read("elements", native_input(input), record))

    def exchange(self, *fields: Any) -> Any:
        """Each field padded with its ghosts: one array for one field, or a tuple for several."""
        padded = self._mesh.exchange(fields)
        return padded[0] if len(padded) == 1 else padded

    def interior(self, field: Any) -> Array:
        """This rank's own nodes of a field, padded or not."""
        return self._mesh.apply("interior", field)

    def has_corners(self) -> tuple[NDArray[np.bool_], ...]:
        """For each corner, which of this rank's elements have it."""
        if self._present is None:
            return tuple(np.ones((self._corners, len(self.elements)), bool))
        return tuple(self._present)

    def at_corners(self, padded: Any, absent: float | None = None) -> tuple[Array, ...]:
        """A padded field at the elements' corners: for each corner, an array over the elements.
        `absent` is the value at a corner that an element lacks."""
        corners = self._mesh.apply("at_corners", padded)
        if self._present is None:
            return corners
        if absent is None:
            refuse(
                "some elements have fewer corners than others: give a value for those that they "
                "lack, as in `at_corners(field, absent=0.0)`. `has_corners()` says which they are"
            )
        return self._where_present(corners, absent)

    def assemble(self, *corners: Any) -> Array:
        """Adds what each element gives to each of its corners into this rank's own nodes."""
        if self._present is not None and len(corners) == self._corners:
            corners = self._where_present(corners, 0)
        return self._mesh.assemble(corners)

    def _where_present(self, corners: Any, otherwise: float) -> tuple[Any, ...]:
        pairs = zip(self.has_corners(), corners, strict=True)
        return tuple(np.where(has, values, otherwise) for has, values in pairs)

    def sum(self, field: Any) -> Array:
        """The exact sum over the whole mesh, with each node counted once."""
        return self._mesh.apply("sum", field)

    def record(self, name: str, field: Any) -> None:
        """Writes this rank's nodes of a global output."""
        note_rows(name)
        self._mesh.record(name, field)

    def record_adjoint(self, name: str, field: Any, *, every: int = 1) -> Array:
        """`eb.record_adjoint` for a field. A node's ghosts change with it."""
        note_rows(f"adjoint_{name}")
        return self._mesh.record_adjoint(name, field, count_of(every, "steps between rows"))


def _from_ugrid(elements: Input) -> Any:
    """An input's rows of numbers from 0. One that needs no change is passed on, which is faster."""
    dataset, name = TRACING.get(), elements.name
    start, is_transposed = dataset.connectivity(name)
    if not (start or is_transposed or np.isnan(dataset[name].sum())):
        return elements
    table = np.asarray(elements) - start
    return table.T if is_transposed else table


def _node_numbers(elements: Any) -> tuple[NDArray[np.uintp], NDArray[np.bool_]]:
    """The rows, with another of an element's nodes for each that it lacks; and which it has."""
    elements = np.ma.filled(np.ma.asarray(elements, float), np.nan)
    present = ~np.isnan(elements)
    if elements.ndim == 2 and elements.size:
        elements = np.where(present, elements, np.fmax.reduce(elements, axis=1, keepdims=True))
    if elements.ndim != 2 or not np.all((elements >= 0) & (np.floor(elements) == elements)):
        refuse(
            "`elements` must have a row for each element, of node numbers that count from 0, or "
            "from an input's `start_index`"
        )
    return elements.astype(np.uintp), present
