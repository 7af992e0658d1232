"""Checks that nothing saved is lost, or called lost, while real nodes fail under load.

The scenes run side by side, each on a cluster of its own, on ports 14600 to 14899. The longest
waits out the five minutes after which a result counts as lost. `upgrade` needs the command of an
earlier release. Each scene leaves its requests, answers and faults in `history.jsonl`.
"""

import argparse
import fcntl
import signal
import stat
import subprocess
import sys
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from queue import Queue

sys.path.append(str(Path(__file__).absolute().parents[1]))

import promises
import recovering
from faults import send
from harness import EXECUTABLE
from lab import LONG, Lab, within
from upgrading import upgrade

HERE = Path(__file__).absolute().parent
DAY_S = 24 * 3600
HOLDERS_AWAITED_S = 300


def churn(lab):
    """Repair and a drain end while the roster changes every 3 s, 10 ms away from one another."""
    lab.host, restless = "127.0.0.2", 7
    relay = subprocess.Popen(
        [lab.folder.parent / "relay", "127.0.0.2", str(lab.port), "96", "10000", "0", "99"]
    )
    lab.exits.callback(relay.kill)
    lab.found(8, controllers=3)
    lab.load(lab.write, 28, rest=0, until=lambda: len(lab.saved) >= 1000)
    for count in range(50, 1001, 50):
        assert within(40, lambda count=count: len(lab.saved) >= count), (
            "results have stopped coming"
        )
    lab.busy()

    def amid_churn(promise, is_done):
        start = time.time()
        for turn in range(30):
            lab.restart(restless) if turn % 2 else lab.command("revoke", "eve")
            if within(3, is_done):
                break
        lab.check(promise, is_done())
        print(f"churn: {promise}, after {time.time() - start:.0f} s", flush=True)

    def short(chunks, without=None):
        # What an epoch stored before it was killed was never saved, and is rightly deleted.
        unsaved = {folder for folders in lab.result_folders().values() for folder in folders[:-1]}
        holders = lab.holders()
        return sum(len(holders[c] - {without}) < 3 for c in chunks if c[0] not in unsaved)

    chunks, backlogs = list(lab.holders()), []
    lab.load(lambda: backlogs.extend(m["backlog"]["chunks"] for m in lab.machines().values()), 1)
    lab.destroy(3)
    assert short(chunks) > 300
    amid_churn("repair ends amid churn", lambda: not short(chunks))
    lab.check("the backlog is shown", max(backlogs) > 0)

    chunks = list(lab.holders())
    lab.destroy(lab.those("leader")[0], 4)
    amid_churn("repair ends amid churn", lambda: not short(chunks))

    chunks, drained = list(lab.holders()), lab.those("leader")[0]
    drained = drained if drained != restless else 5
    drain = lab.pool.submit(lab.command, "drain", lab.address(drained))
    amid_churn("a drain ends amid churn", drain.done)
    left = short(chunks, without=drained)
    lab.check("a drained machine is not needed", not (drain.result().returncode or left), left)
    lab.destroy(drained)


def clocks(lab, count=3):
    """No wrong clock deletes a result, a checkpoint or a revocation, or outlasts itself."""
    lab.found(count, controllers=count)
    lab.command("limit", "ada", retention="7days").check_returncode()
    lab.command("limit", listed=16).check_returncode()
    lab.busy()
    everyone = list(lab.nodes)

    def remove_old():
        lab.command("remove", older_than="1day", user="ada").check_returncode()

    for days, is_all, restarts in [(40, 0, 0), (40, 0, 1), (-40, 1, 0), (400, 1, 1), (-40, 1, 1)]:
        nodes = everyone if is_all else lab.those("leader")
        with lab.failing("skew", nodes, days * DAY_S):
            if restarts:
                lab.restart(*nodes)
            time.sleep(6)
            job = lab.save()
            if len(nodes) < count:
                error = lab.saved[job]["ended"] - time.time()
                lab.check("one wrong clock is outvoted", abs(error) < 30, days, restarts, error)
            remove_old()
        if restarts:
            lab.restart(*nodes)
        time.sleep(4)
        lab.save()
        remove_old()

    before = lab.long_job()
    lab.kill(*everyone)
    with lab.failing("skew", everyone, 40 * DAY_S):
        lab.start(*everyone)
        lab.goes_on(before)
    is_right = within(90, lambda: abs(lab.saved[lab.save()]["ended"] - time.time()) < 30)
    lab.check("dates are right again", is_right)


def lone_clock(lab):
    clocks(lab, count=1)


