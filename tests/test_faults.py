"""Real processes are killed and paused, and disks are lost. No bit of the gradient changes."""

import json
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager, suppress
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import numpy as np
import psutil
import pytest
from cases import coastal, endless
from faults import SETTINGS, SLOWLY, Cluster, Job, flip_a_bit, lasting, place, send, strike
from harness import (
    EXECUTABLE,
    MODELS,
    PATIENCE_S,
    ask,
    ebbtide,
    eventually,
    finish,
    host_pauses,
    may_run,
    nodes,
    parsed,
    runs_ranks,
    start,
    workers,
)
from holds import hold, release
from manual import skip

KILL_OR_PAUSE = pytest.mark.parametrize("number", [SIGKILL, SIGSTOP], ids=["kill", "pause"])
# Of the 5,000 steps of `lasting`. On a calm machine the first checkpoints come before these.
HELD = {"forward": 2500, "reverse": 1500}


@pytest.fixture(scope="module")
def inputs(shared_desk):
    return shared_desk.save(lasting())


@pytest.fixture(params=["blocks", "plain ranks"])
def both_ways(request, monkeypatch):
    """Puts the way into the usual settings, and gives it for any others."""
    is_plain = request.param == "plain ranks"
    for settings in (SETTINGS, SLOWLY):
        monkeypatch.setitem(settings, "plain_ranks", is_plain)
    return {"plain_ranks": is_plain}


@pytest.fixture
def unbroken(shared_desk, inputs, both_ways):
    with host_pauses() as pauses:
        run = shared_desk.gradient(inputs, threads=2, **SETTINGS)
    assert run.report["recoveries"] <= len(pauses)
    assert run.report["recomputed_steps"] > 0
    return run.checksum


@pytest.fixture
def start_cluster(tmp_path):
    yield lambda size=3: Cluster(tmp_path / "cluster", size)
    ebbtide("down", dir=tmp_path / "cluster")


def stuck_recovering(job, before):
    def stuck(status):
        # The note outlasts the epoch that failed, and the one that has begun since may succeed.
        waits = status["recoveries"] > before["recoveries"] and status["stage"] == "queued"
        return waits and "cannot read" in str(status["note"])

    # While no store can be read, the checkpoint may be set aside, and the status then has none.
    status = job.until(stuck, "a recovery that cannot read")
    return status | {"checkpoint": status["checkpoint"] or before["checkpoint"]}


def resumed_after(job, stuck, without=None):
    """For stores that have just returned. No epoch that begins from now on has an older start."""
    now = job.status()
    # One that began without them was not to wait, and keeps the checkpoint until it finds them.
    began_without = now["recoveries"] if now["stage"] != "queued" else None

    def has_its_checkpoint(status):
        is_kept = "is kept" in str(status["note"])
        if status["stage"] in ("forward", "reverse"):
            is_older = place(status["resumed_from"]) < place(stuck["checkpoint"])
            assert not is_older or (is_kept and status["recoveries"] == began_without), status
        return not is_kept

    job.until(has_its_checkpoint, "the checkpoint's return")
    return job.resumed(stuck, without)


def stuck_saving(job):
    release()
    status = job.until(lambda status: status["stage"] == "saving", "saving")
    assert ebbtide("verify", job.id, **job.where).returncode == 1
    return status


@KILL_OR_PAUSE
@pytest.mark.parametrize("victim", ["node", "leader"])
def test_losing_a_machine(start_cluster, inputs, unbroken, victim, number):
    cluster = start_cluster()
    hold(**HELD)
    job = cluster.submit(inputs)

    @contextmanager
    def hit(status):
        leader = cluster.leader()
        others = [cluster.nodes[a] for a in status["nodes"] if a != leader.address]
        node = leader if victim == "leader" else others[0]
        assert node.address in status["nodes"]
        with cluster.without(node, number):
            yield node.address

    for sweep in ("forward", "reverse"):
        before = job.checkpointed(sweep)
        assert cluster.leader().address in before["nodes"]
        with hit(before) as lost:
            assert job.resumed(before, without=lost)["machines"] == 2

    before = job.status()
    with ExitStack() as until_resumed:
        with cluster.stores_failing(cluster.nodes):
            strike(cluster.nodes[before["nodes"][0]].workers(), SIGKILL)
            stuck = stuck_recovering(job, before)
            lost = until_resumed.enter_context(hit(before))
        assert resumed_after(job, stuck, without=lost)["machines"] == 2

    with ExitStack() as until_saved:
        with cluster.one_store_left():
            before = stuck_saving(job)
            until_saved.enter_context(hit(before))
            job.until(lambda status: status["stage"] != "saving", "the epoch to end")
        assert job.checksum() == unbroken
        assert place(job.status()["resumed_from"]) >= place(before["checkpoint"])


