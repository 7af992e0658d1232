"""What a user is told of the end of a job or a calibration is true, whatever others do next."""

import numpy as np
import pytest
from callers import Caller
from harness import ask, eventually

import ebbtide as eb


def failing(comm, inputs):
    eb.check(inputs["x"][0] < 0, "too deep")
    eb.add_misfit(inputs["x"][...])


def hilly(comm, inputs):
    x = inputs["x"][...]
    eb.add_misfit((x[1:] - x[:-1] ** 2) ** 2 + (1 - x[1:]) ** 2)


@pytest.fixture
def grant(cluster, tmp_path):
    return lambda user: Caller.granted(user, cluster, tmp_path / f"{user}.json")


@pytest.fixture
def operator(cluster):
    return Caller(cluster / "cluster.json")


def get(user, path):
    code, answer = user.ask("GET", f"/v1/{path}")
    assert code == 200, answer
    return answer


def listed(user, job):
    """The job's row in each of the two lists."""
    lists = get(user, "jobs"), get(user, "listing")["jobs"]
    return [status for statuses in lists for status in statuses if status["job"] == job]


def drain_all(operator, undo):
    for machine in get(operator, "machines"):
        change = {"Drain": {"address": machine["address"], "undo": undo}}
        assert operator.ask("POST", "/v1/changes", change)[0] == 200


@pytest.fixture
def held(operator):
    """Jobs stay queued between `held(True)` and `held(False)`."""
    yield lambda is_held: drain_all(operator, undo=not is_held)
    drain_all(operator, undo=True)


def test_a_failure_is_final_for_whoever_was_told_of_it(grant, operator, held):
    ada, bob, x = grant("ada"), grant("bob"), np.arange(3.0)
    told = ada.run(ada.specify(x, failing))
    job, spec = told["job"], bob.specify(x, failing)
    assert "too deep" in told["note"]

    def stands():
        now = get(ada, f"jobs/{job}")
        return all(now[key] == told[key] for key in ("stage", "note", "times", "owners"))

    held(True)
    assert bob.submit(spec)[1]["job"] == job
    assert stands() and get(operator, f"jobs/{job}")["owners"] == ["bob"]
    assert get(operator, "users")["users"]["ada"]["queued"] == 0
    assert bob.ask("DELETE", f"/v1/jobs/{job}")[1]["stage"] == {"Failed": {"Job": "Cancelled"}}
    assert stands() and get(operator, "cluster")["queued"] == 0
    assert ada.submit(spec)[1]["stage"] == "Queued"


def test_a_cancellation_stands_once_another_run_is_saved(grant, operator, held):
    cleo, dan, x = grant("cleo"), grant("dan"), np.arange(4.0)
    specs = [user.specify(x) | {"series": "shared"} for user in (cleo, dan)]
    held(True)
    (job,) = {user.submit(spec)[1]["job"] for user, spec in zip((cleo, dan), specs, strict=True)}
    told = cleo.ask("DELETE", f"/v1/jobs/{job}")[1]
    assert get(operator, f"jobs/{job}")["owners"] == ["dan"]
    held(False)
    eventually(lambda: get(dan, f"jobs/{job}")["stage"] == "Saved", "the result")
    assert listed(cleo, job) == [told, told] and get(cleo, f"jobs/{job}") == told
    assert cleo.ask("GET", f"/v1/jobs/{job}/result")[0] == 422
    (point,) = get(cleo, "series/jobs?owner=cleo&name=shared")
    assert point["cancelled"] and point["misfit"] is None


def test_a_curve_has_the_order_and_times_of_its_own_series(grant):
    eve = grant("eve")
    before = eve.run(eve.specify(np.full(1, 5.0)))["times"]["ended"]
    for x in 7.0, 6.0, 5.0, 7.0:
        eve.run(eve.specify(np.full(1, x)) | {"series": "falling"})
    curve = get(eve, "series/jobs?owner=eve&name=falling")
    assert [point["misfit"] for point in curve] == [49, 36, 25]
    assert all(before < point["submitted"] <= point["ended"] for point in curve)
    assert get(eve, "series")["series"][0]["first_misfit"] == 49


def test_only_a_calibration_that_has_finished_says_so(grant, operator, tmp_path):
    fay = grant("fay")

    def calibrate(series, callback=None):
        inputs = {"x": np.full(1000, len(series) / 10)}
        place = {"cluster": fay.file, "logbook": tmp_path / series, "progress": False}
        eb.calibrate(
            hilly, inputs, wrt="x", iterations=3, series=series, callback=callback, **place
        )

    def interrupt(best):
        raise KeyboardInterrupt

    def tighten(best):
        allow = {"user": "fay", "allowance": {"storage_bytes": 1}, "reset": False}
        assert operator.ask("POST", "/v1/changes", {"Allow": allow})[0] == 200

    calibrate("whole")
    with pytest.raises(KeyboardInterrupt):
        calibrate("broken", interrupt)
    with pytest.raises(eb.Refused):
        calibrate("too large", tighten)
    found = {series["name"]: series for series in get(fay, "series")["series"]}
    assert [name for name in found if found[name]["finished"]] == ["whole"]
    assert found["broken"]["refusal"] is None and "quota" in found["too large"]["refusal"]
    assert get(fay, "series/jobs?owner=fay&name=whole")[-1]["finished"]


