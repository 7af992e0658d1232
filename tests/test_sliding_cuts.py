"""A slow machine hands its cells to the others, which starts no epoch and changes no bit."""

import time
from signal import SIGCONT, SIGSTOP
from threading import Event, Thread

import psutil
from by_hand import await_up, free_address
from cases import coastal
from faults import Job, send
from harness import ask, descendants, ebbtide, running

JOB = {"ranks": 12, "memory": "16MiB", "threads": 1}
ADMIN = {"cluster": "cluster.json"}


def hamper(workers, enough):
    """Takes half of their time, in short pauses."""
    while not enough.is_set():
        for number in (SIGSTOP, SIGCONT):
            send(workers, number)
            time.sleep(0.004)


def test_a_slow_machine_hands_over_cells_and_the_status_shows_it(node, desk):
    inputs = desk.save(coastal(nx=128, ny=128, steps=4000, gauges=4, observe_every=50))
    unbroken = desk.gradient(inputs, **JOB).checksum
    # Nodes with one host's address are taken to share its speed.
    hosts = [f"127.0.0.{n}" for n in (1, 2, 3)]
    addresses = [free_address().replace(hosts[0], host) for host in hosts]
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = {
        at: node(host, at, listen=host, **ADMIN) for host, at in zip(hosts, addresses, strict=True)
    }
    await_up("cluster.json", 3)

    job = Job(
        ask("submit", "coastal", inputs, machines=3, delays=1, **JOB, **ADMIN)["job"], **ADMIN
    )
    first = job.until(lambda status: status["forward_steps"] > 0, "a step")
    slow = running("worker", descendants([psutil.Process(nodes[first["nodes"][1]].pid)]))
    enough = Event()
    hampering = Thread(target=hamper, args=(slow, enough))
    hampering.start()
    try:
        shrunk = job.until(lambda status: status["efforts"][1]["share"] < 0.27, "a smaller share")
        table = ebbtide("status", job.id, **ADMIN).stdout.splitlines()[1:]
    finally:
        enough.set()
        hampering.join()

    assert all(it["computing_s"] > 0 for it in shrunk["efforts"])
    assert table[0].split() == ["machine", "share", "computing", "waiting"]
    assert [line.split()[0] for line in table[1:]] == first["nodes"]
    assert job.checksum() == unbroken
    assert job.status()["recoveries"] == 0
