"""A stock Prometheus, set up as the manual says, and the logs, follow a cluster through a loss."""

import json
import re
import socket
import subprocess
from contextlib import ExitStack, suppress
from types import SimpleNamespace
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest
from cases import FRUGAL, coastal, endless
from faults import Cluster
from harness import Desk, ebbtide, eventually, start
from manual import DOCS, blocks, program, shell
from test_security import request

MANUAL = (DOCS / "monitoring.md").read_text()


class Prometheus:
    def __init__(self, cluster):
        (setup,), (config,) = blocks(MANUAL, "sh")[-1:], blocks(MANUAL, "yaml")
        shell(setup, cluster.folder)
        for name, address in zip(("alpha:7400", "beta:7400"), cluster.nodes, strict=False):
            config = config.replace(name, address)
        (cluster.folder / "prometheus.yml").write_text(config + "global: {scrape_interval: 1s}")
        with socket.create_server(("127.0.0.1", 0)) as free:
            self.address = f"127.0.0.1:{free.getsockname()[1]}"
        command = [program("prometheus"), "--config.file=prometheus.yml", "--log.level=warn"]
        command += [f"--web.listen-address={self.address}", "--storage.tsdb.path=tsdb"]
        self.process = subprocess.Popen(command, cwd=cluster.folder)

    def query(self, expression):
        url = f"http://{self.address}/api/v1/query?{urlencode({'query': expression})}"
        with build_opener(ProxyHandler({})).open(url) as answer:
            return json.load(answer)["data"]["result"]

    def sees(self, expression):
        def look():
            assert self.process.poll() is None
            with suppress(OSError):
                return self.query(expression)

        return eventually(look, expression)


@pytest.fixture(scope="module")
def watched(tmp_path_factory):
    """One job is saved. Another loses the leader's machine, and is cancelled."""
    folder = tmp_path_factory.mktemp("watched")
    cluster, desk, prometheus = Cluster(folder / "cluster", 3), Desk(folder, None), None
    try:
        prometheus = Prometheus(cluster)
        saved = desk.gradient(desk.save(coastal()), ranks=2, cluster=cluster.folder).report["job"]
        job = cluster.submit(desk.save(endless()), ranks=3, delays=None, **FRUGAL)
        job.until(lambda status: status["stage"] == "forward", "the job to run")
        prometheus.sees('ebbtide_jobs{state="running"} == 1')
        prometheus.sees('ebbtide_cores{state="used"} == 3')
        prometheus.sees("sum(ebbtide_node_jobs) == 3")
        for path in ("/v1/jobs?token=sesame", "/sesame", "/v1/jobs/" + "x" * 5000):
            assert request(cluster.folder, "GET", path, token="ada:sesame")[0] == 401
        text = request(cluster.folder, "GET", "/metrics")[1]
        lost = cluster.leader()
        lost.kill()
        prometheus.sees("sum(ebbtide_recoveries_total) >= 1")
        cluster.ask("cancel", job.id)
        prometheus.sees('ebbtide_jobs_ended_total{outcome="cancelled"} == 1')
        yield SimpleNamespace(
            cluster=cluster, prometheus=prometheus, saved=saved, job=job.id, lost=lost, text=text
        )
    finally:
        if prometheus:
            prometheus.process.kill()
            prometheus.process.wait()
        cluster.down()


def check_metrics(watched):
    prometheus = watched.prometheus
    for fact in (
        "sum(ebbtide_leader) == 1",
        "count(ebbtide_machines) == 2",
        'ebbtide_machines{state="down"} == 1',
        'ebbtide_jobs{state="running"} == 0',
        "ebbtide_results == 1",
        "sum(ebbtide_machines_lost_total) == 1",
        "sum(max_over_time(ebbtide_queue_wait_seconds_count[1h])) == 2",
        "sum(max_over_time(ebbtide_job_seconds_count[1h])) == 1",
        "min(ebbtide_store_written_bytes_total) > 0",
        'sum(ebbtide_controller_requests_total{kind="beat"}) > 0',
        "process_resident_memory_bytes > 0",
    ):
        prometheus.sees(fact)
    series = [found["metric"] for found in prometheus.query('{__name__=~"ebbtide_.*"}')]
    names = {re.sub("^ebbtide_|_(bucket|sum|count)$", "", one["__name__"]) for one in series}
    section = MANUAL.split("## Prometheus")[1].split("## Logs")[0]
    listed = re.findall(r"`(\w+)`", " ".join(re.findall(r"^\| (`.*?) \|", section, re.MULTILINE)))
    assert names == set(listed)
    alerts = blocks(MANUAL, "promql")[0].splitlines()
    firing = [alert for alert in alerts if prometheus.query(alert) and "free_bytes" not in alert]
    assert firing == ['ebbtide_machines{state="down"} > 0']
    assert not re.search("sesame|xxx", watched.text)
    lint = [program("promtool"), "check", "metrics"]
    subprocess.run(lint, input=watched.text, text=True, check=True)


