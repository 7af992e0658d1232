"""`check` passes a right gradient where it vanishes, and no constant hides a wrong one."""

import numpy as np
import pytest

import ebbtide as eb


@pytest.fixture
def check(cluster):
    defaults = {"cluster": cluster, "progress": False, "interpret": True}
    return lambda *given, **options: eb.check_gradient(*given, **defaults | options).verdict


@pytest.mark.parametrize("other", [1e11, 1e14, 1e30])
def test_no_other_term_passes_a_slope_that_is_missing(check, other):
    def model(comm, inputs, weight=1.0):
        eb.add_misfit(inputs["other"][...])
        eb.add_misfit(weight * np.sin(eb.stop_gradient(inputs["x"][...])))

    inputs = {"x": 0.5, "other": other}
    assert check(model, inputs, wrt="x") in ("wrong", "inconclusive")
    assert check(lambda *given: model(*given, 0.0), inputs, wrt="x") == "right"


@pytest.mark.parametrize("noise", [0.0, 0.1])
def test_a_right_gradient_passes_at_a_fit(check, noise):
    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 12))
        eb.add_residuals(np.exp(inputs["k"]) * grid.read(inputs["x"]) - grid.read(inputs["seen"]))

    x, error = np.random.default_rng(0).random((2, 12, 12))
    seen = 3 * x + noise * error
    inputs = {"x": x, "seen": seen, "k": np.log(np.sum(x * seen) / np.sum(x * x))}
    assert check(model, inputs, wrt="k", ranks=4, plain_ranks=True) == "right"


def test_a_loose_solver_is_not_called_a_bug(check):
    def model(comm, inputs, lost=0.0):
        k = inputs["k"][...]
        k = k + lost * (eb.stop_gradient(k) - k)
        u = eb.fixed_point(comm, lambda u: 0.9 * u + 0.1 * np.cos(k * u), 0 * k, tolerance=1e-6)
        eb.add_residuals(u - 1)

    inputs = {"k": np.random.default_rng(5).random(5)}
    assert check(model, inputs, wrt="k") in ("right", "inconclusive")
    assert check(lambda *given: model(*given, 0.01), inputs, wrt="k") == "wrong"
