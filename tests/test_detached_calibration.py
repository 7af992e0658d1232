"""Calibrations whose search runs in the cluster. Each must have the bits of `eb.calibrate`."""

import pickle
import random
import re
import shutil
import signal
import time
from contextlib import suppress
from functools import partial
from itertools import count
from pathlib import Path

import cases
import numpy as np
import pytest
import xarray as xr
from by_hand import await_up, free_address, kill
from callers import Caller, name_of
from faults import Cluster, Job, send
from harness import ask, ebbtide, eventually, workers
from test_calibrate import SETTINGS

import ebbtide as eb

CELLS = 2000
CHAIN = {"x": np.linspace(-1.2, 0.5, CELLS), "limit": 1.5}
KEYWORDS = {"wrt": "x", "scale": 4.0, "mask": np.arange(CELLS) % 7 > 0, "progress": False}
#: So many iterations outlast any test.
ENDLESS = {"iterations": 10**6, "tolerance": 0}


def valley(comm, inputs):
    """Rosenbrock's, which fails on a long step."""
    x = inputs["x"][...]
    eb.check(np.max(x) < inputs["limit"][...], "x is past its limit")
    eb.add_misfit(np.sum(100 * (x[1:] - x[:-1] ** 2) ** 2 + (1 - x[:-1]) ** 2))


def slow(comm, inputs):
    """No gradient of it ends in a test."""
    x = eb.time_loop(lambda x, n: np.sin(x), inputs["x"][...], 10**7)
    eb.add_misfit(np.sum(x**2))


def wide(comm, inputs):
    """Its gradient takes 92 MiB."""
    x = inputs["x"][...]
    eb.add_misfit(np.cumsum(np.sin(x[:, None] * x), axis=0) ** 2)


def stiff(comm, inputs):
    """It needs thousands of iterations."""
    x = inputs["x"][...]
    eb.check(np.max(x) < inputs["limit"][...], "x is past its limit")
    eb.add_misfit(np.sum(np.logspace(0, 8, CELLS) * (x - 1) ** 2))


@pytest.fixture
def three(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 3)
    yield cluster
    cluster.down()


@pytest.fixture
def grant(cluster, tmp_path):
    def grant(user):
        assert ebbtide("grant", user, cluster=cluster, out=tmp_path / user).returncode == 0
        return tmp_path / user

    return grant


def usage(file):
    (own,) = ask("users", cluster=file)["users"].values()
    return own


def assert_same(found, expected):
    assert (found.checksum, found.reason) == (expected.checksum, expected.reason)
    xr.testing.assert_identical(found.to_dataset(), expected.to_dataset())
    for name in ("gradients", "failed", "products"):
        assert getattr(found.stats, name) == getattr(expected.stats, name)


def iteration(status):
    return (status["search"]["reached"] or {"iteration": -1})["iteration"]


def goes_on(job, by=3):
    first = iteration(job.status())

    def has_gone_on(status):
        return status["stage"] == "searching" and iteration(status) >= first + by

    return job.until(has_gone_on, "more iterations")


