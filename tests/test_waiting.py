"""What must not keep a job waiting, and what it must wait out, on real nodes."""

import io
import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from browser import link
from by_hand import await_up, free_address
from cases import FRUGAL, coastal, endless
from faults import Cluster, Job
from harness import MODELS, ask, ebbtide, eventually, finish, parsed, start
from test_page import get
from test_security import request

import ebbtide as eb

RING = {"ranks": 2, "wrt": "x", "interpret": True}


@pytest.fixture
def frail(tmp_path, monkeypatch):
    """Three nodes, and the folder whose files make their disks fail. See `history/machine.c`."""
    shim, faults, folder = tmp_path / "machine.so", tmp_path / "faults", tmp_path / "cluster"
    source = Path(__file__).parent / "history/machine.c"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", source, "-o", shim], check=True)
    faults.mkdir()
    with monkeypatch.context() as patch:
        for name, value in {"LD_PRELOAD": shim, "FAULTS": faults, "DISK": folder}.items():
            patch.setenv(name, str(value))
        cluster = Cluster(folder, 3)
    yield cluster, faults
    for fault in faults.iterdir():
        fault.unlink()
    cluster.down()


def ring(desk, number):
    return f"{MODELS}:ring", desk.save({"x": number + np.arange(4.0)}, f"{number}.npz")


def test_a_small_job_passes_its_users_six_large_ones(frail, desk):
    cluster, _ = frail
    inputs = endless()
    for n in range(6):
        file = desk.save(inputs | {"log_drag": inputs["log_drag"] + n})
        cluster.ask("submit", "coastal", file, ranks=3, **FRUGAL)
    eventually(lambda: all(m["used_cores"] for m in cluster.machines()), "a full cluster")

    small = desk.save(coastal())
    shared = cluster.ask("gradient", "coastal", small, ranks=2, out=desk.out)
    alone = desk.gradient(small, ranks=2).report
    assert (shared["checksum"], shared["reused"]) == (alone["checksum"], False)
    large = [job for job in cluster.ask("status")["jobs"] if job["job"] != shared["job"]]
    assert sum(job["stage"] == "queued" for job in large) >= 3
    assert not any(job["times"]["ended"] for job in large)


def test_full_disks_fail_no_job_and_hide_no_result(frail, desk):
    cluster, faults = frail
    saved = cluster.ask("gradient", *ring(desk, 0), out=desk.out, **RING)
    cluster.hold_jobs()
    queued = cluster.ask("submit", *ring(desk, 1), **RING)["job"]

    (faults / "full").touch()
    for address in cluster.nodes:
        cluster.ask("drain", address, undo=True)
    options = RING | {"cluster": cluster.folder, "out": desk.folder / "late.npz", "json": True}
    late = start("gradient", *ring(desk, 2), **options)
    eventually(lambda: cluster.ask("status", queued)["recoveries"] > 4, "every disk to be tried")
    assert late.poll() is None
    with link(cluster=cluster.folder) as url:
        status, body = get(f"{url}v1/jobs/{saved['job']}/result.npz")
    assert (status, np.load(io.BytesIO(body))["misfit"]) == (200, saved["misfit"])

    (faults / "full").unlink()
    assert cluster.ask("wait", queued)["stage"] == "saved"
    assert not parsed(finish(late))["reused"]


def test_an_upload_that_is_lost_during_a_submission_is_sent_again(frail, desk):
    cluster, faults = frail
    cluster.ask("gradient", *ring(desk, 0), out=desk.out, **RING)
    known = {group.name for group in cluster.copies("*-*")}
    uploads = [c for c in cluster.copies("*-*/*") if not c.parent.name.endswith("f" * 16)]

    (faults / "slow").write_text("/store/")
    submitting = start("submit", *ring(desk, 1), cluster=cluster.folder, json=True, **RING)
    # Once the new input is being written, the client has been told that the program is there.
    while all(group.name in known for group in cluster.copies("*-*")):
        assert submitting.poll() is None
    for chunk in uploads:
        chunk.unlink(missing_ok=True)
    assert cluster.ask("wait", parsed(finish(submitting))["job"])["stage"] == "saved"


