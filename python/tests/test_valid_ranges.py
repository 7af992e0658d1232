"""A valid range neither removes values that arithmetic has made, nor lets flags become values."""

import json
import pickle
import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset
from ebbtide.installation import find_command

NAN = np.nan
ASKS_FOR_THE_WORD = 'valid_range="apply"'
LIMITS = {"valid_range": [0.0, 5.0]}


def saved(path, values, attrs, **encoding):
    xr.Dataset({"v": ("n", values, attrs)}).to_netcdf(path, encoding={"v": encoding})
    return path


@pytest.mark.parametrize("fill", [NAN, -999])
@pytest.mark.parametrize("values", [[0, 1, 2, 40], [0, 1, 2, 3], [-1, -6, -15], [0, 1e9, 3e9]])
def test_a_saved_range_that_may_be_stale_needs_the_word(tmp_path, values, fill):
    doubled = 2.0 * np.array(values)
    path = saved(tmp_path / "a.nc", doubled, LIMITS, _FillValue=fill)
    for source in path, xr.load_dataset(path), eb.open(path):
        with pytest.raises(eb.InputError, match=ASKS_FOR_THE_WORD):
            Dataset(source)["v"]
    applied = np.where((doubled < 0) | (doubled > 5), NAN, doubled)
    assert_array_equal(Dataset(eb.open(path, valid_range="apply"))["v"], applied)
    assert_array_equal(Dataset(eb.open(path, valid_range="ignore"))["v"], doubled)


@pytest.mark.parametrize(
    ("stored", "attrs"),
    [
        (np.array([1, -999, 1e20, 9999.9]), LIMITS),
        (np.float32([1, -99.99, -1e10, 1e35]), LIMITS),
        (np.int16([2, 32767, -9999]), {"scale_factor": 0.5, "valid_range": np.int16([0, 9])}),
        (np.int16([1, -1]), {"_Unsigned": "true", "valid_max": np.int16(9)}),
        (np.int16([2, 251]), {"scale_factor": 0.5, "valid_max": np.int16(9), "flag_values": 251}),
        (np.uint8([1, 251, 101]), {"valid_range": np.uint8([0, 100])}),
    ],
)
def test_marks_flags_and_bytes_need_none(tmp_path, stored, attrs):
    path = saved(tmp_path / "a.nc", stored, attrs)
    for source in path, xr.load_dataset(path), eb.open(path):
        assert_array_equal(Dataset(source)["v"], [1] + [NAN] * (len(stored) - 1))


MEANS = {
    "unpacked": lambda ice: ice["v"].coarsen(n=2).mean(),
    "packed_again": lambda ice: ice.coarsen(n=2).mean(),
    "interpolated": lambda ice: ice.assign_coords(n=range(4)).interp(n=[0.5, 2.5]),
}


@pytest.mark.parametrize("mean", MEANS)
def test_a_saved_mean_of_listed_flags_is_refused(tmp_path, mean):
    attrs = {"valid_range": np.uint8([0, 100]), "flag_values": np.uint8([251, 254])}
    ice = saved(
        tmp_path / "a.nc",
        np.uint8([20, 40, 50, 254]),
        attrs | {"scale_factor": 0.01},
        _FillValue=255,
    )
    MEANS[mean](xr.load_dataset(ice)).to_netcdf(path := tmp_path / "mixed.nc")
    for source in path, xr.load_dataset(path), 2 * xr.load_dataset(path), eb.open(path):
        with pytest.raises(eb.InputError, match="flags") as refusal:
            Dataset(source)["v"]
        assert str(refusal.value).count("cannot be read") == 1
    MEANS[mean](eb.open(ice)).to_netcdf(path := tmp_path / "right.nc")
    assert_allclose(Dataset(path)["v"], [0.3, NAN if mean == "interpolated" else 0.5])


def test_floats_may_list_integer_flags(tmp_path):
    attrs = {"valid_range": [0, 9], "flag_values": [1, 2]}
    assert_array_equal(Dataset(saved(tmp_path / "a.nc", [1.0, 2.0], attrs))["v"], [1, 2])
    path = saved(tmp_path / "b.nc", [1.0, 251.0], attrs | {"flag_values": [251]})
    assert_array_equal(Dataset(eb.open(path, valid_range="apply"))["v"], [1, NAN])


def test_an_array_with_no_file_may_bear_no_range():
    for values in [1, 2.0], [1, -999.0], [1, 500.0], np.uint8([1, 200]):
        with pytest.raises(eb.InputError, match="delete `valid_range`"):
            Dataset({"v": xr.DataArray(values, attrs=LIMITS)})["v"]


def test_an_axis_may_bear_a_range_though_it_was_changed():
    lon = "lon", [-10.0, 10], {"valid_range": [-180.0, 180]}
    assert_array_equal(Dataset(xr.Dataset(coords={"lon": lon}))["lon"], [-10, 10])


