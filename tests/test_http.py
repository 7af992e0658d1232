"""The manual's HTTP interface is the real one, and curl is enough to use it."""

import json
import re
import runpy
import shlex

import numpy as np
import pytest
from cases import coastal
from harness import ask, ebbtide
from manual import DOCS, blocks, shell

import ebbtide as eb

MANUAL = (DOCS / "http.md").read_text()
TRACE, EXAMPLE = blocks(MANUAL, "sh")
API = next(line for line in EXAMPLE.splitlines() if line.startswith("api()"))


class Ada:
    """A user who has run the manual's example."""

    def __init__(self, cluster, folder):
        self.folder, self.file = folder, folder / "ada.json"
        (folder / "heat.py").write_text(
            blocks((DOCS.parent / "README.md").read_text(), "python")[0]
        )
        start = np.random.default_rng(0).random((300, 24))
        plate = {"kappa": np.full_like(start, 0.2), "start": start, "observed": start / 2}
        np.savez(folder / "plate.npz", **plate)
        assert ebbtide("grant", "ada", cluster=cluster, out=self.file).returncode == 0
        *_, self.misfit, self.job = shell(f"{TRACE}{EXAMPLE}echo $job", folder).split()

    def ask(self, path, *words, token=None):
        """The status and the JSON of an answer."""
        api = API
        if token:
            config = (self.folder / "curlrc").read_text()
            (self.folder / "other").write_text(re.sub('Bearer [^"]+', f"Bearer {token}", config))
            api = API.replace("curlrc", "other")
        command = shlex.join(["api", path, "--write-out", "\n%{http_code}", *words])
        body, status = shell(f"{api}\n{command} || true", self.folder).rsplit("\n", 1)
        return int(status), json.loads(body)

    def get(self, path, *words, **options):
        status, answer = self.ask(path, *words, **options)
        assert status == 200, answer
        return answer


@pytest.fixture(scope="module")
def ada(cluster, tmp_path_factory):
    return Ada(cluster, tmp_path_factory.mktemp("ada"))


def form(**fields):
    fields = {"program": "@heat.program", "inputs": "@plate.npz", "wrt": "kappa"} | fields
    return [word for k, v in fields.items() if v is not None for word in ("-F", f"{k}={v}")]


def keys(value):
    """A stage is one value, though that of another test's failed job is an object."""
    if isinstance(value, dict):
        return set(value) | keys([inner for key, inner in value.items() if key != "stage"])
    return set().union(*map(keys, value)) if isinstance(value, list) else set()


def test_curl_gets_what_the_command_gets(ada):
    files = (ada.folder / "heat.program", ada.folder / "plate.npz")
    options = {"wrt": "kappa", "cluster": ada.file}
    assert ask("submit", *files, **options)["job"] == ada.get("/v1/submit", *form())["job"]
    report = ask("gradient", *files, out=ada.folder / "again.npz", fresh=True, **options)
    assert (report["reused"], report["steps"], report["misfit"]) == (False, 1000, float(ada.misfit))
    fetched, again = (np.load(ada.folder / name) for name in ("gradient.npz", "again.npz"))
    assert set(fetched) == set(again) >= {"misfit", "heat", "gradient_kappa"}
    for name in ("misfit", "heat", "gradient_kappa"):
        assert fetched[name].tobytes() == again[name].tobytes()

    (map,) = ada.get(f"/v1/jobs/{ada.job}/maps")["maps"]
    means = fetched["gradient_kappa"].reshape(150, 2, 24).mean(axis=1)
    np.testing.assert_allclose(np.reshape(map["cells"], (map["rows"], map["columns"])), means)


def test_a_numbered_form_makes_one_job(ada):
    request = "/v1/submit?request=7", *form(fresh="")
    ask("wait", first := ada.get(*request)["job"], cluster=ada.file)
    assert ada.get(*request)["job"] == first != ada.job