def check_logs(watched):
    folder = watched.cluster.folder
    text = "".join(log.read_text() for log in folder.glob("node*/node.log"))
    lines = sorted(map(json.loads, text.splitlines()), key=lambda line: line["timestamp"])

    def story(job):
        events = [line["event"] for line in lines if line.get("job") == job]
        passing = ("epoch", "prep", "check", "inter")
        return [event for event in events if not event.startswith(passing)]

    assert story(watched.saved) == ["submitted", "started", "saved"]
    assert list(dict.fromkeys(story(watched.job))) == [
        *("submitted", "started", "restarted", "cancelled")
    ]
    down = [line["machine"] for line in lines if line["event"] == "machine_down"]
    assert down == [watched.lost.address]
    requests = [line for line in lines if line["event"] == "request"]
    asked = {(line.get("user"), line["method"], line["status"]) for line in requests}
    assert asked >= {("admin", "POST", 200), ("admin", "DELETE", 200), (None, "GET", 401)}
    assert {line["event"] for line in lines if f"`{line['event']}`" not in MANUAL} == set()
    assert max(map(len, text.splitlines())) < 1000
    keys = json.loads((folder / "cluster.json").read_text())
    for secret in ("sesame", keys["token"].split(":")[-1], keys["key"].splitlines()[1]):
        assert secret not in text
    assert [file.read_text() for file in folder.glob("node*/node.stderr")] == [""] * 3


def test_metrics_and_logs_tell_of_jobs_and_of_a_lost_leader(watched):
    check_metrics(watched)
    check_logs(watched)


def test_a_full_log_gives_way_to_a_new_one(tmp_path):
    folder = tmp_path / "node0"
    folder.mkdir()
    (folder / "node.log").write_bytes(b"\n" * (16 * 2**20 + 1))
    for older in "123":
        (folder / f"node.log.{older}").write_text(older)
    Cluster(tmp_path, 1).down()
    logs = [log.read_text() for log in sorted(folder.glob("node.log*"))]
    events = [json.loads(line)["event"] for line in logs[0].splitlines()]
    # A new cluster takes up its format while it is already stopping.
    events = [event for event in events if event != "format_upgraded"]
    assert events[-1] == "handover_cut_short" and "node_stopping" in events
    assert (len(logs[1]), logs[2:]) == (16 * 2**20 + 1, ["1", "2"])


def test_a_new_cluster_says_whom_it_awaits(tmp_path):
    file, log = tmp_path / "cluster.json", tmp_path / "node" / "node.log"
    with ExitStack() as stack:
        # These two are bound but do not listen, so that no other program can answer for them.
        own, *absent = held = [stack.enter_context(socket.socket()) for _ in range(3)]
        for each in held:
            each.bind(("127.0.0.1", 0))
        address, *others = (f"127.0.0.1:{each.getsockname()[1]}" for each in (own, *absent))
        own.close()
        assert ebbtide("init", file, controllers=",".join([address, *others])).returncode == 0
        node = start("node", cluster=file, dir=log.parent, address=address)
        stack.callback(node.communicate)
        stack.callback(node.kill)
        assert "all its first controllers" in ebbtide("machines", cluster=file).stderr
    lines = map(json.loads, log.read_text().splitlines())
    awaited = [line["silent"] for line in lines if line["event"] == "awaiting_controllers"]
    assert sorted(awaited[-1].split(", ")) == sorted(others)
    assert len(awaited) < 5, "it is logged only when it changes"
