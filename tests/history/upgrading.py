"""The scene of `keeping.py` in which an earlier release's cluster is upgraded under load."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import rules
from blake3 import blake3
from cases import coastal
from harness import words
from lab import within


def answer(lab, *arguments, **options):
    done = lab.command(*arguments, json=True, **options)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def gradient(lab, name, model, **options):
    """A job whose bits depend on the numerics, as those of whole numbers do not."""
    options |= {"user": "bob", "memory": "16MiB", "machines": 1, "out": lab.folder / f"{name}.npz"}
    return answer(lab, "gradient", model, lab.folder / "coastal.npz", **options)


def differences(lab, name):
    with np.load(lab.folder / "old.npz") as old, np.load(lab.folder / f"{name}.npz") as new:
        names = [name for name in old.files if name != "provenance"]
        return {n: float(np.linalg.norm(new[n] - old[n]) / np.linalg.norm(old[n])) for n in names}


def checksums(lab, jobs):
    def checksum(job):
        return answer(lab, "result", job, user="ada", out=lab.folder / f"{job}.npz")["checksum"]

    with ThreadPoolExecutor(4) as pool:
        return dict(zip(jobs, pool.map(checksum, jobs), strict=True))


def accounts(lab):
    """Ada is at work all the time, so only her terms stand still."""
    users = answer(lab, "users")["users"]
    bob = {key: users["bob"][key] for key in ("terms", "results", "result_bytes", "shared_with")}
    listed = [(job["job"], job["stage"]) for job in answer(lab, "status", user="bob")["jobs"]]
    return {"ada": users["ada"]["terms"], "bob": bob, "listed": listed}


def start_in_vain(lab, node, executable, cause):
    def contents():
        files = (file for file in lab.disk(node).rglob("*") if file.is_file())
        return {(str(f), f.read_bytes()) for f in files if not f.name.startswith("node.")}

    before, options = contents(), {"dir": lab.disk(node), "address": lab.address(node)}
    line = words(executable, "node", cluster=lab.file, **options)
    try:
        done = subprocess.run(line, capture_output=True, text=True, timeout=30)
        facts = {"exit": done.returncode, "message": done.stderr}
    except subprocess.TimeoutExpired:
        facts = {"exit": None, "message": "it ran"}
    changed = sorted({name for name, _ in before ^ contents()})
    lab.judge(rules.a_newer_folder_is_left_alone, cause=cause, changed=changed, **facts)


def no_way_back(lab, node):
    lab.kill(node)
    start_in_vain(lab, node, lab.released, lab.released_says)
    file, version = lab.disk(node) / "store/format", bytes([127])
    known = file.read_bytes()
    file.write_bytes(blake3(version).digest() + version)
    start_in_vain(lab, node, lab.executable, "newer version")
    file.write_bytes(known)
    lab.start(node)


def upgrade(lab):
    """The earlier release is stopped at work, and this one starts amid faults of its own."""
    current, lab.executable = lab.executable, lab.released
    lab.found(4, controllers=3)
    lab.command("grant", "bob", out=lab.folder / "bob.json").check_returncode()
    answer(lab, "limit", "ada", weight=3, retention="7days")
    answer(lab, "limit", "bob", jobs=7, storage="1GiB")
    lab.command("share", "ada", user="bob").check_returncode()
    np.savez(inputs := lab.folder / "coastal.npz", **coastal())
    program = lab.folder / "coastal.ebb"
    lab.run("trace", "coastal", inputs, ranks=4, out=program).check_returncode()
    lab.command("limit", listed=16).check_returncode()
    lab.busy()
    assert within(90, lambda: len(lab.saved) >= 60)
    # Those are filed by now. Bob's result must stay at hand, to be listed after the upgrade.
    lab.command("limit", listed=8192).check_returncode()
    old = gradient(lab, "old", program)
    old_jobs = list(lab.saved)
    old_results, old_accounts = checksums(lab, [*old_jobs, old["job"]]), accounts(lab)
    assert old_accounts["listed"] == [(old["job"], "saved")]
    running = lab.long_job()
    lab.children[0].terminate()
    lab.kill(1, 2, 3, 0)

    lab.executable, upgraded = current, time.time()
    lab.start(0, 1, 3)
    lab.settle()
    revoked = [lab.ask("GET", "jobs", user="eve", node=node)[0] for node in lab.nodes]
    facts = {"before": old_accounts, "after": accounts(lab), "revoked": revoked}
    lab.judge(rules.an_upgrade_keeps_accounts, **facts)
    lab.command("limit", listed=16).check_returncode()
    lab.restart(*lab.those("leader"))
    time.sleep(5)
    lab.start(2)
    lab.settle()
    lab.destroy(3)
    is_saved = lab.ends(running["job"]) and running["job"] in lab.saved
    lab.check("an unfinished job outlives an upgrade", is_saved)
    attempts = lab.ask("GET", f"jobs/{running['job']}/history")[1]["attempts"]
    lab.judge(rules.an_upgrade_starts_a_job_again, attempts=attempts, upgraded=upgraded)

    ids = [(j, within(30, lambda j=j: lab.ask_for(*lab.accepted[j]))) for j in old_jobs]
    lab.judge(rules.an_upgrade_renames_all_jobs_or_none, ids=ids)
    again, fresh = gradient(lab, "again", program), gradient(lab, "fresh", program, fresh=True)
    lab.judge(rules.old_numerics_are_not_reused, old=old, again=again, fresh=fresh)
    gradient(lab, "traced", "coastal", ranks=4)
    for name in ("again", "traced"):
        lab.judge(rules.gradients_agree_across_an_upgrade, errors=differences(lab, name))
    # Last, since computing a job again must not displace its old result.
    results = checksums(lab, list(old_results))
    lab.judge(rules.an_upgrade_keeps_results, before=old_results, after=results)
    lab.check("every result is right", not any(differences(lab, old["job"]).values()))
    no_way_back(lab, 2)
