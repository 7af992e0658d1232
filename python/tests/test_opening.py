"""`eb.open` reads times as their files state, joins every record once, and leaves arrays unread."""

import gc
import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from xarray.backends.netCDF4_ import NETCDF4_PYTHON_LOCK

import ebbtide as eb
from ebbtide.files import Dataset, apart, netcdf, streams, unloaded
from ebbtide.files.locking import in_library
from ebbtide.files.versions import open_handles
from ebbtide.files.writing import save_arrays
from ebbtide.gauges import command

WHOLE = xr.Dataset(
    {
        "rain": (("time", "lat", "lon"), np.arange(72.0).reshape(6, 4, 3), {"units": "m s-1"}),
        "mask": (("lat", "lon"), np.ones((4, 3), int)),
    },
    {
        "time": np.datetime64("2024-01-01", "ns") + np.arange(6).astype("m8[h]"),
        "lat": [53.0, 52, 51, 50],
        "lon": [0.0, 1, 2],
    },
)


def hours(start, stop):
    return WHOLE.isel(time=slice(start, stop))


def in_units(part, units):
    return part.assign(rain=part.rain.assign_attrs(units=units))


@pytest.fixture
def files(tmp_path):
    def write(*parts):
        for number, part in enumerate(parts):
            part.to_netcdf(tmp_path / f"{number}.nc")
        return [tmp_path / f"{number}.nc" for number in range(len(parts))]

    return write


@pytest.fixture
def rain_read(monkeypatch):
    """How many elements of the rain each read of a file has had."""
    counts, look_into = [], netcdf.look_into

    def counted(path, look, *arguments):
        found = look_into(path, look, *arguments)
        if look is netcdf._part and arguments[0] == "rain":
            counts.append(np.size(found))
        return found

    monkeypatch.setattr(netcdf, "look_into", counted)
    return counts


JOINS = {
    "out of order": [hours(4, 6), hours(0, 1), hours(1, 4)],
    "a repeated record": [hours(0, 3), hours(2, 6)],
    "a first try": [hours(0, 5), hours(0, 2), hours(1, 3), hours(4, 6)],
    "transposed": [hours(0, 3), hours(3, 6).assign(rain=lambda x: x.rain.T)],
    "another spelling": [hours(0, 3), in_units(hours(3, 6), "metres/second")],
    "tiles": [hours(t, t + 3).isel(lat=slice(y, y + 2)) for t in (3, 0) for y in (2, 0)],
    "other arrays": [hours(0, 3)[["rain"]], WHOLE[["mask"]], hours(3, 6)[["rain"]]],
}


@pytest.mark.parametrize("case", JOINS)
def test_joined_files_have_every_record_once_and_stay_unread(files, rain_read, case):
    opened = eb.open(files(*JOINS[case]))
    assert not rain_read or case in ("a repeated record", "a first try")
    assert opened.rain.attrs == {"units": "m s-1"}
    for at in 4, -1, slice(1, 5), slice(None, None, -2), [5, 0, 0, 3], slice(2, 2), (..., 1):
        assert_array_equal(opened.rain[at], WHOLE.rain[at])
    assert_array_equal(opened.rain[[1, 4], 2, [2, 0]], WHOLE.rain[[1, 4], 2, [2, 0]])
    assert opened.equals(WHOLE)


