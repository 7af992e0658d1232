"""Heat in a wind-driven channel that runs round the globe. Where do mixing and sunlight matter?

It is written as ocean codes usually are, with nothing done for Ebbtide's sake: arrays of
`[x, y, z, time]` with halos that are filled by hand, a time index that goes round, updates of
boxes, a 2 x 2 of slopes, and a loop over the layers. The compiler rearranges all that.

    python examples/channel.py
"""

import numpy as np
from pictures import run_and_draw, show_gradient

import ebbtide as eb

DX, DY, DZ, DT = 2e4, 2e4, 50.0, 1800.0
SHEAR = 2e-3 / 1e-4  # m/s/K: buoyancy for a degree, over the Coriolis parameter
EDDIES = 800.0  # m²/s, along surfaces of equal temperature
STEEPEST, LEAST_STABLE = 2e-3, 1e-3  # a slope, and K/m


def channel(comm, inputs):
    eb.default_wrt("mixing", "heating")
    nx, ny, nz = inputs["start"].shape
    first, last = (nx * rank // comm.size for rank in (comm.rank, comm.rank + 1))
    west, east = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    mixing, heating = inputs["mixing"][first:last], inputs["heating"][first:last]
    wind = eb.asarray(inputs["wind"])[None, :, None]
    shape = (last - first + 2, ny + 2, nz)

    def fill_halos(t):
        t = t.at[:, 0].set(t[:, 1]).at[:, -1].set(t[:, -2])
        t = t.at[0].set(comm.sendrecv(t[-2], east, west, tag=0))
        return t.at[-1].set(comm.sendrecv(t[1], west, east, tag=1))

    def tendency(t):
        pressure = SHEAR * DZ * np.cumsum(t, axis=2)
        u = wind + (pressure[1:-1, 2:] - pressure[1:-1, :-2]) / (2 * DY)
        v = (pressure[:-2, 1:-1] - pressure[2:, 1:-1]) / (2 * DX)
        along, across = (t[1:, 1:-1] - t[:-1, 1:-1]) / DX, (t[1:-1, 1:] - t[1:-1, :-1]) / DY
        carried = u * np.where(u > 0, along[:-1], along[1:])
        carried = carried + v * np.where(v > 0, across[:, :-1], across[:, 1:])
        spread = (along[1:] - along[:-1]) / DX + (across[:, 1:] - across[:, :-1]) / DY
        return EDDIES * spread - carried, across

    def vertical_mixing(t, across):
        """Between layers. Eddies add to it by the slopes on either side, above and below."""
        stability = np.maximum((t[1:-1, 1:-1, :-1] - t[1:-1, 1:-1, 1:]) / DZ, LEAST_STABLE)
        slopes = eb.zeros((*shape, 2, 2))
        for j in range(2):
            for k in range(2):
                slope = across[:, j : ny + j, k : nz - 1 + k] / stability
                slopes = slopes.at[1:-1, 1:-1, :-1, j, k].set(slope)
        slopes = slopes[1:-1, 1:-1, :-1]
        tapered = slopes**2 / (1 + (slopes / STEEPEST) ** 2)
        return mixing + 0.25 * EDDIES * tapered.sum(axis=(3, 4))

    def step(state, n):
        temp, trend, (before, now, after) = state
        rate, across = tendency(temp[..., now])
        trend = trend.at[1:-1, 1:-1, :, now].set(rate)
        new = temp[..., now] + DT * (1.6 * trend[..., now] - 0.6 * trend[..., before])
        new = new.at[1:-1, 1:-1, 0].add(DT * heating)

        exchange = DT / DZ**2 * vertical_mixing(temp[..., now], across)
        above = eb.zeros(shape)[1:-1, 1:-1].at[:, :, 1:].set(exchange)
        below = eb.zeros(shape)[1:-1, 1:-1].at[:, :, :-1].set(exchange)
        mixed = eb.tridiagonal(-above, 1 + above + below, -below, new[1:-1, 1:-1], axis=2)
        for k in range(1, nz):  # Cold water sinks.
            mixed = mixed.at[:, :, k].min(mixed[:, :, k - 1])

        temp = temp.at[..., after].set(fill_halos(new.at[1:-1, 1:-1].set(mixed)))
        return temp, trend, (now, after, before)

    blank = eb.zeros((*shape, 3))
    start = fill_halos(eb.zeros(shape).at[1:-1, 1:-1].set(inputs["start"][first:last]))
    state = blank.at[..., 1].set(start), blank, (0, 1, 2)
    temp, _, (_, now, _) = eb.time_loop(step, state, steps=int(inputs["steps"]))
    final = temp[1:-1, 1:-1, :, now]
    eb.add_misfit(0.5 * (final - inputs["observed"][first:last]) ** 2)
    eb.record("surface", final[:, :, 0], shape=(nx, ny), at=np.s_[first:last])


def make_inputs(size=32, layers=8, steps=200):
    """A front that meanders between warm water and cold, in a channel twice as long as wide."""
    rng = np.random.default_rng(0)
    x = np.linspace(0, 2 * np.pi, 2 * size, endpoint=False)
    x, y, z = np.meshgrid(x, np.linspace(-1, 1, size), np.linspace(0, 1, layers), indexing="ij")
    front = 4 + np.exp(-2 * z) * (8 - np.tanh(3 * y))
    meanders = np.exp(-2 * z - 8 * y**2) * np.sin(3 * x)
    return {
        "start": front + 0.5 * meanders + rng.normal(0, 1e-3, x.shape),
        "observed": front,
        "mixing": np.full((2 * size, size, layers - 1), 1e-4),  # m²/s
        "heating": -4e-6 * y[:, :, 0],  # K/s
        "wind": 0.2 * np.cos(0.5 * np.pi * y[0, :, 0]) + 0.01,  # m/s
        "steps": steps,
    }


def draw(figure, inputs, result):
    panels = figure.subplot_mosaic([["surface", "heating"], ["surface", "mixing"]])
    surface = result.outputs["surface"].values.T
    figure.colorbar(panels["surface"].imshow(surface, origin="lower", cmap="inferno"), shrink=0.5)
    panels["surface"].set_title("Surface temperature (°C)")
    show_gradient(
        panels["heating"], result.gradient["heating"].values.T, "Gradient for the heating"
    )
    top = result.gradient["mixing"].values[:, :, 0].T
    show_gradient(panels["mixing"], top, "Gradient for the mixing below the top layer")


if __name__ == "__main__":
    run_and_draw(channel, make_inputs(), draw, ranks=4)
