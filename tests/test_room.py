"""A job never waits for room that only its own data takes, and one that cannot fit is told so."""

import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_up, free_address, kill
from callers import Caller
from faults import Job
from harness import ask, ebbtide, eventually
from manual import skip
from test_full_disks import PRIVATE

import ebbtide as eb

ADMIN = {"cluster": "cluster.json"}
PLAIN = ADMIN | {"forward": True, "interpret": True}
MIB = 1 << 17  # In doubles.


def on_disks(node, count, mib, **options):
    mount = f'mkdir -p "$0" && mount -t tmpfs -o size={mib}m none "$0"'
    if subprocess.run([*PRIVATE, mount, "trial"], capture_output=True).returncode:
        skip("this system lets no user mount a small disk")
    addresses = [free_address() for _ in range(count)]
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [
        node(
            f"node{it}",
            address,
            [*PRIVATE, mount + ' && exec "$@"', f"node{it}"],
            **ADMIN | options,
        )
        for it, address in enumerate(addresses)
    ]
    await_up("cluster.json", count)
    return nodes, Path(f"/proc/{nodes[0].pid}/cwd/node0")


def used_mib(disk):
    return shutil.disk_usage(disk).used >> 20


def reserve(*lengths):
    names = [{"hash": f"{number:064x}", "len": it} for number, it in enumerate(lengths)]
    return Caller(Path("cluster.json")).reserve(*names)


def test_many_small_inputs_are_refused_before_they_are_sent(node):
    on_disks(node, 1, 64)
    assert reserve(*[8 << 20] * 3)[0] == 200
    assert "the inputs need 80" in str(reserve(*[8 << 20] * 10))


def test_so_is_a_large_one_while_a_machine_is_off(node):
    nodes, _ = on_disks(node, 3, 64)
    kill(nodes[2])
    await_up("cluster.json", 2)
    assert "the inputs need 200" in str(reserve(100 << 20))


def rainfall(comm, inputs):
    rain = inputs["rain"]
    eb.add_misfit(eb.time_loop(lambda total, n: total + rain[n].sum(), 0.0, rain.shape[0]))


def rain_on(mib, depth):
    return Job(
        eb.submit(rainfall, {"rain": np.broadcast_to(depth, (mib, MIB))}, **PLAIN).id, **ADMIN
    )


def end_of(job):
    return job.until(lambda status: status["times"]["ended"] or status["recoveries"] > 5, "its end")


def test_an_input_that_fits_only_once_fails_its_job_by_name(node):
    on_disks(node, 1, 128)
    status = end_of(rain_on(64, 1.0))
    assert status["stage"] == "failed" and "needs larger disks" in status["note"]


def test_a_copy_that_is_kept_for_later_jobs_makes_way(node):
    on_disks(node, 1, 450)
    assert end_of(rain_on(64, 1.0))["stage"] == "saved"
    status = end_of(rain_on(165, 2.0))
    assert (status["stage"], status["recoveries"]) == ("saved", 0)


def eddies(comm, inputs):
    k = inputs["k"][...]
    start = np.sin(1e3 * k[:1536, None] * k)
    eb.add_misfit(eb.time_loop(lambda x, n: np.sin(3 * x + 1), start, 100_000).sum())


def test_a_checkpoint_that_finds_no_room_is_deleted(node):
    _, disk = on_disks(node, 1, 50)
    k = np.random.default_rng(0).random(4096)
    job = Job(eb.submit(eddies, {"k": k}, checkpoint_interval=1, **PLAIN).id, **ADMIN)
    job.until(lambda status: "no checkpoint" in (status["note"] or ""), "a spoilt checkpoint")
    eventually(lambda: used_mib(disk) < 16, "its deletion")
    ask("cancel", job.id, **ADMIN)


def movie(comm, inputs):
    def step(x, n):
        eb.record("x", x)
        return x + inputs["k"]

    eb.add_misfit(eb.time_loop(step, eb.ones(MIB), 30))


def test_a_job_waits_for_room_for_its_result(node):
    _, disk = on_disks(node, 1, 200)
    (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (30 << 20)))
    job = Job(eb.submit(movie, {"k": 1.0}, ranks=1, **PLAIN).id, **ADMIN)
    job.until(lambda status: status["recoveries"] > 3, "several tries")
    (disk / "other").unlink()
    assert job.checksum()


def long_wave(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda x, n: np.sin(inputs["k"] * x), eb.ones(MIB), 4000))


def test_a_refusal_names_disks_that_are_too_small(node):
    on_disks(node, 1, 540)
    options = ADMIN | {"ranks": 1, "wrt": "k", "interpret": True, "memory": "64MiB"}
    with pytest.raises(eb.Refused, match=r"the disks have too little room.* the job needs"):
        eb.submit(long_wave, {"k": 1.0}, max_recompute=1.2, **options)


def wide_wave(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda x, n: np.sin(inputs["k"] * x), eb.ones(4 * MIB), 400))


def test_a_job_takes_room_that_comes_free_before_a_larger_machine_returns(node):
    _, disk = on_disks(node, 1, 1024, memory="78MiB")
    large = node("large", free_address(), memory="1GiB", **ADMIN)
    await_up("cluster.json", 2)
    kill(large)
    await_up("cluster.json", 1)
    (disk / "other").write_bytes(bytes(500 << 20))
    job = eb.submit(wide_wave, {"k": 1.0}, ranks=1, wrt="k", interpret=True, **ADMIN)
    job = Job(job.id, **ADMIN)
    job.until(lambda status: status["recoveries"] >= 3, "several tries")
    (disk / "other").unlink()
    job.until(lambda status: status["stage"] in ("forward", "reverse", "saved"), "its steps")
