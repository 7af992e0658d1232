"""Times models that wait for reductions, on several machines, and checks every answer.

    reductions.py trace FOLDER                 writes the cases; needs the Python package
    reductions.py run FOLDER --cluster FILE    needs only the command and the standard library

Each gradient must have the checksum that one machine gives. To compare two releases, trace with
each one's Python and `--examples`, and run them in turn.
"""

import argparse
import importlib
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

# The arguments of each example's `make_inputs`.
EXAMPLES = {"flood": (256, 1000), "groundwater": (100, 10)}
LOOPS = ("sums", "minima", "solver")
STEPS = 1000


def sums(comm: Any, inputs: Any, kind: str = "SUM") -> None:
    import ebbtide as eb

    def step(x: Any, n: Any) -> Any:
        return 0.5 * x + comm.allreduce(x, getattr(eb, kind)) / (
            2 * comm.size if kind == "SUM" else 2
        )

    eb.default_wrt("x")
    x = eb.time_loop(step, inputs["x"][comm.rank], steps=STEPS)
    eb.add_misfit(x * inputs["x"][comm.rank], own=True)


def minima(comm: Any, inputs: Any) -> None:
    sums(comm, inputs, "MIN")


def solver(comm: Any, inputs: Any) -> None:
    """A step has the messages of a textbook turn of conjugate gradients, tested by its maximum."""
    import ebbtide as eb

    def step(x: Any, n: Any) -> Any:
        ahead, behind = ((comm.rank + by) % comm.size for by in (2, -2))
        image = 0.5 * (x + comm.sendrecv(x, dest=ahead, source=behind))
        x = image / comm.sum(x * image) ** 0.5
        return x * (1 + 0.1 * comm.sum(x * x)) / (1 + comm.allreduce(abs(x), eb.MAX))

    eb.default_wrt("x")
    x = eb.time_loop(step, inputs["x"][comm.rank], steps=STEPS)
    eb.add_misfit(x * inputs["x"][comm.rank], own=True)


def trace(given: argparse.Namespace) -> None:
    import numpy as np

    given.folder.mkdir(parents=True, exist_ok=True)
    sys.path.insert(0, str(given.examples))
    for name in (*EXAMPLES, *LOOPS):
        if name in EXAMPLES:
            file = given.examples / f"{name}.py"
            inputs = importlib.import_module(name).make_inputs(*EXAMPLES[name])
        else:
            file, inputs = Path(__file__), {"x": np.linspace(1, 2, given.ranks)}
        data, program = (given.folder / f"{name}.{end}" for end in ("npz", "program"))
        np.savez(data, **inputs)
        call(given, "trace", f"{file}:{name}", data, "--ranks", given.ranks, "--out", program)


def call(given: argparse.Namespace, *words: object) -> str:
    line = [given.ebbtide, *map(str, words)]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


def gradient(given: argparse.Namespace, name: str, machines: int) -> Any:
    case = [given.folder / f"{name}.{end}" for end in ("program", "npz")]
    where = ["--cluster", given.cluster, "--machines", machines, "--out", given.out]
    result = json.loads(call(given, "gradient", *case, *where, "--fresh", "--json"))
    if result["reused"] or result["machines"] != machines:
        raise SystemExit(f"{name} did not run on {machines} machines")
    return result


def run(given: argparse.Namespace) -> None:
    print(
        "| Case | Machines | First pass, s | Reverse, s | Wait, s | Misfit |\n" + "|---" * 6 + "|"
    )
    for name in given.cases:
        results = [gradient(given, name, machines) for machines in (1, given.machines)]
        if results[0]["checksum"] != results[1]["checksum"]:
            raise SystemExit(f"the gradient of {name} is not that of one machine")
        for result in results:
            seconds = " | ".join(
                f"{result[key]:.2f}" for key in ("forward_s", "reverse_s", "total_s")
            )
            print(f"| {name} | {result['machines']} | {seconds} | {result['misfit']} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("action", choices=["trace", "run"])
    add("folder", type=Path)
    add("--ebbtide", default="ebbtide", help="the command")
    add("--examples", type=Path, default=Path(__file__).resolve().parents[1] / "examples")
    add("--ranks", type=int, default=16)
    add("--cluster")
    add("--machines", type=int, default=8)
    add("--cases", nargs="+", choices=[*EXAMPLES, *LOOPS], default=[*EXAMPLES, *LOOPS])
    add("--out", default="gradient.npz", help="where the last result is left")
    given = parser.parse_args()
    (trace if given.action == "trace" else run)(given)


if __name__ == "__main__":
    main()
