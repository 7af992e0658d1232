"""Seeded sequences of an operator's actions, held against a plain model of which results must exist
and who may read them. Jobs are being saved during each action.

The operator does only what the manual allows: a disk is given up once its drain has ended, its node
has stopped with no warning, or every result has its three copies. `EBBTIDE_SEEDS=0..50` runs more.
"""

import os
import random
import shutil
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPException
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_event, await_up, free_address, kill
from callers import Caller, name_of
from faults import flip_a_bit
from harness import PATIENCE_S, ask, ebbtide, eventually
from small_disks import small_disks
from test_full_disks import fill

MACHINES, USERS = range(5), ("ada", "bob")
SEEDS = range(*map(int, os.environ.get("EBBTIDE_SEEDS", "0..2").split("..")))
ADMIN = {"cluster": "cluster.json"}


@dataclass
class Model:
    """The owner and the hash of each result that was ever saved, and which of them must exist."""

    saved: dict = field(default_factory=dict)
    kept: set = field(default_factory=set)
    sharing: set = field(default_factory=set)
    keep_s: dict = field(default_factory=dict)
    backups: list = field(default_factory=list)

    def answer(self, user, job):
        owner, content = self.saved[job]
        may_read = user in (owner, "admin") or owner in self.sharing
        return content if job in self.kept and may_read else 400


def answer(caller, method, path, body=None):
    """Waits out elections and restarts."""

    def settled():
        with suppress(OSError, HTTPException):
            code, content = caller.ask(method, path, body)
            return code != 503 and (code, content)

    return eventually(settled, f"an answer to {path}")


def read(caller, job):
    code, content = answer(caller, "GET", f"/v1/jobs/{job}/result")
    return name_of(content)["hash"] if code == 200 else code