def test_the_command_saves_the_file_that_it_would_without_detaching(desk, cluster):
    inputs, attached = desk.save(cases.with_land()), desk.folder / "attached.nc"
    line, options = ("calibrate", "coastal", inputs, *SETTINGS), {"ranks": 2, "iterations": 3}
    job = ebbtide(*line, detach=True, cluster=cluster, **options).stdout.strip()
    expected = ask(*line, out=attached, dir=desk.store, **options)
    assert ask("wait", job, cluster=cluster)["misfit"] == expected["misfit"]
    found = ask("result", job, cluster=cluster, inputs=inputs, out=desk.folder / "detached.nc")
    assert all(found[key] == expected[key] for key in ("checksum", "history", "cost", "reason"))
    xr.testing.assert_identical(*map(xr.load_dataset, (desk.folder / "detached.nc", attached)))

    assert "changed by" in ebbtide("result", job, cluster=cluster, out=desk.out).stdout
    assert (np.load(desk.out)["depth"] == xr.load_dataset(attached).depth).all()
    other = desk.save(cases.with_land() | {"depth": np.load(desk.out)["depth"]}, "other.npz")
    done = ebbtide("result", job, cluster=cluster, inputs=other, out=desk.out)
    assert "`depth` differs" in done.stderr
    assert "cannot be used with" in ebbtide(*line, detach=True, out=desk.out).stderr


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
def test_a_compared_model_and_gauss_newton_have_their_bits(desk, cluster, ranks, method):
    def model(comm, inputs):
        own = slice(comm.rank * 8 // comm.size, (comm.rank + 1) * 8 // comm.size)
        eb.add_residuals(np.exp(inputs["x"][own]) - np.arange(1.0, 9)[own])

    options = {"wrt": "x", "ranks": ranks, "method": method, "iterations": 4, "progress": False}
    inputs = xr.Dataset({"x": ("z", np.ones(8), {"units": "m"})}, {"z": np.arange(8.0)})
    expected = eb.calibrate(model, inputs, dir=desk.store, **options)
    job = eb.submit_calibration(model, inputs, cluster=cluster, **options)
    assert_same(job.result(progress=False), expected)
    assert_same(eb.Job(job.id, cluster=cluster, inputs=inputs).result(), expected)
    assert bool(expected.stats.products) == (method == "gauss-newton")
    again = eb.calibrate(model, inputs, cluster=cluster, logbook=desk.folder, **options)
    assert again.stats.computed == 0


@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
def test_several_events_have_their_bits(desk, cluster, method):
    def model(comm, inputs):
        eb.check(inputs["x"][...] < inputs["limit"][...], "x is past its limit")
        eb.add_residuals(np.sinh(inputs["matrix"][...] @ inputs["x"][...]) - 1)

    rng = np.random.default_rng(0)
    storms = [
        {"x": np.zeros(5), "matrix": rng.random((rows, 5)), "limit": limit}
        for rows, limit in ((2, 99.0), (4, 0.9), (3, 99.0))
    ]
    options = {"wrt": "x", "method": method, "iterations": 3, "interpret": True, "progress": False}
    expected = eb.calibrate(model, storms, dir=desk.store, **options)
    assert_same(eb.submit_calibration(model, storms, cluster=cluster, **options).result(), expected)
    assert expected.stats.failed or expected.stats.products


def test_it_outlives_every_machine_and_a_power_cut(three, desk):
    options = KEYWORDS | {"iterations": 400}
    submitted = eb.submit_calibration(stiff, CHAIN, cluster=three.folder, **options)
    job = Job(submitted.id, cluster=three.folder)

    def searcher():
        return three.nodes[goes_on(job)["nodes"][0]]

    for number in (signal.SIGKILL, signal.SIGSTOP):
        with three.without(searcher(), number):
            goes_on(job)
    with three.without(three.leader(), signal.SIGKILL):
        goes_on(job)
    send(workers(three.folder), signal.SIGKILL)
    searcher().destroy()
    three.up()
    goes_on(job)
    for node in three.nodes.values():
        node.signal(signal.SIGSTOP)
    for node in three.nodes.values():
        node.kill()
    three.up()
    assert goes_on(job)["recoveries"] >= 5

    found = submitted.result(progress=False)
    assert_same(found, eb.calibrate(stiff, CHAIN, dir=desk.store, **options))
    assert found.stats.failed
    assert usage(three.folder)["results"] == found.stats.gradients - found.stats.failed + 1


def test_many_at_once_outlive_faults_and_a_stop(three, desk):
    starts = [CHAIN | {"x": CHAIN["x"] - number / 10} for number in range(6)]
    options, rng = KEYWORDS | {"iterations": 100}, random.Random(0)
    jobs = [eb.submit_calibration(stiff, x, cluster=three.folder, **options) for x in starts]
    for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGKILL):
        job = Job(rng.choice(jobs).id, cluster=three.folder)
        with three.without(three.nodes[goes_on(job, 1)["nodes"][0]], number):
            goes_on(job, 1)
    three.down()
    three.up()
    assert any(job.status().stage != "saved" for job in jobs)
    with eb.Cluster(dir=desk.store) as calm:
        for job, x in zip(jobs, starts, strict=True):
            expected = eb.calibrate(stiff, x, cluster=calm, logbook=desk.folder, **options)
            assert_same(job.result(progress=False), expected)