def test_every_route_and_field_is_in_the_manual(ada):
    sources = (DOCS.parent / "crates/gateway/src").glob("*.rs")
    routes = re.findall(r'route\(\s*"(.+?)"', "".join(file.read_text() for file in sources))
    routes = {route.replace("{job}", "ID").replace("{hash}", "HASH") for route in routes}
    routes = {route.replace("{user}", "USER").replace("{part}", "N") for route in routes}
    assert set(re.findall(r"`(?:GET|POST|PUT|DELETE) (/[^`?]+)", MANUAL)) == routes

    job = ada.get("/v1/submit", *form(series="spring", fresh=""))["job"]
    assert job != ada.job
    ask("wait", job, cluster=ada.file)
    paths = [f"jobs/{job}/history", f"jobs/{job}/maps", "series/jobs?owner=ada&name=spring"]
    paths += ["jobs", "listing", "series", "cluster", "machines", "seats", "users"]
    fields = keys([ada.get(f"/v1/{path}") for path in paths]) - {"ada", "bob"}
    assert {"spent", "cells", "least_misfit", "used_cores"} <= fields
    assert {field for field in fields if f"`{field}`" not in MANUAL} == set()


def test_a_job_stays_in_every_series_that_has_asked_for_it(ada):
    job = ada.get("/v1/submit", *form(series="first"))["job"]
    for series in "second", None, "second":
        assert ada.get("/v1/submit", *form(series=series))["job"] == job
    listed = {series["name"]: series["saved"] for series in ada.get("/v1/series")["series"]}
    for name in "first", "second":
        assert [x["job"] for x in ada.get(f"/v1/series/jobs?owner=ada&name={name}")] == [job]
        assert listed[name] == 1


@pytest.mark.parametrize("field", ["inputs=@{}/plate.npz", "program=@{}/heat.program"])
def test_a_form_is_for_one_job(ada, field):
    status, answer = ada.ask("/v1/submit", *form(), "-F", field.format(ada.folder))
    assert (status, "twice" in answer["message"]) == (400, True)


def test_a_form_with_an_impossible_budget_gets_no_job(ada):
    status, answer = ada.ask("/v1/submit", *form(memory="1KiB", fresh=""))
    assert status == 422
    assert "a memory budget of 1KiB a rank is too small" in answer["message"]


def test_the_phases_of_a_job_add_up_to_its_time(ada):
    history = ada.get(f"/v1/jobs/{ada.job}/history")
    report = ask("result", ada.job, cluster=ada.file, out=ada.folder / "kept.npz")
    (attempt,) = history["attempts"]
    spent = attempt["spent"]
    for key in ("forward_s", "recomputed_steps"):
        assert spent[key] == report[key]
    assert spent["reverse_s"] == report["reverse_s"] or spent["starting_s"] == 0
    phases = [
        spent[f"{key}_s"] for key in ("preparing", "starting", "forward", "reverse", "saving")
    ]
    assert min(phases) >= 0 and spent["preparing_s"] > 0 and spent["saving_s"] > 0
    assert spent["busy_s"] > 0 and spent["threads"] == history["status"]["cores"]
    assert sum(phases) <= attempt["ended"] - attempt["began"] + 0.01


def test_the_manuals_changes_are_taken(ada, cluster):
    operator = json.loads((cluster / "cluster.json").read_text())["token"]
    job = ada.get("/v1/submit", *form(fresh=""))["job"]
    ask("wait", job, cluster=ada.file)
    address = ada.get("/v1/machines")[0]["address"]
    changes = re.findall(r"^\| `(\{.*\})` \|", MANUAL, re.MULTILINE)
    assert len(changes) == 9
    for change in changes:
        change = change.replace("ID", job).replace("ADDRESS", address)
        change = change.replace('"undo": false', '"undo": true')
        token = None if re.match('{"(Share|Remove)', change) else operator
        assert ada.get("/v1/changes", "--data", change, token=token) is None
    assert ada.get("/v1/users")["users"]["ada"]["shared_with"] == {"bob": "Read"}
    assert ada.ask(f"/v1/jobs/{job}/result.npz")[0] == 400