class Lab:
    def __init__(self, node, disks, seed):
        self.node, self.disks, self.dice, self.model = node, disks, random.Random(seed), Model()
        self.addresses, self.running = [free_address() for _ in MACHINES], {}
        founders = ",".join(self.addresses[:3])
        assert ebbtide("init", "cluster.json", controllers=founders).returncode == 0
        self.start(MACHINES)
        await_up("cluster.json", len(MACHINES))
        self.admin, self.revoked = Caller(Path("cluster.json")), []
        self.users = {it: Caller.granted(it, "cluster.json", Path(f"{it}.json")) for it in USERS}

    def start(self, machines):
        for it in machines:
            self.running[it] = self.node(f"node{it}", self.addresses[it], self.disks.under, **ADMIN)

    def wipe(self, machine):
        for entry in self.disks[machine].iterdir():
            shutil.rmtree(entry) if entry.is_dir() else entry.unlink()

    def submit(self):
        user = self.dice.choice(USERS)
        x = np.arange(float(self.dice.choice([4, 4, 4, 300_000]))) + self.dice.random()
        np.savez("inputs.npz", x=x)
        model = Path(__file__).with_name("callers.py:squares")
        options = {"ranks": 1, "wrt": "x", "interpret": True, "cluster": self.users[user].file}
        return ask("submit", model, "inputs.npz", **options)["job"], user

    def note_saved(self, job, user):
        assert ask("wait", job, **ADMIN)["stage"] == "saved"
        self.model.saved[job] = user, read(self.admin, job)
        assert isinstance(self.model.saved[job][1], str), "it is called saved, and is not there"
        self.model.kept.add(job)

    def rot(self, spared):
        """Damages every copy of one result, but that of one of the `spared` machines if any."""
        job = self.dice.choice(self.kept_jobs())
        pattern = f"store/*-ffffffffffffffff/{self.model.saved[job][1]}-0"
        copies = {it: file for it in MACHINES for file in self.disks[it].glob(pattern)}
        assert len(copies) >= 3
        sound = next((it for it in spared if it in copies), None)
        for machine in copies.keys() - {sound}:
            flip_a_bit(copies[machine])
        return sound

    def kept_jobs(self):
        return [job for job in self.model.saved if job in self.model.kept]

    def shuffled(self):
        return self.dice.sample(MACHINES, len(MACHINES))

    def reclaim(self, going, restarting=()):
        kill(*(self.running[it] for it in restarting))
        for machine in going:
            self.running[machine].terminate()
        for machine in going:
            await_event(f"node{machine}", "node_stopping")
        self.start(restarting)
        assert [self.running[it].wait(PATIENCE_S) for it in going] == [0] * len(going)
        for machine in going:
            if "handover_cut_short" not in Path(f"node{machine}.log").read_text():
                self.wipe(machine)
        self.start(going)

    def reinstall(self, machine):
        kill(self.running[machine])
        self.wipe(machine)
        self.start([machine])

    def restore(self, number):
        ask("restore", f"backup{number}", **ADMIN)
        self.model.kept |= self.model.backups[number]

    def do_stop_most(self):
        self.reclaim(self.shuffled()[: self.dice.randint(3, 4)])

    def do_stop_while_the_others_restart(self):
        machines = self.shuffled()
        self.reclaim(machines[:3], machines[3:])

    def do_stop_the_only_sound_copy(self):
        self.reclaim([self.rot(spared=self.shuffled())])

    def do_drain_the_only_sound_copy(self):
        machine = self.rot(spared=self.shuffled())
        assert ebbtide("drain", self.addresses[machine], **ADMIN).returncode == 0
        self.reinstall(machine)
        undo = {"Drain": {"address": self.addresses[machine], "undo": True}}
        assert answer(self.admin, "POST", "/v1/changes", undo)[0] == 200

    def do_reinstall(self):
        self.reinstall(self.dice.choice(MACHINES))

    def do_stop_beside_a_full_disk(self):
        full, *others = self.shuffled()
        fill(self.disks[full])
        self.reclaim(others[:2])
        (self.disks[full] / "filler").unlink()

    def do_back_up(self):
        ask("backup", "backup", **ADMIN)
        shutil.copytree("backup", f"backup{len(self.model.backups)}", copy_function=os.link)
        # A job that was being saved may be in it or not, so its result is never removed.
        self.model.backups.append(set(self.model.kept))
        self.doubtful |= set(self.unsaved)

    def do_restore(self):
        self.restore(self.dice.randrange(len(self.model.backups)))

    def do_restore_what_has_rotted(self):
        self.do_back_up()
        self.rot(spared=[])
        self.restore(len(self.model.backups) - 1)

    def do_remove(self):
        job = self.dice.choice([job for job in self.kept_jobs() if job not in self.doubtful])
        ask("remove", job, cluster=self.users[self.model.saved[job][0]].file)
        self.model.kept.remove(job)

    def do_share_or_stop_sharing(self):
        host, guest = self.dice.sample(USERS, 2)
        ask("share", guest, undo=host in self.model.sharing, cluster=self.users[host].file)
        self.model.sharing ^= {host}

    def do_replace_a_token(self):
        user = self.dice.choice(USERS)
        ask("revoke", user, **ADMIN)
        self.revoked.append(self.users[user])
        file = Path(f"{user}{len(self.revoked)}.json")
        self.users[user] = Caller.granted(user, "cluster.json", file)

    def do_change_a_retention(self):
        user, keep_s = self.dice.choice(USERS), 86400 * self.dice.randint(1, 99)
        change = {"Allow": {"user": user, "allowance": {"keep_s": keep_s}, "reset": False}}
        assert answer(self.admin, "POST", "/v1/changes", change)[0] == 200
        self.model.keep_s[user] = keep_s

    def run(self):
        actions = [name for name in vars(Lab) if name.startswith("do_")]
        # Each comes once. Those that only change the ledger are quick, and also come first.
        quick = actions[actions.index("do_remove") :]
        drawn = [*actions, *quick, "do_restore"]
        self.dice.shuffle(drawn)
        self.doubtful = set()
        for _ in range(4):
            self.note_saved(*self.submit())
        for action in [*quick, "do_back_up", *drawn]:
            print(action)
            self.unsaved = dict([self.submit()])
            getattr(self, action)()
            await_up("cluster.json", len(MACHINES))
            for job, user in self.unsaved.items():
                self.note_saved(job, user)
            self.check()

    def check(self):
        for user, caller in (self.users | {"admin": self.admin}).items():
            found = {job: read(caller, job) for job in self.model.saved}
            assert found == {job: self.model.answer(user, job) for job in found}, user
        for caller in self.revoked:
            assert read(caller, self.kept_jobs()[0]) == 401
        users = answer(self.admin, "GET", "/v1/users")[1]["users"]
        for user, keep_s in self.model.keep_s.items():
            assert users[user]["terms"]["keep_s"] == keep_s
        eventually(self.is_repaired, "repair")

    def is_repaired(self):
        machines = await_up("cluster.json", len(MACHINES))
        copies = {answer(self.admin, "GET", f"/v1/jobs/{job}/copies") for job in self.model.kept}
        have_joined = all((self.disks[it] / "store/memento").exists() for it in MACHINES)
        return (
            have_joined and sum(it["controller"] for it in machines) == 3 and copies == {(200, 3)}
        )


@pytest.mark.parametrize("seed", SEEDS)
def test_no_action_of_an_operator_loses_or_opens_a_result(node, seed):
    with small_disks([128] * len(MACHINES)) as disks:
        Lab(node, disks, seed).run()