def test_a_drain_moves_it_and_a_cancelled_one_goes_on_where_it_was(three):
    submit = partial(eb.submit_calibration, stiff, CHAIN, cluster=three.folder, **KEYWORDS)
    job = Job(submit(**ENDLESS).id, cluster=three.folder)
    (first,) = goes_on(job, 10)["nodes"]
    three.ask("drain", first)
    assert goes_on(job)["nodes"] != [first]
    assert three.ask("cancel", job.id)["stage"] == "cancelled"
    assert submit(iterations=8).result(progress=False).iterations == 8
    assert submit(**ENDLESS).id == job.id
    goes_on(job)


def test_cancelling_it_ends_its_gradient_unless_that_was_asked_for_too(grant):
    place = {"cluster": grant("ada"), "wrt": "x", "max_recompute": 20}
    for is_asked_for in (False, True):
        job = eb.submit_calibration(slow, CHAIN, **place)
        gradient = eventually(lambda: job.status().search["job"], "a gradient")  # noqa: B023
        assert f"waiting for job {gradient}" in repr(job)
        if is_asked_for:
            assert eb.submit(slow, CHAIN, **place).id == gradient
        assert job.cancel().stage == "cancelled"
        stage = eb.Job(gradient, cluster=place["cluster"]).status().stage
        assert (stage != "cancelled") == is_asked_for
    job = eb.submit_calibration(slow, CHAIN, **place)
    eventually(lambda: job.status().stage == "searching", "the search")
    eventually(
        lambda: ask("cancel", gradient, cluster=place["cluster"]) and job.status().times["ended"],
        "the calibration to end with its gradient",
    )
    assert job.status().stage == "cancelled"


def test_its_gradients_give_way_to_a_quota_and_go_with_it(cluster, grant, desk):
    bob, options = grant("bob"), KEYWORDS | {"iterations": 30}
    own = eb.submit(valley, CHAIN, wrt="x", cluster=bob)
    own.wait(progress=False)
    ask("limit", "bob", storage="250kB", jobs=1, cluster=cluster)
    job = eb.submit_calibration(valley, CHAIN, cluster=bob, **options)
    assert_same(job.result(progress=False), eb.calibrate(valley, CHAIN, dir=desk.store, **options))
    assert 3 < usage(bob)["results"] < 15 and usage(bob)["result_bytes"] < 250_000
    job.remove()
    assert usage(bob)["results"] == 1 and own.result().misfit > 0
    ask("limit", "bob", storage="40kB", cluster=cluster)
    with pytest.raises(eb.Refused, match="storage quota"):
        eb.submit_calibration(valley, CHAIN, cluster=bob, **options)


def test_its_memory_holds_up_no_job_for_good(node):
    address = free_address()
    assert ebbtide("init", "admin.json", controllers=address).returncode == 0
    node("only", address, memory="128MiB", cluster="admin.json")
    await_up("admin.json", 1)
    submit = partial(eb.submit_calibration, cluster="admin.json")
    job = Job(submit(stiff, CHAIN, **KEYWORDS, **ENDLESS).id, cluster="admin.json")
    goes_on(job)
    whole = eb.submit(wide, CHAIN, wrt="x", cluster="admin.json")
    eventually(lambda: whole.status().stage == "saved", "the job that needs the whole machine")
    assert goes_on(job)["recoveries"] >= 1
    with pytest.raises(eb.Refused, match=r"the search needs .* the largest has 128"):
        submit(valley, CHAIN | {"x": np.zeros(50_000)}, wrt="x").wait(progress=False)


