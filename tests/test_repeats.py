"""A request that comes again, or from another user, harms no job that was accepted."""

from pathlib import Path

import numpy as np
import pytest
from by_hand import Machines
from callers import Caller
from faults import flip_a_bit
from harness import MODELS, ask, ebbtide, eventually


class Lab:
    def __init__(self, node):
        (self.address,) = Machines(node, 1, controllers=1).addresses
        self.operator, self.ada = Caller(Path("cluster.json")), Caller(Path("ada.json"))
        self.bob = Caller.granted("bob", "cluster.json", Path("bob.json"))

    def hold_jobs(self, undo=False):
        change = {"Drain": {"address": self.address, "undo": undo}}
        assert self.operator.ask("POST", "/v1/changes", change)[0] == 200

    def file_receipts(self):
        ask("limit", listed=0, cluster="cluster.json")
        eventually(lambda: not self.operator.ask("GET", "/v1/jobs")[1], "receipts to be filed")


@pytest.fixture
def lab(node):
    return Lab(node)


def spec_of(user, **options):
    spec = user.specify(np.arange(10_000.0))
    return spec | {"options": spec["options"] | options}


def end_of(user, job):
    def look():
        return user.ask("GET", f"/v1/jobs/{job}?wait_ms=2000")[1]

    eventually(lambda: look()["times"]["ended"], "its end")
    return look()["stage"]


def test_a_late_removal_spares_a_new_result_though_it_first_found_none(lab):
    job = lab.ada.run(spec_of(lab.ada))["job"]
    lab.file_receipts()
    groups = {group.name for group in Path("node0/store").glob("*-*")}
    ask("remove", job, cluster="ada.json")
    eventually(lambda: {g.name for g in Path("node0/store").glob("*-*")} - groups, "a new page")
    for number in range(20):
        removal = "POST", f"/v1/changes?request={number}", {"Remove": {"job": job}}
        assert lab.ada.ask(*removal)[0] == 200
    lab.ada.run(spec_of(lab.ada))
    lab.ada.ask(*removal)
    assert lab.ada.ask("GET", f"/v1/jobs/{job}/result")[0] == 200


def test_the_operator_can_remove_a_job_that_the_operator_once_cancelled(lab):
    lab.hold_jobs()
    job = lab.operator.submit(spec_of(lab.operator))[1]["job"]
    lab.operator.ask("DELETE", f"/v1/jobs/{job}")
    lab.hold_jobs(undo=True)
    for file in "ada.json", "cluster.json":
        assert lab.ada.run(spec_of(lab.ada))["job"] == job
        ask("remove", job, cluster=file)


def test_no_other_users_budget_fails_a_lost_result_that_is_computed_again(lab):
    lost = lab.ada.run(spec_of(lab.ada))["job"]
    for chunk in Path("node0/store").glob("*-ffffffffffffffff/*"):
        flip_a_bit(chunk)
    eventually(lambda: lab.ada.ask("GET", f"/v1/jobs/{lost}/result")[0] == 410, "the loss")
    lab.hold_jobs()
    job = lab.ada.submit(spec_of(lab.ada))[1]["job"]
    lab.bob.submit(spec_of(lab.bob, rank_bytes=1024))
    lab.hold_jobs(undo=True)
    assert end_of(lab.ada, job) == "Saved"


def test_a_repeat_that_cannot_be_met_leaves_the_accepted_job_alone(lab):
    np.savez("x.npz", x=np.arange(4.0))
    line = "submit", f"{MODELS}:ring", "x.npz", "--ranks=2", "--wrt=x", "--interpret"
    lab.hold_jobs()
    job = ask(*line, cluster="ada.json")["job"]
    for option in "--machines=2", "--max-recompute=-1":
        assert ebbtide(*line, option, cluster="ada.json").returncode != 0
    lab.hold_jobs(undo=True)
    assert end_of(lab.ada, job) == "Saved"


def with_two_budgets(lab):
    lab.hold_jobs()
    specs = {lab.ada: spec_of(lab.ada), lab.bob: spec_of(lab.bob, rank_bytes=64 << 20)}
    jobs = [user.submit(spec)[1]["job"] for user, spec in specs.items()]
    lab.hold_jobs(undo=True)
    return jobs, specs[lab.bob]


def test_a_result_with_its_own_budget_is_found_in_the_archive(lab):
    (hers, his), spec = with_two_budgets(lab)
    assert end_of(lab.ada, hers) == end_of(lab.bob, his) == "Saved"
    lab.file_receipts()
    assert lab.bob.submit(spec)[1]["job"] == his


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="either budget may yet be refused")
def test_two_users_with_different_budgets_share_a_queued_job(lab):
    (hers, his), _ = with_two_budgets(lab)
    assert hers == his


def test_the_operator_cancels_a_duplicate_for_all_only_the_second_time(lab):
    lab.hold_jobs()
    job = lab.ada.submit(spec_of(lab.ada))[1]["job"]
    assert lab.operator.submit(spec_of(lab.operator))[1]["job"] == job
    for stage in "queued", "cancelled":
        assert ask("cancel", job, cluster="cluster.json")["stage"] == "cancelled"
        assert ask("status", job, cluster="ada.json")["stage"] == stage
