"""Several events that share their parameters, and new data in a call of an objective."""

import numpy as np
import pytest
import xarray
from numpy.testing import assert_allclose

import ebbtide as eb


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
        eb.gradient(linear, STORMS, **run)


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


def test_data_may_be_the_first_array_changed_in_place(run):
    matrix, seen = STORMS[1]["matrix"], STORMS[1]["seen"].copy()
    with eb.value_and_gradient(linear, STORMS[1] | {"seen": seen}, **run) as objective:
        seen *= 3
        assert_allclose(objective(np.zeros(5), data={"seen": seen})[1], -seen @ matrix)
        assert_allclose(objective(np.zeros(5))[1], -STORMS[1]["seen"] @ matrix)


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
