"""A flood runs down a dry valley. How do the peak depths depend on bed, roughness and inflow?

The flow is the local-inertial form of the shallow-water equations, with cells that wet and dry.
Each time step follows the deepest water anywhere, so the step itself has a derivative, and so has
the time at which the inflow is looked up.

    python examples/flood.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

GRAVITY, DX = 9.81, 10.0
COURANT = 0.5
DRY = 1e-3  # m: no water crosses a face that is shallower
SHALLOWEST = 0.1  # m: the time step is never longer than this depth allows


def flood(comm, inputs):
    eb.default_wrt("bed", "manning", "inflow")
    grid = eb.Grid(comm, inputs["bed"].shape, halo=2)
    bed, manning = grid.read_padded(inputs["bed"]), grid.read_padded(inputs["manning"])
    inside = grid.exchange(eb.ones(grid.tile_shape)) > 0
    spring = grid.read(inputs["spring"])

    def flow_through_faces(depth, flow, dt, y, x):
        """The new discharge through each cell's face in direction (y, x)."""
        level = bed + depth
        over_sill = np.maximum(level, eb.shift(level, y, x)) - np.maximum(bed, eb.shift(bed, y, x))
        wet = inside & eb.shift(inside, y, x) & (over_sill > DRY)
        h = np.where(wet, over_sill, 1.0)
        roughness = GRAVITY * (0.5 * (manning + eb.shift(manning, y, x))) ** 2
        pushed = flow - (dt * (GRAVITY / DX)) * h * (eb.shift(level, y, x) - level)
        flow = pushed / (1 + dt * roughness * np.abs(flow) / (h * h * np.cbrt(h)))
        # No face takes more than a fifth of a cell's water, so that no depth falls below zero.
        share = 0.2 * DX / dt
        flow = np.minimum(np.maximum(flow, -share * eb.shift(depth, y, x)), share * depth)
        return np.where(wet, flow, 0.0)

    def step(state, n):
        deepest = grid.max(state["depth"])
        dt = COURANT * DX / np.sqrt(GRAVITY * np.maximum(deepest, SHALLOWEST))
        depth, east, north = grid.exchange(state["depth"], state["east"], state["north"])
        east = flow_through_faces(depth, east, dt, 0, 1)
        north = flow_through_faces(depth, north, dt, 1, 0)
        outflow = east - eb.shift(east, 0, -1) + north - eb.shift(north, -1, 0)
        rise = dt * np.interp(state["time"], inputs["inflow_time"], inputs["inflow"])
        depth = grid.interior(depth - (dt / DX) * outflow) + rise * spring
        eb.record("dt", dt)
        return {
            "time": state["time"] + dt,
            "depth": depth,
            "east": grid.interior(east),
            "north": grid.interior(north),
            "peak": np.maximum(state["peak"], depth),
        }

    dry = eb.zeros(grid.tile_shape)
    start = {"time": 0.0, "depth": dry, "east": dry, "north": dry, "peak": dry}
    end = eb.time_loop(step, start, steps=int(inputs["steps"]))
    eb.add_misfit(0.5 * (end["peak"] - grid.read(inputs["flood_marks"])) ** 2)
    grid.record("peak", end["peak"])


def make_inputs(size=48, steps=300):
    """A winding valley, twice as long as wide, with a spring at its head."""
    rng = np.random.default_rng(0)
    y, x = np.meshgrid(np.linspace(-1, 1, size), np.linspace(0, 1, 2 * size), indexing="ij")
    off_river = y - 0.3 * np.sin(7 * x)
    bed = 2.5 * (1 - x) + 3 * off_river**2 + rng.normal(0, 0.01, x.shape)
    return {
        "bed": bed,
        "manning": 0.04 + 0.03 * np.abs(off_river),
        "spring": np.maximum(1 - (x / 0.08) ** 2 - (off_river / 0.2) ** 2, 0),
        "inflow_time": np.linspace(0, 600, 7),
        "inflow": np.array([0.01, 0.04, 0.06, 0.04, 0.02, 0.01, 0.0]),  # m/s at the spring's centre
        "flood_marks": np.maximum(0.5 * (1 - x) - 3 * off_river**2, 0),
        "steps": steps,
    }


def draw(figure, inputs, result):
    panels = figure.subplot_mosaic([["peak", "manning"], ["dt", "inflow"]], height_ratios=[2, 1])
    peak, dt = result.outputs["peak"].values, result.outputs["dt"].values
    panels["peak"].imshow(inputs["bed"], origin="lower", cmap="YlOrBr", alpha=0.5)
    water = panels["peak"].imshow(np.where(peak > DRY, peak, np.nan), origin="lower", cmap="Blues")
    figure.colorbar(water)
    panels["peak"].set_title("Peak depth (m)")
    show_gradient(panels["manning"], result.gradient["manning"], "Gradient for Manning's n")
    panels["dt"].plot(dt.cumsum(), dt)
    panels["dt"].set(title="Time step (s)", xlabel="time (s)")
    panels["inflow"].plot(inputs["inflow_time"], result.gradient["inflow"], "o-")
    panels["inflow"].set(title="Gradient for the inflow", xlabel="time (s)")


if __name__ == "__main__":
    run_and_draw(flood, make_inputs(), draw, ranks=6)
