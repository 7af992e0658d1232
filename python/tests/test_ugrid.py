"""Meshes as UGRID files store them."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb

FACES = np.array([[0, 1, 3, 2], [1, 4, 3, np.nan], [4, 5, 3, np.nan]])


def ugrid(path, start=0, transposed=False):
    topology = {"face_node_connectivity": "faces", "face_dimension": "face"}
    faces = xr.Variable(("face", "corner"), FACES + start, {"start_index": start})
    arrays = {"h": ("node", np.arange(6.0)), "mesh": ((), 0, topology)}
    data = xr.Dataset(arrays | {"faces": faces.T if transposed else faces})
    data.to_netcdf(path, encoding={"faces": {"dtype": "i4", "_FillValue": -999}})
    return path


@pytest.mark.parametrize(
    ("start", "transposed", "ranks"), [(0, False, 1), (1, False, 2), (1, True, 3)]
)
def test_mixed_faces(gradient, tmp_path, start, transposed, ranks):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 6, inputs["faces"])
        corners = mesh.at_corners(mesh.exchange(mesh.read(inputs["h"])), absent=0.0)
        spread = mesh.assemble(*[sum(corners)] * 4)
        mesh.record("spread", spread)
        mesh.record("sides", mesh.assemble(*[sum(mesh.has_corners()) * 1.0] * 4))
        eb.add_misfit(mesh.sum(spread))

    path = ugrid(tmp_path / "a.nc", start, transposed)
    result = gradient(model, path, wrt="h", ranks=ranks, interpret=True)
    assert_array_equal(result.outputs["spread"], [6, 14, 6, 26, 20, 12])
    for found in result.outputs["sides"], result.gradient["h"]:
        assert_array_equal(found, [4, 7, 4, 10, 6, 3])


def test_a_model_must_say_what_an_absent_corner_holds(tmp_path):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 6, inputs["faces"])
        mesh.at_corners(mesh.read_padded(inputs["h"]))

    with pytest.raises(eb.TraceError, match="fewer corners"):
        eb.trace(model, ugrid(tmp_path / "a.nc"))


@pytest.mark.parametrize("dims", [("face", "corner"), ("i", "j")])
def test_a_row_is_an_element_however_the_model_sees_the_table(dims):
    faces = np.array([[0, 1, 2], [1, 2, 3], [2, 3, 4], [0, 2, 4]])

    def model(comm, inputs):
        eb.axes_rise()
        mesh = eb.Mesh(comm, 5, inputs["faces"])
        assert (len(mesh.elements), len(mesh.has_corners())) == (4, 3)

    unused = ("time", *dims[::-1]), np.zeros((2, 3, 4))
    eb.trace(model, xr.Dataset({"faces": (dims, faces), "flux": unused}))