@KILL_OR_PAUSE
def test_losing_a_worker(start_cluster, inputs, unbroken, number):
    cluster = start_cluster()
    hold(**HELD)
    job = cluster.submit(inputs)

    def new_workers(old):
        return list(filter(runs_ranks, set(workers(cluster.folder)) - set(old)))

    for sweep in ("forward", "reverse"):
        before = job.checkpointed(sweep)
        old = workers(cluster.folder)
        strike(list(filter(runs_ranks, old))[1:2], number)
        new = eventually(lambda old=old: new_workers(old), "new workers")
        strike(new[:1], number)
        after = job.resumed(before | {"recoveries": before["recoveries"] + 1})
        assert after["machines"] == 3, "a machine is not blamed for its worker"
        assert not any(map(may_run, old))
        eventually(lambda old=old: not any(it.is_running() for it in old), "their reaping")

    with cluster.one_store_left():
        stuck_saving(job)
        assert workers(cluster.folder)
        strike(workers(cluster.folder), number)
    assert job.checksum() == unbroken


def test_kept_payloads_outlive_their_workers(start_cluster, desk, inputs):
    unbroken = desk.gradient(inputs, threads=2, plain_ranks=True, **SETTINGS).checksum
    cluster = start_cluster()
    hold(**HELD)
    job = cluster.submit(inputs, plain_ranks=True)
    before = job.checkpointed("reverse")
    strike(workers(cluster.folder), SIGKILL)
    job.resumed(before)
    assert job.checksum() == unbroken
    # The count starts afresh with each epoch, and this one had no first pass.
    assert cluster.ask("result", job.id, out=desk.out)["offline_steps"] > 0


def test_a_damaged_copy_of_an_input_is_fetched_again(start_cluster, desk, both_ways):
    forcing = np.random.default_rng(0).random((30_000, 6, 4))
    model = f"{MODELS}:forced" if both_ways["plain_ranks"] else f"{MODELS}:forced_grid"
    inputs = desk.save({"x": np.ones((6, 4)), "forcing": forcing})
    unbroken = desk.gradient(inputs, model, threads=2, **SETTINGS)
    cluster = start_cluster()
    plan = cluster.ask("plan", model, inputs, machines=3, **SETTINGS)
    assert both_ways["plain_ranks"] or plan["block"]["count"] == 3
    hold(forward=10_000)
    with host_pauses() as pauses:
        job = cluster.submit(inputs, model)
        begun = job.until(lambda status: status["forward_steps"], "a step")
        # The reverse sweep reads this record last.
        assert cluster.nodes[begun["nodes"][0]].damage_scratch(forcing[0].tobytes()) == 1
        assert job.checksum() == unbroken.checksum
    assert 1 <= job.status()["recoveries"] <= 1 + len(pauses)