def test_nothing_of_a_job_reaches_another_user(ada, cluster, tmp_path):
    assert ebbtide("grant", "eve", cluster=cluster, out=tmp_path / "eve.json").returncode == 0
    eve = json.loads((tmp_path / "eve.json").read_text())["token"]
    job = ada.get("/v1/submit", *form(series="private"))["job"]
    ask("wait", job, cluster=ada.file)
    for part in ("history", "maps", "result.npz"):
        assert ada.ask(f"/v1/jobs/{job}/{part}", token=eve)[0] == 400
    lists = ["listing", "series", "series/jobs?owner=ada&name=private", "listing?find=priv"]
    assert all(job in str(seen := ada.get(f"/v1/{p}")) or "private" in str(seen) for p in lists)
    assert job not in str([ada.get(f"/v1/{path}", token=eve) for path in lists])

    # Not even once she has asked for the very same job.
    assert ada.get("/v1/submit", *form(), token=eve)["job"] == job
    seen = [ada.get(f"/v1/{path}", token=eve) for path in [*lists, f"jobs/{job}/history"]]
    assert [seen[0]["matching"], seen[1]["matching"], seen[2], seen[3]["matching"]] == [1, 0, [], 0]
    assert not re.search("'ada'|private", str(seen))


@pytest.mark.parametrize(
    ("path", "words", "status", "message"),
    [
        ("/v1/submit", form(inputs=None), 400, "needs the files"),
        ("/v1/submit", form(program="@heat.py"), 400, "`program`: it is not a program"),
        ("/v1/submit", form(inputs="@heat.py"), 400, "cannot read `inputs`"),
        ("/v1/submit", form(inputs="@gradient.npz"), 400, "is missing"),
        ("/v1/submit", form(memory="lots"), 400, "not a size"),
        ("/v1/submit", form(out="/tmp/x"), 400, "unexpected argument '--out'"),
        ("/v1/submit", form(help=""), 400, "unexpected argument '--help'"),
        ("/v1/submit", form(series="@plate.npz"), 422, "past the limit"),
        ("/v1/submit", [*form(), "-H", f"Content-Length: {2**31 + 1}"], 422, "past the limit"),
        ("/v1/submit", ["--data", "{}"], 400, "multipart/form-data"),
        ("/v1/jobs/nonsense", [], 400, "not a job's id"),
        ("/v1/jobs/ID/maps?name=start", [], 400, "no gradient for `start`"),
        ("/v1/jobs/ID/maps?layer=1", [], 400, "1 layers"),
        ("/v1/listing?state=odd", [], 400, "unknown variant"),
        ("/v2/jobs", [], 404, "Not Found"),
        ("/v1/machines", ["-X", "DELETE"], 405, "Method Not Allowed"),
    ],
)
def test_a_wrong_request_is_told_why(ada, path, words, status, message):
    found, answer = ada.ask(path.replace("ID", ada.job), *words)
    assert (found, message in answer["message"]) == (status, True), answer


def test_a_form_is_refused_if_a_shaping_input_has_changed(ada):
    inputs = coastal()
    np.savez(ada.folder / "coast.npz", **inputs)
    shell("ebbtide trace coastal coast.npz --ranks 2 --out coast.program", ada.folder)
    np.savez(ada.folder / "coast.npz", **inputs | {"steps": inputs["steps"] + 10})
    status, answer = ada.ask("/v1/submit", *form(program="@coast.program", inputs="@coast.npz"))
    assert (status, "shaped this program" in answer["message"]) == (400, True), answer


def test_a_posted_job_fails_if_a_shaping_input_has_changed(ada):
    inputs = coastal()
    np.savez(ada.folder / "coast.npz", **inputs)
    shell("ebbtide trace coastal coast.npz --ranks 2 --out coast.program", ada.folder)
    program = (ada.folder / "coast.program").read_bytes()
    client = runpy.run_path(str(DOCS.parent / "bench/https.py"))["Session"](ada.file)
    assert client.gradient(program, 2, inputs)
    with pytest.raises(RuntimeError, match="`mask` shaped this program"):
        client.gradient(program, 2, inputs | {"mask": np.ones_like(inputs["mask"])})


