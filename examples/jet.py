"""The wind drives a jet round a re-entrant channel. What sets its zonal mean and its sea level?

The model is laid out as global ocean models are: level layers on a grid that is periodic in x, a
Coriolis parameter and a wind for each row, limited advection, and a free surface that each step
solves for by conjugate gradients. The misfit has zonal means, and each step records its top speed.

    python examples/jet.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

GRAVITY, DX, DT, DEPTH = 9.81, 1e4, 300.0, 1000.0
EXPANSION, VISCOSITY, DRAG = 2e-4, 200.0, 2e-3  # 1/K, m²/s, m/s
RESTORING = DT / (10 * 86400)


def jet(comm, inputs):
    eb.default_wrt("heat", "wind", "mixing", "ridge")
    layers, ny, nx = inputs["heat"].shape
    grid = eb.Grid(comm, (ny, nx), halo=2, periodic=(False, True))
    at, rows, (y, _) = grid.at, grid.tile[0], grid.indices()
    turning, wind = inputs["coriolis"][rows, None], inputs["wind"][rows, None]
    mixing = grid.read(inputs["mixing"])

    # Layer 0 is at the top. u is on a cell's east face, and v on its north face.
    dz = (DEPTH - grid.read(inputs["ridge"])) / layers
    is_open = np.where(y < ny - 1, np.ones_like(dz), 0.0)
    thick, gates = grid.exchange(dz, is_open)
    dz_u = grid.average(thick, "centre", "east")
    dz_v = grid.average(thick, "centre", "north") * is_open
    stiffness = grid.exchange(*(GRAVITY * layers * (DT / DX) ** 2 * d for d in (dz_u, dz_v)))
    east, north = (grid.interior(s) for s in stiffness)
    west, south = at(stiffness[0], x=-1), at(stiffness[1], y=-1)
    diagonal = 1 + east + north + west + south

    def helmholtz(level):
        p = grid.exchange(level)
        around = east * at(p, x=1) + west * at(p, x=-1) + north * at(p, y=1) + south * at(p, y=-1)
        return diagonal * level - around

    def outflow(flux_x, flux_y):
        return (grid.interior(flux_x + flux_y) - at(flux_x, x=-1) - at(flux_y, y=-1)) / DX

    def mix(q, rate):
        """Implicit mixing between the layers."""
        c = np.pad(np.broadcast_to(DT * rate / dz**2, q[1:].shape), ((1, 1), (0, 0), (0, 0)))
        return eb.tridiagonal(-c[:-1], 1 + c[:-1] + c[1:], -c[1:], q)

    def carried(q, flow, dy, dx, gate=1.0):
        """The flux through a cell's far face, with a limited slope."""
        slope = (eb.shift(q, dy, dx) - q) * gate
        upwind = np.where(flow > 0, eb.shift(slope, -dy, -dx), eb.shift(slope, dy, dx))
        limited = np.where(slope * upwind > 0, slope * upwind / (slope + upwind + 1e-20), 0.0)
        return grid.interior(flow * np.where(flow > 0, q + limited, eb.shift(q, dy, dx) - limited))

    def tendency(q, u, v, w):
        """Advection and friction, for a component of the flow."""
        here = grid.interior(q)
        ahead = (at(q, y=1) - here) * is_open
        behind = (here - at(q, y=-1)) * at(gates, y=-1)
        friction = (at(q, x=1) - 2 * here + at(q, x=-1) + ahead - behind) / DX**2
        along = (u * (at(q, x=1) - at(q, x=-1)) + v * (ahead + behind)) / (2 * DX)
        rising = np.pad(0.5 * w * (here[:-1] - here[1:]) / dz, ((1, 1), (0, 0), (0, 0)))
        return VISCOSITY * friction - along - rising[:-1] - rising[1:]

    def step(state, n):
        level, u, v, heat, before = state
        pu, pv, ph = grid.exchange(u, v, heat)
        flux_x, flux_y = grid.exchange(dz_u * u, dz_v * v)
        spreading = outflow(flux_x, flux_y)
        w = -np.cumsum(spreading[::-1], axis=0)[::-1][1:]  # Upward, between the layers

        fluxes = grid.exchange(carried(ph, flux_x, 0, 1), carried(ph, flux_y, 1, 0, gates))
        lifted = np.pad(w * np.where(w > 0, heat[1:], heat[:-1]), ((1, 1), (0, 0), (0, 0)))
        gained = lifted[1:] - lifted[:-1] - outflow(*fluxes)
        heat = heat + DT * gained / dz
        heat = heat.at[0].add(RESTORING * (inputs["air"][rows, None] - heat[0]))
        heat = mix(heat, mixing + np.where(heat[:-1] < heat[1:], 0.1, 0.0))

        pressure = grid.exchange(-GRAVITY * EXPANSION * DEPTH / layers * np.cumsum(heat, axis=0))
        v_at_u, u_at_v = grid.average(pv, "north", "east"), grid.average(pu, "east", "north")
        rates = tendency(pu, u, v_at_u, w) + turning * v_at_u, tendency(pv, u_at_v, v, w)
        rates = rates[0], rates[1] - turning * u_at_v
        u = u + DT * (1.6 * rates[0] - 0.6 * before[0])
        v = v + DT * (1.6 * rates[1] - 0.6 * before[1])
        u = u - DT / DX * grid.difference(pressure, "centre", "east")
        v = v - DT / DX * grid.difference(pressure, "centre", "north")
        u = u.at[0].add(DT * wind / dz).at[-1].multiply(1 - DT * DRAG / dz)
        u, v = mix(u, 10 * mixing), mix(v, 10 * mixing) * is_open

        filled = level - DT * outflow(*grid.exchange(dz_u * u.sum(axis=0), dz_v * v.sum(axis=0)))
        level = eb.conjugate_gradient(
            comm, helmholtz, filled, guess=level, precondition=lambda r: r / diagonal
        )
        surface = grid.exchange(GRAVITY * DT / DX * level)
        u = u - grid.difference(surface, "centre", "east")
        v = v - grid.difference(surface, "centre", "north") * is_open
        eb.record("top_speed", grid.max(np.abs(u)))

        def compare():
            eb.add_misfit(0.5 * (grid.sum(u, -1) / nx - inputs["mean_flow"][:, rows]) ** 2)
            eb.add_misfit(0.5 * (level - grid.read(inputs["sea_level"])) ** 2)

        eb.when(n % 6 == 5, compare)
        return level, u, v, heat, rates

    heat = grid.read(inputs["heat"])
    rest = np.zeros_like(heat)
    start = rest[0], grid.read(inputs["u"]), rest, heat, (rest, rest)
    _, _, _, heat, _ = eb.time_loop(step, start, steps=int(inputs["steps"]))
    grid.record("surface", heat[0])


