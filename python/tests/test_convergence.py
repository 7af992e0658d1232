"""A calibration says that it has converged only at the least, whatever its start and its units."""

import os
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose

import ebbtide as eb

pytestmark = pytest.mark.slow


@pytest.fixture
def calibrate(cluster, tmp_path):
    defaults = {"cluster": cluster, "logbook": tmp_path, "threads": 2, "interpret": True}
    defaults |= {"wrt": "x", "progress": False}
    return lambda model, inputs, **more: eb.calibrate(model, inputs, **defaults | more)


def spread(t, k):
    return t + k * (np.roll(t, 1) - 2 * t + np.roll(t, -1))


def rod(comm, inputs):
    k = inputs["x"][0]
    t = eb.time_loop(lambda t, n: spread(t, k), inputs["start"][:], steps=300)
    eb.add_misfit((t - inputs["observed"][:]) ** 2)


def sources(comm, inputs):
    eb.add_misfit((inputs["response"][:] * inputs["x"][:] - inputs["observed"][:]) ** 2)


@pytest.mark.parametrize("guess", [0.75, 0.6, 0.52])
def test_a_start_where_the_model_is_unstable(calibrate, guess):
    observed = start = np.random.default_rng(0).random(40)
    for _ in range(300):
        observed = spread(observed, 0.1)
    best = calibrate(rod, {"x": np.array([guess]), "start": start, "observed": observed})
    assert best.converged, best.reason
    assert_allclose(best.fields["x"], 0.1, rtol=1e-3)


@pytest.mark.parametrize(
    ("truth", "response", "bounds"),
    [
        ([2e-9, 3e-9, 4e-9], [1e9, 3e9, 1e10], None),
        ([2e13, 3e13, 4e13], [1, 1, 1], (0, None)),
        ([2, 3, 4], [1, 1e3, 1e6], None),
        ([2, 3, 4], [1e-90, 1e-90, 2e-90], None),
    ],
)
def test_a_start_from_zero_in_any_units(calibrate, truth, response, bounds):
    inputs = {"x": np.zeros(3), "response": response, "observed": np.multiply(response, truth)}
    best = calibrate(sources, inputs, bounds=bounds)
    assert best.converged, best.reason
    assert_allclose(best.fields["x"], truth, rtol=1e-3)


@pytest.mark.parametrize("start", [[1.0, 2.0], [0.0, 0.0], [1e-3, 0.0]])
def test_a_least_at_zero(calibrate, start):
    best = calibrate(sources, {"x": start, "response": [1.0, 3.0], "observed": [0.0, 0.0]})
    assert best.converged and abs(best.fields["x"]).max() < 1e-8


def test_a_kink_is_not_called_the_least(calibrate):
    def valley(comm, inputs):
        x, y = inputs["x"][0], inputs["x"][1]
        eb.add_misfit(100 * abs(y - x * x) + (1 - x) ** 2)

    best = calibrate(valley, {"x": [-1.2, 1.0]}, iterations=15)
    assert not best.converged and best.misfit > 1
    best = calibrate(lambda comm, inputs: eb.add_misfit(abs(inputs["x"] - np.pi)), {"x": 1.0})
    assert_allclose(best.fields["x"], np.pi)
    assert best.misfit == 0 or (not best.converged and "kink" in best.reason)


SHAPE = 9, 20
WEST = np.broadcast_to(np.arange(20) < 10, SHAPE)


def towards_one(comm, inputs):
    grid = eb.Grid(comm, inputs["x"].shape, wet=inputs.get("wet"))
    eb.add_misfit(0.5 * grid.read(inputs["weight"]) * (grid.read(inputs["x"]) - 1) ** 2)


@pytest.mark.parametrize("sigma", [0.5, np.where(WEST, 1.0, 0.05)])
@pytest.mark.parametrize("mean", [1.0, np.random.default_rng(0).random(SHAPE)])
def test_a_smoothed_prior_alone_ends_at_its_mean(calibrate, mean, sigma):
    inputs = {"x": np.zeros(SHAPE), "weight": np.zeros(SHAPE)}
    best = calibrate(towards_one, inputs, smoothing=3, prior_mean=mean, prior_sigma=sigma)
    assert best.converged
    assert_allclose(best.fields["x"], np.broadcast_to(mean, SHAPE), atol=1e-4)


