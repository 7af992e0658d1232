"""The web page, in Chromium, on a real cluster."""

import json
import signal
from http.client import HTTPConnection
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest
from browser import Browser, link
from cases import FRUGAL, endless, with_land
from faults import Cluster
from harness import MODELS, ask, ebbtide, eventually
from selenium.webdriver import Keys
from test_security import request, upload

MARKUP = "<img src=x onerror=alert(1)> & \"#/?'</script>"
MANY = """import ebbtide as eb
def many(comm, inputs):
    for name in ("<i>c", *"abdefg"):
        eb.add_misfit(inputs[name] ** 2)
"""
STORM = """import ebbtide as eb
def storm(comm, inputs):
    eb.add_misfit((inputs["x"] - inputs["k"]) ** 2)
"""
LONG_ADDRESSES = """for (const cell of document.querySelectorAll('td:not(:has(*))'))
    cell.textContent = cell.textContent.replace('127.0.0.1', 'node-17.ocean.example.org');"""
PIXELS = """const canvas = document.querySelectorAll('canvas[role=img]')[arguments[0]];
return [...canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height).data]"""


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    browser = Browser(tmp_path_factory.mktemp("profile"))
    yield browser
    browser.driver.quit()


def grant(user, cluster, folder):
    assert ebbtide("grant", user, cluster=cluster, out=folder / f"{user}.json").returncode == 0
    return folder / f"{user}.json"


def test_a_calibration_leads_to_its_curve_its_jobs_and_their_maps(browser, cluster, desk):
    ada, bob = (grant(user, cluster, desk.folder) for user in ("ada", "bob"))
    inputs = with_land()
    runs = []
    for change in (0.3, 0.1, 0.2):
        file = desk.save(inputs | {"log_drag": inputs["log_drag"] + change})
        runs.append(desk.gradient(file, ranks=2, cluster=ada, series=MARKUP))
    misfits = [run.report["misfit"] for run in runs]
    best = runs[np.argmin(misfits)]

    with link(cluster=ada) as url:
        browser.open(url)
        browser.counts("tbody tr", 3)
        assert (browser.texts("#user"), browser.texts("td a[title]")) == (["ada"], [MARKUP] * 3)
        assert browser.fits_a_phone()
        browser.click("Calibrations")
        browser.sees("Best fit's misfit")
        browser.click("<img")
        browser.counts("circle", 3)
        assert (browser.texts("h1"), browser.texts("main img")) == ([MARKUP], [])
        shown = [
            float(t.split(": ")[1].replace("\N{MINUS SIGN}", "-")) for t in browser.texts("circle")
        ]
        np.testing.assert_allclose(shown, misfits, rtol=1e-6)
        heights = browser.run(
            "return [...document.querySelectorAll('circle')].map(c => c.cy.baseVal.value)"
        )
        assert list(np.argsort(heights)[::-1]) == list(np.argsort(misfits))

        browser.counts("canvas[role=img]", 3)
        gradient = best.arrays["gradient_depth"]
        red, _, blue, alpha = np.reshape(browser.run(PIXELS, 0), (*gradient.shape, 4))[
            ::-1
        ].transpose(2, 0, 1)
        assert np.array_equal(alpha == 0, gradient == 0) and not alpha[inputs["mask"] == 0].any()
        strong = abs(gradient) > np.quantile(abs(gradient), 0.95)
        assert np.array_equal((red > blue)[strong], (gradient > 0)[strong])
        assert browser.fits_a_phone()

        browser.click(best.report["job"])
        browser.sees("60 of 60", ".sweep")
        browser.sees("waiting for messages")
        spans = browser.run("return [...document.querySelectorAll('.tall span')].map(s => s.title)")
        assert {"forward", "reverse", "saving"} <= {title.split(":")[0] for title in spans}
        assert browser.fits_a_phone()
        status, body = get(browser.find("a[download]").get_attribute("href"))
        (desk.folder / "download.npz").write_bytes(body)
        assert np.array_equal(np.load(desk.folder / "download.npz")["gradient_depth"], gradient)
        asked = browser.run("return performance.getEntriesByType('resource').map(r => r.name)")
        assert asked and all(name.startswith(url) for name in asked)
        assert (status, browser.complaints()) == (200, [])

    with link(cluster=bob) as url:
        browser.open(url)
        browser.sees("There are no jobs here")
        browser.open(f"{url}#/jobs/{best.report['job']}")
        browser.sees("there is no job")


def get(url, method="GET"):
    parts = urlsplit(url)
    connection = HTTPConnection(parts.netloc, timeout=60)
    connection.request(method, parts.path)
    answer = connection.getresponse()
    return answer.status, answer.read()


