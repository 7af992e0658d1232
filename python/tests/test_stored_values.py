"""However a file stores its numbers, a model sees their values, and NaN where there are none."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

NAN = np.nan


def write(path, values, dtype, format="NETCDF4", **attributes):
    """Stores the values as they are. `None` is never written."""
    with netCDF4.Dataset(path, "w", format=format) as file:
        file.createDimension("n", len(values))
        variable = file.createVariable("v", dtype, "n", fill_value=attributes.pop("fill", None))
        variable.setncatts(attributes)
        variable.set_auto_maskandscale(False)
        for i, value in enumerate(values):
            if value is not None:
                variable[i] = value
    return path


PACKED = {"scale_factor": 0.5, "add_offset": 10.0}


@pytest.mark.parametrize(
    ("stored", "dtype", "attributes", "expected"),
    [
        ([-4, 7, -99], "i2", PACKED | {"fill": -99}, [8, 13.5, NAN]),
        ([-4, 7, 8], "i2", PACKED | {"valid_range": np.int16([-4, 7])}, [8, 13.5, NAN]),
        ([-4, 7, 8], "i2", PACKED | {"valid_max": 13.5}, [8, 13.5, NAN]),
        ([-4, 7, None], "i2", PACKED, [8, 13.5, NAN]),
        ([4, 0, 428], "f8", {"fill": 0}, [4, NAN, 428]),
        ([1, -999, 1e20], "f4", {"missing_value": np.float32(1e20), "valid_min": 0}, [1, NAN, NAN]),
        ([1, None, 3], "f4", {}, [1, NAN, 3]),
        ([1, None, -43], "i2", {}, [1, NAN, -43]),
        ([6, 12, 36], "i4", {"units": "hours since 2024-01-01"}, [6, 12, 36]),
    ],
)
def test_values_from_a_file_or_however_xarray_opened_it(
    tmp_path, stored, dtype, attributes, expected
):
    path = write(tmp_path / "a.nc", stored, dtype, **attributes)
    for source in (path, xr.load_dataset(path), xr.load_dataset(path, decode_cf=False)):
        assert_array_equal(Dataset(source)["v"], expected)


def test_a_classic_file_that_was_cut_short_is_refused(tmp_path):
    path = write(tmp_path / "a.nc", range(100), "i2", "NETCDF3_CLASSIC")
    assert_array_equal(Dataset(path)["v"], range(100))
    path.write_bytes(path.read_bytes()[:-8])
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
