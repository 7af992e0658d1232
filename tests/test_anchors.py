"""Across machines, a reverse sweep goes on from many anchors, whatever befalls them meanwhile."""

from contextlib import ExitStack
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest
from by_hand import await_up, free_address, starter
from cases import coastal
from faults import Job, Node, flip_a_bit, strike
from harness import ask, ebbtide
from holds import hold

JOB = {"ranks": 6, "memory": "8MiB", "max_recompute": 6, "threads": 1}
STEPS = 12_000


@pytest.fixture(scope="module")
def inputs(shared_desk):
    return shared_desk.save(coastal(nx=64, ny=48, steps=STEPS, gauges=4, observe_every=50))


@pytest.fixture(scope="module")
def unbroken(shared_desk, inputs):
    return shared_desk.gradient(inputs, **JOB).checksum


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    """Each has a host of its own, so that checkpoints are paced as between machines."""
    monkeypatch.chdir(tmp_path)
    addresses = [free_address().replace("127.0.0.1", f"127.0.0.{n}") for n in range(2, 6)]
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses[:3])).returncode == 0
    with starter() as start, ExitStack() as stack:
        nodes = {}
        for n, address in enumerate(addresses):
            process = start(f"node{n}", address, cluster="cluster.json", memory="1GiB")
            nodes[address] = Node(process.pid, f"node{n}", address)
            stack.callback(nodes[address].signal, SIGKILL)
        await_up("cluster.json", len(nodes))
        yield nodes


def in_reverse(inputs, **more):
    # The first pass keeps its limit of speed, and so has time for many checkpoints.
    hold(forward=STEPS + 1, reverse=STEPS // 2)
    where = {"cluster": "cluster.json"}
    options = JOB | more | where
    job = Job(ask("submit", "coastal", inputs, machines=3, delays=1, **options)["job"], **where)
    job.until(lambda status: status["stage"] == "reverse", "the reverse sweep")
    return job, job.checkpointed("reverse")


def test_a_second_machine_goes_silent_as_the_first_wakes(nodes, inputs, unbroken):
    job, before = in_reverse(inputs)
    first = nodes[before["nodes"][0]]
    first.signal(SIGSTOP)
    resumed = job.resumed(before, without=first.address)
    # The spare has only just begun to repeat steps, from anchors that it does not hold.
    (spare,) = set(resumed["nodes"]) - set(before["nodes"])
    first.signal(SIGCONT)
    nodes[spare].signal(SIGSTOP)
    job.resumed(resumed, without=spare)
    nodes[spare].signal(SIGCONT)
    assert job.checksum() == unbroken


@pytest.mark.parametrize("disk", [None, "0"], ids=["with a disk", "with none"])
def test_anchors_that_are_damaged_in_every_copy_are_done_without(nodes, inputs, unbroken, disk):
    job, before = in_reverse(inputs, disk=disk)
    workers = [worker for node in nodes.values() for worker in node.workers()]
    strike(workers, SIGSTOP)
    if disk is None:
        # Snapshots on disk would outlive the workers, and then no anchor would be read.
        assert sum(node.empty_scratch() > 0 for node in nodes.values()) == 3
    groups = {group.name for group in Path().glob("node*/store/*-*")}
    epoch = max(group.split("-")[0] for group in groups)
    # The first two checkpoints' states, unless later ones have taken their place.
    serials = sorted(int(group.split("-")[1], 16) for group in groups if group.startswith(epoch))
    for serial in [serial for serial in serials if serial % 2 == 0][:2]:
        for copy in Path().glob(f"node*/store/{epoch}-{serial:x}/*"):
            flip_a_bit(copy)
    strike(workers, SIGKILL)
    job.resumed(before)
    assert job.checksum() == unbroken
    ended = job.status()
    assert ended["recoveries"] > before["recoveries"] + 1, "the damage was never met"
    assert ended["resumed_from"]["reversed_steps"] > before["checkpoint"]["reversed_steps"]
