"""The serial coastal model of `tests/oracle.py`, ported line by line with no thought for speed."""

from typing import Any

import numpy as np

import ebbtide as eb

GRAVITY, CORIOLIS, HALINE, OCEAN_SALT = 9.81, 1e-4, 7.6e-4, 35.0
WIND_X, WIND_Y = 5e-5, -2e-5


def at(a: Any, dx: int = 0, dy: int = 0, dz: int = 0) -> Any:
    return eb.shift(a, *(dz, dy, dx)[-a.ndim :])


def per_layer(values: Any) -> Any:
    return np.asarray(values, float)[:, None, None]


def mix_columns(ratio: Any, sink: Any, rhs: Any) -> Any:
    k = np.arange(len(rhs))
    below, above = (k < len(rhs) - 1) * 1.0, (k > 0) * 1.0
    diagonal = 1 + ratio * per_layer(below + above) + sink
    return eb.tridiagonal(ratio * per_layer(-above), diagonal, ratio * per_layer(-below), rhs)


def momentum(fixed: Any, eta: Any, u: Any, v: Any, salt: Any) -> tuple[Any, Any]:
    dt, dx, nz = fixed["dt"], fixed["dx"], len(u)
    k = np.arange(nz)
    top, bottom = per_layer(k == 0), per_layer(k == nz - 1)
    dz = (fixed["depth"] + eta) * (1 / nz)
    buoyancy = GRAVITY * HALINE * (salt - OCEAN_SALT)
    pressure = GRAVITY * eta + dz * (np.cumsum(buoyancy, 0) - 0.5 * buoyancy)

    def advance(own: Any, other: Any, ex: int, ey: int, rotation: float, wind: float) -> Any:
        def face(a: Any) -> Any:
            return 0.5 * (a + at(a, ex, ey))

        def across(a: Any) -> Any:
            return at(a, ex, ey) - a

        cross = other + at(other, ex, ey) + at(other, -ey, -ex) + at(other, ex - ey, ey - ex)
        cross = 0.25 * cross
        ahead, behind = at(own, ex, ey), at(own, -ex, -ey)
        left, right = at(own, ey, ex), at(own, -ey, -ex)
        advection = (own * (ahead - behind) + cross * (left - right)) * (0.5 / dx)
        viscosity = (ahead + behind + left + right - 4 * own) * (0.02 / dt)
        slope = across(eta) - per_layer(k + 0.5) * across(dz)
        force = (across(pressure) + face(buoyancy) * slope) * (1 / dx)
        inverse_dz = 1 / face(dz)
        tendency = rotation * cross - advection + viscosity - force + top * (wind * inverse_dz)
        speed = np.sqrt(own[-1] * own[-1] + cross[-1] * cross[-1] + 1e-4)
        friction = bottom * (dt * face(fixed["drag"]) * speed * inverse_dz)
        ratio = dt * face(fixed["mix"]) * inverse_dz * inverse_dz
        is_open = fixed["mask"] * at(fixed["mask"], ex, ey)
        return mix_columns(ratio, friction, is_open * (own + dt * tendency))

    return advance(u, v, 1, 0, CORIOLIS, WIND_X), advance(v, u, 0, 1, -CORIOLIS, WIND_Y)


def transport(fixed: Any, tide: Any, eta: Any, u: Any, v: Any, salt: Any) -> tuple[Any, Any]:
    dt, dx, nz = fixed["dt"], fixed["dx"], len(u)
    dz = (fixed["depth"] + eta) * (1 / nz)

    def divergence(east: Any, north: Any) -> Any:
        return (east - at(east, dx=-1) + north - at(north, dy=-1)) * (1 / dx)

    def upwind(flow: Any, **toward: int) -> Any:
        return flow * np.where(flow > 0, salt, at(salt, **toward))

    east, north = 0.5 * (dz + at(dz, dx=1)) * u, 0.5 * (dz + at(dz, dy=1)) * v
    outflow = divergence(east, north)
    column_outflow = outflow.sum(0)
    has_floor = per_layer(np.arange(nz) < nz - 1)
    sinking = has_floor * np.cumsum(column_outflow * (1 / nz) - outflow, 0)
    salt_down = upwind(sinking, dz=1)
    salt_out = divergence(upwind(east, dx=1), upwind(north, dy=1))
    salt_out = salt_out + salt_down - at(salt_down, dz=-1)

    free_eta = eta - dt * column_outflow
    inverse_dz = nz / (fixed["depth"] + free_eta)
    moved = (dz * salt - dt * salt_out) * inverse_dz
    forced = moved * (1 - fixed["sponge"] - fixed["river"]) + fixed["sponge"] * OCEAN_SALT
    ratio = dt * fixed["mix"] * inverse_dz * inverse_dz
    return free_eta + fixed["sponge"] * (tide - free_eta), mix_columns(ratio, 0.0, forced)


def ported(comm: eb.Comm, inputs: eb.Inputs) -> None:
    eb.default_wrt("depth", "log_drag", "log_mix")
    shape, nz, every = inputs["mask"].shape, int(inputs["nz"]), int(inputs["observe_every"])
    grid = eb.Grid(comm, shape, wet=inputs["mask"])
    fixed: Any = {name: grid.read_padded(inputs[name]) for name in ("mask", "sponge", "river")}
    fixed["depth"] = grid.read_padded(inputs["depth"], fill=1.0)
    fixed |= {name: np.exp(grid.read_padded(inputs["log_" + name])) for name in ("drag", "mix")}
    fixed |= {"dx": 102400 / max(shape), "dt": 0.02 * (102400 / max(shape))}
    gauges = grid.gauges(inputs["gauge_y"], inputs["gauge_x"])

    def step(state: Any, n: Any) -> Any:
        eta, u, v, salt = state
        u, v = grid.exchange(*momentum(fixed, eta, u, v, salt))
        eta, salt = grid.exchange(*transport(fixed, inputs["tide"][n], eta, u, v, salt))
        eb.record("volume", grid.sum(eta) * fixed["dx"] ** 2)

        def score() -> None:
            seen = gauges.collect([gauges.sample(eta), gauges.sample(salt[0])])
            if seen is not None:
                eta_error = (seen[0] - inputs["observed_eta"][n // every]) / 0.05
                salt_error = (seen[1] - inputs["observed_salt"][n // every]) / 0.5
                eb.add_misfit(0.5 * (eta_error**2 + salt_error**2))

        eb.when(n % every == every - 1, score)
        return eta, u, v, salt

    surface = grid.read_padded(inputs["surface_salt"])
    salt = surface + 0.3 * per_layer((np.arange(nz) + 0.5) / nz) * (OCEAN_SALT - surface)
    rest = np.zeros_like(salt[0]), np.zeros_like(salt), np.zeros_like(salt), salt
    eb.time_loop(step, rest, len(inputs["tide"]))
