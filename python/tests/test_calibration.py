"""Calibration from Python. `tests/test_calibrate.py` has the command, and interruptions."""

import json
import os
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from scipy.optimize import minimize

import ebbtide as eb
from ebbtide.calibration.controls import Controls
from ebbtide.calibration.logbook import Entry, Logbook
from ebbtide.files import Dataset

pytestmark = pytest.mark.slow

SHAPE = (6, 8)


def fit(comm, inputs):
    """Least squares, whose answer is `target`."""
    eb.default_wrt("x")
    grid = eb.Grid(comm, SHAPE, wet=inputs["wet"])
    is_wet = grid.read(inputs["wet"]) > 0
    x = np.where(is_wet, grid.read(inputs["x"]), 0.0)
    eb.check(x < inputs["limit"], "too large")
    error = np.where(is_wet, x + inputs["offset"] - grid.read(inputs["target"]), 0.0)
    eb.add_misfit(0.5 * grid.read(inputs["weight"]) * error**2)


def bay():
    """Column 3 is a wall between two basins. Some land holds NaN, and some a number."""
    rng, wet = np.random.default_rng(0), np.ones(SHAPE)
    wet[:, 3] = 0
    x = np.where(wet > 0, 1.0, -99.0)
    x[:2, 3] = np.nan
    maps = {"x": x, "wet": wet, "target": rng.uniform(0, 2, SHAPE)}
    maps["weight"] = rng.uniform(1, 30, SHAPE)
    dataset = xr.Dataset(
        {name: (("lat", "lon"), values) for name, values in maps.items()},
        coords={"lat": 50.0 + np.arange(6), "lon": np.arange(8.0)},
    )
    dataset.x.attrs["units"] = "m"
    return dataset.assign(limit=1e9, offset=0.0)


WET = bay().wet.values > 0


@pytest.fixture
def calibrate(cluster, tmp_path):
    defaults = {"ranks": 2, "cluster": cluster, "logbook": tmp_path, "threads": 2}
    defaults |= {"fresh": True, "progress": False, "tolerance": 1e-7, "iterations": 100}
    return lambda inputs, model=fit, **more: eb.calibrate(model, inputs, **defaults | more)


def assert_land_is_untouched(best, given):
    assert best.fields["x"].values[~WET].tobytes() == given.x.values[~WET].tobytes()


def test_bounds_and_a_prior_give_the_known_answer(calibrate):
    given = bay().assign(least=bay().target * 0 + np.linspace(0.2, 1.0, 8))
    best = calibrate(given, bounds=("least", 1.5), prior_mean=0.8, prior_sigma=0.5)
    free = (given.weight * given.target + 0.8 / 0.25) / (given.weight + 1 / 0.25)
    known = free.clip(given.least, 1.5).values
    assert 5 < np.count_nonzero(known != free) < 30
    assert best.converged and best.stats.computed == best.stats.gradients
    np.testing.assert_allclose(best.fields["x"].values[WET], known[WET], atol=1e-5)
    assert np.isclose(best.cost - best.misfit, 2 * np.sum((known[WET] - 0.8) ** 2), rtol=1e-5)
    assert (np.diff(best.history.cost) <= 0).all()
    assert_land_is_untouched(best, given)


@pytest.mark.parametrize("bounds", [None, (-1e9, None), (-1e9, 1e9)])
def test_the_first_step_is_the_scale_whatever_the_units(calibrate, bounds):
    given = bay()
    given["weight"] *= 1e-20
    with pytest.raises(eb.RunError, match="too large"):
        calibrate(given.assign(limit=0.5))
    best = calibrate(given, scale=0.5, smoothing=1, bounds=bounds, iterations=1)
    assert best.stats.gradients == 2 and not best.converged
    assert np.isclose(abs(best.fields["x"] - given.x).max(), 0.5)


