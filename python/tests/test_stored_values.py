"""However a file stores its numbers, a model sees their values, and NaN where there are none."""

import json
import os
import subprocess
import sys

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset
from ebbtide.files.reading import File
from ebbtide.gauges import command

NAN = np.nan


def write(path, values, dtype, format="NETCDF4", **attributes):
    """Stores the values as they are. `None` is never written."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.createDimension("n", len(values))
        variable = file.createVariable(
            "v",
            dtype,
            "n",
            fill_value=attributes.pop("fill", None),
            endian="big" if ">" in dtype else "native",
        )
        variable.setncatts(attributes)
        variable.set_auto_maskandscale(False)
        for i, value in enumerate(values):
            if value is not None:
                variable[i] = value
    return path


PACKED = {"scale_factor": 0.5, "add_offset": 10.0}
UNSIGNED = {"_Unsigned": "true"}
SPIKES = {"has_spikes": 1}


@pytest.mark.parametrize(
    ("stored", "dtype", "attributes", "expected"),
    [
        ([-4, 7, -99], "i2", PACKED | {"fill": -99}, [8, 13.5, NAN]),
        ([-4, 7, 8], "i2", SPIKES | PACKED | {"valid_range": np.int16([-4, 7])}, [8, 13.5, NAN]),
        ([-4, 7, 8], "i2", SPIKES | PACKED | {"valid_max": 13.5}, [8, 13.5, NAN]),
        ([-4, 7, None], "i2", PACKED, [8, 13.5, NAN]),
        ([4, 0, 428], "f8", {"fill": 0}, [4, NAN, 428]),
        ([1, -999, 1e20], "f4", {"missing_value": np.float32(1e20), "valid_min": 0}, [1, NAN, NAN]),
        ([1, None, 3], "f4", {}, [1, NAN, 3]),
        ([1, None, -43], "i2", {}, [1, NAN, -43]),
        ([6, 12, 36], "i4", {"units": "hours since 2024-01-01"}, [6, 12, 36]),
        (
            [1, -7, -5],
            "i2",
            SPIKES | UNSIGNED | {"valid_range": np.int16([0, -6])},
            [1, 65529, NAN],
        ),
        ([1, -6, -5], "i1", UNSIGNED | {"valid_range": np.int16([2, 250])}, [NAN, 250, NAN]),
        ([1, -2, -1], "i1", UNSIGNED | PACKED | {"missing_value": np.int8(-1)}, [10.5, 137, NAN]),
        ([1, -32767, -1], "i2", UNSIGNED | {"fill": -1}, [1, 32769, NAN]),
        ([1, 254, 200], "u1", {"_Unsigned": "false", "valid_min": np.int8(-2)}, [1, -2, NAN]),
        (
            [-11, 0, 50],
            "f4",
            SPIKES | PACKED | {"valid_range": np.float32([-10, 50])},
            [NAN, 10, 35],
        ),
        ([1, 2, 3], "i2", SPIKES | {"scale_factor": -2.0, "valid_min": np.int16(2)}, [NAN, -4, -6]),
        (
            [1, 0.1, 1e20],
            "f4",
            {"missing_value": 1e20, "valid_max": 1e30},
            [1, np.float32(0.1), NAN],
        ),
        ([0, 0.1, 1], "f4", SPIKES | {"valid_max": 0.1}, [0, np.float32(0.1), NAN]),
        ([1, -999, None], "f8", {"missing_value": "-999"}, [1, NAN, NAN]),
        ([0, 255, 7], "u1", {"missing_value": -1}, [0, 255, 7]),
        ([0, -127, 7], "i1", {}, [0, -127, 7]),
        ([1, -32767, None], "i2", {"fill": 5}, [1, -32767, NAN]),
        *[([1, None, 3], kind, {}, [1, NAN, 3]) for kind in ("u2", "u4", "u8", "i4", "i8", ">i2")],
        ([1, -56, -1], "i1", {"valid_range": np.int16([0, 254])}, [1, 200, NAN]),
        ([2, None, 4], "f4", PACKED, [11, NAN, 12]),
    ],
)
def test_values_from_a_file_or_however_xarray_opened_it(
    tmp_path, stored, dtype, attributes, expected
):
    path = write(tmp_path / "a.nc", stored, dtype, **attributes)
    if attributes or "f" in dtype:
        assert_array_equal(Dataset(eb.open(path, valid_range="apply"))["v"], expected)
    elif np.isnan(expected).any():
        with pytest.raises(eb.InputError, match="never written"):
            eb.open(path).load()
    for source in (path, xr.load_dataset(path), xr.load_dataset(path, decode_cf=False)):
        if attributes.get("has_spikes"):
            with pytest.raises(eb.InputError, match='valid_range="apply"'):
                Dataset(source)["v"]
        else:
            assert_array_equal(Dataset(source)["v"], expected)


def test_random_packings_give_what_netcdf4_gives(tmp_path):
    random = np.random.default_rng(0)
    for _ in range(150):
        dtype = random.choice(["i2", "u2", "i4", "u4", "f4", "f8"])
        stored = random.integers(-20, 20, 12).astype(dtype)
        is_unsigned = dtype[0] == "i" and random.random() < 0.5
        real = np.float64 if dtype[1] != "2" else random.choice([np.float32, np.float64])
        ends = np.sort(stored[:2].view(f"u{dtype[1]}") if is_unsigned else stored[:2]).view(dtype)
        choices = {
            "scale_factor": real(random.choice([0.01, -0.3, 7])),
            "add_offset": real(273.15),
            "valid_range": ends,
            "fill": stored[2],
            "missing_value": stored[3:5],
        }
        attributes = {key: x for key, x in choices.items() if random.random() < 0.5}
        values = [*stored] if is_unsigned else [*stored, None]
        path = write(
            tmp_path / "a.nc", values, dtype, **attributes, **UNSIGNED if is_unsigned else {}
        )
        with netCDF4.Dataset(path) as file:
            expected = file["v"][:].astype(float).filled(NAN)
        found = Dataset(File(path, "apply"))["v"]
        np.testing.assert_allclose(found, expected, rtol=1e-6, err_msg=str(attributes))


@pytest.mark.parametrize(
    ("stored", "dtype", "attributes", "expected"),
    [
        (-1, "i1", {"_Unsigned": "True"}, 255),
        (30000, "i2", {"scale_factor": np.int16(10)}, 300000),
        (30000, "i2", {"scale_factor": 10, "fill": -1}, 300000),
        (123456789, "i4", {"scale_factor": np.float32(1)}, 123456789),
        (0.1, "f8", {"scale_factor": np.float32(2), "add_offset": np.float32(0)}, 0.2),
    ],
)
def test_packings_that_xarray_alone_gets_wrong(tmp_path, stored, dtype, attributes, expected):
    assert Dataset(write(tmp_path / "a.nc", [stored], dtype, **attributes))["v"] == [expected]


def test_values_that_cannot_be_trusted_are_refused(tmp_path):
    with pytest.raises(eb.InputError, match="ends before it begins"):
        Dataset(write(tmp_path / "a.nc", [1], "i2", valid_range=np.int16([9, 0])))["v"]
    with pytest.raises(eb.InputError, match="overflow"):
        Dataset(xr.load_dataset(write(tmp_path / "b.nc", [9], "i2", scale_factor=np.int16(9))))["v"]


def write_zarr(path, version, dtype, **options):
    """Its last value is never written."""
    group = zarr.open_group(path, mode="w", zarr_format=version)
    names = {"dimension_names": ["n"]} if version == 3 else {}
    array = group.create_array("v", shape=(3,), chunks=(1,), dtype=dtype, **names, **options)
    array[:2], array.attrs["_ARRAY_DIMENSIONS"] = [0, 65535], ["n"]
    return path


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("dtype", ["f8", "u2"])
def test_a_zarr_fill_is_missing_unless_it_is_zero(tmp_path, version, dtype):
    for fill, last in (0, 0), (99, NAN):
        path = write_zarr(tmp_path / "a.zarr", version, dtype, fill_value=fill)
        if (version, fill) == (2, 0):
            with pytest.raises(eb.InputError, match="whether its zeros are missing"):
                Dataset(path)["v"]
            zarr.open_array(path / "v").attrs["missing_value"] = 7
        assert_array_equal(Dataset(path)["v"], [0, 65535, last])


def test_an_axis_of_zarrs_own_may_start_at_zero(tmp_path):
    group = zarr.open_group(tmp_path / "a.zarr", mode="w", zarr_format=2)
    group.create_array("n", data=np.arange(3.0), attributes={"_ARRAY_DIMENSIONS": ["n"]})
    assert_array_equal(Dataset(tmp_path / "a.zarr")["n"], [0, 1, 2])


def test_zeros_that_xarray_may_have_meant_as_missing_are_refused(tmp_path):
    path = tmp_path / "a.zarr"
    data = xr.Dataset({"v": ("n", [1, NAN]), "count": ("n", [0, 1])})
    data.to_zarr(path, zarr_format=2, encoding={"v": {"_FillValue": 0}})
    assert_array_equal(Dataset(path)["count"], [0, 1])
    with pytest.raises(eb.InputError, match="whether its zeros are missing"):
        Dataset(path)["v"]
    zarr.open_array(path / "v").attrs["missing_value"] = 0
    assert_array_equal(Dataset(path)["v"], [1, NAN])


def test_packed_zeros_are_refused_in_a_store_that_is_not_consolidated(tmp_path):
    packing = {"v": {"_FillValue": 0, "dtype": "u2", "scale_factor": 0.5}}
    data = xr.Dataset({"v": ("n", [1, NAN])})
    data.to_zarr(tmp_path / "a.zarr", zarr_format=2, consolidated=False, encoding=packing)
    with pytest.raises(eb.InputError, match="whether its zeros are missing"):
        Dataset(tmp_path / "a.zarr")["v"]


@pytest.mark.parametrize("format", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize("records", [None, 3])
def test_a_classic_file_that_was_cut_anywhere_is_refused(tmp_path, format, records):
    path = tmp_path / "a.nc"
    with netCDF4.Dataset(path, "w", format=f"NETCDF3_{format}") as file:
        file.createDimension("n", records)
        file.createVariable("one", "f8")[...] = 1
        for name in "vw":
            file.createVariable(name, "i4", "n")[:] = [1, 2, 0]
    assert_array_equal(Dataset(path)["w"], [1, 2, 0])
    whole = path.read_bytes()
    for length in range(len(whole)):
        path.write_bytes(whole[:length])
        # With its header whole, the message must name the cause.
        cause = ": it is shorter" if length >= len(whole) - 32 else ""
        with pytest.raises(eb.InputError, match=rf"a\.nc cannot be read{cause}"):
            Dataset(path)


def test_a_large_classic_file_that_lacks_one_byte_is_refused(tmp_path):
    path, data = tmp_path / "a.nc", xr.Dataset({"v": ("n", np.ones(2**21))})
    data.to_netcdf(path, format="NETCDF3_64BIT_DATA", engine="netcdf4")
    assert Dataset(path)["v"].all()
    os.truncate(path, path.stat().st_size - 1)
    with pytest.raises(eb.InputError, match=r"a\.nc cannot be read: it is shorter"):
        Dataset(path)


def test_a_file_can_be_mended_while_its_error_is_still_held(tmp_path):
    def model(comm, inputs):
        assert np.asarray(inputs["v"]) > 0

    with pytest.raises(AssertionError) as held:
        eb.trace(model, write(tmp_path / "a.nc", [-1], "f8"))
    assert eb.trace(model, write(tmp_path / "a.nc", [1], "f8")).shaped_by == ["v"]
    assert held.traceback


def test_an_output_may_have_the_name_of_a_coordinate(forward, tmp_path):
    def model(comm, inputs):
        eb.record("copy", inputs["map"])
        eb.record("x", 7.0)

    inputs = xr.Dataset({"map": (("y", "x"), np.eye(2, 3))}, {"y": [2, 1], "x": [1, 2, 3]})
    forward(model, inputs, interpret=True).save(tmp_path / "a.nc")
    saved = xr.load_dataset(tmp_path / "a.nc")
    assert saved["x"] == 7
    assert_array_equal(saved["copy"], inputs["map"])


@pytest.mark.parametrize("dtype", ["i8", "u8"])
def test_wide_integers_with_a_fill_value(tmp_path, dtype):
    fill = np.iinfo(dtype).max - 1
    for marks in {"fill": fill}, {"missing_value": np.array(fill, dtype)}:
        assert_array_equal(
            Dataset(write(tmp_path / "a.nc", [7, fill], dtype, **marks))["v"], [7, NAN]
        )
        with pytest.raises(eb.InputError, match=r"beyond 2\*\*53"):
            Dataset(write(tmp_path / "a.nc", [2**53 + 1, fill], dtype, **marks))["v"]


def test_an_unsigned_value_that_may_never_have_been_written_is_refused(tmp_path):
    with pytest.raises(eb.InputError, match="`missing_value` of -32767"):
        Dataset(write(tmp_path / "a.nc", [11, None], "i2", **UNSIGNED))["v"]
    path = write(tmp_path / "a.nc", [11, None], "i2", **UNSIGNED, missing_value=np.int16(-32767))
    assert_array_equal(Dataset(path)["v"], [11, NAN])


@pytest.mark.filterwarnings("ignore:Consolidated")
def test_a_fill_value_of_zarr_3_may_be_a_value(tmp_path):
    data = xr.Dataset({"mask": ("n", np.int8([0, 1])), "layers": ("n", [4, 20])})
    fills = {"mask": {"fill_value": 1}, "layers": {"fill_value": 20}}
    data.to_zarr(tmp_path / "a.zarr", zarr_format=3, encoding=fills)
    assert_array_equal(Dataset(tmp_path / "a.zarr")["mask"], [0, 1])
    with pytest.raises(eb.InputError, match="its fill value is 20"):
        Dataset(tmp_path / "a.zarr")["layers"]


@pytest.mark.parametrize(
    ("values", "others"),
    [
        ([34, NAN, 36], {}),
        ([-1, NAN, 1], {"w": ("n", np.ones(3))}),
        ([-1, NAN, 1], {}),
    ],
)
def test_gaps_marked_by_zero_in_a_store_that_is_not_consolidated(tmp_path, values, others):
    how = {"zarr_format": 2, "consolidated": False, "encoding": {"v": {"_FillValue": 0}}}
    xr.Dataset({"v": ("n", values), **others}).to_zarr(tmp_path / "a.zarr", **how)
    with pytest.raises(eb.InputError, match="whether its zeros are missing"):
        Dataset(tmp_path / "a.zarr")["v"]


@pytest.mark.parametrize(
    "text", ["0 to 11000", "[0., 1.1e4]", "0-11000", "-0.f, 11000.f", "0 11000"]
)
def test_a_valid_range_in_words(tmp_path, text):
    path = write(tmp_path / "a.nc", [-1, 4, 12000], "i2", valid_range=text)
    assert_array_equal(eb.open(path, valid_range="apply")["v"], [NAN, 4, NAN])
    with pytest.raises(eb.InputError, match="is the text"):
        Dataset(write(path, [4], "i2", valid_range=text, **PACKED))["v"]


def test_attributes_in_single_precision_beside_doubles(tmp_path):
    single = {"missing_value": np.float32(999.9), "valid_min": np.float32(0.1)}
    path = write(tmp_path / "v.nc", [0.1, 999.9, 0.09], "f8", **single)
    assert_array_equal(eb.open(path, valid_range="apply")["v"], [0.1, NAN, NAN])


def test_masked_records_in_a_list_keep_their_masks():
    records = [[np.ma.masked_values([1.0, -9999.0], -9999.0)], [np.ones(2)]]
    assert_array_equal(Dataset({"v": records})["v"], [[[1, NAN]], [[1, 1]]])


def test_threads_may_read_netcdf_files(tmp_path):
    for n in range(8):
        write(tmp_path / f"{n}.nc", [n] * 50, "f8")
    script = """
