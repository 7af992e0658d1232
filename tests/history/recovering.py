"""The scenes of `keeping.py` that time and count how a job recovers, by docs/promises.md."""

import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import rules
from faults import flip_a_bit, place, send
from lab import LONG, within


def at_work(lab, status=None):
    """A job on two machines with a new checkpoint and far to go: that of `status`, if it can be."""
    if status:

        def is_ready(now):
            is_new = place(now["checkpoint"]) > place(now["resumed_from"])
            return now["times"]["ended"] or (now["stage"] == "Running" and is_new)

        now = lab.watch(status["job"], time.monotonic(), 90, is_ready)[-1]
        if now["stage"] == "Running" and now["machines"] == 2 and now["progress"]["fraction"] < 0.6:
            return now
        assert lab.ends(status["job"])
    return lab.long_job()


def follower_in(lab, status):
    """One of the job's machines that is not the controllers' leader, and that leader."""
    (leader,) = lab.those("leader")
    return next(n for n in map(lab.number, status["nodes"]) if n != leader), leader


def read_only(lab):
    """Load that starts no workers, so that all those about are the long job's."""
    for _ in range(5):
        lab.save()
    time.sleep(3)
    lab.load(lab.read, 3)
    lab.load(lab.intrude, 1)


def silences(lab):
    """Each kind of silence is given its own time, and no more."""
    lab.found(7, controllers=3)
    lab.busy()
    before = None

    def pause(seconds, until=lambda status: False, at_least=0):
        node, leader = follower_in(lab, before)
        start = time.monotonic()
        with lab.paused(node):
            watch = lab.watch(before["job"], time.monotonic(), seconds, until, node=leader)
            time.sleep(max(0, start + at_least - time.monotonic()))
        lasted = time.monotonic() - start
        watch += lab.watch(before["job"], start, lasted + 2, node=leader)
        return watch, lasted, lab.address(node)

    def is_broken(status):
        return not rules.is_unbroken(before, status)

    def moves_from(machine):
        facts = {"before": before, "after": lab.resumed(before), "machine": machine}
        lab.judge(rules.a_job_goes_on_without_the_machine, **facts)
        lab.settle()

    for _ in range(3):
        before = at_work(lab, before)
        watch, lasted, _ = pause(1)
        if lasted < rules.HARMLESS_PAUSE_S:
            lab.judge(rules.a_short_pause_costs_nothing, before=before, watch=watch)

    before = at_work(lab, before)
    watch, _, machine = pause(15, is_broken, at_least=7)
    lab.judge(rules.a_spare_takes_over_in_2_s, before=before, watch=watch)
    moves_from(machine)

    before = at_work(lab, before)
    node, leader = follower_in(lab, before)
    lab.kill(node)
    watch = lab.watch(before["job"], time.monotonic(), 15, is_broken, node=leader)
    lab.judge(rules.a_closed_port_is_death_at_once, before=before, watch=watch)
    moves_from(lab.address(node))
    lab.start(node)
    lab.settle()

    # It wakes as soon as it has been given up on, and so proves the alarm false.
    before = at_work(lab, before)
    watch, lasted, _ = pause(15, is_broken)
    lab.judge(rules.a_spare_takes_over_in_2_s, before=before, watch=watch)
    lab.goes_on(before)
    lab.settle()
    before = at_work(lab, before)
    watch, lasted_again, _ = pause(2.7)
    # A pause that overran excuses a recovery, but a job that outlasted it has kept the rule.
    is_short = max(lasted, lasted_again) < rules.SILENT_NODE_S - rules.SLACK_S
    if is_short or rules.a_false_alarm_is_not_repeated(before, watch):
        lab.judge(rules.a_false_alarm_is_not_repeated, before=before, watch=watch)

    before = at_work(lab, before)
    watch, _, machine = pause(15, is_broken, at_least=7)
    lab.judge(rules.a_silent_node_is_left_in_4_s, before=before, watch=watch)
    moves_from(machine)
    for rule in rules.a_short_pause_costs_nothing, rules.a_false_alarm_is_not_repeated:
        assert rule.__name__.replace("_", " ") in lab.verdicts, "the pauses were too long to tell"


