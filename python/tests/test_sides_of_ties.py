"""A Hessian's product takes the side of a tie that the direction leads to."""

import itertools

import numpy as np
import pytest

import ebbtide as eb

RATES = np.array(list(itertools.permutations([-2.0, -1.0, 0.0, 1.0, 2.0], 2))).T
#: Each with the sign of the operand that it picks.
EXTREMES = {
    "maximum": (lambda x: np.maximum(x[0], x[1]), 1),
    "minimum": (lambda x: np.minimum(x[0], x[1]), -1),
    "max": (lambda x: x.max(axis=0), 1),
    "min": (lambda x: x.min(axis=0), -1),
    "abs": (lambda x: (x[0] + x[1] + abs(x[0] - x[1])) / 2, 1),
}


@pytest.mark.parametrize("name", EXTREMES)
def test_both_tangents_break_a_tie(cluster, name):
    extreme, sign = EXTREMES[name]

    def model(comm, inputs):
        eb.add_misfit(extreme(inputs["x"][...]) ** 2)

    options = {"wrt": "x", "cluster": cluster, "interpret": True, "progress": False}
    with eb.linearize(model, {"x": np.ones_like(RATES)}, **options) as at:
        found = at.hvp({"x": RATES})["x"]
    leads = sign * RATES > sign * RATES[::-1]
    np.testing.assert_array_equal(found, 2 * RATES * leads)