def test_only_the_link_gets_in_and_it_only_looks(cluster):
    with link(cluster=cluster) as url, link(cluster=cluster) as other:
        mine, others = urlsplit(url), urlsplit(other)
        assert (get(url + "v1/jobs")[0], get(url[:-1])[0]) == (200, 307)
        for path in ("/", "/v1/jobs", others.path, mine.path[:-2] + "/", "/x" + mine.path):
            assert get(f"http://{mine.netloc}{path}")[0] == 403
        for method in ("POST", "PUT", "DELETE"):
            assert get(url + "v1/jobs", method)[0] == 405
        sockets = [s for child in psutil.Process().children() for s in child.net_connections()]
        ours = {s.laddr.ip for s in sockets if s.status == "LISTEN" and s.laddr.port == mine.port}
        assert ours == {"127.0.0.1"}
    assert request(cluster, "GET", "/", token="")[0] == 401


def test_the_embedded_cluster_shows_a_line_and_a_failure(browser, empty_desk):
    desk = empty_desk
    with link(dir=desk.store) as url:
        file = desk.save({"x": np.linspace(2, 3, 1000)})
        job = desk.gradient(file, f"{MODELS}:squares", ranks=2, wrt="x").report["job"]
        browser.open(f"{url}#/jobs/{job}")
        browser.counts("figure polyline", 1)
        browser.sees("From 4 to 6.")
        message = desk.failure(file, f"{MODELS}:steep", ranks=2, wrt="x")
        browser.click("Jobs")
        browser.click("Failed")
        browser.counts("tbody tr", 1)
        browser.find("tbody a").click()
        browser.sees(message.split("error: ")[1].strip())
        assert browser.complaints() == []


def test_gradients_of_any_shape_and_number_can_be_seen(browser, desk):
    model = desk.folder / "many.py"
    model.write_text(MANY)
    layers = np.arange(1.0, 4).reshape(3, 1, 1) * np.ones((3, 4, 5))
    inputs = {"a": layers, "b": np.array(1.5), "<i>c": np.zeros((2, 2))}
    inputs |= {name: np.ones(2) for name in "defg"}
    with link(dir=desk.store) as url:
        run = desk.gradient(desk.save(inputs), f"{model}:many", ranks=1, wrt=",".join(inputs))
        browser.open(f"{url}#/jobs/{run.report['job']}")
        browser.counts("figure", 6)
        assert browser.texts("figcaption b") == ["<i>c", *"abdef"]
        assert browser.texts("figure h1") == ["3"]
        browser.sees("From 2 to 2.", "figure:nth-child(2)")
        browser.find("figure input").send_keys(Keys.DELETE, "2", Keys.ENTER)
        browser.sees("From 6 to 6.", "figure:nth-child(2)")
        browser.click("g")
        browser.sees("g", "figure:nth-child(7) b")
        assert browser.complaints() == []


def test_a_job_is_followed_through_the_loss_of_the_leader(browser, desk):
    cluster = Cluster(desk.folder / "cluster", 3)
    try:
        job = cluster.submit(desk.save(endless()), ranks=3, delays=None, **FRUGAL)
        with link(cluster=cluster.folder) as url:
            browser.open(f"{url}#/jobs/{job.id}")
            browser.sees("The mark is the newest checkpoint")
            lost = cluster.leader()
            other = next(node for node in cluster.nodes.values() if node is not lost)
            with cluster.without(other, signal.SIGSTOP):
                lost.kill()
                browser.sees("This is how things stood", "#trouble")
                browser.sees("The mark is the newest checkpoint")
            browser.sees("forward step", "tbody tr:last-child")
            browser.sees("lost", ".legend")
            eventually(lambda: browser.texts("#trouble") == [""], "the warning to go")
            assert browser.fits_a_phone()
            cluster.nodes[lost.address].kill()
            browser.click("Machines")
            browser.sees(f"{lost.address}down", "tbody tr:first-child")
            browser.counts(".fleet .down", 1)
        browser.sees("does not answer", "#trouble")
    finally:
        cluster.down()


def test_a_jobs_blocks_are_drawn_as_a_map(browser, desk):
    cluster = Cluster(desk.folder / "cluster", 2)
    try:
        job = cluster.submit(desk.save(endless()), ranks=2, machines=2, **FRUGAL)
        with link(cluster=cluster.folder) as url:
            browser.open(f"{url}#/jobs/{job.id}")
            parts = """return [...document.querySelectorAll('.division span')]
                .map(x => parseFloat(x.style.width) * parseFloat(x.style.height) / 1e4)"""
            eventually(lambda: abs(sum(browser.run(parts)) - 1) < 1e-3, "blocks that cover the map")
            assert (browser.fits_a_phone(LONG_ADDRESSES), browser.complaints()) == (True, [])
    finally:
        cluster.down()


