"""A link that drops only large packets, as behind a switch with a wrong MTU, passes heartbeats."""

import subprocess
import sys
from pathlib import Path

import numpy as np
from by_hand import Machines, starter
from harness import ask
from manual import program, skip

from ebbtide.models.coastal_inputs import Case, make_inputs

OWN_NETWORK = ["unshare", "--map-root-user", "--net"]
RULES = """
flush ruleset
table ip link {
    chain in {
        type filter hook input priority 0
        tcp dport %s meta length > 1400 drop
    }
}
"""


def test_a_job_leaves_a_machine_that_cannot_be_given_its_task(tmp_path):
    program("nft")
    if subprocess.run([*OWN_NETWORK, "true"]).returncode:
        skip("this system lets no user make a network of their own")
    line = [*OWN_NETWORK, sys.executable, Path(__file__).resolve()]
    done = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def run_beside_a_narrow_link(node):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    _, *others = Machines(node, 4, controllers=1).addresses
    np.savez("bay.npz", **make_inputs(Case(nx=96, ny=64, nz=4, steps=20)))

    def run():
        options = {"ranks": 4, "interpret": True, "fresh": True, "cluster": "cluster.json"}
        return ask("gradient", "coastal", "bay.npz", out="out.npz", **options)

    sound = run()
    # A job's lead gives itself no task through the network, so the first try may miss.
    for address in others:
        rules = RULES % address.split(":")[1]
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        narrow = run()
        assert narrow["checksum"] == sound["checksum"]
        if narrow["recoveries"]:
            return
    raise AssertionError("no job met the fault")


if __name__ == "__main__":
    with starter() as node:
        run_beside_a_narrow_link(node)