def test_users_share_its_gradients_and_not_the_calibration(grant):
    cy, di = grant("cy"), grant("di")
    submit = partial(eb.submit_calibration, valley, CHAIN | {"limit": 99.0}, **KEYWORDS)
    first = submit(iterations=5, cluster=cy)
    best = first.result(progress=False)
    assert best.stats.computed == best.stats.gradients
    with pytest.raises(eb.InputError, match="no job"):
        eb.Job(first.id, cluster=di).status()
    second = submit(iterations=5, cluster=di)
    assert second.id != first.id and second.result(progress=False).stats.computed == 0
    first.remove()
    longer = submit(iterations=7, cluster=di).result(progress=False)
    assert longer.stats.computed == longer.stats.gradients - best.stats.gradients
    fresh = submit(iterations=5, cluster=di, fresh=True).result(progress=False)
    assert (fresh.checksum, fresh.stats.computed) == (best.checksum, best.stats.gradients)


def test_a_backup_has_its_result_and_its_gradients(three, tmp_path):
    submit = partial(eb.submit_calibration, valley, CHAIN | {"limit": 77.0}, **KEYWORDS)
    job = submit(iterations=4, cluster=three.folder)
    best = job.result(progress=False)
    three.ask("backup", tmp_path / "backup")
    for node in three.nodes.values():
        node.destroy()
    three.up()
    three.ask("restore", tmp_path / "backup")
    assert_same(job.result(), best)
    longer = submit(iterations=6, cluster=three.folder).result(progress=False)
    assert longer.stats.computed == longer.stats.gradients - best.stats.gradients


def test_what_stops_a_calibration_stops_a_detached_one(empty_desk):
    submit = partial(eb.submit_calibration, valley, dir=empty_desk.store, **KEYWORDS)
    with pytest.raises(eb.RunError, match="x is past its limit"):
        submit(CHAIN | {"limit": 0.0}).result(progress=False)
    with pytest.raises(eb.Refused):
        submit(CHAIN, memory="1KiB")
    with pytest.raises(eb.InputError, match="no `callback`"):
        submit(CHAIN, callback=print)
    with pytest.raises(eb.InputError, match="within the `bounds`"):
        submit(CHAIN, bounds=(0, 1))


def test_a_detached_calibration_has_the_same_error_bars(empty_desk):
    def model(comm, inputs):
        x = inputs["x"][...]
        eb.add_residuals(inputs["weight"][...] * (x * np.sum(x) - 3))

    inputs = {"x": np.linspace(1, 2, 4), "weight": np.arange(1.0, 5)}
    same = {"wrt": "x", "prior_sigma": 0.5, "mask": np.arange(4) > 0, "iterations": 3}
    same |= {"dir": empty_desk.store, "progress": False}
    job = eb.submit_calibration(model, inputs, **same)
    attached = eb.calibrate(model, inputs, **same)
    expected = attached.posterior().std["x"]
    for array in inputs.values():
        array *= 2  # As a script might, for its next calibration.
    for best in (job.result(progress=False), attached):
        xr.testing.assert_identical(best.posterior().std["x"], expected)
    for other in (eb.Job(job.id, dir=empty_desk.store), pickle.loads(pickle.dumps(job))):
        with pytest.raises(eb.InputError, match="error bars need the model"):
            other.result(progress=False).posterior()


def test_a_plain_run_can_be_submitted(desk):
    inputs = desk.save(cases.coastal())
    job = ask("submit", "coastal", inputs, ranks=2, forward=True, dir=desk.store)["job"]
    assert eb.submit("coastal", inputs, ranks=2, forward=True, dir=desk.store).id == job
    result = eb.Job(job, dir=desk.store).result(progress=False)
    assert not result.gradient and result.checksum == desk.forward(inputs, ranks=2).checksum


def test_the_least_quota_that_accepts_it_sees_it_through(cluster, grant):
    eli = grant("eli")
    for kilobytes in range(48, 200, 4):
        ask("limit", "eli", storage=f"{kilobytes}kB", cluster=cluster)
        with suppress(eb.Refused):
            job = eb.submit_calibration(stiff, CHAIN, cluster=eli, iterations=6, **KEYWORDS)
            break
    assert kilobytes > 48 and job.result(progress=False).stats.gradients > 6
    assert usage(eli)["result_bytes"] <= 1000 * kilobytes