def test_the_scale_does_not_change_a_smoothed_prior(calibrate):
    inputs = {"x": np.zeros(SHAPE), "weight": np.zeros(SHAPE)}
    inputs["weight"][4, 8] = 100.0
    settings = {"smoothing": 3, "prior_sigma": 0.5, "tolerance": 1e-7}
    one, other = (
        calibrate(towards_one, inputs, scale=scale, **settings).fields["x"]
        for scale in (None, np.where(WEST, 1.0, 0.1))
    )
    assert_allclose(one, other, atol=1e-4)


def test_a_mask_with_land_in_it_lets_no_change_across(calibrate):
    wet, weight, box = np.ones((5, 9)), np.zeros((5, 9)), np.zeros((5, 9))
    wet[:, 4], weight[2, 3], box[1:4, 1:8] = 0, 1, 1
    inputs = {"x": np.zeros(wet.shape), "wet": wet, "weight": weight}
    x = calibrate(towards_one, inputs, smoothing=2, mask=box).fields["x"].values
    assert (x[1:4, 1:4] > 0.1).all() and not x[:, 4:].any()


def delayed(comm, inputs):
    """Messages are late only above 1.05."""
    other, x = 1 - comm.rank, inputs["x"][0]
    delay = np.where(x > 1.05, 40, 0)

    def step(u, n):
        eb.when(n < 600 - delay, lambda: comm.send(u, other))
        old = eb.when(n >= delay, lambda: comm.recv(u.shape, other), lambda: eb.zeros(u.shape))
        return u + 1e-9 * np.sin(old)

    last = eb.time_loop(step, x * inputs["ones"][comm.rank], steps=600)
    eb.add_misfit((last - 2) ** 2, compare=False)


def test_late_messages_need_no_more_memory(calibrate):
    inputs = {"x": np.ones(1), "ones": np.ones((2, 1000))}
    best = calibrate(delayed, inputs, ranks=2, iterations=3, memory="2MiB")
    assert not best.stats.failed
    assert_allclose(best.fields["x"], 2, rtol=1e-5)


def test_a_lack_of_memory_is_no_failure_of_the_model(calibrate):
    def piling(comm, inputs):
        """Above 1.05, rank 0 leaves 75 MiB waiting. It may leave its budget and 64 MiB."""
        delay = np.where(inputs["x"][0] > 1.05, 300, 0)

        def step(u, n):
            if comm.rank == 0:
                eb.when(n < 600 - delay, lambda: comm.send(u * np.ones(2**15), 0))
                old = eb.when(n >= delay, lambda: comm.recv(2**15, 0).mean(), lambda: 0 * u)
                u = u + 1e-9 * np.sin(old)
            return u

        eb.add_misfit((eb.time_loop(step, inputs["x"][0], steps=600) - 2) ** 2, compare=False)

    inputs = {"x": np.ones(1)}
    with pytest.raises(eb.Refused, match="more memory"):
        calibrate(piling, inputs, ranks=64, iterations=3, memory="8MiB")
    best = calibrate(piling, inputs, ranks=64, iterations=3, memory="32MiB")
    assert not best.stats.failed
    assert_allclose(best.fields["x"], 2, rtol=1e-5)


def test_a_failure_is_tried_again_with_another_budget(calibrate):
    def bounded(comm, inputs):
        eb.check(inputs["x"] < 2.5, "too large")
        eb.add_misfit((inputs["x"] - 2) ** 2)

    runs = [calibrate(bounded, {"x": 1.0}, scale=4.0, memory=x) for x in ("8MiB", "8MiB", "9MiB")]
    assert runs[0].stats.failed == 1 and [run.stats.computed for run in runs[1:]] == [0, 1]


def test_the_objective_gives_a_gradient_its_own_units(cluster):
    def squares(comm, inputs):
        eb.add_misfit(inputs["x"][...] ** 2)

    inputs = xr.Dataset({"x": ("n", [1.0, 2.0], {"units": "m"})})
    options = {"wrt": "x", "cluster": cluster, "interpret": True, "progress": False}
    with eb.value_and_gradient(squares, inputs, **options) as objective:
        assert objective({})[1]["x"].units == "1/(m)"


def test_a_start_that_was_rounded_past_its_bound(calibrate):
    inputs = {"x": np.full(1, 0.001, "f4"), "response": [1e3], "observed": [2.0]}
    assert calibrate(sources, inputs, bounds=(0, 0.001)).fields["x"] == 0.001
    with pytest.raises(eb.InputError, match="within the `bounds`"):
        calibrate(sources, inputs, bounds=(0, 0.0009999))