@pytest.mark.parametrize(
    ("parts", "cause"),
    [
        ([hours(0, 3), in_units(hours(3, 6), "mm s-1")], "`units` `m s-1` in .* `mm s-1`"),
        ([hours(0, 3), hours(2, 6).assign(rain=lambda x: x.rain + 1)], "overlap in `time`"),
        ([hours(t, t + 3).assign_coords(member=n) for n in (0, 1) for t in (0, 3)], "tells"),
        ([WHOLE.isel(time=[0, 2, 4]), WHOLE.isel(time=[1, 3, 5])], "overlap in `time`"),
        (JOINS["tiles"][1:], "cannot be joined"),
    ],
)
def test_files_that_disagree_are_not_joined(files, parts, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.open(files(*parts))


def counting_in(units):
    time = "time", [0.0, 1], {"units": units, "bounds": "edges"}
    track = {name: ("time", [51.0, 52]) for name in ("lat", "lon", "salt")}
    return xr.Dataset(track, {"time": time, "edges": (("time", "nv"), [[0, 1], [1, 2]])})


def observed(path):
    sea = {"mask": np.ones((4, 4)), "lat": 50 + np.arange(4.0), "lon": 50 + np.arange(4.0)}
    return np.ravel(eb.with_observations(sea, "ship", path, start="2024-03-01")["ship_time"])


@pytest.mark.parametrize("clock", ["06:00 +01:00", "06:00:00 UTC+1", "05:00:00 0:00", "5", "0 -5"])
def test_times_count_from_the_moment_that_their_file_states(files, clock):
    [path] = files(counting_in(f"hours since 2024-03-01 {clock}"))
    opened = eb.open(path)
    assert opened.time[0] == opened.edges[0, 0] == np.datetime64("2024-03-01T05")
    assert_array_equal(Dataset(opened)["time"], Dataset(path)["time"])
    assert observed(path)[0] == 5 * 3600


@pytest.mark.parametrize("read", [eb.open, observed])
def test_a_zone_that_is_no_offset_is_refused(files, read):
    with pytest.raises(eb.InputError, match="`CET`, which is no clear zone"):
        read(*files(counting_in("hours since 2024-03-01 06:00 CET")))


def test_dates_may_have_a_zone_in_a_dict():
    time = pd.DatetimeIndex(["2024-03-01 02:00"], tz="Europe/Oslo")
    assert observed({"time": time, "lat": [51.0], "lon": [51.0], "salt": [30.0]})[0] == 3600


def test_months_stay_numbers(files):
    paths = files(*(counting_in(f"months since {year}-01-01") for year in (1990, 1991)))
    assert_array_equal(eb.open(paths[0]).time, [0, 1])
    with pytest.raises(eb.InputError, match="must hold dates"):
        observed(paths[0])
    with pytest.raises(eb.InputError, match="cannot be joined"):
        eb.open(paths)


def test_opened_files_are_pickled_unread_and_keep_their_version(files, rain_read):
    paths = files(hours(0, 3), hours(3, 6))
    sent = pickle.dumps(eb.open(paths))
    assert not rain_read
    assert pickle.loads(sent).equals(WHOLE)
    paths[1].replace(paths[0])
    with pytest.raises(eb.InputError, match="has changed while it was being read"):
        pickle.loads(sent).rain[0].load()


def test_an_opened_file_may_be_computed_by_other_threads(files):
    pytest.importorskip("dask")
    script = f"""
import dask.array, ebbtide as eb, ebbtide.files
path = "{files(WHOLE)[0]}"
assert eb.files.Dataset(2 * eb.open(path).chunk(time=1))["rain"].max() == 142
task = dask.delayed(lambda: eb.open(path).rain.values)()
assert eb.files.Dataset(dict(x=dask.array.from_delayed(task, (6, 4, 3), float)))["x"].max() == 71
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=300)


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_adding_readings_leaves_large_forcing_in_its_file(tmp_path, monkeypatch, rain_read, suffix):
    monkeypatch.setattr(streams, "LEAST_ELEMENTS", 12)
    monkeypatch.setattr(unloaded, "HELD_BYTES", 0)
    monkeypatch.setattr(unloaded, "ELEMENTS_AT_ONCE", 11)
    packing = {"dtype": "i2", "scale_factor": np.float32(0.5), "_FillValue": -1}
    WHOLE.to_netcdf(path := tmp_path / "sea.nc", encoding={"rain": packing})
    (pier := tmp_path / "pier.csv").write_text("lat,lon,time (s),level (m)\n51,1,600,1\n")
    cast = {"time": [1.0], "lat": [51.0], "lon": [1.0], "salt": [30.0]}
    added = eb.with_gauges(path, pier), eb.with_observations(path, "casts", cast)
    assert sum(rain_read) <= 2
    command.run(str(path), [str(pier)], str(out := tmp_path / f"out.{suffix}"), [], datum=None)
    assert max(rain_read) == 12
    for inputs in *added, out:
        for name in "rain", "mask":
            assert_array_equal(Dataset(inputs)[name], Dataset(WHOLE)[name], strict=True)


@pytest.mark.parametrize(
    "spellings",
    [("psu", "PSU"), ("1e-3", "0.001"), ("Pa", "N/m^2"), ("Pa", "pascal"), ("degC", "deg_C")],
)
def test_files_that_spell_one_unit_in_two_ways_are_joined(tmp_path, spellings):
    paths = [tmp_path / f"{day}.nc" for day in (0, 1)]
    for day, units in enumerate(spellings):
        xr.Dataset({"h": ("time", [day], {"units": units})}, {"time": [day]}).to_netcdf(paths[day])
    assert eb.open(paths).h.values.tolist() == [0, 1]


def test_what_is_opened_is_of_xarrays_own_classes(files):
    opened = eb.open(files(WHOLE))
    xr.testing.assert_equal(opened, WHOLE)
    xr.testing.assert_equal(opened.rain, WHOLE.rain)


def test_threads_may_read_and_save_beside_xarrays_own_reads(files):
    script = f"""
import concurrent.futures, pathlib, xarray as xr, ebbtide as eb, ebbtide.files
ours, theirs = {[*map(str, files(WHOLE, WHOLE))]}
lazy = xr.open_dataset(theirs, cache=False)
def work(n):
    eb.files.save_arrays(eb.open(ours), out := pathlib.Path(f"{{ours}}{{n}}.nc"))
    return [eb.files.Dataset(x)["rain"].max() for x in (lazy, out)] + [lazy.rain.values.max()]
with concurrent.futures.ThreadPoolExecutor(8) as pool:
    assert [*pool.map(work, range(48))] == [[71] * 3] * 48
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=300)


