import jax
import jax.numpy as jnp
from jet import DEPTH, DRAG, DT, DX, EXPANSION, GRAVITY, RESTORING, VISCOSITY


def at(field, y=0, x=0):
    """Periodic in x, and zero past the walls."""
    rows = field.shape[-2]
    padded = jnp.pad(field, [(0, 0)] * (field.ndim - 2) + [(1, 1), (0, 0)])
    return jnp.roll(padded[..., 1 + y : 1 + y + rows, :], -x, axis=-1)


def walled(between):
    return jnp.pad(between, ((1, 1), (0, 0), (0, 0)))


def outflow(flux_x, flux_y):
    return (flux_x + flux_y - at(flux_x, x=-1) - at(flux_y, y=-1)) / DX


def carried(q, flow, y, x, gate=1.0):
    slope = (at(q, y, x) - q) * gate
    upwind = jnp.where(flow > 0, at(slope, -y, -x), at(slope, y, x))
    limited = jnp.where(slope * upwind > 0, slope * upwind / (slope + upwind + 1e-20), 0.0)
    return flow * jnp.where(flow > 0, q + limited, at(q, y, x) - limited)


def tridiagonal(*bands):
    """JAX's own solver can deadlock if two of them run at once on two cores."""

    def down(above, row):
        lower, diagonal, upper, right = row
        pivot = diagonal - lower * above[0]
        return ((upper / pivot, (right - lower * above[1]) / pivot),) * 2

    def up(below, row):
        return (row[1] - row[0] * below,) * 2

    zero = jnp.zeros_like(bands[0][0])
    return jax.lax.scan(up, zero, jax.lax.scan(down, (zero, zero), bands)[1], reverse=True)[1]


def misfit(inputs):
    layers, ny, nx = inputs["heat"].shape
    turning, wind, mixing = inputs["coriolis"][:, None], inputs["wind"][:, None], inputs["mixing"]
    dz = (DEPTH - inputs["ridge"]) / layers
    is_open = jnp.ones((ny, nx)).at[-1].set(0.0)
    dz_u, dz_v = 0.5 * (dz + at(dz, x=1)), 0.5 * (dz + at(dz, y=1)) * is_open
    east, north = (GRAVITY * layers * (DT / DX) ** 2 * d for d in (dz_u, dz_v))
    west, south = at(east, x=-1), at(north, y=-1)
    diagonal = 1 + east + north + west + south

    def helmholtz(p):
        around = east * at(p, x=1) + west * at(p, x=-1) + north * at(p, y=1) + south * at(p, y=-1)
        return diagonal * p - around

    def mix(q, rate):
        c = walled(jnp.broadcast_to(DT * rate / dz**2, q[1:].shape))
        return tridiagonal(-c[:-1], 1 + c[:-1] + c[1:], -c[1:], q)

    def tendency(q, u, v, w):
        ahead, behind = (at(q, y=1) - q) * is_open, (q - at(q, y=-1)) * at(is_open, y=-1)
        friction = (at(q, x=1) - 2 * q + at(q, x=-1) + ahead - behind) / DX**2
        along = (u * (at(q, x=1) - at(q, x=-1)) + v * (ahead + behind)) / (2 * DX)
        rising = walled(0.5 * w * (q[:-1] - q[1:]) / dz)
        return VISCOSITY * friction - along - rising[:-1] - rising[1:]

    @jax.checkpoint
    def step(state, n):
        level, u, v, heat, before = state
        flux_x, flux_y = dz_u * u, dz_v * v
        w = -jax.lax.cumsum(outflow(flux_x, flux_y), axis=0, reverse=True)[1:]
        spread = outflow(carried(heat, flux_x, 0, 1), carried(heat, flux_y, 1, 0, is_open))
        lifted = walled(w * jnp.where(w > 0, heat[1:], heat[:-1]))
        heat = heat + DT * (lifted[1:] - lifted[:-1] - spread) / dz
        heat = heat.at[0].add(RESTORING * (inputs["air"][:, None] - heat[0]))
        heat = mix(heat, mixing + jnp.where(heat[:-1] < heat[1:], 0.1, 0.0))

        pressure = -GRAVITY * EXPANSION * DEPTH / layers * jnp.cumsum(heat, axis=0)
        v_at_u = 0.25 * (v + at(v, x=1) + at(v, y=-1) + at(v, -1, 1))
        u_at_v = 0.25 * (u + at(u, x=-1) + at(u, y=1) + at(u, 1, -1))
        rate_u = tendency(u, u, v_at_u, w) + turning * v_at_u
        rate_v = tendency(v, u_at_v, v, w) - turning * u_at_v
        u = u + DT * (1.6 * rate_u - 0.6 * before[0]) - DT / DX * (at(pressure, x=1) - pressure)
        v = v + DT * (1.6 * rate_v - 0.6 * before[1]) - DT / DX * (at(pressure, y=1) - pressure)
        u = u.at[0].add(DT * wind / dz).at[-1].multiply(1 - DT * DRAG / dz)
        u, v = mix(u, 10 * mixing), mix(v, 10 * mixing) * is_open

        filled = level - DT * outflow(dz_u * u.sum(axis=0), dz_v * v.sum(axis=0))
        level, _ = jax.scipy.sparse.linalg.cg(
            helmholtz, filled, jax.lax.stop_gradient(level), tol=1e-12, M=lambda r: r / diagonal
        )
        u = u - GRAVITY * DT / DX * (at(level, x=1) - level)
        v = v - GRAVITY * DT / DX * (at(level, y=1) - level) * is_open
        gaps = u.mean(axis=-1) - inputs["mean_flow"], level - inputs["sea_level"]
        term = jnp.where(n % 6 == 5, sum(0.5 * (gap**2).sum() for gap in gaps), 0.0)
        return (level, u, v, heat, (rate_u, rate_v)), term

    rest = jnp.zeros_like(inputs["heat"])
    start = rest[0], inputs["u"], rest, inputs["heat"], (rest, rest)
    return jax.lax.scan(step, start, jnp.arange(inputs["steps"]))[1].sum()
