"""Smoothing follows the model's grid, and error bars heed the bounds."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import ebbtide as eb


@pytest.fixture
def run(cluster, tmp_path):
    return {
        "cluster": cluster,
        "progress": False,
        "interpret": True,
        "wrt": "k",
        "logbook": tmp_path,
    }


@pytest.mark.parametrize(
    ("shape", "has_land"), [((5, 12), False), ((5, 12), True), ((45, 97), False)]
)
def test_a_periodic_field_has_no_seam(run, shape, has_land):
    def fitted(shift):
        def channel(comm, inputs):
            grid = eb.Grid(comm, shape, periodic=(False, True), wet=inputs["wet"])
            eb.add_residuals(10 * (grid.sample(grid.read(inputs["k"]), [2], [shift]) - 1))

        wet = np.ones(shape)
        wet[1:3, (4 + shift) % shape[1]] = not has_land
        best = eb.calibrate(
            channel, {"k": np.zeros(shape), "wet": wet}, prior_sigma=1, smoothing=2, **run
        )
        return np.roll(best.fields["k"], -shift, axis=1)

    at_the_seam = fitted(0)
    assert_allclose(at_the_seam, fitted(5), atol=1e-6 if shape[1] < 20 else 2e-3)
    assert at_the_seam[2, -1] > 0.7 and at_the_seam[-1, 0] < 0.9


def test_a_field_on_a_mesh_is_not_smoothed_by_its_numbers(run):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 4, np.array([[0, 2, 3], [1, 2, 3]]))
        eb.add_residuals(mesh.read(inputs["k"]) - 1)

    with pytest.raises(eb.InputError, match="`k` lies on a mesh"):
        eb.calibrate(model, {"k": np.zeros(4)}, smoothing=1, **run)
    assert eb.calibrate(model, {"k": np.zeros((3, 4))}, smoothing=(1, 0), **run).misfit < 1e-6


def test_error_bars_are_refused_where_a_bound_would_narrow_them(run):
    def model(comm, inputs):
        eb.add_residuals(inputs["k"][...] - np.array([1.0, 5]))

    near, far = (eb.calibrate(model, {"k": np.ones(2)}, bounds=(x, None), **run) for x in (0, -1.6))
    with pytest.raises(eb.InputError, match=r"1 of the values of `k` .* `ignore_bounds=True`"):
        near.posterior()
    for bars in near.posterior(ignore_bounds=True), far.posterior():
        assert_allclose(bars.std["k"], 1)
    assert far.posterior().sample(2000, seed=0)["k"].min() == -1.6


@pytest.mark.parametrize("shape", [(4, 11), (3, 12), (12,)])
def test_smoothing_stops_at_land_on_faces_and_along_an_edge(run, shape):
    mask, weight = np.ones((4, 12)), np.zeros((4, 12))
    mask[:, 5], weight[0, 3] = 0, 10

    def basins(comm, inputs):
        grid = eb.Grid(comm, mask.shape, wet=inputs["mask"])
        south, k = grid.edge("south"), inputs["k"]
        field = grid.read(k) if shape[1:] else south.set(eb.zeros(grid.tile_shape), south.read(k))
        eb.add_residuals(grid.read(inputs["weight"]) * (field - 1))

    inputs = {"mask": mask, "weight": weight, "k": np.zeros(shape)}
    k = eb.calibrate(basins, inputs, prior_sigma=1, smoothing=3, **run).fields["k"]
    assert k[..., :4].min() > 0.1 and not k[..., 5:].any()


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="the posterior is a whole Gaussian")
def test_a_value_on_its_bound_has_the_bar_of_half_a_gaussian(run):
    best = eb.calibrate(lambda _, x: eb.add_residuals(x["k"]), {"k": 0.0}, bounds=(0, None), **run)
    assert_allclose(best.posterior().std["k"], np.sqrt(1 - 2 / np.pi), rtol=0.05)
