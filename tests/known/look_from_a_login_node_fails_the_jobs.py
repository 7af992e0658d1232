"""Between two Slurm allocations, `ebbtide status --dir DIR` on a smaller machine fails the
folder's unfinished jobs.

Promise (R19, R5, E7, D2; cluster.md, Slurm): an accepted job goes on in the next allocation,
and waits while the machines that are up lack its memory. A detached calibration outlives any
machine. "Between allocations, give commands `--dir DIR` to reach the folder's jobs." A
calibration and a gradient with a checkpoint each need about 400 MiB, and their allocation of 2
GiB ends. Their owner looks at them from a login node, where `ulimit` allows less. In the next
allocation both must go on. Instead that look has failed them: "the machines have ... of memory
for this job, which is too little".

Cause: the command's embedded node takes over the folder's log, and with it the id of the
allocation's controller, so `join` (crates/controller/src/ledger/members.rs) forgets that
machine. `is_cramped` (crates/node/src/lead/preparation.rs) then finds no member that could ever
have the memory, and the refusal is final. For a calibration's gradient it ends the search too
(crates/node/src/lead/search.rs).

In the control the login node has no such limit. It takes about two minutes.
"""

import atexit
import json
import resource
import subprocess
import time

import numpy as np
import psutil
from ring_nodes import EBBTIDE, FOLDER, Node, ask, finish, judge, until

MODEL = """
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    field = x[:, None] * np.linspace(0, 1, 2000)[None, :]
    end = eb.time_loop(lambda u, n: np.sin(u + field), field, int(inputs["steps"]))
    eb.add_misfit(inputs["weight"][...] * (x - 1) ** 4 + 0.1 * x**2 + 1e-9 * end.sum(axis=1))
"""
(FOLDER / "bowl.py").write_text(MODEL)
for name, steps in ("short", 4), ("long", 3000):
    np.savez(
        FOLDER / f"{name}.npz", x=np.zeros(2000), weight=np.geomspace(1e-2, 1e9, 2000), steps=steps
    )
OPTIONS = "--ranks", 1, "--wrt", "x", "--interpret"


@atexit.register
def end_embedded_nodes():
    """One that a command has started stays for the folder's jobs, if the script ends early."""
    for process in psutil.process_iter(["cmdline"]):
        if "--embedded" in (words := process.info["cmdline"] or []) and any(
            word.startswith(f"{FOLDER}/") for word in words
        ):
            process.kill()


def allocate(name):
    node = Node(name, memory="2GiB")
    node.start(threads=2)
    until(
        lambda: (
            node.address
            in [
                m["address"]
                for m in ask("machines", "--cluster", node.dir).get("machines", [])
                if m["up"]
            ]
        ),
        "node",
        90,
    )
    return node


def scene(what, name, limit):
    node = allocate(name)

    def stands(job):
        return ask("status", job, "--cluster", node.dir)

    search = ask(
        "calibrate",
        "bowl.py:bowl",
        "short.npz",
        *OPTIONS,
        "--iterations",
        1000,
        "--detach",
        "--cluster",
        node.dir,
    )["job"]
    words = "--memory", "700MiB", "--max-recompute", 50, "--cluster", node.dir
    gradient = ask("submit", "bowl.py:bowl", "long.npz", *OPTIONS, *words)["job"]
    until(
        lambda: (
            stands(gradient)["forward_steps"] > 3
            and ask("users", "--cluster", node.dir)["users"]["admin"]["results"]
        ),
        "progress",
        200,
    )
    node.stop()

    def restrict():
        return limit and resource.setrlimit(resource.RLIMIT_DATA, (limit, limit))

    for _ in range(2):
        look = subprocess.run(
            [EBBTIDE, "status", "--dir", node.dir, "--json"],
            capture_output=True,
            preexec_fn=restrict,
            timeout=200,
        )
        assert len(json.loads(look.stdout)["jobs"]) >= 2
        time.sleep(8)

    node = allocate(name)
    time.sleep(8)
    for kind, job in ("calibration", search), ("gradient", gradient):
        now = stands(job)
        got = (
            f"{now['stage']}{' with a checkpoint' if now['checkpoint'] else ''} "
            f"{(now['note'] or '')[:90]}"
        )
        judge(
            f"{what}: the {kind} in the next allocation",
            "it goes on",
            got,
            now["stage"] != "failed",
        )
        ask("cancel", job, "--cluster", node.dir)
    node.stop()


scene("control: a login node with memory", "roomy", None)
scene("a login node with 400 MiB", "small", 400 << 20)
finish()
