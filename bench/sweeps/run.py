"""Times `forward` and `gradient` on the coastal model, and checks every answer."""

import argparse
import json
import os
import shlex
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

from bench.cases import ANSWERS, BENCHMARKS, Benchmark, worst_error
from bench.sweeps.peers import Peers
from bench.timing import ebbtide
from ebbtide.models.coastal_inputs import make_inputs

MIB = 2**20


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--cases", nargs="+", choices=BENCHMARKS, default=list(BENCHMARKS))
    add("--repeats", type=int, default=3, help="rounds of every program, taken in turn")
    add("--first-core", type=int, default=0, help="a case takes the cores from this one on")
    add("--peers", type=Path, help="a folder with forward.cpp, to_raw.py and tuned_jax.py")
    add("--peer-python", type=Path, default=Path(sys.executable), help="a Python with mpi4jax")
    add("--enzyme", type=Path, help="with --peers, a folder of the expert's built gradients")
    add("--main-answer", type=Path, help="a fuller answer to the main job, to check as well")
    add("--options", type=shlex.split, default=[], help="more, as in --options='--vectors avx2'")
    add("--json", type=Path, help="where to save every run's figures")
    return parser.parse_args()


def measure(name: str, arguments: argparse.Namespace, work: Path) -> dict[str, Any]:
    benchmark = BENCHMARKS[name]
    cores = [core for core in sorted(os.sched_getaffinity(0)) if core >= arguments.first_core]
    cores = cores[: benchmark.cores]
    answers = [ANSWERS / f"{name}.npz"]
    if name == "main" and arguments.main_answer:
        answers.append(arguments.main_answer)
    arrays, inputs, out = make_inputs(benchmark.case), work / "inputs.npz", work / "result.npz"
    np.savez(inputs, **arrays)
    job = ["coastal", inputs, "--ranks", benchmark.ranks]
    job += ["--memory", benchmark.memory] if benchmark.memory else []
    job += arguments.options

    def run(command: str) -> dict[str, Any]:
        report = ebbtide(cores, command, *job, "--out", out, "--dir", work / "store", "--fresh")
        errors = [worst_error(np.load(out), np.load(a), command == "gradient") for a in answers]
        ran = not report["reused"] and report["steps"] == benchmark.case.steps
        if not (ran and all(error < benchmark.tolerance for error in errors)):
            raise SystemExit(f"{name}: {command} is wrong, by {errors}: {report}")
        print(f"{name}: {command} took {report['total_s']:.2f} s", file=sys.stderr)
        return report | {"error": max(errors)}

    runs: dict[str, list[Any]] = defaultdict(list)
    peer_runs: dict[str, list[float]] = defaultdict(list)
    peers = None
    for _ in range(arguments.repeats):
        runs["gradient"].append(run("gradient"))
        if arguments.peers and not peers:
            solved = work / "solved.npz"
            np.savez(solved, **arrays, **np.load(out))
            peers = Peers(arguments, benchmark, cores, solved)
        runs["forward"].append(run("forward"))
        for peer, seconds in (peers.seconds() if peers else {}).items():
            peer_runs[peer].append(seconds)
    return {"cores": len(cores), "plan": ebbtide(cores, "plan", *job), **runs, "peers": peer_runs}


def show(name: str, benchmark: Benchmark, figures: dict[str, Any]) -> None:
    case, plan, gradients = benchmark.case, figures["plan"], figures["gradient"]
    print(f"\n{name}: {case.nx} x {case.ny} x {case.nz}, {case.steps} steps,", end=" ")
    print(f"{benchmark.ranks} ranks, {figures['cores']} cores")
    times = {
        "forward": [run["forward_s"] for run in figures["forward"]],
        "gradient: first pass": [run["forward_s"] for run in gradients],
        "gradient: reverse pass": [run["reverse_s"] for run in gradients],
        "gradient: both sweeps": [run["forward_s"] + run["reverse_s"] for run in gradients],
        "gradient: whole wait": [run["total_s"] for run in gradients],
    } | figures["peers"]
    print(f"  {'':28} {'median s':>9} {'core-ns/cell-step':>18}  every run, s")
    for row, seconds in times.items():
        core_ns = 1e9 * median(seconds) * figures["cores"] / benchmark.cell_steps
        each = " ".join(f"{one:.4g}" for one in seconds)
        print(f"  {row:28} {median(seconds):9.4g} {core_ns:18.1f}  {each}")

    usual = {row: median(seconds) for row, seconds in times.items()}
    forward, sweeps = usual["forward"], usual["gradient: both sweeps"]
    print(f"  the reverse pass takes {usual['gradient: reverse pass'] / forward:.2f} forward runs")
    if "forward.cpp" in usual:
        cpp = usual["forward.cpp"]
        print(f"  in runs of forward.cpp: forward {forward / cpp:.2f}, gradient {sweeps / cpp:.2f}")
    for peer in ("tuned_jax.py", "Enzyme"):
        if rows := [seconds for row, seconds in usual.items() if row.startswith(peer)]:
            print(f"  the gradient is {min(rows) / sweeps:.2f} times as fast as {peer}'s best")
    outside = [run["total_s"] - run["forward_s"] - run["reverse_s"] for run in gradients]
    print(f"  outside the sweeps: {outside[0]:.2f} s with compiling, {min(outside):.2f} s at best")

    def most(key: str) -> str:
        return f"{max(run[key] for run in gradients) / MIB:.1f}"

    print(f"  MiB, fullest rank: {plan['rank_bytes'] / MIB:.1f} planned;", end=" ")
    print(f"{most('peak_rank_bytes')} held")
    print(f"  MiB, all ranks: {plan['total_bytes'] / MIB:.1f} planned;", end=" ")
    print(f"resident: {most('worker_bytes')} in workers, {most('other_bytes')} in node and client")
    print(f"  {gradients[0]['recomputed_steps']} steps repeated;", end=" ")
    print(f"worst error {max(run['error'] for run in gradients):.1e}", flush=True)


def main() -> None:
    arguments, results = parse_arguments(), {}
    for name in arguments.cases:
        # The store starts empty, so that the first run compiles. /tmp may not be a disk.
        with tempfile.TemporaryDirectory(prefix="ebbtide-bench-", dir="/var/tmp") as work:
            results[name] = measure(name, arguments, Path(work))
        show(name, BENCHMARKS[name], results[name])
        if arguments.json:
            arguments.json.write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    main()
