"""Promises of docs/promises.md that are judged from what a scene has recorded.

Each rule takes plain facts, which `Lab.judge` also writes into the history, and tells whether the
promise was kept. A status is that of the HTTP interface. A *watch* is a list of statuses, each with
the seconds from the fault until it was `asked` for, so a slow client cannot make the cluster late.
"""

from itertools import pairwise

from promises import PROGRESS_S, place

# For the leader's next tick and its commit. Any more, and 2 s could not be told from 4.
SLACK_S = 1
HARMLESS_PAUSE_S, SPARE_S, SILENT_NODE_S, SILENT_WORKER_S = 1.4, 2, 4, 6
# A new leader counts a silence from its election. The 2 s in which it gives up on its predecessor
# are the first of those 15, and do not come before them.
ELECTION_S, GONE_CONTROLLER_S = 4, 15
MOST_CRASHES, MEMORY_KILLS = 20, 3
STANDSTILL_S = 60
GRADIENT_TOLERANCE = 1e-11


def is_unbroken(before, status):
    return status["recoveries"] == before["recoveries"] and status["stage"] != "Queued"


def has_failed(status):
    return "Failed" in status["stage"]


def goes_on(before, after):
    return not has_failed(after) and place(after["resumed_from"]) >= place(before["checkpoint"])


def is_given_up(before, watch, seconds):
    late = [status for status in watch if status["asked"] > seconds + SLACK_S]
    return not any(is_unbroken(before, status) for status in [*late, watch[-1]])


def a_short_pause_costs_nothing(before, watch):
    return all(is_unbroken(before, status) for status in watch)


def a_false_alarm_is_not_repeated(before, watch):
    return a_short_pause_costs_nothing(before, watch)


def a_spare_takes_over_in_2_s(before, watch):
    return is_given_up(before, watch, SPARE_S)


def a_silent_node_is_left_in_4_s(before, watch):
    return is_given_up(before, watch, SILENT_NODE_S)


def a_silent_worker_is_left_in_6_s(before, watch):
    return is_given_up(before, watch, SILENT_WORKER_S)


def a_closed_port_is_death_at_once(before, watch):
    return is_given_up(before, watch, 0)


def a_job_goes_on_without_the_machine(before, after, machine):
    return goes_on(before, after) and machine not in after["nodes"]


def gives_up_after(most, statuses):
    return [has_failed(status) for status in statuses] == [False] * (most - 1) + [True]


def the_20th_crash_fails_a_job(statuses):
    """There is a status after each kill."""
    return gives_up_after(MOST_CRASHES, statuses)


def kills_from_outside_fail_no_job(statuses):
    return len(statuses) > MOST_CRASHES and not any(map(has_failed, statuses))


def kills_for_lack_of_memory_fail_no_job(statuses):
    return len(statuses) >= MEMORY_KILLS and not any(map(has_failed, statuses))


def a_job_waits_and_keeps_its_checkpoint(before, watch, after):
    """For memory."""
    since = [status for status in watch if not is_unbroken(before, status)]
    has_waited = all(status["stage"] in ("Queued", "Starting") for status in [*since, watch[-1]])
    return has_waited and not any(map(has_failed, watch)) and goes_on(before, after)


def a_checkpoint_is_kept_until_it_is_passed(before, after):
    """The job runs again, while the holders of its checkpoint are away."""
    has_passed = place(after["checkpoint"]) >= place(before["checkpoint"])
    return not has_failed(after) and (has_passed or "checkpoint is kept" in (after["note"] or ""))


def full_disks_are_waited_out(before, watch, after):
    is_kept = all(place(status["checkpoint"]) >= place(before["checkpoint"]) for status in watch)
    return is_kept and not any(map(has_failed, watch)) and goes_on(before, after)


def one_full_disk_stops_no_job(before, after):
    return not has_failed(after) and place(after["checkpoint"]) > place(before["checkpoint"])


def only_full_disks_refuse_work(code, answer, full, nodes):
    """Other machines take a full disk's share, so work is refused only if `full` are all."""
    return code in (422, 507) and "the disk is full" in str(answer) and set(nodes) <= set(full)


def a_minority_commits_nothing(codes):
    """The answers to new jobs while most controllers are down."""
    return bool(codes) and set(codes) <= {0, 503}


def ranks_run_on_without_controllers(before, after, busy_before_s, busy_during_s):
    """The workers' processor time is of two equal spans, and an idle worker uses next to none."""
    return is_unbroken(before, after) and busy_during_s > busy_before_s / 4


def a_gone_controller_is_replaced(counts, wanted):
    """Of the controllers that are up, each with the seconds until it was asked for."""
    limit = ELECTION_S + GONE_CONTROLLER_S + SLACK_S
    late = [count for asked, count in counts if asked > limit]
    return bool(late) and set(late) == {wanted}


def a_lost_checkpoint_is_not_used(before, after):
    return not has_failed(after) and not goes_on(before, after)


def a_job_neither_stands_nor_crawls(watch):
    """Once the faults are over. Only a step that it has not been seen to take before counts."""
    gains, furthest = [0], None
    for status in watch:
        if furthest is None or place(status["progress"]) > furthest:
            furthest = place(status["progress"])
            gains.append(status["asked"])
    rests = [b - a for a, b in pairwise([*gains, watch[-1]["asked"]])]
    is_in_time = watch[-1]["times"]["ended"] and watch[-1]["asked"] < PROGRESS_S
    return bool(is_in_time) and max(rests) < STANDSTILL_S


def an_upgrade_keeps_results(before, after):
    """The checksum of each, by its old id."""
    return bool(before) and before == after


def an_upgrade_keeps_accounts(before, after, revoked):
    """`revoked` has each node's answer to a revoked token."""
    return before == after and set(revoked) == {401}


def an_upgrade_starts_a_job_again(attempts, upgraded):
    """An attempt may be offered an old checkpoint, but none that gets anywhere may use one."""
    later = [attempt for attempt in attempts if attempt["began"] > upgraded and attempt["spent"]]
    ran = [a for a in later if a["spent"]["forward_s"] or a["spent"]["reverse_s"]]
    return bool(ran) and not ran[0]["resumed_from"]


def an_upgrade_renames_all_jobs_or_none(ids):
    """Each job's old id, and the one that it gets when it is asked for again."""
    is_same = {old == new for old, new in ids}
    return len(is_same) == 1 and len({new for _, new in ids} - {None}) == len(ids)


def old_numerics_are_not_reused(old, again, fresh):
    """The reports of a job before the upgrade, after it, and after it with `--fresh`."""
    is_honest = again["reused"] == (again["job"] == old["job"]) and not fresh["reused"]
    return is_honest and again["checksum"] == fresh["checksum"]


def gradients_agree_across_an_upgrade(errors):
    """The relative L2 difference of each array."""
    return bool(errors) and all(error <= GRADIENT_TOLERANCE for error in errors.values())


def a_newer_folder_is_left_alone(exit, message, cause, changed):
    return exit not in (0, None) and cause in message and not changed
