"""Seeded linear problems, whose fits and error bars are held against dense linear algebra."""

import subprocess
import sys
from fractions import Fraction
from functools import partial, reduce

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose
from scipy.optimize import lsq_linear

import ebbtide as eb

pytestmark = pytest.mark.slow
METHODS = "l-bfgs-b", "gauss-newton"


@pytest.fixture
def calibrate(cluster, tmp_path):
    defaults = {"cluster": cluster, "logbook": tmp_path, "progress": False, "interpret": True}
    defaults |= {"wrt": "x", "threads": 2}
    return lambda model, inputs, **options: eb.calibrate(model, inputs, **defaults | options)


def linear(comm, inputs):
    own = slice(comm.rank, None, comm.size)
    eb.add_residuals(inputs["matrix"][own] @ inputs["x"][...].ravel() - inputs["seen"][own])


def soundings(comm, inputs):
    eb.add_residuals(inputs["weight"][...] * (inputs["x"][...] - inputs["seen"][...]))


def root_of_prior(free, length):
    """Implicit diffusion between free neighbours, with a variance of one in each cell."""
    cells = np.argwhere(free)
    root = np.eye(len(cells))
    for part in 0.5, 0.35, 0.12, 0.03:
        for step in np.eye(free.ndim):
            joined = (abs(cells[:, None] - cells) == step).all(-1)
            diffusion = part * length**2 / 2 * (np.diag(joined.sum(1)) - joined)
            root = np.linalg.solve(np.eye(len(cells)) + diffusion, root)
    return root / np.linalg.norm(root, axis=1, keepdims=True)


def best_within(bounds, root, matrix, seen):
    """The values and the cost. Short smoothing leaves the root fit to be inverted."""
    rows, right = np.r_[matrix, np.linalg.inv(root)], np.r_[seen, np.zeros(len(root))]
    found = lsq_linear(rows, right, bounds, method="bvls", tol=1e-14, max_iter=10_000)
    return found.x, found.cost