def test_a_cancellation_stands_if_the_result_is_shared_or_removed(grant, held):
    gus, hal, x = grant("gus"), grant("hal"), np.arange(5.0)
    specs = [user.specify(x) for user in (gus, hal)]
    held(True)
    (job,) = {user.submit(spec)[1]["job"] for user, spec in zip((gus, hal), specs, strict=True)}
    told = gus.ask("DELETE", f"/v1/jobs/{job}")[1]
    held(False)
    eventually(lambda: get(hal, f"jobs/{job}")["stage"] == "Saved", "the result")
    for change in ({"Share": {"with": "gus", "access": "Read"}}, {"Remove": {"job": job}}):
        assert hal.ask("POST", "/v1/changes", change)[0] == 200
        assert [get(gus, f"jobs/{job}")] == get(gus, "listing")["jobs"] == [told]
        assert get(gus, "jobs") == [told]
    assert gus.run(gus.specify(x))["stage"] == "Saved"


def remove(user, job):
    assert user.ask("POST", "/v1/changes", {"Remove": {"job": job}})[0] == 200


def test_a_restore_undoes_a_cancellation_only_for_an_owner(grant, held, cluster, tmp_path):
    kim, lou, max_ = users = [grant(name) for name in ("kim", "lou", "max")]
    x = np.arange(6.0)
    job = kim.run(kim.specify(x))["job"]
    ask("backup", tmp_path / "backup", cluster=cluster)
    remove(kim, job)
    specs = {user: user.specify(x) for user in users}

    def cancel(user):
        held(True)
        assert user.submit(specs[user])[1]["job"] == job
        told = user.ask("DELETE", f"/v1/jobs/{job}")[1]
        held(False)
        return told

    cancel(kim)
    remove(lou, lou.run(specs[lou])["job"])
    told = cancel(max_)
    ask("restore", tmp_path / "backup", cluster=cluster)
    stages = [user.ask("GET", f"/v1/jobs/{job}")[1].get("stage") for user in (kim, max_)]
    assert stages == ["Saved", told["stage"]]


def test_a_result_is_found_again_once_its_twin_is_removed(grant, held):
    ned, ola, x = grant("ned"), grant("ola"), np.arange(7.0)
    specs = {ned: ned.specify(x), ola: ola.specify(x) | {"layout": {"threads": 1}}}
    held(True)
    jobs = {user: user.submit(spec)[1]["job"] for user, spec in specs.items()}
    held(False)
    assert jobs[ned] != jobs[ola]
    eventually(lambda: all(get(u, f"jobs/{jobs[u]}")["stage"] == "Saved" for u in jobs), "both")
    remove(ned, jobs[ned])
    assert ola.submit(specs[ola])[1]["job"] == jobs[ola]
    remove(ned, ned.run(specs[ned] | {"fresh": 1})["job"])
    assert ola.submit(specs[ola])[1]["job"] == jobs[ola]


def test_the_ledger_has_a_calibrations_own_curve(grant, tmp_path):
    ivy, inputs = grant("ivy"), {"x": np.full(1000, 0.123)}
    options = {"wrt": "x", "series": "tides", "tolerance": 0, "scale": 1e-3, "progress": False}

    def calibrate(iterations, **more):
        more = {"cluster": ivy.file, "logbook": tmp_path / "book"} | more
        return eb.calibrate(hilly, inputs, iterations=iterations, **options | more)

    def interrupt(best):
        if best.iterations == 3:
            raise KeyboardInterrupt

    def shown():
        (series,) = get(ivy, "series")["series"]
        curve = get(ivy, "series/iterates?owner=ivy&name=tides")
        assert [series["start"], series["reached"]] == [curve[0], curve[-1]]
        return [point["misfit"] for point in curve], series["finished"]

    misfits = list(calibrate(3, cluster=None, dir=tmp_path, logbook=None).history.misfit.values)
    calibrate(2, cluster=None, dir=tmp_path)
    with pytest.raises(KeyboardInterrupt):
        calibrate(9, callback=interrupt)
    assert shown() == (misfits, False)
    calibrate(0)
    assert shown() == (misfits, False)
    calibrate(1)
    assert shown() == (misfits[:2], True)
    calibrate(2, fresh=True)
    assert shown() == (misfits[:3], True)
    eb.submit_calibration(hilly, inputs, iterations=3, cluster=ivy.file, **options).wait(False)
    assert shown() == (misfits, True)
    assert get(grant("jo"), "series/iterates?owner=ivy&name=tides") == []
