"""Times a backup of three local nodes, a second with nothing new, and a restore to three others.

    backups.py [--results N] [--size ELEMENTS]

Every result that comes back is held to its closed form.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
from remote import ask, local_cluster

import ebbtide as eb


def squares(comm: eb.Comm, inputs: eb.Inputs) -> None:
    eb.add_misfit(inputs["x"][...] ** 2)


def timed(command: str, folder: Path, cluster: Path) -> None:
    began = time.monotonic()
    report = ask(command, folder, "--cluster", cluster)
    print(f"{command}: {time.monotonic() - began:.2f} s,", report, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--results", type=int, default=100)
    parser.add_argument("--size", type=int, default=3_100_000, help="of each gradient")
    given = parser.parse_args()
    x = np.arange(float(given.size))
    program = eb.trace(squares, {"x": x}, ranks=1)
    with TemporaryDirectory() as root, ThreadPoolExecutor(4) as pool:
        old, new, backup = (Path(root, name) for name in ("old", "new", "backup"))

        def save(number: int) -> Any:
            job = eb.submit(program, {"x": x + number}, wrt=["x"], interpret=True, cluster=old)
            job.wait(progress=False)
            return job.id

        def check(number: int, job: str) -> None:
            ask("result", job, "--cluster", new, "--out", out := Path(root, f"{job}.npz"))
            np.testing.assert_array_equal(np.load(out)["gradient_x"], 2 * (x + number))
            out.unlink()

        with local_cluster(old, 3, 3):
            # Most receipts of a large store are filed.
            ask("limit", "--listed", max(4, given.results // 10), "--cluster", old)
            jobs = list(pool.map(save, range(given.results)))
            timed("backup", backup, old)
            timed("backup", backup, old)
        with local_cluster(new, 3, 3):
            timed("restore", backup, new)
            list(pool.map(check, range(given.results), jobs))


if __name__ == "__main__":
    main()