@pytest.mark.parametrize("lock", [in_library, NETCDF4_PYTHON_LOCK], ids=["ours", "xarray's"])
def test_a_dropped_file_is_not_closed_while_another_thread_reads(files, lock):
    [path] = files(WHOLE)
    eb.open(path)

    def is_open():
        return path in dict(open_handles()).values()

    held = [netCDF4.Dataset(path)["rain"]]
    with lock, ThreadPoolExecutor(1) as other:
        held.clear()
        other.submit(gc.collect).result()
        assert is_open()
    with in_library:
        assert not is_open()
    netCDF4.Dataset(path)["rain"]
    gc.collect()
    assert not is_open()


@pytest.mark.parametrize("is_auto", [False, True])
@pytest.mark.parametrize("chunk", [2, 3, 6])
def test_a_store_may_be_written_over_a_region_at_a_time(tmp_path, chunk, is_auto):
    first = xr.Dataset({"v": (("t", "x"), np.arange(18.0).reshape(6, 3))}, {"t": range(10, 16)})
    path = tmp_path / "a.zarr"
    first.to_zarr(path, consolidated=False, encoding={"v": {"chunks": (chunk, 3)}})
    opened = eb.open(path)
    with pytest.raises(ValueError, match="size"):
        opened.v[:3].to_zarr(path, consolidated=False, region={"t": slice(0, 2)})
    for start in 2, 0, 4:
        region = {"t": slice(start, start + 2)}
        (2 * opened.v[region]).to_zarr(
            path, consolidated=False, region="auto" if is_auto else region
        )
        with pytest.raises(eb.InputError, match="has changed"):
            opened.v[start + 1].load()
    xr.testing.assert_equal(eb.open(path), 2 * first)


