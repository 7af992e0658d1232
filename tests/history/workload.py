"""Writes the programs and inputs that `clients.py` submits, so that it needs no Python package.

workload.py FOLDER        for sixteen machines of five cores, and a spare or two
"""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

EXECUTABLE = Path(sys.executable).with_name("ebbtide")
EXAMPLES = Path(__file__).parents[2] / "examples"
SMALL_MODELS = Path(__file__).absolute().parents[1] / "small_models.py"
MIB = 2**20
COMPLAINT = "the model has had enough"


def doomed(comm, inputs):
    """Fails its own check in the last step, long enough after its start to be interrupted."""
    steps = int(inputs["steps"])

    def step(x, n):
        eb.check(n < steps - 1, COMPLAINT)
        comm.send(np.sin(x), (comm.rank + 1) % comm.size)
        return comm.recv(x.shape, (comm.rank - 1) % comm.size)

    eb.default_wrt("x")
    eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], steps=steps), own=True)


class Workload:
    def __init__(self, folder):
        self.folder, self.cases = folder, {}

    def add(self, family, model, inputs, ranks, budget, options, habits, vary=None, **outcome):
        """With `vary`, a second case differs from the first in one value of that input."""
        variants = [inputs]
        if vary:
            variants.append(inputs | {vary: inputs[vary].copy()})
            variants[1][vary][tuple(n // 2 for n in inputs[vary].shape)] += 1e-7
        for number, arrays in enumerate(variants):
            name = f"{family}{number}"
            np.savez(self.folder / f"{name}.npz", **arrays)
            self.cases[name] = outcome | {
                "family": family,
                "program": f"{family}.program",
                "inputs": f"{name}.npz",
                "ranks": ranks,
                "budget": budget,
                "options": ["--memory", f"{budget}B", *options.split()],
                "habits": habits.split(),
            }
        trace = [EXECUTABLE, "trace", model, f"{family}0.npz", "--ranks", str(ranks)]
        subprocess.run([*trace, "--out", f"{family}.program"], cwd=self.folder, check=True)

    def add_small_jobs(self, options, doomed_steps):
        """A stream of results, a model that fails, and a job that cannot fit."""
        tiny = make_inputs(Case(37, 29, 3, 60, 24, 10))
        self.add("tiny", "coastal", tiny, 2, 4 * MIB, options, "gradient reuse follow", "depth")
        self.add("large", "coastal", tiny, 3, 1024, options, "gradient", error="budget", exit=2)
        inputs = {"x": np.ones((2, 8)), "steps": doomed_steps}
        model = f"{Path(__file__).absolute()}:doomed"
        self.add("doomed", model, inputs, 2, 8 * MIB, options, "follow", error=COMPLAINT, exit=1)

    def save(self):
        (self.folder / "workload.json").write_text(json.dumps(self.cases, indent=1))
        return self.folder / "workload.json"


def main(folder):
    sys.path.append(str(EXAMPLES))
    import drifters

    folder.mkdir(parents=True, exist_ok=True)
    workload = Workload(folder)
    grid, wide = make_inputs(Case(steps=2000)), "--machines 16 --threads 4"
    habits = "follow duplicate"
    workload.add("main", "coastal", grid, 512, 48 * MIB, wide, habits, "depth", offline=True)
    narrow, habits = "--machines 3 --threads 1", "follow duplicate cancel"
    bay = make_inputs(Case(256, 256, 16, 1500))
    workload.add("bay", "coastal", bay, 12, 96 * MIB, narrow, habits, "depth", offline=True)
    # Memory alone would repeat too many steps. The planner chooses the machines.
    tight = make_inputs(Case(256, 256, 16, 1500, seed=1))
    workload.add("spill", "coastal", tight, 12, 48 * MIB, "--threads 1", habits, "depth")
    # Slowed down, so that the drifters go no further than their slots allow for.
    tracks = drifters.make_inputs(steps=4000)
    tracks["tide"] /= 20
    model = f"{EXAMPLES.absolute()}/drifters.py:drifters"
    workload.add("drifters", model, tracks, 6, 32 * MIB, narrow, habits, "stream")
    forcing = np.random.default_rng(0).random((10_000, 3, 16))
    inputs, model = {"x": np.ones((3, 16)), "forcing": forcing}, f"{SMALL_MODELS}:forced"
    workload.add("forced", model, inputs, 3, 8 * MIB, narrow, "follow", "forcing")
    workload.add_small_jobs("--machines 2 --threads 1", doomed_steps=10_000)
    workload.save()


if __name__ == "__main__":
    main(Path(sys.argv[1]))
