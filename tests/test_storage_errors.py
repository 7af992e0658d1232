"""Real nodes on disks that give errors. The seeded simulation has many more such cases."""

import fcntl
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3
from by_hand import await_event, await_up, free_address, kill
from harness import MODELS, ask, ebbtide, eventually, finish, start

MODEL = f"{MODELS}:ring"


@contextmanager
def up(folder):
    try:
        ask("up", nodes=1, dir=folder)
        yield
    finally:
        ebbtide("down", dir=folder)


@pytest.fixture
def lone(tmp_path, monkeypatch):
    """A cluster of one node, which is down. It has a result, and has revoked Eve."""
    monkeypatch.chdir(tmp_path)
    np.savez("inputs.npz", x=np.arange(4.0))
    with up("lone"):
        for user in ("ada", "eve"):
            assert ebbtide("grant", user, cluster="lone", out=f"{user}.json").returncode == 0
        ask("revoke", "eve", cluster="lone")
        return gradient(cluster="ada.json")


def gradient(**options):
    options |= {"ranks": 2, "wrt": "x", "interpret": True, "out": "out.npz"}
    return ask("gradient", MODEL, "inputs.npz", **options)


def make_unreadable(path):
    """Reading a process's memory at address 0 gives EIO, as a bad sector does."""
    path.unlink()
    path.symlink_to("/proc/self/mem")


def contents(folder):
    files = (path for path in Path(folder).rglob("*") if path.is_file())
    return {path: path.read_bytes() for path in files if not path.name.startswith("node.")}


def test_a_scratch_folder_that_is_deleted_is_made_again(lone):
    with up("lone"):
        (scratch := Path("lone/node0/scratch")).rmdir()
        eventually(scratch.is_dir, "the folder")
        assert gradient(cluster="lone", fresh=True)["checksum"] == lone["checksum"]


def test_a_locked_log_is_waited_for(lone):
    try:
        with open("lone/node0/raft.redb") as log:
            fcntl.flock(log, fcntl.LOCK_SH)
            starting = start("up", nodes=1, dir="lone")
            events = Path("lone/node0/node.log")
            eventually(lambda: "is locked" in events.read_text(), "the node to meet the lock")
        assert finish(starting).returncode == 0
        assert ask("status", lone["job"], cluster="ada.json")["stage"] == "saved"
        assert not Path("lone/node0/raft.damaged").exists()
    finally:
        ebbtide("down", dir="lone")


def test_a_lone_controller_that_loses_its_log_remembers_revocations(lone):
    Path("lone/node0/raft.redb").write_bytes(b"no log" * 1000)
    with up("lone"):
        assert Path("lone/node0/raft.damaged").exists()
        assert "revoked" in ebbtide("status", cluster="eve.json").stderr
        assert [job["job"] for job in ask("status", cluster="ada.json")["jobs"]] == [lone["job"]]


def test_a_lone_controller_that_loses_its_revocations_too_does_not_start(lone):
    for name in ("raft.redb", "store/revocations"):
        Path("lone/node0", name).write_bytes(b"nonsense" * 1000)
    for _ in range(2):
        refused = ebbtide("up", nodes=1, dir="lone")
        assert refused.returncode != 0
        assert "revoke those users again" in refused.stderr


def test_a_node_refuses_the_folder_of_a_newer_version_and_leaves_it_alone(lone):
    version = bytes([127])
    Path("lone/node0/store/format").write_bytes(blake3(version).digest() + version)
    before = contents("lone")
    refused = ebbtide("up", nodes=1, dir="lone")
    assert refused.returncode != 0
    assert "format 127, of a newer version" in refused.stderr
    assert contents("lone") == before


def test_inputs_that_cannot_be_read_are_uploaded_again(lone):
    for chunk in Path("lone/node0/store").glob("*/*"):
        if not chunk.parent.name.endswith("-ffffffffffffffff"):
            make_unreadable(chunk)
    with up("lone"):
        again = gradient(cluster="ada.json", fresh=True)
    assert (again["checksum"], again["reused"]) == (lone["checksum"], False)


def test_a_node_that_is_stopped_while_its_log_is_locked_asks_for_its_disk_to_be_kept(node):
    address = free_address()
    ebbtide("init", "cluster.json", controllers=address)
    first = node("lab", address, cluster="cluster.json")
    await_up("cluster.json", 1)
    kill(first)
    with open("lab/raft.redb") as log:
        fcntl.flock(log, fcntl.LOCK_SH)
        second = node("lab", address, cluster="cluster.json")
        await_event("lab", "is locked")
        second.terminate()
        second.wait()
    assert "handover_cut_short" in Path("lab.log").read_text()
