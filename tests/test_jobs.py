"""Jobs outlive their clients."""

import json
from datetime import datetime

import numpy as np
import pytest
from cases import FRUGAL, coastal, endless
from harness import ask, ebbtide, eventually, workers

import ebbtide as eb


@pytest.fixture(params=["embedded", "cluster"])
def place(request, tmp_path_factory):
    if request.param == "embedded":
        return {"dir": tmp_path_factory.mktemp("store")}
    return {"cluster": request.getfixturevalue("cluster")}


def test_submit_wait_result_verify(desk, place):
    inputs = desk.save(coastal())
    direct = desk.gradient(inputs, ranks=4)
    job = ask("submit", "coastal", inputs, ranks=4, **place)["job"]
    assert ask("submit", "coastal", inputs, ranks=4, **place)["job"] == job
    assert ask("wait", job, **place)["stage"] == "saved"
    assert ask("status", job, **place)["stage"] == "saved"
    assert job in [listed["job"] for listed in ask("status", **place)["jobs"]]
    assert ask("result", job, out=desk.out, **place)["checksum"] == direct.checksum
    fetched = dict(np.load(desk.out))
    assert json.loads(fetched.pop("provenance").item())["model"] == "coastal"
    assert {name: x.tobytes() for name, x in fetched.items()} == direct.bits()
    verified = ask("verify", job, **place)
    assert verified["checksum"] == direct.checksum
    assert verified["copies"] >= (2 if "cluster" in place else 1)


def test_the_list_tells_jobs_apart(desk):
    place = {"dir": desk.folder / "own store"}
    job = ask("submit", "coastal", desk.save(coastal()), ranks=2, series="spring", **place)
    saved = ask("wait", job["job"], **place)
    headings, row = map(str.split, ebbtide("status", **place).stdout.splitlines())
    listed = dict(zip(headings, row, strict=True))
    assert float(listed.pop("misfit")) == pytest.approx(saved["misfit"])
    submitted = datetime.fromisoformat(listed.pop("submitted"))
    assert submitted.timestamp() == int(saved["times"]["submitted"])
    assert (listed.pop("model"), listed.pop("inputs")) == ("coastal", "inputs.npz")
    assert listed == job | {"user": "admin", "ranks": "2", "series": "spring", "stage": "saved"}


def test_cancel(desk, place):
    (folder,) = place.values()
    job = ask("submit", "coastal", desk.save(endless()), ranks=2, **place, **FRUGAL)["job"]
    try:
        eventually(lambda: ask("status", job, **place)["forward_steps"], "the job to run")
        assert workers(folder)
        assert ebbtide("result", job, out=desk.out, **place).returncode == 1
    finally:
        cancelled = ask("cancel", job, **place)
    assert cancelled["stage"] == "cancelled"
    eventually(lambda: not workers(folder), "the workers to end")
    waited = ebbtide("wait", job, **place)
    assert (waited.returncode, waited.stderr) == (1, "error: cancelled\n")
    assert not desk.out.exists()


def test_waiting_gives_a_models_failure(desk, cluster):
    inputs = desk.save(coastal() | {"dt": 1e5})
    job = ask("submit", "coastal", inputs, ranks=2, cluster=cluster)["job"]
    waited = ebbtide("wait", job, cluster=cluster)
    assert waited.returncode == 1
    assert "step" in waited.stderr
    status = ask("status", job, cluster=cluster)
    assert (status["stage"], status["recoveries"]) == ("failed", 0)


@pytest.mark.parametrize("command", ["status", "wait", "cancel", "verify"])
def test_an_unknown_job_is_named(cluster, command):
    done = ebbtide(command, "ab" * 8, cluster=cluster)
    assert done.returncode == 1
    assert "ab" * 8 in done.stderr


def test_from_python(desk, place):
    inputs = coastal(seed=7)
    direct = desk.gradient(desk.save(inputs), ranks=4)
    submitted = eb.submit("coastal", inputs, ranks=4, **place)
    job = eb.Job(submitted.id, **place)
    result = job.result()
    assert result.checksum == job.verify().checksum == direct.checksum
    assert result.gradient["depth"].values.tobytes() == direct.bits()["gradient_depth"]
    assert job.status().stage == "saved"
    assert job.id in [listed.job for listed in eb.list_jobs(**place)]

    unwanted = eb.submit("coastal", endless(), ranks=1, **place, **FRUGAL)
    assert unwanted.cancel().stage == "cancelled"
    with pytest.raises(eb.Error, match="cancelled"):
        unwanted.result()


def test_a_status_tells_whose_a_job_is_and_how_it_went(cluster):
    inputs, options = coastal(seed=8), {"ranks": 2, "cluster": cluster}
    job = eb.submit("coastal", inputs, series="spring tides", **options)
    misfit = job.result().misfit
    status = ask("status", job.id, cluster=cluster)
    assert (status["owners"], status["series"]) == (["admin"], "spring tides")
    assert (status["ranks"], status["cores"], status["misfit"]) == (2, 2, misfit)
    assert status["times"]["submitted"] < status["times"]["started"] < status["times"]["ended"]
    assert eb.submit("coastal", inputs, series="neap tides", **options).id == job.id
    assert job.status().series == "neap tides"
    with pytest.raises(eb.Refused, match="name of a series"):
        eb.submit("coastal", inputs, series="x" * 129, **options)
