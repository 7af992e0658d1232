"""Adding gauges and saving results lose nothing of what the user has."""

import ctypes
import os
import struct
import sys

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset, save_arrays, streams
from ebbtide.gauges import command

MAP = ("lat", "lon"), np.ones((3, 4))


def sea(**more):
    coords = {"lat": [50.0, 51.0, 52.0], "lon": np.arange(4.0)}
    return xr.Dataset({"mask": MAP, "depth": MAP, **more}, coords)


def squares(comm, inputs):
    eb.add_misfit(inputs["depth"][...] ** 2)


@pytest.fixture
def pier(tmp_path):
    (tmp_path / "pier.csv").write_text("station,lat,lon,time (s),level (m)\nPier,51,1,600,1\n")
    return str(tmp_path / "pier.csv")


@pytest.mark.parametrize("is_plain", [False, True])
def test_gauges_replace_only_earlier_readings(pier, is_plain):
    others = {"observed_sst": MAP, "observed_flow": ("day", [1.0, 2.0]), "reading_room": 1.0}
    others |= {"gauge_years": 3.0}
    records = {"gauge_y": ("g", [0, 1]), "gauge_x": ("g", [0, 1]), "observe_every": 2}
    records |= {"observed_salt": (("record", "g"), np.ones((5, 2)))}
    readings = {"reading_time": ("r", np.ones(7)), "observed_salt": ("r", np.ones(7))}
    for old in records, readings:
        given = sea(**others, **old)
        given = {name: x.values for name, x in given.variables.items()} if is_plain else given
        placed = eb.with_gauges(given, pier)
        assert {*others} <= {*placed} and not {*old} - {"reading_time"} & {*placed}


@pytest.mark.parametrize("own", [{"observed_eta": MAP}, {"observed_flow": ("day", [1.0])}])
def test_an_input_that_readings_would_hide_is_refused(pier, own):
    with pytest.raises(eb.InputError, match=f"`{next(iter(own))}`.*rename or drop"):
        eb.with_gauges(sea(**own), pier)


def test_the_command_keeps_other_maps_and_their_coordinates(pier, tmp_path):
    lat, lon = np.meshgrid([50.0, 51.0, 52.0], np.arange(4.0), indexing="ij")
    points = {"TLAT": lat, "TLONG": lon, "ULAT": lat + 0.5, "ULONG": lon + 0.5}
    units = {True: {"units": "degrees_north"}, False: {"units": "degrees_east"}}
    axes = "nlat", "nlon"
    given = xr.Dataset(
        dict.fromkeys(["mask", "observed_sst"], (axes, MAP[1])),
        {name: (axes, x, units["LAT" in name]) for name, x in points.items()},
    )
    given["mask"].encoding["coordinates"] = "TLONG TLAT"
    given.to_netcdf(tmp_path / "sea.nc")
    command.run(str(tmp_path / "sea.nc"), [pier], str(tmp_path / "out.nc"), [], datum=None)
    saved = xr.load_dataset(tmp_path / "out.nc")
    assert saved["mask"].encoding["coordinates"] == "TLONG TLAT" and "observed_sst" in saved


@pytest.mark.parametrize("suffix", ["nc", "zarr", "npz"])
def test_any_coordinates_can_be_saved(gradient, tmp_path, suffix):
    def saved(depth):
        path = tmp_path / f"result.{suffix}"
        gradient(squares, {"depth": depth}, wrt="depth", interpret=True).save(path)
        return dict(np.load(path)) if suffix == "npz" else xr.load_dataset(path)

    def along(index):
        return saved(pd.Series([1.0, 2.0], index.rename("n")).to_xarray())["n"]

    hours = pd.date_range("2024-01-01 09:00", periods=2, freq="h", tz="Asia/Tokyo")
    assert_array_equal(along(hours), np.array(["2024-01-01T00", "2024-01-01T01"], "M8[ns]"))
    assert_array_equal(along(pd.CategoricalIndex(["mud", "sand"])), ["mud", "sand"])
    assert_array_equal(along(pd.interval_range(0, 2)), ["(0, 1]", "(1, 2]"])
    assert_array_equal(along(pd.period_range("2024", periods=2, freq="M")), ["2024-01", "2024-02"])
    cells = saved(sea().depth.stack(cell=["lat", "lon"]))
    assert_array_equal(cells["lat"], np.repeat([50, 51, 52], 4))
    assert_array_equal(cells["gradient_depth"], np.full(12, 2))


