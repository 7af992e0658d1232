import jax
import jax.numpy as jnp
from flood import COURANT, DRY, DX, GRAVITY, SHALLOWEST


def misfit(inputs):
    bed, manning = inputs["bed"], inputs["manning"]

    def discharge(depth, q, dt, here, there):
        """Through the inner faces, which lie between the cells `here` and `there`."""
        level = bed + depth
        h = jnp.maximum(level[here], level[there]) - jnp.maximum(bed[here], bed[there])
        wet = h > DRY
        h = jnp.where(wet, h, 1.0)
        n = (manning[here] + manning[there]) / 2
        slope = (level[there] - level[here]) / DX
        friction = GRAVITY * dt * n**2 * jnp.abs(q) / (h**2 * jnp.cbrt(h))
        q = (q - GRAVITY * h * dt * slope) / (1 + friction)
        most = depth * DX / (5 * dt)
        return jnp.where(wet, jnp.minimum(jnp.maximum(q, -most[there]), most[here]), 0.0)

    @jax.checkpoint
    def step(state, _):
        time, depth, east, north, peak = state
        dt = COURANT * DX / jnp.sqrt(GRAVITY * jnp.maximum(depth.max(), SHALLOWEST))
        east = discharge(depth, east, dt, jnp.s_[:, :-1], jnp.s_[:, 1:])
        north = discharge(depth, north, dt, jnp.s_[:-1], jnp.s_[1:])
        outflow = jnp.diff(jnp.pad(east, ((0, 0), (1, 1))), axis=1)
        outflow += jnp.diff(jnp.pad(north, ((1, 1), (0, 0))), axis=0)
        inflow = jnp.interp(time, inputs["inflow_time"], inputs["inflow"]) * inputs["spring"]
        depth = depth + dt * (inflow - outflow / DX)
        return (time + dt, depth, east, north, jnp.maximum(peak, depth)), None

    dry = jnp.zeros_like(bed)
    end, _ = jax.lax.scan(step, (0.0, dry, dry[:, 1:], dry[1:], dry), length=inputs["steps"])
    return jnp.sum((end[-1] - inputs["flood_marks"]) ** 2) / 2
