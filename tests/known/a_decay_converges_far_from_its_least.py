"""A calibration says that it has converged only at a least, though one input holds unlike numbers.

The fit is `a * exp(-k * t) + c`, with `k` in 1/s. Where it stops depends on the last bits of the
readings, so a processor that rounds `exp` otherwise may need another draw of their noise.
"""

import numpy as np
from checking import RUN, finish, report

import ebbtide as eb

HOURS = np.linspace(0, 25, 40)
NOISE = np.random.default_rng(0).normal(size=144**2 + 132)[-40:]
START = {"p": np.array([1, 1e-6, 0])}


def curve(p):
    return p[0] * np.exp(-p[1] * HOURS * 3600) + p[2]


def model(comm, inputs):
    seen = curve([5, 5e-5, 30]) + 0.02 * NOISE
    eb.add_residuals((curve(inputs["p"][...]) - seen) / 0.02)


for what, options in ("control: Gauss-Newton", {"method": "gauss-newton"}), ("the default", {}):
    best = eb.calibrate(model, START, wrt="p", iterations=100, interpret=True, **options, **RUN)
    is_good = best.misfit < 16 or not (options or best.converged)
    report(what, is_good, "a misfit of 15.7", f"{best.misfit:.6g}, and {best.reason}")
finish()
