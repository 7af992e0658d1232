"""A node harms no files that are not its own, and trusts none that another user has left."""

import os
from pathlib import Path

import pytest
from harness import ask, ebbtide

NOBODY = 65534


@pytest.fixture(autouse=True)
def in_a_new_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


def refusal(*words, **options):
    done = ebbtide(*words, **options)
    assert done.returncode != 0
    return done.stderr


@pytest.mark.parametrize("name", ["store/2024-10/tides.csv", "kernels/sums.cu", "enrolment"])
def test_a_folder_with_a_users_files_under_a_nodes_names_is_left_alone(name):
    file = Path("project", name)
    file.parent.mkdir(parents=True)
    file.write_text("time,height\n")
    assert ebbtide("init", "cluster.json", controllers="127.0.0.1:1").returncode == 0
    node = {"dir": "project", "address": "127.0.0.1:0"}
    assert "not a node's folder" in refusal("status", dir="project")
    assert "not a node's folder" in refusal("node", **node)
    assert "not a node's folder" in refusal("node", cluster="cluster.json", **node)
    assert contents("project") == {file: b"time,height\n"}


@pytest.mark.parametrize("controllers", ["127.0.0.1:1", "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3"])
def test_dir_typed_for_cluster_leaves_the_credentials_alone(controllers):
    Path("lab").mkdir()
    assert ebbtide("init", "lab/cluster.json", controllers=controllers).returncode == 0
    before = contents("lab")
    assert "use --cluster" in refusal("status", dir="lab")
    assert contents("lab") == before


def test_a_laboratorys_folder_with_other_files_in_it_is_used():
    Path("lab").mkdir()
    Path("lab/notes.txt").write_text("ours")
    Path("lab").chmod(0o2777)
    if os.geteuid() == 0:
        os.chown("lab", NOBODY, NOBODY)
    for _ in range(2):
        assert ask("status", dir="lab")["jobs"] == []


@pytest.mark.parametrize("name", ["cluster.json", "store", "kernels"])
def test_what_others_have_made_or_may_change_is_not_trusted(name):
    ask("status", dir="jobs")
    entry = Path("jobs", name)
    mode = entry.stat().st_mode
    entry.chmod(mode | 0o066)
    assert "can be changed by every user" in refusal("status", dir="jobs")
    entry.chmod(mode)
    if os.geteuid() == 0:
        os.chown(entry, NOBODY, NOBODY)
        assert "belongs to another user" in refusal("status", dir="jobs")


def test_a_folder_with_a_cluster_of_its_own_joins_no_other():
    ask("status", dir="once")
    assert ebbtide("init", "cluster.json", controllers="127.0.0.1:1").returncode == 0
    said = refusal("node", dir="once", cluster="cluster.json", address="127.0.0.1:0")
    assert "holds a cluster of its own" in said
    assert ask("status", dir="once")["jobs"] == []
