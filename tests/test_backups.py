"""A running cluster is backed up and restored, also under load and while it loses nodes."""

import fcntl
import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from by_hand import free_address
from callers import Caller, name_of, squares
from faults import Cluster, flip_a_bit
from harness import ask, ebbtide, eventually, finish, parsed, start

import ebbtide as eb

# Its result goes in three parts, and the last is short.
LARGE = 2_200_000


@pytest.fixture(autouse=True)
def scratch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    for folder in ("old", "new"):
        ebbtide("down", dir=folder)


def up(name, nodes=3, keys=None):
    if keys:
        Path(name).mkdir()
        shutil.copy(keys, name)
    return Cluster(Path(name).absolute(), nodes)


def reinstalled(old, nodes=3):
    old.down()
    shutil.rmtree(old.folder)
    return up("new", nodes, keys="backup/cluster.json")


def operator(cluster):
    return Caller(cluster.folder / "cluster.json")


def user(name, cluster):
    return Caller.granted(name, cluster.folder, Path(f"{name}.{cluster.folder.name}.json"))


def save(caller, number, size=4, **more):
    status = caller.run(caller.specify(np.arange(float(size)) + number) | more)
    assert status["stage"] == "Saved"
    return status["job"]


def result(caller, job):
    code, body = caller.ask("GET", f"/v1/jobs/{job}/result")
    return name_of(body)["hash"] if code == 200 else code


def files():
    return {file.name: file.stat().st_ino for file in Path("backup/results").glob("*")}


def faults(*arguments, **options):
    done = ebbtide(*arguments, json=True, **options)
    assert done.returncode == 1, done.stderr
    return json.loads(done.stdout)["faults"]


def refusal(*arguments, **options):
    done = ebbtide(*arguments, **options)
    assert (done.returncode, done.stdout) == (1, "")
    return done.stderr


def results_stored(cluster):
    return {group.name for group in cluster.copies("*-ffffffffffffffff")}


def caught(process, moment):
    """Pauses a command in the middle of its work."""
    while not moment():
        assert process.poll() is None, finish(process).stderr
    process.send_signal(signal.SIGSTOP)
    return process


def test_results_series_and_rights_come_back_as_they_were():
    old = up("old")
    ada, bob, eve, zoe = (user(name, old) for name in ("ada", "bob", "eve", "zoe"))
    jobs = [save(ada, number, series="spring") for number in range(4)]
    jobs += [save(bob, 0), save(bob, 9, LARGE), save(eve, 7)]
    ada.ask("POST", "/v1/changes", {"Conclude": {"series": "spring", "refusal": None}})
    ask("remove", jobs[1], cluster=ada.file)
    ask("share", "bob", cluster=ada.file)
    old.ask("limit", "bob", weight=3, storage="1GiB")
    old.ask("limit", jobs=17, retention="90days")
    old.ask("revoke", "eve")

    def seen(cluster):
        paths = ["users", "jobs", "listing", "series", "series/jobs?owner=ada&name=spring"]
        paths += [f"jobs/{job}{part}" for job in jobs for part in ("", "/history", "/result")]
        callers = {"ada": ada, "bob": bob, "eve": eve, "zoe": zoe, "admin": operator(cluster)}
        return {
            (n, path): c.ask("GET", f"/v1/{path}") for n, c in callers.items() for path in paths
        }

    before = seen(old)
    codes = [before[name, f"jobs/{jobs[2]}/result"][0] for name in ("ada", "bob", "eve", "zoe")]
    assert codes == [200, 200, 401, 400]
    assert old.ask("backup", "backup")["results"] == 5
    assert Path("backup").stat().st_mode & 0o077 == 0
    new = reinstalled(old)
    assert not ada.is_admitted()
    assert new.ask("restore", "backup")["copied"] == 5
    for key, answer in seen(new).items():
        assert answer == before[key], key
    assert new.ask("restore", "backup")["copied"] == 0
    new.down()
    new.up()
    assert seen(new) == before
    eventually(lambda: new.ask("verify", jobs[5])["copies"] == 3, "three copies")
    assert ada.run(ada.specify(np.arange(4.0) + 2))["reused"]
    ask("remove", older_than="0s", cluster=bob.file)
    eventually(lambda: len(results_stored(new)) == 4, "the removed result to be deleted")