def disks(lab, count=3):
    """Locked logs, failed syncs, bad sectors and full disks cost nothing that was kept."""
    lab.found(count, controllers=count)
    lab.busy()
    everyone = list(lab.nodes)

    before = lab.long_job()
    lab.kill(*everyone)
    with ExitStack() as locks:
        for node in everyone:
            log = locks.enter_context((lab.disk(node) / "raft.redb").open())
            fcntl.flock(log, fcntl.LOCK_SH)
        lab.start(*everyone)
        time.sleep(25)
    lab.goes_on(before)

    before = within(30, lambda: lab.status(before["job"]))
    with lab.failing("full", everyone):
        send([w for node in lab.nodes.values() for w in node.workers()], signal.SIGKILL)
        time.sleep(8)
    lab.goes_on(before)

    for nodes, seconds in (lab.those("leader"), 25), (everyone, 6):
        with lab.failing("nosync", nodes):
            time.sleep(seconds)
        lab.save()

    # Every copy fails for a moment. Then all of one disk's do, for good.
    def mark(chunks, mode):
        lab.note(fault="sectors", mode=mode, count=len(chunks))
        for chunk in chunks:
            chunk.chmod(mode)

    chunks = [chunk for node in everyone for chunk in lab.saved_chunks(node)]
    for _ in range(2):
        mark(chunks, 0o600 | stat.S_ISVTX)
        time.sleep(6)
        mark(chunks, 0o600)
        time.sleep(6)
    if count > 1:
        bad, jobs = [chunk for chunk in chunks if chunk.is_relative_to(lab.disk(0))], [*lab.saved]
        mark(bad, 0o600 | stat.S_ISVTX)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda job: lab.ask("GET", f"jobs/{job}/copies"), jobs))
        mended = within(40, lambda: not any(c.stat().st_mode & stat.S_ISVTX for c in bad))
        lab.check("a bad sector is replaced", bad and mended)
        with lab.failing("full", lab.those("leader")):
            lab.save()
            time.sleep(5)


def lone_disk(lab):
    disks(lab, count=1)


def far_result(lab):
    """A result with a chunk that no controller has, and its holders. Ten nodes leave such a gap."""
    controllers = set(lab.those("controller"))
    while True:
        known = set(lab.holders())
        job = lab.save()
        assert within(30, lambda job=job: lab.ask("GET", f"jobs/{job}/copies") == (200, 3))
        new = {chunk: nodes for chunk, nodes in lab.holders().items() if chunk not in known}
        # The label is the smaller chunk, and is not needed.
        sizes = {
            chunk: (lab.disk(min(nodes)) / "store").joinpath(*chunk).stat().st_size
            for chunk, nodes in new.items()
        }
        if not (holders := new[max(sizes, key=sizes.get)]) & controllers:
            return job, holders


def pauses(lab):
    """Holders that are away are waited for, whoever leads. Those that are given up are not."""
    lab.found(10, controllers=3)
    job, holders = far_result(lab)
    lab.busy()

    def ask_everyone():
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: (lab.look(job, node=n), lab.fetch(job, node=n)), [*lab.nodes]))

    lab.load(ask_everyone, 2, rest=0.1)
    with lab.paused(*holders):
        time.sleep(6)
        with lab.paused(*lab.those("leader")):
            time.sleep(9)
        lab.check("out of reach is 503", lab.fetch(job, node=lab.those("leader")[0]) == 503)
        lab.restart(*lab.those("leader"))
        time.sleep(8)
    lab.settle()
    everyone = list(lab.nodes)
    lab.kill(*everyone)
    lab.start(*set(everyone) - holders)
    time.sleep(15)
    lab.start(*holders)
    lab.settle()
    for _ in range(4):
        with lab.paused(*lab.those("leader"), *lab.dice.sample(sorted(holders), 2)):
            time.sleep(lab.dice.choice([2, 5, 8]))
        lab.settle()


def sleeper(lab):
    """A node wakes with requests in hand, and results have moved to machines it never heard of."""
    lab.found(4, controllers=3)
    lab.busy()
    for newcomers in range(4, 10), range(10, 16):
        asleep, paths = lab.those("leader")[0] if newcomers[0] > 4 else 3, Queue()
        with ThreadPoolExecutor(128) as pool:
            late = {"node": asleep, "timeout": 30, "cue": partial(paths.get, timeout=90)}
            answers = [pool.submit(lab.ask, "GET", "", **late) for _ in range(40)]
            time.sleep(2)
            with lab.paused(asleep):
                lab.start(*newcomers)
                time.sleep(1)
                for job in pool.map(lambda _: lab.save(), answers):
                    paths.put(f"jobs/{job}/result")
                time.sleep(1)
            for code, said in (answer.result() for answer in answers):
                lab.check("what exists is never called lost", code in (0, 200, 503), code, said)
        lab.settle()


def absence(lab):
    """A result is lost after five minutes and no sooner, and is saved again if it comes back."""
    lab.found(10, controllers=3)
    job, holders = far_result(lab)
    # Only this result is watched, since others may have the same holders.
    lab.forfeit = set(lab.accepted)
    start = time.time()
    lab.kill(*holders)
    for turn in range(HOLDERS_AWAITED_S + 45):
        if turn in (30, 150):
            lab.restart(*lab.those("leader"))
        if (code := lab.fetch(job)) == 410 or time.time() > start + HOLDERS_AWAITED_S + 45:
            break
        lab.check("out of reach is 503", code in (0, 503), code)
        time.sleep(1)
    waited = time.time() - start
    lab.check("a loss is told after five minutes", code == 410 and waited > 300, code, waited)
    lab.start(*holders)
    lab.settle()
    lab.check("a result that returns is saved", within(15, lambda: lab.fetch(job) == 200))
    lab.forfeit = set()


