"""Only members and holders of tokens get in, and bad requests harm nothing."""

import http.client
import json
import random
import re
import socket
import ssl
from pathlib import Path

import pytest
from blake3 import blake3
from cases import coastal, endless
from harness import ask, ebbtide, eventually, finish, nodes, workers

# Starts every encoded value.
WIRE = Path(__file__).parents[1] / "crates/protocol/src/wire.rs"
FORMAT = bytes([int(re.search(r"MARK: u8 = (\d+)", WIRE.read_text())[1])])


def connect(cluster, protocol="http/1.1"):
    keys = json.loads((cluster / "cluster.json").read_text())
    context = ssl.create_default_context(cadata=keys["certificate"])
    context.set_alpn_protocols([protocol])
    host, port = keys["addresses"][0].split(":")
    plain = socket.create_connection((host, port), timeout=60)
    return context.wrap_socket(plain, server_hostname="ebbtide"), keys["token"]


def request(cluster, method, path, body=None, token=None, **headers):
    connection = http.client.HTTPConnection("ebbtide")
    connection.sock, own_token = connect(cluster)
    headers["Authorization"] = f"Bearer {own_token if token is None else token}"
    connection.request(method, path, body, headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


def upload(cluster, content):
    name = {"hash": blake3(content).hexdigest(), "len": len(content)}
    assert request(cluster, "POST", "/v1/uploads", json.dumps([name]))[0] == 200
    assert request(cluster, "PUT", f"/v1/uploads/{name['hash']}", content)[0] == 200
    return name


def test_a_token_is_needed_and_cannot_be_borrowed(cluster, tmp_path):
    assert ebbtide("grant", "ada", cluster=cluster, out=tmp_path / "ada.json").returncode == 0
    token = json.loads((tmp_path / "ada.json").read_text())["token"]
    assert request(cluster, "GET", "/v1/jobs", token=token)[0] == 200
    for wrong in ("", "admin", token[:-1], token.replace("ada", "admin", 1)):
        assert request(cluster, "GET", "/v1/jobs", token=wrong)[0] == 401
    minted = ebbtide("grant", "eve", cluster=tmp_path / "ada.json", out=tmp_path / "eve.json")
    assert (minted.returncode, "a user's file" in minted.stderr) == (1, True)


def test_users_see_only_their_own_jobs(cluster, desk):
    ada, bob = desk.folder / "ada.json", desk.folder / "bob.json"
    for file in (ada, bob):
        assert ebbtide("grant", file.stem, cluster=cluster, out=file).returncode == 0
    job = desk.gradient(desk.save(coastal()), ranks=2, cluster=ada).report["job"]
    assert ask("status", cluster=bob)["jobs"] == []
    for command in ("status", "cancel", "verify"):
        assert ebbtide(command, job, cluster=bob).returncode == 1
        assert ebbtide(command, job, cluster=ada).returncode == 0


def test_the_nodes_protocol_needs_the_clusters_key(cluster):
    connection, _ = connect(cluster, "ebbtide-node/1")
    assert connection.selected_alpn_protocol() == "ebbtide-node/1"
    try:
        connection.sendall((2).to_bytes(8, "little") + FORMAT + b"\1")
        answer = connection.recv(1)
    except (ConnectionError, ssl.SSLEOFError):
        answer = b""
    assert answer == b""


def test_the_embedded_cluster_is_for_its_owner_alone(empty_desk):
    desk = empty_desk
    client = desk.start("gradient", "coastal", desk.save(endless()), ranks=2, threads=1)
    try:
        eventually(lambda: "forward" in client.stderr.readline(), "the job to run")
        processes = nodes(desk.store) + workers(desk.store)
        sockets = [s for p in processes for s in p.net_connections() if s.status == "LISTEN"]
        assert [s.laddr.ip for s in sockets] == ["127.0.0.1"] * 2
        assert [path for path in desk.store.iterdir() if path.stat().st_mode & 0o077] == []
    finally:
        client.kill()
        finish(client)


@pytest.mark.parametrize(
    ("method", "path", "body", "headers"),
    [
        ("POST", "/v1/uploads", json.dumps([{"hash": "0" * 64, "len": 2**40 + 1}]), {}),
        ("POST", "/v1/uploads", json.dumps([{"hash": "0" * 64, "len": 1}] * 2000), {}),
        ("PUT", "/v1/uploads/" + "0" * 64, None, {"Content-Length": str(2**31 + 1)}),
        ("POST", "/v1/jobs", None, {"Content-Length": str(2**20 + 1)}),
    ],
    ids=["a large input", "many inputs", "a large body", "a large request"],
)
def test_what_is_past_a_limit_is_refused_unread(cluster, method, path, body, headers):
    status, answer = request(cluster, method, path, body, **headers)
    assert (status, "past the limit" in answer) == (422, True)


def test_an_upload_must_have_its_hash(cluster):
    name = upload(cluster, b"right")
    assert request(cluster, "PUT", f"/v1/uploads/{name['hash']}", b"wrong")[0] == 400


def test_a_submission_that_is_no_program_fails_once(cluster, desk):
    program = desk.folder / "program"
    assert ebbtide("trace", "coastal", desk.save(coastal()), ranks=1, out=program).returncode == 0
    header, dice = program.read_bytes().splitlines(keepends=True)[0], random.Random(0)
    for length in (0, 1, 9, 1000):
        # With the right header and checksum, so that it reaches the decoder.
        noise = dice.randbytes(length)
        spec = {
            "program": upload(cluster, header + blake3(noise).digest() + noise),
            "ranks": 1,
            "inputs": {},
            "options": {
                "goal": "Forward",
                "max_recompute": 2,
                "compiled": True,
                "networked": False,
            },
            "layout": {},
            "detached": True,
        }
        status, answer = request(cluster, "POST", "/v1/jobs", json.dumps(spec))
        assert status == 200, answer
        job = json.loads(answer)["job"]
        failed = ebbtide("wait", job, cluster=cluster)
        assert (failed.returncode, "malformed" in failed.stderr) == (1, True), failed.stderr
        assert ask("status", job, cluster=cluster)["recoveries"] == 0
    assert all(machine["up"] for machine in ask("machines", cluster=cluster)["machines"])