def workers(lab):
    """Workers that fall silent, die, or are killed for lack of memory."""
    lab.found(7, controllers=3)
    read_only(lab)
    kills = count(10**9)

    def hit(before, number=signal.SIGKILL, for_memory=False):
        node = lab.number(before["nodes"][-1])
        lab.note(fault="worker", node=node, signal=number, for_memory=for_memory)
        if for_memory:
            (lab.folder / f"faults{node}/vmstat").write_text(f"oom_kill {next(kills)}\n")
        send(lab.nodes[node].workers(), number)
        return before["nodes"][-1]

    def hit_until_it_fails(number, for_memory=False, most=rules.MOST_CRASHES + 1):
        job = within(30, lambda: lab.submit(LONG, machines=2, delays=1, checkpoint_interval=3600))
        lab.forfeit.add(job)
        statuses = lab.watch(job, time.monotonic(), 60, lambda s: s["stage"] == "Running")[-1:]
        while not rules.has_failed(statuses[-1]) and len(statuses) <= most:
            hit(statuses[-1], number, for_memory)
            statuses.append(lab.resumed(statuses[-1]))
        lab.ask("DELETE", f"jobs/{job}")
        return statuses[1:]

    before = at_work(lab)
    hit(before, signal.SIGSTOP)
    watch = lab.watch(
        before["job"], time.monotonic(), 15, lambda s: not rules.is_unbroken(before, s)
    )
    lab.judge(rules.a_silent_worker_is_left_in_6_s, before=before, watch=watch)
    lab.goes_on(before)
    # Each new checkpoint begins the count again.
    for _ in range(rules.MEMORY_KILLS):
        before = at_work(lab, before)
        facts = {"machine": hit(before, for_memory=True), "after": lab.resumed(before)}
        lab.judge(rules.a_job_goes_on_without_the_machine, before=before, **facts)
    assert lab.ends(before["job"])
    starved = hit_until_it_fails(signal.SIGKILL, True, rules.MEMORY_KILLS)
    lab.judge(rules.kills_for_lack_of_memory_fail_no_job, statuses=starved)
    lab.judge(rules.the_20th_crash_fails_a_job, statuses=hit_until_it_fails(signal.SIGABRT))
    lab.judge(rules.kills_from_outside_fail_no_job, statuses=hit_until_it_fails(signal.SIGKILL))


def waits(lab, before, seconds, mend):
    watch = lab.watch(before["job"], time.monotonic(), seconds)
    mend()
    facts = {"before": before, "watch": watch, "after": lab.resumed(before)}
    lab.judge(rules.a_job_waits_and_keeps_its_checkpoint, **facts)


def needs_room(status):
    return status["stage"] == "Saving" or rules.has_failed(status)


def room(lab):
    """One full disk is done without, and all are waited out for 70 s after it must save."""
    lab.found(4, controllers=3)
    lab.busy()
    before = at_work(lab)
    with lab.failing("full", [follower_in(lab, before)[0]]):
        # One checkpoint may have been on its way.
        time.sleep(5)
        before = within(30, lambda: lab.status(before["job"]))

        def is_past(status):
            return place(status["checkpoint"]) > place(before["checkpoint"])

        after = lab.watch(before["job"], time.monotonic(), 60, is_past)[-1]
        lab.judge(rules.one_full_disk_stops_no_job, before=before, after=after)
    before = at_work(lab, before)
    with lab.failing("full", list(lab.nodes)):
        send([w for node in lab.nodes.values() for w in node.workers()], signal.SIGKILL)
        # It may run on with no checkpoints, and then it needs room only for its result.
        watch = lab.watch(before["job"], time.monotonic(), 150, needs_room)
        watch += lab.watch(before["job"], time.monotonic(), 70, rules.has_failed)
    lab.judge(
        rules.full_disks_are_waited_out, before=before, watch=watch, after=lab.resumed(before)
    )


def memory(lab):
    """A job waits for the only machine that has its memory."""
    # No schedule fits even one of its ranks in this.
    lab.memory[0] = "64KiB"
    lab.found(2, controllers=1)
    read_only(lab)
    before = lab.long_job(machines=1)
    lab.kill(1)
    # It is tried again every 3 s or so, and must outlast the 20 tries that fail a job.
    waits(lab, before, 100, lambda: lab.start(1))


