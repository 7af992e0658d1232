"""Times every second state against every state, and snapshots on disk against none.

python -m bench.machines.halves EBBTIDE [lone]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import numpy as np

from bench.machines.nodes import NETWORKS, running
from ebbtide.models.coastal_inputs import Case, make_inputs

COMMAND, FOLDER = sys.argv[1], Path(tempfile.gettempdir())
VARIANTS = {"1/2": "2", "1/4": "4", "h/2": "2", "h/4": "4"}


def job(side: int, steps: int, ranks: int) -> list[str]:
    inputs, program = (FOLDER / f"halves-{side}-{steps}.{end}" for end in ("npz", "program"))
    if not program.exists():
        np.savez(inputs, **make_inputs(Case(nx=side, ny=side, steps=steps)))
        line = [COMMAND, "trace", "coastal", inputs, "--ranks", ranks, "--out", program]
        subprocess.run([*map(str, line)], check=True, capture_output=True)
    return [COMMAND, "gradient", str(program), str(inputs), "--fresh", "--json"]


def times(*lines: list[str]) -> str:
    outs = (["--out", str(FOLDER / f"halves{n}.npz")] for n in range(4))
    runs = [
        subprocess.Popen(line + next(outs), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        for line in lines
    ]
    results: list[Any] = [json.loads(run.communicate()[0]) for run in runs]
    first, back, repeats = (
        np.mean([result[key] for result in results])
        for key in ("forward_s", "reverse_s", "recomputed_steps")
    )
    return f"{first:.2f}+{back:.2f} r{repeats:.0f} {results[0]['checksum'][:4]}"


def choose(variant: str) -> None:
    os.environ["EBBTIDE_FUSED"] = VARIANTS[variant]
    os.environ.pop("EBBTIDE_HALVES", None)
    if variant.startswith("h"):
        os.environ["EBBTIDE_HALVES"] = "1"


def main() -> None:
    nodes = argparse.Namespace(
        ebbtide=COMMAND, network="cloud", threads=8, memory="24GiB", port=14000
    )
    is_lone = len(sys.argv) > 2
    for variant in ["1/4", "h/4"] if is_lone else VARIANTS:
        choose(variant)
        lone = [*job(1024, 320, 512), "--memory", "64MiB", "--dir", str(FOLDER / "halves")]
        small = [*job(181, 1000, 8), "--threads", "8", "--memory", "200MiB", "--dir"]
        four = [
            ["taskset", "-c", f"{8 * n}-{8 * n + 7}", *small, str(FOLDER / f"halves{n}")]
            for n in range(4)
        ]
        print(variant, "1024:", times(lone), "| 4x181:", times(*four), end=" | ", flush=True)
        with running(nodes, 4) as cluster:
            on = ["--cluster", str(cluster.file), "--machines", "4", "--memory"]
            print("blocks:", times([*job(362, 1000, 64), *on, "100MiB"]), flush=True)
    choose("1/2")
    for name in ("disk", "none"):
        if is_lone:
            line = [*job(1024, 1000, 512), "--memory", "32MiB", "--dir", str(FOLDER / "halves")]
            print(name, times(line), flush=True)
            os.environ["EBBTIDE_NO_SHELF"] = "1"
            continue
        with running(nodes, 4) as cluster:
            on = ["--cluster", str(cluster.file), "--machines", "4", "--memory"]
            print(name, times([*job(362, 4000, 64), *on, "67MiB"]), flush=True)
        os.environ["EBBTIDE_NO_SHELF"] = "1"
    if is_lone:
        return
    nodes.network = "far"
    NETWORKS["far"] = (2000, 2000, 400)
    for name in ("last", "first"):
        with running(nodes, 4) as cluster:
            on = ["--cluster", str(cluster.file), "--machines", "4", "--disk", "0", "--memory"]
            print("online repeats", name, times([*job(362, 1000, 64), *on, "100MiB"]), flush=True)
        os.environ["EBBTIDE_AWAITED"] = "1"


if __name__ == "__main__":
    main()
