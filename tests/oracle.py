"""The coastal model in serial JAX: an account of it that shares no code with Ebbtide's.

It is hydrostatic, on a C grid with `nz` equal sigma layers (layer 0 on top). Arrays are
[layer, y, x]; `u` sits on a cell's east face and `v` on its north face. Every field is zero
outside the domain.
"""

from types import SimpleNamespace

import jax
import jax.numpy as jnp
import numpy as np

jax.config.update("jax_enable_x64", True)

GRAVITY, CORIOLIS, HALINE, OCEAN_SALT = 9.81, 1e-4, 7.6e-4, 35.0
WIND_X, WIND_Y = 5e-5, -2e-5  # kinematic stress, m2/s2
DOMAIN_LENGTH = 102400.0
SIGMA_ETA, SIGMA_SALT = 0.05, 0.5
PARAMETERS = ("depth", "log_drag", "log_mix")


def at(a, dx=0, dy=0, dz=0):
    """The value `dx` east, `dy` north and `dz` layers down; zero past the edge."""
    return jax.lax.pad(a, 0.0, [(-d, d, 0) for d in (dz, dy, dx)[-a.ndim :]])


def per_layer(values):
    return jnp.asarray(values, float)[:, None, None]


def solve_columns(off, diagonal, rhs):
    """Solve symmetric tridiagonal systems; `off[k]` couples layers k and k + 1."""

    def eliminate(above, row):
        (off_above, factor, value), (off_k, diagonal_k, rhs_k) = above, row
        pivot = 1 / (diagonal_k - off_above * factor)
        here = (off_k * pivot, (rhs_k - off_above * value) * pivot)
        return (off_k, *here), here

    def substitute(below, row):
        x = row[1] - row[0] * below
        return x, x

    zero = jnp.zeros_like(rhs[0])
    _, rows = jax.lax.scan(eliminate, (zero, zero, zero), (off, diagonal, rhs))
    return jax.lax.scan(substitute, zero, rows, reverse=True)[1]


def mix_columns(case, ratio, sink, rhs):
    """Backward-Euler vertical mixing; `ratio` is dt * kappa / dz^2."""
    k = np.arange(case.nz)
    below, above = (k < case.nz - 1) * 1.0, (k > 0) * 1.0
    diagonal = 1 + ratio * per_layer(below + above) + sink
    return solve_columns(ratio * per_layer(-below), diagonal, rhs)


def momentum(case, fixed, eta, u, v, salt):
    dt, dx, nz = case.dt, case.dx, case.nz
    k = np.arange(nz)
    top, bottom = per_layer(k == 0), per_layer(k == nz - 1)
    dz = (fixed["depth"] + eta) * (1 / nz)
    buoyancy = GRAVITY * HALINE * (salt - OCEAN_SALT)
    pressure = GRAVITY * eta + dz * (buoyancy.cumsum(0) - 0.5 * buoyancy)

    def advance(own, other, ex, ey, rotation, wind):
        """One velocity component, whose faces lie in direction (ex, ey)."""

        def face(a):
            return 0.5 * (a + at(a, ex, ey))

        def across(a):
            return at(a, ex, ey) - a

        cross = 0.25 * (
            other + at(other, ex, ey) + at(other, -ey, -ex) + at(other, ex - ey, ey - ex)
        )
        ahead, behind = at(own, ex, ey), at(own, -ex, -ey)
        left, right = at(own, ey, ex), at(own, -ey, -ex)
        advection = (own * (ahead - behind) + cross * (left - right)) * (0.5 / dx)
        viscosity = (ahead + behind + left + right - 4 * own) * (0.02 / dt)
        slope = across(eta) - per_layer(k + 0.5) * across(dz)
        force = (across(pressure) + face(buoyancy) * slope) * (1 / dx)
        inverse_dz = 1 / face(dz)
        tendency = rotation * cross - advection + viscosity - force + top * (wind * inverse_dz)
        own_bed, cross_bed = own[-1], cross[-1]
        speed = jnp.sqrt(own_bed * own_bed + cross_bed * cross_bed + 1e-4)
        friction = bottom * (dt * face(fixed["drag"]) * speed * inverse_dz)
        ratio = dt * face(fixed["mix"]) * inverse_dz * inverse_dz
        is_open = fixed["mask"] * at(fixed["mask"], ex, ey)
        return mix_columns(case, ratio, friction, is_open * (own + dt * tendency))

    return advance(u, v, 1, 0, CORIOLIS, WIND_X), advance(v, u, 0, 1, -CORIOLIS, WIND_Y)


