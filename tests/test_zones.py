"""A whole zone of real processes is destroyed, or stopped, while jobs run."""

import shutil
import signal

import pytest
from faults import SETTINGS, Cluster, lasting, place
from harness import alive, ask, ebbtide, eventually
from holds import hold


@pytest.fixture
def zoned(tmp_path):
    folder = tmp_path / "cluster"
    ask("up", nodes=6, dir=folder, threads=6, zones="north,east,west")
    yield Cluster(folder, 6)
    ebbtide("down", dir=folder)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "stop"])
def test_one_of_three_zones_is_lost_under_load(zoned, desk, number):
    inputs = desk.save(lasting())
    unbroken = desk.gradient(inputs, threads=2, **SETTINGS).checksum
    saved = [zoned.submit(inputs, machines=1, delays=0) for _ in range(3)]
    assert {job.checksum() for job in saved} == {unbroken}
    hold(forward=2500)
    running = [zoned.submit(inputs) for _ in range(2)]
    before = [job.checkpointed("forward") for job in running]

    zone = next(machine["zone"] for machine in zoned.machines() if machine["leader"])
    lost = [zoned.nodes[m["address"]] for m in zoned.machines() if m["zone"] == zone]
    assert len(lost) == 2
    for node in lost:
        node.signal(number) if number == signal.SIGKILL else node.process.send_signal(number)
    eventually(lambda: not any(alive(node.process) for node in lost), "the nodes to end")
    for node in lost:
        shutil.rmtree(node.dir)

    assert {job.checksum() for job in saved + running} == {unbroken}
    for job, status in zip(running, before, strict=True):
        if any(node.address in status["nodes"] for node in lost):
            assert place(job.status()["resumed_from"]) >= place(status["checkpoint"])
    # The jobs can end sooner than a node's silence counts.
    eventually(
        lambda: f"{zone} 0 of 2" in ebbtide("status", cluster=zoned.folder).stderr,
        "the zone to be down",
    )


def test_up_remembers_zones_and_a_bad_name_is_refused(zoned, tmp_path):
    zones = {machine["address"]: machine["zone"] for machine in zoned.machines()}
    assert sorted(zones.values()) == ["east", "east", "north", "north", "west", "west"]
    zoned.down()
    zoned.up()
    assert {machine["address"]: machine["zone"] for machine in zoned.machines()} == zones
    assert "zones: east 2 of 2" in ebbtide("machines", cluster=zoned.folder).stdout

    for words in (["up", "--nodes", 1, "--zones", "a,,b"], ["node", "--zone", "a b"]):
        refused = ebbtide(*words, dir=tmp_path / "other")
        assert (refused.returncode != 0, "letters, digits" in refused.stderr) == (True, True)
    assert not (tmp_path / "other").exists()
