"""Blocks on several nodes keep to `--memory` and `--disk`, as the operating system sees them."""

from contextlib import suppress
from pathlib import Path

import psutil
from by_hand import await_up, free_address
from cases import coastal
from harness import ask, descendants, ebbtide, eventually, running, runs_ranks

MIB = 2**20
RANKS, MEMORY, DISK = 12, 8 * MIB, 3 * MIB
# What docs/memory.md leaves outside the budget of such a block, and the program itself.
BESIDES = 40 * MIB


def resident(worker):
    """The most that it has held, without its files."""
    lines = Path(f"/proc/{worker.pid}/status").read_text().splitlines()
    kib = {line.split(":")[0]: line.split()[1] for line in lines if line.endswith("kB")}
    return (int(kib["VmHWM"]) - int(kib["RssFile"])) * 1024


def on_disk(worker):
    """In the files with no name that it has open."""
    links = Path(f"/proc/{worker.pid}/fd").iterdir()
    files = [link.stat() for link in links if link.readlink().parent.name == "scratch"]
    return sum({file.st_ino: 512 * file.st_blocks for file in files}.values())


def test_three_blocks_keep_to_their_memory_and_their_disk(node, desk):
    inputs = desk.save(coastal(nx=128, ny=128, steps=600, gauges=4, observe_every=50))
    # Only nodes with addresses of their own slide their cuts.
    hosts = [f"127.0.0.{n}" for n in (1, 2, 3)]
    addresses = [free_address().replace(hosts[0], host) for host in hosts]
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    nodes = [
        psutil.Process(node(host, at, listen=host, cluster="cluster.json").pid)
        for host, at in zip(hosts, addresses, strict=True)
    ]
    await_up("cluster.json", 3)

    options = {"ranks": RANKS, "memory": MEMORY, "disk": DISK, "machines": 3, "threads": 1}
    options |= {"max_recompute": 1, "cluster": "cluster.json"}
    assert ask("plan", "coastal", inputs, **options)["disk_snapshots"] > 0
    assert "in at most 3MiB a rank" in ebbtide("plan", "coastal", inputs, **options).stdout
    job = desk.start("gradient", "coastal", inputs, **options)
    memory, disk = dict.fromkeys(nodes, 0), dict.fromkeys(nodes, 0)

    def has_ended():
        for machine in nodes:
            for worker in filter(runs_ranks, running("worker", descendants([machine]))):
                with suppress(OSError, KeyError):
                    memory[machine] = max(memory[machine], resident(worker))
                    disk[machine] = max(disk[machine], on_disk(worker))
        return job.poll() is not None

    eventually(has_ended, "the job to end")
    report = desk.collect(job).report
    assert report["machines"] == 3
    assert report["offline_steps"] < report["recomputed_steps"] / 2, "the halos want more room"
    assert RANKS * MEMORY / 2 < sum(memory.values()) <= RANKS * MEMORY + 3 * BESIDES
    assert 0 < sum(disk.values()) <= RANKS * DISK
