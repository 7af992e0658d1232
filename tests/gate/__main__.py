"""Runs the tests from one queue, longest first, each on cores that nothing else can crowd."""

import argparse
import itertools
import json
import os
import re
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import durations
import psutil
from running import Run
from work import MOST_ON_DISK, ON_DISK, ROOT, SUITES, shared_kernels

RECORD = ROOT / "out/tests.jsonl"


def urgency(task):
    """Tasks that must take turns are as one long task."""
    return task.width > 1, bool(ON_DISK.match(task.name)), task.seconds


class Queue:
    def __init__(self, tasks, folder):
        self.waiting, self.running, self.results = list(tasks), {}, []
        self.folders = (folder / str(number) for number in itertools.count())
        cores = sorted(os.sched_getaffinity(0))
        self.pairs = list(zip(cores[::2], cores[1::2], strict=False)) or [tuple(cores)]
        self.for_pytest = shared_kernels(folder / "kernels") | {"MPLCONFIGDIR": folder / "fonts"}
        self.began = time.monotonic()

    def load(self, pair):
        return sum(min(run.task.width, 1) for run in self.running.values() if pair[0] in run.cores)

    def start_what_fits(self):
        self.waiting.sort(key=urgency, reverse=True)
        is_held = False
        for task in list(self.waiting):
            on_disk = [run for run in self.running.values() if ON_DISK.match(run.task.name)]
            if ON_DISK.match(task.name) and len(on_disk) == MOST_ON_DISK:
                continue
            # Free cores are kept for the longest task, until there are enough for it.
            free = [] if is_held else [pair for pair in self.pairs if self.load(pair) == 0]
            if task.width == 0.5:
                free = [pair for pair in self.pairs if self.load(pair) == 0.5] + free
            count = 1 if task.width == 0.5 else min(task.width, len(self.pairs))
            if len(free) < count:
                is_held = True
                continue
            run = Run(task, sum(free[:count], ()), next(self.folders), self.for_pytest)
            self.running[run.process.pid] = run
            self.waiting.remove(task)

    def await_one(self):
        is_crowded = any(run.cores for run in self.running.values())
        while not (ended := os.wait4(-1, os.WNOHANG))[0]:
            time.sleep(0.02)
            for run in self.running.values():
                run.end_if_hung(time.monotonic(), is_crowded)
        pid, status, usage = ended
        run, now = self.running.pop(pid), time.monotonic()
        run.process.returncode = os.waitstatus_to_exitcode(status)
        output, results = run.finish(status, usage)
        self.results += results
        with RECORD.open("a") as record:
            record.writelines(json.dumps(result) + "\n" for result in results)
        verdict = "FAILED" if status else "passed"
        print(f"[{now - self.began:4.0f} s] {verdict} in {now - run.began:3.0f} s: {run.task.name}")
        if status:
            print(re.sub(r'(?m)^\{"reason":.*\n', "", output), f"Its files are in {run.folder}.")
        elif run.task.then:
            self.waiting += run.task.then(output)

    def run(self):
        try:
            while self.waiting or self.running:
                self.start_what_fits()
                self.await_one()
        finally:
            for run in self.running.values():
                print(f"Stopped while it ran: {run.task.name}")
                run.end_processes()


def summarise(results, seconds, stolen_s):
    print("\nThe slowest, in seconds of the clock and of processors:")
    for result in sorted(results, key=lambda result: -result["seconds"])[:12]:
        print("{seconds:6.0f} {busy:6.0f}  {name}".format(**result))
    failed = [result["name"] for result in results if result["failed"]]
    print(f"\n{len(results)} ran in {seconds:.0f} s, and {len(failed)} failed.", end=" ")
    print(f"A virtual machine's host took {stolen_s:.0f} s from the processors meanwhile.")
    for name in failed:
        print(f"FAILED {name}")
    return failed


def main():
    parser = argparse.ArgumentParser(prog="tests/gate", description=__doc__)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--only", default="", help="a pattern for the names of the files to run")
    parser.add_argument("--record", action="store_true", help="renew the table of durations")
    arguments = parser.parse_args()
    tasks = [task for suite in arguments.suites for task in SUITES[suite]()]

    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    # Thousands of processes would each compile the package again.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    RECORD.parent.mkdir(exist_ok=True)
    RECORD.write_text("")
    folder, stolen_s = Path(tempfile.mkdtemp(prefix="gate")), psutil.cpu_times().steal
    folder.chmod(0o755)
    queue = Queue((task for task in tasks if re.search(arguments.only, task.name)), folder)
    try:
        queue.run()
    finally:
        stolen_s = psutil.cpu_times().steal - stolen_s
        failed = summarise(queue.results, time.monotonic() - queue.began, stolen_s)
    if arguments.record:
        durations.write(queue.results)
    shutil.rmtree(folder / "kernels" if failed else folder, ignore_errors=True)
    sys.exit(1 if failed or not queue.results else 0)


main()
