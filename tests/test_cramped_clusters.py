"""Seeded storms over machines with small, unequal disks and memories. Jobs and calibrations are
cancelled, and lose their machines, in every phase. Once the faults stop, each job was refused
at once or is saved, and the disks hold only what something listed needs.

`EBBTIDE_SEEDS=0..50` runs more.
"""

import json
import os
import random
import shutil
import time
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass
from itertools import count, product
from pathlib import Path
from signal import SIGKILL

import numpy as np
import psutil
import pytest
from by_hand import await_up, free_address, kill
from faults import send
from harness import ask, descendants, ebbtide, eventually, running, sizes
from small_disks import small_disks

import ebbtide as eb

SEEDS = range(*map(int, os.environ.get("EBBTIDE_SEEDS", "0..1").split("..")))
ADMIN = {"cluster": "cluster.json"}
MACHINES, MIB = range(3), 1 << 20
#: Each machine draws from one range of each, in MiB.
DISKS, MEMORIES = [(56, 90), (130, 170), (170, 230)], [(24, 48), (48, 96), (380, 440)]
#: The store leaves this much of a disk free.
RESERVE = 16 * MIB
#: More than all the programs take, with their kernels and each calibration's last iterate.
SMALL_INPUTS = MIB


def numbered(inputs):
    """Makes each job a new one, with the same answer."""
    eb.check(inputs["number"][...] >= 0, "the number is negative")


def ring(comm, inputs):
    def step(x, n):
        east, west = (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size
        return x + 1e-3 * np.sin(np.concatenate([comm.sendrecv(x[-1:], east, west), x[:-1]]))

    numbered(inputs)
    own = len(inputs["x"]) // comm.size
    start = inputs["x"][own * comm.rank : own * (comm.rank + 1)]
    eb.add_misfit(eb.time_loop(step, start, 400) ** 2)


def plate(comm, inputs):
    def step(c, n):
        p = grid.exchange(c)
        around = grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1)
        return c + 0.1 * (around - 4 * c) + 1e-3 * np.sin(3 * c)

    numbered(inputs)
    grid = eb.Grid(comm, inputs["x"].shape, halo=1)
    eb.add_misfit(eb.time_loop(step, grid.read(inputs["x"]), 600) ** 2)


