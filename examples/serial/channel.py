import jax
import jax.numpy as jnp
from channel import DT, DX, DY, DZ, EDDIES, LEAST_STABLE, SHEAR, STEEPEST


def misfit(inputs):
    """On arrays of `[z, x, y]`, with no halos and no time index."""
    start, observed, mixing = (
        jnp.moveaxis(inputs[name], 2, 0) for name in ("start", "observed", "mixing")
    )

    def differences(t):
        """To the west, east, south and north of each cell."""
        across = jnp.pad(jnp.diff(t, axis=2), ((0, 0), (0, 0), (1, 1))) / DY
        west, east = (t - jnp.roll(t, 1, 1)) / DX, (jnp.roll(t, -1, 1) - t) / DX
        return west, east, across[..., :-1], across[..., 1:]

    def eliminate(last, row):
        above, below, right = row
        pivot = 1 + above + below - above * last[0]
        return ((below / pivot, (right + above * last[1]) / pivot),) * 2

    def substitute(lower, row):
        return (row[1] + row[0] * lower,) * 2

    def sink(upper, layer):
        return (jnp.minimum(layer, upper),) * 2

    @jax.checkpoint
    def step(state, _):
        t, old_rate = state
        west, east, south, north = differences(t)
        u = inputs["wind"] + SHEAR * DZ * jnp.cumsum(south + north, axis=0) / 2
        v = -SHEAR * DZ * jnp.cumsum(west + east, axis=0) / 2
        rate = EDDIES * ((east - west) / DX + (north - south) / DY)
        rate -= u * jnp.where(u > 0, west, east) + v * jnp.where(v > 0, south, north)
        new = (t + DT * (1.6 * rate - 0.6 * old_rate)).at[0].add(DT * inputs["heating"])

        stability = jnp.maximum(-jnp.diff(t, axis=0) / DZ, LEAST_STABLE)
        slopes = [side / stability for side in (south[:-1], south[1:], north[:-1], north[1:])]
        eddies = EDDIES / 4 * sum(s**2 / (1 + (s / STEEPEST) ** 2) for s in slopes)
        faces = jnp.pad(DT / DZ**2 * (mixing + eddies), ((1, 1), (0, 0), (0, 0)))
        _, rows = jax.lax.scan(eliminate, (faces[0], faces[0]), (faces[:-1], faces[1:], new))
        _, mixed = jax.lax.scan(substitute, faces[0], rows, reverse=True)
        _, stable = jax.lax.scan(sink, jnp.full_like(faces[0], jnp.inf), mixed)
        return (stable, rate), None

    (end, _), _ = jax.lax.scan(step, (start, jnp.zeros_like(start)), length=inputs["steps"])
    return jnp.sum((end - observed) ** 2) / 2