def test_the_word_may_be_for_one_array(tmp_path):
    both = dict.fromkeys("uvw", ("n", [1, 80.0], LIMITS))
    xr.Dataset(both).to_netcdf(path := tmp_path / "a.nc")
    inputs = Dataset(eb.open(path, valid_range={"u": "ignore", "v": "apply"}))
    assert_array_equal([inputs["u"], inputs["v"]], [[1, 80], [1, NAN]])
    with pytest.raises(eb.InputError, match=ASKS_FOR_THE_WORD):
        inputs["w"]
    with pytest.raises(eb.InputError, match="must be"):
        eb.open(path, valid_range="keep")


MODEL = """
import numpy as np
import ebbtide as eb

def model(comm, inputs):
    eb.default_wrt("mask")
    eb.add_misfit(inputs["mask"] * (np.nansum(inputs["u"]) + np.nansum(inputs["v"])))
"""


def test_the_command_takes_the_word(tmp_path):
    def command(line):
        words = [find_command(), *line.split()]
        return subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)

    def answer(line):
        done = command(f"{line} --dir store --json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "pier.csv").write_text("y,x,time (s),level (m)\n0,0,600,1\n")
    arrays = {"u": ("n", [1, 80.0], LIMITS), "v": ("n", [2, 700.0], LIMITS)}
    xr.Dataset(arrays | {"mask": (("y", "x"), np.full((2, 2), 0.25))}).to_netcdf(tmp_path / "a.nc")
    job = "model.py:model a.nc --ranks 1 --interpret"
    words = "--valid-range apply --valid-range u=ignore"
    assert "--valid-range" in command(f"plan {job}").stderr
    assert answer(f"gradient {job} {words} --out r.nc")["misfit"] == 83
    assert (
        answer(f"calibrate {job} {words} --iterations 1 --out r.nc")["history"][0]["misfit"] == 83
    )
    id = answer(f"submit {job} {words}")["job"]
    assert answer(f"result {id} --inputs a.nc {words} --out r.nc")["misfit"] == 83
    for _ in range(2):
        assert command(f"gauges a.nc pier.csv {words} --out b.nc").returncode == 0
    assert answer(f"forward {job.replace('a.nc', 'b.nc')} --out r.nc")["misfit"] == 83


KELVIN = {"scale_factor": np.float32(0.01), "add_offset": np.float32(273.15)}
PERCENT = {"valid_range": np.uint8([0, 100]), "_FillValue": 255}
PRODUCTS = {
    "ice": ("u1", 254, PERCENT | {"scale_factor": 0.01}),
    "percent": ("u1", 254, PERCENT),
    "sst": ("i2", 4000, KELVIN | {"valid_range": np.int16([-300, 3500]), "_FillValue": -32768}),
}


def divided_in_place(x):
    x = x.copy()
    x /= 100
    return x


CHANGES = [
    ("ice", lambda x: x.fillna(0)),
    ("ice", lambda x: x.where(x > 0.15, 0)),
    ("ice", lambda x: x.fillna(0) * 20 + 1),
    ("ice", lambda x: x.astype("f4")),
    ("ice", lambda x: x.coarsen(lon=2).mean()),
    ("ice", lambda x: x.interp(lon=[0.5, 3.5])),
    ("ice", lambda x: x.cumsum("time")),
    ("ice", lambda x: x.mean("time")),
    ("ice", np.sqrt),
    ("percent", lambda x: x / 100),
    ("percent", divided_in_place),
    ("sst", lambda x: x - 273.15),
    ("sst", lambda x: x - xr.DataArray([0, 1, 5.0], dims="depth")),
    ("sst", lambda x: x.fillna(0).reindex(lon=np.arange(8.0), fill_value=-1)),
]


def two_files(folder, product, flagged):
    """Two days in each. Those that are `flagged` have one flag, and the others a gap there."""
    dtype, flag, attrs = PRODUCTS[product]
    folder.mkdir(exist_ok=True)
    for k in range(2):
        stored = np.random.default_rng(k).integers(0, 101, (2, 5, 6)).astype(dtype)
        stored[1, 3, 4] = flag if k in flagged else attrs["_FillValue"]
        time = "time", [0, 1], {"units": f"days since 2024-01-0{1 + 2 * k}"}
        coords = {"time": time, "lat": np.arange(5, dtype="f4"), "lon": np.arange(6.0)}
        arrays = {"v": ([*coords], stored, attrs), "mask": (("lat", "lon"), np.ones((5, 6), int))}
        xr.Dataset(arrays, coords).to_netcdf(folder / f"{k}.nc")
    return [folder / f"{k}.nc" for k in range(2)]


def joined(paths):
    return xr.concat([*map(xr.load_dataset, paths)], "time", data_vars="minimal")


def seen(array):
    inputs = Dataset({"v": array})
    return inputs.labelled("v", inputs["v"])


@pytest.mark.parametrize(("product", "change"), CHANGES)
def test_an_array_whose_file_has_flags_is_refused_once_it_is_changed(tmp_path, product, change):
    paths = two_files(tmp_path, product, [0])
    for dataset in xr.load_dataset(paths[0]), joined(paths):
        for inputs in change(dataset.v).to_dataset(name="v"), {"v": change(dataset.v)}:
            with pytest.raises(eb.InputError, match=r"has flags .* `eb.open`"):
                Dataset(inputs)["v"]


@pytest.mark.parametrize(("product", "change"), CHANGES)
def test_a_flag_in_a_later_one_of_joined_files_becomes_no_value(tmp_path, product, change):
    dataset = joined(two_files(tmp_path, product, [1]))
    for changed in change(dataset.v), change(dataset.v[2:]):
        with pytest.raises(eb.InputError, match=r"has flags .* `eb.open`"):
            seen(changed)


@pytest.mark.parametrize(("product", "change"), CHANGES)
def test_files_with_no_flags_may_be_joined_and_changed(tmp_path, product, change):
    dataset = joined(two_files(tmp_path, product, []))
    del dataset.v.attrs["valid_range"]
    for changed in change(dataset.v), change(dataset.v[2:]):
        assert_array_equal(seen(changed), changed)


def test_a_scaled_flag_that_was_saved_becomes_no_value(tmp_path):
    (xr.load_dataset(two_files(tmp_path, "ice", [0])[0]) / 4).to_netcdf(tmp_path / "scaled.nc")
    with pytest.raises(eb.InputError, match="that of packed integers"):
        Dataset(tmp_path / "scaled.nc")["v"]


@pytest.mark.parametrize(("product", "change"), CHANGES)
@pytest.mark.parametrize("flagged", [[0], [1]])
def test_open_makes_flags_gaps_before_any_change(tmp_path, product, change, flagged):
    right = change(joined(two_files(tmp_path / "gaps", product, [])).v)
    opened = eb.open(two_files(tmp_path, product, flagged)[::-1], valid_range="apply")
    assert_allclose(seen(change(opened.v)), right, rtol=1e-6, atol=1e-4)


def test_a_scaled_flag_in_a_store_becomes_no_value(tmp_path):
    scaled = xr.load_dataset(two_files(tmp_path, "ice", [0])[0]) / 4
    scaled.to_zarr(path := tmp_path / "scaled.zarr", consolidated=False)
    for source in path, eb.open(path), xr.load_dataset(path, consolidated=False):
        with pytest.raises(eb.InputError, match="that of packed integers"):
            Dataset(source)["v"]


@pytest.mark.parametrize("limits", [{"valid_min": 0}, LIMITS])
def test_other_ranges_in_a_store_need_no_word(tmp_path, limits):
    xr.Dataset({"v": ("n", [1.5], limits)}).to_zarr(tmp_path / "a.zarr", consolidated=False)
    assert Dataset(tmp_path / "a.zarr")["v"] == 1.5


def test_floats_with_a_short_range_are_the_same_file_as_unpacked_flags(tmp_path):
    short = {"valid_range": np.int16([0, 100])}
    flags = saved(tmp_path / "flags.nc", np.int16([150, 200]), short | {"scale_factor": 0.01})
    (1 * xr.load_dataset(flags)).to_netcdf(computed := tmp_path / "computed.nc")
    assert saved(tmp_path / "plain.nc", [1.5, 2.0], short).read_bytes() == computed.read_bytes()
    with pytest.raises(eb.InputError, match=ASKS_FOR_THE_WORD):
        Dataset(computed)["v"]


def test_a_coordinate_may_bear_a_short_range(tmp_path):
    lat = "lat", [50.5, 51.5], {"valid_range": np.int16([-90, 90])}
    xr.Dataset(coords={"lat": lat}).to_netcdf(path := tmp_path / "a.nc")
    assert_array_equal([Dataset(path)["lat"], eb.open(path).lat], [lat[1]] * 2)


def test_a_scaled_flag_under_a_range_of_floats_is_the_same_file_as_a_value(tmp_path):
    limits = {"valid_range": [0.0, 1.0]}
    ice = saved(tmp_path / "ice.nc", np.uint8([80, 254]), limits | {"scale_factor": 0.01})
    (xr.load_dataset(ice) / 4).to_netcdf(scaled := tmp_path / "scaled.nc")
    assert saved(tmp_path / "plain.nc", [0.2, 0.635], limits).read_bytes() == scaled.read_bytes()
    assert_array_equal(Dataset({"v": (eb.open(ice).v / 4).values})["v"], [0.2, NAN])


def test_a_store_with_a_whole_range_is_the_same_as_one_of_unpacked_flags(tmp_path):
    def files(dataset, name):
        dataset.to_zarr(store := tmp_path / name, consolidated=False)
        return {x.relative_to(store): x.read_bytes() for x in store.rglob("*") if x.is_file()}

    limits = {"valid_range": [0, 100]}
    ice = saved(tmp_path / "ice.nc", np.uint8([50, 254]), limits | {"scale_factor": 0.25})
    plain = xr.Dataset({"v": ("n", [12.5, 63.5], limits)})
    assert files(1 * xr.load_dataset(ice), "a.zarr") == files(plain, "b.zarr")


@pytest.fixture
def percentages(tmp_path):
    plain = xr.Dataset({"v": ("n", [12.5, 63.5], {"valid_range": [0, 100]})})
    plain.to_zarr(path := tmp_path / "a.zarr", consolidated=False)
    return path


def test_a_store_with_a_whole_range_names_the_word_that_reads_it(percentages):
    with pytest.raises(eb.InputError, match=ASKS_FOR_THE_WORD):
        Dataset(percentages)["v"]
    assert_array_equal(Dataset(eb.open(percentages, valid_range="apply"))["v"], [12.5, 63.5])


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="unpacked flags have the same bytes")
def test_a_store_with_a_whole_range_needs_no_word(percentages):
    assert_array_equal(Dataset(percentages)["v"], [12.5, 63.5])


