"""P6: the reverse pass takes about 5 forward runs at most, or `plan` says that it may take more.

Each step is implicit, by a `while_loop` of two or three light turns. The reverse pass measures
whether the loop began near its answer, which costs more than the turns, and the plan misses that.
"""

import numpy as np
from checking import RUN, finish, report

import ebbtide as eb

CELLS = 4096
INPUTS = {"k": np.full(CELLS, 0.2), "start": np.linspace(0.1, 1.1, CELLS)}


def decay(seen):
    def model(comm, inputs):
        k = inputs["k"][...]

        def step(old, n):
            def improve(state):
                new = old - 1e-4 * k * state[0] ** 2
                return new, np.abs(new - state[0]).max()

            def goes_on(state):
                return seen(state[1]) > 1e-6

            return eb.while_loop(goes_on, improve, (old, 1.0), most=300)[0]

        eb.add_misfit(eb.time_loop(step, inputs["start"][...], steps=10_000) ** 2)

    return model


for what, seen in ("control: unwatched", eb.stop_gradient), ("watched", lambda x: x):
    model, options = decay(seen), {"fresh": True, "memory": "256MiB", **RUN}
    forward_s = min(eb.forward(model, INPUTS, **options).stats.forward_s for _ in range(3))
    runs = [eb.gradient(model, INPUTS, wrt="k", **options).stats for _ in range(3)]
    ratio = min(run.reverse_s for run in runs) / forward_s
    report(what, ratio < 6, "about 5 forward runs at most", f"{ratio:.1f}")
finish()