from concurrent.futures import ThreadPoolExecutor
from ebbtide.files import Dataset
from ebbtide.gauges import command
found = ThreadPoolExecutor(4).map(lambda n: Dataset(f"{n % 8}.nc")["v"][0], range(400))
assert list(found) == [n % 8 for n in range(400)]
"""
    subprocess.run([sys.executable, "-c", script], cwd=tmp_path, check=True)


@pytest.mark.parametrize("out", ["b.nc", "b.zarr"])
@pytest.mark.parametrize("packing", [{}, {"dtype": "u2", "scale_factor": 0.5}])
def test_an_unclear_fill_is_still_refused_after_gauges_are_added(tmp_path, out, packing):
    data = xr.Dataset({"mask": (("y", "x"), np.ones((2, 2))), "v": ("n", [1, NAN])})
    data.to_zarr(tmp_path / "a.zarr", zarr_format=2, encoding={"v": {"_FillValue": 0} | packing})
    table = pd.DataFrame({"y": [0], "x": 0, "time (s)": 60, "eta": 0.1})
    command.run(tmp_path / "a.zarr", [table], tmp_path / out, [], datum=None)
    with pytest.raises(eb.InputError, match="whether its zeros are missing"):
        Dataset(tmp_path / out)["v"]
    if out == "b.zarr":
        zarr.open_array(tmp_path / out / "v").attrs["missing_value"] = 0
        assert_array_equal(Dataset(tmp_path / out)["v"], [1, NAN])


def contents(store):
    """Its files, with the metadata parsed."""
    files = {str(x.relative_to(store)): x.read_bytes() for x in store.rglob("*") if x.is_file()}
    return {name: json.loads(x) if ".z" in name else x for name, x in files.items()}


def test_zarr_2_stores_a_gap_and_a_zero_alike(tmp_path):
    """So no reader can tell them apart: see journal/zeros-in-zarr-2.md."""
    how = {"zarr_format": 2, "consolidated": False, "encoding": {"v": {"_FillValue": 0}}}
    xr.Dataset({"v": ("n", [-1, NAN, 1])}).to_zarr(tmp_path / "gap.zarr", **how)
    group = zarr.open_group(tmp_path / "zero.zarr", mode="w", zarr_format=2)
    group.create_array("v", data=np.array([-1.0, 0, 1]), attributes={"_ARRAY_DIMENSIONS": ["n"]})
    assert contents(tmp_path / "gap.zarr") == contents(tmp_path / "zero.zarr")


def test_zarr_2_stores_a_chunk_of_zeros_as_a_lost_one(tmp_path):
    for name, values in {"zeros": [0, 0, 1, 2], "lost": [7, 8, 1, 2]}.items():
        how = {"zarr_format": 2, "encoding": {"v": {"chunks": (2,)}}}
        xr.Dataset({"v": ("n", values)}).to_zarr(tmp_path / f"{name}.zarr", **how)
    (tmp_path / "lost.zarr/v/0").unlink()
    assert contents(tmp_path / "zeros.zarr") == contents(tmp_path / "lost.zarr")
    assert_array_equal(Dataset(tmp_path / "zeros.zarr")["v"], [0, 0, 1, 2])


def test_a_file_with_only_groups_is_refused_with_their_names(tmp_path):
    data = xr.Dataset({"v": ("n", [1.0])})
    data.to_netcdf(tmp_path / "a.nc", group="ocean")
    data.to_zarr(tmp_path / "a.zarr", group="ocean", zarr_format=2)
    for name in "a.nc", "a.zarr":
        with pytest.raises(eb.InputError, match="in the groups `ocean`"):
            Dataset(tmp_path / name)


@pytest.mark.parametrize("marks", [{"fill": -32767}, {"missing_value": np.int16(-32767)}, {}])
def test_a_value_next_to_a_fill_is_kept_in_single_precision(tmp_path, marks):
    packing = {"scale_factor": np.float32(1e-4), "add_offset": np.float32(1e5)}
    path = write(tmp_path / "a.nc", [-32767, -32766, 0], "i2", **packing, **marks)
    for source in [path, xr.load_dataset(path)][: 1 + bool(marks)]:
        assert np.isnan(Dataset(source)["v"]).tolist() == [True, False, False]


def test_an_array_of_zarrs_own_is_refused_if_it_must_be_decoded(tmp_path):
    array = zarr.open_group(tmp_path / "a.zarr", mode="w").create_array("v", data=np.int16([1, 2]))
    assert_array_equal(Dataset({"v": array})["v"], [1, 2])
    array.attrs["scale_factor"] = 0.5
    with pytest.raises(eb.InputError, match="`scale_factor`"):
        Dataset({"v": array})["v"]


def test_a_list_of_variables_of_netcdf4_keeps_their_masks(tmp_path):
    with netCDF4.Dataset(write(tmp_path / "v.nc", [1, 7], "f8", missing_value=7.0)) as file:
        assert_array_equal(Dataset({"v": [file["v"], file["v"]]})["v"], 2 * [[1, NAN]])


@pytest.mark.parametrize("form", [2, 3])
def test_an_array_of_zarrs_own_is_refused_if_it_holds_its_mark(tmp_path, form):
    how = {"data": np.array([1.0, 2]), "fill_value": -9999.0, "zarr_format": form}
    array = zarr.create_array(tmp_path / "a.zarr", **how)
    assert_array_equal(Dataset({"v": array})["v"], [1, 2])
    array[0] = -9999
    with pytest.raises(eb.InputError, match="`fill_value`"):
        Dataset({"v": array})["v"]


@pytest.mark.parametrize(
    ("setting", "attributes"), [("set_auto_mask", {"fill": 7}), ("set_auto_scale", PACKED)]
)
def test_a_variable_of_netcdf4_is_refused_if_its_decoding_is_off(tmp_path, setting, attributes):
    with netCDF4.Dataset(write(tmp_path / "v.nc", [1, 7], "i2", **attributes)) as file:
        getattr(file, setting)(False)
        with pytest.raises(eb.InputError, match="does not apply"):
            Dataset(file.variables)["v"]
    with netCDF4.Dataset(write(tmp_path / "w.nc", [1, NAN], "f8", fill=NAN)) as file:
        getattr(file, setting)(False)
        assert_array_equal(Dataset(file.variables)["v"], [1, NAN])


def test_zarrs_array_of_ones_holds_values():
    assert_array_equal(Dataset({"v": zarr.ones(2, zarr_format=2)})["v"], [1, 1])
