"""A result is not saved over a file that its job has read, be it one of the inputs or not."""

from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import ebbtide as eb

K = {"k": np.ones(2)}


@pytest.fixture
def run(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run = {"interpret": True, "progress": False, "cluster": cluster}
    spun_up = eb.forward(lambda _, inputs: eb.record("salt", 35 * inputs["k"]), K, **run)
    for suffix in "npz", "nc", "zarr":
        spun_up.save(f"start.{suffix}")
    return run


def going_on(read):
    def model(comm, inputs):
        eb.record("salt", salt := inputs["k"] + np.asarray(read()))
        eb.add_residuals(salt)

    return model


def assert_spared(result, name):
    with pytest.raises(eb.InputError, match="which the job reads"):
        result.save(name)
    for _ in range(2):
        result.save("next.nc")


OPENERS = [
    ("start.npz", np.load),
    ("start.nc", netCDF4.Dataset),
    ("start.nc", lambda path: xr.open_dataset(path, engine="netcdf4")),
    ("start.nc", eb.open),
    ("start.zarr", zarr.open_group),
    ("start.zarr", lambda path: xr.open_zarr(path, consolidated=False)),
]


@pytest.mark.parametrize(("name", "opened"), OPENERS)
def test_one_that_the_model_opens(run, name, opened):
    assert_spared(eb.forward(going_on(lambda: opened(name)["salt"][:]), K, **run), name)


@pytest.mark.parametrize(("name", "opened"), OPENERS)
def test_one_that_it_holds(run, name, opened):
    file = opened(name)
    assert_spared(eb.forward(going_on(lambda: file["salt"][:]), K, **run), name)


def test_but_not_one_that_only_its_script_has_opened(run):
    with np.load("start.npz") as earlier:
        result = eb.forward(going_on(lambda: 1.0), K, **run)
        assert earlier["salt"][0] == np.load("start.npz")["salt"][0] == 35
    result.save("start.npz")
    assert np.load("start.npz")["salt"][0] == 2


def test_by_whatever_name(run, tmp_path, monkeypatch):
    (tmp_path / "link").symlink_to("start.npz")
    result = eb.forward(going_on(lambda: np.load("link")["salt"]), K, **run)
    (tmp_path / "link").unlink()
    (tmp_path / "below").mkdir()
    monkeypatch.chdir("below")
    assert_spared(result, "../start.npz")


def linearized(model, run):
    with eb.linearize(model, K, wrt="k", **run) as here:
        return here.hvp(K).result


def evaluated(model, run):
    with eb.value_and_gradient(model, K, wrt="k", **run) as objective:
        objective(K)
        return objective.last


def fitted(model, run, **more):
    return eb.calibrate(model, K, wrt="k", iterations=1, logbook="logbook", **run, **more)


@pytest.mark.parametrize(
    "job",
    [
        lambda model, run: eb.gradient(eb.trace(model, K, compare=False), K, wrt="k", **run),
        lambda model, run: eb.submit(model, K, wrt="k", **run).result(False),
        lambda model, run: eb.submit_calibration(model, K, wrt="k", **run).result(False),
        lambda model, run: fitted(model, run, prior_sigma=1.0).posterior(),
        fitted,
        linearized,
        evaluated,
    ],
)
def test_in_any_kind_of_job(run, job):
    assert_spared(job(going_on(lambda: np.load("start.npz")["salt"]), run), "start.npz")


def test_one_that_a_models_file_opens_as_it_is_imported(run, tmp_path):
    (tmp_path / "onwards.py").write_text(
        "import numpy as np, ebbtide as eb\n"
        "SALT = np.load('start.npz')['salt']\n"
        "def model(comm, inputs): eb.record('salt', inputs['k'] + SALT)\n"
    )
    assert_spared(eb.forward("onwards.py:model", K, **run), "start.npz")


def test_one_that_a_prior_is_from(run):
    prior = {"prior_mean": xr.load_dataset("start.nc").salt, "prior_sigma": 1.0}
    assert_spared(fitted(going_on(lambda: 1.0), run, **prior), "start.nc")


@pytest.mark.parametrize("name", ["start.npz", "start.nc", "start.zarr"])
def test_a_restart_is_known_by_its_values(run, name):
    salt = np.load(name)["salt"] if name.endswith("npz") else eb.open(name).salt.values
    assert_spared(eb.forward(going_on(lambda: 1), {"k": salt}, **run), name)
    eb.forward(going_on(lambda: 1), {"k": salt + 1}, **run).save(name)


def test_and_so_is_the_start_of_a_fit(run):
    def fit(start, iterations):
        return eb.calibrate(going_on(lambda: 9), start, wrt="k", iterations=iterations, **run)

    run["logbook"] = "logbook"
    for iterations in 0, 1, 1:
        fit(K, iterations).save("fit.nc")
    assert_spared(fit({"k": eb.open("fit.nc").k.values}, 1), "fit.nc")


@pytest.mark.parametrize(("name", "opener"), OPENERS[:2] + OPENERS[-1:])
def test_a_saved_program_spares_the_result_that_its_model_read(run, name, opener):
    eb.trace(going_on(lambda: opener(name)["salt"][:]), K).save("model.program")
    assert_spared(eb.forward("model.program", K, **run), name)


def test_a_file_is_known_by_its_url(run, tmp_path):
    def doubled(comm, inputs):
        eb.record("salt", 2 * inputs["salt"][...])

    assert_spared(eb.forward(doubled, f"file://{tmp_path}/start.nc", **run), "start.nc")


def test_what_another_thread_opens_meanwhile_is_no_part_of_the_program(run):
    def model_of(name):
        def model(comm, inputs):
            with ThreadPoolExecutor(1) as pool:
                pool.submit(lambda: np.load(name).close()).result()
            eb.add_misfit(inputs["k"][...])

        return model

    assert not any("result" in note for note in eb.trace(model_of("start.npz"), K)._program.notes)


@pytest.mark.xfail(strict=True, reason="nothing shows where a computed array came from")
def test_a_restart_that_was_computed_with_is_spared(run):
    given = {"k": np.load("start.npz")["salt"] + 1}
    assert_spared(eb.forward(going_on(lambda: 1), given, **run), "start.npz")


def test_a_restart_is_known_though_the_model_sees_it_flipped(run):
    def on_a_map(k):
        inputs = xr.Dataset({"k": (("lon", "lat"), k)}, {"lat": [3.0, 2, 1], "lon": [0.0, 1]})
        return eb.forward(going_on(lambda: 1), inputs, **run)

    on_a_map(np.arange(6.0).reshape(2, 3)).save("map.npz")
    assert_spared(on_a_map(np.load("map.npz")["salt"]), "map.npz")


def test_and_by_the_last_number_of_a_series(run):
    eb.forward(going_on(lambda: [1.5, 2.5]), K, **run).save("series.nc")
    assert_spared(eb.forward(going_on(lambda: 1), {"k": 3.5}, **run), "series.nc")


def test_a_name_may_begin_with_a_tilde(run):
    eb.forward(going_on(lambda: eb.open("start.nc").salt), K, **run).save("~next.nc")
    assert eb.open("./~next.nc").salt.values.tolist() == [36, 36]
