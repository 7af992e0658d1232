"""Error bars, and the search that uses the same products."""

import numpy as np
import pytest

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("error::UserWarning")


@pytest.fixture
def calibrate(cluster, tmp_path):
    defaults = {"cluster": cluster, "logbook": tmp_path, "progress": False, "interpret": True}
    defaults |= {"wrt": "x", "tolerance": 1e-10}
    return lambda model, inputs, **options: eb.calibrate(model, inputs, **defaults | options)


def linear(comm, inputs):
    own = slice(comm.rank, None, comm.size)
    eb.add_residuals(inputs["matrix"][own] @ inputs["x"][...].ravel() - inputs["seen"][own])


def readings(rows, shape, seed=0, fall=1.0):
    rng = np.random.default_rng(seed)
    matrix = rng.normal(size=(rows, np.prod(shape))) * fall ** np.arange(rows)[:, None]
    return {"matrix": matrix, "x": np.zeros(shape), "seen": rng.normal(size=rows)}


def dense_covariance(best, matrix, in_sigmas=1.0):
    """The prior is taken from what the search's variables do to the values."""
    values = best._controls.native.values
    size = best._values.size
    root = np.stack([values(z) - values(0 * z) for z in np.eye(size)], 1) / in_sigmas
    seen = matrix @ root
    return root @ np.linalg.inv(np.eye(size) + seen.T @ seen) @ root.T


@pytest.mark.parametrize("smoothing", [None, 2])
@pytest.mark.parametrize(("rows", "modes"), [(6, 6), (6, 20), (100, 80)])
def test_a_linear_problem_has_the_dense_posterior(calibrate, rows, modes, smoothing):
    given, free = readings(rows, (8, 9)), np.arange(72).reshape(8, 9) > 4
    sigma = np.linspace(0.5, 2, 9) * np.ones((8, 1))
    settings = {"prior_sigma": sigma, "scale": 0.3, "smoothing": smoothing, "mask": free}
    best = calibrate(linear, given, ranks=2, iterations=2, **settings)
    posterior = best.posterior(modes=modes)
    wanted = dense_covariance(best, given["matrix"][:, free.ravel()], 0.3 / sigma[free])
    np.testing.assert_allclose(posterior.std["x"].values[free], np.diag(wanted) ** 0.5, rtol=1e-8)
    assert not posterior.std["x"].values[~free].any()
    assert len(posterior.eigenvalues) == min(modes, 67)

    draws = (posterior.sample(1500, seed=0)["x"] - best.fields["x"]).values[:, free]
    for ways in np.eye(67), given["matrix"][:, free.ravel()]:
        spread = np.mean((draws @ ways.T) ** 2, 0)
        np.testing.assert_allclose(spread, np.diag(ways @ wanted @ ways.T), rtol=0.17)


def test_too_few_modes_are_said_to_be(calibrate, tmp_path):
    given = readings(40, (60,), fall=0.8)
    best = calibrate(linear, given, prior_sigma=1, iterations=0)
    wanted = np.diag(dense_covariance(best, given["matrix"])) ** 0.5
    with pytest.warns(UserWarning, match="`modes` is 8, which is too few"):
        few = best.posterior(modes=8)
    assert not few.has_enough_modes
    assert (few.std["x"] > wanted).all()
    np.testing.assert_allclose(few.eigenvalues, np.linalg.svd(given["matrix"])[1][:8] ** 2, rtol=0.02)

    enough = best.posterior(modes=25)
    np.testing.assert_allclose(enough.std["x"], wanted, rtol=1e-3)
    assert "25, which is enough" in repr(enough)
    assert all(axes.has_data() for axes in enough.plot().axes)
    for _ in range(2):
        enough.save(tmp_path / "bars.nc")
    np.testing.assert_array_equal(eb.open(tmp_path / "bars.nc")["std_x"], enough.std["x"])


def test_an_indefinite_hessian_gives_no_negative_variance(calibrate, cluster):
    def model(comm, inputs):
        eb.add_residuals((inputs["x"][...] ** 2 - 4) / 0.5)

    lin = eb.linearize(model, {"x": 1.0}, wrt="x", cluster=cluster, interpret=True, progress=False)
    assert (lin.hvp({"x": 1}), lin.gauss_newton({"x": 1})) == ({"x": -8}, {"x": 16})
    best = calibrate(model, {"x": 1.0}, prior_sigma=1, iterations=0)
    assert best.posterior().std["x"] ** 2 == pytest.approx(1 / 17)