def test_smoothing_spreads_a_change_but_not_over_land(calibrate):
    given = bay()
    given["weight"] = xr.zeros_like(given.weight)
    given.weight[2, 2], given.target[2, 2] = 1.0, 3.0
    best = calibrate(given, smoothing=2, bounds=(0, 2))
    x = best.fields["x"].values
    assert (x[:, :3] > 1.1).all() and (x[:, :3] <= 2).all() and np.isclose(x[2, 2], 2, atol=1e-4)
    assert (x[:, 4:] == 1).all()
    assert_land_is_untouched(best, given)


def test_a_smoothed_prior_has_the_stated_spread_and_length():
    free = np.ones((101, 121), bool)
    settings = dict.fromkeys(("bounds", "scale", "prior_mean"))
    dataset = Dataset({"x": np.zeros(free.shape)})
    controls = Controls(dataset, {"x": free}, prior_sigma=0.3, smoothing=(3, 5), **settings)
    impulse = np.zeros(free.shape)
    impulse[50, 60] = 1
    # The prior's term is half the square of the variables, so they are white noise of size 1.
    assert np.isclose(controls.native.cost(impulse.ravel(), 0 * impulse.ravel())[0], 0.5)
    kernel = controls.native.values(impulse.ravel()).reshape(free.shape)
    assert np.isclose(np.sqrt(np.sum(kernel**2)), 0.3, rtol=1e-3)
    y, x = np.indices(free.shape)
    spreads = [np.average(far**2, weights=kernel) ** 0.5 for far in (y - 50, x - 60)]
    np.testing.assert_allclose(spreads, [3, 5], rtol=1e-2)


def test_the_prior_is_no_looser_in_a_pond_or_a_channel():
    free = np.zeros((30, 40), bool)
    free[:, :20] = free[10, 20:] = free[20, 30] = free[25:27, 30:32] = True
    settings = dict.fromkeys(("bounds", "scale", "prior_mean"))
    dataset = Dataset({"x": np.zeros(free.shape)})
    controls = Controls(dataset, {"x": free}, prior_sigma=1, smoothing=4, **settings)
    spread = np.linalg.norm([controls.native.values(z) for z in np.eye(free.sum())], axis=0)
    np.testing.assert_allclose(spread, 1)


@pytest.mark.parametrize("seed", range(8))
def test_the_change_of_variables_has_the_right_gradient(seed):
    rng = np.random.default_rng(seed)
    shape = tuple(rng.integers(2, 7, seed % 4))
    free = np.asarray(rng.random(shape) > (0.25 if shape else 0))
    start, sigma = rng.normal(size=shape), rng.uniform(0.5, 2, shape)
    lower, upper = start - rng.random(shape), start + rng.random(shape)
    controls = Controls(
        Dataset({"x": start}),
        {"x": free},
        bounds=(lower, upper),
        scale=rng.uniform(0.5, 2, shape),
        prior_mean=rng.normal(size=shape),
        prior_sigma=sigma,
        smoothing=1.5,
    ).native

    def cost(z):
        values = controls.values(z)
        room = np.minimum(values - lower[free], upper[free] - values)
        assert room.min() >= 0
        prior, gradient = controls.cost(z, np.cos(values) * (room > 0))
        return prior + np.sin(values).sum(), gradient

    held = []
    for z, way in rng.normal(size=(20, 2, free.sum())):
        slope = (cost(z + 1e-7 * way)[0] - cost(z - 1e-7 * way)[0]) / 2e-7
        assert np.isclose(slope, cost(z)[1] @ way, rtol=1e-5)
        held += [np.isin(controls.values(z), [lower, upper])]
    assert 0 < np.mean(held) < 1


def test_smoothing_leaves_a_level_start_as_it_is_whatever_the_priors_mean(calibrate):
    settings = {"prior_mean": 0, "prior_sigma": 1, "smoothing": 2}
    start, later = (calibrate(bay().assign(limit=1.001), iterations=n, **settings) for n in (0, 1))
    np.testing.assert_allclose(start.fields["x"].values[WET], 1)
    assert later.history.misfit[0] == start.misfit and not later.stats.failed


