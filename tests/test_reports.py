"""For each kind of job, the command, HTTP and the web page tell what its saved result holds."""

import io
import json
import re

import numpy as np
import pytest
import xarray as xr
from browser import Browser, link
from callers import Caller, name_of, squares
from harness import ask, ebbtide, eventually
from test_ends import drain_all, get, hilly

import ebbtide as eb

MODEL = """
import ebbtide as eb

def model(comm, inputs):
    def step(u, n):
        eb.record("u", u)
        eb.add_residuals(u)
        return u * inputs["k"]

    eb.time_loop(step, eb.ones(2), 3)
"""
K, CHANGE = np.array([2.0, 3.0]), {"k": [-1.0, -2.0]}
MISFIT = 56  # Half the sum of 1 + K**2 + K**4.
#: Each kind's vector, and what its file holds beside any `u`.
KINDS = {
    "forward": (None, {"misfit": MISFIT}),
    "gradient": (None, {"misfit": MISFIT, "gradient_k": [18, 57]}),
    "jvp": (CHANGE, {"misfit": -132}),
    "vjp": ({"u": -np.ones((3, 2))}, {"gradient_k": [-5, -7]}),
    "gauss-newton": (CHANGE, {"gradient_k": [-17, -74]}),
    "hvp": (CHANGE, {"gradient_k": [-25, -110]}),
}
HEADINGS = {
    "forward": "GradientA forward run has none.",
    "gradient": "Gradient",
    "jvp": "Tangents",
    "vjp": "Vector-Jacobian product",
    "gauss-newton": "Gauss-Newton product",
    "hvp": "Hessian product",
}


@pytest.fixture(scope="module")
def browser(tmp_path_factory):
    browser = Browser(tmp_path_factory.mktemp("profile"))
    yield browser
    browser.driver.quit()


@pytest.fixture
def held(cluster):
    operator = Caller(cluster / "cluster.json")
    yield lambda is_held: drain_all(operator, undo=not is_held)
    drain_all(operator, undo=True)


@pytest.fixture
def user(cluster, tmp_path):
    user = Caller.granted(tmp_path.name, cluster, tmp_path / "user.json")
    user.name = tmp_path.name
    return user


@pytest.fixture
def show(browser, user):
    """Opens a view, and gives its figures."""

    def show(view):
        browser.open(f"{url}#/{view}")
        browser.find("dt, th")
        script = "return [...document.querySelectorAll('dt')].map(x => [x, x.nextSibling])"
        return dict(browser.run(script + ".map(pair => pair.map(x => x.firstChild.textContent))"))

    with link(cluster=user.file) as url:
        yield show


def download(user, job):
    return np.load(io.BytesIO(get(user, f"jobs/{job}/result.npz")))


def numbers(file):
    return {name: file[name].tolist() for name in file if name not in ("u", "provenance")}


def words(kind, folder, vector):
    (folder / "growth.py").write_text(MODEL)
    np.savez(folder / "inputs.npz", k=K)
    np.savez(folder / "vector.npz", **vector or {})
    job = f"{folder}/growth.py:model", folder / "inputs.npz", "--ranks=1", "--wrt=k", "--interpret"
    return kind, *job, *([f"--vector={folder}/vector.npz"] if vector else [])


@pytest.mark.parametrize("kind", KINDS)
def test_a_job_is_reported_as_what_it_is(kind, user, show, browser, tmp_path):
    vector, wanted = KINDS[kind]
    misfit, out = None if vector else MISFIT, tmp_path / "out.npz"
    command = words(kind, tmp_path, vector)
    options = {"cluster": user.file, "series": "study", "out": out}
    printed = ebbtide(*command, **options).stdout
    assert re.findall(r"^misfit +(.*)", printed, re.M) == ([] if vector else ["56.0"])
    assert ("\ngradient " in printed) == (kind == "gradient")
    assert ("tangent     of the misfit -132.0" in printed) == (kind == "jvp")
    job = (report := ask(*command, **options))["job"]
    assert numbers(np.load(out)) == numbers(download(user, job)) == wanted
    for told in report, ask("status", job, cluster=user.file), get(user, f"jobs/{job}"):
        assert (told["misfit"], told["kind"]) == (misfit, kind)
    assert {status["misfit"] for status in get(user, "jobs")} == {misfit}
    np.testing.assert_equal(eb.Job(job, cluster=user.file).result().misfit, misfit or np.nan)
    (series,) = get(user, "series")["series"]
    assert (series["least_misfit"], series["gradients"]) == (misfit, kind == "gradient")

    assert show(f"jobs/{job}").get("Misfit") == (misfit and "56")
    browser.sees(HEADINGS[kind], "main > section")
    if drawn := wanted.get("gradient_k"):
        browser.sees(f"From {min(drawn)} to {max(drawn)}.".replace("-", "\N{MINUS SIGN}"))
    shown = show(f"calibrations?owner={user.name}&name=study")
    assert (shown.get("Least misfit"), browser.complaints()) == (misfit and "56", [])