def test_later_uploads_neither_fail_it_nor_are_deleted_for_it(cluster, grant):
    fay = Caller(grant("fay"))
    ask("limit", "fay", storage="400kB", cluster=cluster)
    inputs = CHAIN | {"limit": 98.0}
    search = eb.submit_calibration(stiff, inputs, cluster=fay.file, **KEYWORDS, **ENDLESS)
    goes_on(job := Job(search.id, cluster=fay.file))
    uploads = (bytes(size) for size in range(400_000, 0, -4000))
    largest = next(upload for upload in uploads if fay.reserve(name_of(upload))[0] == 200)
    goes_on(job)
    # After 30 s, an upload counts as interrupted.
    time.sleep(31)
    goes_on(job)
    assert fay.ask("PUT", f"/v1/uploads/{name_of(largest)['hash']}", largest)[0] == 200
    search.cancel()


def test_gradients_go_with_a_cancelled_calibration_too(grant):
    gus = grant("gus")
    submit = partial(eb.submit_calibration, stiff, CHAIN | {"limit": 97.0}, cluster=gus, **KEYWORDS)
    finished = submit(iterations=3)
    finished.wait(progress=False)
    had, cancelled = usage(gus)["results"], submit(**ENDLESS)
    eventually(lambda: usage(gus)["results"] > had, "a further gradient")
    with pytest.raises(eb.Error, match="no result to remove"):
        cancelled.remove()
    cancelled.cancel()
    cancelled.remove()
    assert usage(gus)["results"] == had
    finished.remove()
    assert usage(gus)["results"] == 0


def test_those_that_a_longer_one_has_used_stay_for_that(grant):
    hal = grant("hal")
    submit = partial(eb.submit_calibration, stiff, CHAIN | {"limit": 95.0}, cluster=hal, **KEYWORDS)
    (short := submit(iterations=3)).wait(progress=False)
    (long := submit(iterations=5)).wait(progress=False)
    had = usage(hal)["results"]
    short.remove()
    assert usage(hal)["results"] == had - 1
    long.remove()
    assert usage(hal)["results"] == 0


def test_so_they_do_after_a_third_has_come_and_gone(grant):
    ivy = grant("ivy")
    submit = partial(eb.submit_calibration, stiff, CHAIN | {"limit": 94.0}, cluster=ivy, **KEYWORDS)
    (first := submit(iterations=3)).wait(progress=False)
    (second := submit(iterations=5)).wait(progress=False)
    had = usage(ivy)["results"]
    (third := submit(iterations=7)).wait(progress=False)
    third.remove()
    assert usage(ivy)["results"] == had
    first.remove()
    assert usage(ivy)["results"] == had - 1
    second.remove()
    assert usage(ivy)["results"] == 0


def test_a_gradient_that_its_owner_has_since_asked_for_stays(grant):
    place, inputs = {"cluster": grant("jo"), "wrt": "x"}, CHAIN | {"limit": 93.0}
    submit = partial(eb.submit_calibration, stiff, inputs, **place)
    (first := submit(iterations=1)).wait(progress=False)
    own = eb.submit(stiff, inputs, **place)
    (second := submit(iterations=2)).wait(progress=False)
    assert own.status().times["ended"] < first.status().times["ended"]
    first.remove(), second.remove()
    assert usage(place["cluster"])["results"] == 1 and own.result().misfit > 0


def test_archived_gradients_give_way_and_go_too(node):
    address, admin = free_address(), {"cluster": "admin.json"}
    assert ebbtide("init", "admin.json", controllers=address).returncode == 0
    node("only", address, **admin)
    await_up("admin.json", 1)
    job = eb.submit_calibration(stiff, CHAIN | {"limit": 96.0}, iterations=12, **KEYWORDS, **admin)
    job.wait(progress=False)
    ask("limit", listed=0, **admin)
    listed = partial(Caller(Path("admin.json")).ask, "GET", "/v1/jobs")
    await_filing = partial(eventually, lambda: not listed()[1], "the archiving")
    await_filing()
    ask("limit", storage=usage("admin.json")["result_bytes"], **admin)
    eb.submit(valley, CHAIN, wrt="x", **admin).wait(progress=False)
    await_filing()
    assert usage("admin.json")["results"] > 5
    job.remove()
    assert usage("admin.json")["results"] == 1


