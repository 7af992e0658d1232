"""A user gets nothing by a name, a checksum, a false length or a token that is void."""

import json
import shutil
import socket
import subprocess
import threading
import time
from contextlib import suppress
from http.client import HTTPResponse
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3
from by_hand import Machines, await_event, await_up, free_address, kill
from callers import Caller, answer_on, name_of
from harness import ask, ebbtide, eventually, nodes

import ebbtide as eb

MIB = 1 << 20
FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = syscall(SYS_clock_gettime, clock, now);
  now->tv_sec += clock == CLOCK_REALTIME ? 7200 : 0;
  return failed;
}
"""


@pytest.fixture
def grant(cluster, tmp_path):
    def grant(user, through=cluster):
        return Caller.granted(user, through, tmp_path / f"{len(list(tmp_path.iterdir()))}.json")

    return grant


@pytest.fixture
def operator(cluster):
    return Caller(cluster / "cluster.json")


@pytest.fixture
def ahead(tmp_path):
    """Runs a function while commands see a clock that is two hours fast."""
    (tmp_path / "fast.c").write_text(FAST_CLOCK)
    subprocess.run(["cc", "-shared", "-fPIC", "fast.c", "-o", "fast.so"], cwd=tmp_path, check=True)

    def ahead(function, *arguments, **options):
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(tmp_path / "fast.so"))
            return function(*arguments, **options)

    return ahead


def released_file(operator, user, date, file):
    """What `grant` wrote in the first two releases, but as this ledger's, which had no upgrade."""
    key = blake3(operator.keys["key"].encode(), derive_key_context="ebbtide tokens, format 2")
    issuer = operator.ask("POST", "/v1/tokens/anyone")[1].split(":")[2]
    claim = f"{user}:{date}:{issuer}"
    token = f"{claim}:{blake3(claim.encode(), key=key.digest()).hexdigest()}"
    file.write_text(json.dumps(operator.keys | {"token": token, "key": None}))
    return Caller(file)


def test_only_the_operator_gets_tokens(grant, operator):
    assert grant("zoe").ask("POST", "/v1/tokens/zoe")[0] == 400
    assert operator.ask("POST", "/v1/tokens/admin")[0] == 400


