"""Whatever stands for one job or one point keeps its own data, however large that is."""

import gc
import multiprocessing
import pickle
import time
from contextlib import contextmanager, nullcontext

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset, streams, unloaded, versions
from ebbtide.tracing.looks import TRACING

BACK = slice(None, None, -1)
SEA = xr.DataArray(np.arange(12.0).reshape(3, 4), {"lat": [50.0, 51, 52], "lon": np.arange(4.0)})


@pytest.fixture(autouse=True)
def all_are_large(monkeypatch):
    monkeypatch.setattr(streams, "LEAST_ELEMENTS", 2)
    monkeypatch.setattr(unloaded, "FETCHED_BYTES", 0)


@pytest.fixture
def run(tmp_path, all_are_large):
    """On a cluster that holds no inputs yet."""
    with eb.Cluster(dir=tmp_path / "cluster") as cluster:
        yield {"cluster": cluster, "interpret": True, "progress": False}


@contextmanager
def or_refused():
    """The cluster need not keep a small input from one job to the next."""
    try:
        yield
    except eb.InputError as refusal:
        assert "has changed" in str(refusal)


def surge(comm, inputs):
    eb.add_residuals(inputs["k"] * inputs["wind"] - 1)


def test_a_linearization_keeps_its_forcing(run):
    inputs = {"k": 2.0, "wind": np.ones(3)}
    used, unused = (eb.linearize(surge, inputs, wrt="k", **run) for _ in range(2))
    inputs["wind"] *= 3
    with pytest.raises(eb.InputError, match="`wind` has changed"):
        unused.vjp({"misfit": 1.0})
    inputs["wind"] /= 3
    assert used.vjp({"misfit": 1.0})["k"] == 3
    inputs["wind"] *= 3
    with or_refused():
        assert used.hvp({"k": 1.0})["k"] == 3
    with or_refused():
        assert used.at({"k": 3.0}).result.misfit == 6
    assert eb.forward(surge, inputs, **run).misfit == 37.5


def test_an_objective_goes_back_to_its_first_forcing(run):
    objective = eb.value_and_gradient(surge, {"k": 2.0, "wind": (x := np.ones(3))}, wrt="k", **run)
    assert objective({})[0] == 1.5
    x *= 3
    assert objective({}, data={"wind": x})[0] == 37.5
    with or_refused():
        assert objective({})[0] == 1.5
    x /= 3
    assert objective({})[0] == 1.5


def test_error_bars_are_those_of_the_calibrations_forcing(run, tmp_path):
    def save(wind):
        xr.Dataset({"k": 0.5, "wind": ("n", np.full(3, wind))}).to_netcdf(tmp_path / "new.nc")
        return (tmp_path / "new.nc").replace(tmp_path / "sea.nc")

    best = eb.calibrate(surge, save(1.0), wrt="k", prior_sigma=1, logbook=tmp_path, **run)
    save(2.0)
    with or_refused():
        assert best.posterior(1).std["k"] == pytest.approx(0.5)
    with eb.Cluster(dir=tmp_path / "another") as another:
        with pytest.raises(eb.InputError, match="`wind` has changed"):
            best.posterior(1, cluster=another)
        save(1.0)
        assert best.posterior(1, cluster=another).std["k"] == pytest.approx(0.5)


def test_a_failures_outputs_are_of_its_own_case(run):
    def river(comm, inputs):
        def step(total, n):
            eb.check(inputs["rain"][n] < 3, "it has flooded")
            eb.record("rain", inputs["rain"][n])
            return total

        eb.time_loop(step, 0.0, 5)

    with pytest.raises(eb.RunError) as caught:
        eb.forward(river, {"rain": (rain := np.arange(5.0))}, **run)
    rain *= 2
    with or_refused():
        assert_array_equal(caught.value.outputs["rain"], [0, 1, 2])


def test_a_write_through_a_map_makes_another_version(tmp_path, monkeypatch):
    monkeypatch.setattr(versions, "COARSEST_TICK_NS", 0)
    how = {"encoding": {"rain": {"compressors": None}}, "consolidated": False}
    xr.Dataset({"rain": ("n", np.ones(9))}).to_zarr(path := tmp_path / "a.zarr", **how)
    rain, seen = np.memmap(path / "rain/c/0", float, "r+"), []
    for case in 2, 3:
        rain[0] = case
        time.sleep(0.05)  # A tick of the file system's clock
        seen.append(Dataset(path).kind("rain").version)
    assert seen[0] != seen[1] or seen == [None, None]


def history(comm, inputs):
    def step(u, n):
        eb.record("u", u)
        return u + 100

    eb.add_misfit(eb.time_loop(step, inputs["k"][...], 5) ** 2 / 2)


@pytest.mark.parametrize("at_once", [1, 5, 30, 2**21])
def test_any_part_of_a_result_on_disk_is_that_of_a_held_one(run, monkeypatch, at_once):
    monkeypatch.setattr(unloaded, "ELEMENTS_AT_ONCE", at_once)
    stored = SEA.isel(lat=BACK).T
    u = eb.forward(history, {"k": stored}, **run).outputs["u"]
    right = xr.DataArray(100 * np.arange(5), dims="dim_0") + stored
    for at in -1, (3, 1, 2), (BACK, 0), ([4, 0, 0], slice(1, 3), [2, 0]), slice(2, 2), (..., 1):
        assert u[at].equals(right[at])
        assert pickle.loads(pickle.dumps(u[at].T)).equals(right[at].T)
    assert not u.variable._in_memory
    copy = u.copy()
    copy[0] = u.values[1] = -1
    assert [u[0].equals(right[0]), copy[1].equals(right[1]), (u[1] == -1).all()] == [True] * 3


