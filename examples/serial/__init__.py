"""Each example again, on one process in JAX, sharing only its inputs and constants.

These are the examples' independent checks, and their peers in the benchmark. Each module has
`misfit(inputs)`, for a dict of arrays in which `steps` is a plain integer.
"""

import jax

jax.config.update("jax_enable_x64", True)


def jitted(misfit, inputs, wrt):
    """Functions of no arguments for the misfit, and for the misfit with its gradient."""
    static = {name: x for name, x in inputs.items() if isinstance(x, int)}
    arrays = {name: jax.numpy.asarray(x) for name, x in inputs.items() if name not in static}
    parameters = {name: arrays.pop(name) for name in wrt}

    def score(parameters, arrays):
        return misfit(static | arrays | parameters)

    forward, gradient = jax.jit(score), jax.jit(jax.value_and_grad(score))
    return (
        lambda: jax.block_until_ready(forward(parameters, arrays)),
        lambda: jax.block_until_ready(gradient(parameters, arrays)),
    )
