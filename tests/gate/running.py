"""A task's process, its temporary folder, and what came of it."""

import json
import os
import shutil
import signal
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
#: A task hangs once it has had its cores for this long, and for so many times its usual length.
HUNG_S, HUNG_TIMES = 1200, 5
#: The table's times of idle tasks are from a machine with so many cores.
USUAL_CORES = 32


class Run:
    def __init__(self, task, cores, folder, for_pytest):
        self.task, self.cores, self.folder = task, cores, folder
        self.began, self.record, self.log = time.monotonic(), folder / "record", folder / "log"
        self.has_cores_since, self.has_hung = self.began, False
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

    def end_if_hung(self, now, is_crowded):
        """A task at idle priority may get no time at all, while any others have cores."""
        limit_s = HUNG_S + HUNG_TIMES * self.task.seconds
        if not self.cores:
            limit_s *= max(1, USUAL_CORES / len(os.sched_getaffinity(0)))
            self.has_cores_since = now if is_crowded else self.has_cores_since
        if now - self.has_cores_since > limit_s and not self.has_hung:
            self.has_hung = True
            self.end_processes()
            os.kill(self.process.pid, signal.SIGKILL)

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
        name, begun = self.task.name, self.folder / "begun"
        if self.has_hung:
            name = begun.read_text() if begun.exists() else name
            output += f"\n{name} hung, and was ended.\n"
        is_told = any(each["failed"] for each in results) and not self.has_hung
        if not self.task.share or (status and not is_told):
            seconds, busy = time.monotonic() - self.began, usage.ru_utime + usage.ru_stime
            whole = {"name": name, "failed": status != 0}
            results.append(whole | {"seconds": seconds, "busy": busy})
        if not status:
            shutil.rmtree(self.folder, ignore_errors=True)
        return output, results
