"""Checks two of the planner's guesses on the coastal model: the period, and the reverse pass.

Each period takes turns with the one that is chosen unasked, on an ample budget and on the least
that is allowed. Every answer is checked against the first.
"""

import argparse
import re
import tempfile
from collections import defaultdict
from functools import partial
from statistics import median
from typing import Any
from unittest.mock import patch

import numpy as np

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.models.coastal_model import coastal

PERIODS = [None, 1, 2, 3, 4]
TOLERANCE, MEMORY = 1e-11, 4 * 2**30


def least_budget(traced: eb.TracedModel, inputs: dict[str, Any]) -> str:
    try:
        eb.plan(traced, inputs, memory=1)
    except eb.Refused as refusal:
        return str(re.findall(r"needs (\S+)", str(refusal))[0])
    raise SystemExit("a budget of one byte was not refused")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(nx=256, ny=256, nz=16, steps=240, ranks=8, repeats=3).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    given = parser.parse_args()
    inputs = make_inputs(Case(nx=given.nx, ny=given.ny, nz=given.nz, steps=given.steps))
    jobs: list[tuple[int | None, eb.TracedModel, int | str]] = []
    for period in PERIODS:
        with patch.object(eb, "Grid", partial(eb.Grid, exchange_every=period)):
            traced = eb.trace(coastal, inputs, ranks=given.ranks)
        jobs += [(period, traced, MEMORY // given.ranks)]
        jobs += [(period, traced, least_budget(traced, inputs))]

    runs: dict[int, list[tuple[float, float]]] = defaultdict(list)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, eb.Cluster(dir=folder) as cluster:
        options: Any = {"cluster": cluster, "fresh": True, "progress": False}
        answer = eb.gradient(jobs[0][1], inputs, **options).gradient["depth"].values
        for _ in range(given.repeats):
            for number, (period, traced, memory) in enumerate(jobs):
                plain = eb.forward(traced, inputs, **options).stats
                result = eb.gradient(traced, inputs, memory=memory, **options)
                stats, error = result.stats, result.gradient["depth"].values - answer
                if stats.reused or not np.linalg.norm(error) < TOLERANCE * np.linalg.norm(answer):
                    raise SystemExit(f"the gradient with a period of {period} is wrong")
                sweeps = stats.forward_s + stats.reverse_s
                runs[number].append((sweeps, stats.reverse_s / plain.forward_s))

    print(
        "| Period | Budget | Both sweeps, s | Reverse: estimate | Measured |\n" + "|---" * 5 + "|"
    )
    for number, (period, traced, memory) in enumerate(jobs):
        estimate = eb.plan(traced, inputs, memory=memory).reverse_estimate
        times = ", ".join(f"{sweeps:.2f}" for sweeps, _ in runs[number])
        measured = median(reverse for _, reverse in runs[number])
        budget = memory if isinstance(memory, str) else "ample"
        print(f"| {period or 'chosen'} | {budget} | {times} | {estimate:.1f} | {measured:.1f} |")


if __name__ == "__main__":
    main()
