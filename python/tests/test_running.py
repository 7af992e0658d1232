"""Running models from Python: reuse, options, progress, users' files and results."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

import ebbtide as eb
from ebbtide.files import write_whole
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.run import Options

pytestmark = pytest.mark.slow

DEPTH = np.arange(1.0, 13.0).reshape(3, 4)
COORDS = {"lat": ("lat", [50.0, 49.0, 48.0], {"units": "degrees_north"}), "lon": [1, 2, 3, 4]}
DATASET = xr.Dataset(
    {"depth": (("lat", "lon"), DEPTH, {"units": "m"}), "scale": 0.5, "steps": 3}, COORDS
)
PLAIN = {"depth": DEPTH, "scale": 0.5, "steps": 3}


def model(comm, inputs):
    eb.default_wrt("depth", "scale")
    grid = eb.Grid(comm, inputs["depth"].shape)

    def step(x, n):
        eb.record("total", comm.sum(x))
        return x * inputs["scale"]

    final = eb.time_loop(step, grid.read(inputs["depth"]), steps=int(inputs["steps"]))
    grid.record("final", final)
    eb.add_misfit(final + inputs.get("offset", 0.0))


def test_a_result_has_the_inputs_coordinates(gradient):
    result = gradient(model, DATASET, ranks=2)
    assert result.misfit == 78 / 8
    xr.testing.assert_equal(result.gradient["depth"], xr.full_like(DATASET.depth, 1 / 8))
    xr.testing.assert_equal(result.outputs["final"], DATASET.depth / 8)
    assert result.gradient["depth"].units == "1/(m)"
    assert result.gradient["depth"].lat.units == "degrees_north"
    assert result.gradient["scale"] == 78 * 3 / 4
    assert_array_equal(result.outputs["total"], [78, 39, 19.5])
    assert (result.stats.steps, result.stats.reused) == (3, False)
    assert result.checksum in repr(result)


@pytest.mark.parametrize("names", [{}, {"lat": "layer", "lon": "node"}])
def test_axes_are_matched_by_name(gradient, names):
    dataset = DATASET.assign(offset=DATASET.depth.T**2).rename(names).drop_attrs()
    result = gradient(
        lambda comm, inputs: eb.add_misfit(inputs["depth"] * inputs["offset"]),
        dataset,
        wrt=["depth", "offset"],
    )
    xr.testing.assert_equal(result.gradient["depth"], dataset.offset.T)
    xr.testing.assert_equal(result.gradient["offset"], dataset.depth.T)


def save(path):
    if path.suffix == ".npz":
        np.savez_compressed(path, **PLAIN | {"depth": np.asfortranarray(DEPTH, ">f4")})
    elif path.suffix == ".nc":
        packed = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -99}
        DATASET.to_netcdf(path, encoding={"depth": packed})
    else:
        DATASET.to_zarr(path, consolidated=False)
    return path


@pytest.mark.parametrize("suffix", ["npz", "nc", "zarr"])
def test_files_in_and_out(gradient, tmp_path, suffix):
    result = gradient(model, save(tmp_path / f"in.{suffix}"), ranks=2)
    assert result.checksum == gradient(model, PLAIN, ranks=2).checksum
    out = tmp_path / f"out.{suffix}"
    gradient(model, PLAIN | {"scale": 2.0}).save(out)
    result.save(out)
    saved = np.load(out) if suffix == "npz" else xr.open_dataset(out)
    arrays = {"misfit", "total", "final", "gradient_depth", "gradient_scale"}
    assert set(saved) == arrays | ({"provenance"} if suffix == "npz" else set())
    assert saved["misfit"] == result.misfit
    assert_array_equal(saved["gradient_depth"], result.gradient["depth"])
    if suffix != "npz":
        assert_array_equal(saved["gradient_depth"].lat, DATASET.lat)
    assert sorted(os.listdir(tmp_path)) == [f"in.{suffix}", f"out.{suffix}"]


def test_a_failed_write_leaves_the_old_file_and_nothing_else(tmp_path):
    def run_out_of_room(path):
        path.write_text("half")
        raise OSError(28, "No space left on device")

    (tmp_path / "out.nc").write_text("old")
    with pytest.raises(eb.InputError, match=r"out\.nc cannot be written: No space"):
        write_whole(tmp_path / "out.nc", run_out_of_room)
    assert [(path.name, path.read_text()) for path in tmp_path.iterdir()] == [("out.nc", "old")]


def test_a_link_to_a_file_that_is_yet_to_be_made_is_written_through(tmp_path):
    (tmp_path / "link").symlink_to("absent")
    write_whole(tmp_path / "link", lambda to: to.write_text("new"))
    assert (tmp_path / "link").is_symlink() and (tmp_path / "absent").read_text() == "new"


def test_a_folder_of_other_files_is_not_replaced(forward, tmp_path):
    (tmp_path / "notes.zarr").mkdir()
    (tmp_path / "notes.zarr" / "thesis.txt").write_text("years")
    with pytest.raises(eb.InputError, match="not a result"):
        forward(model, PLAIN).save(tmp_path / "notes.zarr")
    assert (tmp_path / "notes.zarr" / "thesis.txt").read_text() == "years"


@pytest.mark.parametrize(
    ("inputs", "cause"),
    [
        ({"scale": 0.5}, "no input named `depth`, only scale"),
        (PLAIN | {"depth": [[1.0], [1.0, 2.0]]}, "`depth` cannot be read"),
        (PLAIN | {"scale": 1j}, "`scale` must hold real numbers"),
        (PLAIN | {"steps": 2**60}, "`steps` holds integers beyond"),
        ("absent.nc", "absent.nc does not exist"),
        pytest.param(__file__, "cannot be read: .*Unknown file format", id="text"),
    ],
)
def test_bad_inputs_are_named(inputs, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.trace(model, inputs)


@pytest.mark.parametrize("suffix", ["npz", "nc"])
def test_a_truncated_file_is_named(tmp_path, suffix):
    path = save(tmp_path / f"in.{suffix}")
    path.write_bytes(path.read_bytes()[:200])
    with pytest.raises(eb.InputError, match=f"in.{suffix} cannot be read"):
        eb.trace(model, path)


@pytest.mark.parametrize("name", ["depth", "offset"])
def test_whole_numbers_have_gradients(gradient, name):
    floats = PLAIN | {"offset": 2.0}
    whole = floats | {name: np.asarray(floats[name], np.int16)}
    wrt = None if name == "depth" else name
    assert gradient(model, whole, wrt=wrt).checksum == gradient(model, floats, wrt=wrt).checksum


def test_a_masked_value_is_missing(forward):
    masked = np.ma.masked_equal(DEPTH.astype(int), 5)
    seen = forward(lambda comm, inputs: eb.record("x", inputs["x"]), {"x": masked}).outputs["x"]
    assert_array_equal(seen, np.where(DEPTH == 5, np.nan, DEPTH))


def test_a_traced_model_takes_new_values_without_tracing(gradient, tmp_path):
    calls = []
    traced = eb.trace(lambda *given: calls.append(model(*given)), PLAIN, ranks=2)
    traced.save(tmp_path / "model.program")
    for same in (traced, eb.load(tmp_path / "model.program"), tmp_path / "model.program"):
        assert_allclose(gradient(same, PLAIN | {"scale": 2.0}).gradient["depth"], 8)
    assert len(calls) == 3  # For each rank, and as a job of one rank.
    assert traced.shaped_by == ["offset", "steps"]
    assert "depth [3, 4]" in repr(traced)
    assert "time_loop" in traced.text(rank=1)


@pytest.mark.parametrize(
    ("change", "name"),
    [({"steps": 4}, "steps"), ({"offset": 1.0}, "offset"), ({"depth": DEPTH.T}, "depth")],
)
def test_a_traced_model_refuses_inputs_that_would_change_it(gradient, change, name):
    with pytest.raises(eb.InputError, match=name):
        gradient(eb.trace(model, PLAIN), PLAIN | change)


def test_a_model_file_is_read_afresh_and_imports_its_neighbours(forward, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", sys.path.copy())
    (tmp_path / "neighbour_of_a_model.py").write_text("from ebbtide import add_misfit")
    for number in (1.0, 2.0):
        source = f"from neighbour_of_a_model import *\ndef f(comm, inputs): add_misfit({number})"
        (tmp_path / "sea.py").write_text(source)
        assert forward(f"{tmp_path}/sea.py:f", {}).misfit == number
    with pytest.raises(eb.InputError, match="no function named `g`"):
        forward(f"{tmp_path}/sea.py:g", {})


def test_a_model_in_an_installed_module(forward, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "some_seas").mkdir()
    source = "import ebbtide\ndef f(comm, inputs): ebbtide.add_misfit(3.0)"
    (tmp_path / "some_seas" / "north.py").write_text(source)
    (tmp_path / "some_seas" / "broken.py").write_text("import some_sea")
    assert forward("some_seas.north:f", {}).misfit == 3
    for absent in ("some_seas.south", "no_seas.north"):
        with pytest.raises(eb.InputError, match=f"no module `{absent}`"):
            forward(f"{absent}:f", {})
    with pytest.raises(ModuleNotFoundError, match="'some_sea'"):
        forward("some_seas.broken:f", {})


def test_a_model_that_needs_readings_says_how_to_add_them():
    sea = {"mask": np.ones((3, 4)), "dx": 1.0, "dy": 1.0, "dt": 1.0, "steps": 2}
    with pytest.raises(eb.InputError, match="with_gauges"):
        eb.trace("ebbtide.tutorial:tides", sea)


def test_a_plan_and_a_refusal():
    plan = eb.plan(model, PLAIN, ranks=2, memory="64MiB")
    assert (plan.ranks, plan.steps, plan.budget_bytes) == (2, 3, 64 * 2**20)
    with pytest.raises(eb.Refused):
        eb.plan(model, PLAIN, ranks=2, memory=100)


@pytest.mark.parametrize(
    "options",
    [
        {"threads": -1},
        {"machines": 1.5},
        {"vectors": "avx3"},
        {"fresh": "no"},
        {"wrt": [1]},
        {"disk": True},
        {"interpret": True, "vectors": "sse2"},
    ],
    ids=str,
)
def test_a_bad_value_is_refused_by_its_keyword(options):
    with pytest.raises(eb.InputError, match=f"`{next(iter(options))}` cannot be"):
        eb.plan(model, PLAIN, **options)


def test_every_documented_keyword_is_taken():
    options = {"wrt": "depth,scale", "memory": np.int64(2**26), "disk": 1e9, "fresh": np.True_}
    options |= {"max_recompute": np.inf, "machines": np.int32(1), "vectors": "sse2", "delays": 0}
    options = dict.fromkeys(Options.__annotations__) | options
    assert eb.plan(model, PLAIN, ranks=2, **options).budget_bytes == 2**26


def test_bad_options_are_named(gradient):
    with pytest.raises(TypeError, match="no option named `memroy`"):
        gradient(model, PLAIN, memroy="1GB")
    for options, cause in [({"memory": "lots"}, "lots"), ({"wrt": ["dpeth"]}, "dpeth")]:
        with pytest.raises(eb.InputError, match=cause):
            gradient(model, PLAIN, **options)
    with pytest.raises(eb.InputError, match="traced for 2 ranks, not 3"):
        gradient(eb.trace(model, PLAIN, ranks=2), PLAIN, ranks=3)


ENDLESS = """
import sys
import ebbtide as eb

