"""Threads that have no rank to run share the large operations of those that do."""

import numpy as np
import pytest

import ebbtide as eb

SIDE = 301
CELLS = np.arange(SIDE * SIDE).reshape(SIDE, SIDE)
INPUTS = {
    "x": np.random.default_rng(0).uniform(0.5, 1.5, (SIDE, SIDE)),
    "list": np.random.default_rng(1).uniform(0.5, 1.5, SIDE * SIDE),
    "faces": np.stack([CELLS[:-1].ravel(), CELLS[1:].ravel() // 3], axis=-1),
}


def stencils(comm, inputs):
    grid = eb.Grid(comm, (SIDE, SIDE), halo=2, periodic=True)

    def step(x, n):
        padded = grid.exchange(x)
        flux = np.tanh(padded - eb.shift(padded, 1, 0)) / (1 + padded**2)
        return x + grid.interior(flux - eb.shift(flux, -1, 1)) * grid.max(x) / grid.sum(x**2)

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["x"]), 3) ** 2)


def products(comm, inputs):
    x = inputs["x"][...]
    hidden = np.sin(np.stack([x, x.T, x[::-1]], axis=-1) @ x[:3, :5])
    eb.add_misfit(hidden.sum(axis=1) ** 2)


def mesh(comm, inputs):
    cells = eb.Mesh(comm, SIDE * SIDE, inputs["faces"])

    def step(head, n):
        left, right = cells.at_corners(cells.exchange(head))
        flux = 0.01 * (left + right) * (left - right)
        return head + cells.assemble(-flux, flux)

    eb.add_misfit(eb.time_loop(step, cells.read(inputs["list"]), 3) ** 2)


@pytest.mark.parametrize("interpret", [False, True])
@pytest.mark.parametrize(("model", "wrt"), [(stencils, "x"), (products, "x"), (mesh, "list")])
def test_their_number_changes_no_bit(gradient, model, wrt, interpret):
    options = {"wrt": wrt, "ranks": 1, "interpret": interpret}
    assert len({gradient(model, INPUTS, threads=n, **options).checksum for n in (1, 2, 5)}) == 1


def test_one_rank_gets_them_only_for_large_inputs(cluster):
    def squares(comm, inputs):
        eb.add_misfit(inputs["x"][...] ** 2)

    options = {"wrt": "x", "ranks": 1, "threads": 2, "cluster": cluster, "progress": False}
    assert "threads: 2 " in repr(eb.profile(squares, {"x": INPUTS["x"]}, **options))
    assert "threads: 1 " in repr(eb.profile(squares, {"x": INPUTS["x"][0]}, **options))


def test_the_first_bad_index_is_the_one_that_is_named(gradient):
    def model(comm, inputs):
        eb.add_misfit(inputs["list"][...][inputs["at"][...]])

    at = CELLS.ravel().copy()
    at[[40_000, 90_000]] = 1_000_001, 1_000_002
    with pytest.raises(eb.RunError, match="index 1000001 is out of bounds"):
        gradient(model, {"list": INPUTS["list"], "at": at}, wrt="list", ranks=1, threads=5)
