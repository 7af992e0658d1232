"""Owners keep their results on real nodes that have lost their ledger, or their leader."""

import fcntl
import json
import os
import select
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest
from by_hand import Machines, await_event, await_up, free_address, kill
from faults import Cluster
from harness import MODELS, PATIENCE_S, ask, ebbtide, eventually
from relay import place, relay

import ebbtide as eb


@pytest.fixture(autouse=True)
def scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    for folder in ("cluster", "embedded"):
        ebbtide("down", dir=folder)


def gradient(number, **where):
    np.savez("inputs.npz", x=np.arange(4.0) + number)
    options = {"ranks": 2, "wrt": "x", "interpret": True, "out": "out.npz"}
    return ask("gradient", f"{MODELS}:ring", "inputs.npz", **options, **where)


def is_served(saved, **where):
    return ebbtide("result", saved["job"], out="again.npz", **where).returncode == 0


def test_the_embedded_cluster_lists_its_results_after_its_log_is_damaged():
    kept, removed = (gradient(number, dir="embedded") for number in range(2))
    ask("remove", removed["job"], dir="embedded")
    ebbtide("down", dir="embedded")
    Path("embedded/raft.redb").write_bytes(b"no log" * 1000)
    assert [job["job"] for job in ask("status", dir="embedded")["jobs"]] == [kept["job"]]
    assert gradient(0, dir="embedded")["reused"]
    assert not is_served(removed, dir="embedded")


def test_the_embedded_node_keeps_no_file_of_its_starter_open():
    with open("case.nc", "w") as file:
        os.set_inheritable(file.fileno(), True)  # As HDF5 opens and locks its files.
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster = eb.Cluster(dir="embedded")
    with cluster, open("case.nc") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)


NO_FORK = """
import ctypes, ebbtide
leave = ctypes.CFUNCTYPE(None)(lambda: print("forked"))
ctypes.CDLL(None).__register_atfork(leave, None, None, None)
with ebbtide.Cluster(dir="embedded"):
    print("started")
"""


def test_starting_a_node_runs_no_librarys_handler_of_forks():
    """OpenBLAS's waits for ever if another thread is in a product."""
    assert subprocess.check_output([sys.executable, "-c", NO_FORK], text=True) == "started\n"


def test_the_last_of_three_nodes_serves_owners_alone(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 3)
    for user in ("ada", "bob"):
        assert ebbtide("grant", user, cluster="cluster", out=f"{user}.json").returncode == 0
    kept, removed = (gradient(number, cluster="ada.json") for number in range(2))
    for saved in (kept, removed):
        eventually(lambda job=saved["job"]: cluster.ask("verify", job)["copies"] == 3, "copies")
    ask("remove", removed["job"], cluster="ada.json")
    *lost, _ = cluster.nodes.values()
    for node in lost:
        node.kill()
    for node in lost:
        shutil.rmtree(node.dir)
    refused = ebbtide("result", kept["job"], out="again.npz", cluster="cluster")
    assert "`ebbtide salvage`" in refused.stderr
    cluster.ask("salvage")
    again = ask("result", kept["job"], out="again.npz", cluster="ada.json")
    assert again["checksum"] == kept["checksum"]
    assert eb.Job(kept["job"], cluster="ada.json").result(progress=False).misfit == kept["misfit"]
    assert not is_served(kept, cluster="bob.json")
    assert not is_served(removed, cluster="ada.json")


def test_the_operator_gets_past_controllers_that_have_come_back_empty(node):
    addresses, admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses)).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 3)
    saved = gradient(0, **admin)
    eventually(lambda: ask("verify", saved["job"], **admin)["copies"] == 3, "copies")
    eventually(Path("cluster.json.keepsake").exists, "the keepsake")
    kill(*nodes[:2])
    for i in range(2):
        node(f"empty{i}", addresses[i], **admin)
        await_event(f"empty{i}", "node_listening")
    assert is_served(saved, **admin)


