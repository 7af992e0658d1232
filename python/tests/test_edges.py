"""Open edges, sums along an axis and staggered inputs, against plain NumPy."""

import numpy as np
import pytest

import ebbtide as eb

RNG = np.random.default_rng(0)
SHAPE = (10, 14)
INPUTS = {"f": RNG.random((3, *SHAPE)), "west": RNG.random((2, 3, 10))}
INPUTS |= {"north": RNG.random(14), "u": RNG.random((3, 10, 13)), "v": RNG.random((9, 14))}


def outputs_of(forward, write, **options):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE, halo=2)
        grid.record("out", made := write(grid, grid.read(inputs["f"]), inputs))
        eb.add_misfit(made)

    result = forward(model, INPUTS, interpret=True, **options)
    assert "compared" not in result.rank_check
    return result.outputs["out"]


WAYS = [{"ranks": 1}, {"ranks": 6}, {"ranks": 6, "plain_ranks": True}]
WAYS += [{"ranks": 140, "plain_ranks": True}]


@pytest.mark.parametrize("options", WAYS, ids=str)
def test_edges_are_set_from_data_and_from_the_interior(forward, options):
    def write(grid, f, inputs):
        west, north = grid.edge("west"), grid.edge("north", inset=1)
        f = west.set(f, west.read(inputs["west"], 1) + west.take(f, 2))
        return north.set(f, north.inward * north.read(inputs["north"]) * north.take(f, 1).sum(0))

    f = INPUTS["f"].copy()
    f[:, :, 0] = INPUTS["west"][1] + f[:, :, 2]
    f[:, -2] = -INPUTS["north"] * f[:, -3].sum(0)
    np.testing.assert_allclose(outputs_of(forward, write, **options), f, rtol=1e-15)


@pytest.mark.parametrize("options", WAYS[:3], ids=str)
def test_sums_along_an_axis(forward, options):
    def write(grid, f, inputs):
        return f * grid.sum(f, -1, keepdims=True) + grid.sum(f, 1)[:, None]

    f = INPUTS["f"]
    expected = f * f.sum(-1, keepdims=True) + f.sum(1)[:, None]
    np.testing.assert_allclose(outputs_of(forward, write, **options), expected, rtol=1e-14)


@pytest.mark.parametrize("options", WAYS, ids=str)
def test_staggered_inputs_lack_their_last_face(forward, options):
    def write(grid, f, inputs):
        return grid.read(inputs["u"]) + grid.at(grid.read_padded(inputs["v"], fill=7), y=1)

    u = np.pad(INPUTS["u"], [(0, 0), (0, 0), (0, 1)])
    v = np.pad(INPUTS["v"][1:], [(0, 2), (0, 0)], constant_values=7)
    np.testing.assert_array_equal(outputs_of(forward, write, **options), u + v)


@pytest.mark.parametrize(
    ("call", "words"),
    [
        (lambda g, i: g.edge("left"), "an edge is one of 'south'"),
        (lambda g, i: g.edge("east", inset=14), "must be 0 to 13"),
        (lambda g, i: g.edge("west").read(i["north"]), "must end in 10 cells"),
        (lambda g, i: g.edge("west").take(g.read(i["f"]), 2), "a halo of 1 does not reach 2"),
        (lambda g, i: g.sum(g.read(i["f"]), 0), "axis 0 of a field is not y or x"),
        (lambda g, i: eb.Grid(g.comm, SHAPE, periodic=True).read(i["u"]), "does not end in"),
    ],
)
def test_bad_calls_are_refused(call, words):
    with pytest.raises(eb.TraceError, match=words):
        eb.trace(lambda comm, inputs: call(eb.Grid(comm, SHAPE), inputs), INPUTS, ranks=2)


def test_the_line_to_blame_is_the_one_that_differs():
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)

        def step(f, n):
            f = f + grid.at(grid.exchange(f), y=1)
            f = f / grid.tile_shape[0]
            return np.sin(f)

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["f"]), 3))

    line = model.__code__.co_firstlineno + 5
    assert eb.trace(model, INPUTS, ranks=4).unproved_at.endswith(f"test_edges.py:{line}")


@pytest.mark.parametrize("seed", range(12))
def test_work_on_reversed_layers_has_numpys_bits(forward, seed):
    def write(grid, f, inputs):
        steps = [
            lambda x: x[::-1],
            lambda x: np.cumsum(x, axis=0),
            lambda x: np.pad(x[1:], [(0, 2), (0, 0), (0, 0)]),
            lambda x: x * x[1] - f[0],
            lambda x: np.where(x > 0.5, x, x[::-1]),
            lambda x: np.pad(np.diff(x, axis=0), [(1, 0), (0, 0), (0, 0)]),
        ]
        x = f[::-1]
        for step in np.random.default_rng(seed).choice(len(steps), 5):
            x = steps[step](x)
        return x[::-1]

    np.testing.assert_array_equal(outputs_of(forward, write), write(None, INPUTS["f"], None))


@pytest.mark.parametrize(("y", "x"), [(6, 6), (0, 12), (3, 7)])
def test_a_whole_input_may_have_the_extents_of_a_blocks_arrays(gradient, y, x):
    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 12), halo=2)
        eb.add_misfit(grid.read(inputs["f"]) * inputs["w"][:][y : y + 12, x : x + 12])

    inputs = {"f": RNG.random((12, 12)), "w": np.ones((24, 24))}
    result = gradient(model, inputs, wrt="w", ranks=1)
    expected = np.pad(inputs["f"], [(y, 12 - y), (x, 12 - x)])
    np.testing.assert_array_equal(result.gradient["w"], expected)
