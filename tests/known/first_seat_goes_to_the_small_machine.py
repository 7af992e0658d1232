"""R1, R5 and A12: a job whose machine is lost waits for it if the others lack the memory, and then
resumes.

Two machines have the same cores, and 1 GiB and 100 MiB of memory. A job on both has a result of
31 MiB, which only the large one can gather. That machine is killed, and comes back 10 s later.
The job waits for it, as it should, and then fails for good: "gathering and saving a result of
31.25MiB takes ... on one machine, which has at most 100MiB". The cluster is just as it was when
the job was running.

Cause: `Job::reseat` (crates/controller/src/ledger/job.rs) gives the machines that remain their
old seats, and compares only cores and vectors. The attempt that was tried in vain on the small
machine made that the first seat, which gathers the result (crates/worker/src/prepare.rs). With
all machines up, the refusal is final.

The control is the same fault, with 1 GiB on both machines. It takes about a minute.
"""

import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, judge, run, until

MODEL = """
import numpy as np
import ebbtide as eb

def tide(comm, inputs):
    eb.default_wrt("k")
    k = inputs["k"][comm.rank]

    def step(x, n):
        part = np.s_[comm.rank : comm.rank + 1, :]
        eb.when(n % 1000 == 0, lambda: eb.record("level", x[None], shape=(2, 4096), at=part))
        return 0.5 * np.cos(x + k)

    eb.add_misfit(eb.time_loop(step, k, 500_000) ** 2, own=True)
"""
(FOLDER / "tide.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", k=np.random.default_rng(0).random((2, 4096)))


def lose_the_large_machine(what, name, memory):
    file = FOLDER / f"{name}.json"
    other, large = (
        Node(f"{name}-other", file, memory=memory),
        Node(f"{name}-large", file, memory="1GiB"),
    )
    assert run("init", file, "--controllers", other.address).returncode == 0
    other.start()
    large.start()
    await_up(file, 2)
    job = ask(
        "submit",
        "tide.py:tide",
        "inputs.npz",
        "--ranks",
        2,
        "--machines",
        2,
        "--memory",
        "16MiB",
        "--cluster",
        file,
    )["job"]

    def status():
        return ask("status", job, "--cluster", file)

    until(lambda: status()["checkpoint"], "checkpoint", 120)
    large.kill()
    time.sleep(10)
    meanwhile = status()
    large.start()
    await_up(file, 2)
    after = until(
        lambda: (now := status())["stage"] not in ("queued", "starting") and now,
        "end or recovery",
        120,
    )
    got = f"{meanwhile['stage']} while it was away, and then {after['stage']}: {after['note']}"
    judge(what, "the job goes on", got, after["stage"] != "failed")
    other.kill()
    large.kill()


lose_the_large_machine("control: two large machines", "alike", "1GiB")
lose_the_large_machine("a large and a small machine", "unlike", "100MiB")
finish()
