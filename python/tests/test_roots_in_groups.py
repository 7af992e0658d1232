"""A root of zero that passes as it is written also passes on tiles large enough to group steps."""

import numpy as np
import pytest

import ebbtide as eb


def column(x, depth):
    return depth * (2 + np.sin(x))


FLUXES = {
    "fixed root": lambda x, depth, root: np.where(depth > 0, x / np.sqrt(depth), 0),
    "root before the loop": lambda x, depth, root: np.where(depth > 0, x / root, 0),
    "moving mask": lambda x, depth, root: np.where(x * depth > 0, x * np.sqrt(depth), 0),
    "fixed power": lambda x, depth, root: x * depth * root,
    "moving square": lambda x, depth, root: np.sqrt(column(x, depth)) ** 2,
    "moving power": lambda x, depth, root: (h := column(x, depth)) * np.sqrt(h),
    "weir": lambda x, depth, root: 0.1 * (h := column(x, depth)) * np.sqrt(2 * 9.8 * h),
}


@pytest.mark.parametrize("is_observed", [False, True])
@pytest.mark.parametrize("flux", FLUXES)
def test_large_tiles_give_the_gradient_of_single_steps(gradient, flux, is_observed):
    depth = np.ones((128, 128))
    depth[60:70, 60:70] = 0

    def slopes(exchange_every):
        def model(comm, inputs):
            grid = eb.Grid(comm, depth.shape, halo=1, exchange_every=exchange_every)
            own = grid.read(inputs["depth"])
            root = np.sqrt(own)

            def step(x, n):
                padded = grid.exchange(x)
                x = (grid.at(padded, x=1) + grid.at(padded, y=-1)) / 4
                if not is_observed:
                    return FLUXES[flux](x, own, root)
                eb.add_misfit(FLUXES[flux](x, own, root))
                return x

            eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), 8) ** 2)

        inputs = {"depth": depth, "start": depth + 1}
        options = {"ranks": 2, "plain_ranks": True, "interpret": True}
        return gradient(model, inputs, wrt=list(inputs), **options).gradient["depth"]

    wanted = slopes(1)
    for exchange_every in (None, 3):
        np.testing.assert_allclose(slopes(exchange_every), wanted, rtol=1e-11, atol=1e-14)


def test_a_slice_discards_the_cells_of_a_root_that_it_leaves_out(gradient):
    def model(comm, inputs):
        eb.add_misfit(np.sqrt(inputs["h"][...])[1::2])

    result = gradient(model, {"h": np.array([0.0, 4, 0, 1])}, wrt="h")
    np.testing.assert_array_equal(result.gradient["h"], [0, 0.25, 0, 0.5])
    with pytest.raises(eb.RunError, match="not finite"):
        gradient(model, {"h": np.array([1.0, 0, 1, 1])}, wrt="h")


def test_a_power_of_a_product_is_level_where_either_factor_is_zero(gradient):
    def model(comm, inputs):
        h = inputs["a"][...] * inputs["b"][...]
        eb.add_misfit(h * np.sqrt(h))

    inputs = {"a": np.array([0.0, 1, 1]), "b": np.array([1.0, 0, 1])}
    for slopes in gradient(model, inputs, wrt=["a", "b"]).gradient.values():
        np.testing.assert_array_equal(slopes, [0, 0, 1.5])
