"""The budget that a refusal names is accepted, and so is every larger one."""

import re

import numpy as np
import pytest

import ebbtide as eb

UNITS = {"KiB": 1 << 10, "MiB": 1 << 20}


@pytest.mark.parametrize(
    "loops", [[(200, 1000), (500, 4000), (40, 10000)], [(20, 10000), (300, 1000), (150, 4000)]]
)
def test_with_several_loops(loops):
    def model(comm, inputs):
        total = inputs["k"] * 1.0
        for steps, cells in loops:
            start = total * eb.ones(cells)
            total = np.sum(eb.time_loop(lambda x, n: x + 0.01 * np.sin(x), start, steps))
        eb.add_misfit(total**2)

    traced = eb.trace(model, {"k": 1.0}, ranks=1)

    def plan(memory):
        return eb.plan(traced, {"k": 1.0}, memory=memory, wrt="k", disk=0)

    with pytest.raises(eb.Refused) as refusal:
        plan(1000)
    number, unit = re.search(r"needs ([\d.]+)(\w+) to", str(refusal.value)).groups()
    plan(number + unit)
    for more in range(1, 100):
        budget = int(float(number) * UNITS[unit] * (1 + more / 500))
        assert plan(budget).rank_bytes <= budget
