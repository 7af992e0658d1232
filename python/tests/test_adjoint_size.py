"""How the adjoint grows over the steps, and the word that a chaotic model gets."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs


@pytest.fixture
def run(cluster):
    return {"cluster": cluster, "progress": False, "interpret": True}


@pytest.mark.parametrize("ranks", [1, 3])
def test_each_loop_has_the_size_of_its_adjoint(run, ranks):
    def growing(comm, inputs):
        grid = eb.Grid(comm, (3, 4))
        state = {"u": grid.read(inputs["u"]), "count": 0}
        state = eb.time_loop(lambda x, n: {"u": -2 * x["u"], "count": x["count"] + 1}, state, 5)
        eb.add_misfit(grid.time_loop(lambda u, n: 1.001 * u, state["u"], 2500))

    first, second = eb.adjoint_size(growing, {"u": np.ones((3, 4))}, wrt="u", ranks=ranks, **run)
    assert_allclose(second, 12 * 1.001 ** (2499 - second.step))
    assert second.step.values.tolist() == [*range(0, 2500, 3)]
    assert_allclose(first, 12 * 1.001**2500 * 2.0 ** (4 - np.arange(5)))


@pytest.mark.parametrize("ranks", [1, 4])
def test_the_state_may_have_a_clock(run, ranks):
    def model(comm, inputs):
        start = eb.Grid(comm, (4, 4)).read(inputs["f"]), 0.0
        eb.add_misfit(eb.time_loop(lambda x, n: (2 * x[0] + x[1], x[1] + 0.5), start, 3)[0])

    [size] = eb.adjoint_size(model, {"f": np.ones((4, 4))}, wrt="f", ranks=ranks, **run)
    assert_allclose(size, 16 * np.array([4 + 3, 2 + 1, 1 + 0]))


def test_the_coastal_model_has_one(run):
    inputs = make_inputs(Case(nx=16, ny=12, nz=2, steps=40, gauges=4))
    [one], [two] = (eb.adjoint_size("coastal", inputs, ranks=n, **run) for n in (1, 2))
    assert one.max() > 0
    assert_allclose(two, one, rtol=0.5)


def test_a_chaotic_model_is_pointed_to_it(run):
    def logistic(comm, inputs):
        eb.add_misfit(eb.time_loop(lambda x, n: 4 * x * (1 - x), inputs["x"][...], 400))

    with pytest.warns(UserWarning, match="`x` reaches .*e1.* `eb.adjoint_size`"):
        eb.gradient(logistic, {"x": 0.3}, wrt="x", **run)
    [size] = eb.adjoint_size(logistic, {"x": 0.3}, wrt="x", **run)
    assert np.polyfit(size.step, np.log2(size), 1)[0] == pytest.approx(-1, abs=0.01)
    with pytest.raises(eb.InputError, match="give its function"):
        eb.adjoint_size(eb.trace(logistic, {"x": 0.3}), {"x": 0.3}, wrt="x", **run)