def loss(lab):
    """Once its holders are given up, a result is lost to everyone, and is computed again."""
    lab.found(10, controllers=3)
    job, holders = far_result(lab)
    lab.forfeit = set(lab.accepted)
    lab.destroy(*holders)
    time.sleep(5)
    for node in holders:
        lab.check("out of reach is 503", lab.fetch(job) == 503)
        lab.command("drain", lab.address(node)).check_returncode()
    for _ in range(2):
        lab.check("a loss is told", within(10, lambda: lab.fetch(job) == 410))
        lab.check("a loss is told", "Lost" in str(lab.status(job).get("stage")))
        lab.check("a loss is told", lab.command("verify", job, user="ada").returncode == 1)
        lab.restart(*lab.those("leader"))
        lab.settle()
    again = {lab.post(*lab.accepted[job], node=node)[1].get("job") for node in lab.nodes}
    lab.check("a lost result is computed again, once", len(again - {job, None}) == len(again) == 1)
    lab.accepted[again.pop()] = lab.accepted[job]


def refusals(lab):
    """An impossible budget gets no job from a busy cluster, whichever node fails."""
    lab.found(3, controllers=3)
    hogs = [lab.submit(LONG, machines=2, threads=4, delays=1) for _ in range(3)]
    lab.busy()

    def ask_too_much():
        code, answer = lab.post(next(lab.numbers), memory=f"{lab.dice.randrange(8, 64)}B")
        is_refused = code == 422 and "memory budget" in answer["message"]
        lab.check("an impossible job gets no id", is_refused or code in (0, 503), code, answer)
        return is_refused

    lab.load(ask_too_much, 3)
    for _ in range(3):
        lab.check("an impossible job is refused at once", within(5, ask_too_much))
        with lab.paused(*lab.those("leader")):
            time.sleep(7)
        lab.restart(*lab.those("leader"))
        lab.settle()
    lab.forfeit |= set(hogs)
    for job in hogs:
        lab.command("cancel", job, user="ada")


SCENES = [absence, loss, pauses, sleeper, clocks, lone_clock, disks, lone_disk, refusals, upgrade]
PORTS = dict(zip(SCENES, (14700, 14710, 14720, 14730, *range(14750, 14798, 8)), strict=True))
PORTS[churn] = 14600
PORTS |= zip(recovering.SCENES, range(14800, 14900, 10), strict=False)


def play(scene, given):
    lab, start = Lab(given.folder / scene.__name__, PORTS[scene], given.ebbtide), time.time()
    with ExitStack() as lab.exits:
        lab.exits.callback(lab.close)
        lab.released, lab.released_says = given.released, given.released_says
        try:
            scene(lab)
            lab.audit()
        except Exception:
            lab.verdicts["the scene runs to its end"] = [1, [traceback.format_exc()]]
    print(f"\n== {scene.__name__}: {len(lab.saved)} results, {time.time() - start:.0f} s")
    is_broken = promises.report(lab.verdicts)
    sys.stdout.flush()
    return is_broken


def main():
    scenes = {scene.__name__: scene for scene in PORTS}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the nodes and the records")
    command = {"type": lambda name: Path(name).absolute(), "metavar": "COMMAND"}
    parser.add_argument("--ebbtide", default=EXECUTABLE, help="the build to check", **command)
    parser.add_argument("--released", help="the earlier release's `ebbtide`", **command)
    says = 'how it refuses a newer folder: "newer version" for all but the first release'
    parser.add_argument("--released-says", default="another cluster", help=says)
    chosen = {"choices": scenes, "default": list(scenes), "metavar": "SCENE"}
    parser.add_argument("--only", nargs="+", help=", ".join(scenes), **chosen)
    given = parser.parse_args()
    if "upgrade" in given.only and not given.released:
        parser.error("the scene `upgrade` needs --released")
    folder = given.folder = given.folder.absolute()
    if folder.exists():
        parser.error(f"{folder} exists already")
    folder.mkdir(parents=True)
    shim = ["cc", "-O2", "-shared", "-fPIC", HERE / "machine.c", "-o", folder / "machine.so"]
    subprocess.run(shim, check=True)
    subprocess.run(
        ["rustc", "--edition=2024", "-O", HERE.parents[1] / "bench/machines/relay.rs"],
        cwd=folder,
        check=True,
    )
    with ProcessPoolExecutor(len(given.only)) as pool:
        plays = {n: pool.submit(play, scenes[n], given) for n in given.only}
        broken = [name for name, played in plays.items() if played.result()]
    print(f"\nBroken: {', '.join(broken)}" if broken else "\nEvery promise was kept.")
    sys.exit(bool(broken))


if __name__ == "__main__":
    main()
