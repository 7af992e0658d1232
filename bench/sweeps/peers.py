"""Runs other implementations of the coastal model, one MPI rank on each core.

Their folder holds `forward.cpp`, a hand-tuned forward run; `to_raw.py`, which writes its input;
and `tuned_jax.py`, a gradient in JAX and mpi4jax. An expert's gradient with Enzyme is built
elsewhere, as `gradient-NX` for each width of grid.
"""

import argparse
import os
import re
import subprocess
import sys
from pathlib import Path

from bench.cases import Benchmark
from bench.timing import pinned

ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1"}
JAX_ALLOCATOR = {
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": "100000000000",
    "MALLOC_ARENA_MAX": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
}
CXX = ["mpicxx", "-std=c++17", "-O3", "-march=native", "-ffast-math", "-Wno-ignored-attributes"]
# The peers are built with fast-math, so they are held to less than Ebbtide is.
TOLERANCE = 1e-8
# Past this a run takes minutes: a warm-up tells nothing, and JAX runs out of memory.
SMALL_CELL_STEPS = 10**9
# With this many, the expert's gradient takes the main job's budget of 512 x 128 MiB.
MAIN_SNAPSHOTS = 142


class Peers:
    def __init__(
        self, arguments: argparse.Namespace, benchmark: Benchmark, cores: list[int], solved: Path
    ) -> None:
        """`solved` holds the inputs with a checked answer, by which the peers check their own."""
        folder, self.enzyme = arguments.peers, arguments.enzyme
        self.folder, self.python, self.benchmark = folder, arguments.peer_python, benchmark
        self.cores, self.solved = cores, solved
        self.raw, self.forward = solved.with_suffix(".raw"), solved.with_name("forward")
        subprocess.run([sys.executable, folder / "to_raw.py", solved, self.raw], check=True)
        sizes = [f"-DNX={benchmark.case.nx}", f"-DNZ={benchmark.case.nz}"]
        subprocess.run([*CXX, *sizes, folder / "forward.cpp", "-o", self.forward], check=True)

    def seconds(self) -> dict[str, float]:
        """One launch of each. On a small case a peer warms up, and gives its median of three."""
        small = self.benchmark.cell_steps < SMALL_CELL_STEPS
        printed = self.launch({}, self.forward, self.raw, 3 if small else 1)
        times = {"forward.cpp": figure(r"forward: (\S+) s", printed)}
        script, case = self.folder / "tuned_jax.py", self.benchmark.case
        for window in (case.observe_every, case.steps) if small else ():
            printed = self.launch(JAX_ALLOCATOR, self.python, script, self.solved, window)
            core_s = 1e-9 * figure(r"gradient: (\S+) core-ns", printed) * self.benchmark.cell_steps
            times[f"tuned_jax.py, window {window}"] = core_s / len(self.cores)
        tried = (case.observe_every, case.steps) if small else (MAIN_SNAPSHOTS,)
        for snapshots in tried if self.enzyme else ():
            program = self.enzyme / f"gradient-{case.nx}"
            printed = self.launch({}, program, self.raw, snapshots, 3 if small else 1)
            times[f"Enzyme, {snapshots} snapshots"] = figure(r"gradient: (\S+) s", printed)
        return times

    def launch(self, settings: dict[str, str], *line: object) -> str:
        ranks = [word for core in self.cores for word in (":", "-n", "1", *pinned([core], *line))]
        mpirun = ["mpirun", "--use-hwthread-cpus", "--bind-to", "none", *ranks[1:]]
        environment = os.environ | ENVIRONMENT | settings
        printed = subprocess.check_output(mpirun, env=environment, text=True)
        errors = [float(error) for error in re.findall(r"relative error (\S+)", printed)]
        if not errors or not all(error < TOLERANCE for error in errors):
            raise SystemExit(f"a peer's answer differs:\n{printed}")
        return printed


def figure(pattern: str, printed: str) -> float:
    (found,) = re.findall(pattern, printed)
    return float(found)
