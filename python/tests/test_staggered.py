"""A grid's faces are flipped with its cells, or the inputs are refused."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

LAT, LON = np.array([3.0, 2, 1]), np.array([0.0, 1])


def north_first(dim, faces=LAT + 0.5, coordinate=None):
    """Every value is its own latitude."""
    maps = {"h": (("lat", "lon"), LAT[:, None] + 0 * LON), "dy": (dim, faces)}
    maps["v"] = ("lon", dim), faces + 0 * LON[:, None]
    own = {} if coordinate is None else {dim: coordinate}
    return xr.Dataset(maps, {"lat": LAT, "lon": LON} | own)


@pytest.mark.parametrize("faces", [LAT + 0.5, LAT[1:] + 0.5, np.arange(3.5, 0, -1)])
@pytest.mark.parametrize("dim", ["lat_v", "latv", "slat", "yq", "Yp1", "y_v", "faces"])
def test_faces_rise_with_their_cells(dim, faces):
    given = [faces] if dim == "faces" else [faces, None]
    for coordinate in given:
        inputs = Dataset(north_first(dim, faces, coordinate))
        assert_array_equal(inputs["v"], faces[::-1, None] + 0 * LON)
        assert_array_equal(inputs["dy"], faces[::-1])
        assert_array_equal(inputs.labelled("v", inputs["v"]), inputs.source["v"])


def test_faces_that_only_a_profile_has():
    assert_array_equal(Dataset(north_first("lat_v").drop_vars("v"))["dy"], [1.5, 2.5, 3.5])


def test_faces_that_already_rise_stay():
    faces = LAT[::-1] + 0.5
    assert_array_equal(Dataset(north_first("lat_v", faces, faces))["dy"], faces)


def test_faces_across_the_meridian():
    maps = {"h": (("lat", "lon"), np.ones((3, 2))), "u": (("lat", "lon_u"), [[2, 1]] * 3)}
    inputs = xr.Dataset(maps, {"lat": LAT, "lon": [0, 359], "lon_u": [0.5, 359.5]})
    assert_array_equal(Dataset(inputs)["u"], [[1, 2]] * 3)


@pytest.mark.parametrize("dim", ["depth", "z"])
def test_a_section_of_the_same_size_is_no_twin(dim):
    assert_array_equal(Dataset(north_first(dim, coordinate=LAT + 0.5))["dy"], LAT + 0.5)


@pytest.mark.parametrize(("dim", "coordinate"), [("faces", None), ("faces", LAT), ("j", [0, 1, 2])])
def test_an_axis_that_may_be_a_twin_is_refused(dim, coordinate):
    with pytest.raises(eb.InputError, match=f"whether the axis `{dim}` goes with it"):
        Dataset(north_first(dim, coordinate=coordinate))["v"]