def make_inputs(size=48, layers=20, steps=60, length=2):
    """A front that meanders over a ridge."""
    rng = np.random.default_rng(0)
    x = np.linspace(0, 2 * np.pi, length * size, endpoint=False)
    z, y, x = np.meshgrid(np.linspace(0, 1, layers), np.linspace(-1, 1, size), x, indexing="ij")
    front = y - 0.2 * np.sin(3 * x)
    flow = 0.3 * np.exp(-2 * z) / np.cosh(3 * front) ** 2 + 0.01
    return {
        "heat": 4 + np.exp(-2 * z) * (8 - np.tanh(3 * front)) + rng.normal(0, 1e-3, x.shape),
        "u": flow,
        "ridge": 200 * np.exp(-4 * (x[0] - np.pi) ** 2),
        "mixing": np.full(x[0].shape, 1e-4),  # m²/s
        "coriolis": 1e-4 + 1e-5 * y[0, :, 0],
        "wind": 1e-4 * np.cos(0.5 * np.pi * y[0, :, 0]),  # m²/s²
        "air": 12 - 2 * y[0, :, 0],
        "mean_flow": 0.8 * flow.mean(axis=-1),
        "sea_level": -0.05 * np.tanh(3 * y[0]),
        "steps": steps,
    }


def draw(figure, inputs, result):
    panels = figure.subplot_mosaic([["surface", "heat"], ["speed", "ridge"]])
    surface = result.outputs["surface"].values
    figure.colorbar(panels["surface"].imshow(surface, origin="lower", cmap="inferno"))
    panels["surface"].set_title("Surface temperature (°C)")
    show_gradient(panels["heat"], result.gradient["heat"].values[0], "Gradient for its start")
    panels["speed"].plot(result.outputs["top_speed"].values)
    panels["speed"].set(title="Top speed (m/s)", xlabel="step")
    show_gradient(panels["ridge"], result.gradient["ridge"].values, "Gradient for the ridge")


if __name__ == "__main__":
    run_and_draw(jet, make_inputs(), draw, ranks=4)