@pytest.mark.parametrize("suffix", ["npz", "nc"])
def test_a_products_file_has_no_false_misfit_and_can_be_replaced(user, tmp_path, suffix):
    out = tmp_path / f"out.{suffix}"
    for kind, more, name in ("jvp", {"outputs": "u"}, "u"), ("hvp", {}, "gradient_k"):
        ask(*words(kind, tmp_path, CHANGE), cluster=user.file, out=out, **more)
        saved = np.load(out) if suffix == "npz" else xr.load_dataset(out)
        assert {*saved} - {"provenance"} == {name} and not getattr(saved[name], "attrs", None)


def test_it_replaces_a_released_products_file_which_has_a_misfit(user, tmp_path):
    out = tmp_path / "out.nc"
    xr.Dataset({"misfit": 1.0, "gradient_k": 2.0}, attrs={"program_checksum": ""}).to_netcdf(out)
    ask(*words("hvp", tmp_path, CHANGE), cluster=user.file, out=out)
    assert [*xr.load_dataset(out)] == ["gradient_k"]


def pulled(comm, inputs):
    eb.add_residuals(np.array([1, 3, 9]) * (inputs["k"] ** 2 - inputs["seen"]))


@pytest.mark.parametrize("method", ["l-bfgs-b", "gauss-newton"])
@pytest.mark.parametrize("is_detached", [False, True])
def test_a_calibrations_figures_are_its_results(user, show, browser, tmp_path, method, is_detached):
    """Each job has one event's misfit, and the prior makes the sum rise."""
    events = [{"k": np.ones(3), "seen": seen} for seen in (1.1, 1.3)]
    options = {"wrt": "k", "prior_mean": 3, "prior_sigma": 0.1, "method": method}
    options |= {"interpret": True, "cluster": user.file, "progress": False, "fresh": True}
    if is_detached:
        best = eb.submit_calibration(pulled, events, **options).result(progress=False)
    else:
        best = eb.calibrate(pulled, events, logbook=tmp_path, **options)
    misfits, gradients = best.history.misfit.values, best.stats.gradients
    assert misfits.min() < misfits[-1] and gradients > best.history.gradients[-1]
    (series,) = get(user, "series")["series"]
    assert [series["first_misfit"], series["least_misfit"]] == [misfits[0], misfits.min()]
    assert (series["gradients"], series["finished"]) == (gradients, True)
    jobs = get(user, f"series/jobs?owner={user.name}&name={series['name']}")
    spans = [job["ended"] - job["submitted"] for job in jobs]
    assert max(spans) < series["jobs_s"] < sum(spans) + 1e-3

    shown = show(f"calibrations?owner={user.name}&name={series['name']}")
    labels = "Gradients", "First misfit", "Misfit", "Cost"
    wanted = pytest.approx([gradients, misfits[0], best.misfit, best.cost], rel=1e-5)
    assert [float(shown[label].split()[0]) for label in labels] == wanted
    curves = [float(title.split(": ")[1]) for title in browser.texts("circle")]
    assert curves == pytest.approx([*misfits, *best.history.cost.values], rel=1e-6)
    assert best.converged and browser.texts(".title .tag") == ["converged"]
    browser.sees(best.reason, ".reason")
    assert ("gauss-newton" in {job["kind"] for job in jobs}) == (method == "gauss-newton")
    show("calibrations")
    assert [float(cell) for cell in browser.texts("td")[3:7]] == wanted


def test_an_attached_search_that_fails_between_its_jobs_says_why(user, show, browser, tmp_path):
    options = {"wrt": "x", "method": "gauss-newton", "series": "no residuals", "interpret": True}
    with pytest.raises(eb.Error) as failure:
        eb.calibrate(hilly, {"x": np.full(9, 0.3)}, cluster=user.file, logbook=tmp_path, **options)
    show(f"calibrations?owner={user.name}&name=no residuals")
    assert browser.texts(".title .tag") == ["failed"]
    browser.sees(str(failure.value)[:60], ".failure")


def test_searches_that_share_a_series_keep_their_own_courses(user, show, browser, tmp_path):
    inputs = {"x": np.full(1000, 0.321)}
    options = {"wrt": "x", "series": "one", "interpret": True, "cluster": user.file}

    def submit(**more):
        return eb.submit_calibration(hilly, inputs, **options | more)

    def curve():
        return [x["misfit"] for x in get(user, f"series/iterates?owner={user.name}&name=one")]

    def reached():
        return (get(user, f"jobs/{long.id}")["search"]["reached"] or {}).get("iteration", 0)

    long = submit(iterations=10**6, tolerance=0)
    eventually(lambda: reached() >= 4, "some iterations")
    assert 4 <= int(show(f"jobs/{long.id}")["Iteration"]) <= reached()
    show("jobs")
    browser.sees("Iteration ", "td")
    long.cancel()
    before = curve()
    other = submit(iterations=2, scale=1e-3).result(progress=False)
    assert curve() == [*other.history.misfit.values] != before[:3]
    submit(iterations=10**6, tolerance=0)
    eventually(lambda: curve()[: len(before)] == before, "its own course")
    long.cancel()
    submit(iterations=3).wait(progress=False)
    assert curve() == before[:4] and get(user, "series")["series"][0]["finished"]

    def intrude(best):
        if best.iterations == 2:
            submit(iterations=2, scale=1e-4).wait(progress=False)

    eb.calibrate(hilly, inputs, iterations=4, callback=intrude, logbook=tmp_path, **options)
    assert curve() == before[:5]


