"""Times the placing and tracing of a satellite's swath, and a gradient with it.

python -m bench.setup.observations --points 10000000 --curved
"""

import argparse
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np

import ebbtide as eb

SIDE, STEPS, DT = 1024, 400, 10.0


def waves(comm: eb.Comm, inputs: eb.Inputs) -> None:
    grid = eb.Grid(comm, (SIDE, SIDE), wet=inputs["mask"])
    swath = eb.Observations(grid, inputs, "swath", dt=DT, steps=STEPS)

    def step(eta: Any, n: Any) -> Any:
        def compare(points: Any) -> None:
            eb.add_residuals(points.residuals("eta", points.interpolate(eta), sigma=1.0))

        swath.when_due(n, compare)
        # A level sea stays level, but a step has work enough for blocks.
        slopes = [eb.shift(eta, y, x) * wet - eta * eb.shift(wet, y, x) for y, x in around]
        return grid.exchange(eta + 0.01 * sum(np.sin(np.tanh(x)) for x in slopes))

    wet, around = grid.read_padded(inputs["mask"]), [(0, 1), (1, 0), (0, -1), (-1, 0)]
    eb.time_loop(step, grid.read_padded(inputs["eta"]), STEPS)


@contextmanager
def timed(what: str) -> Iterator[None]:
    wall, cpu = time.perf_counter(), time.process_time()
    yield
    print(f"{what}: {time.perf_counter() - wall:.1f} s, {time.process_time() - cpu:.1f} s of CPU")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--points", type=int, default=10_000_000)
    parser.add_argument("--ranks", type=int, default=32)
    parser.add_argument("--curved", action="store_true")
    parser.add_argument("--plain-ranks", action="store_true")
    options, rng = parser.parse_args(), np.random.default_rng(0)

    def position(row: Any, column: Any) -> dict[str, Any]:
        return {"lat": 40 + 0.01 * row + 1e-6 * options.curved * column**2, "lon": 0.01 * column}

    ones, seen = np.ones((SIDE, SIDE)), rng.normal(size=options.points)
    inputs = position(*np.indices(ones.shape)) | {"mask": ones, "eta": ones}
    swath = position(*rng.uniform(0, SIDE - 1, (2, options.points)))
    swath |= {"time": rng.uniform(0, STEPS * DT, options.points), "eta": seen}
    with timed("placed"):
        inputs = eb.with_observations(inputs, "swath", swath)
    with timed("traced"):
        program = eb.trace(waves, inputs, ranks=options.ranks, plain_ranks=options.plain_ranks)
    result = eb.gradient(program, inputs, wrt="eta", progress=False, fresh=True)
    np.testing.assert_allclose(result.misfit, 0.5 * np.sum((1 - seen) ** 2))
    np.testing.assert_allclose(result.gradient["eta"].sum(), np.sum(1 - seen))
    stats = result.stats
    print(f"gradient: {stats.total_s:.1f} s, {stats.forward_s + stats.reverse_s:.1f} s in sweeps")
    print(f"{program.blocks}; {result.rank_check}")


if __name__ == "__main__":
    main()
