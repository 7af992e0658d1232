import jax
import jax.numpy as jnp
from shelf import DRAG, DT, DX, EXPANSION, GRAVITY, MIXING, NUDGING, SUB_STEPS


def padded(field, axis, before):
    widths = [(0, 0)] * field.ndim
    widths[axis] = (before, 1 - before)
    return jnp.pad(field, widths)


def ahead(field):
    return [padded(jnp.diff(field, axis=axis), axis, 0) / DX for axis in (-1, -2)]


def behind(field, axis):
    return jnp.delete(padded(field, axis, 1), -1, axis)


def misfit(inputs):
    depth, layers, fast_dt = inputs["depth"], len(inputs["heat"]), DT / SUB_STEPS
    turning = DT * inputs["coriolis"][:, None]

    @jax.checkpoint
    def step(state, tide):
        level, u, v, heat = state
        weight = jax.lax.cumsum(heat, axis=0, reverse=True) * depth / layers
        push_x, push_y = ahead(GRAVITY * EXPANSION * weight)
        u = ((1 - DRAG) * u + turning * v + DT * push_x).at[..., -1].set(0.0)
        v = ((1 - DRAG) * v - turning * u + DT * push_y).at[:, -1].set(0.0)

        def sub_step(fast, _):
            level, mean_u, mean_v = fast
            east, north = depth * mean_u, depth * mean_v
            outflow = east + north - behind(east, -1) - behind(north, -2)
            level = (level - fast_dt / DX * outflow).at[:, 0].set(tide)
            slope_x, slope_y = ahead(level)
            flather = jnp.sqrt(GRAVITY / depth[:, 0]) * (tide - level[:, 1])
            mean_u = (mean_u - fast_dt * GRAVITY * slope_x).at[:, 0].set(flather)
            return (level, mean_u, mean_v - fast_dt * GRAVITY * slope_y), None

        means = u.mean(axis=0), v.mean(axis=0)
        level, mean_u, mean_v = jax.lax.scan(sub_step, (level, *means), length=SUB_STEPS)[0]
        u, v = u + (mean_u - means[0]), v + (mean_v - means[1])
        slope_x, slope_y = ahead(heat)
        along = u * jnp.where(u > 0, behind(slope_x, -1), slope_x)
        across = v * jnp.where(v > 0, behind(slope_y, -2), slope_y)
        heat = heat - DT * (along + across) + MIXING * (heat.mean(axis=0) - heat)
        heat = heat.at[..., 0].set(heat[..., 1] + NUDGING * (inputs["outside"] - heat[..., 1]))
        return (level, u, v, heat.at[:, 0].set(heat[:, 1])), None

    u = padded(inputs["u"], -1, 0)
    start = jnp.zeros_like(depth), u, jnp.zeros_like(u), inputs["heat"]
    level, _, _, heat = jax.lax.scan(step, start, inputs["tide"])[0]
    return 0.5 * (inputs["watched"] * (level**2 + heat[-1] ** 2)).sum()
