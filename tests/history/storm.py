"""Records and checks a long history of seven nodes on this machine, under many users and faults.

A round has every fault once, in the seed's order. Three of the nodes have no compiler.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1]))

import promises
import tenants
from by_hand import free_address
from clients import Load, record_references
from faults import Node, lasting
from harness import EXECUTABLE, ask, ebbtide, eventually, words
from workload import MIB, Workload

from ebbtide.models.coastal_inputs import Case, make_inputs

NODES = 7
CALM_S = 8


class Storm:
    def __init__(self, folder, seed):
        self.folder, self.dice = folder, random.Random(seed)
        self.addresses = [free_address() for _ in range(NODES)]
        self.file, self.nodes, self.children = folder / "cluster.json", {}, {}
        ebbtide("init", self.file, controllers=",".join(self.addresses[:3])).check_returncode()
        # Any node will do, so clients are sent to one that need not be a controller.
        self.clients_file = folder / "operator.json"
        keys = json.loads(self.file.read_text()) | {"addresses": self.addresses[::-1]}
        self.clients_file.write_text(json.dumps(keys))
        self.clients_file.chmod(0o600)
        for address in self.addresses:
            self.start(address)

    def start(self, address):
        number = self.addresses.index(address)
        folder = self.folder / f"node{number}"
        options = {"dir": folder, "address": address, "threads": 3, "memory": "3GiB"}
        line = words(EXECUTABLE, "node", cluster=self.file, **options)
        environment = os.environ | ({"RUSTC": "/nowhere/rustc"} if number % 2 else {})
        with folder.with_suffix(".log").open("a") as log:
            self.children[address] = subprocess.Popen(line, stderr=log, env=environment)
        self.nodes[address] = Node(self.children[address].pid, folder, address)

    def kill(self, address):
        self.nodes[address].kill()
        self.children[address].wait()

    def machines(self):
        done = ebbtide("machines", cluster=self.file, json=True)
        return json.loads(done.stdout)["machines"] if done.returncode == 0 else []

    def settle(self):
        eventually(lambda: sum(m["up"] for m in self.machines()) == NODES, "all to be up")

    def choose(self, role):
        """The leader, or else a machine that is in use."""
        found = eventually(lambda: [m for m in self.machines() if m[role]], role)
        return self.dice.choice(found)["address"]

    def power(self, address):
        self.kill(address)
        time.sleep(self.dice.choice([0, 6, 18]))
        self.start(address)

    def stop(self, address):
        self.children[address].terminate()
        self.children[address].wait()
        self.start(address)

    def pause(self, address):
        self.nodes[address].signal(signal.SIGSTOP)
        time.sleep(self.dice.choice([7, 14, 23]))
        self.nodes[address].signal(signal.SIGCONT)

    def empty_disk(self, address):
        self.kill(address)
        shutil.rmtree(self.nodes[address].dir)
        self.start(address)

    def old_disk(self, address):
        node, backup = self.nodes[address], self.folder / "backup"
        node.signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", node.dir, backup], check=True)
        node.signal(signal.SIGCONT)
        time.sleep(CALM_S)
        self.kill(address)
        shutil.rmtree(node.dir)
        backup.rename(node.dir)
        self.start(address)

    def drain(self, address):
        """Once drained it holds nothing that is needed, and stays drained when it comes back."""
        drained = [ask("drain", address, cluster=self.file)["machine"]]
        self.empty_disk(address)
        time.sleep(CALM_S)
        self.settle()
        drained += [machine for machine in self.machines() if machine["address"] == address]
        ask("drain", address, undo=True, cluster=self.file)
        for machine in drained:
            is_idle = machine["drain"] and not (machine["used_cores"] or machine["controller"])
            self.tenants.note("draining", is_idle, machine)

    def blackout(self, _):
        for step in (self.kill, self.start):
            for address in self.addresses:
                step(address)

    def rage(self, rounds, most, record):
        hurts = [self.power, self.stop, self.pause, self.empty_disk, self.old_disk, self.drain]
        plan = [(hurt, role) for hurt in hurts for role in ("leader", "used_cores")]
        plan.append((self.blackout, "leader"))
        steps = [step for _ in range(rounds) for step in self.dice.sample(plan, 13)]
        for hurt, role in steps[:most]:
            time.sleep(CALM_S)
            kind = "destroy" if hurt in (self.empty_disk, self.old_disk) else hurt.__name__
            address, start = self.choose(role), time.time()
            hurt(address)
            self.settle()
            nodes = self.addresses if kind == "blackout" else [address]
            fault = {"kind": kind, "how": hurt.__name__, "nodes": nodes, "start": start}
            print(json.dumps(fault | {"end": time.time()}), file=record, flush=True)


def write_workloads(folder):
    """Users whose results stay have other inputs than those who remove theirs."""
    plain, shared = Workload(folder / "plain"), Workload(folder / "shared")
    plain.folder.mkdir(), shared.folder.mkdir()
    slowly = "--max-recompute 6 --threads 1 --delays 1 --machines"
    habits = "follow duplicate cancel"
    plain.add("slow", "coastal", lasting(), 6, 2 * MIB, f"{slowly} 3", "duplicate", "depth")
    plain.add("other", "coastal", lasting(seed=1), 4, 2 * MIB, f"{slowly} 2", habits, "depth")
    plain.add_small_jobs("--machines 1 --threads 1", doomed_steps=100)
    for seed, name in enumerate("ab", start=2):
        short = make_inputs(Case(37, 29, 3, 60, 24, 10, seed=seed))
        shared.add(f"short_{name}", "coastal", short, 2, 4 * MIB, "--threads 1", "", "depth")
        long = make_inputs(Case(36, 24, 3, 1500, 4, 50, seed=seed))
        shared.add(f"long_{name}", "coastal", long, 2, 4 * MIB, f"{slowly} 2", "", "depth")
    return plain.save(), shared.save()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the nodes and the record")
    parser.add_argument("--seed", type=int, default=0, help="orders the faults and the requests")
    parser.add_argument("--rounds", type=int, default=1, help="each takes about five minutes")
    parser.add_argument("--faults", type=int, help="stops after so many")
    given = parser.parse_args()
    folder, seed = given.folder.absolute(), given.seed
    if folder.exists():
        parser.error(f"{folder} exists already")
    folder.mkdir(parents=True)
    plain, shared = write_workloads(folder)
    events, faults, sharing = (folder / f"{n}.jsonl" for n in ("history", "faults", "tenants"))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda file: record_references(EXECUTABLE, file, []), (plain, shared)))
    storm = Storm(folder, seed)
    try:
        storm.settle()
        load = Load(EXECUTABLE, plain, storm.file, events)
        storm.tenants = tenants.Tenants(EXECUTABLE, shared, storm.clients_file, sharing)
        with ThreadPoolExecutor() as beside, faults.open("w") as record:
            clients = [beside.submit(load.run, seed), beside.submit(storm.tenants.run, seed)]
            try:
                storm.rage(given.rounds, given.faults, record)
            finally:
                load.stop()
                storm.tenants.stopping.set()
            for client in clients:
                client.result()
    finally:
        for address in storm.addresses:
            storm.kill(address)
    is_broken = promises.tell(promises.read(plain, events, faults))
    sys.exit(promises.report(tenants.check(promises.read_lines(sharing))) or is_broken)


if __name__ == "__main__":
    main()
