"""Q2 and R5: users take turns, and a job that lacks memory after a loss merely waits.

Ada's job needs the memory of all three machines, and one of them is lost. So it cannot run,
whatever else ends. Bob's long job has one of the other two. Carol, who has used nothing,
submits a job for one core, and the other machine is idle. Her job should start at once, or at
the latest when it is overdue, after 30 s. Instead it waits for as long as Bob's job runs, which
may be hours, and the idle machine stays idle.

Cause: `size` (crates/controller/src/placement.rs) cuts what a job needs down to what the
machines that are up have, so it takes Ada's for one that would fit an idle cluster.
`Queue::next` (crates/controller/src/queue.rs and :205) then keeps every machine for it. Once
they are free, it fails to plan again, and the same begins anew.

The control is the same cluster once Ada has cancelled her job. It takes about two minutes.
"""

import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, grant, judge, problem, run, until

MODEL = """
import numpy as np
import ebbtide as eb

def members(comm, inputs):
    eb.default_wrt("x")
    x = inputs["x"][comm.rank]
    eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u + x), x, 100_000) ** 2, own=True)
"""
(FOLDER / "members.py").write_text(MODEL)
np.savez(FOLDER / "members.npz", x=np.random.default_rng(0).random((12, 20_000)))
file = FOLDER / "cluster.json"
nodes = [Node(f"node{i}", file, memory="80MiB") for i in range(3)]
assert run("init", file, "--controllers", nodes[0].address).returncode == 0
for node in nodes:
    node.start()
await_up(file, 3)
ada, bob, carol = (grant(file, name) for name in ("ada", "bob", "carol"))


def status(job):
    return ask("status", job, "--cluster", file)


def is_running(job):
    return status(job)["stage"] in ("forward", "reverse")


large = ask(
    "submit", "members.py:members", "members.npz", "--ranks", 12, "--disk", 0, "--cluster", ada
)["job"]
until(lambda: is_running(large), "running job")
assert status(large)["machines"] == 3
nodes[2].kill()
until(
    lambda: status(large)["recoveries"] >= 3 and "more memory" in (status(large)["note"] or ""),
    "wait for memory",
)
long = ask("submit", *problem("bob", 10**7, 16384), "--max-recompute", 9, "--cluster", bob)["job"]
until(lambda: is_running(long), "start of Bob's job")


def submit_for_carol(what, steps):
    time.sleep(5)
    job, began = (
        ask(
            "submit",
            *problem(f"carol{steps}", steps, 16384),
            "--max-recompute",
            9,
            "--cluster",
            carol,
        )["job"],
        time.monotonic(),
    )
    while not (has_started := is_running(job)) and time.monotonic() - began < 75:
        time.sleep(0.5)
    idle = sum(
        machine["up"] and not machine["used_cores"]
        for machine in ask("machines", "--cluster", file)["machines"]
    )
    got = (
        "it started"
        if has_started
        else f"it is still {status(job)['stage']}, with {idle} of 2 machines idle,"
    )
    judge(
        what,
        "Carol's job starts on the idle machine",
        f"{got} after {time.monotonic() - began:.0f} s",
        has_started,
    )
    ask("cancel", job, "--cluster", carol)


submit_for_carol("while Ada's job waits for a machine that is down", 10**7 + 1)
ask("cancel", large, "--cluster", ada)
submit_for_carol("control: once it has been cancelled", 10**7 + 2)
finish()