@pytest.mark.parametrize("name", ["sea.nc", "sea.zarr", "sea.npz"])
def test_no_result_is_saved_over_inputs_however_they_were_read(gradient, pier, tmp_path, name):
    path = tmp_path / name
    save_arrays(sea(), path)
    opened = dict(np.load(path)) if name == "sea.npz" else xr.load_dataset(path)
    for inputs in opened, eb.with_gauges(path, pier), {"depth": 2 * np.asarray(opened["depth"])}:
        result = gradient(squares, inputs, wrt="depth", interpret=True)
        with pytest.raises(eb.InputError, match="would overwrite"):
            result.save(path)
        result.save(path.with_stem("result"))
    assert_array_equal(Dataset(path)["depth"], MAP[1])


def test_a_result_is_not_replaced_by_a_job_that_reads_it(cluster, gradient, tmp_path):
    path = tmp_path / "best.nc"
    options = {"wrt": "depth", "interpret": True, "progress": False, "cluster": cluster}
    eb.calibrate(squares, sea(), iterations=1, logbook=tmp_path, **options).save(path)
    inputs = sea().assign(depth=xr.load_dataset(path).depth)
    again = eb.calibrate(squares, inputs, iterations=1, logbook=tmp_path, **options)
    for result in gradient(squares, inputs, **options), again:
        with pytest.raises(eb.InputError, match="which the job reads"):
            result.save(path)
    gradient(squares, sea(), **options).save(path)


def test_a_fetched_result_has_the_labels_of_its_own_inputs(cluster, tmp_path):
    path = tmp_path / "case.nc"
    sea().to_netcdf(path)
    job = eb.submit(squares, path, wrt="depth", cluster=cluster, interpret=True)
    again = eb.Job(job.id, cluster=cluster, inputs=path)
    assert_array_equal(again.result(progress=False).gradient["depth"].lat, sea().lat)
    (2 * sea()).assign_coords(lat=[-10.0, -11, -12]).to_netcdf(path)
    assert_array_equal(job.result(progress=False).gradient["depth"].lat, sea().lat)
    with pytest.raises(eb.InputError, match="`depth` differs"):
        again.result(progress=False)


@pytest.mark.skipif(sys.platform != "linux", reason="it watches a folder with inotify")
def test_a_store_that_is_replaced_always_has_its_name(tmp_path):
    """Names move in one step only if the new store arrives before the old one is seen to leave."""
    path, libc, moved_from, moved_to = tmp_path / "a.zarr", ctypes.CDLL(None), 0x40, 0x80
    save_arrays(sea(), path)
    with open(libc.inotify_init(), "rb", buffering=0) as events:
        assert libc.inotify_add_watch(events.fileno(), bytes(tmp_path), moved_from | moved_to) > 0
        save_arrays(2 * sea(), path)
        assert struct.unpack_from("iI", events.read(4096))[1] & moved_to
    assert Dataset(path)["depth"].max() == 2 and [*tmp_path.iterdir()] == [path]


def test_inputs_on_the_gauges_axis_are_not_dropped(pier):
    weighted = sea(weight=xr.DataArray([2.0], {"gauge": ["Pier"]}))
    assert eb.with_gauges(weighted, pier)["weight"].values.tolist() == [2]
    with pytest.raises(eb.InputError, match="`discharge` has an axis `gauge`"):
        eb.with_gauges(sea(discharge=("gauge", [1.0])), pier)


def test_gauges_are_added_beside_a_variable_that_cannot_be_read(pier, tmp_path):
    sea(odd=(*MAP, {"valid_min": "0.f"})).to_netcdf(tmp_path / "sea.nc")
    assert "odd" in eb.with_gauges(tmp_path / "sea.nc", pier)


def test_a_result_that_was_fetched_by_its_id_spares_its_inputs(cluster, tmp_path):
    np.savez(case := tmp_path / "case.npz", depth=np.arange(4.0))
    job = eb.submit(squares, case, wrt="depth", cluster=cluster)
    with pytest.raises(eb.InputError, match="not a result"):
        eb.Job(job.id, cluster=cluster).result(False).save(case)


@pytest.mark.parametrize("name", ["project.nc", "project.zarr"])
def test_a_file_with_groups_is_not_replaced(gradient, tmp_path, name):
    how = {"zarr_format": 2} if "zarr" in name else {}
    (sea().to_zarr if how else sea().to_netcdf)(tmp_path / name, group="grid", **how)
    with pytest.raises(eb.InputError, match="not a result"):
        gradient(squares, sea(), wrt="depth").save(tmp_path / name)


