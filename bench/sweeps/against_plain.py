"""Times gradients' sweeps on plain ranks and on blocks in turn, and checks that they agree.

python -m bench.sweeps.against_plain [words in the cases' names]
"""

import sys
import tempfile
from collections.abc import Iterator
from functools import partial
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb
from bench.sweeps.ported import ported
from ebbtide.models.coastal_inputs import Case, make_inputs


def heat(comm: eb.Comm, inputs: eb.Inputs, keeps_mean: bool = False) -> None:
    """The lightest of stencils. To keep its mean, every step must wait for a sum."""
    eb.default_wrt("k")
    grid = eb.Grid(comm, inputs["k"].shape)
    k = grid.read(inputs["k"])

    def step(t: Any, n: Any) -> Any:
        at = partial(grid.at, grid.exchange(t))
        t = t + k * (at(x=1) + at(x=-1) + at(y=1) + at(y=-1) - 4 * t)
        return t + (0.5 - grid.sum(t) / inputs["k"].size) if keeps_mean else t + 0.01

    eb.add_misfit(eb.time_loop(step, k, int(inputs["steps"])) ** 2)


def cases() -> Iterator[tuple[str, Any, Any, int]]:
    for nx, ny, nz, steps, ranks in [
        (64, 32, 1, 4000, 1),
        (256, 256, 1, 1000, 4),
        (1024, 1024, 1, 400, 32),
        (64, 32, 3, 4000, 1),
        (256, 256, 3, 400, 4),
        (64, 32, 16, 1000, 1),
        (64, 32, 16, 2000, 4),
        (128, 128, 8, 1000, 16),
        (256, 256, 16, 200, 8),
        (512, 512, 16, 200, 32),
    ]:
        inputs = make_inputs(Case(nx=nx, ny=ny, nz=nz, steps=steps))
        yield f"coastal {nx} x {ny} x {nz}", "coastal", inputs, ranks
        if nx >= 256:
            yield f"ported {nx} x {ny} x {nz}", ported, inputs, ranks
    for nx, ny, steps, ranks in [(64, 32, 20000, 1), (256, 256, 4000, 4), (2048, 2048, 300, 32)]:
        plate = {"k": np.random.default_rng(0).uniform(0.1, 0.2, (ny, nx)), "steps": steps}
        yield f"heat {nx} x {ny}", heat, plate, ranks
        yield f"summed {nx} x {ny}", partial(heat, keeps_mean=True), plate, ranks


def main() -> None:
    print(f"{'case':24}ranks  plain (s)  blocks (s)  gain")
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        run = partial(eb.gradient, cluster=cluster, fresh=True, progress=False)
        for name, model, inputs, ranks in cases():
            if sys.argv[1:] and not any(word in name for word in sys.argv[1:]):
                continue
            both = [eb.trace(model, inputs, ranks=ranks, plain_ranks=x) for x in (True, False)]
            results = [run(program, inputs) for program in 3 * both]
            for key, plain in results[0].gradient.items():
                gap = np.linalg.norm(results[1].gradient[key] - plain)
                assert gap <= 1e-9 * np.linalg.norm(plain), (name, key)
            times = [result.stats.forward_s + result.stats.reverse_s for result in results]
            before, after = median(times[::2]), median(times[1::2])
            row = f"{name:24}{ranks:5}{before:11.3f}{after:12.3f}{before / after:6.2f}"
            print(row, both[1].blocks.removeprefix("yes"), flush=True)


if __name__ == "__main__":
    main()
