"""The library's calls on one process in JAX, so that each model of the suite is its own twin."""

from collections.abc import Callable
from typing import Any

import jax
import jax.numpy as jnp
from jax.scipy.ndimage import map_coordinates
from jax.scipy.sparse.linalg import cg

jax.config.update("jax_enable_x64", True)


class Grid:
    def __init__(self, comm: None, shape: Any, halo: int = 1, periodic: bool = False) -> None:
        self.tile_shape, self.halo, self.periodic = shape, halo, periodic
        self.tile = slice(None), slice(None)
        self.read, self.max = jnp.asarray, jnp.max

    def exchange(self, *fields: Any) -> Any:
        mode, around = "wrap" if self.periodic else "constant", [(self.halo, self.halo)] * 2
        padded = [jnp.pad(x, [(0, 0)] * (x.ndim - 2) + around, mode) for x in fields]
        return padded if len(fields) > 1 else padded[0]

    def at(self, padded: Any, y: int = 0, x: int = 0) -> Any:
        (ny, nx), y, x = self.tile_shape, y + self.halo, x + self.halo
        return padded[..., y : y + ny, x : x + nx]

    read_padded, interior = exchange, at


class Mesh:
    def __init__(self, comm: None, nodes: int, elements: Any) -> None:
        self.nodes, self.corners = nodes, list(elements.T)
        self.read = self.read_elements = self.exchange = jnp.asarray

    def at_corners(self, field: Any) -> list[Any]:
        return [field[corner] for corner in self.corners]

    def assemble(self, *parts: Any) -> Any:
        total = jnp.zeros(self.nodes)
        for corner, part in zip(self.corners, parts, strict=True):
            total = total.at[corner].add(part)
        return total


class Library:
    """Stands for `ebbtide`. With `recomputes`, JAX keeps only the state of each step."""

    Grid, Mesh = Grid, Mesh

    def __init__(self, recomputes: bool) -> None:
        self.recomputes, self.misfit = recomputes, 0.0

    def add_misfit(self, terms: Any) -> None:
        self.misfit += terms.sum()

    def time_loop(self, step: Any, state: Any, steps: int) -> Any:
        step = jax.checkpoint(step, prevent_cse=False) if self.recomputes else step
        return jax.lax.scan(lambda now, n: (step(now, n), None), state, jnp.arange(steps))[0]

    def shift(self, x: Any, *offset: int) -> Any:
        edges = [(0, 0, 0)] * (x.ndim - len(offset)) + [(-by, by, 0) for by in offset]
        return jax.lax.pad(x, 0.0, edges)

    def bilinear(self, field: Any, y: Any, x: Any) -> Any:
        return map_coordinates(field, [y, x], order=1, mode="nearest")

    def conjugate_gradient(self, comm: None, apply: Any, b: Any, tolerance: float) -> Any:
        return cg(apply, b, tol=tolerance)[0]


def jitted(model: Any, inputs: Any, wrt: list[str], recomputes: bool) -> Callable[[], Any]:
    """A function of no arguments that gives the gradient."""
    arrays = {name: jnp.asarray(x) for name, x in inputs.items() if name != "steps"}
    parameters = {name: arrays.pop(name) for name in wrt}

    def misfit(parameters: Any, arrays: Any) -> Any:
        library = Library(recomputes)
        model(library, jnp, None, inputs | arrays | parameters)
        return library.misfit

    gradient = jax.jit(jax.value_and_grad(misfit))
    return lambda: jax.block_until_ready(gradient(parameters, arrays))[1]
