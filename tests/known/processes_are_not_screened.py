"""D2: a job that no schedule fits is refused before it starts, without waiting in the queue.

Another job holds the cluster's only core. A job on blocks is submitted with
`--ranks-per-process 1`, and with two thirds of the least budget that `plan` names for those
options. `plan` refuses it at once, and so should `submit`, with status 2. Instead it is
accepted, waits for as long as the other job runs, and is refused at its turn. Planning takes
well under a second, and the miss is not narrow.

Cause: `screen` (crates/worker/src/prepare.rs) plans with `Layout::default()`, and so for one
block on each machine, where the job's lead plans with the job's own layout. The key of the
passes that are remembered (crates/node/src/screening.rs) has no layout either.

The control is two thirds of the least budget without that option, which is refused at once.
"""

import re
import time

import numpy as np
from ring_nodes import FOLDER, ask, cluster, finish, judge, problem, run, until

MODEL = """
import numpy as np
import ebbtide as eb

def plate(comm, inputs):
    eb.default_wrt("k")
    grid = eb.Grid(comm, inputs["k"].shape, halo=1)
    k = grid.read(inputs["k"])

    def step(c, n):
        p = grid.exchange(c)
        around = grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1)
        c = c + k * (around - 4 * c)
        for i in range(4):
            c = c + 1e-3 * np.sin(3 * c + i)
        return c

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["c"]), 20000) ** 2)
"""
(FOLDER / "plate.py").write_text(MODEL)
random = np.random.default_rng(0).random
np.savez(FOLDER / "inputs.npz", k=0.1 + 0.1 * random((384, 384)), c=random((4, 384, 384)))
assert (
    run("trace", "plate.py:plate", "inputs.npz", "--ranks", 4, "--out", "plate.program").returncode
    == 0
)
file, _ = cluster(1, 1)


def submit_too_small(what, *options):
    words = ["plate.program", "inputs.npz", "--max-recompute", 20, *options]
    least = float(
        re.search(r"needs ([\d.]+)MiB", run("plan", *words, "--memory", "1MiB").stderr)[1]
    )
    words += ["--memory", f"{least * 2 / 3:.1f}MiB"]
    assert run("plan", *words).returncode == 2
    long = ask(
        "submit", *problem(f"long{len(options)}", 10**7 + len(options), 4096), "--cluster", file
    )["job"]
    until(lambda: ask("status", long, "--cluster", file)["stage"] == "forward", "running job")
    said = ask("submit", *words, "--cluster", file)
    got = said.get("error")
    if "job" in said:

        def status():
            return ask("status", said["job"], "--cluster", file)

        time.sleep(15)
        got = f"accepted, and {status()['stage']} 15 s later"
        ask("cancel", long, "--cluster", file)
        got += (
            ". Once the other job had gone: "
            + until(lambda: (now := status())["times"]["ended"] and now, "end")["note"]
        )
    ask("cancel", long, "--cluster", file)
    judge(what, "a refusal by `submit`", got, "too small" in said.get("error", ""))


submit_too_small("control: one process")
submit_too_small("a process for each rank", "--ranks-per-process", 1)
finish()
