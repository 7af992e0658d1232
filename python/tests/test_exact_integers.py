"""Integers as sums over ranks, and as constant indices."""

import numpy as np
import pytest

import ebbtide as eb

SUMS = {
    "allreduce": lambda comm, x: comm.allreduce(x),
    "sum": lambda comm, x: comm.sum(x),
    "iallreduce": lambda comm, x: comm.iallreduce(x).wait(),
}


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("way", SUMS)
def test_a_sum_over_ranks_is_exact_or_fails(forward, way, sign):
    def model(comm, inputs):
        assert comm.size == 3
        eb.record("digit", SUMS[way](comm, inputs["keys"][comm.rank]) % 10)

    keys = sign * np.array([2**52 + 1, 2**52 + 1, -3])
    found = forward(model, {"keys": keys}, ranks=3, interpret=True)
    assert found.outputs["digit"] == keys.sum() % 10
    with pytest.raises(eb.RunError, match=r"not below 2\^53"):
        forward(model, {"keys": np.full(3, sign * (2**52 + 1))}, ranks=3, interpret=True)


@pytest.mark.parametrize(
    "index",
    [
        ([0, 0, 1], [1, 1, 0]),
        ([0, -2, 0], [2, -1, 2]),
        ([1, 1, 1], [2, 2, 2]),
        ([1, 1, 1],),
        ([[0, 1], [1, 1]],),
        np.ix_([1, 1, 0], [2, 0, 2]),
        ([0, 0], slice(None), [3, 3]),
        (1, [[0], [0]], [1, 3, 1]),
    ],
)
@pytest.mark.parametrize(
    ("name", "ufunc"), [("max", np.maximum), ("min", np.minimum), ("multiply", np.multiply)]
)
def test_constant_indices_that_repeat_count_each_time(forward, index, name, ufunc):
    def model(comm, inputs):
        eb.record("y", getattr(inputs["x"][...].at[index], name)(inputs["values"][...]))

    rng = np.random.default_rng(0)
    x = rng.random((2, 3, 4))
    values, expected = rng.random(x[index].shape), x.copy()
    ufunc.at(expected, index, values)
    found = forward(model, {"x": x, "values": values}, interpret=True)
    np.testing.assert_array_equal(found.outputs["y"].values, expected)
