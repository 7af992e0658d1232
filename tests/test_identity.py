"""Real nodes that are wiped, moved or given one folder. The simulation has more such cases."""

import fcntl
import json
import shutil
import signal
import socket
import time
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_event, await_up, free_address, kill, leader, save
from cases import FRUGAL, endless
from harness import ask, ebbtide, eventually, finish, start


@pytest.mark.parametrize("size", [1, 3])
def test_a_wiped_controller_lets_no_revoked_user_in(node, size):
    addresses, admin = [free_address() for _ in range(size)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", size)
    assert ebbtide("grant", "mallory", out="mallory.json", **admin).returncode == 0
    ask("revoke", "mallory", **admin)
    keepsake = Path("cluster.json.keepsake")
    eventually(lambda: keepsake.exists() and b"mallory" in keepsake.read_bytes(), "the keepsake")
    kill(*nodes)
    shutil.rmtree("node0")

    node("node0", addresses[0], **admin)
    if size > 1:
        await_event("node0", "awaiting_former_members")
        assert ebbtide("status", cluster="mallory.json").returncode != 0
        node("node1", addresses[1], **admin)
    await_up("cluster.json", min(size, 2))
    assert "revoked" in ebbtide("status", cluster="mallory.json").stderr


def test_a_controller_that_is_wiped_while_alone_lets_no_revoked_user_in(node):
    addresses, admin = [free_address(), free_address()], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 2)
    for user in ("ada", "mallory"):
        assert ebbtide("grant", user, out=f"{user}.json", **admin).returncode == 0
    ask("revoke", "mallory", **admin)
    eventually(Path("node1/store/memento").exists, "the other to note its cluster")
    kill(*nodes)
    shutil.rmtree("node0")
    for file in Path().glob("cluster.json.*"):
        file.unlink()

    node("node0", addresses[0], **admin)
    await_up("cluster.json", 1)
    for user in ("ada", "mallory"):
        assert "was reinstalled" in ebbtide("status", cluster=f"{user}.json").stderr
    assert ebbtide("grant", "bob", out="bob.json", **admin).returncode == 0
    ask("status", cluster="bob.json")

    node("node1", addresses[1], **admin)
    eventually(lambda: ebbtide("status", cluster="ada.json").returncode == 0, "the revocations")
    assert "has been revoked" in ebbtide("status", cluster="mallory.json").stderr


def test_a_wiped_lone_controller_gets_its_ledger_back_with_most_members_off(node):
    addresses, admin = [free_address() for _ in range(5)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 5)
    for user in ("ada", "mallory"):
        assert ebbtide("grant", user, out=f"{user}.json", **admin).returncode == 0
    job = save(0, "ada.json")
    eventually(lambda: ask("verify", job, **admin)["copies"] == 3, "copies")
    ask("revoke", "mallory", **admin)
    # One stays that has no transcript, so the new ledger begins with nothing.
    stays = next(i for i in range(1, 5) if not any(Path(f"node{i}/store").glob("log.*")))
    eventually(lambda: b"mallory" in Path(f"node{stays}/store/revocations").read_bytes(), "news")
    kill(*(each for i, each in enumerate(nodes) if i != stays))
    shutil.rmtree("node0")
    for file in Path().glob("cluster.json.*"):
        file.unlink()

    node("node0", addresses[0], **admin)
    await_up("cluster.json", 2)
    assert "revoked" in ebbtide("status", cluster="mallory.json").stderr
    assert "`ebbtide salvage`" in ebbtide("status", cluster="ada.json").stderr
    ask("salvage", cluster="cluster.json")
    later = save(1, "ada.json")
    for i in {1, 2, 3, 4} - {stays}:
        node(f"node{i}", addresses[i], **admin)
    await_up("cluster.json", 5)
    for each in (job, later):
        ask("result", each, out="again.npz", cluster="ada.json")


def name_controllers(addresses):
    file = Path("cluster.json")
    file.write_text(json.dumps(json.loads(file.read_text()) | {"addresses": addresses}))


def test_controllers_keep_their_logs_under_other_names_for_the_same_machines(node):
    addresses, admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses)).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 3)
    job = save(0, "cluster.json")
    kill(*nodes)
    name_controllers(names := [at.replace("127.0.0.1", "localhost") for at in addresses])
    for i, name in enumerate(names):
        node(f"node{i}", name, **admin)
    await_up("cluster.json", 3)
    ask("result", job, out="again.npz", **admin)


