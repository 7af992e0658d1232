"""Promise Q2: long jobs make way for a user with no cores after 2 s, sparing only their first 20
s.

Ada's job of hours has asked for both machines, and bob's asks for just one. It must start
within 70 s. It waits for as long as hers runs.

Cause: crates/controller/src/queue/round.rs forbids any move that only swaps who has more,
whatever each user has had lately.

Rule: allow such a swap once the running job has had a turn and its owner has used more lately,
and double the turn at each swap. That costs a checkpoint and a start for each turn.
"""

import json
import random
import time

import numpy as np
from store_nodes import Node, await_up, command, finish, grant, init, report, until

import ebbtide as eb

nodes = [Node(f"node{index}") for index in range(2)]
file = init(nodes[:1])
for node in nodes:
    node.start(file)
await_up(file, 2)
ada, bob = grant(file, "ada"), grant(file, "bob")


def long(comm, inputs):
    x = inputs["x"][4096 * comm.rank // comm.size : 4096 * (comm.rank + 1) // comm.size]
    eb.add_misfit(
        eb.time_loop(lambda u, n: u + 1e-6 * x * np.sin(u), x * 1.0, steps=50_000_000) ** 2
    )


def submit(user, number, machines):
    return eb.submit(
        long,
        {"x": np.full(4096, number)},
        forward=True,
        ranks=2,
        machines=machines,
        interpret=True,
        cluster=user,
    )


def status(job):
    return json.loads(command("status", job.id, "--cluster", file, "--json").stdout)


def start_of(job):
    began = time.monotonic()
    has_started = bool(until(lambda: time.sleep(1) or status(job)["times"]["started"], 70))
    told = f"{status(job)['stage']} after {time.monotonic() - began:.0f} s: {status(job)['note']}"
    job.cancel()
    return told, has_started


def behind(*jobs):
    assert until(lambda: all(status(job)["times"]["started"] for job in jobs), 60)
    found = start_of(submit(bob, random.random(), 1))
    for job in jobs:
        job.cancel()
    return found


RIGHT = "it starts within 70 s"
report(
    "control: bob's job, behind two of ada's on one machine each",
    RIGHT,
    *behind(submit(ada, 1.0, 1), submit(ada, 2.0, 1)),
)
report("behind one of hers that has asked for both machines", RIGHT, *behind(submit(ada, 3.0, 2)))
finish()