def transport(case, fixed, tide, eta, u, v, salt):
    dt, dx, nz = case.dt, case.dx, case.nz
    dz = (fixed["depth"] + eta) * (1 / nz)

    def divergence(east, north):
        return (east - at(east, dx=-1) + north - at(north, dy=-1)) * (1 / dx)

    def upwind(flow, **toward):
        return flow * jnp.where(flow > 0, salt, at(salt, **toward))

    east, north = 0.5 * (dz + at(dz, dx=1)) * u, 0.5 * (dz + at(dz, dy=1)) * v
    outflow = divergence(east, north)
    column_outflow = outflow.sum(0)
    has_floor = per_layer(np.arange(nz) < nz - 1)
    sinking = has_floor * (column_outflow * (1 / nz) - outflow).cumsum(0)
    salt_down = upwind(sinking, dz=1)
    salt_out = (
        divergence(upwind(east, dx=1), upwind(north, dy=1)) + salt_down - at(salt_down, dz=-1)
    )

    free_eta = eta - dt * column_outflow
    inverse_dz = nz / (fixed["depth"] + free_eta)
    moved = (dz * salt - dt * salt_out) * inverse_dz
    forced = moved * (1 - fixed["sponge"] - fixed["river"]) + fixed["sponge"] * OCEAN_SALT
    ratio = dt * fixed["mix"] * inverse_dz * inverse_dz
    return free_eta + fixed["sponge"] * (tide - free_eta), mix_columns(case, ratio, 0.0, forced)


def initial_state(case, inputs):
    sigma = ((np.arange(case.nz) + 0.5) / case.nz)[:, None, None]
    salt = inputs["surface_salt"] + 0.3 * sigma * (OCEAN_SALT - inputs["surface_salt"])
    return jnp.zeros_like(salt[0]), jnp.zeros_like(salt), jnp.zeros_like(salt), jnp.asarray(salt)


def integrate(parameters, case, inputs, state):
    """The final state, the score, and the water volume above rest after each step."""
    fixed = {name: inputs[name] for name in ("mask", "sponge", "river")}
    fixed["depth"] = parameters["depth"]
    fixed["drag"], fixed["mix"] = jnp.exp(parameters["log_drag"]), jnp.exp(parameters["log_mix"])
    gauges = inputs["gauge_y"], inputs["gauge_x"]

    @jax.checkpoint
    def step(state, tide):
        eta, u, v, salt = state
        u, v = momentum(case, fixed, eta, u, v, salt)
        eta, salt = transport(case, fixed, tide, eta, u, v, salt)
        return (eta, u, v, salt), (fixed["mask"] * eta).sum() * case.dx**2

    @jax.checkpoint
    def window(state, data):
        tides, observed_eta, observed_salt = data
        state, volumes = jax.lax.scan(step, state, tides)
        eta_error = (state[0][gauges] - observed_eta) / SIGMA_ETA
        salt_error = (state[3][0][gauges] - observed_salt) / SIGMA_SALT
        return state, (0.5 * (eta_error**2 + salt_error**2).sum(), volumes)

    tides = inputs["tide"].reshape(-1, case.observe_every)
    data = tides, inputs["observed_eta"], inputs["observed_salt"]
    state, (scores, volumes) = jax.lax.scan(window, state, data)
    return state, scores.sum(), volumes.ravel()


def misfit(parameters, case, inputs):
    return integrate(parameters, case, inputs, initial_state(case, inputs))[1:]


def answer(inputs):
    """The misfit, volume and gradients, under the names that Ebbtide saves them by."""
    dx = float(inputs.get("dx", DOMAIN_LENGTH / max(inputs["depth"].shape)))
    sizes = {name: int(inputs[name]) for name in ("nz", "observe_every")}
    case = SimpleNamespace(dx=dx, dt=float(inputs.get("dt", 0.02 * dx)), **sizes)
    run = jax.value_and_grad(lambda values, fixed: misfit(values, case, fixed), has_aux=True)
    (score, volume), gradient = jax.jit(run)({name: inputs[name] for name in PARAMETERS}, inputs)
    gradients = {"gradient_" + name: np.asarray(value) for name, value in gradient.items()}
    return {"misfit": np.asarray(score), "volume": np.asarray(volume), **gradients}