def test_only_the_operator_may_back_up_or_restore():
    old = up("old", 1)
    ada, bob = user("ada", old), user("bob", old)
    job = save(bob, 0)
    assert "only the operator" in refusal("backup", "backup", cluster=ada.file)
    assert not Path("backup").exists()
    old.ask("backup", "backup")
    assert "`ebbtide init`" in refusal("restore", "backup", cluster=ada.file)
    name = name_of(bob.ask("GET", f"/v1/jobs/{job}/result")[1])
    lease = operator(old).ask("POST", f"/v1/backup/places/{job}", name)[1]["group"]["lease"]
    part = f"results/{job}/{lease}/{name['hash']}/{name['len']}/0"
    assert name_of(operator(old).ask("GET", f"/v1/backup/{part}")[1]) == name
    requests = [("GET", "ledger"), ("GET", part), ("GET", f"{part}/held"), ("PUT", part)]
    requests += [("POST", path) for path in ("page", "life", "rights", f"places/{job}", "receipts")]
    for method, path in requests:
        assert "only the operator" in ada.ask(method, f"/v1/backup/{path}")[1]["message"]


def test_a_second_backup_copies_what_is_new_and_drops_what_was_removed():
    old = up("old", 1)
    admin = operator(old)
    jobs = [save(admin, number) for number in range(3)]
    old.ask("backup", "backup")
    first = files()
    del first[result(admin, jobs[0])]
    old.ask("remove", jobs[0])
    added = result(admin, save(admin, 3))
    second = old.ask("backup", "backup")
    size = Path("backup/results", added).stat().st_size
    assert (second["results"], second["copied"], second["copied_bytes"]) == (3, 1, size)
    assert files() == first | {added: files()[added]}


def test_damage_is_noticed_costs_no_other_result_and_is_mended_by_the_next_backup():
    old = up("old", 1)
    jobs = [save(operator(old), number) for number in range(4)]
    hashes = [result(operator(old), job) for job in jobs]
    old.ask("backup", "backup")
    flipped, cut, gone, _ = (Path("backup/results", each) for each in hashes)
    flip_a_bit(flipped)
    cut.write_bytes(cut.read_bytes()[:-1])
    gone.unlink()
    new = up("new", 1)
    for where in ({"check": True}, {"cluster": "new"}):
        told = " ".join(faults("restore", "backup", **where))
        assert [job in told for job in jobs] == [True, True, True, False]
    assert [result(operator(new), job) for job in jobs] == [400, 400, 400, hashes[3]]

    assert old.ask("backup", "backup")["copied"] == 3
    flip_a_bit(Path("backup/cluster.json"))
    assert "keys" in faults("restore", "backup", check=True)[0]
    old.ask("backup", "backup")
    for copy in Path("backup").glob("catalogue*"):
        flip_a_bit(copy)
    assert "checksum" in refusal("restore", "backup", cluster="new")
    assert old.ask("backup", "backup")["copied"] == 0
    assert new.ask("restore", "backup")["copied"] == 3
    assert [result(operator(new), job) for job in jobs] == hashes


def test_interrupted_commands_are_noticed_and_go_on_where_they_were():
    old = up("old", 1)
    admin = operator(old)

    def interrupt_a_backup(numbers):
        for number in numbers:
            save(admin, number, 300_000)
        count = len(files())
        process = caught(start("backup", "backup", cluster="old"), lambda: len(files()) > count)
        process.kill()
        finish(process)

    interrupt_a_backup(range(20))
    assert "no finished backup" in refusal("restore", "backup", check=True)
    left = 20 - len(files())
    assert old.ask("backup", "backup")["copied"] == left
    interrupt_a_backup(range(20, 40))
    assert ["interrupted" in each for each in faults("restore", "backup", check=True)] == [True]
    old.ask("backup", "backup")

    new = reinstalled(old, 1)
    process = caught(
        start("restore", "backup", cluster="new"), lambda: len(results_stored(new)) > 9
    )
    process.kill()
    finish(process)
    assert 0 < new.ask("restore", "backup")["copied"] < 40
    assert {result(operator(new), job["job"]) for job in new.ask("status")["jobs"]} == set(files())
    assert len(files()) == len(results_stored(new)) == 40


