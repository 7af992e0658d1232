"""The benchmark's cases, and their known answers.

`answers/NAME.npz` holds a misfit, and for each gradient a lattice of samples and of block sums.
Those of A and B come from the serial JAX model that `tests/oracle.py` holds. The main job is too
large for it, so that answer comes from a separate MPI program, differentiated by Enzyme.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.models.coastal_inputs import Case

ANSWERS = Path(__file__).with_name("answers")
PARAMETERS = ("depth", "log_drag", "log_mix")


@dataclass(frozen=True)
class Benchmark:
    case: Case
    ranks: int
    # With `None`, all of them.
    cores: int | None
    memory: str | None = None
    tolerance: float = 1e-10

    @property
    def cell_steps(self) -> int:
        return self.case.nx * self.case.ny * self.case.nz * self.case.steps


BENCHMARKS = {
    "A": Benchmark(Case(nx=64, ny=32, steps=200), ranks=1, cores=1),
    "B": Benchmark(Case(nx=256, ny=256, steps=200), ranks=8, cores=8),
    "main": Benchmark(Case(), ranks=512, cores=None, memory="128MiB", tolerance=1e-9),
}


def worst_error(result: Mapping[str, Any], answer: Mapping[str, Any], gradients: bool) -> float:
    """The greatest relative L2 error. An answer may hold whole gradients, samples or block sums."""
    pairs = [(result["misfit"], answer["misfit"])]
    for name in PARAMETERS if gradients else ():
        gradient = result["gradient_" + name]
        kinds = [kind for kind in ("gradient", "sample", "blocks") if f"{kind}_{name}" in answer]
        if not kinds:
            raise SystemExit(f"the known answer says nothing of {name}")
        for kind in kinds:
            known = answer[f"{kind}_{name}"]
            rows, columns = known.shape
            blocks = gradient.reshape(rows, gradient.shape[0] // rows, columns, -1)
            pairs.append((blocks.sum((1, 3)) if kind == "blocks" else blocks[:, 0, :, 0], known))
    return float(np.max([np.linalg.norm(a - b) / np.linalg.norm(b) for a, b in pairs]))
