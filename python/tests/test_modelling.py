"""Loops, branches, rules, solves, grids and meshes, each against an answer known beforehand."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import ebbtide as eb

FIELD = np.random.default_rng(0).uniform(1, 2, (6, 9))


@pytest.fixture
def slope(gradient):
    """The value and derivative of a traced function of one number."""

    def at(function, p):
        result = gradient(
            lambda comm, inputs: eb.add_misfit(function(inputs["p"][...])),
            {"p": p},
            wrt="p",
            interpret=True,
        )
        return pytest.approx((result.misfit, float(result.gradient["p"])), rel=1e-13)

    return at


def test_state_is_any_nest(slope):
    class Pair(NamedTuple):
        old: eb.Array
        new: eb.Array

    def step(state, n):
        pair, [steps, nothing] = state["pair"], state["rest"]
        # The keys come back in another order.
        return {"rest": (steps + n, nothing), "pair": Pair(pair.new, pair.old * pair.new)}

    def power(p):
        end = eb.time_loop(step, {"pair": Pair(p, p), "rest": [0, None]}, steps=3)
        return end["pair"].new + end["rest"][0]

    assert slope(power, 2.0) == (2**5 + 3, 5 * 2**4)


def test_loops_that_stop_on_a_test(slope):
    def until(p):
        return eb.time_loop(lambda x, n: x * p, p, steps=50, until=lambda x: x > 20)

    def repeated(p):
        return eb.while_loop(lambda x: x <= 20, lambda x: x * p, p, most=50, slopes="turns")

    assert slope(until, 3.0) == (27, 27)
    assert slope(repeated, 3.0) == (27, 27)


def test_sub_cycling_and_branches(slope):
    def turn(x, number):
        return eb.when(number % 2 == 0, lambda: x * x, lambda: x + 1)

    assert slope(lambda p: eb.for_loop(turn, p, 3), 2.0) == (25, 2 * 5 * 4)


def test_a_spin_up_gets_no_derivative(slope):
    def run(p):
        spun_up = eb.time_loop(lambda state, n: {"x": state["x"] * p}, {"x": p}, steps=2)
        return eb.time_loop(lambda x, n: x * p, eb.stop_gradient(spun_up)["x"], steps=2)

    assert slope(run, 2.0) == (32, 8 * 4)


def test_a_custom_rule_replaces_the_derivative(slope):
    @eb.custom_gradient(lambda given, result, cotangent: (cotangent["y"] * result["y"], 0.0))
    def damped(x, factor):
        return {"y": x * factor}

    assert slope(lambda p: 3 * damped(p, p)["y"], 2.0) == (12, 12)


def test_solves_include_the_matrix_sensitivity(slope):
    def by_bands(p):
        return eb.tridiagonal(-1.0, np.stack([2 + p, 2]), -1.0, [1.0, 0.0])[0]

    def by_own_solver(p):
        def solve(b):
            return np.stack([2 * b[0] + b[1], b[0] + (2 + p) * b[1]]) / (3 + 2 * p)

        def apply(x):
            return np.stack([(2 + p) * x[0] - x[1], 2 * x[1] - x[0]])

        return eb.linear_solve(apply, [1.0, 0.0], solve, solve)[0]

    assert slope(by_bands, 1.0) == (0.4, -0.16)
    assert slope(by_own_solver, 1.0) == (0.4, -0.16)


@pytest.mark.parametrize("guess", [lambda p: [0, 0], lambda p: np.stack([p, -3 * p])])
def test_a_first_guess_gets_no_derivative(gradient, guess):
    def model(comm, inputs):
        p = inputs["p"][...]

        def apply(x):
            return np.stack([(2 + p) * x[0] - x[1], 2 * x[1] - x[0]])

        eb.add_misfit(eb.conjugate_gradient(comm, apply, [1.0, 0.0], guess=guess(p))[0])

    result = gradient(model, {"p": 1.0}, wrt="p", interpret=True)
    assert (result.misfit, float(result.gradient["p"])) == pytest.approx((0.4, -0.16), rel=1e-12)


def test_bilinear_reaches_the_position(slope):
    assert slope(lambda p: eb.bilinear([[0.0, 1.0], [2.0, 7.0]], p, 0.5), 0.25) == (1.5, 4)


def test_forcing_is_streamed_and_interpolated_in_time(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, FIELD.shape)

        def step(total, n):
            read = lambda record: grid.read(inputs["wind"], record)  # noqa: E731
            return total + eb.interpolate_in_time(inputs["hours"], 1.0 * n, read)

        eb.add_misfit(eb.time_loop(step, eb.zeros(grid.tile_shape), steps=4) * FIELD[grid.tile])

    inputs = {"wind": np.ones((3, *FIELD.shape)), "hours": [0.0, 2.0, 6.0]}
    result = gradient(model, inputs, wrt="wind", ranks=3)
    assert_allclose(result.gradient["wind"], np.multiply.outer([1.5, 2.25, 0.25], FIELD))


@pytest.mark.parametrize("ranks", [1, 6])
def test_a_grid_is_the_global_array_in_pieces(forward, ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, FIELD.shape, halo=2, periodic=(False, True))
        tile = grid.read(inputs["field"])
        padded, (y, x) = grid.exchange(tile), grid.indices()
        assert padded.shape == grid.padded_shape
        assert grid.owner(grid.tile[0].start, grid.tile[1].start) == comm.rank
        eb.check(padded == grid.read_padded(inputs["field"]), "halos differ")
        grid.record("shifted", grid.at(padded, y=1, x=-2))
        grid.record("face", grid.average(padded, "centre", "east"))
        grid.record("across", grid.difference(padded, "east", "centre"))
        eb.record("number", 9 * y + x, shape=FIELD.shape, at=grid.tile)
        eb.record("all", [grid.sum(padded), grid.min(tile), grid.max(tile), grid.maxloc(tile)[1]])
        cells, between = grid.gauges([5, 0], [1, 8]), grid.bilinear_gauges([2.5], [4.0])
        cells.record("cells", cells.sample(tile))
        collected = between.collect(between.sample(padded))
        if comm.rank == 0:
            eb.record("between", collected)

    outputs = forward(model, {"field": FIELD}, ranks=ranks, interpret=True).outputs
    assert_array_equal(outputs["shifted"], np.pad(np.roll(FIELD, 2, 1)[1:], ((0, 1), (0, 0))))
    assert_allclose(outputs["face"], (FIELD + np.roll(FIELD, -1, 1)) / 2)
    assert_allclose(outputs["across"], FIELD - np.roll(FIELD, 1, 1))
    assert_array_equal(outputs["number"], np.arange(54).reshape(6, 9))
    assert_allclose(outputs["all"], [FIELD.sum(), FIELD.min(), FIELD.max(), FIELD.argmax()])
    assert_array_equal(outputs["cells"], FIELD[[5, 0], [1, 8]])
    assert_allclose(outputs["between"], [FIELD[2:4, 4].mean()])


@pytest.mark.parametrize("from_input", [False, True])
def test_a_mesh_counts_each_node_and_element_once(forward, from_input):
    ring, values = np.c_[np.arange(9), np.roll(np.arange(9), -1)], FIELD[0]

    def model(comm, inputs):
        mesh = eb.Mesh(comm, 9, inputs["ring"] if from_input else ring)
        assert_array_equal(np.flatnonzero(mesh.owners() == comm.rank), mesh.own_nodes)
        padded = mesh.exchange(mesh.read(inputs["values"]))
        eb.check(padded == values[mesh.padded_nodes], "ghosts differ")
        here, there = mesh.at_corners(padded)
        eb.check(here == values[mesh.elements], "corners differ")
        mesh.record("around", mesh.assemble(there, here) + 0 * mesh.interior(padded))
        eb.record("sums", [mesh.sum(padded), comm.sum(mesh.owns_element())])

    outputs = forward(model, {"values": values, "ring": ring}, ranks=3, interpret=True).outputs
    assert_allclose(outputs["around"], np.roll(values, 1) + np.roll(values, -1))
    assert_allclose(outputs["sums"], [values.sum(), 9])


@pytest.mark.parametrize(
    "divide",
    [
        lambda comm, inputs: eb.Grid(comm, (4, 2), wet=inputs["links"]),
        lambda comm, inputs: eb.Mesh(comm, 4, inputs["links"]),
    ],
    ids=["grid", "mesh"],
)
def test_an_input_that_divides_the_domain_shapes_the_program(divide):
    def model(comm, inputs):
        divide(comm, inputs)

    links = np.array([[0, 1], [1, 2], [2, 3], [3, 0]])
    assert list(eb.trace(model, {"links": links}, ranks=2).shaped_by) == ["links"]


def test_state_may_be_a_dataclass(gradient):
    @dataclass(frozen=True)
    class Spring:
        x: object
        v: object

    def model(comm, inputs):
        def step(now, n):
            return Spring(now.x + now.v, now.v - inputs["k"] * now.x)

        eb.add_misfit(eb.time_loop(step, Spring(x=1.0, v=0.0), 3).x)

    result = gradient(model, {"k": 0.25}, wrt="k", interpret=True)
    assert (result.misfit, result.gradient["k"]) == (0.25, -3)


@pytest.mark.parametrize(
    "term",
    [
        "np.polyval(k, np.linspace(0, 1, 5))",
        "np.linalg.solve(np.diag(k), k + 1)",
        "np.linalg.inv(np.outer(k, k) + np.eye(2))",
        "np.convolve(k, [1.0, 1.0])",
        "np.einsum('ij,j', [[1, 2], [3, 4]], k)",
        "np.pad(k, 1)",
        "np.gradient(k)",
    ],
)
def test_a_prior_counts_once_through_numpys_functions(forward, term):
    def model(comm, inputs):
        eb.add_misfit(eval(term, {"np": np, "k": inputs["k"]}))

    k = np.array([2.0, 3.0])
    result = forward(model, {"k": k}, ranks=3, interpret=True)
    assert result.misfit == pytest.approx(eval(term, {"np": np, "k": k}).sum())
