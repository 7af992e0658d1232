"""An unstructured mesh, divided among the ranks."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.inputs import Input, native_input


class Mesh:
    """A mesh has `nodes` nodes, which hold the state, and `elements`, a row of node numbers for
    each: the vertices and triangles of finite elements, or the cells and faces of finite volumes.

    A rank holds the elements within `layers` of its own nodes, and their other nodes as ghosts. A
    field's last axis runs over the rank's own nodes or, once *padded*, over its ghosts too.
    """

    def __init__(self, comm: Comm, nodes: int, elements: Any, *, layers: int = 1) -> None:
        self.comm = comm
        if isinstance(elements, Input):
            self._mesh = _native.Mesh.from_input(comm._comm, nodes, native_input(elements), layers)
        else:
            self._mesh = _native.Mesh(comm._comm, nodes, *_node_numbers(elements), layers)
        #: The global numbers of this rank's own nodes, and of those followed by its ghosts.
        self.own_nodes: NDArray[np.int64] = self._mesh.numbers("own_nodes")
        self.padded_nodes: NDArray[np.int64] = self._mesh.numbers("padded_nodes")
        #: The global numbers of the elements that it holds. Neighbours hold some of them too.
        self.elements: NDArray[np.int64] = self._mesh.numbers("elements")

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
        return self._mesh.read("own_nodes", native_input(input), record)

    def read_padded(self, input: Any, record: Any = None) -> Array:
        return self._mesh.read("padded_nodes", native_input(input), record)

    def read_elements(self, input: Any, record: Any = None) -> Array:
        """This rank's elements of an input whose last axis runs over the elements."""
        return self._mesh.read("elements", native_input(input), record)

    def exchange(self, *fields: Any) -> Any:
        """Each field padded with its ghosts: one array for one field, or a tuple for several."""
        padded = self._mesh.exchange(fields)
        return padded[0] if len(padded) == 1 else padded

    def interior(self, field: Any) -> Array:
        """This rank's own nodes of a field, padded or not."""
        return self._mesh.apply("interior", field)

    def at_corners(self, padded: Any) -> tuple[Array, ...]:
        """A padded field at the elements' corners: for each corner, an array over the elements."""
        return self._mesh.apply("at_corners", padded)

    def assemble(self, *corners: Any) -> Array:
        """Adds what each element gives to each of its corners into this rank's own nodes."""
        return self._mesh.assemble(corners)

    def sum(self, field: Any) -> Array:
        """The exact sum over the whole mesh, with each node counted once."""
        return self._mesh.apply("sum", field)

    def record(self, name: str, field: Any) -> None:
        """Writes this rank's nodes of a global output."""
        self._mesh.record(name, field)


def _node_numbers(elements: Any) -> tuple[NDArray[np.uintp], int]:
    """All the rows in one, and the length of a row."""
    elements = np.asarray(elements)
    if elements.ndim != 2 or not np.all((elements >= 0) & (np.floor(elements) == elements)):
        refuse("`elements` must have a row for each element, of node numbers that count from 0")
    return elements.astype(np.uintp).ravel(), elements.shape[1]