def test_all_controllers_can_move_at_once(node):
    addresses, admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses)).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 3)
    kill(*nodes)
    name_controllers(addresses := [free_address() for _ in range(3)])
    for i, address in enumerate(addresses):
        node(f"node{i}", address, **admin)
    assert any(ebbtide("machines", **admin).returncode == 0 for _ in range(2))


def test_a_node_rejoins_after_missing_a_move_and_the_move_back(node):
    (a, b, c), admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    other, away = free_address(), [free_address() for _ in range(3)]
    assert ebbtide("init", "cluster.json", controllers=f"{a},{b},{c}").returncode == 0
    nodes = []
    for places in ([a, b, c, other], [b, a, c, other], [a, b, c, other], away, [a, b, c]):
        kill(*nodes)
        name_controllers(places[:3])
        nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(places)]
        await_up("cluster.json", len(places))
        # A new leader lists nodes as up that have yet to hear it.
        time.sleep(4)
    node("node3", other, **admin)
    time.sleep(15)
    if not any(m["up"] and m["address"] == other for m in ask("machines", **admin)["machines"]):
        raise TimeoutError("the node has not rejoined")


def test_a_lone_controller_is_replaced_by_a_machine_at_another_address(node):
    (old, other, new), admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=old).returncode == 0
    nodes = node("old", old, **admin), node("other", other, **admin)
    await_up("cluster.json", 2)
    eventually(Path("other/store/memento").exists, "the other to note its cluster")
    kill(*nodes)
    name_controllers([new])
    node("other", other, **admin)
    node("new", new, **admin)
    assert leader("cluster.json", 2) == new


def test_a_copy_of_a_lone_controller_leaves_the_real_cluster_alone(node):
    addresses, admin = [free_address(), free_address()], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 2)
    job = save(0, "cluster.json")
    eventually(Path("node0/store/memento").exists, "the controller to note its cluster")
    kill(*nodes)
    shutil.copytree("node0", "copy")
    shutil.copy("cluster.json", real := "real.json")
    nodes = [node(f"node{i}", address, cluster=real) for i, address in enumerate(addresses)]
    await_up(real, 2)

    name_controllers([moved := free_address()])
    node("copy", moved, **admin)
    await_event("copy", "another_cluster_answers")
    assert leader("cluster.json", 1) == moved
    # Or the removal would wait for a second disk.
    ask("drain", addresses[1], **admin)
    ask("remove", job, **admin)
    ask("drain", addresses[1], undo=True, **admin)
    assert leader(real, 2) == addresses[0]
    ask("result", job, out="again.npz", cluster=real)

    # A node whose file names the new address goes along.
    kill(*nodes)
    node("node1", addresses[1], **admin)
    assert leader("cluster.json", 2) == moved
    save(1, "cluster.json")


def test_a_copy_of_a_shared_folder_leaves_the_real_cluster_alone(node):
    real = node("real", address := free_address())
    await_up("real", 1)
    job = save(0, "real")
    kill(real)
    shutil.copytree("real", "copy")
    node("real", address)
    await_up("real", 1)
    ask("remove", job, dir="copy")
    ask("result", job, out="again.npz", cluster="real")


@pytest.mark.parametrize("option", ["dir", "cluster"])
def test_nobody_follows_the_address_in_a_copy_while_its_controller_starts(node, option):
    node("real", free_address())
    await_up("real", 1)
    job = save(0, "real")
    shutil.copytree("real", "copy")
    with open("copy/node.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        node("copy", free_address())
        removal = start("remove", job, **{option: "copy"})
        time.sleep(2)
    finish(removal)
    assert len(ask("machines", cluster="real")["machines"]) == 1
    ask("result", job, out="again.npz", cluster="real")


def test_a_releases_copy_is_not_taken_for_its_original(node):
    node("real", free_address())
    await_up("real", 1)
    job = save(0, "real")
    shutil.copytree("real", "copy", ignore=shutil.ignore_patterns("node.tenure.*"))
    assert "may be a copy" in ebbtide("remove", job, cluster="copy").stderr
    ask("result", job, out="again.npz", cluster="real")


def test_a_copy_of_ups_folder_is_not_taken_for_its_original(cluster, node):
    job = save(0, cluster)
    shutil.copytree(cluster, "copy", ignore=shutil.ignore_patterns("scratch", "store"))
    assert "may be a copy" in ebbtide("remove", job, cluster="copy").stderr
    ask("result", job, out="again.npz", cluster="copy/cluster.json")


def test_a_cluster_that_is_wiped_whole_is_founded_again(node):
    addresses = [free_address() for _ in range(4)]
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses[:3])).returncode == 0
    for life in ("first", "second"):
        nodes = [node(f"{life}{i}", at, cluster="cluster.json") for i, at in enumerate(addresses)]
        await_up("cluster.json", 4)
        eventually(Path("cluster.json.keepsake").exists, "the keepsake")
        kill(*nodes)


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_shared_folder_has_one_controller_though_a_second_node_gets_the_lock(node, is_elsewhere):
    address = free_address()
    first = node("first", address, dir="shared")
    await_up("shared", 1)
    jobs = [save(0, "shared")]
    if is_elsewhere:
        [tenure] = Path("shared").glob("node.tenure.*")
        tenure.write_text(json.dumps(json.loads(tenure.read_text()) | {"machine": "another"}))
    # The first node keeps its lock, on a file that no other node opens.
    Path("shared/node.lock").rename("shared/old.lock")
    second = node("second", free_address(), dir="shared")
    assert leader("shared", 2) == address
    jobs.append(save(1, "shared"))

    kill(first)
    assert leader("shared", 1) != address
    assert [ask("status", job, cluster="shared")["stage"] for job in jobs] == ["saved"] * 2
    assert second.poll() is None
    assert not Path("shared/raft.damaged").exists()


