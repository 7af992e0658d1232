"""What it takes to trace and to plan the coastal model on many ranks: processor time, peak memory
and the program's bytes. Nothing is run, so the machine need not have room for the job.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from ebbtide.models.coastal_inputs import Case, make_inputs

REFUSED = 2


def measure(*arguments: object) -> tuple[str, str]:
    """What a command took on one thread, and what it printed."""
    command = [str(Path(sys.executable).with_name("ebbtide")), *map(str, arguments)]
    environment = os.environ | {"RAYON_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    with tempfile.TemporaryFile("w+") as log:
        child = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        _, status, used = os.wait4(child.pid, 0)
        child.returncode = os.waitstatus_to_exitcode(status)
        log.seek(0)
        said = log.read()
    # A plan that is refused for want of memory has done all the same work.
    if child.returncode != 0 and not (child.returncode == REFUSED and "the job needs" in said):
        raise SystemExit(said)
    return f"{used.ru_utime + used.ru_stime:.1f} s, {used.ru_maxrss / 2**20:.2f} GiB", said


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ranks", type=int, default=4096)
    parser.add_argument("--nx", type=int, default=4096)
    parser.add_argument("--ny", type=int, default=2048)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        inputs, program = Path(folder, "inputs.npz"), Path(folder, "program")
        np.savez(inputs, **make_inputs(Case(nx=given.nx, ny=given.ny, steps=2000)))
        took, _ = measure("trace", "coastal", inputs, "--ranks", given.ranks, "--out", program)
        print(f"tracing   {took}\nprogram   {program.stat().st_size / 1e6:.1f} MB", flush=True)
        took, plan = measure("plan", program, inputs)
        print(f"planning  {took}, with the inputs read\n\n{plan}")


if __name__ == "__main__":
    main()
