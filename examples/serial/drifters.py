import jax
import jax.numpy as jnp
from drifters import OBSERVE_EVERY
from jax.scipy.ndimage import map_coordinates


def misfit(inputs):
    stream = inputs["stream"]
    u = (jnp.roll(stream, 1, 0) - jnp.roll(stream, -1, 0)) / 2
    v = (jnp.roll(stream, -1, 1) - jnp.roll(stream, 1, 1)) / 2

    def step(position, tide):
        x, y = position
        velocity = [map_coordinates(field, [y, x], order=1, mode="wrap") for field in (u, v)]
        return position + tide * jnp.stack(velocity), None

    def window(position, data):
        tides, observed = data
        position, _ = jax.lax.scan(step, position, tides)
        return position, jnp.sum((position - observed) ** 2) / 2

    data = inputs["tide"].reshape(-1, OBSERVE_EVERY), inputs["tracks"]
    return jax.lax.scan(window, inputs["start"], data)[1].sum()
