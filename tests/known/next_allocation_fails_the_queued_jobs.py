"""The first node of a new Slurm allocation fails every job that was still queued and needs more
than one machine's memory.

Promise (R19, R13, R5, D2; cluster.md, Slurm): an accepted job goes on in the next allocation,
waits while the machines that are up lack its memory, and is refused only up front. Three equal
nodes share one `--dir`. They accept three jobs that each need the memory of two machines, so
one runs and two are queued. The allocation ends by SIGTERM. The next has the very same three
machines, of which one starts a few seconds before the others, as the example script allows for
up to a minute. All three jobs must go on. Instead the queued ones have failed for good, for
lack of memory, before the second node is up.

Cause: `misses_a_machine` (crates/controller/src/schedule.rs) is false for a job with no epoch
so far, and in a shared folder for one that has not run. The leader gives it the one node that
is up, and `is_cramped` (crates/node/src/lead/preparation.rs) then makes the refusal final.
Unlike look_from_a_login_node_fails_the_jobs.py, no machine is smaller, and the ledger still
lists enough members.

In the control the three nodes start together.
"""

import json
import time

import numpy as np
from store_nodes import FOLDER, Node, await_up, command, finish, report, until

(model := FOLDER / "bowl.py").write_text("""
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    field = inputs["x"][comm.rank][:, None] * np.linspace(0, 1, 650)[None, :]
    eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u + field), field, 3000).sum(axis=1), own=True)
""")


def trial(name, late_s):
    shared = FOLDER / name

    def allocate(late_s):
        nodes = [Node(name) for _ in range(3)]
        for index, node in enumerate(nodes):
            node.start(None)
            time.sleep(late_s * (index == 0))
        await_up(shared, 3)
        return nodes

    def end(nodes):
        for node in nodes:
            node.process.terminate()
        for node in nodes:
            node.process.wait(40)

    def ask(*words):
        done = command(*words, "--cluster", shared, "--json", patience=200)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    nodes, jobs = allocate(0), []
    for number in range(3):
        np.savez(inputs := FOLDER / "inputs.npz", x=np.full((2, 2000), float(number)))
        jobs.append(
            ask(
                "submit",
                f"{model}:bowl",
                inputs,
                "--ranks",
                2,
                "--wrt",
                "x",
                "--interpret",
                "--max-recompute",
                50,
            )["job"]
        )
    assert until(lambda: ask("status", jobs[0])["forward_steps"] > 3, 40), ask("status", jobs[0])
    print("when the allocation ends:", [ask("status", job)["stage"] for job in jobs])
    end(nodes)
    nodes = allocate(late_s)
    time.sleep(10)
    failed = [
        status["note"][:160]
        for status in (ask("status", job) for job in jobs)
        if status["stage"] == "failed"
    ]
    end(nodes)
    return f"{len(failed)} of 3 jobs failed" + "".join(f": {note}" for note in failed[:1])


report(
    "control: the nodes of the next allocation start together",
    "0 of 3 jobs failed",
    trial("together", 0),
)
report("one starts 15 s before the others", "0 of 3 jobs failed", trial("apart", 15))
finish()
