"""Runs the installed command as a user would, and watches its processes from outside."""

import json
import re
import signal
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import psutil

EXECUTABLE = Path(sys.executable).with_name("ebbtide")
MODELS = Path(__file__).with_name("small_models.py")
GRADIENTS = ("gradient_depth", "gradient_log_drag", "gradient_log_mix")
UNITS = {"B": 1, "KiB": 2**10, "MiB": 2**20}
PATIENCE_S = 240
LONGEST_S = 3 * PATIENCE_S
PAUSE_S = 2


def words(*arguments, **options):
    """`ranks_per_process=2, json=True` becomes `--ranks-per-process 2 --json`."""
    line = [str(argument) for argument in arguments]
    for name, value in options.items():
        if value is not None and value is not False:
            line += ["--" + name.replace("_", "-")] + ([] if value is True else [str(value)])
    return line


def start(*arguments, executable=EXECUTABLE, **options):
    return subprocess.Popen(
        words(executable, *arguments, **options),
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        process_group=0,
    )


def finish(process, progress=tuple):
    """Its patience begins anew whenever one of the numbers from `progress` passes its record."""
    deadline, records = time.monotonic() + PATIENCE_S, {}
    last = time.monotonic() + LONGEST_S  # A job that crawls is a failure too.
    try:
        while True:
            try:
                stdout, stderr = process.communicate(timeout=PATIENCE_S / 8)
                break
            except subprocess.TimeoutExpired:
                for nth, number in enumerate(progress()):
                    if number > records.get(nth, 0):
                        deadline, records[nth] = time.monotonic() + PATIENCE_S, number
                if time.monotonic() >= min(deadline, last):
                    raise
    finally:
        process.kill()
    return subprocess.CompletedProcess(process.args, process.returncode, stdout, stderr)


def ebbtide(*arguments, **options):
    return finish(start(*arguments, **options))


def parsed(done):
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)


def ask(*arguments, **options):
    """The one JSON object of a command that must succeed."""
    return parsed(ebbtide(*arguments, json=True, **options))


@dataclass
class Run:
    report: dict
    arrays: dict

    @property
    def checksum(self):
        return self.report["checksum"]

    def bits(self):
        return {name: array.tobytes() for name, array in self.arrays.items()}


@dataclass
class Desk:
    """A folder for a test's files, and a store for its jobs."""

    folder: Path
    store: Path

    @property
    def out(self):
        return self.folder / "result.npz"

    def save(self, arrays, name="inputs.npz"):
        np.savez(self.folder / name, **arrays)
        return self.folder / name

    def start(self, command, model, inputs, **options):
        place = {} if "cluster" in options else {"dir": self.store}
        defaults = {"out": self.out, "fresh": True, "json": True, **place}
        return start(command, model, inputs, **defaults | options)

    def collect(self, process):
        """The result of a run that must have computed it."""
        report = parsed(finish(process))
        with np.load(self.out) as saved:
            arrays = {name: saved[name] for name in saved if name != "provenance"}
        self.out.unlink()
        assert not report["reused"]
        assert report["steps"] == len(arrays.get("volume", ()))
        return Run(report, arrays)

    def gradient(self, inputs, model="coastal", **options):
        return self.collect(self.start("gradient", model, inputs, **options))

    def forward(self, inputs, model="coastal", **options):
        return self.collect(self.start("forward", model, inputs, **options))

    def failure(self, inputs, model="coastal", status=1, **options):
        """The message of a gradient that must fail, and leave nothing behind."""
        before = set(self.folder.rglob("*"))
        done = finish(self.start("gradient", model, inputs, **options))
        assert (done.returncode, done.stdout) == (status, ""), done.stderr
        assert "panicked" not in done.stderr
        assert set(self.folder.rglob("*")) == before
        return done.stderr


def relative_error(found, expected):
    assert np.shape(found) == np.shape(expected)
    return np.linalg.norm(found - expected) / max(np.linalg.norm(expected), 1e-300)


def eventually(look, what):
    """Waits for `look` to give something true, and returns it."""
    deadline = time.monotonic() + PATIENCE_S
    while not (found := look()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return found


@contextmanager
def host_pauses():
    """Lists the times when the host stood still for so long that a node may rightly be given up."""
    pauses, ended = [], threading.Event()

    def watch(last):
        while not ended.wait(0.1):
            if (now := time.monotonic()) - last > PAUSE_S:
                pauses.append(now - last)
            last = now

    watcher = threading.Thread(target=watch, args=[time.monotonic()])
    watcher.start()
    try:
        yield pauses
    finally:
        ended.set()
        watcher.join()


def alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def may_run(process):
    """Whether it has neither ended nor been sent SIGKILL, which stays pending while it ends."""
    with suppress(FileNotFoundError, ProcessLookupError):
        pending = Path(f"/proc/{process.pid}/status").read_text().split("ShdPnd:")[1].split()[0]
        return not int(pending, 16) >> (signal.SIGKILL - 1) & 1 and alive(process)
    return False


def running(role, candidates):
    """Those of the processes that are an `ebbtide ROLE`."""
    found = []
    for process in candidates:
        with suppress(psutil.Error):
            if process.cmdline()[1:2] == [role]:
                found.append(process)
    return found


def nodes(store):
    """The node processes that keep their data in or under `store`."""
    # psutil would give a node the process that last had its id, and that one has no children.
    psutil.process_iter.cache_clear()
    found = []
    for node in running("node", psutil.process_iter()):
        with suppress(psutil.Error):
            if any(Path(word).is_relative_to(store) for word in node.cmdline()):
                found.append(node)
    return found


def descendants(processes):
    found = []
    for process in processes:
        with suppress(psutil.Error):
            found += process.children(recursive=True)
    return found


def workers(store):
    return running("worker", descendants(nodes(store)))


def compiling_s(store):
    """The processor time of the compilers that are running."""
    seconds = 0
    for process in descendants(nodes(store)):
        with suppress(psutil.Error):
            seconds += sum(process.cpu_times()[:2]) if process.name() == "rustc" else 0
    return seconds


def runs_ranks(worker):
    """One that plans or merges has no thread for the network."""
    with suppress(OSError):
        names = Path(f"/proc/{worker.pid}/task").glob("*/comm")
        return any(name.read_text() == "network\n" for name in names)
    return False


def most_workers(process, store):
    """The most processes that ran ranks at once during a command. One more may merge their rows."""
    most, in_all, known, deadline = 0, 0, set(), time.monotonic() + PATIENCE_S
    while process.poll() is None and time.monotonic() < deadline:
        found = set(workers(store))
        known |= set(filter(runs_ranks, found - known))
        most, in_all = max(most, len(found & known)), max(in_all, len(found))
        time.sleep(0.1)
    assert in_all <= most + 1
    return most


def sizes(message):
    """The sizes in a message, as a user would copy them."""
    return re.findall(r"\d[\d.]* ?(?:[KM]iB|B)\b", message)


def in_bytes(size):
    number, unit = re.fullmatch(r"([\d.]+) ?(\w+)", size).groups()
    return float(number) * UNITS[unit]