def test_no_backup_overwrites_what_is_not_its_own():
    old = up("old", 1)
    save(operator(old), 0)
    assert "neither empty nor a backup" in refusal("backup", "old", cluster="old")
    old.ask("backup", "backup")
    kept = Path("backup/catalogue").read_bytes(), files()
    with open("backup/ebbtide-backup") as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        assert "is using" in refusal("backup", "backup", cluster="old")
    shutil.copytree("backup", "copy", copy_function=os.link)
    with open("copy/ebbtide-backup") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        ask("restore", "backup", check=True)
        old.ask("backup", "backup")
    kept = Path("backup/catalogue").read_bytes(), files()
    assert "another cluster" in refusal("backup", "backup", dir="embedded")
    new = reinstalled(old, 1)
    assert "restore them" in refusal("backup", "backup", cluster="new")
    assert (Path("backup/catalogue").read_bytes(), files()) == kept
    new.ask("restore", "backup")
    assert new.ask("backup", "backup")["copied"] == 0
    assert ask("restore", "backup", dir="embedded")["copied"] == 1


def test_a_restore_undoes_no_later_decision_and_takes_nothing_away():
    old = up("old", 1)
    ada, bob = user("ada", old), user("bob", old)
    first, second, third = (save(ada, number) for number in range(3))
    ask("share", "bob", cluster=ada.file)
    old.ask("limit", "ada", weight=2)
    old.ask("revoke", "eve")
    old.ask("backup", "backup")
    ask("share", "bob", undo=True, cluster=ada.file)
    ask("remove", older_than="0s", cluster=ada.file)
    old.ask("limit", "ada", weight=5)
    later, again = save(ada, 3), result(bob, save(bob, 1))
    assert old.ask("restore", "backup")["copied"] == 2
    assert result(ada, first) in files() and result(bob, first) == 400
    assert result(ada, second) == result(bob, second) == again
    assert ada.ask("GET", f"/v1/jobs/{later}")[1]["stage"] == "Saved"
    usage = old.ask("users")["users"]["ada"]
    assert (usage["terms"]["weight"], usage["results"]) == (5, 4)

    # Another cluster's own users keep their files, and one who waits for a job gets its result.
    new = up("new", 1)
    eve = user("eve", new)
    new.hold_jobs()
    assert eve.submit(eve.specify(np.arange(4.0) + 2))[1]["stage"] == "Queued"
    new.ask("restore", "backup")
    assert (result(eve, first), result(eve, third)) == (400, result(ada, third))


def test_what_the_cluster_has_lost_stays_in_the_backup_and_comes_back():
    old = up("old", 1)
    admin = operator(old)
    old.ask("limit", listed=4)
    jobs = [save(admin, number) for number in range(12)]
    hashes = [result(admin, job) for job in jobs]
    eventually(lambda: len(old.ask("status")["jobs"]) <= 4, "receipts to be filed")
    assert old.ask("backup", "backup")["results"] == 12
    old.ask("limit", listed=100)
    unlucky = save(admin, 12)
    for group in old.copies("*-*"):
        shutil.rmtree(group, ignore_errors=True)
    told = faults("backup", "backup", cluster="old")
    assert f"the cluster has lost the result of job {unlucky}" in told
    assert any("older jobs" in each for each in told)
    assert set(files()) == set(hashes)
    assert faults("restore", "backup", cluster="old") == told
    assert [result(admin, job) for job in jobs] == hashes


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
@pytest.mark.parametrize("victim", ["leader", "follower"])
def test_both_outlive_a_node_while_results_come_and_go(victim, number):
    old = up("old", 4)
    ada = user("ada", old)
    old.ask("limit", listed=8)
    jobs = [save(ada, each, 300_000) for each in range(30)]
    hashes = {job: result(ada, job) for job in jobs}

    def churn(done):
        count = 0
        with eb.Cluster(ada.file) as cluster:
            while not done.is_set():
                inputs = {"x": np.full(3, float(count := count + 1))}
                job = eb.submit(
                    squares, inputs, wrt=["x"], interpret=True, fresh=True, cluster=cluster
                )
                assert job.result(progress=False).misfit == 3 * count**2
                if count % 2:
                    ask("remove", job.id, cluster=ada.file)
        return count

    def despite_a_loss(command, cluster, moment, meanwhile=lambda: None):
        node = cluster.leader()
        if victim == "follower":
            node = next(other for other in cluster.nodes.values() if other is not node)
        process = caught(start(command, "backup", cluster=cluster.folder, json=True), moment)
        with ThreadPoolExecutor() as pool:
            load = pool.submit(churn, done := threading.Event())
            try:
                meanwhile()
                with cluster.without(node, number):
                    if number == signal.SIGKILL:
                        shutil.rmtree(node.dir)
                    process.send_signal(signal.SIGCONT)
                    report = parsed(finish(process))
            finally:
                done.set()
                process.kill()
        assert load.result() > 0
        return report

    removed = max(jobs)
    report = despite_a_loss("backup", old, files, lambda: old.ask("remove", removed))
    assert report["removed"] in ([], [removed])
    hashes |= dict.fromkeys(report["removed"], 400)
    new = reinstalled(old, 4)
    despite_a_loss("restore", new, lambda: len(results_stored(new)) > 3)
    assert {job: result(ada, job) for job in jobs} == hashes