def test_what_no_reading_tells_apart_is_never_certain(calibrate):
    def model(comm, inputs):
        eb.add_residuals(inputs["a"][...] + inputs["b"][...])
        eb.add_residuals(1e9 * inputs["c"][...])

    given, options = dict.fromkeys("abc", 0.0), {"wrt": "a,b,c", "iterations": 0}
    bars = calibrate(model, given, prior_sigma={"a": 1, "b": 2, "c": 1}, **options).posterior().std
    assert [bars["a"] ** 2, bars["b"] ** 2] == pytest.approx([5 / 6, 8 / 6])

    best = calibrate(model, given, **options)
    assert [*best.posterior().std.values()] == pytest.approx([np.inf, np.inf, 1e-9])
    with pytest.raises(eb.InputError, match="nothing bounds some values"):
        best.posterior().sample(1)
    with pytest.raises(eb.InputError, match="ask for all 3 `modes`"):
        best.posterior(modes=2)


def test_a_misfit_of_plain_terms_has_no_gauss_newton_matrix(calibrate):
    def model(comm, inputs):
        eb.add_misfit(inputs["x"][...] ** 2)

    with pytest.raises(eb.InputError, match="is no residual"):
        calibrate(model, {"x": 1.0}, prior_sigma=1).posterior()
    with pytest.raises(eb.InputError, match="is no residual"):
        calibrate(model, {"x": 1.0}, method="gauss-newton")
    with pytest.raises(eb.InputError, match="`method` is 'newton'"):
        calibrate(model, {"x": 1.0}, method="newton")


def cooling(comm, inputs):
    grid = eb.Grid(comm, (6, 8))
    loss = 0.1 * np.exp(grid.read(inputs["x"]))
    gauges = grid.gauges([0, 1, 2, 3, 4, 5], [1, 6, 3, 0, 7, 4])

    def step(t, n):
        around = grid.exchange(t)
        sides = sum(grid.at(around, y=y, x=x) for y, x in [(0, 1), (1, 0), (0, -1), (-1, 0)])
        t = t + 0.15 * (sides - 4 * t) - loss * t * t + 0.2
        gauges.record("t", gauges.sample(t))
        eb.add_residuals((gauges.sample(t) - inputs["seen"][n][gauges.own]) / 0.01)
        return t

    eb.time_loop(step, eb.ones(grid.tile_shape), 10)


@pytest.mark.slow
def test_the_truth_lies_within_the_error_bars_as_often_as_they_claim(calibrate, forward):
    rng, errors = np.random.default_rng(0), []
    given = {"x": np.zeros((6, 8)), "seen": np.zeros((10, 6))}
    model = eb.trace(cooling, given)
    for truth in 0.3 * rng.normal(size=(12, 6, 8)):
        seen = forward(model, given | {"x": truth}, interpret=True).outputs["t"].values
        noisy = given | {"seen": seen + 0.01 * rng.normal(size=seen.shape)}
        best = calibrate(model, noisy, prior_sigma=0.3, tolerance=1e-5)
        std = best.posterior(modes=16).std["x"].values
        errors.append(abs(best.fields["x"].values - truth) / std)
    assert np.mean(np.array(errors) < 1) == pytest.approx(0.683, abs=0.06)
    assert np.mean(np.array(errors) < 2) == pytest.approx(0.954, abs=0.03)
    narrowed = np.array(errors)[:, std < 0.15]
    assert narrowed.size > 50
    assert np.mean(narrowed**2) == pytest.approx(1, abs=0.5)


@pytest.mark.parametrize("settings", [{}, {"smoothing": 1.5, "scale": 0.1}, {"bounds": (-0.2, 0.3)}])
def test_gauss_newton_finds_the_same_least_in_fewer_iterations(calibrate, forward, settings):
    given = {"x": np.zeros((6, 8)), "seen": np.zeros((10, 6))}
    truth = {"x": 0.3 * np.random.default_rng(1).normal(size=(6, 8))}
    given["seen"] = forward(cooling, given | truth, interpret=True).outputs["t"].values
    options = {"prior_sigma": 0.3, "tolerance": 1e-7, "iterations": 200, "ranks": 2} | settings
    usual, newton = (calibrate(cooling, given, method=x, **options) for x in ("l-bfgs-b", "gauss-newton"))
    assert newton.converged
    assert newton.iterations < usual.iterations / 2
    np.testing.assert_allclose(newton.fields["x"], usual.fields["x"], atol=1e-4)
