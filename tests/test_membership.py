"""What a node does when it has no leader, a new ledger, or a caller of another version."""

import time
from pathlib import Path

from by_hand import Machines, await_event, await_up, save
from callers import Caller
from harness import ask, eventually


def test_with_no_leader_a_request_waits_for_one_and_is_then_told_to_try_again(node):
    Machines(node, 3, controllers=3).stop(1, 2)
    ada = Caller(Path("ada.json"))
    eventually(lambda: ada.ask("GET", "/v1/jobs")[0] != 200, "the lease to end")
    asked = time.monotonic()
    assert ada.ask("GET", "/v1/jobs")[0] == 503
    assert 5.5 < time.monotonic() - asked < 20


def test_nodes_keep_a_result_that_a_new_ledger_did_not_list(node):
    def chunks():
        return set(Path().glob("node[12]/store/*-ffffffffffffffff/[0-9a-f]*"))

    def save_thrice(number):
        job = save(number, "cluster.json")
        eventually(lambda: ask("verify", job, cluster="cluster.json")["copies"] == 3, "copies")
        return job

    machines = Machines(node, 3, controllers=1)
    save_thrice(0)
    machines.stop(0, 1, 2)
    kept = chunks()
    machines.wipe(0)
    machines.start(0)
    await_up("cluster.json", 1)
    machines.start(1, 2)
    await_event("node1", "following_a_new_ledger")
    await_up("cluster.json", 3)
    # Once this one has gone, each node has asked the new ledger what is still wanted.
    removed = save_thrice(1)
    unwanted = chunks() - kept
    ask("remove", removed, cluster="cluster.json")
    eventually(lambda: not any(map(Path.exists, unwanted)), "the deletion")
    assert kept and unwanted and all(map(Path.exists, kept))


def test_a_node_takes_no_call_from_a_member_of_another_version(cluster, tmp_path):
    member, pem = Caller(cluster / "cluster.json"), tmp_path / "member.pem"
    pem.write_text(member.keys["certificate"] + member.keys["key"])
    member.tls.load_cert_chain(pem)
    member.tls.set_alpn_protocols(["ebbtide-node/1"])

    def call(version):
        with member.connect() as link:
            link.sendall(len(version).to_bytes(8, "little") + version)
            answer = link.makefile("rb")
            return answer.read(int.from_bytes(answer.read(8), "little"))

    # A message starts with a mark, which earlier releases lack, and then its version.
    mark, own = call(bytes(5))[:2]
    assert b"unreadable data" in call(bytes([mark, own]))
    for other, age in [
        ((mark - 1, own), b"too old a"),
        ((mark, 1), b"too old a"),
        ((mark, own + 1), b"a newer"),
    ]:
        assert age + b" version" in call(bytes(other))