def test_a_result_that_is_deleted_before_its_turn_is_left_out():
    old = up("old", 1)
    jobs = [save(operator(old), each, 300_000) for each in range(30)]
    process = caught(start("backup", "backup", cluster="old", json=True), files)
    old.ask("remove", max(jobs))
    eventually(lambda: len(results_stored(old)) == 29, "its deletion")
    process.send_signal(signal.SIGCONT)
    assert parsed(finish(process))["removed"] == [max(jobs)]
    assert ask("restore", "backup", check=True)["results"] == 29


def test_a_damaged_catalogue_costs_no_result():
    old = up("old", 1)
    jobs = [save(operator(old), number) for number in range(3)]
    old.ask("backup", "backup")
    kept, new = files(), reinstalled(old, 1)
    copies = sorted(Path("backup").glob("catalogue*"))
    for copy in copies:
        flip_a_bit(copy)
        assert "3 results" in refusal("backup", "backup", cluster="new")
        assert files() == kept
    # The same bit again, which mends it.
    flip_a_bit(copies[1])
    (fault,) = faults("restore", "backup", cluster="new")
    assert "`catalogue`" in fault
    assert {result(operator(new), job) for job in jobs} == set(kept)


def test_a_backup_deletes_only_what_it_knows_to_be_removed():
    old = up("old", 1)
    old.ask("backup", "backup")
    jobs = [save(operator(old), each, 300_000) for each in range(20)]
    process = caught(start("backup", "backup", cluster="old"), files)
    process.kill()
    finish(process)
    stranger = name_of(b"unknown")["hash"]
    Path("backup/results", stranger).write_bytes(b"unknown")
    old.ask("remove", *jobs)
    report = old.ask("backup", "backup")
    assert (list(files()), report["unlisted"]) == ([stranger], 1)


def test_a_removal_that_did_not_know_the_backups_owners_deletes_nothing_there():
    old = up("old", 1)
    ada, bob = user("ada", old), user("bob", old)
    job = save(ada, 0)
    old.down()
    shutil.copytree("old", "copy")
    old.up()
    assert save(bob, 0) == job
    old.ask("backup", "backup")
    kept = files()
    old.down()
    shutil.rmtree("old")
    Path("copy").rename("old")
    old.up()
    ask("remove", job, cluster=ada.file)
    assert "restore them" in refusal("backup", "backup", cluster="old")
    assert files() == kept != {}


def test_backups_go_on_after_a_restore_and_a_removal():
    old = up("old", 1)
    jobs = [save(operator(old), number) for number in range(3)]
    hashes = [result(operator(old), job) for job in jobs]
    old.ask("backup", "backup")
    new = reinstalled(old, 1)
    away = Path("backup/results", hashes[2]).rename("away")
    assert len(faults("restore", "backup", cluster="new")) == 1
    away.rename(Path("backup/results", hashes[2]))
    assert "restore them" in refusal("backup", "backup", cluster="new")
    new.ask("restore", "backup")
    new.ask("remove", jobs[0])
    new.ask("backup", "backup")
    assert set(files()) == set(hashes[1:])


