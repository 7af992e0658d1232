"""The models whose programs and results each release leaves here."""

import numpy as np

import ebbtide as eb


def ring(comm, inputs):
    """Passes a mixture of many functions round the ranks."""
    start = inputs["x"][comm.rank]

    def step(x, n):
        waves = np.sin(x) * np.cos(start) + np.tanh(x) - np.arctan(x) * np.exp(-x * x)
        roots = np.sqrt(1 + x * x) + np.cbrt(2 + x * x) + (1.5 + np.abs(x)) ** 0.3
        logs = np.log(2 + x * x) + np.log1p(x * x) + np.expm1(-np.abs(x)) + np.arctan2(x, 2 + start)
        mixed = np.where(x > 0.5, waves, np.maximum(waves, -0.2)) + np.cumsum(logs / roots) / 50
        comm.send(0.2 * mixed, (comm.rank + 1) % comm.size, tag=7)
        x = 0.5 * start + comm.recv(x.shape, (comm.rank - 1) % comm.size, tag=7)
        eb.add_misfit(x * x, own=True)
        return x

    eb.check(np.all(start < 10), "x is too large")
    eb.default_wrt("x")
    eb.record("total", comm.sum(eb.time_loop(step, start, steps=int(inputs["steps"]))))