def test_a_file_granted_under_the_operators_name_is_a_users(cluster, grant, operator, tmp_path):
    refused = ebbtide("grant", "admin", cluster=cluster, out=tmp_path / "new.json")
    assert (refused.returncode, "the operator's name" in refused.stderr) == (1, True)
    ada = grant("ada")
    namesake = released_file(operator, "admin", time.time_ns() // 1000, tmp_path / "old.json")
    for owner in (ada, operator):
        job = owner.run(owner.specify(np.arange(3.0)))["job"]
        assert namesake.ask("GET", f"/v1/jobs/{job}/result")[0] == 400
        namesake.ask("POST", "/v1/changes", {"Remove": {"job": job}})
        assert owner.ask("GET", f"/v1/jobs/{job}/result")[0] == 200
    assert "only the operator" in ebbtide("revoke", "ada", cluster=namesake.file).stderr
    assert namesake.run(namesake.specify(np.arange(4.0)))["misfit"] == 14
    assert (
        ask("limit", "user:admin", jobs=5, cluster=cluster)["users"]["user:admin"]["results"] == 1
    )
    ask("revoke", "user:admin", cluster=cluster)
    assert (namesake.is_admitted(), operator.is_admitted()) == (False, True)


def test_a_request_that_was_held_open_does_nothing_after_a_revocation(cluster, grant, operator):
    bea = grant("bea")
    spec = bea.specify(np.arange(5.0))
    job = bea.run(spec)["job"]
    bea.reserve(name_of(b"late"))
    requests = [
        ("POST", "/v1/changes", {"Share": {"with": "everyone", "access": "Read"}}),
        ("POST", "/v1/changes", {"Remove": {"job": job}}),
        ("POST", "/v1/jobs", spec | {"fresh": 1}),
        ("POST", "/v1/uploads", [name_of(b"more")]),
        ("PUT", f"/v1/uploads/{name_of(b'late')['hash']}", b"late"),
    ]
    held = []
    for method, path, body in requests:
        body = body if isinstance(body, bytes) else json.dumps(body).encode()
        held.append((link := bea.begin(method, path, len(body), "Expect: 100-continue"), body))
        # The node has admitted the request once it asks for the body.
        assert link.recv(4096).startswith(b"HTTP/1.1 100")
    ask("revoke", "bea", cluster=cluster)
    for link, body in held:
        with link:
            link.sendall(body)
            assert answer_on(link)[0] == 401
    usage = operator.ask("GET", "/v1/users")[1]["users"]["bea"]
    assert (usage["results"], usage["shared_with"]) == (1, {})


def test_no_clock_decides_which_files_are_void(cluster, grant, operator, ahead, tmp_path):
    tomorrow = (time.time_ns() // 1000) + 86_400_000_000
    files = [ahead(grant, "cy"), released_file(operator, "cy", tomorrow, tmp_path / "old.json")]
    for revoke in (ask, lambda *words, **options: ahead(ask, *words, **options), ask):
        assert all(file.is_admitted() for file in files)
        revoke("revoke", "cy", cluster=cluster)
        assert not any(file.is_admitted() for file in files)
        files = [grant("cy"), ahead(grant, "cy")]


def test_a_revocation_with_a_date_voids_what_was_granted_before_it(cluster, grant, operator, ahead):
    now = time.time_ns() // 1000
    for until in (now, now + 10**12, now, None, now, 1 << 63, 1 << 63):
        file = ahead(grant, "di")
        assert file.is_admitted()
        change = {"Revoke" if until else "Void": {"user": "di", "until": until}}
        assert operator.ask("POST", "/v1/changes", change)[0] == 200
        assert not file.is_admitted()


def test_a_checksum_opens_neither_an_input_nor_its_result(grant):
    fay, gus, x = grant("fay"), grant("gus"), np.arange(6.0)
    spec = fay.specify(x)
    job, secret = fay.run(spec)["job"], spec["inputs"]["x"]["upload"]
    assert gus.specify(0 * x)["program"] == spec["program"]
    assert gus.submit(spec)[0] == 410
    assert gus.reserve(secret) == (200, [secret])
    assert [gus.submit(spec | {"fresh": fresh})[0] for fresh in (None, 1)] == [410, 410]
    assert gus.ask("GET", f"/v1/jobs/{job}/result")[0] == 400
    # Whoever has the values has the job, and sends them only once.
    assert gus.put(x.tobytes())[0] == 200
    assert gus.reserve(secret) == fay.reserve(secret) == (200, [])
    assert gus.run(spec)["job"] == job


@pytest.mark.parametrize("sent", [8, 32, 1 << 19], ids=["shorter", "longer", "whole chunks"])
def test_an_input_is_never_padded_or_cut(grant, sent):
    hal, stated = grant("hal"), min(sent // 2, 1 << 18) if sent > 16 else 16
    spec, content = hal.specify(np.ones(stated)), np.arange(float(sent)).tobytes()
    spec["inputs"]["x"]["upload"] = false = name_of(content) | {"len": 8 * stated}
    hal.reserve(false)
    hal.put(content)
    assert hal.submit(spec)[0] in (400, 410)
    hal.upload(content)
    code, answer = hal.submit(spec)
    assert (code, f"has {8 * sent} bytes" in answer["message"]) == (400, True)


def test_a_false_length_passes_no_quota_and_hinders_nobody(cluster, grant):
    ivy, jo, content = grant("ivy"), grant("jo"), np.arange(MIB / 4).tobytes()
    ask("limit", "ivy", storage="1MiB", cluster=cluster)
    true, false = name_of(content), name_of(content) | {"len": 1}
    assert ivy.reserve(false)[0] == 200
    assert ivy.put(content)[0] == 400
    assert ivy.reserve(true)[0] == 422
    assert ivy.reserve(true, false)[0] == 400
    assert not list(cluster.glob(f"node*/store/*/{true['hash']}*"))
    # Neither is another user's reservation hers, nor does hers stand in that user's way.
    assert jo.reserve(true) == (200, [true])
    assert ivy.put(content)[0] == 400
    assert jo.put(content)[0] == 200
    assert jo.reserve(true) == (200, [])


def test_the_lists_of_a_specification_are_bounded(grant):
    kim = grant("kim")
    spec = kim.specify(np.arange(7.0))
    x, forecast = spec["inputs"]["x"], {"work_s": 1, "longest_s": 1, "crossings": 0}
    bulky = [
        {"forecast": forecast | {"ample_bytes": MIB, "sent_bytes": [0] * 17}},
        {"inputs": {"x": x, "y" * 200_000: x}},
        {"inputs": {"x": x | {"shape": [7] + [1] * 200_000}}},
        {"options": spec["options"] | {"goal": {"Gradient": {"wrt": [""] * 200_000}}}},
    ]
    for change in bulky:
        code, answer = kim.submit(spec | change)
        assert (code, "past the limit" in answer["message"]) == (422, True)
    drain = {"Drain": {"address": "x" * 200_000, "undo": False}}
    assert kim.ask("POST", "/v1/changes", drain)[0] == 422
    many = {f"the_forcing_at_boundary_{n}": x for n in range(1023)}
    assert kim.run(spec | {"inputs": many | {"x": x}})["misfit"] == 91


def test_the_words_of_a_failure_are_cut(grant):
    def failing(comm, inputs):
        eb.check(inputs["x"][...] < 0, "from here " + "é" * MIB + " to there")
        eb.add_misfit(inputs["x"][...])

    lou = grant("lou")
    note = lou.run(lou.specify(np.arange(8.0), failing))["note"]
    assert (note.startswith("from here"), "to there" in note) == (True, True)
    assert len(note.encode()) < 17 << 10


def movie(comm, inputs):
    """Records 256 times its input."""

    def step(u, n):
        eb.record("frames", u)
        return 0.999 * u

    eb.add_misfit(eb.time_loop(step, inputs["x"] * 1.0, steps=256))


@pytest.mark.parametrize("follow", ["false", "true"], ids=["screened", "planned by its lead"])
def test_a_quota_counts_the_rows_that_a_job_will_record(cluster, grant, follow):
    user = grant(name := f"mo-{follow}")
    ask("limit", name, storage="3MiB", cluster=cluster)
    first, second = (user.specify(np.full(1024, x + len(follow)), movie) for x in (0.1, 0.2))
    assert user.run(first)["stage"] == "Saved"
    code, answer = user.ask("POST", f"/v1/jobs?follow={follow}", second)
    if follow == "true":
        refusal = ebbtide("wait", answer["job"], cluster=user.file)
        assert (refusal.returncode, "storage quota" in refusal.stderr) == (2, True)
    else:
        assert (code, "storage quota" in answer["message"]) == (422, True)
    assert 2 * MIB < ask("users", cluster=user.file)["users"][name]["result_bytes"] < 3 * MIB


def test_a_revocation_holds_after_a_backup_is_put_back(tmp_path):
    folder, backup = tmp_path / "cluster", tmp_path / "backup"
    try:
        ask("up", nodes=1, dir=folder)
        # Or the backup would refuse all files, as those of a ledger that it does not know.
        Caller.granted("ada", folder, tmp_path / "ada.json")
        ebbtide("down", dir=folder)
        shutil.copytree(folder, backup, ignore=shutil.ignore_patterns("*.sock"))
        ask("up", nodes=1, dir=folder)
        time.sleep(10)  # The stamps that the backup never reached.
        ask("revoke", "bob", cluster=folder)
        token = Caller.granted("bob", folder, tmp_path / "bob.json").keys["token"]
        ebbtide("down", dir=folder)
        shutil.rmtree(folder)
        backup.rename(folder)
        ask("up", nodes=1, dir=folder)
        ask("revoke", "bob", cluster=folder)
        bob = Caller(folder / "cluster.json")
        bob.keys["token"] = token
        assert not bob.is_admitted()
    finally:
        ebbtide("down", dir=folder)


@pytest.fixture
def revoked_over_http(tmp_path):
    folder = tmp_path / "cluster"
    try:
        ask("up", nodes=1, dir=folder)
        operator = Caller(folder / "cluster.json")
        assert operator.ask("POST", "/v1/changes", {"Void": {"user": "bob"}})[0] == 200
        yield folder
    finally:
        ebbtide("down", dir=folder)


def test_a_grant_waits_for_a_silent_cluster(revoked_over_http, tmp_path):
    (node,) = nodes(revoked_over_http)
    node.suspend()
    threading.Timer(3, node.resume).start()
    assert Caller.granted("bob", revoked_over_http, tmp_path / "bob.json").is_admitted()


def test_a_grant_is_refused_while_the_cluster_is_down(revoked_over_http, tmp_path):
    ebbtide("down", dir=revoked_over_http)
    keys, file = shutil.copy(revoked_over_http / "cluster.json", tmp_path), tmp_path / "bob.json"
    assert "cannot use the cluster" in ebbtide("grant", "bob", cluster=keys, out=file).stderr
    ask("up", nodes=1, dir=revoked_over_http)
    assert Caller.granted("bob", keys, file).is_admitted()


def test_a_refused_jobs_uploads_make_way(cluster, grant):
    ask("limit", "una", storage="10MB", cluster=cluster)
    una = grant("una")
    assert una.submit(una.specify(np.arange(9e6 / 8)))[0] == 422
    assert una.run(una.specify(np.ones(10**6 // 8)))["misfit"] == 10**6 // 8


def test_they_make_way_for_the_rows_that_a_job_will_record(cluster, grant):
    ask("limit", "uma", storage="10MB", cluster=cluster)
    uma = grant("uma")
    assert uma.submit(uma.specify(np.arange(9e6 / 8) + 1))[0] == 422
    code, answer = uma.ask("POST", "/v1/jobs?follow=true", uma.specify(np.full(1024, 0.3), movie))
    assert (code, ask("wait", answer["job"], cluster=uma.file)["stage"]) == (200, "saved")


def test_remove_gives_up_an_interrupted_jobs_uploads(cluster, grant):
    ask("limit", "vic", storage="10MB", cluster=cluster)
    vic = grant("vic")
    assert vic.reserve(name_of(bytes(9 * 10**6)))[0] == 200
    assert vic.reserve(name_of(bytes(2 * 10**6)))[0] == 422
    assert ebbtide("remove", older_than="0s", cluster=vic.file).returncode == 0
    assert vic.reserve(name_of(bytes(2 * 10**6)))[0] == 200


def test_the_operators_removal_for_one_user_takes_nothing_from_another(cluster, grant):
    owner = grant("owner")
    job = owner.run(owner.specify(np.full(3, 77.0)))["job"]
    assert "--user" in ebbtide("remove", job, user="other", cluster=cluster).stderr
    assert owner.ask("GET", f"/v1/jobs/{job}/result")[0] == 200


def test_a_series_drops_only_its_own_users_hold_on_an_input(grant):
    first, second = grant("first"), grant("second")
    shared, other = np.full(5, 78.0), np.full(5, 79.0)
    assert first.run(first.specify(shared))["stage"] == "Saved"
    for number, x in enumerate([shared, other]):
        spec = second.specify(x) | {"series": "storms", "fresh": number}
        assert second.run(spec)["stage"] == "Saved"
    name = name_of(shared.tobytes())
    assert (first.reserve(name)[1], second.reserve(name)[1]) == ([], [name])


def test_a_revocation_holds_after_a_return_with_a_clock_that_has_gone_back(node, ahead):
    address, admin = free_address(), {"cluster": "cluster.json"}
    assert ebbtide("init", "cluster.json", controllers=address).returncode == 0
    running = node("node", address, **admin)
    await_up("cluster.json", 1)
    Caller.granted("eve", "cluster.json", Path("first.json"))
    kill(running)
    shutil.copytree("node", "copy")
    running = ahead(node, "node", address, **admin)
    await_up("cluster.json", 1)
    ask("revoke", "eve", **admin)
    eve = Caller.granted("eve", "cluster.json", Path("second.json"))
    kill(running)
    Path("cluster.json.keepsake").unlink(missing_ok=True)
    node("copy", address, restored=True, **admin)
    await_up("cluster.json", 1)
    assert eve.is_admitted()
    ask("revoke", "eve", **admin)
    assert not eve.is_admitted()


@pytest.mark.parametrize(
    ("withdrawal", "form"), [("revoke", "result"), ("unshare", "result.npz"), ("remove", "result")]
)
def test_a_download_ends_with_the_right_to_it(cluster, grant, withdrawal, form):
    host, guest = grant(f"host-{withdrawal}"), grant(name := f"guest-{withdrawal}")
    job = host.run(host.specify(np.arange(5e6)) | {"fresh": len(withdrawal + form)})["job"]
    ask("share", name, cluster=host.file)
    with guest.begin("GET", f"/v1/jobs/{job}/{form}", 0) as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        response = HTTPResponse(link)
        response.begin()
        ask("revoke", "bystander", cluster=cluster)
        assert len(response.read(12 * MIB)) == 12 * MIB
        words, file = {
            "revoke": (["revoke", name], cluster),
            "unshare": (["share", name, "--undo"], host.file),
            "remove": (["remove", job], host.file),
        }[withdrawal]
        ask(*words, cluster=file)
        got = 0
        with suppress(OSError):
            while piece := response.read(MIB):
                got += len(piece)
    assert got < 12 * MIB, "more came than the sockets can hold"


def floods(comm, inputs):
    def step(level, n):
        eb.when(level.max() >= 10, lambda: eb.record("level", level))
        return level + 1

    eb.add_misfit(eb.time_loop(step, inputs["x"][...] * 1.0, 256))


def test_a_quota_counts_the_rows_that_data_may_ask_for(cluster, grant):
    user = grant("flooded")
    ask("limit", "flooded", storage="1MiB", cluster=cluster)
    code, answer = user.submit(user.specify(np.zeros(4096), floods))
    assert code == 422 and "quota" in answer["message"]
    assert user.run(user.specify(np.zeros(256), floods))["stage"] == "Saved"


def test_a_controller_with_no_record_of_its_members_asks_them_before_it_answers(node):
    machines = Machines(node, 3, controllers=1)
    machines.copy(0)
    Path("copy0/store/memento").unlink(missing_ok=True)
    ask("revoke", "ada", cluster="cluster.json")
    machines.stop(0)
    machines.put_back(0)
    machines.start(0)
    ada = Caller(Path("ada.json"))

    def answer():
        with suppress(OSError):
            return {ada.ask("GET", "/v1/jobs")[0]} - {503}

    assert eventually(answer, "an answer") == {401}


def test_voters_that_go_back_wait_for_the_member_that_knows_of_a_revocation(node):
    machines = Machines(node, 5, controllers=5)
    leaving = [machines.running.pop(number) for number in range(4)]
    for each in leaving:
        each.terminate()
    for each in leaving:
        each.wait()
    machines.start(3)
    await_up("cluster.json", 2)
    ask("revoke", "ada", cluster="cluster.json")
    machines.stop(3, 4)
    machines.wipe(4)
    machines.start(4, 0, 1, 2)
    for number in 4, 0, 1, 2:
        await_event(f"node{number}", "node_listening")
    ask("salvage", for_good=True, cluster="cluster.json")
    await_up("cluster.json", 4)
    assert any("have lost their logs" in Path(f"node{n}.log").read_text() for n in range(3))
    ada = Caller(Path("ada.json"))
    assert ada.ask("GET", "/v1/jobs")[0] == 503
    machines.start(3)
    eventually(lambda: ada.ask("GET", "/v1/jobs")[0] == 401, "the revocation")