def test_a_restored_revocation_spares_the_new_clusters_files_and_jobs():
    old = up("old", 1)
    first = user("ada", old)
    old.ask("revoke", "ada")
    old.ask("backup", "backup")
    new = reinstalled(old, 1)
    ada = user("ada", new)
    new.hold_jobs()
    job = ada.submit(ada.specify(np.arange(4.0)))[1]["job"]
    new.ask("restore", "backup")
    assert (first.is_admitted(), ada.is_admitted()) == (False, True)
    assert new.ask("status", job)["stage"] == "queued"
    new.ask("revoke", "ada")
    assert not ada.is_admitted()


def test_the_first_file_works_after_a_restore_though_it_came_after_the_backup():
    old = up("old", 1)
    old.ask("backup", "backup")
    ada = user("ada", old)
    new = reinstalled(old, 1)
    assert not ada.is_admitted()
    new.ask("restore", "backup")
    assert ada.is_admitted()


def test_each_limit_and_share_comes_from_the_later_backup():
    old = up("old", 1)
    ada = user("ada", old)
    ask("share", "bob", cluster=ada.file)
    old.ask("limit", "ada", retention="none", jobs=1)
    old.ask("limit", retention="30days")
    old.ask("backup", "earlier")
    ask("share", "bob", undo=True, cluster=ada.file)
    old.ask("limit", "ada", jobs=2)
    old.ask("backup", "backup")
    new = reinstalled(old, 1)
    new.ask("limit", "ada", weight=5)
    for folder in "backup", "earlier":
        new.ask("restore", folder)
        usage = new.ask("users")["users"]["ada"]
        assert usage["terms"] == {"weight": 5, "jobs": 2, "storage_bytes": None, "keep_s": None}
        assert usage["shared_with"] == {}


def test_a_result_does_not_get_the_retention_of_another_clusters_backup():
    old, other = up("old", 1), up("new", 1)
    kept = save(operator(old), 0)
    old.ask("backup", "backup")
    other.ask("limit", retention="1s")
    other.ask("backup", "other")
    other.down()
    shutil.rmtree(other.folder)
    new = reinstalled(old, 1)
    for folder in "other", "backup":
        new.ask("restore", folder)
    admin = operator(new)
    younger = admin.submit(admin.specify(np.arange(5.0)))[1]["job"]
    eventually(lambda: admin.ask("GET", f"/v1/jobs/{younger}")[0] == 400, "a younger result to go")
    assert result(admin, kept) in files()


def test_the_age_of_a_lost_result_counts_from_its_restore():
    old = up("old", 1)
    admin = operator(old)
    lost = save(admin, 0)
    (group,) = old.copies("*-ffffffffffffffff")
    sound = save(admin, 1)
    old.ask("backup", "backup")
    shutil.rmtree(group)
    time.sleep(3)
    began = time.monotonic()
    assert old.ask("restore", "backup")["copied"] == 1
    # The line is drawn from 2 to 3 s before the restore.
    change = {"RemoveOlder": {"user": None, "age_s": int(time.monotonic() - began) + 3}}
    assert admin.ask("POST", "/v1/changes", change)[0] == 200
    assert (result(admin, lost) in files(), result(admin, sound)) == (True, 400)


def test_both_wait_for_a_cluster_with_no_leader():
    old = up("old")
    old.ask("backup", "earlier")
    for node in list(old.nodes.values())[:2]:
        node.kill()
    both = [start(*line, cluster="old") for line in [("backup", "backup"), ("restore", "earlier")]]
    # Each says every 5 s that it waits. Other commands give up within 20 s.
    for process in both:
        assert all("0 of 0 results" in process.stderr.readline() for _ in range(5))
    old.up()
    assert [finish(process).returncode for process in both] == [0, 0]


def test_up_says_at_once_that_a_backups_file_needs_more_nodes():
    Path("new").mkdir()
    controllers = ",".join(free_address() for _ in range(3))
    assert ebbtide("init", "new/cluster.json", controllers=controllers).returncode == 0
    assert "all the 3 controllers" in refusal("up", nodes=2, dir="new")
