"""A tide enters a shelf sea. How do its level and heat depend on what lies beyond the open edge?

The model is laid out as regional ocean models are: layers that follow the bed, a free surface that
takes many sub-steps in each step, a Coriolis parameter for each row, and a `u` that is stored one
column short. The west edge is open, with Flather's condition, and the south edge lets heat out.

    python examples/shelf.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

GRAVITY, DX, DT, SUB_STEPS = 9.81, 2e3, 300.0, 12
EXPANSION = 2e-4  # 1/K
DRAG, MIXING, NUDGING = 0.02, 0.05, 0.2  # Each is a share of a difference, for one step.


def shelf(comm, inputs):
    eb.default_wrt("tide", "outside", "u", "heat")
    grid = eb.Grid(comm, inputs["depth"].shape)
    (ny, nx), layers = grid.shape, inputs["heat"].shape[0]
    west, south = grid.edge("west"), grid.edge("south")
    y, x = grid.indices()
    depth = grid.read(inputs["depth"])
    turning = DT * inputs["coriolis"][grid.tile[0], None]

    def ahead(padded):
        """The differences across each cell's east and north faces. Walls have none."""
        here = grid.interior(padded)
        east = np.where(x < nx - 1, grid.at(padded, x=1) - here, 0.0)
        return east / DX, np.where(y < ny - 1, grid.at(padded, y=1) - here, 0.0) / DX

    def step(state, n):
        level, u, v, heat = state
        weight = np.cumsum(heat[::-1], axis=0)[::-1] * (depth / layers)  # Layer 0 is on the bed.
        push_x, push_y = ahead(grid.exchange(GRAVITY * EXPANSION * weight))
        u = np.where(x < nx - 1, (1 - DRAG) * u + turning * v + DT * push_x, 0.0)
        v = np.where(y < ny - 1, (1 - DRAG) * v - turning * u + DT * push_y, 0.0)
        tide = west.read(inputs["tide"], n)

        def sub_step(fast, turn):
            level, mean_u, mean_v = fast
            east, north = grid.exchange(depth * mean_u, depth * mean_v)
            outflow = grid.interior(east + north) - grid.at(east, x=-1) - grid.at(north, y=-1)
            level = west.set(level - DT / SUB_STEPS / DX * outflow, tide)
            padded = grid.exchange(level)
            slope_x, slope_y = ahead(padded)
            mean_u = mean_u - DT / SUB_STEPS * GRAVITY * slope_x
            flather = np.sqrt(GRAVITY / west.take(depth)) * (tide - west.take(padded, inward=1))
            return level, west.set(mean_u, flather), mean_v - DT / SUB_STEPS * GRAVITY * slope_y

        means = u.mean(axis=0), v.mean(axis=0)
        level, mean_u, mean_v = eb.for_loop(sub_step, (level, *means), SUB_STEPS)
        u, v = u + (mean_u - means[0]), v + (mean_v - means[1])

        slopes = ahead(grid.exchange(heat))
        behind = grid.exchange(*slopes)
        along = u * np.where(u > 0, grid.at(behind[0], x=-1), slopes[0])
        across = v * np.where(v > 0, grid.at(behind[1], y=-1), slopes[1])
        heat = heat - DT * (along + across) + MIXING * (heat.mean(axis=0) - heat)
        inner = west.take(heat, inward=1)
        heat = west.set(heat, inner + NUDGING * (west.read(inputs["outside"]) - inner))
        return level, u, v, south.set(heat, south.take(heat, inward=1))

    u, heat = grid.read(inputs["u"]), grid.read(inputs["heat"])
    start = np.zeros_like(u)[0], u, np.zeros_like(u), heat
    level, _, _, heat = eb.time_loop(step, start, steps=len(inputs["tide"]))
    eb.add_misfit(0.5 * grid.read(inputs["watched"]) * (level**2 + heat[-1] ** 2))
    grid.record("surface", heat[-1])


def make_inputs(size=48, layers=12, steps=120):
    """A shelf that shoals to the east, and is watched on its inner part."""
    y, x = np.meshgrid(np.linspace(-1, 1, size), np.linspace(0, 1, 2 * size), indexing="ij")
    height = np.linspace(0, 1, layers)[:, None, None]
    hours = DT / 3600 * np.arange(steps)[:, None]
    return {
        "depth": 60 - 45 * x + 5 * np.sin(4 * y),
        "coriolis": 1e-4 + 2e-6 * y[:, 0],
        "tide": 0.6 * np.sin(2 * np.pi * hours / 12.42 + 0.3 * y[:, 0] + 0.1),
        "outside": 2 * height[:, 0] * np.exp(-8 * y[:, 0] ** 2),  # K above the shelf's mean
        "u": 0.1 * height * np.cos(1.5 * y[:, 1:]),
        "heat": 0.5 * height * np.sin(5 * x + 2 * y),
        "watched": np.exp(-((x - 0.25) ** 2) / 0.02 - y**2 / 0.2),
    }


def draw(figure, inputs, result):
    panels = figure.subplot_mosaic([["surface", "heat"], ["tide", "outside"]])
    surface = result.outputs["surface"].values
    figure.colorbar(panels["surface"].imshow(surface, origin="lower", cmap="inferno"))
    panels["surface"].set_title("Surface temperature (K above the mean)")
    show_gradient(panels["heat"], result.gradient["heat"].values[-1], "Gradient for its start")
    show_gradient(panels["tide"], result.gradient["tide"].values.T, "Gradient for the tide")
    panels["tide"].set(xlabel="step", ylabel="row")
    outside = result.gradient["outside"].values
    show_gradient(panels["outside"], outside, "Gradient for the heat outside")
    panels["outside"].set(xlabel="row", ylabel="layer")


if __name__ == "__main__":
    run_and_draw(shelf, make_inputs(), draw, ranks=4)