@pytest.mark.parametrize("cells", ["X", "Y"])
def test_a_gap_between_tiles_with_faces_is_refused(tmp_path, cells):
    faces = f"{cells}p1"
    whole = xr.Dataset(
        {"Eta": (cells, np.arange(6.0)), "U": (faces, np.arange(7.0))},
        {cells: np.arange(6) + 0.5, faces: np.arange(7.0)},
    )
    paths = [tmp_path / f"{at}.nc" for at in range(3)]
    for at, path in zip((0, 2, 4), paths, strict=True):
        whole.isel({cells: slice(at, at + 2), faces: slice(at, at + 3)}).to_netcdf(path)
    assert eb.open(paths).equals(whole)
    assert eb.open(paths[1:]).equals(whole.isel({cells: slice(2, None), faces: slice(2, None)}))
    with pytest.raises(eb.InputError, match=f"tiles are missing along `{cells}`"):
        eb.open(paths[::2])


def along(dim, cells, **attrs):
    return xr.Dataset({"v": (dim, np.arange(len(cells), dtype=float))}, {dim: (dim, cells, attrs)})


def cut(whole, dim, width):
    return [whole.isel({dim: slice(at, at + width)}) for at in range(0, whole.sizes[dim], width)]


@pytest.mark.parametrize("width", [1, 3])
@pytest.mark.parametrize(
    ("dim", "cells"),
    [
        ("X", np.arange(12) + 0.5),
        ("lon", np.float32(359 + np.arange(12) / 1000)),
        ("lat", -np.cumsum(1.05 ** np.arange(12))),
        ("member", np.arange(12, dtype="u1")),
        ("time", pd.date_range("2023-01-01", periods=12, freq="MS")),
        ("time", xr.date_range("2023-01-01", periods=12, freq="D", calendar="noleap").values),
        ("T", 60.0 * np.arange(12)),
    ],
)
def test_a_missing_file_is_refused_until_it_is_allowed(files, dim, cells, width):
    paths = files(*cut(along(dim, cells), dim, width))
    assert sorted(eb.open(paths).v.values) == [*range(12)]
    del paths[1]
    with pytest.raises(eb.InputError, match=f"missing along `{dim}`.*allow_gaps=True"):
        eb.open(paths)
    assert eb.open(paths, allow_gaps=True).sizes[dim] == 12 - width


@pytest.mark.parametrize("sign", ["none", "a shared cell", "bounds", "faces", "it is time"])
def test_uneven_files_must_show_that_they_meet(files, sign):
    edges, dim = 2.0 ** np.arange(7), "time" if sign == "it is time" else "X"
    whole = along(dim, 1.5 * edges[:-1], bounds="ends")
    if sign == "bounds":
        whole["ends"] = (dim, "nv"), np.stack([edges[:-1], edges[1:]], 1)
    parts = cut(whole, dim, 3)
    if sign == "a shared cell":
        parts[0] = whole.isel(X=slice(4))
    elif sign == "faces":
        parts = [x.assign_coords(Xp1=edges[3 * n : 3 * n + 4]) for n, x in enumerate(parts)]
    if sign == "none":
        with pytest.raises(eb.InputError, match=r"6\.0 and 12\.0 are neighbours"):
            eb.open(files(*parts))
    else:
        assert_array_equal(eb.open(files(*parts)).v, whole.v)