@KILL_OR_PAUSE
def test_losing_the_client(start_cluster, desk, inputs, unbroken, number):
    cluster = start_cluster()

    def attach():
        return desk.start("gradient", "coastal", inputs, cluster=cluster.folder, **SLOWLY)

    hold(**HELD)
    clients = [attach()]
    try:
        (listed,) = eventually(lambda: cluster.ask("status")["jobs"], "the job")
        job = Job(listed["job"], cluster=cluster.folder)
        for sweep in ("forward", "reverse"):
            before = job.checkpointed(sweep)
            clients[-1].send_signal(number)
            clients.append(attach())
        with cluster.stores_failing(cluster.nodes):
            strike(workers(cluster.folder), SIGKILL)
            stuck = stuck_recovering(job, before)
            clients[-1].send_signal(number)
        resumed_after(job, stuck)
        clients.append(attach())
        with cluster.one_store_left():
            stuck_saving(job)
            clients[-1].send_signal(number)
        assert job.checksum() == unbroken
        assert not desk.out.exists()
        again = desk.start(
            "gradient", "coastal", inputs, cluster=cluster.folder, fresh=False, **SLOWLY
        )
        assert parsed(finish(again))["checksum"] == unbroken
        assert len(cluster.ask("status")["jobs"]) == 1
        if number == SIGSTOP:
            clients[0].send_signal(SIGCONT)
            assert parsed(finish(clients[0]))["checksum"] == unbroken
    finally:
        for client in clients:
            client.kill()
            client.wait()


def test_the_embedded_cluster_resumes_only_the_same_job(empty_desk, inputs, unbroken):
    desk = empty_desk

    def attach():
        return desk.start("gradient", "coastal", inputs, fresh=False, threads=2, **SLOWLY)

    hold(**HELD)
    client = attach()
    (listed,) = eventually(lambda: ask("status", dir=desk.store)["jobs"], "the job")
    job = Job(listed["job"], dir=desk.store)
    before = job.checkpointed("forward")
    send(nodes(desk.store), SIGKILL)
    job.resumed(before)

    before = job.checkpointed("reverse")
    client.send_signal(signal.SIGINT)
    assert finish(client).returncode == -signal.SIGINT
    eventually(lambda: not nodes(desk.store), "the node to end")
    changed = lasting()
    changed["log_drag"][10, 10] += 1e-9
    other = desk.gradient(desk.save(changed), fresh=False, threads=2, **SETTINGS)
    assert other.checksum != unbroken
    assert other.report["recoveries"] == 0
    assert job.status()["stage"] == "queued"

    client = attach()
    job.resumed(before)
    release()
    assert desk.collect(client).checksum == unbroken


def test_a_power_cut_and_a_damaged_checkpoint(start_cluster, inputs, unbroken):
    cluster = start_cluster()
    hold(**HELD)
    job = cluster.submit(inputs)
    before = job.checkpointed("forward")
    for node in cluster.nodes.values():
        node.kill()
    cluster.up()
    job.resumed(before)

    older = job.checkpointed("reverse")["checkpoint"]
    job.until(lambda status: place(status["checkpoint"]) > place(older), "another checkpoint")
    frozen, newest = cluster.freeze_checkpoints()
    before = job.status()
    for chunk in (chunk for group in newest for chunk in cluster.copies(f"{group}/*")):
        flip_a_bit(chunk)
    send(frozen, SIGKILL)
    assert job.checksum() == unbroken
    assert (0, 0) < place(job.status()["resumed_from"]) < place(before["checkpoint"])


def test_a_job_goes_on_without_the_holders_of_its_checkpoint(start_cluster, inputs, unbroken):
    cluster = start_cluster(5)
    hold(**HELD)
    job = cluster.submit(inputs)
    older = job.checkpointed("forward")["checkpoint"]
    job.until(lambda status: place(status["checkpoint"]) > place(older), "another checkpoint")
    frozen, newest = cluster.freeze_checkpoints()
    before = job.status()
    chunk = cluster.copies(f"{newest[-1]}/[0-9a-f]*")[0]
    holders = [
        n for n in cluster.nodes.values() if (n.dir / "store" / newest[-1] / chunk.name).exists()
    ]
    assert len(holders) == 2
    for node in holders:
        node.kill()
    send(frozen, SIGKILL)
    # The one before it has other holders.
    job.resumed(before | {"checkpoint": older})
    cluster.up()
    assert job.checksum() == unbroken