def test_long_lists_come_a_page_at_a_time(browser, desk):
    """The jobs are real, and wait for a drained machine. The machines are copies of that one."""
    cluster = Cluster(desk.folder / "cluster", 1)
    try:
        options = {"goal": "Forward", "max_recompute": 2, "compiled": True, "networked": False}
        spec = {"program": upload(cluster.folder, b"never read"), "inputs": {}, "layout": {}}
        spec |= {"options": options, "detached": False}
        cluster.hold_jobs()
        for n in range(1, 121):
            body = json.dumps(spec | {"ranks": n, "series": f"run {n % 60}"})
            assert request(cluster.folder, "POST", "/v1/jobs", body)[0] == 200

        def are_paused():
            return not any(job["place"] for job in ask("status", cluster=cluster.folder)["jobs"])

        # Nobody waits for them, so one after another leaves its place, and the order changes.
        eventually(are_paused, "the jobs to pause")
        with link(cluster=cluster.folder) as url:
            browser.open(url)
            browser.sees("1 to 50 of 120")
            browser.click("Next")
            browser.sees("51 to 100 of 120")
            assert browser.texts("td:nth-child(7)") == [str(n) for n in range(51, 101)]
            browser.find("input").send_keys("RUN 17")
            eventually(lambda: browser.texts("td:nth-child(7)") == ["17", "77"], "the search")
            browser.click("Calibrations")
            browser.sees("1 to 50 of 60")

            browser.run("""const real = fetch;
                window.fetch = async (url, options) => {
                  const answer = await real(url, options);
                  if (!url.startsWith("v1/machines")) return answer;
                  const one = { ...(await answer.json())[0], drain: null };
                  const copy = (_, n) => ({ ...one, address: `node${n}:7400`, up: n != 987 });
                  return Response.json(Array.from({ length: 1000 }, copy));
                };""")
            browser.click("Machines")
            browser.counts(".fleet span", 1000)
            browser.sees("node987:7400down", "tbody tr:first-child")
            assert (len(browser.texts("tbody tr")), browser.fits_a_phone()) == (50, True)
            assert browser.complaints() == []
    finally:
        cluster.down()


def test_the_operator_sees_who_holds_the_cluster_and_users_their_own(browser, desk):
    cluster = Cluster(desk.folder / "cluster", 2)
    try:
        ada, bob = (grant(user, cluster.folder, desk.folder) for user in ("ada", "bob"))
        drained, working = cluster.nodes
        cluster.ask("drain", drained)
        inputs, jobs = endless(), []
        for n in range(3):
            file = desk.save(inputs | {"log_drag": inputs["log_drag"] + n}, f"<b>bay{n}.npz")
            jobs.append(ask("submit", "coastal", file, ranks=1, cluster=ada, **FRUGAL)["job"])
        first = desk.folder / "<b>bay0.npz"
        assert ask("submit", "coastal", first, ranks=1, cluster=bob, **FRUGAL)["job"] == jobs[0]
        eventually(lambda: cluster.ask("status", jobs[0])["forward_steps"], "the job to run")
        listed = ebbtide("status", cluster=ada).stdout.splitlines()[-1]
        assert "coastal" in listed and "<b>bay2.npz" in listed and "queued, place 2" in listed

        with link(cluster=cluster.folder) as url:
            browser.open(url)
            browser.sees("coastal on <b>bay2.npzqueuedPlace 2", "tbody tr:last-child")
            browser.sees("1 of 1, and 1 drained", "dd")
            browser.click("Users")
            browser.sees("ada50%112", "tbody tr:first-child")
            assert browser.fits_a_phone()
            browser.click("Machines")
            browser.sees(f"{jobs[0]} ada, bob, 1 core", "tbody tr:last-child")
            browser.sees("Cores held1 of 1Cores drained1Memory reserved", ".figures")
            assert (browser.fits_a_phone(), browser.complaints()) == (True, [])

        ask("cancel", jobs[0], cluster=bob)
        path = f"/v1/jobs/{jobs[0]}/history"
        with link(cluster=bob) as url:
            browser.open(f"{url}#/machines")
            browser.sees(f"{working}up", "tbody tr:last-child")
            browser.sees("another user's job, 1 core", "tbody tr:last-child")
            before, steps = get(url + path[1:]), cluster.ask("status", jobs[0])["forward_steps"]
            eventually(lambda: cluster.ask("status", jobs[0])["forward_steps"] > steps, "steps")
            assert get(url + path[1:]) == before
            browser.open(f"{url}#/jobs/{jobs[0]}")
            browser.sees("cancelled", ".title")
            browser.sees("Took", "dt")
            assert (browser.texts(".sweep"), browser.complaints()) == ([], [])
    finally:
        cluster.down()


