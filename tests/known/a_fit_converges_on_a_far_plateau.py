"""A calibration says that it has converged only at a least, though one input holds unlike numbers.

The fit is `a * s / (k + s)`. From some starts `a` and `k` grow together until only their ratio is
felt. Which starts do so depends on rounding.
"""

import numpy as np
from checking import RUN, finish, report

import ebbtide as eb

FOOD = np.linspace(0, 1e-4, 20)


def uptake(p):
    return p[0] * FOOD / (p[1] + FOOD)


def model(comm, inputs):
    eb.add_residuals((uptake(inputs["p"][...]) - uptake([5, 2e-5])) / 0.02)


START = {"p": np.array([1, 8e-5])}
for what, options in ("control: a scale each", {"scale": np.array([1, 1e-5])}), ("no scale", {}):
    best = eb.calibrate(model, START, wrt="p", iterations=200, interpret=True, **options, **RUN)
    is_good = best.misfit < 1 or not (options or best.converged)
    report(what, is_good, "a misfit of 0", f"{best.misfit:.6g}, and {best.reason}")
finish()