def test_bare_values_with_a_flag_are_those_of_ordinary_data(tmp_path):
    attrs = {"scale_factor": 0.01, "valid_range": [0.0, 1.0]}
    ice = saved(tmp_path / "ice.nc", np.uint8([80, 254]), attrs)
    bare, ordinary = xr.load_dataset(ice).v.values, np.array([0.8, 2.54])
    assert pickle.dumps(bare) == pickle.dumps(ordinary)
    assert_array_equal(Dataset({"v": bare})["v"], ordinary)
    assert_array_equal(Dataset({"v": eb.open(ice).v.values})["v"], [0.8, NAN])


def test_a_part_of_an_array_with_flags_is_still_its_files_own(tmp_path):
    path, _ = two_files(tmp_path, "ice", [0])
    part = {"time": 1, "lat": slice(None, 1, -1)}
    assert_array_equal(seen(xr.open_dataset(path).v[part].T), eb.open(path).v[part].T)
    assert eb.open(path).v[part].isnull().sum() == 1


@pytest.mark.parametrize("product", ["ice", "percent"])
def test_bytes_that_were_changed_in_place_or_joined_are_not_taken_for_flags(tmp_path, product):
    paths = two_files(tmp_path, product, [1])
    doubled = xr.load_dataset(paths[0])
    doubled["v"] *= 2
    for inputs in doubled, joined(paths):
        with pytest.raises(eb.InputError, match="has been changed or joined"):
            Dataset(inputs)["v"]