def atlas(comm, inputs):
    """Only the largest machine can gather its result, of 20 MiB."""

    def step(x, n):
        return np.sin(x + 1e-6 * comm.sum(inputs["rain"][n % 400][own] * x))

    numbered(inputs)
    own = slice(*(2560 * rank // comm.size for rank in (comm.rank, comm.rank + 1)))
    x = eb.time_loop(step, inputs["x"][own], 1500)
    eb.record("map", np.sin(x[:, None] * np.arange(1024)), shape=(2560, 1024), at=np.s_[own, :])
    eb.add_misfit(x)


def bowl(comm, inputs):
    numbered(inputs)
    x = inputs["x"][...]
    eb.add_misfit(np.geomspace(1e-2, 1e6, len(x)) * (x - 1) ** 4 + 0.1 * x**2)


def noise(*shape):
    return np.random.default_rng(0).random(shape)


GRADIENT = {"wrt": "x", "max_recompute": 4}
KINDS = {
    ring: ({"x": noise(60_000)}, GRADIENT | {"ranks": 6, "interpret": True, "delays": 1}),
    plate: ({"x": noise(512, 512)}, GRADIENT | {"ranks": 4}),
    atlas: (
        {"x": noise(2560), "rain": noise(400, 2560)},
        {"ranks": 2, "forward": True, "interpret": True, "delays": 1},
    ),
    bowl: ({"x": np.zeros(6000)}, {"ranks": 1, "wrt": "x", "interpret": True, "iterations": 20}),
}
#: The kinds of job that stay in each for long enough to be hit.
PHASES = {
    "queued": [ring, plate, atlas],
    "starting": [ring, plate, atlas, bowl],
    "forward": [ring, plate, atlas],
    "reverse": [ring, plate],
    "saving": [atlas],
    "searching": [bowl],
}


def submit(model, number, **options):
    inputs, usual = KINDS[model]
    way = eb.submit_calibration if model is bowl else eb.submit
    return way(model, inputs | {"number": float(number)}, **usual | options)


@dataclass
class Order:
    """What a user has asked for, and what has become of it."""

    model: object
    number: int
    options: dict
    job: eb.Job = None
    #: `awaited`, `cancelled`, `saved` or `removed`.
    state: str = "awaited"

    def least_budget(self):
        with pytest.raises(eb.Refused, match="budget of 1KiB") as refusal:
            submit(self.model, self.number, memory="1KiB", **self.options)
        return sizes(str(refusal.value))[1]

    def place(self):
        self.job, self.state = submit(self.model, self.number, **self.options), "awaited"
        print(f"  {self.job.id} is {self.model.__name__} with {self.options}")

    def status(self):
        status = self.job.status()
        assert status.stage == "saved" or not status.times["ended"], f"{self} has failed"
        return status

    def remove(self):
        self.job.remove()
        self.state = "removed"


@dataclass
class Group:
    """A folder of the store, with the sizes of the files that any disk has in it."""

    #: `None` for an input.
    job: str
    is_result: bool
    sizes: list

    def is_labelled(self):
        return min(self.sizes) <= 128


def groups(disks):
    files = defaultdict(dict)
    for folder in (it for disk in disks for it in disk.glob("store/*-*")):
        with suppress(FileNotFoundError):
            for file in folder.glob("[0-9a-f]*"):
                files[folder.name] |= {file.name: file.stat().st_size}
    lines = [it for log in Path().glob("boot*.log") for it in log.read_text().split("\n")[:-1]]
    events = [json.loads(line) for line in lines if '"epoch"' in line and '"job"' in line]
    jobs = {f"{it['epoch']:x}": it["job"] for it in events}
    return [
        Group(jobs.get(name.split("-")[0]), name.endswith("f" * 16), list(sizes.values()))
        for name, sizes in files.items()
        if sizes
    ]


def unnamed_bytes(disk):
    named = 0
    for folder, _, names in os.walk(disk):
        with suppress(FileNotFoundError):
            named += sum(512 * Path(folder, name).stat().st_blocks for name in names)
    return shutil.disk_usage(disk).used - named


def leftovers(disks):
    """What the disks hold for nobody. Inputs have an hour."""
    stored = groups(disks)
    sent = sum(array.nbytes for inputs, _ in KINDS.values() for array in inputs.values())
    if (kept := sum(sum(it.sizes) for it in stored if not it.job)) > sent + SMALL_INPUTS:
        yield f"{kept} bytes of inputs, for {sent} that were sent"
    results = Counter(it.job for it in stored if it.is_result)
    for group in (it for it in stored if it.job):
        try:
            status = eb.Job(group.job, **ADMIN).status()
        except eb.InputError:
            yield f"{group}, of a job that is not listed"
            continue
        if status.stage == "saved":
            is_needed = group.is_result and results[group.job] == 1
        else:
            is_needed = group.is_labelled() if group.is_result else status.checkpoint
        if not is_needed:
            yield f"{group}, of a job that is {status.stage}"
    yield from (f"{size} bytes of scratch" for size in map(unnamed_bytes, disks) if size > MIB)


class Lab:
    def __init__(self, node, disks, dice, answers):
        self.node, self.disks, self.dice, self.answers = node, disks, dice, answers
        self.memories = [dice.randint(*it) for it in dice.sample(MEMORIES, len(MEMORIES))]
        self.addresses = [free_address() for _ in MACHINES]
        self.running, self.orders, self.numbers = {}, [], count()
        founders = self.addresses[: dice.choice([1, 3])]
        print(f"{self.memories} MiB of memory, and {len(founders)} controllers")
        assert ebbtide("init", "cluster.json", controllers=",".join(founders)).returncode == 0
        self.start_all()
        for user in "ada", "bob":
            assert ebbtide("grant", user, out=f"{user}.json", **ADMIN).returncode == 0
        # Bob calibrates, and has no room for all his gradients.
        ask("limit", "bob", storage="2MB", **ADMIN)

    def start_all(self):
        for it in set(MACHINES) - set(self.running):
            options = ADMIN | {"dir": f"node{it}", "memory": f"{self.memories[it]}MiB"}
            name = f"boot{next(self.numbers)}"
            self.running[it] = self.node(name, self.addresses[it], self.disks.under, **options)
        await_up("cluster.json", len(MACHINES))

    def order(self, model):
        """A job is first refused for its budget, and may then get the one that is named."""
        order = Order(model, next(self.numbers), {"cluster": "bob.json"})
        if model is not bowl:
            order.options = {"cluster": "ada.json", "machines": self.dice.choice([None, 2, 3])}
            order.options["memory"] = self.dice.choice([None, order.least_budget()])
        order.place()
        self.orders.append(order)
        return order

    def until(self, order, condition):
        def look():
            self.harvest(but=order)
            status = order.status()
            return (condition(status) or status.stage == "saved") and status

        return eventually(look, order)

    def catch(self, phase):
        """A job that was in that phase a moment ago, and its status then."""
        order, earlier = self.order(self.dice.choice(PHASES[phase])), [*PHASES]
        del earlier[earlier.index("forward" if phase == "saving" else phase) :]
        status = self.until(order, lambda it: it.stage not in earlier)
        if phase == "saving":
            return order, self.stall_saving(order)
        if status.stage == phase and phase not in ("queued", "starting"):
            end = time.monotonic() + self.dice.choice([0, 0.5, 1.5])
            status = self.until(order, lambda it: it.stage != phase or time.monotonic() > end)
        return order, status

    def stall_saving(self, order):
        """Another program leaves room for only a part of the result."""
        for disk in self.disks:
            spare = shutil.disk_usage(disk).free - RESERVE - 5 * MIB
            with suppress(OSError):
                (disk / "filler").write_bytes(bytes(max(0, spare)))

        def has_stalled(status):
            if status.stage != "saving":
                return status.stage != "forward"
            return any(it.job == order.job.id and it.is_result for it in groups(self.disks))

        return self.until(order, has_stalled)

    def make_room(self):
        for disk in self.disks:
            (disk / "filler").unlink(missing_ok=True)

    def cancel(self, order, _):
        if order.job.cancel().stage == "cancelled":
            order.state = "cancelled"
        return order.state == "cancelled"

    def kill(self, order, before):
        seats = [self.addresses.index(it) for it in before.nodes] or [self.dice.choice(MACHINES)]
        largest = self.memories.index(max(self.memories))
        victims = self.dice.choice([[], seats[:1], seats[-1:], {largest, seats[0]}, MACHINES])
        print(f"  killing {list(victims) or 'the workers'}")
        hosts = [psutil.Process(self.running[it].pid) for it in victims or seats]
        workers = running("worker", descendants(hosts))
        kill(*(self.running.pop(it) for it in victims))
        send(workers, SIGKILL)
        self.make_room()
        time.sleep(self.dice.choice([0, 2, 5, 12]) if victims else 0)
        self.start_all()
        if before.stage == "queued":
            return bool(victims)
        after = self.until(order, lambda it: it.recoveries > before.recoveries)
        return after.recoveries > before.recoveries

    def strike(self, fault, phase):
        """Whether it hit."""
        order, status = self.catch(phase)
        has_hit = status.stage == phase and fault(order, status)
        self.make_room()
        return has_hit

    def harvest(self, but=None):
        """Checks what has been saved, and removes what would fill the disks."""
        for order in self.having("awaited"):
            if order is not but and order.status().stage == "saved":
                assert order.job.result(progress=False).checksum == self.answers[order.model]
                order.state = "saved"
                if order.model is atlas:
                    order.remove()
        return not self.having("awaited")

    def having(self, state):
        return [order for order in self.orders if order.state == state]

    def settle(self):
        eventually(self.harvest, self.having("awaited"))
        found = []

        def is_clean():
            found[:] = leftovers(self.disks)
            return not found

        eventually(is_clean, found)

    def run(self):
        faults = list(product([self.cancel, self.kill], PHASES))
        for fault, phase in self.dice.sample(faults, len(faults)):
            print(time.strftime("%X"), fault.__name__, phase)
            assert any(self.strike(fault, phase) for _ in range(30)), "the fault never hit"
        self.settle()
        for order in self.having("cancelled"):
            order.place()
        self.settle()
        for order in self.having("saved"):
            order.remove()
        self.settle()
        assert eb.list_jobs(**ADMIN) == []


@pytest.fixture(scope="module")
def answers(store):
    with eb.Cluster(dir=store) as calm:
        jobs = {model: submit(model, 0, cluster=calm, delays=None, threads=1) for model in KINDS}
        return {model: job.result(progress=False).checksum for model, job in jobs.items()}


@pytest.mark.parametrize("seed", SEEDS)
def test_every_accepted_job_is_saved_and_leaves_nothing_behind(node, answers, seed):
    dice = random.Random(seed)
    mibs = [dice.randint(*it) for it in dice.sample(DISKS, len(DISKS))]
    print(f"{mibs} MiB of disk")
    with small_disks(mibs) as disks:
        Lab(node, disks, dice, answers).run()


@pytest.mark.parametrize("model", [ring, plate])
def test_disks_that_each_have_no_room_for_snapshots_have_none_together(node, answers, model):
    with small_disks([200] * len(MACHINES)) as disks:
        lab = Lab(node, disks, random.Random(0), answers)
        first = lab.memories.index(max(lab.memories))
        (disks[first] / "other").write_bytes(bytes(130 * MIB))
        order = Order(model, 0, {"cluster": "ada.json", "machines": 3})
        order.options["memory"] = order.least_budget()
        order.place()
        status = lab.until(order, lambda it: "disk" in (it.note or ""))
        assert status.stage == "saved", status.note
