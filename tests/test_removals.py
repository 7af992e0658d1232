"""A removal deletes what is meant, wholly and for good, whatever the ledger has been through."""

import json
import shutil
import signal
import socket
import threading
from pathlib import Path

import numpy as np
import pytest
from by_hand import Machines, await_event, await_up, free_address, save
from callers import Caller, name_of
from faults import flip_a_bit
from harness import PATIENCE_S, ask, ebbtide, eventually, finish, start
from relay import place, pour
from test_returns import ADMIN, life_of


def fetch(job, cluster="cluster.json"):
    return ebbtide("result", job, out="again.npz", cluster=cluster)


def results_stored():
    return {group.name for group in Path().glob("node?/store/*-ffffffffffffffff")}


def test_a_folder_that_a_return_has_missed_deletes_no_result(node):
    machines = Machines(node, 3, controllers=1)
    wanted, unwanted = (save(number, "ada.json") for number in range(2))
    eventually(
        lambda: all(ask("verify", j, **ADMIN)["copies"] == 3 for j in (wanted, unwanted)), "copies"
    )
    ask("backup", "nightly", **ADMIN)
    machines.copy(0, 1)
    ask("remove", wanted, unwanted, cluster="ada.json")
    eventually(lambda: not results_stored(), "their deletion")
    machines.stop(0, 1, 2)
    machines.put_back(0, 1)
    machines.start(0, 1)
    eventually(lambda: fetch(wanted, "ada.json").returncode == 0, "the result to be back")
    machines.start(2)
    await_event("node0", "ledger_recovered")
    assert ask("backup", "nightly", **ADMIN)["results"] == 2
    assert all(
        "remove --undo" in fetch(wanted, file).stderr for file in ("ada.json", "cluster.json")
    )
    ask("remove", unwanted, cluster="ada.json")
    eventually(lambda: len(results_stored()) == 1, "one deletion")
    assert ask("backup", "nightly", **ADMIN)["results"] == 1
    ask("remove", wanted, undo=True, cluster="ada.json")
    assert fetch(wanted, "ada.json").returncode == 0
    assert "for good" in ebbtide("remove", unwanted, undo=True, **ADMIN).stderr


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_result_of_a_life_that_was_given_up_can_be_removed(node, is_restored):
    machines = Machines(node, 2, controllers=1)
    machines.copy(0)
    job = save(0, "ada.json")
    ask("backup", "backup", **ADMIN)
    machines.stop(0, 1)
    machines.put_back(0)
    # In a larger cluster, the label may have been on the replaced folders alone.
    (label,) = Path("node1/store").glob(f"*/{name_of(f'result of {job}'.encode())['hash']}-0")
    label.unlink()
    machines.start(0, restored=True)
    await_up("cluster.json", 1)
    machines.start(1, life=life_of("node0"))
    await_up("cluster.json", 2)
    eventually(lambda: fetch(job).returncode == 0, "the operator to find it")
    assert "no job" in ebbtide("remove", job, cluster="ada.json").stderr
    if is_restored:
        ask("restore", "backup", **ADMIN)
        ask("remove", older_than="0s", cluster="ada.json")
    else:
        ask("remove", job, **ADMIN)
    assert "no job" in fetch(job).stderr
    eventually(lambda: not results_stored(), "every copy to go")
    assert "no job" in ebbtide("remove", job, **ADMIN).stderr


def test_the_operator_can_remove_a_result_whose_record_is_lost(node):
    machines = Machines(node, 1, controllers=1)
    ask("limit", listed=0, **ADMIN)
    job = save(0, "ada.json")
    eventually(lambda: not ask("status", **ADMIN)["jobs"], "its receipt to be filed")
    machines.stop(0)
    for chunk in Path().glob("node0/store/*-*/*"):
        if not chunk.parent.name.startswith("log") and chunk.parent.name not in results_stored():
            flip_a_bit(chunk)
    machines.start(0)
    await_up("cluster.json", 1)
    assert "is lost" in ebbtide("remove", job, cluster="ada.json").stderr
    assert fetch(job).returncode == 0
    ask("remove", job, **ADMIN)
    eventually(lambda: not results_stored(), "its deletion")


def test_a_removal_in_a_snapshot_of_a_shared_folder_leaves_the_original(node):
    node("real", free_address())
    eventually(Path("real/cluster.json").exists, "its address")
    job = save(0, "real")
    shutil.copytree("real", "snapshot", ignore=shutil.ignore_patterns("store", "scratch"))
    Path("snapshot/scratch").mkdir()
    # In a snapshot of the disk, this file has the inode number that it names.
    (tenure,) = Path("snapshot").glob("node.tenure.*")
    tenure.write_text(json.dumps(json.loads(tenure.read_text()) | {"inode": tenure.stat().st_ino}))
    assert "may be a copy" in ebbtide("remove", job, cluster="snapshot").stderr
    # From another machine, a lock may not be seen.
    Path("real/node.lock").unlink()
    assert fetch(job, "real").returncode == 0


def paused_before_its_second_request(*arguments, cluster):
    """A command calls anew for each request, at the address that its file then has."""
    keys, file, address = json.loads(Path(cluster).read_text()), Path("paused.json"), free_address()
    file.write_text(json.dumps(keys | {"addresses": [address]}))
    with socket.create_server(place(address)) as listener:
        listener.settimeout(PATIENCE_S)
        command = start(*arguments, cluster=file)
        with (
            listener.accept()[0] as near,
            socket.create_connection(place(keys["addresses"][0])) as far,
        ):
            back = threading.Thread(target=pour, args=(far, near, np.inf))
            back.start()
            pour(near, far, np.inf)
            back.join()
        with listener.accept()[0]:
            command.send_signal(signal.SIGSTOP)
    file.write_text(json.dumps(keys))
    return command


def test_a_removal_holds_though_the_disk_goes_back_and_the_job_runs_again(node):
    machines = Machines(node, 1, controllers=1)
    ada, operator = Caller(Path("ada.json")), Caller(Path("cluster.json"))

    def drain(undo):
        change = {"Drain": {"address": machines.addresses[0], "undo": undo}}
        assert operator.ask("POST", "/v1/changes", change)[0] == 200

    def run():
        drain(undo=True)
        return eventually(lambda: ada.ask("GET", f"/v1/jobs/{job}")[1]["times"]["ended"], "its end")

    drain(undo=False)
    job = ada.submit(ada.specify(np.arange(4.0)))[1]["job"]
    machines.copy(0)
    first = run()
    removal = paused_before_its_second_request("remove", job, cluster="ada.json")
    try:
        machines.stop(0)
        machines.put_back(0)
        machines.start(0)
        await_up("cluster.json", 1)
        assert run() > first
        assert fetch(job).returncode == 0
    finally:
        removal.send_signal(signal.SIGCONT)
    assert finish(removal).returncode == 0
    assert "no job" in fetch(job, "ada.json").stderr
