"""Runs a share of one file's tests with pytest, in the file's order, and records what each took."""

import json
import os
import sys
import time
from pathlib import Path

import psutil
import pytest


def busy_seconds():
    """Those of this process's cores, since nodes are not its children. Idle work counts as nice."""
    times = psutil.cpu_times(percpu=True)
    return sum(times[core].user + times[core].system for core in os.sched_getaffinity(0))


class Share:
    """The shares of a file are its `slow` tests, one each, and `parts` runs of all the others."""

    def __init__(self, prefix, slow, parts, which, record):
        self.prefix, self.slow, self.parts = prefix, slow, parts
        self.which, self.record = which, record

    @pytest.hookimpl(trylast=True)
    def pytest_collection_modifyitems(self, items):
        if self.which in self.slow:
            items[:] = [item for item in items if self.prefix + item.nodeid == self.which]
        else:
            rest = [item for item in items if self.prefix + item.nodeid not in self.slow]
            items[:] = [t for n, t in enumerate(rest) if n * self.parts // len(rest) == self.which]

    def pytest_runtest_logstart(self, nodeid):
        Path(self.record).with_name("begun").write_text(self.prefix + nodeid)
        self.began, self.was_busy, self.failed = time.monotonic(), busy_seconds(), False

    def pytest_runtest_logreport(self, report):
        self.failed |= report.failed

    def pytest_runtest_logfinish(self, nodeid):
        result = {
            "name": self.prefix + nodeid,
            "failed": self.failed,
            "seconds": time.monotonic() - self.began,
            "busy": busy_seconds() - self.was_busy,
        }
        with open(self.record, "a") as file:
            print(json.dumps(result), file=file)


if __name__ == "__main__":
    share = Share(record=sys.argv[1], **json.loads(sys.argv[2]))
    status = pytest.main(sys.argv[3:], plugins=[share])
    # A share is empty if the table names a test that has gone.
    sys.exit(0 if status == pytest.ExitCode.NO_TESTS_COLLECTED else status)