def test_a_controller_that_is_taken_for_gone_steps_down(node):
    address = free_address()
    node("first", free_address(), dir="shared")
    await_up("shared", 1)
    job = save(0, "shared")
    [tenure] = Path("shared").glob("node.tenure.*")
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        unreached = {"machine": "another", "address": f"127.0.0.1:{deaf.getsockname()[1]}"}
        tenure.write_text(json.dumps(json.loads(tenure.read_text()) | unreached))
        Path("shared/node.lock").rename("shared/old.lock")
        node("second", address, dir="shared")
        await_event("second", "node_listening")
    assert leader("shared", 2) == address
    assert ask("status", job, cluster="shared")["stage"] == "saved"


def test_a_lock_that_is_deleted_is_made_again(node):
    only = node("only", free_address(), dir="shared")
    await_up("shared", 1)
    lock = Path("shared/node.lock")
    lock.unlink()
    eventually(lambda: lock.exists() and lock.read_text().strip() == str(only.pid), "the lock")
    assert ask("status", dir="shared")["jobs"] == []


def test_a_node_that_is_between_two_controllers_stops_on_a_signal(node):
    first = node("first", free_address(), dir="shared")
    await_up("shared", 1)
    second = node("second", free_address(), dir="shared")
    await_up("shared", 2)
    first.send_signal(signal.SIGSTOP)
    # With no word of a controller, the second ends its present life, and waits for the next.
    Path("shared/cluster.json").unlink()
    time.sleep(2)
    second.terminate()
    assert second.wait(20) == 0


def test_an_embedded_node_hands_its_folder_and_its_job_to_a_node_that_comes(node):
    np.savez("inputs.npz", **endless())
    options = FRUGAL | {"ranks": 2, "interpret": True, "dir": "shared"}
    job = ask("submit", "coastal", "inputs.npz", **options)["job"]
    try:
        node("allocated", address := free_address(), dir="shared")

        def has_moved():
            done = ebbtide("status", job, cluster="shared", json=True)
            return done.returncode == 0 and json.loads(done.stdout)["nodes"] == [address]

        eventually(has_moved, "the job to move")
        assert leader("shared", 1) == address
        start = time.monotonic()
    finally:
        ask("cancel", job, dir="shared")
    assert time.monotonic() - start < 60, "the command has waited for the node to end"


def test_jobs_take_a_checkpoint_before_a_shared_folders_controller_goes(node):
    controller = node("controller", free_address(), dir="shared")
    await_up("shared", 1)
    node("worker", worker := free_address(), dir="shared", threads=2)
    await_up("shared", 2)
    np.savez("inputs.npz", **endless())
    options = FRUGAL | {"ranks": 2, "machines": 1, "interpret": True, "checkpoint_interval": 600}
    job = ask("submit", "coastal", "inputs.npz", cluster="shared", **options)["job"]

    def status():
        done = ebbtide("status", job, cluster="shared", json=True)
        return json.loads(done.stdout) if done.returncode == 0 else {}

    reached = eventually(lambda: status().get("forward_steps"), "progress")
    assert status()["nodes"] == [worker]
    controller.terminate()
    eventually(lambda: status().get("recoveries") and status().get("forward_steps"), "it to go on")
    assert status()["resumed_from"]["forward_steps"] >= reached