def test_a_cell_that_has_not_moved_is_not_hidden_by_a_stiff_one(calibrate):
    truth = np.array([3e-9, 3e3])
    best = calibrate(sources, {"x": np.zeros(2), "response": 1 / truth, "observed": np.ones(2)})
    assert best.converged == np.allclose(best.fields["x"], truth, rtol=1e-3, atol=0)


def parabola(comm, inputs):
    c, t = inputs["x"][...], np.linspace(0, 1000, 30)
    eb.add_misfit(0.5 * (c[0] - 5 + (c[1] - 0.03) * t + (c[2] - 1e-4) * t * t) ** 2)


def tied(comm, inputs):
    c = inputs["x"][...]
    eb.add_misfit(0.5 * (c - 5) ** 2)
    eb.add_misfit(0.5 * (1000 * (c[1:] - c[:-1])) ** 2)


@pytest.mark.parametrize(
    ("model", "start"), [(parabola, [9.3, 0.051, 6e-5]), (tied, [13, 15, 12, 19, 17, 3, 18, 3.6])]
)
def test_the_floor_of_a_narrow_valley_is_followed(calibrate, model, start):
    best = calibrate(model, {"x": np.array(start)}, iterations=200)
    assert best.converged, best.reason
    assert_allclose(best.fields["x"][0], 5, rtol=0.02)


def test_so_is_a_floor_that_curves_downwards(calibrate):
    def decay(x):
        return x[0] * np.exp(-x[1] * np.linspace(0, 25, 40) * 3600) + x[2]

    truth = [5, 5e-5, 30]
    seen = decay(truth) + 0.02 * np.random.default_rng(0).normal(size=20_868)[-40:]

    def model(comm, inputs):
        eb.add_residuals((decay(inputs["x"][...]) - seen) / 0.02)

    best = calibrate(model, {"x": np.array([1, 1e-6, 0])}, iterations=200)
    assert_allclose(best.fields["x"], truth, rtol=0.02)
    assert best.converged, best.reason


LEVEL_STARTS = {
    "stress": lambda x, y: (x[:2] * abs(x[:2]) - np.array([4, -9])) ** 2,
    "square": lambda x, y: (x[:2] ** 2 - 4) ** 2,
    "beside_a_slope": lambda x, y: (x[0] ** 2 - 4) ** 2 + (x[1] - 2) ** 2 + (y - 3) ** 2,
    "differences": lambda x, y: (np.diff(x[:2]) * abs(np.diff(x[:2])) - 4) ** 2,
    "smooth": lambda x, y: (x[:2] * abs(x[:2]) - 4) ** 2 + 1e4 * (x[0] - x[1]) ** 2,
    "small_unit": lambda x, y: ((1e4 * x[0]) ** 2 - 4) ** 2,
    "product": lambda x, y: (x[0] * y + 4) ** 2,
}


@pytest.mark.parametrize("cost", LEVEL_STARTS)
def test_a_start_with_no_gradient_is_left_if_it_is_not_the_least(calibrate, cost):
    def model(comm, inputs):
        eb.add_misfit(LEVEL_STARTS[cost](inputs["x"][:], inputs["y"][()]))

    best = calibrate(model, {"x": np.zeros(3), "y": 0.0}, wrt=["x", "y"])
    assert best.misfit < 1e-8
    assert cost == "product" or (best.converged and best.fields["x"][2] == 0)


def test_a_product_with_a_prior_leaves_a_start_with_no_gradient(calibrate):
    def model(comm, inputs):
        eb.add_misfit((inputs["x"] * inputs["y"] - 4) ** 2)

    assert calibrate(model, {"x": 0.0, "y": 0.0}, wrt=["x", "y"], prior_sigma=3).misfit < 0.01


def of_cells(cost):
    return lambda comm, inputs: eb.add_misfit(cost(inputs["x"][:]))


