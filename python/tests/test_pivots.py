"""A tridiagonal solve is right, or fails by name."""

import numpy as np
import pytest

import ebbtide as eb

FORCE = np.sin(np.arange(20.0)) + 0.3
STANDING = 2 - 2**0.5  # The third leading minor is zero there.


def wave(comm, inputs):
    """The misfit sees only cells that lie past the small pivot."""
    force = inputs["force"][...][:, None, None] * eb.ones((2, 9))
    eb.add_misfit(eb.tridiagonal(1.0, inputs["k2"] - 2, 1.0, force)[10:] ** 2 / 18)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("k2", [-0.5, 0.3, *(STANDING + 10.0 ** -np.arange(2, 7))])
def test_a_matrix_need_not_be_dominant(gradient, k2, interpret):
    matrix = (k2 - 2) * np.eye(20) + np.eye(20, k=1) + np.eye(20, k=-1)
    seen = np.linalg.solve(matrix, FORCE) * (np.arange(20) >= 10)
    inputs = {"k2": k2, "force": FORCE}
    found = gradient(wave, inputs, wrt="force", ranks=1, interpret=interpret)
    assert found.misfit == pytest.approx(seen @ seen, rel=1e-8)
    np.testing.assert_allclose(found.gradient["force"], 2 * np.linalg.solve(matrix, seen), 0, 1e-6)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("k2", [STANDING, STANDING + 1e-12, STANDING - 1e-9])
def test_one_that_needs_pivoting_fails(gradient, k2, interpret):
    with pytest.raises(eb.RunError, match=r"test_pivots\.py.*needs pivoting"):
        gradient(wave, {"k2": k2, "force": FORCE}, wrt="force", ranks=1, interpret=interpret)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="`where` masks any NaN")
def test_and_is_not_clipped_to_zero(gradient):
    def clipped(comm, inputs):
        level = eb.tridiagonal(1.0, STANDING - 2, 1.0, inputs["force"][...])
        eb.add_misfit(np.where(level > 0, level, 0))

    with pytest.raises(eb.RunError):
        gradient(clipped, {"force": FORCE}, wrt="force", ranks=1, interpret=True)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a large band hides the pivot")
def test_nor_passed_in_other_units(gradient):
    def scaled(comm, inputs):
        unit = np.where(np.arange(6) == 2, 1e9, 1.0)
        bands = np.roll(unit, 1), (0.585786437626905 - 2) * unit, np.roll(unit, -1)
        eb.add_misfit((eb.tridiagonal(*bands, inputs["force"][...]) * unit) ** 2)

    with pytest.raises(eb.RunError):
        gradient(scaled, {"force": FORCE[:6]}, wrt="force", ranks=1, interpret=True)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("is_of_contents", [False, True])
def test_a_layer_may_vanish(gradient, is_of_contents, interpret):
    """Concentrations scale the matrix's rows, and contents its columns."""
    thickness = np.array([1.0, 1e-9, 1.0])
    above, below = np.array([0, 1, 1]) / thickness, np.array([1, 1, 0]) / thickness
    bands = (np.roll(below, 1), np.roll(above, -1)) if is_of_contents else (above, below)
    weights = np.ones(3) if is_of_contents else thickness

    def mixing(comm, inputs):
        mixed = eb.tridiagonal(-bands[0], 1 + above + below, -bands[1], inputs["c"][...])
        eb.add_misfit(mixed * weights)

    found = gradient(mixing, {"c": np.ones(3)}, wrt="c", ranks=1, interpret=interpret)
    np.testing.assert_allclose(found.gradient["c"], weights, rtol=1e-9)