def test_opened_files_keep_their_dates_their_types_and_their_maps(tmp_path):
    paths = two_files(tmp_path, "ice", [0, 1])
    opened = eb.open(paths)
    assert_array_equal(opened.time, pd.date_range("2024-01-01", periods=4))
    assert (opened.mask.dims, opened.mask.dtype, opened.lat.dtype) == (("lat", "lon"), int, "f4")
    for name in "time", "mask", "v":
        assert_array_equal(Dataset(eb.open(paths[0]))[name], Dataset(paths[0])[name])
    one = eb.open(paths[0]).copy(deep=True)
    one["v"] *= 100
    one.to_netcdf(tmp_path / "percent.nc")
    assert_array_equal(Dataset(tmp_path / "percent.nc")["v"], 100 * opened.v[:2])


def test_what_cannot_be_opened_is_named(tmp_path):
    first, second = two_files(tmp_path, "ice", [])
    xr.load_dataset(second).assign(mask=lambda ds: 2 * ds.mask).to_netcdf(tmp_path / "other.nc")
    np.savez(tmp_path / "a.npz", v=1.0)
    for paths, cause in [
        ([first, tmp_path / "other.nc"], "cannot be joined"),
        (tmp_path / "a.npz", "names no axes"),
        (tmp_path / "absent.nc", "does not exist"),
        ([], "no files"),
    ]:
        with pytest.raises(eb.InputError, match=cause):
            eb.open(paths)


def test_an_opened_file_that_is_replaced_before_it_is_read_is_refused(tmp_path):
    first, second = two_files(tmp_path, "ice", [])
    opened = eb.open(first)
    second.replace(first)
    with pytest.raises(eb.InputError, match="has changed"):
        opened.v.load()
