"""A Hessian's product at an exact tie, with a solver or the state between it and the parameters."""

import numpy as np
import pytest

import ebbtide as eb

WAY, SEEN = np.random.default_rng(0).normal(size=(2, 6))
EYE = np.eye(6)


def laplacian(x):
    return 2 * x - np.roll(x, 1, 0) - np.roll(x, -1, 0)


@pytest.fixture
def hvp(cluster):
    def product(model, at=0.0):
        options = {"wrt": "u", "cluster": cluster, "interpret": True, "progress": False}
        with eb.linearize(model, {"u": np.full(6, at)}, **options) as linear:
            return linear.hvp({"u": WAY})["u"]

    return product


@pytest.mark.parametrize("is_inside", [False, True])
def test_a_tie_may_lie_in_the_update_of_a_fixed_point(hvp, is_inside):
    def model(comm, inputs):
        u = inputs["u"][...]
        size = abs(u)
        x = eb.fixed_point(comm, lambda x: (abs(u) if is_inside else size) + x / 2, eb.zeros(6))
        eb.add_misfit(x**2)

    np.testing.assert_allclose(hvp(model), 8 * WAY, rtol=1e-6)


def test_a_tie_may_lie_in_the_solution_of_a_fixed_point(hvp):
    def model(comm, inputs):
        u = inputs["u"][...]
        eb.add_misfit(eb.fixed_point(comm, lambda x: u + abs(x) / 2, eb.zeros(6)) ** 2)

    np.testing.assert_allclose(hvp(model), 2 * WAY * np.where(WAY > 0, 2, 2 / 3) ** 2, rtol=1e-6)


@pytest.mark.parametrize("is_carried", [False, True])
def test_a_tie_of_tangents_has_the_same_convention_behind_the_state(hvp, is_carried):
    def model(comm, inputs):
        u = inputs["u"][...]
        x = eb.time_loop(lambda x, n: u * u, 0 * u, 1) if is_carried else u * u
        eb.add_misfit(SEEN * np.maximum(laplacian(x), 0))

    np.testing.assert_allclose(hvp(model), WAY * laplacian(SEEN))


@pytest.mark.parametrize("wind", [1e-3, 0.0])
def test_a_rigid_lid_has_its_curvature_in_a_calm(hvp, wind):
    def model(comm, inputs):
        u = inputs["u"][...]
        stress = u * abs(u)
        p = eb.conjugate_gradient(comm, laplacian, stress - np.roll(stress, 1), singular=True)
        eb.add_misfit(SEEN * p)

    slope = (np.linalg.pinv(laplacian(EYE)) @ (EYE - np.roll(EYE, 1, 0))).T @ SEEN
    expected = 2 * (WAY if wind else abs(WAY)) * slope
    np.testing.assert_allclose(hvp(model, wind), expected, rtol=1e-8)