@pytest.mark.parametrize("wrt", [["k", "a"], ["misfit", "iteration"], ["history_cost", "b"]])
def test_a_calibrations_download_is_the_commands_file(user, show, tmp_path, wrt):
    def bowl(comm, inputs):
        eb.add_misfit((inputs[wrt[0]] - 0.5 * inputs[wrt[1]]) ** 4)

    inputs = {wrt[0]: np.array([1.0, 2, 3]), wrt[1]: 7.0}
    options = {"mask": {wrt[0]: np.array([1, 0, 1])}, "prior_sigma": 1, "iterations": 2}
    job = eb.submit_calibration(bowl, inputs, wrt=wrt, interpret=True, cluster=user.file, **options)
    job.wait(progress=False)
    misfit = ask("result", job.id, out=tmp_path / "out.npz", cluster=user.file)["misfit"]
    saved, got = dict(np.load(tmp_path / "out.npz")), dict(download(user, job.id))
    assert sorted(got) == sorted(saved)
    assert json.loads(got.pop("provenance").item()) == json.loads(saved.pop("provenance").item())
    for name, array in saved.items():
        np.testing.assert_array_equal(got[name], array, strict=True)
    assert get(user, f"jobs/{job.id}")["misfit"] == misfit
    assert float(show(f"jobs/{job.id}")["Misfit"]) == pytest.approx(misfit)


def test_the_page_says_that_a_result_is_in_the_models_layout(user, show, browser):
    x = xr.DataArray([[2.0, 2], [1, 1]], {"lat": [51.0, 50], "lon": [0.0, 1]})
    job = eb.submit(squares, {"x": x}, wrt="x", cluster=user.file, interpret=True)
    show(f"jobs/{job.id}")
    browser.sees("in the model's layout", "main > section")
    browser.sees("in the model's layout", "a[download]")
    assert browser.find("a[download]").get_attribute("href").endswith("?model_layout=true")


def test_a_guests_cancelled_duplicate_is_not_the_end_of_a_series(user, cluster, held, tmp_path):
    guest, x = Caller.granted("guest", cluster, tmp_path / "guest.json"), np.arange(7.0)
    assert user.ask("POST", "/v1/changes", {"Share": {"with": "guest", "access": "Read"}})[0] == 200
    specs = user.specify(x) | {"series": "spring"}, guest.specify(x)
    held(True)
    (job,) = {user.submit(specs[0])[1]["job"], guest.submit(specs[1])[1]["job"]}
    guest.ask("DELETE", f"/v1/jobs/{job}")
    assert get(guest, "series") == get(user, "series")
    assert get(guest, "listing")["counts"]["cancelled"] == 1


def test_the_lists_count_find_and_remember(user, cluster, show, browser, held):
    specs = [user.specify(np.arange(9.0) + n) | {"series": f"run {n}"} for n in range(2)]
    held(True)
    for spec in specs:
        user.ask("DELETE", f"/v1/jobs/{user.submit(spec)[1]['job']}")
    show("jobs")
    assert {"Failed 0", "Cancelled 2"} <= {*browser.texts("button")}
    browser.find("input").send_keys("run 1")
    browser.counts("tbody tr", 1)
    browser.find("tbody a").click()
    browser.sees("Job ", "h1")
    browser.driver.back()
    browser.sees("Cancelled 1", "button")
    show("machines")
    browser.find("input").send_keys("Leader")
    browser.counts("tbody tr", 1)
    script = "return import('./page/format.js').then(({ size }) => size(2040 << 20))"
    assert browser.run(script) == "2 GiB"
    assert ebbtide("revoke", user.name, cluster=cluster).returncode == 0
    browser.sees("revoked")
    browser.driver.refresh()
    (said,) = browser.texts("body")
    assert "revoked" in said and "{" not in said


@pytest.mark.parametrize("query", ["", "?proof="])
@pytest.mark.parametrize("size", [8, 16 << 20])
def test_an_upload_may_have_one_part(user, query, size):
    name = name_of(content := bytes([len(query)]) * size)
    path = f"/v1/uploads/{name['hash']}/parts"
    assert user.reserve(name)[1] == [name] and user.ask("POST", path)[1] == [0]
    for part, wrong in (0, b"x" * size), (1, content):
        assert user.ask("PUT", f"{path}/{part}{query}", wrong)[0] == 400
    assert user.ask("PUT", f"{path}/0{query}", content)[0] == 200
    assert user.reserve(name)[1] == user.ask("POST", path)[1] == []
