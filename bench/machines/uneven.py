"""Measures what one machine at half speed adds to a gradient's wait.

    uneven.py --cluster FILE --machines N -- PROGRAM INPUTS OPTIONS...
    uneven.py --steal SECONDS

The first form runs the job on sound machines, and prints `slow` when the caller should slow one
down: part of the way through the next run, which is followed by one that is slow from its start.
The second form does the slowing. Run as root on that machine, it takes every core for half of each
400 microseconds, as a crowded host would. Only the standard library is needed.
"""

import argparse
import multiprocessing
import os
import sys
import time
from pathlib import Path
from typing import Any

from bench.machines.losses import Bench

SLICE_S = 200e-6


def steal(core: int, seconds: float) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    end = time.monotonic() + seconds
    while (start := time.monotonic()) < end:
        while time.monotonic() < start + SLICE_S:
            pass
        time.sleep(SLICE_S)


def measure(given: argparse.Namespace) -> None:
    bench, options, told = Bench(given, given.cluster), ["--machines", given.machines], False

    def watch(status: dict[str, Any]) -> None:
        nonlocal told
        if not told and status["fraction"] >= given.at:
            told = True
            print("slow", flush=True)

    # The first run compiles, and rates the machines.
    bench.run(options)
    usual = bench.run(options)[-1]
    print(f"sound: {usual['time']:.1f} s", flush=True)
    for name in (f"slow from {given.at:.0%}", "slow from the start"):
        last = bench.run(options, watch)[-1]
        if last["checksum"] != usual["checksum"]:
            raise SystemExit("the bits differ")
        added = last["time"] / usual["time"] - 1
        print(f"{name}: {last['time']:.1f} s, {added:+.0%}, {last['recoveries']} moves", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("job", nargs="*", help="the arguments of `ebbtide submit`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--cluster", type=Path)
    add("--machines", type=int, default=8)
    add("--at", type=float, default=0.5, help="the part of the job that is done by then")
    add("--steal", type=float, metavar="SECONDS")
    given = parser.parse_args()
    if given.steal:
        cores = os.sched_getaffinity(0)
        with multiprocessing.Pool(len(cores)) as pool:
            pool.starmap(steal, [(core, given.steal) for core in cores], chunksize=1)
    elif given.cluster and given.job:
        measure(given)
    else:
        parser.error("give a cluster and a job, or --steal")


if __name__ == "__main__":
    main()
