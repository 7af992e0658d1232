"""One user's detached calibrations keep another's from starting, for as long as they run, beside
idle cores and memory.

Promise (Q2; queue.md, Whose job starts next): users take turns, and other users' long jobs make
way for one who has no cores, after 2 s, once they have run for 20 s. Ada has two long
calibrations on a machine with 4 cores and 512 MiB. Bob has nothing, and submits one of two
iterations. It must start within a minute. Instead it stays queued until hers have both ended,
even the one that has not begun, though most of the cores and of the memory are free. At 3
million controls a search holds 2 GB, so one researcher's ensemble of calibrations takes every
place on a cluster of small machines.

Cause: searches are started by the order of submission alone
(crates/controller/src/searches.rs), into a quarter of each machine's memory (:34), and are
never asked to make way for another search.

In the control Ada has submitted none. It takes about two minutes.
"""

import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, grant, judge, run, until

MODEL = """
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    wait = eb.time_loop(lambda u, n: np.sin(u + x), x, 300)
    eb.add_misfit(inputs["weight"][...] * (x - 1) ** 4 + 0.1 * x**2 + 1e-9 * wait)
"""
(FOLDER / "bowl.py").write_text(MODEL)
node = Node("node", file := FOLDER / "cluster.json", memory="512MiB")
assert run("init", file, "--controllers", node.address).returncode == 0
node.start(threads=4)
await_up(file, 1)
ada, bob = grant(file, "ada"), grant(file, "bob")


def calibrate(user, number, iterations):
    np.savez(
        inputs := FOLDER / f"bowl{number}.npz",
        x=np.zeros(2000),
        weight=np.geomspace(1e-2, 1e9 + number, 2000),
    )
    words = "--ranks", 1, "--wrt", "x", "--interpret", "--iterations", iterations, "--detach"
    return ask("calibrate", "bowl.py:bowl", inputs, *words, "--cluster", user)["job"]


def has_its_turn(what, number):
    job, deadline = calibrate(bob, number, 2), time.monotonic() + 75
    while (now := ask("status", job, "--cluster", bob))[
        "stage"
    ] == "queued" and time.monotonic() < deadline:
        time.sleep(1)
    machine = ask("machines", "--cluster", file)["machines"][0]
    used = f"{machine['used_cores']} of 4 cores and {machine['used_bytes'] >> 20} of 512 MiB in use"
    judge(what, "it starts within 75 s", f"{now['stage']}, with {used}", now["stage"] != "queued")
    return job


ask("wait", has_its_turn("control: Bob's calibration alone", 0), "--cluster", bob)
hers = [calibrate(ada, number, 100_000) for number in (1, 2)]
until(
    lambda: ask("status", hers[0], "--cluster", ada)["stage"] == "searching",
    "start of Ada's calibration",
)
has_its_turn("Bob's calibration behind Ada's", 3)
print("  Ada's are", [ask("status", job, "--cluster", ada)["stage"] for job in hers])
finish()
