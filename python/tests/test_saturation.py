"""A slope keeps its digits where its function has levelled off."""

import numpy as np
import pytest

import ebbtide as eb


@pytest.mark.parametrize("interpret", [True, False])
def test_the_slope_of_tanh(gradient, interpret):
    def model(comm, inputs):
        eb.add_misfit(np.tanh(inputs["x"][...]))

    x = np.array([-300, -25, -1e-9, 0, 0.5, 9, 19.5])
    found = gradient(model, {"x": x}, wrt="x", interpret=interpret).gradient["x"]
    np.testing.assert_allclose(found, np.cosh(x) ** -2, rtol=1e-14)