@pytest.mark.parametrize(
    "whole",
    [
        along("X", np.arange(6.0)).assign_attrs(tile_number=1, Nx=6, Ny=1),
        along("X", np.arange(6.0), domain_decomposition=[1, 6, 1, 2]),
    ],
)
def test_tiles_must_fill_the_grid_that_they_state(files, whole):
    paths = files(*cut(whole, "X", 2))
    assert eb.open(paths).equals(whole)
    with pytest.raises(eb.InputError, match="4 of the 6 cells"):
        eb.open(paths[1:])


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("odd", ["a lost day", "an initial state"])
def test_one_odd_step_hides_no_missing_month(files, calendar, odd):
    times = xr.date_range("2023-01-01", periods=180, freq="12h", calendar=calendar).values
    times = np.delete(times[::2], 5) if odd == "a lost day" else np.r_[times[:1], times[1::2]]
    paths = files(*cut(along("time", times), "time", 31))
    assert eb.open(paths).sizes["time"] == len(times)
    with pytest.raises(eb.InputError, match="missing along `time`"):
        eb.open(paths[::2])


def test_a_short_step_at_new_year_is_no_gap(files):
    starts = [pd.date_range(x, periods=4, freq="8D") for x in ("2019-12-03", "2020-01-01")]
    paths = files(*cut(along("time", np.concatenate(starts)), "time", 1))
    assert eb.open(paths).sizes["time"] == 8
    with pytest.raises(eb.InputError, match="missing along `time`"):
        eb.open(paths[:1] + paths[2:])


def test_one_tile_may_be_joined_in_time(files):
    tile = along("T", 60.0 * np.arange(4)).expand_dims(X=[0.5, 1.5])
    assert eb.open(files(*cut(tile.assign_attrs(tile_number=1, Nx=6), "T", 2))).equals(tile)


