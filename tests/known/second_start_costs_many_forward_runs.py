"""Promise D5 (W33): the reverse pass takes at most 5 forward runs.

A WENO model has one more term, outside its time loop, in which one cell is 1e-200. That should
cost next to nothing. In processor time, the gradient less a forward run goes from about 3.6
forward runs to 7.5, at every gradient.

Cause: crates/node/src/lead.rs starts the whole job again at the first alarm, with the careful
adjoint in every step.

Rule: at an alarm, reverse only that step again with the careful adjoint, from the cotangents
that it began with. The inputs alone still decide the bits, and plans have room for both
adjoints already. That costs a copy of the cotangents in each step. A model whose every step
needs care stays slow.
"""

import sys
from functools import partial

import numpy as np
from processor_time import least_times
from store_nodes import finish, report

import ebbtide as eb

sys.path.insert(0, ".")
from bench.suite import models

STEPS = 600


def dye(comm, inputs):
    """The benchmarks' WENO, and one more term in the form of Michaelis and Menten."""
    models.weno(eb, np, comm, inputs)
    grid = eb.Grid(comm, inputs["dye"].shape[1:], halo=3, periodic=True)
    eb.add_misfit(1 / (1 + 0.5 / grid.read(inputs["dye"])))


usual = {"dye": np.random.default_rng(0).uniform(0.5, 1.5, (8, 48, 48)), "steps": STEPS}
tail = usual | {"dye": usual["dye"].copy()}
tail["dye"][0, 3, 4] = 1e-200
traced = eb.trace(dye, usual, ranks=1)
runs = {
    name: partial(eb.gradient, traced, inputs, wrt="dye")
    for name, inputs in {"usual": usual, "tail": tail}.items()
}
times, results = least_times(runs | {"forward": partial(eb.forward, traced, usual)}, rounds=5)
control, ratio = (times[name] / times["forward"] - 1 for name in runs)
report("control: second starts with ordinary values", 0, results["usual"].stats.recoveries)
report(
    "the reverse pass with one cell of 1e-200, as in a plume's tail",
    f"within a quarter of the control's {control:.1f} forward runs",
    f"{ratio:.1f}, with {results['tail'].stats.recoveries} second starts",
    ratio <= 1.25 * control,
)
finish()