@pytest.mark.filterwarnings("ignore:.*fork")
def test_a_forked_process_reads_its_own_result(run):
    def read(u):
        may_read.wait()
        answer.value = float(u[0, 0, 1])

    forks = multiprocessing.get_context("fork")
    may_read, answer = forks.Event(), forks.Value("d")
    u = eb.forward(history, {"k": SEA}, **run).outputs["u"]
    (child := forks.Process(target=read, args=(u,), daemon=True)).start()
    del u
    gc.collect()
    later = eb.forward(history, {"k": 2 * SEA}, **run)
    may_read.set()
    child.join()
    assert (answer.value, later.outputs["u"][0, 0, 1]) == (1, 2)


def test_a_result_has_the_coordinates_that_its_job_had(run):
    inputs = SEA.assign_coords(x=SEA).to_dataset(name="k")
    job = eb.submit(history, inputs, wrt="k", **run)
    inputs["x"] += 5
    assert_array_equal(job.result(False).gradient["k"].x, np.arange(12).reshape(3, 4))


def test_a_result_is_not_fetched_mirrored(run):
    falling, program = {"k": SEA.isel(lat=BACK)}, eb.trace(history, {"k": SEA})
    checksum = eb.forward(program, {"k": SEA}, **run).provenance["program_checksum"]
    for model in history, program:
        id, place = eb.submit(model, falling, wrt="k", **run).id, {"cluster": run["cluster"]}
        bare = eb.Job(id, **place).result(False)
        for look in bare.to_dataset, lambda bare=bare: bare.gradient:
            with pytest.raises(eb.InputError, match="`model_layout=True`"):
                look()
        for how, k in ({"inputs": falling}, falling["k"]), ({"model_layout": True}, SEA):
            assert_array_equal(eb.Job(id, **place, **how).result(False).gradient["k"], k + 500)
    assert bare.provenance["program_checksum"] == checksum


@pytest.fixture
def as_0_3_0(monkeypatch):
    """Its programs have no list of the inputs that were flipped."""
    monkeypatch.setattr("ebbtide.program.with_layout_noted", lambda program, *_, **__: program)


def test_an_earlier_releases_job_on_a_flipped_map_is_that_of_the_sorted_one(run, as_0_3_0):
    ids = {eb.submit(history, {"k": k}, wrt="k", **run).id for k in (SEA, SEA.isel(lat=BACK))}
    (id,), place = ids, {"cluster": run["cluster"]}
    assert_array_equal(eb.Job(id, **place).result(False).gradient["k"], SEA + 500)
    fetched = eb.Job(id, **place, inputs={"k": SEA.isel(lat=BACK)}).result(False)
    assert_array_equal(fetched.gradient["k"], SEA.isel(lat=BACK) + 500)


@pytest.mark.parametrize("k", [SEA, SEA.isel(lat=BACK), SEA.T])
def test_but_one_with_gauges_shows_its_layout(run, as_0_3_0, k):
    def gauged(comm, inputs):
        TRACING.get().look("label", "k")  # So 0.3.0 asked of the map on which it placed gauges.
        history(comm, inputs)

    id, place = eb.submit(gauged, {"k": k}, wrt="k", **run).id, {"cluster": run["cluster"]}
    with nullcontext() if k is SEA else pytest.raises(eb.InputError, match="`model_layout=True`"):
        eb.Job(id, **place).result(False).to_dataset()
    for how, right in ({"inputs": {"k": k}}, k), ({"model_layout": True}, SEA):
        assert_array_equal(eb.Job(id, **place, **how).result(False).gradient["k"], right + 500)


def test_a_calibration_is_fetched_with_its_events(run):
    events = [{"k": SEA.isel(lat=BACK), "wind": wind} for wind in (1.0, 2.0)]
    job = eb.submit_calibration(surge, events, wrt="k", iterations=1, **run)
    fetched = eb.Job(job.id, cluster=run["cluster"], inputs=events).result(False)
    assert fetched.fields["k"].identical(job.result(False).fields["k"])
    with pytest.raises(eb.InputError, match="`model_layout=True`"):
        eb.Job(job.id, cluster=run["cluster"]).result(False)


def test_one_gradient_has_one_id(run):
    def model(comm, inputs):
        eb.default_wrt("wind", "k")
        surge(comm, inputs)

    lists = None, ["k", "wind"], ["wind", "k", "k"]
    assert len({eb.submit(model, {"k": 1.0, "wind": 2.0}, wrt=x, **run).id for x in lists}) == 1


def test_a_job_is_found_from_another_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with eb.Cluster(dir="work"):
        job = eb.submit(surge, {"k": 3.0, "wind": 1.0}, wrt="k", interpret=True, dir="work")
        (tmp_path / "elsewhere").mkdir()
        monkeypatch.chdir("elsewhere")
        assert job.result(False).misfit == 2
