"""A large input is read a few records at a time, and gives the bits of a loaded one."""

import os
import time

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset, streams, versions

BACK = slice(None, None, -1)
RANDOM = np.random.default_rng(7)
SEA = xr.Dataset(
    {
        "rain": (("time", "lat", "lon"), RANDOM.uniform(0, 3, (9, 31, 41))),
        "runoff": (("lat", "lon"), RANDOM.uniform(0, 1, (31, 41))),
    },
    {"time": np.arange(9), "lat": np.arange(31.0), "lon": np.arange(41.0)},
)
SEA.rain[2, 3, 4] = np.nan
PACKED = {"dtype": "i2", "scale_factor": 1e-4, "add_offset": 1.37, "_FillValue": -32767}
STORED = {
    "Double": {},
    "Single": {"dtype": "f4", "_FillValue": -999.0},
    "Packed": PACKED,
}


def catchment(comm, inputs):
    grid = eb.Grid(comm, inputs["runoff"].shape)
    runoff = grid.read(inputs["runoff"])

    def step(water, n):
        return np.sin(water + runoff * np.nan_to_num(grid.read(inputs["rain"], n)))

    eb.add_misfit(eb.time_loop(step, eb.zeros(grid.tile_shape), len(inputs["rain"])))


@pytest.fixture
def all_are_large(monkeypatch):
    monkeypatch.setattr(streams, "LEAST_ELEMENTS", 2000)


@pytest.fixture
def reads(monkeypatch):
    """How many elements each read of a stream has had."""
    counts, read = [], streams.Stream.read
    monkeypatch.setattr(
        streams.Stream, "read", lambda self, at, n: counts.append(n) or read(self, at, n)
    )
    return counts


@pytest.mark.parametrize("plain_ranks", [False, True])
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize("precision", STORED)
def test_a_stream_gives_the_bits_of_a_loaded_input(
    gradient, tmp_path, monkeypatch, precision, suffix, plain_ranks
):
    path, encoding = tmp_path / f"sea.{suffix}", {"rain": STORED[precision]}
    turned = SEA.isel(lat=BACK, time=BACK).transpose("lon", "time", "lat")
    save = turned.to_netcdf if suffix == "nc" else turned.to_zarr
    save(path, encoding=encoding, **({} if suffix == "nc" else {"zarr_format": 2}))
    options = {"wrt": "runoff", "ranks": 4, "interpret": True, "plain_ranks": plain_ranks}
    loaded = gradient(catchment, path, **options)

    monkeypatch.setattr(streams, "LEAST_ELEMENTS", 2000)
    assert precision in Dataset(path).kind("rain").precision
    with xr.open_dataset(path) as lazy:
        for inputs in path, lazy, eb.open(path):
            assert isinstance(Dataset(inputs).kind("rain"), streams.Stream)
            streamed = gradient(catchment, inputs, **options)
            assert streamed.checksum == loaded.checksum
            assert streamed.provenance["input_checksums"] == loaded.provenance["input_checksums"]
            assert streamed.provenance["job"] != loaded.provenance["job"]


def test_any_run_of_elements_is_read(all_are_large):
    for inputs in SEA.isel(lon=BACK).transpose(), {"rain": SEA.rain.values}:
        stream = Dataset(inputs).kind("rain")
        for start, stop in np.sort(np.random.default_rng(1).choice(SEA.rain.size, (40, 2), False)):
            assert_array_equal(stream.read(start, stop - start), SEA.rain.values.flat[start:stop])


def test_parameters_and_what_shapes_a_program_are_loaded(gradient, all_are_large, reads):
    def model(comm, inputs):
        eb.add_misfit(inputs["a"] * np.asarray(inputs["b"]).max())

    inputs = {"a": np.ones(3000), "b": np.arange(3000.0)}
    for each in model, eb.trace(model, inputs):
        assert (gradient(each, inputs, wrt="a", interpret=True).gradient["a"] == 2999).all()
    assert not reads


def test_a_doubtful_value_in_a_late_record_is_refused(forward, tmp_path, all_are_large):
    sea = SEA.copy(deep=True)
    sea.rain[-1, -1, -1] = 7.5
    sea.rain.attrs["valid_range"] = [0.0, 3.0]
    sea.to_netcdf(tmp_path / "sea.nc")
    with pytest.raises(eb.InputError, match=r"^the input `rain` cannot be read: it has .* 7.5"):
        forward(catchment, tmp_path / "sea.nc", interpret=True)


def test_ctrl_c_stops_the_reading(forward, all_are_large, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(streams.Stream, "read", interrupt)
    with pytest.raises(KeyboardInterrupt):
        forward(catchment, SEA, interpret=True)


def test_a_result_is_labelled_only_by_its_own_stream(cluster, all_are_large):
    job = eb.submit(catchment, SEA, wrt="runoff", interpret=True, cluster=cluster)
    assert (
        "lat" in eb.Job(job.id, cluster=cluster, inputs=SEA).result(False).gradient["runoff"].dims
    )
    with pytest.raises(eb.InputError, match="`rain` differs"):
        eb.Job(job.id, cluster=cluster, inputs=SEA.assign(rain=SEA.rain + 1)).result(False)


def last_of(comm, inputs):
    eb.add_misfit(inputs["x"][-1, -1])


def test_an_array_that_changes_before_it_is_sent_is_refused(forward, monkeypatch):
    x, read = np.zeros((9, 2**20), "f4"), streams.Stream.read

    def changing(self, start, count):
        x[:, 0] += 1
        return read(self, start, count)

    monkeypatch.setattr(streams.Stream, "read", changing)
    with pytest.raises(eb.InputError, match="`x` has changed while it was being read"):
        forward(last_of, {"x": x}, interpret=True)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_a_file_is_read_again_only_if_it_may_have_changed(
    forward, tmp_path, monkeypatch, reads, suffix
):
    def run():
        reads.clear()
        return forward(last_of, path, interpret=True).misfit, sum(reads) / x.size

    def settle():
        time.sleep(versions.COARSEST_TICK_NS / 1e9)

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    path, x = tmp_path / f"x.{suffix}", np.full((9, 2**20), len(suffix), "f4")
    stored = xr.Dataset({"x": (("time", "cell"), x)})
    stored.to_netcdf(path) if suffix == "nc" else stored.to_zarr(path, zarr_format=2)
    with monkeypatch.context() as just_written:
        just_written.setattr(versions, "COARSEST_TICK_NS", 10**12)
        assert [run(), run()] == [(len(suffix), 2), (len(suffix), 1)]
    settle()
    assert [run(), run()] == [(len(suffix), 1), (len(suffix), 0)]

    dates = {file: file.stat().st_mtime_ns for file in (path, *path.glob("x/*"))}
    if suffix == "nc":
        with netCDF4.Dataset(path, "a") as file:
            file["x"][-1, -1] = 9
    else:
        zarr.open_group(path, mode="a")["x"][-1, -1] = 9
    for file, date in dates.items():
        os.utime(file, ns=(date, date))
    settle()
    assert run() == (9, 2)