@pytest.fixture
def tight(node):
    """Starts the one node, on which a quota keeps few of the operator's gradients."""
    address, lives = free_address(), count()
    assert ebbtide("init", "admin.json", controllers=address).returncode == 0

    def start(storage, memory="512MiB"):
        only = node(f"only{next(lives)}", address, dir="only", memory=memory, cluster="admin.json")
        await_up("admin.json", 1)
        ask("limit", "admin", storage=storage, cluster="admin.json")
        return only

    return start


def saves():
    logs = "".join(map(Path.read_text, Path().glob("only*.log")))
    return re.findall(r'"event":"saved","job":"(\w+)"', logs)


def saved_once():
    jobs = saves()
    assert len(jobs) == len(set(jobs)), "gradients were computed twice"
    return len(jobs)


def test_a_turn_repeats_no_gradient_under_a_quota(tight):
    tight("150kB")
    admin = {"cluster": "admin.json"}
    assert ebbtide("grant", "bob", out="bob.json", **admin).returncode == 0
    job = Job(eb.submit_calibration(stiff, CHAIN, **KEYWORDS, **ENDLESS, **admin).id, **admin)
    goes_on(job, by=12)
    other = eb.submit_calibration(valley, CHAIN, iterations=1, cluster="bob.json", **KEYWORDS)
    other.wait(progress=False)
    before = saved_once()
    eventually(lambda: saved_once() > before + 2, "the first calibration to go on")
    assert job.status()["recoveries"]


@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
def test_nor_does_a_stop_and_the_bits_are_the_same(tight, desk, method):
    def model(comm, inputs):
        eb.add_residuals(np.logspace(0, 2, 200) * (np.sinh(inputs["x"][...]) - inputs["goal"][...]))

    only, admin = tight("30kB"), {"cluster": "admin.json"}
    storms = [{"x": np.zeros(200), "goal": goal} for goal in (1.0, 3.0)]
    options = {"wrt": "x", "method": method, "interpret": True, "progress": False}
    options["iterations"] = 30 if method == "l-bfgs-b" else 2
    job = eb.submit_calibration(model, storms, **options, **admin)
    for _ in range(3):
        due = saved_once() + 5
        eventually(lambda due=due: saved_once() >= due or job.status().times["ended"], "gradients")
        only.terminate()
        only.wait()
        only = tight("30kB")
    assert_same(job.result(progress=False), eb.calibrate(model, storms, dir=desk.store, **options))
    assert job.status().recoveries and usage("admin.json")["results"] < saved_once() / 2


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="only a search that pauses has a state")
@pytest.mark.parametrize("is_killed", [False, True])
def test_nor_does_a_crash_or_a_cancellation(tight, is_killed):
    only, admin = tight("150kB"), {"cluster": "admin.json"}
    submit = partial(eb.submit_calibration, stiff, CHAIN, **KEYWORDS, **ENDLESS, **admin)
    goes_on(job := Job(submit().id, **admin), by=12)
    if is_killed:
        kill(only)
        tight("150kB")
    else:
        ask("cancel", job.id, **admin)
        submit()
    due = len(saves()) + 12
    eventually(lambda: len(saves()) > due, "more gradients")
    if len(jobs := saves()) > len(set(jobs)):
        raise RuntimeError("gradients were computed twice")


def test_its_state_is_awaited_from_a_node_that_starts_late(tight, node):
    tight("150kB", memory="60MiB")  # Too little for a search.
    admin = {"cluster": "admin.json"}
    late = partial(node, "late", free_address(), memory="1GiB", **admin)
    first = late()
    await_up("admin.json", 2)
    job = Job(eb.submit_calibration(stiff, CHAIN, **KEYWORDS, **ENDLESS, **admin).id, **admin)
    goes_on(job, by=12)
    first.terminate()
    first.wait()
    assert list(Path().glob("late/store/*-2/*"))
    for copy in Path().glob("only/store/*-2"):
        shutil.rmtree(copy)
    node("other", free_address(), memory="1GiB", **admin)
    job.until(lambda it: saved_once() and "nodes that are down" in (it["note"] or ""), "its wait")
    late()
    goes_on(job)
    saved_once()
