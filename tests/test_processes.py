"""Clusters start and stop on command, and an interrupted run leaves nothing running."""

import fcntl
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from cases import FRUGAL, coastal, endless
from harness import alive, ask, descendants, ebbtide, eventually, finish, nodes, start, workers


def read_until(stream, word):
    while word not in (line := stream.readline()):
        assert line, f"the command ended without saying '{word}'"
    return line


def assert_all_end(processes):
    psutil.wait_procs(processes, timeout=10)
    assert [process for process in processes if alive(process)] == []


@pytest.mark.parametrize(
    ("send", "number"),
    [(os.killpg, signal.SIGINT), (os.kill, signal.SIGINT), (os.kill, signal.SIGKILL)],
    ids=["Ctrl-C", "interrupt", "kill"],
)
def test_an_interrupted_run_leaves_no_process_and_no_file(empty_desk, send, number):
    desk = empty_desk
    inputs = desk.save(endless())
    client = desk.start("gradient", "coastal", inputs, ranks=4, ranks_per_process=2, **FRUGAL)
    try:
        assert "step" in read_until(client.stderr, " left")
        assert len(workers(desk.store)) == 2
        started = nodes(desk.store) + descendants(nodes(desk.store))
    finally:
        send(client.pid, number)
    assert finish(client).returncode != 0
    assert_all_end(started)
    assert list(desk.folder.iterdir()) == [inputs]


def children(pid):
    """psutil goes through all the machine's processes, which can take longer than a command."""
    found = []
    for thread in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            found += map(int, thread.read_text().split())
    return found


def test_an_embedded_node_that_is_killed_as_it_starts_is_started_again(empty_desk):
    desk = empty_desk
    command = start("status", dir=desk.store)
    while not (started := children(command.pid)):
        assert command.poll() is None
    os.kill(started[0], signal.SIGKILL)
    done = finish(command)
    assert done.returncode == 0, done.stderr


def test_an_interrupted_trace_leaves_no_process(empty_desk):
    desk = empty_desk
    model = desk.folder / "slow.py"
    model.write_text("def model(comm, inputs):\n    print('tracing', flush=True)\n    while 1: 0\n")
    client = desk.start("gradient", f"{model}:model", desk.save({"x": 1.0}), ranks=1)
    try:
        read_until(client.stderr, "tracing")
        started = descendants([psutil.Process(client.pid)]) + nodes(desk.store)
    finally:
        client.send_signal(signal.SIGINT)
    assert finish(client).returncode != 0
    assert started
    assert_all_end(started)


def test_machines_that_each_hold_a_part_of_the_inputs_give_the_bits_of_one(desk):
    inputs, folder = desk.save(coastal(nx=512, ny=1536, nz=1, steps=20)), desk.folder / "cluster"
    try:
        ask("up", nodes=4, dir=folder)
        runs = [desk.gradient(inputs, ranks=12, cluster=folder, machines=n) for n in (1, 4)]
    finally:
        ebbtide("down", dir=folder)
    assert [run.report["machines"] for run in runs] == [1, 4]
    assert runs[0].checksum == runs[1].checksum


def test_up_and_down(desk):
    inputs, folder = desk.save(coastal()), desk.folder / "cluster"
    try:
        listed = ask("up", nodes=3, dir=folder)["nodes"]
        started = [psutil.Process(node["pid"]) for node in listed]
        assert {node.pid for node in nodes(folder)} == {node.pid for node in started}
        assert len({node["dir"] for node in listed if os.path.isdir(node["dir"])}) == 3
        machines = ask("machines", cluster=folder)["machines"]
        assert {m["address"] for m in machines if m["up"]} == {node["address"] for node in listed}
        run = desk.gradient(inputs, ranks=6, cluster=folder, machines=3)
        assert run.report["machines"] == 3
        eventually(lambda: not workers(folder), "the job's workers to end")
    finally:
        stopped = ebbtide("down", dir=folder)
    assert stopped.returncode == 0
    assert not any(alive(node) for node in started)
    assert "cannot use the cluster" in desk.failure(inputs, ranks=6, cluster=folder)

    try:
        ask("up", nodes=3, dir=folder)
        kept = ask("gradient", "coastal", inputs, ranks=6, cluster=folder, out=desk.out)
        assert (kept["reused"], kept["checksum"]) == (True, run.checksum)
    finally:
        ebbtide("down", dir=folder)


#: Each keeps the lock for a second after it seems to have ended.
SLOW_ENDS = {
    "thread": "threading.Timer(1, os._exit, [0]).start(); ctypes.CDLL(None).pthread_exit(0)",
    "child": "os.fork() or time.sleep(1)",
}


@pytest.mark.parametrize("last", SLOW_ENDS)
def test_up_starts_a_node_whose_lock_outlasts_its_process(tmp_path, last):
    ask("up", nodes=1, dir=tmp_path)
    assert ebbtide("down", dir=tmp_path).returncode == 0
    script = f"""if True:
        import ctypes, fcntl, os, threading, time
        fcntl.flock(lock := open("node0/node.lock", "w"), fcntl.LOCK_EX)
        print(os.getpid(), file=lock, flush=True)
        {SLOW_ENDS[last]}
    """
    with psutil.Popen([sys.executable, "-c", script], cwd=tmp_path) as former:
        eventually(lambda: not alive(former), "its end")
        try:
            (node,) = ask("up", nodes=1, dir=tmp_path)["nodes"]
            assert [node["pid"]] == [process.pid for process in nodes(tmp_path)]
        finally:
            ebbtide("down", dir=tmp_path)
    assert former.returncode == 0


def test_a_command_returns_only_when_its_node_has_left_the_folder(empty_desk):
    """The node is paused as the command ends, which stands for a long clean-up."""
    desk, gate = empty_desk, empty_desk.folder / "gate.py"
    os.mkfifo(desk.folder / "pipe")
    gate.write_text(f"print('tracing', flush=True)\nopen({str(desk.folder / 'pipe')!r}).read()\n")
    client = desk.start("gradient", f"{gate}:absent", desk.save({"x": 1.0}), ranks=1)
    read_until(client.stderr, "tracing")
    (node,) = nodes(desk.store)
    node.suspend()
    try:
        (desk.folder / "pipe").write_text("")
        with pytest.raises(subprocess.TimeoutExpired):
            client.wait(timeout=2)
    finally:
        node.resume()
    finish(client)
    with open(desk.store / "node.lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
