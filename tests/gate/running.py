"""A task's process, its temporary folder, and what came of it."""

import json
import os
import shutil
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
from work import HERE

#: Every process that stems from a task inherits this variable.
MARK = "GATE_TASK"
IDLY = ["chrt", "--idle", "0", "nice", "-19"]


class Run:
    def __init__(self, task, cores, folder, for_pytest):
        self.task, self.cores, self.folder = task, cores, folder
        self.began, self.record, self.log = time.monotonic(), folder / "record", folder / "log"
        folder.mkdir()
        self.record.touch()
        command, environment = task.command, os.environ | task.environment
        if task.share:
            share = [sys.executable, HERE / "share.py", self.record, json.dumps(task.share)]
            command = [*share, *command, "-q", "-pno:cacheprovider", f"--basetemp={folder}/t"]
            environment |= for_pytest
        # Tasks on the same cores would otherwise share an embedded node.
        environment |= {"XDG_CACHE_HOME": folder / "cache", MARK: folder}
        where = ["taskset", "-c", ",".join(map(str, cores))] if cores else IDLY
        with self.log.open("w") as log:
            self.process = subprocess.Popen(
                [*where, *command],
                cwd=task.folder,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        if not cores:
            # Linux may share the processors among sessions first, and each node has its own.
            with suppress(OSError):
                Path(f"/proc/{self.process.pid}/autogroup").write_text("19")

    def end_processes(self):
        """Nodes outlive their clients, and would crowd the next task."""
        psutil.process_iter.cache_clear()
        for process in psutil.process_iter():
            with suppress(psutil.Error):
                if process.environ().get(MARK) == str(self.folder):
                    process.kill()

    def finish(self, status, usage):
        """Gives its output, and a result for each test. A failure leaves its files."""
        self.end_processes()
        output = self.log.read_text(errors="replace")
        results = [json.loads(line) for line in self.record.read_text().splitlines()]
        if not self.task.share or (status and not any(each["failed"] for each in results)):
            seconds, busy = time.monotonic() - self.began, usage.ru_utime + usage.ru_stime
            whole = {"name": self.task.name, "failed": status != 0}
            results.append(whole | {"seconds": seconds, "busy": busy})
        if not status:
            shutil.rmtree(self.folder, ignore_errors=True)
        return output, results