def endless(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda x, n: comm.sum(x) / 2, 1.0, steps=10**7), compare=False)

def tell(progress):
    if progress.forward_steps:
        print(progress, flush=True)

try:
    eb.forward(endless, {}, ranks=2, threads=1, dir=sys.argv[1], progress=tell)
except KeyboardInterrupt:
    after = eb.forward(lambda comm, inputs: eb.add_misfit(4.0), {}, dir=sys.argv[1])
    sys.exit(int(after.misfit))
"""


def test_progress_is_reported_and_ctrl_c_leaves_python_usable(tmp_path):
    with subprocess.Popen([sys.executable, "-c", ENDLESS, tmp_path], stdout=subprocess.PIPE) as run:
        try:
            assert b"of 10000000" in run.stdout.readline()
            run.send_signal(signal.SIGINT)
            run.communicate(timeout=60)
        finally:
            run.kill()
    assert run.returncode == 4


def test_the_command_starts_without_the_heavy_libraries():
    code = "import sys, ebbtide._command, ebbtide.models; print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"xarray", "pandas", "matplotlib", "scipy", "netCDF4", "zarr"} & set(loaded)


def test_tracing_an_npz_loads_no_masked_arrays(tmp_path):
    np.savez(tmp_path / "in.npz", **make_inputs(Case(nx=16, ny=16, nz=2, steps=40, gauges=4)))
    code = "import sys, ebbtide; ebbtide.trace('coastal', sys.argv[1]); print(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", code, tmp_path / "in.npz"], text=True)
    assert "numpy.ma" not in loaded.split()


def test_a_loop_that_stops_early_has_its_own_steps_in_the_status(cluster):
    def halving(comm, inputs):
        last = eb.time_loop(lambda x, n: x / 2, inputs["x"][...], 1000, until=lambda x: x < 1)
        eb.add_misfit(last)

    job = eb.submit(halving, {"x": 100.0}, wrt="x", interpret=True, cluster=cluster)
    assert job.wait(progress=False).steps == 7