def test_lost_disks_and_controllers_are_replaced(start_cluster, desk, both_ways):
    cluster = start_cluster(4)
    small = desk.save(coastal())

    def compute():
        return desk.gradient(small, ranks=2, cluster=cluster.folder, **both_ways).report

    def controllers():
        return [m["address"] for m in cluster.machines() if m["controller"] and m["up"]]

    def assert_whole(report):
        def verified():
            return cluster.ask("verify", report["job"])

        eventually(lambda: verified()["copies"] == 3, "three copies")
        assert verified()["checksum"] == report["checksum"]
        assert cluster.ask("status", report["job"])["stage"] == "saved"

    first = compute()
    assert_whole(first)
    for chunk in cluster.leader().dir.glob("store/*/*"):
        flip_a_bit(chunk)
    assert_whole(first)

    old = cluster.leader()
    old.kill()
    backup = shutil.copytree(old.dir, desk.folder / "backup")
    cluster.up()
    second = compute()
    for node in cluster.nodes.values():
        node.kill()
    shutil.rmtree(old.dir)
    backup.rename(old.dir)
    cluster.up()
    assert_whole(second)

    for lose in (shutil.rmtree, lambda dir: (dir / "raft.redb").write_bytes(b"junk" * 9999)):
        leader = cluster.leader()
        leader.kill()
        lose(leader.dir)
        cluster.up()
        eventually(lambda: len(controllers()) == 3, "a new controller")
        assert_whole(second)

    gone = cluster.leader()
    gone.destroy()
    eventually(lambda: len(set(controllers()) - {gone.address}) == 3, "a new controller")
    assert_whole(first)
    assert compute()["checksum"] == first["checksum"]


def test_a_result_outlives_two_of_three_machines(start_cluster, desk):
    cluster = start_cluster()
    run = desk.gradient(desk.save(coastal()), ranks=2, cluster=cluster.folder)
    eventually(lambda: cluster.ask("verify", run.report["job"])["copies"] == 3, "three copies")
    for node in list(cluster.nodes.values())[:2]:
        node.destroy()
    cluster.ask("salvage")
    assert cluster.ask("result", run.report["job"], out=desk.out)["checksum"] == run.checksum


def test_a_straggler_is_shunned_and_a_new_machine_is_taken_up(start_cluster, desk, both_ways):
    cluster = start_cluster()
    job = cluster.submit(desk.save(endless()), memory="64MiB", delays=None, machines=None)
    before = job.checkpointed("forward")
    slow = cluster.nodes[before["nodes"][1]]
    crawling = slow.workers()

    def crawl():
        send(crawling, SIGSTOP)
        time.sleep(0.5)
        status = job.status()
        send(crawling, SIGCONT)
        return status["recoveries"]

    eventually(crawl, "the straggler to be noticed")
    after = job.resumed(before)
    assert set(after["nodes"]) == set(before["nodes"]) - {slow.address}
    slow.kill()
    cluster.up()
    assert job.resumed(after)["machines"] == 3
    cluster.ask("cancel", job.id)


@pytest.mark.usefixtures("own_kernels")
def test_heavy_load_is_no_failure_and_hides_none(start_cluster, desk, both_ways):
    cluster = start_cluster()
    cases = [desk.save(coastal(seed=seed, steps=1500), f"{seed}.npz") for seed in range(4)]
    expected = [desk.gradient(case, threads=2, **SETTINGS).checksum for case in cases]
    hogs = [psutil.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(8)]
    try:
        # The two ways may run at once, and each is meant to meet only its own hogs.
        core = psutil.Process().cpu_affinity()[-1 if both_ways["plain_ranks"] else 0]
        for process in hogs + [node.process for node in cluster.nodes.values()]:
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, [core])
        with host_pauses() as pauses:
            jobs = [cluster.submit(case, delays=None, machines=None) for case in cases]
            assert jobs[0].checksum() == expected[0]
        assert jobs[0].status()["recoveries"] <= len(pauses)
        eventually(lambda: any(job.status()["stage"] == "reverse" for job in jobs), "a sweep")
        cluster.leader().kill()
    finally:
        send(hogs, SIGKILL)
    assert [job.checksum() for job in jobs] == expected
    assert any(job.status()["recoveries"] for job in jobs)