def test_python_ends_quietly_with_a_users_file_still_open(files):
    [path] = files(WHOLE)
    script = f"""
import xarray, ebbtide
theirs = xarray.open_dataset({str(path)!r}).load()
ours = ebbtide.open({str(path)!r}).load()
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=300)
    assert ended.returncode == 0 and b"excepthook" not in ended.stderr


@pytest.mark.parametrize("last_second", [0, 1])
@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_bounds_that_do_not_meet_are_a_gap(tmp_path, calendar, last_second):
    def days(*numbers):
        for n in numbers:
            clock = {"units": "seconds since 2000-01-01", "calendar": calendar, "bounds": "ends"}
            ends = ("time", "nv"), [[86400.0 * n, 86400.0 * (n + 1) - last_second]]
            time = "time", [86400.0 * (n + 0.5)], clock
            xr.Dataset({"ends": ends, "k": ("time", [n])}, {"time": time}).to_netcdf(
                tmp_path / f"{n}.nc"
            )
        return [tmp_path / f"{n}.nc" for n in numbers]

    assert eb.open(days(0, 1, 2)).k.values.tolist() == [0, 1, 2]
    for numbers in (3, 5), (10, 12, 14):
        with pytest.raises(eb.InputError, match="may be missing along `time`"):
            eb.open(paths := days(*numbers))
        assert eb.open(paths, allow_gaps=True).k.values.tolist() == [*numbers]


@pytest.mark.parametrize("name", ["sea.cdf", "sea.nc.0001", "sea.npz", "sea.zarr"])
def test_a_file_is_known_by_its_contents(tmp_path, name):
    (sea := xr.Dataset({"k": ("n", [1.0, 2])})).to_netcdf(tmp_path / name, engine="netcdf4")
    sea.to_zarr(tmp_path / "store.nc", consolidated=False)
    assert eb.open(tmp_path / name).equals(sea) and eb.open(tmp_path / "store.nc").equals(sea)


def two_months(tmp_path, add, lats=("f8", "f8"), lons=(0, 0)):
    for month, kind in enumerate(lats):
        with netCDF4.Dataset(tmp_path / f"{month}.nc", "w") as file:
            axes = {"time": [month * 2, month * 2 + 1], "lat": [0.1, 0.2], "lon": [350.1, 350.2]}
            for axis, cells in axes.items():
                file.createDimension(axis, 2)
                turn = lons[month] * (axis == "lon")
                file.createVariable(axis, "f8" if axis == "time" else kind, axis)[:] = np.add(
                    cells, turn
                )
            file.createVariable("rain", "f4", (*axes,))[:] = month + 1
            add(file, month)
    return eb.open([tmp_path / f"{month}.nc" for month in (0, 1)])


def test_a_grid_mapping_need_have_no_value(tmp_path):
    joined = two_months(tmp_path, lambda file, _: file.createVariable("crs", "i4")).load()
    assert joined.rain.sum() == 24 and np.isnan(joined.crs)


@pytest.mark.parametrize(
    ("add", "cause"),
    [
        (lambda file, _: file.createVariable("spare", "i4", "lat"), "never written"),
        (lambda file, n: file.createVariable("spare", "i4").assignValue(n), "differs between"),
    ],
)
def test_an_array_refuses_only_whoever_reads_it(tmp_path, add, cause):
    joined = two_months(tmp_path, add)
    assert Dataset(joined)["rain"].sum() == 24
    with pytest.raises(eb.InputError, match=cause):
        Dataset(joined)["spare"]


@pytest.mark.parametrize("how", [{"lats": ("f4", "f8")}, {"lons": (0, -360)}])
def test_files_are_on_one_grid_in_any_precision_and_round_the_globe(tmp_path, how):
    joined = two_months(tmp_path, lambda *_: None, **how)
    assert joined.rain.shape == (4, 2, 2) and joined.lat.values.tolist() == [0.1, 0.2]


def test_the_users_netcdf_library_is_left_alone_while_there_are_threads(tmp_path, monkeypatch):
    sea = xr.Dataset({"k": ("n", [1.0, 2]), "name": ("n", ["a", "bc"]), "one": "x"}, {"n": [3, 4]})
    monkeypatch.setattr(netCDF4, "Dataset", None)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(save_arrays, sea, tmp_path / "sea.nc").result()
        assert eb.open(tmp_path / "sea.nc").equals(sea)
        apart._helpers[os.getpid()].kill()
        apart._helpers[os.getpid()].wait()
        assert eb.open(tmp_path / "sea.nc").equals(sea)


@pytest.mark.parametrize("half", [0, 4])
def test_bounds_that_overlap_or_have_no_width_excuse_no_step(tmp_path, half):
    for day in range(9):
        time = "time", [float(day)], {"units": "days since 2020-01-01", "bounds": "ends"}
        ends = ("time", "nv"), [[day - half, day + half]]
        xr.Dataset({"ends": ends}, {"time": time}).to_netcdf(tmp_path / f"{day}.nc")
    assert eb.open([tmp_path / f"{day}.nc" for day in range(9)]).sizes["time"] == 9
    with pytest.raises(eb.InputError, match="may be missing along `time`"):
        eb.open([tmp_path / f"{day}.nc" for day in (0, 1, 2, 3, 6, 7, 8)])


@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_a_coordinate_with_the_same_numbers_may_have_other_units(tmp_path, kind):
    for name, units, dtype in ("u", "hours", "f8"), ("v", "days", kind):
        lead = "lead", np.array([1, 2], dtype), {"units": units}
        xr.Dataset({name: ("lead", [1.0, 2])}, {"lead": lead}).to_netcdf(tmp_path / f"{name}.nc")
    with pytest.raises(eb.InputError, match="`lead` has the `units`"):
        eb.open([tmp_path / "u.nc", tmp_path / "v.nc"])


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="tiles are ordered by their numbers")
def test_tiles_are_joined_across_the_date_line(tmp_path):
    for name, lon in ("west", [178.0, 179]), ("east", [-180.0, -179]):
        xr.Dataset({"k": ("lon", lon)}, {"lon": lon}).to_netcdf(tmp_path / f"{name}.nc")
    joined = eb.open([tmp_path / "west.nc", tmp_path / "east.nc"])
    assert joined.k.values.tolist() == [178, 179, -180, -179]
