"""Gradients a day, with the queue kept full of one job.

    python bench/throughput.py PROGRAM INPUTS.npz --vary log_drag --cluster FILE -- --memory 128MiB

Each job has the input `--vary` changed in its last bits, so that it is computed anew and its answer
still agrees with `--answer`, a result of the unchanged job. The stretch runs from the first
submission until `--count` are saved. Work on those that are then unfinished is not counted, so
choose a multiple of the jobs that run at once. It needs only the binary and NumPy.
"""

import argparse
import math
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
from remote import ask, ebbtide

DAY_S = 86400
TOLERANCE = 1e-8


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("program", help="as `ebbtide trace` saves it")
    option("inputs", type=Path)
    option("options", nargs="*", help="for `ebbtide submit`, after --")
    option("--cluster", required=True, type=Path)
    option("--vary", required=True, metavar="NAME", help="an input of floats")
    option("--count", type=int, default=8)
    option("--waiting", type=int, default=8, help="the jobs to keep queued")
    option("--answer", type=Path, help="an .npz result [default: that of the first job]")
    options = parser.parse_intermixed_args()
    place, inputs = ("--cluster", options.cluster), dict(np.load(options.inputs))
    machines = [m for m in ask("machines", *place)["machines"] if m["up"] and not m["drain"]]
    cores = sum(machine["capacity"]["cores"] for machine in machines)
    answer = dict(np.load(options.answer)) if options.answer else {}
    dice, ours = np.random.default_rng(), set[str]()
    saved: list[Any] = []

    with tempfile.TemporaryDirectory() as folder:
        file, out = Path(folder, "inputs.npz"), Path(folder, "result.npz")
        try:
            while len(saved) < options.count:
                jobs = [job for job in ask("status", *place)["jobs"] if job["job"] in ours]
                if failed := [job for job in jobs if job["stage"] in ("failed", "cancelled")]:
                    raise SystemExit(f"job {failed[0]['job']} did not finish: {failed[0]['note']}")
                for job in (job for job in jobs if job["stage"] == "saved"):
                    ours.remove(job["job"])
                    saved.append(job)
                    sweeps = ask("result", job["job"], "--out", out, *place)
                    result = dict(np.load(out))
                    answer = answer or result
                    check(result, answer, job["job"])
                    print(
                        f"{job['job']}: {job['times']['ended'] - job['times']['started']:.1f} s, "
                        f"{sweeps['forward_s'] + sweeps['reverse_s']:.1f} in {sweeps['steps']} "
                        f"steps, on {job['cores']} cores of {job['machines']} machines",
                        flush=True,
                    )
                if sum(job["stage"] == "queued" for job in jobs) >= options.waiting:
                    time.sleep(1)
                    continue
                varied = inputs[options.vary]
                varied = varied + np.spacing(varied) * dice.integers(-2, 3, varied.shape)
                np.savez(file, **inputs | {options.vary: varied})
                ours.add(ask("submit", options.program, file, *place, *options.options)["job"])
        finally:
            for job in ours:
                ebbtide("cancel", job, *place)

    times = [job["times"] for job in saved]
    seconds = max(t["ended"] for t in times) - min(t["submitted"] for t in times)
    daily = len(saved) * DAY_S / seconds
    print(f"{len(saved)} gradients in {seconds:.0f} s on {cores} cores: {daily:.0f} a day.")
    for aim in (200, 2000):
        print(f"At that rate, {aim} a day need {math.ceil(cores * aim / daily)} cores.")


def check(result: dict[str, Any], answer: dict[str, Any], job: str) -> None:
    for name in ["misfit", *(name for name in answer if name.startswith("gradient_"))]:
        known = answer[name]
        if not np.linalg.norm(result[name] - known) <= TOLERANCE * np.linalg.norm(known):
            raise SystemExit(f"job {job} has a wrong {name}")


if __name__ == "__main__":
    main()