def test_a_shared_folder_outlives_its_allocations(tmp_path, inputs, unbroken):
    folder, started = tmp_path / "shared", []

    def allocate(size):
        new = [start("node", dir=folder, address="127.0.0.1:0", threads=2) for _ in range(size)]
        started.extend(new)
        eventually(lambda: (folder / "cluster.json").exists(), "the cluster's file")
        return new

    def end(allocation):
        # Slurm signals every process.
        send(workers(folder) + [psutil.Process(node.pid) for node in allocation], SIGTERM)
        assert [finish(node).returncode for node in allocation] == [0] * len(allocation)

    try:
        allocation = allocate(3)
        hold(**HELD)
        job = Job(
            ask("submit", "coastal", inputs, cluster=folder, machines=3, **SLOWLY)["job"],
            cluster=folder,
        )
        for size, sweep in [(2, "forward"), (1, "reverse")]:
            kept = place(job.checkpointed(sweep)["checkpoint"])
            before = job.until(lambda status, kept=kept: place(status) > kept, "progress")
            end(allocation)
            allocation = allocate(size)
            after = job.resumed(before)
            assert place(after["resumed_from"]) >= place(before), "SIGTERM loses no step"
            assert after["machines"] == size
        assert job.checksum() == unbroken
    finally:
        for node in started:
            node.kill()
            node.wait()


def test_a_full_disk_refuses_new_work_and_loses_nothing(desk):
    small, first, second = desk.folder / "small", desk.save(coastal()), desk.folder / "other.npz"
    desk.save(coastal(seed=1), second.name)
    small.mkdir()
    # The disk exists only inside this shell's namespace.
    script = """
        mount -t tmpfs -o size=64m none "$1" || exit 77
        run() { "$0" gradient coastal "$2" --ranks 2 --interpret --dir "$1" --out "$3" --json; }
        run "$1" "$2" "$4" || exit 1
        fallocate -l 56m "$1/filler"
        run "$1" "$3" "$4.refused.npz"; echo $?
        run "$1" "$2" "$4"
        rm "$1/filler"
        run "$1" "$3" "$4"
    """
    line = ["unshare", "-rm", "sh", "-c", script, EXECUTABLE, small, first, second, desk.out]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    if done.returncode == 77 or done.stderr.startswith("unshare:"):
        skip("this system lets no user mount a small disk")
    saved, status, again, later = map(json.loads, done.stdout.splitlines())
    assert (status, "the disk is full" in done.stderr) == (2, True)
    assert not list(desk.folder.glob("*.refused.npz"))
    assert (again["reused"], again["checksum"]) == (True, saved["checksum"])
    assert not later["reused"]


@pytest.mark.usefixtures("own_kernels")
def test_a_disk_that_fills_under_the_compiler_is_called_full(empty_desk):
    desk, kernels = empty_desk, empty_desk.store / "kernels"
    kernels.mkdir()
    # There is room for the kernels' source, and not for what rustc makes of it.
    script = """
        mount -t tmpfs -o size=400k none "$1" || exit 77
        "$0" gradient coastal "$2" --ranks 2 --dir "$3" --out "$4"
    """
    words = [EXECUTABLE, kernels, desk.save(coastal()), desk.store, desk.out]
    line = ["unshare", "-rm", "sh", "-c", script, *words]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    if done.returncode == 77 or done.stderr.startswith("unshare:"):
        skip("this system lets no user mount a small disk")
    assert (done.returncode, "the disk is full" in done.stderr) == (2, True), done.stderr


def test_open_messages_and_sums_outlive_a_machine(start_cluster, desk):
    model, inputs = (
        f"{MODELS}:laggard",
        desk.save({"x": [0.1 * i for i in range(12)], "steps": 30_000}),
    )
    unbroken = desk.gradient(inputs, model, wrt="x", threads=2, **SETTINGS)
    cluster = start_cluster()
    hold(forward=15_000, reverse=15_000)
    job = cluster.submit(inputs, model, wrt="x")
    for sweep, number in [("forward", SIGSTOP), ("reverse", SIGKILL)]:
        before = job.checkpointed(sweep)
        with cluster.without(cluster.nodes[before["nodes"][-1]], number):
            job.resumed(before)
    assert job.checksum() == unbroken.checksum
