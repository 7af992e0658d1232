"""Real nodes that return to a backup, or are replaced from one. The simulation has more cases."""

import json
import shutil
from pathlib import Path

import pytest
from by_hand import Machines, await_event, await_up, free_address, kill, save
from harness import ask, ebbtide, eventually

ADMIN = {"cluster": "cluster.json"}


@pytest.fixture(params=[1, 3])
def returned(node, request):
    """Gives a way to start each node, after all but the last have returned, and two results."""
    addresses, running = [free_address() for _ in range(3)], {}
    controllers = ",".join(addresses[: request.param])
    assert ebbtide("init", "cluster.json", controllers=controllers).returncode == 0

    def stop():
        kill(*running.values())

    def start(*indices, **options):
        for i in indices:
            kill(*([running[i]] if i in running else []))
            running[i] = node(f"node{i}", addresses[i], **ADMIN, **options)

    start(0, 1, 2)
    await_up("cluster.json", 3)
    assert ebbtide("grant", "ada", out="ada.json", **ADMIN).returncode == 0
    regained = save_thrice(0)
    stop()
    for i in range(2):
        shutil.copytree(f"node{i}", f"backup{i}")
    start(0, 1, 2)
    given_up = save_thrice(1)
    ask("remove", regained, **ADMIN)
    stop()
    for i in range(2):
        shutil.rmtree(f"node{i}")
        shutil.copytree(f"backup{i}", f"node{i}")
    start(2)
    start(0, 1, restored=True)
    await_up("cluster.json", 2)
    return start, regained, given_up


def save_thrice(number):
    job = save(number, "ada.json")
    eventually(lambda: ask("verify", job, **ADMIN)["copies"] == 3, "copies")
    return job


def is_served(job):
    return ebbtide("result", job, out="again.npz", cluster="ada.json").returncode == 0


def life_of(name):
    events = map(json.loads, Path(f"{name}.log").read_text().splitlines())
    return [event["life"] for event in events if event.get("event") == "life_joined"][-1]


def test_a_folder_that_was_given_up_is_refused_until_the_life_is_named(returned):
    start, regained, given_up = returned
    await_event("node2", "another_life")
    assert (is_served(regained), is_served(given_up)) == (True, False)
    results = list(Path("node2/store").glob("*-ffffffffffffffff/*"))
    start(2, life=life_of("node0"))
    await_up("cluster.json", 3)
    save_thrice(2)
    assert (is_served(regained), is_served(given_up)) == (True, False)
    assert results and all(chunk.exists() for chunk in results)
    ask("result", given_up, out="again.npz", **ADMIN)
    assert list(Path("node2/store").glob("given-up.*/log.*"))


def test_a_wiped_controller_comes_back_to_the_life_of_its_cluster(returned):
    start, regained, _ = returned
    start(2, life=(life := life_of("node0")))
    await_up("cluster.json", 3)
    later = save_thrice(2)
    Path("node0").rename("lost")
    start(0)
    await_event("node0", "life_joined")
    await_up("cluster.json", 3)
    assert life_of("node0") == life and is_served(regained) and is_served(later)


def lives_told(name):
    lines = Path(f"{name}.log").read_text().splitlines()
    return [json.loads(line) for line in lines if '"another_life"' in line]


def test_only_a_life_that_can_be_joined_is_named_or_joined(node):
    machines = Machines(node, 4, controllers=3)
    job = save(0, "ada.json")
    eventually(Path("node3/store/memento").exists, "the last node to note its life")
    machines.stop(0, 1, 2, 3)
    # Alone, the first cannot begin the new life.
    machines.start(3)
    machines.start(0, restored=True)
    await_event("node0", "another_life")
    machines.start(1, 2, restored=True)
    await_up("cluster.json", 3)
    await_event("node0", "life_joined")
    told = eventually(lambda: lives_told("node3"), "the refusal")[0]
    assert told["theirs"] == life_of("node0")

    machines.stop(0, 1, 2)
    machines.start(0, 1, 2, life=told["own"])
    for number in range(3):
        await_event(f"node{number}", "awaiting_a_life")
    machines.stop(0, 1, 2)
    machines.start(0, 1, 2)
    await_up("cluster.json", 3)
    assert is_served(job)


@pytest.mark.parametrize("controllers", [1, 3])
def test_a_machine_of_a_lost_cluster_undoes_no_removal_and_no_share(node, controllers):
    last = max(controllers, 2)
    machines = Machines(node, last + 1, controllers)
    kept, removed = save(0, "ada.json"), save(1, "ada.json")
    assert ebbtide("grant", "bob", out="bob.json", **ADMIN).returncode == 0
    ask("backup", "backup", **ADMIN)
    ask("share", "bob", cluster="ada.json")
    ask("share", "bob", undo=True, cluster="ada.json")
    later = save_thrice(2)
    machines.stop(*range(last + 1))
    machines.wipe(*range(last))
    machines.start(*range(last))
    await_up("cluster.json", last)
    ask("restore", "backup", **ADMIN)
    ask("remove", removed, cluster="ada.json")
    ask("share", "bob", cluster="ada.json")

    def assert_stands():
        assert [is_served(job) for job in (kept, removed, later)] == [True, False, False]
        ask("result", kept, out="again.npz", cluster="bob.json")

    machines.start(last)
    told = eventually(lambda: lives_told(f"node{last}"), "the refusal")[0]
    assert told["theirs"] == life_of("node0")
    assert_stands()
    machines.stop(last)
    machines.start(last, life=told["theirs"])
    await_up("cluster.json", last + 1)
    assert_stands()
    if controllers == 1:
        ask("result", later, out="again.npz", **ADMIN)
