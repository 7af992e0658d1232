"""What the library's branches and loops mean, in plain Python."""

import types


def plain_loop(step, state, steps):
    for n in range(steps):
        state = step(state, n)
    return state


PLAIN = types.SimpleNamespace(
    when=lambda condition, then, otherwise: then() if condition else otherwise(),
    for_loop=plain_loop,
    time_loop=plain_loop,
    custom_gradient=lambda rule: lambda function: function,
)
