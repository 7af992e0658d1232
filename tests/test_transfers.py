"""Transfers that are slow or stalled take little of a node, and hold up no other user."""

import contextlib
import io
import itertools
import json
import os
import threading
import time
from http.client import HTTPResponse, IncompleteRead
from pathlib import Path

import numpy as np
import pytest
from blake3 import blake3
from by_hand import free_address
from callers import Caller, answer_on, name_of, squares
from harness import MODELS, ask, ebbtide, eventually, nodes
from relay import relay

import ebbtide as eb

MIB = 1 << 20
X = np.arange(8.0 * MIB)


@pytest.fixture(scope="module")
def lone(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lone")
    try:
        ask("up", nodes=1, dir=folder)
        yield folder
    finally:
        ebbtide("down", dir=folder)


@pytest.fixture
def grant(lone, tmp_path):
    return lambda user: Caller.granted(user, lone, tmp_path / f"{user}.json")


@pytest.fixture
def links():
    with contextlib.ExitStack() as stack:
        yield stack.enter_context


def memory(folder):
    """What the node holds, with its files in memory."""
    (node,) = nodes(folder)
    held = node.memory_info().rss
    for file in Path(f"/proc/{node.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            held += file.stat().st_size if os.readlink(file).startswith("/memfd:") else 0
    return held


def head_on(link):
    response = HTTPResponse(link)
    response.begin()
    return response


@pytest.mark.parametrize("route", ["result", "result.npz"])
def test_readers_who_do_not_keep_up(lone, grant, links, route):
    slow, other = grant(f"slow-{route}"), grant(f"other-{route}")
    (job,) = {user.run(user.specify(X))["job"] for user in (slow, other)}
    path, before = f"/v1/jobs/{job}/{route}", memory(lone)
    heads = [links(head_on(links(slow.begin("GET", path, 0)))) for _ in range(8)]
    waiting = [links(slow.begin("GET", path, 0)) for _ in range(4)]
    assert memory(lone) - before < 480 * MIB

    # Some of them are served from memory and some are not, and all get the same.
    code, whole = other.ask("GET", path)
    assert code == 200
    for head in itertools.chain(heads, map(head_on, waiting)):
        body = head.read()
        if route == "result":
            assert blake3(body).hexdigest() == head.headers["ebbtide-checksum"]
            assert blake3(body).digest() == blake3(whole).digest()
        else:
            assert np.array_equal(np.load(io.BytesIO(body))["gradient_x"], 2 * X)


@pytest.mark.parametrize("is_reserved", [True, False])
def test_uploads_that_stop_short(lone, grant, links, is_reserved):
    user, content = grant(f"sender-{is_reserved}"), (X + is_reserved + 1).tobytes() * 2
    if is_reserved:
        user.reserve(name_of(content))
    path, before = f"/v1/uploads/{name_of(content)['hash']}", memory(lone)
    sending = [links(user.begin("PUT", path, len(content))) for _ in range(8)]
    for link in sending:
        link.sendall(memoryview(content)[:-1])
    assert memory(lone) - before < 640 * MIB
    for link in sending:
        link.sendall(content[-1:])
        assert answer_on(link)[0] == (200 if is_reserved else 410)
    if is_reserved:
        spec = user.specify(np.frombuffer(content))
        assert user.run(spec)["misfit"] == pytest.approx(2 * np.sum((X + 2) ** 2), rel=1e-12)


def test_a_form_with_no_fields_is_not_held(lone, grant, links):
    user, before = grant("former"), memory(lone)
    kind = "Content-Type: multipart/form-data; boundary=never"
    link = links(user.begin("POST", "/v1/submit", 1024 * MIB, kind))
    with pytest.raises(OSError):
        for _ in range(1000):
            link.sendall(bytes(MIB))
    assert memory(lone) - before < 128 * MIB


def test_a_form_whose_upload_is_lost_before_its_job_is_taken_may_be_sent_again(
    lone, grant, tmp_path
):
    user, x, files = grant("unlucky"), X + 0.5, [tmp_path / "ring.program", tmp_path / "x.npz"]
    np.savez(files[1], x=x)
    assert ebbtide("trace", f"{MODELS}:ring", files[1], ranks=2, out=files[0]).returncode == 0
    fields = {"program": files[0].read_bytes(), "inputs": files[1].read_bytes(), "wrt": b"x"}
    head = '--cut\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'
    body = b"".join(head.format(k).encode() + v + b"\r\n" for k, v in fields.items()) + b"--cut--"
    first_chunk, is_over = f"*/store/*/{name_of(x.tobytes())['hash']}-0", threading.Event()

    def lose():
        while not is_over.wait(0.001):
            for path in lone.glob(first_chunk):
                path.unlink()

    def send():
        kind = "Content-Type: multipart/form-data; boundary=cut"
        with user.begin("POST", "/v1/submit", len(body), kind) as link:
            link.sendall(body)
            return answer_on(link)

    (loser := threading.Thread(target=lose)).start()
    try:
        code, answer = eventually(lambda: (got := send())[0] != 200 and got, "the loss to be seen")
    finally:
        is_over.set()
        loser.join()
    assert (code, "is not in the store" in answer["message"]) == (503, True), answer
    assert send()[0] == 200


def test_a_stalled_transfer_is_given_up(grant, links):
    user = grant("sleeper")
    path = f"/v1/jobs/{user.run(user.specify(X))['job']}/result"
    readers = [links(head_on(links(user.begin("GET", path, 0)))) for _ in range(8)]
    sender = links(user.begin("POST", "/v1/changes", 100))
    next_in_turn = links(user.begin("GET", path, 0))
    for link in (sender, next_in_turn):
        link.settimeout(300)
    assert answer_on(sender)[0] == 503
    assert head_on(next_in_turn).status == 200
    with pytest.raises((OSError, IncompleteRead)):
        for reader in readers:
            reader.read()


def test_a_slow_link_delays_a_job_and_its_result_and_fails_neither(grant, tmp_path):
    """Each way takes 23 s, which is longer than a node may be silent."""
    far, address = grant("far"), free_address()
    far.file.write_text(json.dumps(far.keys | {"addresses": [address]}))
    np.savez(tmp_path / "in.npz", x=X[: MIB // 8])
    eb.trace(squares, tmp_path / "in.npz").save(tmp_path / "squares.program")
    with relay(address, far.keys["addresses"][0], bytes_per_s=MIB / 23):
        files, options = (tmp_path / "squares.program", tmp_path / "in.npz"), {"interpret": True}
        ask("gradient", *files, wrt="x", out=tmp_path / "g.npz", cluster=far.file, **options)


def test_a_job_whose_upload_is_slow_keeps_its_room_in_a_quota(lone, grant):
    ask("limit", "slow", storage="10MB", cluster=lone)
    slow, sent, sending, other = grant("slow"), b"1" * 3 * MIB, b"2" * 3 * MIB, b"3" * 8 * MIB
    assert slow.reserve(name_of(sent), name_of(sending))[0] == slow.put(sent)[0] == 200
    with slow.begin("PUT", f"/v1/uploads/{name_of(sending)['hash']}", len(sending)) as link:
        link.sendall(sending[:MIB])
        time.sleep(32)
        assert slow.reserve(name_of(other))[0] == 422
        link.sendall(sending[MIB:])
        assert answer_on(link) == (200, None)
    assert slow.reserve(name_of(sent), name_of(sending)) == (200, [])


def test_an_owner_with_a_full_quota_gets_a_saved_job_whose_uploads_have_gone(lone, grant, tmp_path):
    full, stranger, program = grant("full"), grant("stranger"), tmp_path / "squares.program"
    eb.trace(squares, {"x": X[:10_000]}).save(program)

    def gradient(number, caller=full):
        np.savez(tmp_path / "in.npz", x=X[:10_000] + number)
        options = {"wrt": "x", "interpret": True, "series": "fit", "out": tmp_path / "g.npz"}
        where = {"cluster": caller.file, "json": True}
        return ebbtide("gradient", program, tmp_path / "in.npz", **options, **where)

    # The second job of a series drops the first one's input.
    first, _ = (json.loads(gradient(number).stdout) for number in range(2))
    ask("limit", "full", storage="170kB", cluster=lone)
    ask("limit", "stranger", storage="10kB", cluster=lone)
    again = gradient(0)
    assert again.returncode == 0, again.stderr
    assert json.loads(again.stdout)["job"] == first["job"]
    assert "quota" in gradient(2).stderr
    assert "quota" in gradient(0, stranger).stderr