@pytest.mark.parametrize(
    ("cost", "settings"),
    [
        (lambda x: (x[0] * x[1] + 4) ** 2, {}),
        (lambda x: (x[0] * x[1] + 4) ** 2, {"prior_sigma": 10}),
        (lambda x: (x[0] * x[1] + 4) ** 2, {"bounds": ([0, -9, 0, 0, 0], None)}),
        (lambda x: (x[0] * x[1] + 4) ** 2 + 100 * np.sum(x[2:] ** 2), {}),
        (lambda x: (x[0] * x[1] + 4) ** 2 + 1e3 * (x[0] + x[1]) ** 2, {}),
        (lambda x: (x[0] * x[1] * x[2] * x[3] + 4) ** 2, {}),
        (lambda x: 16 * (2 * np.tanh((1e6 * x[0]) ** 2) - 1) ** 2, {}),
        (lambda x: (8 * np.tanh((1e12 * x[0]) ** 2) - 3) ** 2 + x[1] ** 2, {}),
        (lambda x: 16 * (np.tanh((1e6 * x[0]) ** 2) - 0.9) ** 2, {}),
        (lambda x: (9 / (1 + (1e5 * x[0]) ** 2) - 5) ** 2, {"prior_sigma": 1}),
    ],
)
def test_products_and_saturating_functions_leave_a_level_start(calibrate, cost, settings):
    assert calibrate(of_cells(cost), {"x": np.zeros(5)}, **settings).misfit < 0.01


def test_a_function_may_saturate_close_to_a_start_that_is_not_zero(calibrate):
    model = of_cells(lambda x: (2 * np.tanh((1e6 * (x[0] - 1)) ** 2) - 1) ** 2)
    assert calibrate(model, {"x": np.ones(2)}).misfit < 0.01


@pytest.mark.parametrize("cells", [2, 500])
def test_a_cell_that_is_bounded_at_zero_keeps_no_other_from_going_below(calibrate, cells):
    model = of_cells(lambda x: (x[0] * abs(x[0]) + 4) ** 2 + x[1] ** 2.5)
    lower = np.where(np.arange(cells) == 1, 0, -np.inf)
    best = calibrate(model, {"x": np.zeros(cells)}, bounds=(lower, None))
    assert best.converged and best.misfit < 1e-8


@pytest.mark.parametrize("prior", [{}, {"prior_sigma": 3.0}])
@pytest.mark.parametrize("word", ["mask", "bounds"])
def test_land_that_fails_below_zero_needs_a_mask_or_bounds(calibrate, word, prior):
    sea = np.arange(100) % 10 < 6
    model, start = of_cells(lambda x: sea * (x**1.5 - 2) ** 2), {"x": 1.0 * sea}
    best = calibrate(model, start, **prior)
    assert not best.converged and f"`{word}`" in best.reason
    best = calibrate(model, start, **prior, **{word: sea if word == "mask" else (0, None)})
    assert best.converged and best.stats.gradients < 25


def test_a_cell_may_act_only_on_the_side_where_another_fails(calibrate):
    model = of_cells(lambda x: (np.minimum(x[0], 0) ** 2 - 4) ** 2 + x[1] ** 2.5)
    best = calibrate(model, {"x": np.zeros(2)})
    assert not best.converged and "`bounds`" in best.reason
    assert calibrate(model, {"x": np.zeros(2)}, bounds=([-np.inf, 0], None)).misfit < 1


def test_cells_that_could_not_be_tried_are_not_called_converged(calibrate):
    model, start = of_cells(lambda x: x**2.5), {"x": np.zeros(100)}
    best = calibrate(model, start)
    assert not best.converged and "`bounds`" in best.reason
    assert calibrate(model, start, bounds=(0, None)).converged
    assert calibrate(model, {"x": np.zeros(3)}, bounds=(0, None)).converged


def test_a_start_with_no_gradient_is_kept_if_it_is_the_least(calibrate):
    best = calibrate(lambda comm, i: eb.add_misfit(i["x"][:2] ** 2 + 1), {"x": np.zeros(3)})
    assert best.converged and not best.fields["x"].any()


MANY_WEIGHTS = """
import numpy as np, ebbtide as eb
def model(comm, inputs):
    eb.add_misfit(inputs["w"] * (inputs["x"] - 2) ** 2)
inputs = {"x": np.ones(200), "w": np.random.default_rng(0).uniform(1, 30, 200)}
options = dict(wrt="x", dir="c", logbook="l", threads=1, interpret=True, progress=False)
assert eb.calibrate(model, inputs, **options).converged
"""


def test_probes_are_found_in_the_logbook_on_another_processor(tmp_path):
    (tmp_path / "fit.py").write_text(MANY_WEIGHTS)
    entries = []
    for core in "Sandybridge", "Nehalem":
        env = os.environ | {"OPENBLAS_CORETYPE": core}
        subprocess.run([sys.executable, "fit.py"], cwd=tmp_path, env=env, check=True)
        entries.append(sorted(tmp_path.glob("l/*/*.npz")))
    assert entries[0] and entries[0] == entries[1]
