"""The wait for a gradient that has many new parameter values, and next to no work.

python bench/fixed_cost.py --millions 3 30
"""

import argparse
import tempfile
import time
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb


def squares(comm: Any, inputs: Any) -> None:
    grid = eb.Grid(comm, inputs["x"].shape)
    eb.add_misfit(grid.read(inputs["x"]) ** 2)


def measure(millions: float, repeats: int) -> list[float]:
    start, waits = np.random.default_rng(0).random((round(millions * 1000), 1000)), []
    with (
        tempfile.TemporaryDirectory() as folder,
        eb.value_and_gradient(
            squares, {"x": start}, ranks=8, wrt="x", dir=folder, progress=False
        ) as objective,
    ):
        for number in range(2 + repeats):
            values = start.ravel() + number
            began = time.monotonic()
            _, gradient = objective(values)
            waits.append(time.monotonic() - began)
            assert (gradient == 2 * values).all()
    return waits[2:]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=float, nargs="+", default=[3, 30])
    parser.add_argument("--repeats", type=int, default=5)
    given = parser.parse_args()
    for millions in given.millions:
        waits = measure(millions, given.repeats)
        print(f"{millions:g} million: median {median(waits):.2f} s, worst {max(waits):.2f} s")
