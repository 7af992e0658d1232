"""R1, R6 and R23: with no fault a job has no recovery, and it ends.

A model relaxes to a steady state in one long inner loop, so it comes to no boundary between
steps for over 15 minutes. Nothing fails. The job should run on with no recovery. Instead, after
15 minutes, its node blames itself ("node ... does not answer"), kills the worker and starts the
job from its inputs. It does so every 15 minutes, for ever, since blames are not counted and the
patience does not grow.

Cause: two seconds in, the lead asks for a checkpoint, and `Task::Capture`
(crates/node/src/lead/checkpoints.rs) is answered only when the ranks reach their next boundary.
`call_branch` (crates/node/src/tree.rs) gives every task `TASK_PATIENCE`, 15 minutes, and then
takes the seat for cut off.

The control is the same work in the steps of a time loop. To save the wait, a preloaded library
lets the node's monotonic clock gain a minute every two seconds. Its workers keep the true time.
With `--real-time` nothing is preloaded, the outcome is the same, and it takes 35 minutes.
"""

import os
import struct
import subprocess
import sys
import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, judge, run, until

MINUTES, IS_REAL = 17, "--real-time" in sys.argv
MODEL = """
import numpy as np
import ebbtide as eb

def in_one_loop(comm, inputs):
    k = inputs["k"][...]
    eb.add_misfit(eb.for_loop(lambda x, turn: np.sin(x + k), k, 10**9) ** 2)

def in_steps(comm, inputs):
    k = inputs["k"][...]
    step = lambda x, n: eb.for_loop(lambda x, turn: np.sin(x + k), x, 10**3)
    eb.add_misfit(eb.time_loop(step, k, 10**6) ** 2)
"""
CLOCK = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *gained;
__attribute__((constructor)) static void begin(void) {
    gained = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("GAINED"), O_RDONLY | O_CLOEXEC), 0);
    unsetenv("LD_PRELOAD");
}
int clock_gettime(clockid_t clock, struct timespec *now) {
    int failed = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_MONOTONIC && gained) now->tv_sec += *gained;
    return failed;
}
"""
(FOLDER / "steady.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", k=np.random.default_rng(0).random(2000))
(gained := FOLDER / "gained").write_bytes(bytes(8))
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", FOLDER / "clock.so"],
    input=CLOCK,
    text=True,
    check=True,
)
node = Node("node", file := FOLDER / "cluster.json")
assert run("init", file, "--controllers", node.address).returncode == 0
node.start(
    env=None
    if IS_REAL
    else os.environ | {"LD_PRELOAD": str(FOLDER / "clock.so"), "GAINED": str(gained)}
)
await_up(file, 1)


def let_a_minute_pass():
    if not IS_REAL:
        with open(gained, "r+b") as clock:
            os.pwrite(clock.fileno(), struct.pack("q", struct.unpack("q", clock.read())[0] + 60), 0)
    time.sleep(60 if IS_REAL else 2)


def watch(what, model, rounds):
    job = ask(
        "submit", f"steady.py:{model}", "inputs.npz", "--forward", "--ranks", 1, "--cluster", file
    )["job"]

    def status():
        return ask("status", job, "--cluster", file)

    for _ in range(rounds):
        until(lambda: status()["stage"] == "forward", "running job")
        time.sleep(5)
        for _ in range(MINUTES):
            let_a_minute_pass()
    now = status()
    ask("cancel", job, "--cluster", file)
    got = f"{now['recoveries']} recoveries. {now['note'] or ''}"
    judge(f"{what}, for {rounds * MINUTES} minutes", "0 recoveries", got, now["recoveries"] == 0)


watch("control: the work in steps", "in_steps", 1)
watch("the work in one loop", "in_one_loop", 1 if IS_REAL else 3)
finish()
