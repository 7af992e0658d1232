"""Promise D5 (W8): the reverse pass takes at most 5 forward runs.

The benchmarks' WENO runs on one core, in the budget that a refusal names as enough. The
gradient's processor time, less a forward run's, must be at most 5 of those. It is about 6, and
3.6 with room for every step.

Cause: crates/schedule/src/planner.rs limits only the repeats, to 2 for each step, whatever the
adjoint costs.

Rule: by default, allow only the repeats that the adjoint's estimated cost leaves of 5 forward
runs, and name that budget in the refusal. Heavy models then need more memory, or
`--max-recompute`. The limit holds only as well as the estimate does.

The figures depend on the processor, so run it three times.
"""

import re
import sys
from functools import partial

import numpy as np
from processor_time import least_times
from store_nodes import finish, report

import ebbtide as eb

sys.path.insert(0, ".")
from bench.suite import models

STEPS = 3000
inputs = {"dye": np.random.default_rng(0).uniform(0.5, 1.5, (8, 48, 48)), "steps": STEPS}
traced = eb.trace(partial(models.weno, eb, np), inputs, ranks=1)
try:
    eb.plan(traced, inputs, wrt="dye", memory=1000, disk=0)
except eb.Refused as refusal:
    named = re.search(r"needs (\S+) to", str(refusal))[1]
budgets = {
    "control: with room for every step": "1GiB",
    f"in the {named} that a refusal names": named,
}
runs = {
    what: partial(eb.gradient, traced, inputs, wrt="dye", memory=memory, disk=0)
    for what, memory in budgets.items()
}
times, results = least_times(runs | {"forward": partial(eb.forward, traced, inputs)})
for what in runs:
    ratio, repeats = (
        times[what] / times["forward"] - 1,
        results[what].stats.recomputed_steps / STEPS,
    )
    got = (
        f"{ratio:.1f}: {times[what]:.1f} s against "
        f"{times['forward']:.1f} s, with {repeats:.2f} repeats a step"
    )
    report(what, "a reverse pass of at most 5 forward runs", got, ratio <= 5)
finish()
