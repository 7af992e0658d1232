"""Times jobs by the processor time of one node with one thread."""

import atexit
import subprocess
import time

import numpy as np
import psutil
from store_nodes import EBBTIDE, Node, await_up, init


def least_times(runs, rounds=4):
    """The least processor time of each run, and its result. They take turns, and the first
    round also compiles."""
    node = Node("node")
    file = init([node])
    line = [EBBTIDE, "node", "--dir", node.folder, "--address", node.address, "--cluster", file]
    node.process = subprocess.Popen(
        [*line, "--threads", "1", "--memory", "2GiB"], stderr=subprocess.DEVNULL
    )
    atexit.register(node.stop)
    await_up(file, 1)

    def spent():
        family = [process := psutil.Process(node.process.pid), *process.children(recursive=True)]
        return sum(sum(each.cpu_times()[:4]) for each in family)

    times, results = dict.fromkeys(runs, np.inf), {}
    for _ in range(rounds):
        for name, run in runs.items():
            before = spent()
            results[name] = run(cluster=file, fresh=True, progress=False)
            time.sleep(0.2)
            times[name] = min(times[name], spent() - before)
    return times, results
