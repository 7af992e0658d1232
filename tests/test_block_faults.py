"""A job on several blocks is divided anew after every fault, and keeps the bits of one block."""

from signal import SIGKILL, SIGSTOP

import pytest
from cases import coastal
from faults import Cluster, Job, strike
from harness import ebbtide
from holds import hold

# So few repeats need snapshots on disk.
JOB = {"ranks": 6, "memory": "5MiB", "max_recompute": 2, "threads": 1}


def sea(steps):
    return coastal(nx=64, ny=48, steps=steps, gauges=4, observe_every=50)


@pytest.fixture(scope="module")
def inputs(shared_desk):
    return shared_desk.save(sea(12_000))


@pytest.fixture(scope="module")
def unbroken(shared_desk, inputs):
    return shared_desk.gradient(inputs, **JOB).checksum


@pytest.fixture
def three(tmp_path):
    yield Cluster(tmp_path / "cluster", 3)
    ebbtide("down", dir=tmp_path / "cluster")


def submit(cluster, inputs, held=(6000, 6000), **changes):
    hold(*held)
    settings = JOB | {"machines": 3, "delays": 1} | changes
    job = cluster.ask("submit", "coastal", inputs, **settings)["job"]
    return Job(job, cluster=cluster.folder)


@pytest.mark.parametrize("number", [SIGKILL, SIGSTOP], ids=["killed", "paused"])
def test_blocks_resume_on_fewer_machines_and_on_more(three, inputs, unbroken, number):
    assert three.ask("plan", "coastal", inputs, machines=3, **JOB)["disk_snapshots"] > 0
    job = submit(three, inputs)
    for sweep, victim in [("forward", 0), ("reverse", 1)]:
        before = job.checkpointed(sweep)
        lost = before["nodes"][victim]
        with three.without(three.nodes[lost], number):
            assert job.resumed(before, without=lost)["machines"] == 2
            before = job.checkpointed(sweep)
        strike(three.nodes[before["nodes"][0]].workers(), SIGKILL)
        assert job.resumed(before)["machines"] == 3
        assert all(node.workers() for node in three.nodes.values())
    assert job.checksum() == unbroken


def test_blocks_at_full_speed_outlive_a_machine(three, desk):
    """With no delays, sweeps are queued and halos are on their way when a checkpoint is cut."""
    inputs, settings = desk.save(sea(30_000)), JOB | {"max_recompute": 6}
    unbroken = desk.gradient(inputs, **settings).checksum
    job = submit(three, inputs, delays=None, **settings)
    before = job.checkpointed("reverse")
    lost = before["nodes"][0]
    three.nodes[lost].kill()
    assert job.resumed(before, without=lost)["machines"] == 2
    assert job.checksum() == unbroken


def test_halos_are_kept_anew_after_a_kill(three, desk, inputs, unbroken):
    job = submit(three, inputs)
    before = job.checkpointed("reverse")
    lost = before["nodes"][1]
    three.nodes[lost].kill()
    assert job.resumed(before, without=lost)["machines"] == 2
    assert job.checksum() == unbroken
    # The count starts afresh with each epoch, so these steps read the new division's halos.
    result = three.ask("result", job.id, out=desk.out)
    assert 0 < result["offline_steps"] <= result["recomputed_steps"]


def test_blocks_leave_a_drained_machine_and_grow_onto_it_again(three, desk):
    # A job that is near its end does not grow.
    inputs = desk.save(sea(30_000))
    unbroken = desk.gradient(inputs, **JOB).checksum
    job = submit(three, inputs, held=(25_000, None))
    before = job.checkpointed("forward")
    drained = before["nodes"][2]
    three.ask("drain", drained)
    after = job.resumed(before, without=drained)
    three.ask("drain", drained, undo=True)
    assert (after["machines"], job.resumed(after)["machines"]) == (2, 3)
    assert job.checksum() == unbroken


def test_a_spare_takes_a_lost_blocks_seat_and_no_step_is_swept_again(
    tmp_path, desk, inputs, unbroken
):
    four = Cluster(tmp_path / "cluster", 4)
    try:
        plan = four.ask("plan", "coastal", inputs, machines=3, **JOB)
        job = submit(four, inputs)
        before = job.checkpointed("reverse")
        lost = before["nodes"][1]
        four.nodes[lost].destroy()
        after = job.resumed(before, without=lost)
        assert (after["machines"], job.checksum()) == (3, unbroken)
        result = four.ask("result", job.id, out=desk.out)
    finally:
        four.down()
    # A sweep from the anchors would repeat all of these once more, and over the network.
    left = 12_000 - after["resumed_from"]["reversed_steps"]
    assert result["recomputed_steps"] < plan["recomputed_steps"] + left / 10
    assert result["offline_steps"] > 0.9 * left