def test_a_step_on_which_the_model_fails_is_shortened(calibrate):
    given = bay().assign(limit=2.5)
    best = calibrate(given, scale=40.0)
    assert best.converged and best.stats.failed >= 2
    np.testing.assert_allclose(best.fields["x"].values[WET], given.target.values[WET], atol=1e-4)
    again = calibrate(given, scale=40.0, fresh=False)
    assert (again.checksum, again.stats.computed) == (best.checksum, 0)


def test_a_best_fit_where_the_model_fails_is_not_called_converged(calibrate):
    best = calibrate(bay().assign(limit=1.5), iterations=12)
    assert not best.converged and best.stats.failed
    assert best.misfit < best.history.misfit[0] and best.fields["x"].max() < 1.5


def test_several_inputs_have_their_own_settings(calibrate):
    given = bay()
    mask = given.lon < 2
    best = calibrate(given, wrt=["x", "offset"], mask={"x": mask}, bounds={"offset": (None, 5)})
    rest = WET & ~mask.values
    offset = np.average((given.target - 1).values[rest], weights=given.weight.values[rest])
    assert np.isclose(best.fields["offset"], offset, atol=1e-5)
    assert (best.fields["x"].values[rest] == 1).all()


def test_a_setting_with_named_axes_is_matched_by_them(calibrate):
    given = bay()
    mean = given.target.transpose().isel(lat=slice(None, None, -1))
    best = calibrate(given, prior_mean=mean, prior_sigma=1e-2)
    np.testing.assert_allclose(best.fields["x"].values[WET], given.target.values[WET], atol=1e-5)


