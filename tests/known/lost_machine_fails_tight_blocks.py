"""R5, R1, A12 and B4: a job that loses a machine resumes on the others, or waits if they lack the
memory.

A job on blocks runs on a cluster's one large machine, with a budget a little above the least
that `plan` names, and has a checkpoint. That machine is killed, and comes back 10 s later.
Neither small machine has room for the job, so it should wait, resume and be saved. Instead it
fails for good within a second, with "a memory budget of 14MiB a rank is too small", though it
has just been running with that budget.

Cause: two blocks need more budget than one. `plan_blocks`
(crates/runtime/src/planning/division.rs) tries fewer blocks, and when those lack the machines'
memory it gives the earlier refusal, which blames the budget. `memory_lacked`
(crates/node/src/lead/preparation.rs) lets a job wait only for a refusal that is `of_machines`,
so this one is final.

The control is the same fault with a budget that suits two blocks, for which the small machines
lack the memory too. That job waits. It takes about two minutes.
"""

import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, judge, run, until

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

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["c"]), 300) ** 2)
"""
(FOLDER / "plate.py").write_text(MODEL)
file = FOLDER / "cluster.json"
small = [Node(f"small{i}", file, memory="40MiB") for i in range(2)]
large = Node("large", file, memory="256MiB")
assert run("init", file, "--controllers", small[0].address).returncode == 0
for node in small:
    node.start()
large.start(threads=4)
await_up(file, 3)


def lose_the_large_machine(what, seed, memory):
    random = np.random.default_rng(seed).random
    np.savez(FOLDER / "inputs.npz", k=0.1 + 0.1 * random((384, 384)), c=random((4, 384, 384)))
    job = ask(
        "submit",
        "plate.py:plate",
        "inputs.npz",
        "--ranks",
        4,
        "--memory",
        memory,
        "--cluster",
        file,
    )["job"]

    def status():
        return ask("status", job, "--cluster", file)

    before = until(lambda: (now := status())["checkpoint"] and now, "checkpoint", 120)
    assert before["nodes"] == [large.address], before
    large.kill()
    time.sleep(10)
    meanwhile = status()
    large.start(threads=4)
    await_up(file, 3)

    def has_ended(now):
        return now["stage"] in ("failed", "refused", "saved")

    def has_gone_on(now):
        return now["stage"] in ("forward", "reverse") and now["recoveries"]

    after = until(
        lambda: (has_ended(now := status()) or has_gone_on(now)) and now, "end or recovery", 120
    )
    ask("cancel", job, "--cluster", file)
    got = f"{meanwhile['stage']} while it was away, and then {after['stage']}: {after['note']}"
    judge(
        what,
        "the job waits, and goes on when the machine is back",
        got,
        after["stage"] not in ("failed", "refused"),
    )


lose_the_large_machine("control: a budget of 24 MiB", 0, "24MiB")
lose_the_large_machine("a budget of 14 MiB", 1, "14MiB")
finish()