def test_owners_get_their_results_from_a_restarted_node_on_the_operators_word(node):
    addresses, admin = [free_address() for _ in range(3)], {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses)).returncode == 0
    nodes = [node(f"node{i}", address, **admin) for i, address in enumerate(addresses)]
    await_up("cluster.json", 3)
    for user in ("ada", "bob"):
        assert ebbtide("grant", user, out=f"{user}.json", **admin).returncode == 0
    kept, removed = (gradient(number, cluster="ada.json") for number in range(2))
    eventually(lambda: ask("verify", kept["job"], **admin)["copies"] == 3, "copies")
    ask("remove", removed["job"], cluster="ada.json")
    assert "has a leader" in ebbtide("salvage", **admin).stderr
    kill(*nodes)

    node("node2", addresses[2], **admin)
    assert not is_served(kept, cluster="ada.json")
    assert ask("salvage", **admin)["nodes"] == addresses[2:]
    assert is_served(kept, cluster="ada.json")
    assert not is_served(kept, cluster="bob.json")
    assert not is_served(removed, cluster="ada.json")


def test_a_client_takes_the_word_of_a_leader_over_that_of_a_node_with_none(node):
    relayed, cut_off, admin = free_address(), free_address(), {"cluster": "cluster.json"}
    direct = relayed.replace("127.0.0.1", "127.0.0.2")
    assert ebbtide("init", "cluster.json", controllers=relayed).returncode == 0
    keys = json.loads(Path("cluster.json").read_text())
    Path("both.json").write_text(json.dumps(keys | {"addresses": [cut_off, direct]}))
    with relay(relayed, direct):
        node("controller", relayed, listen="127.0.0.2", **admin)
        node("other", cut_off, **admin)
        await_up("cluster.json", 2)
        kept, removed = (gradient(number, **admin) for number in range(2))
        eventually(lambda: ask("verify", removed["job"], **admin)["copies"] == 2, "copies")
    Path("direct.json").write_text(json.dumps(keys | {"addresses": [direct]}))
    await_up("direct.json", 1)
    # Or the removal would wait for a second disk.
    ask("drain", cut_off, cluster="direct.json")
    ask("remove", removed["job"], cluster="direct.json")
    assert not is_served(removed, cluster="both.json")
    assert is_served(kept, cluster="both.json")


def test_the_last_node_takes_jobs_and_grants_files_once_it_is_salvaged_for_good(node):
    machines, admin = Machines(node, 3, controllers=3), {"cluster": "cluster.json"}
    machines.running[0].terminate()
    machines.running[0].wait()
    await_up("cluster.json", 2)
    machines.running[1].terminate()
    machines.running[1].wait()
    told = ebbtide("salvage", for_good=True, **admin)
    assert told.returncode == 0
    assert "`drain` each machine that is lost for good" in told.stdout
    listed = ask("machines", **admin)["machines"]
    assert [each["drain"] for each in listed] == [None] * 3
    for lost in machines.addresses[:2]:
        ask("drain", lost, **admin)
    assert ebbtide("grant", "bob", out="bob.json", **admin).returncode == 0
    assert is_served(gradient(0, cluster="bob.json"), cluster="bob.json")


def test_a_salvage_for_good_fails_if_it_brings_no_leader(node):
    machines = Machines(node, 3, controllers=3)
    machines.stop(0, 1)
    done = ebbtide("salvage", for_good=True, cluster="cluster.json")
    assert done.returncode == 1
    assert "takes no jobs" in done.stderr


def test_a_node_that_cannot_join_names_the_controllers_that_it_misses(node):
    retired = [free_address() for _ in range(3)]
    assert ebbtide("init", "cluster.json", controllers=",".join(retired)).returncode == 0
    with ExitStack() as stack:
        # These hang up at once, and count, so that the log is read only after it has tried each.
        calls = {stack.enter_context(socket.create_server(place(each))): 0 for each in retired}
        node("new", free_address(), cluster="cluster.json")
        while min(calls.values()) < 5:
            called = select.select(list(calls), [], [], PATIENCE_S)[0]
            assert called, "it has stopped calling"
            for listener in called:
                listener.accept()[0].close()
                calls[listener] += 1
    await_event("new", "awaiting_controllers")
    assert all(each in Path("new.log").read_text() for each in retired)


def test_new_controllers_name_the_survivors_that_keep_them_from_founding(node):
    machines = Machines(node, 4, 3)
    eventually(lambda: Path("node3/store/allegiance").exists(), "the last node to have joined")
    machines.stop(0, 1, 2)
    machines.wipe(0, 1, 2)
    assert "surviving nodes" in ebbtide("salvage", cluster="cluster.json").stderr
    machines.start(0, 1, 2)
    await_event("node0", "former_members_remain")
    assert machines.addresses[3] in Path("node0.log").read_text().splitlines()[-1]
    machines.stop(0, 3)
    machines.start(0)
    await_up("cluster.json", 3)
