import jax
import jax.numpy as jnp
from coupled import AIR_MIXING, AIR_RESPONSE, COOLING, SEA_RESPONSE, SUB_STEPS


def misfit(inputs):
    mixing = inputs["mixing"]
    east = -jnp.diff(inputs["stream"], axis=0, prepend=0.0)[:, :-1]
    north = jnp.diff(inputs["stream"], axis=1, prepend=0.0)[:-1]

    def flux(sea, current, here, there):
        carried = current * (sea[here] + sea[there]) / 2
        return carried - (mixing[here] + mixing[there]) / 2 * (sea[there] - sea[here])

    @jax.checkpoint
    def step(state, _):
        sea, air = state
        eastward = jnp.pad(flux(sea, east, jnp.s_[:, :-1], jnp.s_[:, 1:]), ((0, 0), (1, 1)))
        northward = jnp.pad(flux(sea, north, jnp.s_[:-1], jnp.s_[1:]), ((1, 1), (0, 0)))
        new_sea = sea - jnp.diff(eastward, axis=1) - jnp.diff(northward, axis=0)
        new_sea += SEA_RESPONSE * (air[:, None] - new_sea)
        for _ in range(SUB_STEPS):
            air += (
                AIR_MIXING * jnp.diff(jnp.pad(air, 1, mode="edge"), 2)
                + AIR_RESPONSE * (sea.mean(axis=1) - air)
                + inputs["solar_constant"] * inputs["sunlight"]
                - COOLING * air * (1 + air / 300) ** 4
            )
        return (new_sea, air), None

    (sea, air), _ = jax.lax.scan(step, (inputs["sea"], inputs["air"]), length=inputs["steps"])
    errors = sea - inputs["observed_sea"], air - inputs["observed_air"]
    return sum(jnp.sum(error**2) / 2 for error in errors)