@pytest.mark.parametrize("path", ["jobs", "jobs?follow=true"])
def test_a_job_that_pools_its_budgets_is_one_job_however_it_is_sent(ada, path):
    def model(comm, inputs):
        x = inputs["x"][(comm.rank << 19) // comm.size : (comm.rank + 1 << 19) // comm.size]
        eb.add_misfit(eb.time_loop(lambda x, n: np.sin(inputs["k"] * x), x[::-1], 4))

    inputs = {"x": np.ones(8 << 16), "k": 0.5}
    files = (ada.folder / "wide.program", ada.folder / "wide.npz")
    eb.trace(model, inputs, ranks=8).save(files[0])
    np.savez(files[1], **inputs)
    session = runpy.run_path(str(DOCS.parent / "bench/https.py"))["Session"](ada.file)
    post, tight = session.post, {"rank_bytes": 16 << 20, "goal": {"Gradient": {"wrt": ["k"]}}}

    def post_tight(to, value):
        if to != "jobs":
            return post(to, value)
        return post(path, value | {"options": value["options"] | tight, "fresh": None})

    session.post = post_tight
    job = session.gradient(files[0].read_bytes(), 8, inputs)
    fields = {"program": "@wide.program", "inputs": "@wide.npz", "wrt": "k", "memory": "16MiB"}
    assert ada.get("/v1/submit", *form(**fields))["job"] == job
    assert ask("submit", *files, wrt="k", memory="16MiB", cluster=ada.file)["job"] == job
    fetched = ask("result", job, out=ada.folder / "wide-result.npz", cluster=ada.file)
    assert fetched["rank_check"] == "compared with a run on 1 rank"


def test_a_job_for_more_machines_than_there_are_is_refused_when_it_is_submitted(ada):
    status, answer = ada.ask("/v1/submit", *form(machines=4, fresh=""))
    assert (status, "machines" in answer["message"]) == (422, True), answer


def refused_by_its_plan(ada):
    """An idle cluster does not plan a followed job before it has an id."""
    client = runpy.run_path(str(DOCS.parent / "bench/https.py"))
    session, jobs = client["Session"](ada.file), []
    post = session.post

    def post_followed(path, value):
        if path != "jobs":
            return post(path, value)
        options = value["options"] | {"rank_bytes": 1024, "goal": {"Gradient": {"wrt": ["kappa"]}}}
        jobs.append(post("jobs?follow=true", value | {"options": options}))
        return jobs[0]

    session.post = post_followed
    plate = dict(np.load(ada.folder / "plate.npz"))
    with pytest.raises(RuntimeError, match="the job failed"):
        session.gradient((ada.folder / "heat.program").read_bytes(), 4, plate)
    return jobs[0]["job"]


def test_a_refused_job_gives_its_refusal_for_a_result(ada):
    job = refused_by_its_plan(ada)
    refusal = ebbtide("wait", job, cluster=ada.file).stderr
    status, answer = ada.ask(f"/v1/jobs/{job}/result.npz")
    assert "budget" in answer["message"]
    assert (status, f"refused: {answer['message']}" in refusal) == (422, True), answer


def test_a_form_is_blamed_for_its_bytes_and_not_for_the_disk(tmp_path):
    garbage = tmp_path / "garbage"
    garbage.write_bytes(bytes(100))
    assert "Rejected" in ebbtide("convert", "job", garbage, garbage).stdout
    # Reading this file's start fails as a dead disk does.
    assert "Unavailable" in ebbtide("convert", "job", "/proc/self/mem", garbage).stdout


def test_a_form_gives_an_older_loop_its_word(ada):
    np.savez(ada.folder / "k.npz", k=4.0)
    program = DOCS.parent / "tests/released/0.4.0/loop.program"
    fields = {"program": f"@{program}", "inputs": "@k.npz", "wrt": "k"}
    refused = ebbtide("wait", ada.get("/v1/submit", *form(**fields))["job"], cluster=ada.file)
    assert refused.returncode and "--slopes turns" in refused.stderr
    job = ada.get("/v1/submit", *form(**fields, slopes="turns"))["job"]
    ask("wait", job, cluster=ada.file)
    assert ada.get(f"/v1/jobs/{job}")["misfit"] == pytest.approx(1 / 2)