def test_an_output_may_have_other_times_than_the_inputs(gradient):
    def model(comm, inputs):
        eb.label_output("eta", dims=("time",))
        eb.record("eta", inputs["wind"][...][np.array([0, 0, 1])])
        eb.add_misfit(inputs["wind"][...])

    inputs = xr.Dataset({"wind": ("time", [1.0, 2.0])}, {"time": [0.0, 60.0]})
    saved = gradient(model, inputs, wrt="wind").to_dataset()
    assert (saved["eta"].dims, saved["gradient_wind"].dims) == (("eta_time",), ("time",))


def add_array(path):
    if path.suffix == ".npz":
        return np.savez(path, **dict(np.load(path)), mine=42)
    mine = xr.Dataset({"mine": 42}, attrs=xr.load_dataset(path).attrs)
    (mine.to_zarr if path.suffix == ".zarr" else mine.to_netcdf)(path, mode="a")


def note(path, array, key="mine"):
    if path.suffix == ".zarr":
        return zarr.open(path / array).attrs.update({key: "checked by hand"})
    with netCDF4.Dataset(path, "a") as file:
        (file[array] if array else file).setncattr(key, "checked by hand")


ADDITIONS = [
    *((suffix, lambda path: note(path, "misfit")) for suffix in ("nc", "zarr")),
    *((suffix, add_array) for suffix in ("npz", "nc", "zarr")),
    ("nc", lambda path: sea().to_netcdf(path, mode="a", group="mine")),
    ("nc", lambda path: xr.Dataset(attrs={"mine": "a note"}).to_netcdf(path, mode="a")),
    ("zarr", lambda path: (path / "mine").write_text("a note")),
]


@pytest.mark.parametrize(("suffix", "add"), ADDITIONS)
def test_what_was_added_to_a_result_is_spared(gradient, forward, tmp_path, suffix, add):
    gradient(squares, sea(), wrt="depth", interpret=True).save(path := tmp_path / f"r.{suffix}")
    fewer = forward(squares, sea(), interpret=True)
    fewer.save(path)
    add(path)
    with pytest.raises(eb.InputError, match="mine`, which may have been added"):
        fewer.save(path)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
@pytest.mark.parametrize(("array", "key"), [("", "source"), ("gradient_depth", "long_name")])
def test_so_is_a_note_that_was_rewritten(gradient, tmp_path, suffix, array, key):
    coords = {"time": np.datetime64("2024-01-01", "ns"), "lead": np.timedelta64(1, "h")}
    inputs = sea().assign_coords(coords | {"is_real": True, "bay": "Måløy", "code": np.bytes_("a")})
    inputs.lat.attrs = {"units": "°N", "comment": "", "ends": np.float32([0.1, 2]), "by": ["us"]}
    result = gradient(squares, inputs, wrt="depth", interpret=True)
    for _ in range(2):
        result.save(path := tmp_path / f"r.{suffix}")
    note(path, array, key)
    with pytest.raises(eb.InputError, match=f"{key}`, which may have been changed"):
        result.save(path)


def test_a_result_that_lists_nothing_is_held_against_the_new_one(gradient, tmp_path):
    result = gradient(squares, sea(), wrt="depth", interpret=True)
    result.to_dataset().to_netcdf(path := tmp_path / "r.nc")
    result.save(path)
    result.to_dataset().to_netcdf(path)
    note(path, "misfit")
    with pytest.raises(eb.InputError, match="`misfit:mine`, which may have been added"):
        result.save(path)
    result.to_dataset().assign(mine=42).to_netcdf(path)
    with pytest.raises(eb.InputError, match="`mine`, which may have been added"):
        result.save(path)


READERS = [
    ("npz", np.load),
    ("nc", lambda path: {"depth": netCDF4.Dataset(path)["depth"]}),
    ("zarr", lambda path: {"depth": zarr.open_group(path)["depth"]}),
]