@pytest.mark.parametrize("seed", range(16))
def test_a_fit_only_scales_with_the_units_of_its_unknowns_and_misfit(calibrate, seed):
    rng = np.random.default_rng(seed)
    size, weight = 3 + seed % 3, 10 ** rng.uniform(-6, 6)
    matrix, units = rng.normal(size=(12, size)), 10 ** rng.uniform(-12, 12, size)
    seen = (matrix @ rng.normal(size=size) + 0.1 * rng.normal(size=12)) * (seed % 7 != 6)
    lower = -0.3 if seed % 5 < 2 else -np.inf
    wanted = lsq_linear(matrix, seen, (lower, np.inf), method="bvls", tol=1e-14).x
    noise = rng.normal(size=size)
    start = [0 * noise, noise, wanted + 0.05 * noise, wanted][seed % 4].clip(lower)
    given = {"x": start * units, "matrix": weight * matrix / units, "seen": weight * seen}
    options = {"ranks": 1 + seed % 3, "method": METHODS[seed // 8]}
    best = calibrate(linear, given, bounds=(lower * units, None), **options)
    assert best.converged, best.reason
    assert_allclose(best.fields["x"] / units, wanted, atol=2e-3)
    bars = np.diag(np.linalg.inv(matrix.T @ matrix)) ** 0.5
    assert_allclose(best.posterior(ignore_bounds=True).std["x"] * weight / units, bars, rtol=1e-8)


@pytest.mark.parametrize("method", METHODS)
def test_a_trend_in_seconds_hides_no_other_coefficient(calibrate, method):
    seconds = np.linspace(0, 3650 * 86400, 40)
    matrix = np.column_stack([np.ones(40), seconds, np.sin(np.arange(40))]) / 0.01
    truth = np.array([350, 2 / seconds[-1], 0.5])
    given = {"x": [349, 0, 0.1], "matrix": matrix, "seen": matrix @ truth}
    best = calibrate(linear, given, method=method)
    assert best.converged, best.reason
    assert_allclose(best.fields["x"], truth, rtol=1e-3)


def test_a_stiff_cell_hides_none_of_many_others(calibrate):
    rng, units = np.random.default_rng(0), np.r_[1e-11, np.ones(39)]
    matrix, truth = rng.normal(size=(160, 40)), rng.normal(size=40)
    best = calibrate(linear, {"x": np.zeros(40), "matrix": matrix / units, "seen": matrix @ truth})
    assert best.converged, best.reason
    assert_allclose(best.fields["x"] / units, truth, atol=2e-3)


@pytest.mark.parametrize("size", [10, 60])
def test_cells_that_are_hardly_felt_and_not_needed_stay_where_they_are(calibrate, size):
    places = np.linspace(0, 1, size)
    matrix = np.exp(-(((places - np.c_[[0.05, 0.2, 0.3]]) / 0.08) ** 2))
    given = {"x": np.ones(size), "matrix": matrix, "seen": matrix @ (1 + 0.3 * np.sin(6 * places))}
    best = calibrate(linear, given)
    assert best.converged and best.misfit < 1e-8
    assert_allclose(best.fields["x"][places > 0.6], 1, atol=1e-3)


@pytest.mark.parametrize("seed", range(8))
def test_a_smoothed_fit_is_the_least_within_the_bounds_of_its_values(calibrate, seed):
    rng = np.random.default_rng(seed)
    free, unit = rng.random((8, 9)) > 0.15, 10 ** rng.uniform(-12, 12)
    root, gauges = root_of_prior(free, 1.5), rng.choice(np.flatnonzero(free), 8, replace=False)
    matrix = 10 * np.eye(free.size)[gauges]
    problem = root, matrix[:, free.ravel()], 7 * rng.normal(size=8)
    loose = 1.05 * abs(best_within((-np.inf, np.inf), *problem)[0]).max()
    bounds = np.array([(-loose, loose), (-0.4, 0.5), (0, np.inf), (-np.inf, 0.3)][seed % 4])
    wanted, cost = best_within(bounds, *problem)
    given = {"x": np.zeros(free.shape), "matrix": matrix / unit, "seen": problem[2]}
    options = {"prior_sigma": unit, "bounds": tuple(unit * bounds), "smoothing": 1.5, "mask": free}
    best = calibrate(linear, given, ranks=1 + seed % 2, method=METHODS[seed // 4], **options)
    found = best.fields["x"].values[free]
    assert best.converged, best.reason
    assert unit * bounds[0] <= found.min() and found.max() <= unit * bounds[1]
    assert_allclose(found / unit, wanted, atol=2e-3)
    assert_allclose(best.cost, cost, rtol=1e-4)
    assert ("on a bound" in repr(best)) == np.isclose(wanted, bounds[:, None], 0, 1e-12).any()

    seen = problem[1] @ root
    covariance = root @ np.linalg.inv(np.eye(len(root)) + seen.T @ seen) @ root.T
    bars = best.posterior(modes=8, ignore_bounds=True).std["x"].values[free]
    assert_allclose(bars / unit, np.diag(covariance) ** 0.5, rtol=1e-7)


def test_without_a_prior_smoothing_changes_neither_the_least_nor_the_bars(calibrate):
    seen = np.where(np.arange(49).reshape(7, 7) % 2, 1.01, 0.99)
    given = {"x": np.zeros((7, 7)), "weight": 10.0, "seen": seen}
    best = calibrate(soundings, given, smoothing=5, iterations=12)
    assert best.converged == (best.misfit < 1e-3)
    assert_allclose(best.posterior().std["x"], 0.1)


def test_the_prior_is_as_stated_in_corners_and_creeks(calibrate):
    free = np.zeros((24, 24), bool)
    free[:12] = free[12:22, 3] = True
    for row in range(12, 22):
        free[row, row - 4 : row - 2] = True
    given = {"x": np.zeros(free.shape), "weight": 1e-9, "seen": 0.0}
    best = calibrate(soundings, given, prior_sigma=0.5, smoothing=3, mask=free, iterations=0)
    posterior = best.posterior(modes=1)
    assert_allclose(posterior.std["x"].values[free], 0.5)
    assert_allclose(posterior.sample(1500, seed=0)["x"].std("sample").values[free], 0.5, rtol=0.08)


def test_a_large_field_that_varies_in_time_has_its_error_bars(calibrate):
    shape, lengths, gauge = (4, 66, 62), (3, 1, 1), (1, 30, 0)
    given = {"x": np.zeros(shape), "weight": np.zeros(shape), "seen": 0.0}
    given["weight"][gauge] = 30
    best = calibrate(soundings, given, prior_sigma=1, smoothing=lengths, iterations=0)
    roots = [root_of_prior(np.ones(n, bool), x) for n, x in zip(shape, lengths, strict=True)]
    alike = reduce(np.multiply.outer, [x @ x[i] for x, i in zip(roots, gauge, strict=True)])
    bars = best.posterior(modes=1).std["x"].values
    assert_allclose(bars, np.sqrt(1 - alike**2 * 900 / 901), rtol=0.05)
    assert bars.max() <= 1


def exact_bars(matrix, has_prior):
    """In fractions. A prior that is wider than any other number stands for none."""
    exact, size = np.vectorize(Fraction, [object]), len(has_prior)
    precision = exact(matrix.T) @ exact(matrix) + exact(np.diag(np.where(has_prior, 1, 1e-80)))
    table = np.c_[precision, exact(np.eye(size))]
    for k in range(size):
        row = table[k] / table[k, k]
        table -= np.outer(table[:, k], row)
        table[k] = row
    variances = np.diag(table[:, size:]).astype(float)
    return np.where(variances > 1e40, np.inf, variances**0.5)


@pytest.mark.parametrize("seed", range(12))
def test_bars_are_infinite_only_where_nothing_bounds_a_value(calibrate, seed):
    def model(comm, inputs):
        matrix = inputs["matrix"][...]
        eb.add_residuals(matrix[:, :3] @ inputs["x"][...] + matrix[:, 3:] @ inputs["y"][...])

    rng = np.random.default_rng(seed)
    matrix, units = rng.normal(size=(2 + seed % 4, 6)), 2.0 ** rng.integers(-40, 40, 6)
    matrix[1:] *= rng.random(matrix[1:].shape) < 0.4
    matrix[0] *= 1e8
    priors = [{}, {"x": units[:3]}, {"x": units[:3], "y": units[3:]}][seed % 3]
    given = {"x": np.zeros(3), "y": np.zeros(3), "matrix": matrix / units}
    bars = calibrate(model, given, wrt="x,y", prior_sigma=priors, iterations=0).posterior().std
    wanted = exact_bars(matrix, np.arange(6) < 3 * len(priors))
    assert_allclose(np.r_[bars["x"], bars["y"]] / units, wanted, rtol=1e-4)


def test_a_reading_counts_beside_one_that_is_1e14_times_as_exact(calibrate):
    assert_allclose(bars_beside(calibrate, 1e14, 0.0), 0.5, rtol=1e-3)


def bars_beside(calibrate, weight, start):
    given = {"x": [start, -start], "matrix": [[weight, weight], [1, -1]], "seen": [0, 2 * start]}
    return calibrate(linear, given, iterations=0).posterior().std["x"]


@pytest.mark.parametrize("start", [0.0, 1.0])
def test_a_reading_that_is_lost_in_anothers_rounding_is_not_taken_for_none(calibrate, start):
    with pytest.raises(eb.InputError, match="hide what bounds"):
        bars_beside(calibrate, 1e20, start)


def on_blocks(comm, inputs):
    grid, x = eb.Grid(comm, (1, 2)), inputs["x"][...]
    for row in inputs["matrix"][...]:
        eb.add_residuals(grid.read(inputs["cells"]) * (row @ x))


def shared(comm, inputs):
    eb.add_residuals(inputs["matrix"][...] @ inputs["x"][...], shared=comm)


def in_a_loop(comm, inputs):
    eb.for_loop(lambda state, n: linear(comm, inputs), None, 1)


def row_by_row(comm, inputs):
    def add(state, n):
        eb.add_residuals(inputs["matrix"][...][n] @ inputs["x"][...])

    eb.for_loop(add, None, 2)


def bars_of(calibrate, model, matrix):
    given = {"x": [0.0, 0.0], "matrix": matrix, "seen": [0.0, 0.0], "cells": [[1.0, 0.0]]}
    return calibrate(model, given, ranks=2, iterations=0, interpret=False).posterior().std["x"]


@pytest.mark.parametrize("model", [on_blocks, shared, in_a_loop, row_by_row])
def test_nor_is_a_faint_reading_that_no_product_records(calibrate, model):
    with pytest.raises(eb.InputError, match="hide what bounds"):
        bars_of(calibrate, model, [[1e20, 1e20], [1, -1]])


@pytest.mark.parametrize("model", [on_blocks, shared])
def test_such_readings_may_leave_a_direction_free(calibrate, model):
    assert np.isinf(bars_of(calibrate, model, [[1.0, 1.0], [0, 0]])).all()


@pytest.mark.parametrize("matrix", [[[1, -1], [1e20, 1e20]], [[1.0, 1.0], [0, 0]]])
def test_residuals_that_cannot_be_recorded_show_no_direction_free(calibrate, matrix):
    with pytest.raises(eb.InputError, match=r"inner loop.*`prior_sigma`.*`mask`"):
        bars_of(calibrate, row_by_row, matrix)


def test_a_mask_or_a_prior_settles_such_a_direction(calibrate):
    def bars(**word):
        given = {"x": [0.0, 0.0], "matrix": [[2.0, 0], [0, 0]]}
        return calibrate(row_by_row, given, ranks=1, iterations=0, **word).posterior().std["x"]

    assert bars(mask=np.array([True, False]))[0] == pytest.approx(1 / 2)
    assert_allclose(bars(prior_sigma=1), [5**-0.5, 1])


@pytest.mark.parametrize("plain_ranks", [False, True])
def test_nothing_bounds_a_cell_on_land(calibrate, plain_ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, (2, 2))
        eb.add_residuals(grid.read(inputs["wet"]) * (grid.read(inputs["x"]) - 2))

    given = {"x": np.ones((2, 2)), "wet": np.array([[0.0, 1], [1, 1]])}
    best = calibrate(model, given, ranks=2, plain_ranks=plain_ranks, iterations=0)
    assert_allclose(best.posterior().std["x"], [[np.inf, 1], [1, 1]])


@pytest.mark.parametrize(("ranks", "terms"), [(1, 1), (3, 30)])
def test_values_that_act_only_together_are_unbounded_by_any_gauges(calibrate, ranks, terms):
    def model(comm, inputs):
        x, cells = inputs["x"][...], np.arange(1.0, 7)[comm.rank :: comm.size]

        def step(h, n):
            for seen in range(terms):
                eb.when(n % 3 == 2, partial(eb.add_residuals, h - seen))
            return h - 0.01 * x[0] * x[1] * h * h + x[2]

        eb.time_loop(step, cells, 9)

    bars = calibrate(model, {"x": [0.7, 1.3, 0.1, 5]}, ranks=ranks, iterations=0).posterior().std
    assert np.isinf(bars["x"]).values.tolist() == [True, True, False, True]


@pytest.mark.parametrize(("seed", "tolerance"), [(2, 1e-12), (1, 1e-6), (0, 1e-6)])
def test_a_solvers_error_neither_bounds_a_value_nor_frees_one(calibrate, seed, tolerance):
    rng = np.random.default_rng(seed)
    outfalls, gauges = rng.normal(size=(30, 3)), rng.normal(size=(2, 30))

    def spread(u):
        return 3 * u - eb.shift(u, 1) - eb.shift(u, -1)

    def model(comm, inputs):
        level = eb.conjugate_gradient(comm, spread, outfalls @ inputs["x"][:3], tolerance=tolerance)
        eb.add_residuals(gauges @ level + inputs["x"][3])
        eb.add_residuals(inputs["x"][3] / 0.1)

    bars = calibrate(model, {"x": np.zeros(4)}, iterations=0).posterior().std["x"]
    assert_allclose(bars, [np.inf, np.inf, np.inf, 0.1], rtol=1e-4)


@pytest.mark.parametrize("axis", ["sample", "mode", "iteration", "eigenvalues"])
def test_no_axis_of_a_result_runs_into_the_users(calibrate, axis):
    given = xr.Dataset({"x": (axis, [0.0]), "seen": 1.0, "weight": 1.0}, {axis: [7.0]})
    posterior = calibrate(soundings, given, prior_sigma=1, iterations=0).posterior()
    assert posterior.sample(5)["x"].shape == (5, 1)
    saved = posterior.to_dataset()
    assert {name for name, x in saved.items() if axis in x.dims} == {"x", "std_x"}
    assert saved.x[axis].values.tolist() == [7]


@pytest.mark.parametrize("name", ["std_x", "eigenvalues", "history_cost", "misfit"])
def test_no_array_of_a_result_replaces_a_fitted_field(calibrate, tmp_path, name):
    def model(comm, inputs):
        eb.add_residuals(inputs["x"][...] - 1)
        eb.add_residuals(inputs[name][...] - 7)

    best = calibrate(model, {"x": 0.0, name: 0.0}, wrt=["x", name], prior_sigma=1)
    best.posterior().save(tmp_path / "fit.npz")
    with np.load(tmp_path / "fit.npz") as saved:
        assert_allclose([saved[name], saved[f"std_{name}"]], [3.5, 0.5**0.5], rtol=1e-4)
        ours = {"std_x": 0.5**0.5, "eigenvalues": 1, "misfit": best.misfit}
        assert_allclose(saved[f"{name}_"], ours.get(name, best.history.cost))


def test_a_field_named_provenance_is_saved_where_that_name_is_free(calibrate, tmp_path):
    def model(comm, inputs):
        eb.add_residuals(inputs["provenance"][...] - 7)

    best = calibrate(model, {"provenance": 0.0}, wrt="provenance")
    with pytest.raises((eb.Error, OSError), match=r"keeps the name `provenance`.*NetCDF"):
        best.save(tmp_path / "fit.npz")
    best.save(tmp_path / "fit.nc")
    assert [path.name for path in tmp_path.glob("*fit*")] == ["fit.nc"]
    assert_allclose(xr.load_dataset(tmp_path / "fit.nc")["provenance"], 7)


def test_a_logbook_does_not_answer_for_a_model_with_another_bound(calibrate):
    def channel(bound):
        def model(comm, inputs):
            link, speed = comm.bounded(bound), inputs["x"][...]

            def turn(state):
                return link.sendrecv(state[0], comm.rank, comm.rank), state[1] + 1

            def step(u, n):
                return eb.while_loop(lambda state: state[1] < speed, turn, (u, 0), most=100)[0]

            eb.add_residuals(eb.time_loop(step, speed * np.ones(100), 2).mean() - 7.5)

        return model

    assert calibrate(channel(450), {"x": 2.0}, iterations=4).stats.failed
    best = calibrate(channel(10_000), {"x": 2.0})
    assert not best.stats.failed
    assert_allclose(best.fields["x"], 7.5, rtol=1e-4)


# The timer and the clock count this process's own work, so the machine's load changes nothing.
INTERRUPTED = """
import signal, time
import numpy as np, ebbtide as eb

def model(comm, inputs):
    eb.add_residuals(10 * inputs["x"][0, 0])

def posterior(smoothing):
    options = dict(wrt="x", dir="c", threads=1, interpret=True, progress=False, iterations=0)
    given = {"x": np.zeros((300, 300))}
    return eb.calibrate(model, given, prior_sigma=1, smoothing=smoothing, **options).posterior(1)

signal.signal(signal.SIGPROF, signal.default_int_handler)
quick = posterior(0.5)
for work in lambda: quick.std, lambda: posterior(40):
    began = time.process_time()
    signal.setitimer(signal.ITIMER_PROF, 1)
    try:
        work()
    except KeyboardInterrupt:
        print(time.process_time() - began < 3)
"""


def test_a_signal_stops_the_probing_of_a_large_smoothed_field(tmp_path):
    (tmp_path / "bars.py").write_text(INTERRUPTED)
    run = subprocess.run([sys.executable, "bars.py"], cwd=tmp_path, capture_output=True, text=True)
    assert run.stdout.split() == ["True", "True"], run.stderr


DENSE = """
import signal, time
import numpy as np, ebbtide as eb

def model(comm, inputs):
    eb.add_residuals(np.cumsum(inputs["x"][...]))

def rearm(*_):
    global began
    began = time.process_time()
    signal.setitimer(signal.ITIMER_PROF, 1)

options = dict(wrt="x", dir="c", threads=1, interpret=True, progress=rearm, iterations=0)
signal.signal(signal.SIGPROF, signal.SIG_IGN)
best = eb.calibrate(model, {"x": np.zeros(600)}, **options)
signal.signal(signal.SIGPROF, signal.default_int_handler)
rearm()
try:
    best.posterior(600)
except KeyboardInterrupt:
    print(time.process_time() - began < 2)
"""


def test_a_signal_stops_the_eigenvalues_of_a_dense_posterior(tmp_path):
    (tmp_path / "bars.py").write_text(DENSE)
    run = subprocess.run([sys.executable, "bars.py"], cwd=tmp_path, capture_output=True, text=True)
    assert run.stdout.split() == ["True"], run.stderr


def few_soundings(start, spread):
    rng, weight = np.random.default_rng(1), np.zeros((14, 14))
    weight.flat[rng.choice(weight.size, 12, replace=False)] = 10
    x = np.full(weight.shape, start)
    return {"x": x, "weight": weight, "seen": x + spread * rng.normal(size=x.shape)}


@pytest.mark.parametrize("is_level", [False, True])
def test_a_smoothed_priors_mean_may_lie_outside_the_bounds(calibrate, is_level):
    inputs = few_soundings(6.0, 0.2)
    mean = inputs["x"].copy()
    (inputs["x"] if is_level else mean)[7, 7] = 1
    bounds = inputs["x"] - 1, inputs["x"] + 1
    options = {"prior_mean": mean, "prior_sigma": 0.5, "bounds": bounds, "smoothing": 3}
    best = calibrate(soundings, inputs, **options)
    assert best.converged and best.cost <= best.history.cost[0]
    assert_allclose(best.fields["x"], mean.clip(*bounds), atol=0.8)


def test_with_no_readings_a_smoothed_fit_is_the_nearest_field_to_its_mean(calibrate):
    rng = np.random.default_rng(0)
    mean, sigma = rng.normal(size=(6, 7)), rng.uniform(0.3, 1, (6, 7))
    given = {"x": 0 * mean, "weight": 0.0, "seen": 0.0}
    options = {"prior_mean": mean, "prior_sigma": sigma, "bounds": (-1.5, 1), "smoothing": 1.5}
    assert_allclose(calibrate(soundings, given, **options).fields["x"], mean.clip(-1.5, 1), 0, 1e-3)


@pytest.mark.parametrize("nudge", [0, 1e-12])
def test_a_level_mean_outside_level_bounds_is_the_priors_as_it_stands(calibrate, nudge):
    root, matrix = root_of_prior(np.ones(12, bool), 1.5), 5 * np.eye(12)[[2, 3]]
    wanted, cost = best_within((1, np.inf), root, matrix, [10, 15])
    given = {"x": np.full(12, 2.0), "matrix": matrix, "seen": [10.0, 15]}
    mean = nudge * np.eye(12)[11]
    best = calibrate(linear, given, prior_mean=mean, prior_sigma=1, bounds=(1, None), smoothing=1.5)
    assert_allclose([best.cost, *best.fields["x"].values], [cost, *wanted], rtol=1e-3)


def test_a_fit_of_noise_by_absurd_values_is_not_called_converged(calibrate):
    rng, places = np.random.default_rng(8), np.linspace(0, 1, 6)
    matrix = np.exp(-(((places - rng.uniform(0, 0.4, (30, 1))) / 0.08) ** 2))
    seen = matrix @ (1 + 0.3 * np.sin(6 * places)) + 0.02 * rng.normal(size=30)
    given = {"x": np.ones(6), "matrix": matrix, "seen": seen}
    best = calibrate(linear, given)
    assert not best.converged and "`prior_sigma` or `bounds`" in best.reason
    assert calibrate(linear, given, bounds=(0, 3)).converged


def test_a_value_that_the_readings_need_may_outgrow_its_start(calibrate):
    rng, units = np.random.default_rng(0), np.array([1e-3, 1, 1e6])
    matrix = rng.normal(size=(12, 3))
    seen = matrix.sum(1) + 0.01 * rng.normal(size=12)
    given = {"x": np.ones(3), "matrix": matrix / units, "seen": seen}
    best = calibrate(linear, given)
    assert not best.converged and "a `scale` if they are that large" in best.reason
    assert_allclose(best.fields["x"], units, rtol=0.02)
    best = calibrate(linear, given, scale=units)
    assert best.converged, best.reason
    assert_allclose(best.fields["x"], units, rtol=0.02)


def uptake(comm, inputs):
    """A rate that saturates. If both coefficients are huge, only their ratio is felt."""
    food, (most, half) = np.linspace(0, 1e-4, 20), inputs["x"][...].reshape(2)
    eb.add_residuals((most * food / (half + food) - 5 * food / (2e-5 + food)) / 0.02)


@pytest.mark.parametrize("start", [[1, 8e-5], [0.5, 1e-4], [2, 6e-5], [[0.5, 1e-4]]])
def test_unlike_coefficients_in_one_input_reach_their_least(calibrate, start):
    best = calibrate(uptake, {"x": start}, ranks=1, iterations=200)
    assert best.converged, best.reason
    assert_allclose(np.ravel(best.fields["x"]), [5, 2e-5], rtol=1e-3)


def test_a_fit_on_a_far_plateau_is_not_called_converged(calibrate):
    start = np.array([1, 8e-5])
    scale = np.linalg.norm(start) / np.sqrt(2) / 10
    best = calibrate(uptake, {"x": start}, ranks=1, iterations=200, scale=scale)
    assert best.fields["x"][0] > 1e3 and not best.converged and "plateau" in best.reason


def test_gauss_newton_fits_a_smoothed_field_with_bounds_and_no_prior(calibrate):
    inputs = few_soundings(1.0, 1.0)
    least = np.sum((inputs["weight"] * (inputs["seen"].clip(0.5, 1.5) - inputs["seen"])) ** 2) / 2
    options = {"bounds": (0.5, 1.5), "smoothing": 3, "method": "gauss-newton", "iterations": 100}
    assert calibrate(soundings, inputs, **options).cost == pytest.approx(least, rel=0.01)