def checkpoint_chunks(lab):
    """By epoch and then by age, the nodes and files that hold each chunk of a checkpoint."""
    found = defaultdict(dict)
    for node in lab.nodes:
        for file in lab.disk(node).glob("store/*-*/[0-9a-f]*-*-*"):
            group = tuple(int(part, 16) for part in file.parent.name.split("-"))
            if not file.parent.name.endswith("f" * 16):
                found[group, file.name][node] = file
    return [found[chunk] for chunk in sorted(found)]


def freeze(lab, before):
    """Stops the job's workers, so that no checkpoint comes, and gives them and its status."""
    send(frozen := [w for node in lab.nodes.values() for w in node.workers()], signal.SIGSTOP)
    time.sleep(1.5)
    return frozen, within(3, lambda: lab.status(before["job"]))


def damage(lab):
    """No job waits for a checkpoint's holders. A damaged checkpoint or result is never used."""
    lab.found(5, controllers=5)
    read_only(lab)
    frozen, before = freeze(lab, at_work(lab))
    holders = list(checkpoint_chunks(lab)[-1])
    assert len(holders) == 2
    lab.kill(*holders)
    send(frozen, signal.SIGKILL)
    after = lab.resumed(before)
    lab.judge(rules.a_checkpoint_is_kept_until_it_is_passed, before=before, after=after)
    lab.start(*holders)
    lab.settle()

    frozen, before = freeze(lab, at_work(lab, before))
    results = {chunk: chunk.read_bytes() for chunk in lab.saved_chunks(holders[0])}
    lab.note(fault="flipped bits", node=holders[0], results=len(results))
    for file in [*results, *(f for copies in checkpoint_chunks(lab) for f in copies.values())]:
        flip_a_bit(file)
    send(frozen, signal.SIGKILL)
    after = lab.watch(
        before["job"],
        time.monotonic(),
        90,
        lambda s: s["recoveries"] > before["recoveries"] and s["stage"] in ("Running", "Saved"),
    )[-1]
    lab.judge(rules.a_lost_checkpoint_is_not_used, before=before, after=after)
    for job in [*lab.saved]:
        lab.command("verify", job, user="ada")

    def is_mended():
        return all(file.exists() and file.read_bytes() == right for file, right in results.items())

    lab.check("a damaged chunk is replaced", results and within(20, is_mended))


def quorum(lab):
    """Three of five controllers are away from a running job. Then one is gone for good."""
    lab.found(6, controllers=5)
    read_only(lab)
    before = at_work(lab)
    used = [lab.number(address) for address in before["nodes"]]
    ranks = [worker for node in used for worker in lab.nodes[node].workers()]

    def busy_s():
        start = sum(sum(worker.cpu_times()[:2]) for worker in ranks)
        time.sleep(4)
        return sum(sum(worker.cpu_times()[:2]) for worker in ranks) - start

    facts, away = {"busy_before_s": busy_s()}, sorted(set(lab.those("controller")) - set(used))[:3]
    lab.kill(*away)
    with ThreadPoolExecutor() as pool:
        answers = [pool.submit(lab.post, next(lab.numbers), node=node) for node in lab.nodes]
        time.sleep(10)
        facts["busy_during_s"] = busy_s()
        lab.judge(rules.a_minority_commits_nothing, codes=[a.result()[0] for a in answers])
    lab.start(*away)
    lab.settle()
    after = within(30, lambda: lab.status(before["job"]))
    lab.judge(rules.ranks_run_on_without_controllers, before=before, after=after, **facts)

    lab.load(lab.write, 2)
    lab.destroy(*lab.those("leader"))
    start, counts = time.monotonic(), []
    while (asked := time.monotonic() - start) < 30:
        if machines := lab.machines().values():
            counts.append((asked, sum(m["controller"] and m["up"] for m in machines)))
        time.sleep(0.5)
    lab.judge(rules.a_gone_controller_is_replaced, counts=counts, wanted=5)


SCENES = [silences, workers, room, memory, damage, quorum]