@pytest.mark.parametrize(("suffix", "read"), READERS)
def test_a_state_is_not_replaced_by_the_run_that_goes_on_from_it(forward, tmp_path, suffix, read):
    def day(comm, inputs):
        eb.record("depth", inputs["depth"] + 1)

    forward(day, {"depth": np.zeros(2)}, interpret=True).save(path := tmp_path / f"r.{suffix}")
    with pytest.raises(eb.InputError, match="which the job reads"):
        forward(day, read(path), interpret=True).save(path)


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_unread_inputs_may_be_saved_over_their_own_file(pier, tmp_path, monkeypatch, suffix):
    def save(dataset):
        (dataset.to_netcdf if suffix == "nc" else dataset.to_zarr)(path, mode="w")

    monkeypatch.setattr(streams, "LEAST_ELEMENTS", 10)
    path = tmp_path / f"sea.{suffix}"
    save(sea())
    save(eb.open(path).assign(drag=0.5))
    save(eb.with_gauges(path, pier))
    saved = xr.load_dataset(path)
    assert_array_equal(saved.depth, MAP[1])
    assert saved.drag == 0.5 and "observed_eta" in saved
    save(eb.open(path).depth)
    assert_array_equal(xr.load_dataset(path).depth, MAP[1])


WRITERS = {
    "new.nc": lambda x, path: x.to_netcdf(path),
    "classic.nc": lambda x, path: x.to_netcdf(path=str(path), format="NETCDF3_CLASSIC"),
    "several.nc": lambda x, path: xr.save_mfdataset([x], paths=[path]),
    "tree.nc": lambda x, path: xr.DataTree(x).to_netcdf(path),
    "path.zarr": lambda x, path: x.to_zarr(path, mode="w"),
    "store.zarr": lambda x, path: x.to_zarr(zarr.storage.LocalStore(path), mode="w"),
    "keys.nc": lambda x, path: xr.save_mfdataset([x], {path: x}.keys()),
    "group.zarr": lambda x, path: x.to_zarr(zarr.open_group(path).store_path, mode="w"),
    "url.zarr": lambda x, path: x.to_zarr(
        zarr.storage.FsspecStore.from_url(f"file://{path}", {"auto_mkdir": True}), mode="w"
    ),
}


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.parametrize("in_chunks", [False, True])
def test_so_may_a_new_dataset_of_them(tmp_path, name, in_chunks):
    WRITERS[name](sea(), path := tmp_path / name)
    os.utime(path, (0, 0))
    anew = xr.Dataset({"h": eb.open(path).depth})
    if in_chunks:
        pytest.importorskip("dask")
        anew = anew.chunk(lat=1) ** 2
    WRITERS[name](anew, path)
    assert_array_equal(xr.load_dataset(path).h, MAP[1])


def test_several_files_may_be_saved_over_each_other(tmp_path):
    paths = [tmp_path / "a.nc", tmp_path / "b.nc"]
    xr.save_mfdataset([sea(), 2 * sea()], paths)
    opened = [*map(eb.open, paths)]
    imported_first = xr.save_mfdataset.__wrapped__
    with pytest.raises(eb.InputError, match="yet to be read"):
        imported_first(opened, paths[::-1])
    xr.save_mfdataset(opened, paths[::-1])
    assert [xr.load_dataset(path).depth.max() for path in paths] == [2, 1]


def test_chunks_from_elsewhere_are_not_loaded_to_be_saved_there(tmp_path):
    pytest.importorskip("dask")
    xr.save_mfdataset([sea(), 2 * sea()], paths := [tmp_path / "a.nc", tmp_path / "b.nc"])
    both = xr.Dataset({path.stem: eb.open(path).depth for path in paths}).chunk()
    both.to_netcdf(paths[0])
    assert both.b.chunks and not both.a.chunks
    assert xr.load_dataset(paths[0]).b.max() == 2


@pytest.mark.parametrize("name", ["dh/dx", r"$\eta$"])
def test_a_name_that_zarr_would_make_a_group_is_refused(gradient, tmp_path, name):
    result = gradient(lambda _, x: eb.add_misfit(x[name]), {name: 1.0}, wrt=name, interpret=True)
    with pytest.raises(eb.InputError, match="cannot name an array"):
        result.save(tmp_path / "r.zarr")
    result.save(tmp_path / "r.npz")
    assert np.load(tmp_path / "r.npz")[f"gradient_{name}"] == 1


@pytest.mark.parametrize("name", ["sea.nc", "sea.zarr"])
def test_a_path_that_climbs_out_of_a_link_is_the_systems(gradient, tmp_path, name):
    (tmp_path / "scratch/run").mkdir(parents=True)
    (tmp_path / "run").symlink_to("scratch/run")
    save_arrays(sea(), tmp_path / name)
    save_arrays(2 * sea(), tmp_path / "run/.." / name)
    depths = [Dataset(tmp_path / at / name)["depth"].max() for at in (".", "scratch", "run/..")]
    assert depths == [1, 2, 2]
