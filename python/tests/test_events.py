"""Several events that share their parameters, and new data in a call of an objective."""

import math

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose

import ebbtide as eb
from ebbtide.files import streams


@pytest.fixture
def run(cluster):
    return {"cluster": cluster, "progress": False, "interpret": True, "wrt": "x", "ranks": 2}


def linear(comm, inputs):
    own = slice(comm.rank, None, comm.size)
    eb.check(inputs["x"][...] < inputs["most"][...], "`x` is too large")
    misses = inputs["matrix"][own] @ inputs["x"][...] - inputs["seen"][own]
    eb.add_residuals(float(inputs["weight"]) * misses)


def storm(rows):
    rng = np.random.default_rng(rows)
    own = {"matrix": rng.normal(size=(rows, 5)), "seen": rng.normal(size=rows)}
    return own | {"x": np.zeros(5), "most": 99, "weight": 1.0}


STORMS = [storm(rows) for rows in (2, 4, 3)]
MATRIX, SEEN = (np.concatenate([x[name] for x in STORMS]) for name in ("matrix", "seen"))


@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
def test_events_have_the_fit_and_the_error_bars_of_all_their_readings(run, tmp_path, method):
    run |= {"logbook": tmp_path, "prior_sigma": 2, "tolerance": 1e-9, "method": method}
    eb.calibrate(linear, STORMS[:2], **run)
    best, covariance = (
        eb.calibrate(linear, STORMS, **run),
        np.linalg.inv(MATRIX.T @ MATRIX + np.eye(5) / 4),
    )
    assert_allclose(best.fields["x"], covariance @ MATRIX.T @ SEEN, atol=1e-7)
    assert_allclose(best.posterior().std["x"] ** 2, np.diag(covariance))
    again = eb.calibrate(linear, STORMS, **run)
    assert (again.checksum, again.stats.computed) == (best.checksum, 0)


def biased(comm, inputs):
    own = slice(comm.rank, None, comm.size)
    modelled = inputs["matrix"][own] @ inputs["x"][...] + inputs["bias"][own]
    eb.add_residuals(modelled - inputs["seen"][own])


def with_bias(number):
    rows = np.arange(len(STORMS[number]["seen"])) + number
    return STORMS[number] | {"bias": xarray.DataArray(0.1 * rows, {"row": rows})}


MEMBERS = [with_bias(number) for number in (0, 1, 2)]


@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
def test_members_may_have_controls_of_their_own(run, tmp_path, method):
    run |= {"wrt": ["bias", "x"], "own": "bias", "logbook": tmp_path, "method": method}
    sigmas = {"x": 2, "bias": 0.5, "bias_1": 0.1}
    best = eb.calibrate(biased, MEMBERS, prior_sigma=sigmas, tolerance=1e-9, **run)
    matrix, sigmas = np.c_[np.eye(9), MATRIX], np.repeat([0.5, 0.1, 0.5, 2], [2, 4, 3, 5])
    start = np.concatenate([*(x["bias"] for x in MEMBERS), np.zeros(5)])
    covariance = np.linalg.inv(matrix.T @ matrix + np.diag(sigmas**-2))
    assert [*best.fields] == ["bias_0", "bias_1", "bias_2", "x"]
    wanted = start + covariance @ matrix.T @ (SEEN - matrix @ start)
    assert_allclose(np.concatenate([*best.fields.values()]), wanted, atol=1e-6)
    bars = best.posterior()
    assert_allclose(np.concatenate([*bars.std.values()]) ** 2, np.diag(covariance))
    bars.save(tmp_path / "best.nc")
    saved = xarray.load_dataset(tmp_path / "best.nc")
    assert saved.bias_2.values.tolist() == best.fields["bias_2"].values.tolist()
    assert saved.bias_2_row.values.tolist() == [2, 3, 4]


def test_a_gradient_of_members_is_their_exact_sum(run, tmp_path):
    def weighed(comm, inputs):
        eb.add_misfit(inputs["x"][...] * inputs["weight"][...] + inputs["y"][...] ** 2)

    weights = [1e16, 1.0, -1e16, 0.1]
    members = [{"x": 1.0, "y": float(n), "weight": x} for n, x in enumerate(weights)]
    run |= {"wrt": ["x", "y"], "ranks": 1}
    found = eb.gradient(weighed, members, own="y", **run)
    assert found.misfit == math.fsum(member.misfit for member in found.members)
    wanted = {"x": 1.1, "y_0": 0, "y_1": 2, "y_2": 4, "y_3": 6}
    assert {name: float(x) for name, x in found.gradient.items()} == wanted
    found.save(tmp_path / "sum.nc")
    assert xarray.load_dataset(tmp_path / "sum.nc").gradient_x == 1.1
    for call, own, cause in [
        (eb.gradient, None, "or be in `own`"),
        (eb.gradient, "weight", "`own` names `weight`"),
        (eb.submit_calibration, "y", "can have no `own`"),
    ]:
        with pytest.raises(eb.InputError, match=cause):
            call(weighed, members, own=own, **run)


