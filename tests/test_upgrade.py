"""What users stored with each release opens whole. See `released/record.py` for what that is."""

import fcntl
import json
import tarfile
import tempfile
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from harness import ask, ebbtide, eventually, start

import ebbtide as eb
from ebbtide.calibration.logbook import Logbook

RELEASES = sorted(path.parent for path in Path(__file__).parent.glob("released/*/facts.json"))
BACKUPS = [release for release in RELEASES if (release / "backup.json").exists()]


@pytest.fixture(params=RELEASES, ids=lambda release: release.name)
def facts(request, tmp_path, monkeypatch):
    """Unpacks what a release stored into the working folder, and gives what it said of it."""
    with tarfile.open(request.param / "stored.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    return json.loads((request.param / "facts.json").read_text())


@contextmanager
def running(addresses):
    """The addresses are in the logs, so tests on one machine take turns at them."""
    with open(Path(tempfile.gettempdir()) / "ebbtide-released.lock", "a") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        nodes = [
            start("node", cluster="cluster.json", dir=f"node{index}", address=address, threads=1)
            for index, address in enumerate(addresses)
        ]
        try:
            yield
        finally:
            for node in nodes:
                node.kill()
                print(node.communicate()[1])


def test_a_cluster_keeps_its_results_accounts_and_queue(facts):
    facts, admin, ada = facts["cluster"], {"cluster": "cluster.json"}, {"cluster": "ada.json"}
    with running(facts["addresses"]):
        eventually(lambda: ebbtide("machines", **admin).returncode == 0, "a leader")
        for saved in facts["saved"]:
            # Bob reads them because Ada has shared them.
            found = ask("result", saved["job"], out="out.npz", cluster="bob.json")
            assert found["checksum"] == saved["checksum"]
        assert ask("verify", facts["profiled"], **ada)["copies"] >= 2
        assert ebbtide("result", facts["removed"], out="out.npz", **ada).returncode != 0
        assert "x is too large" in ebbtide("wait", facts["failed"], **ada).stderr
        for user in ("eve", "mallory"):
            refused = ebbtide("status", cluster=f"{user}.json")
            assert refused.returncode != 0
            assert "revoked" in refused.stderr

        model = f"{RELEASES[0].with_name('models.py')}:ring"
        for name, inputs in [("running", "long.npz"), ("queued", "queued.npz")]:
            ask("wait", facts[name]["job"], **ada)
            ask("result", facts[name]["job"], out="found.npz", **ada)
            ask("gradient", model, inputs, ranks=3, dir="apart", out="expected.npz")
            assert_close("found.npz", "expected.npz")

        users = ask("users", **admin)["users"]
        terms = users["ada"]["terms"]
        assert (terms["weight"], terms["jobs"], terms["storage_bytes"]) == (3, 7, 2**30)
        assert users["ada"]["results"] == len(facts["saved"]) + 3
        assert users["bob"]["terms"]["weight"] == 2
    assert not list(Path().glob("node*/*.damaged"))


def assert_close(found, expected):
    """The numerics may have changed since. The Rust tests pin the bits."""
    with np.load(found) as found, np.load(expected) as expected:
        for name in ("misfit", "gradient_x", "total"):
            np.testing.assert_allclose(found[name], expected[name], rtol=1e-9)


def test_an_embedded_cluster_keeps_its_result_and_a_saved_program_runs(facts):
    saved = facts["embedded"]["saved"]
    found = ask("result", saved["job"], out="found.npz", dir="embedded")
    assert found["checksum"] == saved["checksum"]
    again = ask("gradient", "ring.ebb", "short.npz", out="again.npz", dir="embedded", fresh=True)
    assert (again["reused"], again["steps"]) == (False, 8)
    assert_close("found.npz", "again.npz")


def test_a_logbook_is_read_and_its_calibration_fits_no_worse(facts):
    before = facts["embedded"]["calibration"]
    shelf, name = Path("embedded/calibrations"), Path(before["logbook"]).name
    book = Logbook(shelf, name.removeprefix("calibration-"), fresh=False)
    entries = [book.find(path.stem) for path in book.folder.glob("*.npz")]
    assert {step["misfit"] for step in before["history"]} <= {entry.misfit for entry in entries}

    # With an empty store, so that only the logbook can know the gradients.
    options = {"dir": "apart", "logbook": shelf, "iterations": 3, "out": "out.npz"}
    after = ask("calibrate", "ring.ebb", "short.npz", **options)
    assert after["history"][0]["misfit"] == pytest.approx(before["history"][0]["misfit"], rel=1e-6)
    assert after["misfit"] <= before["misfit"] * (1 + 1e-6)
    assert len(list(book.folder.glob("*.npz"))) == len(entries)
    with np.load("short.npz") as inputs, np.load("out.npz") as best:
        np.savez("best.npz", **{**inputs, "x": best["x"]})
    plain = ask("forward", "ring.ebb", "best.npz", dir="apart", out="plain.npz")
    assert plain["misfit"] == after["misfit"]


def test_what_was_undecided_opens_and_is_decided_when_it_runs_again(tmp_path, monkeypatch):
    with tarfile.open(Path(__file__).parent / "released/0.2.0/comparison.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    facts, options = json.loads(Path("facts.json").read_text()), {"dir": "embedded", "out": "o.npz"}
    for saved in facts.values():
        done = ebbtide("result", saved["job"], json=True, **options)
        assert saved.items() <= json.loads(done.stdout).items()
        assert ("warning" in done.stderr) == saved["rank_check"].startswith("undecided")

    options |= {"wrt": "x", "interpret": True}
    again = ask("gradient", "peak.ebb", "untied.npz", **options)
    assert all(again[key] == facts["untied"][key] for key in ("checksum", "rank_check"))
    assert "there is no room" in ask("gradient", "peak.ebb", "full.npz", **options)["rank_check"]
    refused = ebbtide("gradient", "peak.ebb", "tied.npz", **options)
    assert refused.returncode == 1 and "rank_tolerance" in refused.stderr
    eb.trace("peak.ebb", "tied.npz", compare=False).save("alone.ebb")
    assert (
        ask("gradient", "alone.ebb", "tied.npz", **options)["checksum"] == facts["tied"]["checksum"]
    )


@pytest.fixture(params=BACKUPS, ids=lambda release: release.name)
def backed_up(request, tmp_path, monkeypatch):
    with tarfile.open(request.param / "backup.tar.gz") as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)
    return json.loads((request.param / "backup.json").read_text())


@pytest.mark.parametrize("folder", ["original", "restored", None])
def test_a_backup_and_the_clusters_on_both_sides_of_it_keep_results_and_rights(backed_up, folder):
    admin, saved = {"cluster": "cluster.json"}, backed_up["saved"]
    if folder:
        Path(folder, "node0").rename("node0")
    with running(backed_up["addresses"]):
        eventually(lambda: ebbtide("machines", **admin).returncode == 0, "a leader")
        if not folder:
            ask("restore", "backup", **admin)
        found = ask("result", saved["job"], out="out.npz", cluster="bob.json")
        assert saved.items() <= found.items()
        assert ebbtide("result", saved["job"], out="out.npz", cluster="cleo.json").returncode != 0
        assert "revoked" in ebbtide("status", cluster="eve.json").stderr
        terms = ask("users", **admin)["users"]["ada"]["terms"]
        assert (terms["weight"], terms["jobs"]) == (3, 70)

        ask("result", backed_up["calibrated"], out="out.npz", cluster="ada.json")
        with np.load("out.npz") as found, np.load("calibrated.npz") as expected:
            np.testing.assert_array_equal(found["x"], expected["x"])
        before = ask("restore", "backup", check=True)["results"]
        assert ask("backup", "backup", **admin)["results"] >= before > 2


def test_a_detached_calibration_goes_on(backed_up):
    Path("original/node0").rename("node0")
    with running(backed_up["addresses"]):
        eventually(lambda: ebbtide("machines", cluster="cluster.json").returncode == 0, "a leader")
        ask("wait", backed_up["searching"], cluster="ada.json")
        ask("result", backed_up["searching"], out="out.npz", cluster="ada.json")
    with np.load("out.npz") as found:
        np.testing.assert_allclose(found["x"], 1, rtol=1e-6)


def test_pip_would_replace_every_release():
    def number(name):
        return tuple(map(int, name.partition("+")[0].split(".")))

    assert RELEASES and all(number(eb.__version__) > number(release.name) for release in RELEASES)


def test_an_older_loop_is_given_its_word_when_it_is_run(tmp_path):
    """The misfit is half the square of `sqrt(k) - 3`."""
    program, inputs = Path(__file__).parent / "released/0.4.0/loop.program", tmp_path / "k.npz"
    np.savez(inputs, k=4.0)
    given = {"wrt": "k", "dir": tmp_path / "cluster", "interpret": True}
    for command in "gradient", "calibrate":
        refused = ebbtide(command, program, inputs, out=tmp_path / "slope.npz", **given)
        assert refused.returncode and "--slopes turns" in refused.stderr, refused.stderr
    ask("gradient", program, inputs, slopes="turns", out=tmp_path / "slope.npz", **given)
    assert np.load(tmp_path / "slope.npz")["gradient_k"] == pytest.approx(-1 / 4)

    assert eb.forward(program, inputs, **given).misfit == pytest.approx(1 / 2)
    for method in "l-bfgs-b", "gauss-newton":
        with pytest.raises(eb.InputError, match='slopes="turns"'):
            eb.calibrate(program, inputs, method=method, **given)
        best = eb.calibrate(program, inputs, method=method, slopes="turns", **given)
        assert best.fields["k"] == pytest.approx(9, rel=1e-4)
    lin = eb.linearize(program, inputs, slopes="turns", **given)
    assert lin.jvp({"k": 1})["misfit"] == pytest.approx(-1 / 4)
    assert lin.hvp({"k": 1})["k"] == pytest.approx(3 / 32)