def test_more_iterations_go_on_from_the_logbook_even_on_an_empty_cluster(calibrate, tmp_path):
    whole = calibrate(bay(), smoothing=1, iterations=8)
    part = calibrate(bay(), smoothing=1, iterations=5)
    assert part.stats.computed == part.stats.gradients
    entry = next(part.logbook.glob("*.npz"))
    damaged = bytearray(entry.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    entry.write_bytes(damaged)
    with eb.Cluster(dir=tmp_path / "empty") as empty:
        rest = calibrate(bay(), smoothing=1, iterations=8, fresh=False, cluster=empty)
    assert rest.checksum == whole.checksum and rest.history.identical(whole.history)
    assert rest.stats.computed == whole.stats.gradients - part.stats.gradients + 1


def test_changed_inputs_or_settings_start_anew(calibrate):
    plain = {"inputs": bay(), "iterations": 2, "prior_sigma": 1.0}
    first = calibrate(**plain)
    changes = [
        {"inputs": bay().assign(offset=1e-9)},
        {"bounds": (0.99, None)},
        {"scale": 0.01},
        {"prior_mean": 0.0},
        {"prior_sigma": 2.0},
        {"smoothing": 1},
        {"mask": bay().lon < 3},
    ]
    for change in changes:
        other = calibrate(**plain | change, fresh=False)
        assert other.logbook != first.logbook and other.checksum != first.checksum, change
        assert other.checksum == calibrate(**plain | change).checksum, change


def test_a_model_is_known_by_what_it_does_and_not_by_its_lines(calibrate, tmp_path):
    def run(source):
        (tmp_path / "model.py").write_text(source)
        model = f"{tmp_path}/model.py:model"
        return calibrate({"a": 3.0}, model, wrt="a", ranks=1, iterations=2, fresh=False)

    source = "import ebbtide as eb\ndef model(comm, inputs): eb.add_misfit(inputs['a'] ** 4)\n"
    first, moved, other = run(source), run("# A remark.\n" + source), run(source[:-2] + " * 2)")
    assert (moved.checksum, moved.stats.computed) == (first.checksum, 0)
    assert other.stats.computed == other.stats.gradients


def test_only_old_logbooks_are_cleared_away(calibrate, tmp_path):
    old, recent = (calibrate(bay(), scale=x, iterations=0).logbook for x in (1, 2))
    (own := tmp_path / "calibration-notes").mkdir()
    for folder in (old, own):
        os.utime(folder, (0, time.time() - 31 * 24 * 3600))
    calibrate(bay(), iterations=0)
    assert old.exists(), "a date alone deletes nothing"
    with (recent / "large").open("wb") as sparse:
        sparse.truncate(11 * 2**30)
    calibrate(bay(), iterations=0)
    assert (old.exists(), recent.exists(), own.exists()) == (False, True, True)


def working_copies(store):
    """The node's nameless files that hold something, and when each was last written."""
    found = set()
    for link in Path(f"/proc/{int((store / 'node.lock').read_text())}/fd").iterdir():
        with suppress(FileNotFoundError):
            file = link.stat()
            if link.readlink().is_relative_to(store) and file.st_nlink == 0 and file.st_size:
                found.add((file.st_ino, file.st_mtime_ns))
    return found


def test_between_iterations_only_new_values_cost_anything(calibrate, tmp_path):
    traces, counts, copies = [], [], []

    def model(comm, inputs):
        traces.append(comm.rank)
        fit(comm, inputs)

    def count(best):
        plans = (tmp_path / "empty/node.log").read_text().count('"preparing"')
        stats = best.stats
        counts.append([stats.gradients, len(traces), plans, stats.hashed_bytes, stats.sent_bytes])
        copies.append(working_copies(tmp_path / "empty"))

    with eb.Cluster(dir=tmp_path / "empty") as empty:
        best = calibrate(bay(), model, iterations=6, callback=count, cluster=empty)
        series = [job.series for job in eb.list_jobs(cluster=empty)]
    assert series == best.stats.gradients * [best.provenance["series"]]
    first, last = np.array(counts)[[0, -1]]
    more, size = last[0] - first[0], bay().x.nbytes
    assert more >= 6 and first[2] == 1 and min(first[3:]) > 4 * size
    assert (last - first).tolist() == [more, 0, 0, more * size, more * size]
    # The node does not fetch the five unchanged inputs again, nor hoard old values of the sixth.
    assert len(copies[0] & copies[-1]) == 5 and len(copies[-1]) <= len(copies[0]) + 1


def test_a_flipped_and_transposed_file_gives_the_same_fields(calibrate):
    settings = {"bounds": ("least", None), "iterations": 3}
    plain = bay().assign(least=bay().target / 2)
    turned = plain.transpose().isel(lat=slice(None, None, -1))
    expected = calibrate(plain, smoothing=(1, 2), **settings).fields["x"]
    found = calibrate(turned, smoothing=(2, 1), **settings).fields["x"]
    assert found.identical(expected.transpose().isel(lat=slice(None, None, -1)))


def test_a_callback_can_stop_it(calibrate):
    def enough(best):
        if best.iterations == 2:
            raise StopIteration

    best = calibrate(bay(), callback=enough)
    assert (best.iterations, best.converged) == (2, False)


@pytest.mark.parametrize("name", ["best.nc", "best.zarr", "best.npz"])
def test_the_result_is_saved_with_its_coordinates(calibrate, forward, tmp_path, name):
    given = bay()
    best = calibrate(given, wrt=["x", "offset"], bounds=(-5, 5), iterations=3)
    best.save(tmp_path / name)
    saved = np.load(tmp_path / name) if name == "best.npz" else xr.load_dataset(tmp_path / name)
    np.testing.assert_array_equal(saved["x"], best.fields["x"])
    np.testing.assert_array_equal(saved["lat"], given.lat)
    assert len(saved["history_misfit"]) == 4 and saved["misfit"] == best.misfit
    assert name == "best.npz" or saved.x.attrs["units"] == "m"
    made_by = json.loads(saved["provenance"].item()) if name == "best.npz" else saved.attrs
    assert "fit" in made_by["model"] and json.loads(made_by["settings"])["bounds"]["x"] == [-5, 5]
    again = forward(fit, given.assign(best.fields), ranks=2)
    assert again.misfit == best.misfit
    assert again.provenance["input_checksums"] == made_by["input_checksums"]
    assert "x [6, 8], 42 free" in repr(best) and "<img" in best._repr_html_()


@pytest.mark.parametrize(
    ("settings", "cause"),
    [
        ({"bounds": (2, 3)}, r"within the `bounds`, but `x\[0, 0\]` has 1.0"),
        ({"bounds": (3, 0)}, r"must be \(lower, upper\)"),
        ({"bounds": (np.nan, 3)}, "has nan and 3.0"),
        ({"bounds": 3}, "must be a pair"),
        ({"bounds": {"y": (0, 1)}}, "given for `y`, but `wrt` is x"),
        ({"scale": 0}, "`scale` must be positive"),
        ({"scale": np.ones(5)}, "does not fit `x`"),
        ({"scale": "sigma"}, "no input named `sigma`"),
        ({"prior_mean": 1}, "needs a `prior_sigma`"),
        ({"smoothing": -1}, "must be a length"),
        ({"smoothing": (1, 2, 3)}, "each of its 2 axes"),
        ({"mask": 0}, "has no cell"),
        ({"wrt": "y"}, "the model reads only"),
        ({"wrt": "wet"}, "plain values"),
        ({"iterations": -1}, "must be an integer"),
        ({"tolerance": np.nan}, "at least 0"),
    ],
)
def test_a_bad_setting_is_named(calibrate, settings, cause):
    with pytest.raises(eb.InputError, match=cause):
        calibrate(bay(), **settings)


def test_any_optimiser_can_call_the_objective(cluster, gradient):
    given = bay()
    options = {"ranks": 2, "cluster": cluster, "fresh": True, "progress": False}
    with eb.value_and_gradient(fit, given, wrt=["x", "offset"], **options) as objective:
        assert objective.start.tolist() == 42 * [1.0] + [0.0]
        misfit, slopes = objective({"offset": 0.25})
        plain = gradient(fit, given.assign(offset=0.25), wrt=["x", "offset"], ranks=2)
        assert misfit == plain.misfit and objective.last.checksum == plain.checksum
        assert slopes["x"].equals(plain.gradient["x"])

        before = objective.traffic
        objective({"offset": 0.123456})
        assert objective.traffic == {name: count + 8 for name, count in before.items()}

        found = minimize(objective, objective.start, jac=True, method="CG", tol=1e-2)
        fields = objective.fields(found.x)
        assert abs(fields["x"] + fields["offset"] - given.target).values[WET].max() < 1e-2
        with pytest.raises(eb.InputError, match="43 free cells"):
            objective(np.ones(48))


def test_land_for_one_grid_may_be_free_for_another():
    def model(comm, inputs):
        for wet in np.asarray(inputs["masks"]):
            eb.Grid(comm, SHAPE, wet=None if wet.all() else wet)

    for other in (np.ones(SHAPE), np.eye(*SHAPE)):
        for masks in ([WET, other], [other, WET]):
            traced = eb.trace(model, {"masks": np.array(masks)}, ranks=2)
            assert (traced.wet(SHAPE) == (WET | (other > 0))).all()


def test_no_flipped_bit_in_a_logbook_is_believed(tmp_path):
    book, entry = Logbook(tmp_path, "0", False), Entry(1.0, np.arange(3000.0), "{}")
    book.keep("a", entry)
    whole = (path := book.folder / "a.npz").read_bytes()
    header = whole.index(b"gradient.npy")
    for at in range(header, header + 160):
        for bit in range(8):
            path.write_bytes(whole[:at] + bytes([whole[at] ^ 1 << bit]) + whole[at + 1 :])
            found = book.find("a")
            assert found is None or np.array_equal(found.gradient, entry.gradient)


def test_a_set_of_names_has_one_order_in_every_python(tmp_path):
    def model(comm, inputs):
        eb.add_misfit(sum(inputs[name] ** 2 for name in "abcdefgh"))

    inputs = dict.fromkeys("abcdefgh", 1.0)
    with eb.value_and_gradient(model, inputs, wrt=set(inputs), ranks=1, dir=tmp_path) as objective:
        assert objective.wrt == list("abcdefgh")


def test_a_variable_is_matched_with_its_input_by_the_names_of_its_axes():
    field = xr.Variable(("y", "x"), np.arange(9.0).reshape(3, 3))
    dataset = Dataset(xr.Dataset({"a": field}))
    assert (dataset.arranged("a", field.T) == field.values).all()
