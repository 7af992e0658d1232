"""Follows one gradient on a running cluster, and tells where its wait went.

    follow.py --cluster FILE [--checksum HEX] -- PROGRAM INPUTS OPTIONS...

It prints a line whenever the job's stage, machines or checkpoint change, so that the caller can
take machines away at a chosen moment, and then each epoch's time for a step in each sweep. Only the
command and the standard library are needed.
"""

import argparse
import json
import sys
import tempfile
import time
from itertools import groupby
from pathlib import Path
from typing import Any

from bench.machines.losses import Trace
from bench.machines.nodes import ask

POLL_S = 0.25
SHOWN = ("stage", "machines", "recoveries", "checkpoint", "note")
SWEEPS = {"forward": "forward_steps", "reverse": "reversed_steps"}


def step_times(trace: Trace) -> None:
    """From the first sign of a new step to the last, so that neither end's stall is counted."""
    for (epoch, stage), statuses in groupby(trace, lambda s: (s["recoveries"], s["stage"])):
        if key := SWEEPS.get(stage):
            moves = [next(same) for _, same in groupby(statuses, lambda s: s[key])][1:]
            if len(moves) > 1:
                steps, seconds = (moves[-1][k] - moves[0][k] for k in (key, "time"))
                where = f"epoch {epoch}, {moves[0]['machines']} machines, {stage}"
                print(f"{where}: {1000 * seconds / steps:.2f} ms a step, over {steps} steps")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("job", nargs="+", help="the arguments of `ebbtide submit`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--cluster", type=Path, required=True)
    add("--checksum", help="what the same job gave on other machines")
    add("--json", type=Path, help="where to save every status")
    given = parser.parse_args()
    started, trace = time.monotonic(), Trace()

    def command(*words: object) -> Any:
        return ask(given.ebbtide, *words, "--cluster", given.cluster)

    def tell(*words: object) -> None:
        print(f"{time.monotonic() - started:7.1f} s", *words, flush=True)

    job = command("submit", *given.job, "--fresh")["job"]
    tell("submitted", job)
    while not trace or trace[-1]["stage"] != "saved":
        time.sleep(POLL_S)
        status = command("status", job) | {"time": time.monotonic() - started, "clock": time.time()}
        if not trace or any(status[key] != trace[-1][key] for key in SHOWN):
            tell(json.dumps({key: status[key] for key in (*SHOWN, *SWEEPS.values())}))
        if status["stage"] in ("failed", "cancelled"):
            raise SystemExit(f"the job ended: {status}")
        trace.append(status)
    step_times(trace)
    if given.json:
        given.json.write_text(json.dumps(trace))
    with tempfile.TemporaryDirectory() as folder:
        result = command("result", job, "--out", Path(folder, "result.npz"))
    tell("fetched", json.dumps(result))
    if given.checksum and result["checksum"] != given.checksum:
        raise SystemExit("the bits differ")


if __name__ == "__main__":
    main()