def test_a_failure_of_any_event_is_that_of_the_point(run):
    with eb.value_and_gradient(linear, [STORMS[0], STORMS[1] | {"most": 1}], **run) as objective:
        with pytest.raises(eb.RunError, match="too large"):
            objective({"x": 2.0})
        assert objective({})[0] == sum(result.misfit for result in objective.last_of_each)


def test_no_events_file_is_saved_over(run, tmp_path):
    paths = [tmp_path / f"{i}.npz" for i in range(2)]
    for path, inputs in zip(paths, STORMS, strict=False):
        np.savez(path, **inputs)
    with pytest.raises(eb.InputError, match="would overwrite"):
        eb.calibrate(linear, paths, iterations=1, logbook=tmp_path, **run).save(paths[1])


def test_events_must_share_their_start_and_their_map(run):
    def along(lon):
        return STORMS[0] | {"x": xarray.DataArray(np.zeros(5), {"lon": lon + np.arange(5.0)})}

    for events, message in [
        ([], "is empty"),
        ([STORMS[0], STORMS[1] | {"x": np.ones(5)}], "(?s)must start as.*event 2 of 2"),
        ([along(0), along(40)], "not on the first event's map"),
    ]:
        with pytest.raises(eb.InputError, match=message):
            eb.value_and_gradient(linear, events, **run)
    with pytest.raises(eb.InputError, match="a list of events"):
        eb.forward(linear, STORMS, **run)


def test_events_must_have_their_cells_in_one_order(run):
    def model(comm, inputs):
        eb.add_misfit(inputs["x"][...] * inputs["slope"][...])

    def on(*dims):
        maps = {"x": (dims, np.ones((2, 2))), "slope": (dims, [[1.0, 2], [3, 4]])}
        return xarray.Dataset(maps, {dim: [10.0, 20] for dim in dims})

    def plain(event):
        return {name: x.values for name, x in event.variables.items()}

    layers, sea = on("depth", "tracer"), on("lat", "lon")
    flipped = sea.isel(lat=[1, 0])
    with eb.value_and_gradient(model, [sea, flipped.transpose(), plain(sea)], **run) as objective:
        assert_allclose(objective({})[1]["x"], 3 * sea.slope)
    for events in [
        [layers, layers.isel(depth=[1, 0])],
        [layers, layers.transpose()],
        [plain(sea), plain(flipped)],
        [sea, plain(flipped)],
    ]:
        with pytest.raises(eb.InputError, match="not on the first event's map"):
            eb.value_and_gradient(model, events, **run)


@pytest.mark.parametrize("is_sent_first", [False, True])
def test_data_may_be_the_first_array_changed_in_place(run, is_sent_first):
    # No other test has left these values in the cluster's store.
    matrix, first = STORMS[1]["matrix"], STORMS[1]["seen"] + 0.125 + is_sent_first
    seen = first.copy()
    if is_sent_first:
        eb.gradient(linear, STORMS[1] | {"seen": first, "x": np.ones(5)}, **run)
    with eb.value_and_gradient(linear, STORMS[1] | {"seen": seen}, **run) as objective:
        seen *= 3
        assert_allclose(objective(np.zeros(5), data={"seen": seen})[1], -seen @ matrix)
        if is_sent_first or seen.size < streams.LEAST_ELEMENTS:
            assert_allclose(objective(np.zeros(5))[1], -first @ matrix)
        else:
            # A large array is not copied, so its first values are gone.
            with pytest.raises(eb.InputError, match="`seen` has changed"):
                objective(np.zeros(5))


def test_new_data_counts_for_one_call(run):
    matrix, seen = STORMS[1]["matrix"], STORMS[1]["seen"]
    with eb.value_and_gradient(linear, STORMS[1], **run) as objective:
        assert_allclose(objective(np.zeros(5), data={"seen": 3 * seen})[1], -3 * seen @ matrix)
        assert_allclose(objective({}, data={"matrix": 2 * matrix})[1]["x"], -2 * seen @ matrix)
        for data, message in [
            ({"seen": 0, "weight": 2}, "`weight` shaped the program"),
            ({"x": 1}, "`x` is in `wrt`"),
            ({"tide": 1}, "reads no input `tide`"),
            ({"seen": np.ones(3)}, "does not fit `seen`"),
            ({"seen": 0, "most": 1.5}, "`most`"),
        ]:
            with pytest.raises(eb.Error, match=message):
                objective({}, data=data)
        assert_allclose(objective(np.zeros(5))[1], -seen @ matrix)