def test_a_leader_with_a_slow_disk_steps_aside(frail, desk):
    cluster, faults = frail
    slow = cluster.leader()
    (faults / "slow").write_text(f"{slow.dir}/")
    for number in range(2):
        ask("gradient", *ring(desk, number), cluster=cluster.folder, out=desk.out, **RING)
    eventually(lambda: cluster.leader() is not slow, "another leader")
    logs = "".join((node.dir / "node.log").read_text() for node in cluster.nodes.values())
    assert (logs.count("stepping_aside"), logs.count("machine_down")) == (1, 0)


def test_a_busy_leader_that_steps_aside_is_not_given_up(frail):
    """Its Raft then waits for its disk, and answers nobody."""
    cluster, faults = frail
    is_done = threading.Event()

    def change_shares():
        for access in itertools.cycle(["Read", None]):
            if is_done.wait(0.05):
                return
            change = json.dumps({"Share": {"with": "guest", "access": access}})
            request(cluster.folder, "POST", "/v1/changes", change)

    def count(event):
        logs = ((node.dir / "node.log").read_text() for node in cluster.nodes.values())
        return "".join(logs).count(f'"{event}"')

    with ThreadPoolExecutor(4) as pool:
        users = [pool.submit(change_shares) for _ in range(4)]
        try:
            for _ in range(4):
                terms = count("leading")
                (faults / "slow").write_text(f"{cluster.leader().dir}/\n0.35")
                eventually(lambda terms=terms: count("leading") > terms, "another leader")
                # A former leader that does not answer is given up after 2 s.
                time.sleep(3)
        finally:
            is_done.set()
    assert not any(user.exception() for user in users)
    assert count("stepping_aside") and not count("machine_down")


@pytest.mark.parametrize("how", ["killed", "stopped", "drained"])
def test_a_job_waits_for_the_only_machine_that_has_its_memory(node, desk, how):
    small, large, admin = free_address(), free_address(), {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=small).returncode == 0
    node("small", small, memory="64KiB", **admin)
    process = node("large", large, memory="1GiB", **admin)
    await_up("cluster.json", 2)
    options = FRUGAL | admin | {"ranks": 1, "interpret": True}
    job = ask("submit", "coastal", desk.save(endless()), **options)["job"]

    def status():
        status = ask("status", job, **admin)
        assert status["stage"] != "failed", status
        return status

    eventually(lambda: status()["forward_steps"], "the job to run")
    if how == "drained":
        ask("drain", large, **admin)
    else:
        process.kill() if how == "killed" else process.terminate()
        process.wait()
    assert Job(job, **admin).resting()["recoveries"] >= 3, "the small machine is tried"
    if how == "drained":
        ask("drain", large, undo=True, **admin)
    else:
        node("large", large, memory="1GiB", **admin)
    eventually(lambda: status()["stage"] == "forward", "the job to go on")


def test_a_drain_keeps_no_job_whose_rows_outgrow_every_machine(node):
    def model(comm, inputs):
        def step(x, n):
            eb.when((n >= 200_000) & (x[0] > 0), lambda: eb.record("x", x))
            return x * 1.0000001

        eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], steps=201_000), own=True)

    addresses, admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    for address, memory in zip(addresses, [130, 128, 64], strict=True):
        node(f"n{memory}", address, memory=f"{memory}MiB", **admin)
    await_up("cluster.json", 3)
    ask("drain", addresses[2], **admin)
    options = FRUGAL | admin | {"wrt": "x", "ranks": 2, "machines": 2}
    job = eb.submit(model, {"x": np.ones((2, 2**15))}, **options)
    eventually(lambda: job.status().stage == "failed" or job.status().recoveries > 5, "its end")
    assert job.status().stage == "failed"
    with pytest.raises(eb.Refused):
        job.wait(progress=False)
