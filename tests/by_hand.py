"""Nodes that a test starts one by one, in its own folder."""

import fcntl
import json
import os
import shutil
import socket
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
from harness import EXECUTABLE, MODELS, ask, ebbtide, eventually, words


def next_port():
    """In turn with `ebbtide up`, so that no other test takes the port of a node that is down."""
    with Path(tempfile.gettempdir(), f"ebbtide-ports-{os.getuid()}").open("a+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        turn = int.from_bytes(os.pread(file.fileno(), 8, 0), "little")
        file.truncate(0)
        file.write((turn + 1).to_bytes(8, "little"))
    return 10_000 + turn % 22_000


def free_address():
    while True:
        with suppress(OSError), socket.socket() as probe:
            probe.bind(("127.0.0.1", port := next_port()))
            return f"127.0.0.1:{port}"


@contextmanager
def starter():
    """Gives a way to start a node, which writes its events to `NAME.log`."""
    with ExitStack() as stack:

        def start(name, address, under=(), executable=EXECUTABLE, **options):
            line = words(
                executable, "node", address=address, **{"dir": name, "threads": 1} | options
            )
            with open(f"{name}.log", "w") as log:
                process = stack.enter_context(subprocess.Popen([*under, *line], stderr=log))
            stack.callback(process.kill)
            return process

        yield start


def kill(*nodes):
    for each in nodes:
        each.kill()
        each.wait()


def await_event(name, event):
    eventually(lambda: event in Path(f"{name}.log").read_text(), event)


def await_up(cluster, count):
    def machines():
        done = ebbtide("machines", cluster=cluster, json=True)
        listed = json.loads(done.stdout)["machines"] if done.returncode == 0 else []
        return listed if sum(machine["up"] for machine in listed) == count else None

    return eventually(machines, f"{count} machines")


def leader(cluster, count):
    return next(each["address"] for each in await_up(cluster, count) if each["leader"])


def save(number, cluster):
    np.savez("inputs.npz", x=np.arange(4.0) + number)
    options = {"ranks": 2, "wrt": "x", "interpret": True, "out": "out.npz", "cluster": cluster}
    return ask("gradient", f"{MODELS}:ring", "inputs.npz", **options)["job"]


class Machines:
    """The nodes of `cluster.json`, by their numbers. The first are its controllers."""

    def __init__(self, node, count, controllers, **options):
        self.node, self.addresses, self.running = node, [free_address() for _ in range(count)], {}
        first = ",".join(self.addresses[:controllers])
        assert ebbtide("init", "cluster.json", controllers=first).returncode == 0
        self.start(*range(count), **options)
        await_up("cluster.json", count)
        assert ebbtide("grant", "ada", out="ada.json", cluster="cluster.json").returncode == 0

    def start(self, *numbers, **options):
        for n in numbers:
            self.running[n] = self.node(
                f"node{n}", self.addresses[n], cluster="cluster.json", **options
            )

    def stop(self, *numbers):
        kill(*(self.running.pop(n) for n in numbers))

    def copy(self, *numbers):
        """Copies their folders while they are stopped."""
        self.stop(*numbers)
        for n in numbers:
            shutil.copytree(f"node{n}", f"copy{n}")
        self.start(*numbers)
        await_up("cluster.json", len(self.running))

    def wipe(self, *numbers):
        Path("cluster.json.keepsake").unlink(missing_ok=True)
        for n in numbers:
            shutil.rmtree(f"node{n}")

    def put_back(self, *numbers):
        self.wipe(*numbers)
        for n in numbers:
            shutil.copytree(f"copy{n}", f"node{n}")