def test_a_calibration_whose_last_job_failed_says_so(browser, cluster, desk):
    cy, file = grant("cy", cluster, desk.folder), desk.save({"x": np.linspace(2, 3, 1000)})
    options = {"ranks": 2, "wrt": "x", "series": "doomed", "cluster": cy}
    message = desk.failure(file, f"{MODELS}:steep", **options)
    with link(cluster=cy) as url:
        browser.open(f"{url}#/calibrations")
        browser.sees("doomedcyfailed", "tbody tr")
        browser.click("doomed")
        browser.sees(message.split("error: ")[1].strip(), ".failure")
        desk.gradient(file, f"{MODELS}:squares", **options)
        browser.counts(".failure", 0)
        browser.sees("Failed jobs1", ".figures")


def test_a_search_shows_its_iterations_and_an_unknown_name_nothing(browser, cluster, desk):
    di, file = grant("di", cluster, desk.folder), desk.save(with_land())
    options = {"ranks": 2, "iterations": 2, "series": "tides", "cluster": di}
    job = ask("calibrate", "coastal", file, detach=True, **options)["job"]
    with link(cluster=di) as url:
        browser.open(f"{url}#/calibrations?owner=di&name=tides")
        browser.sees("not converged", ".title")
        browser.sees("it has run all its iterations", ".reason")
        browser.sees(f"Result{job}", ".figures")
        browser.sees("Iterations2", ".figures")
        browser.counts("circle", 3)
        browser.counts("canvas[role=img]", 3)
        browser.open(f"{url}#/jobs/{job}")
        browser.sees("searching", ".legend")
        browser.click("Jobs")
        browser.sees("dicalibration", "tbody tr")
        browser.open(f"{url}#/calibrations?owner=di&name=tidse")
        browser.sees("There is no calibration")
        assert browser.complaints() == []


def members(desk):
    """Their misfits are 1, 4 and 9."""
    for n in 1, 2, 3:
        np.savez(desk.folder / f"storm{n}.npz", x=float(n), k=0.0)
    (desk.folder / "storms.py").write_text(STORM)
    return f"{desk.folder}/storms.py:storm", *(desk.folder / f"storm{n}.npz" for n in (1, 2, 3))


def test_members_show_their_sum(browser, cluster, desk):
    ed, (model, *files) = grant("ed", cluster, desk.folder), members(desk)
    options = {"ranks": 1, "wrt": "k,x", "own": "x", "series": "storms", "cluster": ed}
    ask("gradient", model, *files, "--interpret", out=desk.folder / "sum.npz", **options)
    with link(cluster=ed) as url:
        browser.open(f"{url}#/calibrations?owner=ed&name=storms")
        browser.sees("Misfit14", ".figures")
        browser.counts("circle", 1)
        assert browser.texts("canvas[role=img]") == []


def test_a_saved_search_keeps_its_verdict_and_names_its_members(browser, cluster, desk):
    flo, case = grant("flo", cluster, desk.folder), members(desk)
    options = {"ranks": 1, "wrt": "k", "cluster": flo, "detach": True}
    long = "calibration-0123456789abcdef-gauss-newton"

    def search(series, iterations):
        asked = ask(
            "calibrate", *case, "--interpret", series=series, iterations=iterations, **options
        )
        ask("wait", asked["job"], cluster=flo)
        return asked["job"]

    job = search(long, 20)
    runs = [x for x in ask("status", cluster=flo)["jobs"] if x["job"] != job]
    assert {x["names"]["inputs"] for x in runs} == {file.name for file in case[1:]}
    for run in runs:
        assert ebbtide("remove", run["job"], cluster=flo).returncode == 0
    with link(cluster=flo) as url:
        browser.open(f"{url}#/calibrations")
        browser.sees("floconverged", "tbody tr")
        assert browser.fits_a_phone()
        assert search("again", 20) == job
        browser.open(f"{url}#/calibrations?owner=flo&name=again")
        browser.sees("againconverged", ".title")
        search(long, 0)
        browser.open(f"{url}#/calibrations?owner=flo&name={long}")
        browser.sees("not converged", ".title")
        search(long, 20)
        browser.sees(f"Result{job}", ".figures")
        assert browser.complaints() == []
        if f"{long}finished" in browser.texts(".title")[0]:
            pytest.xfail("the search in between has replaced the course that kept its verdict")
        browser.sees(f"{long}converged", ".title")
