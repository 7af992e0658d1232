"""Runs the command on chosen cores, and measures its memory from outside."""

import json
import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

EXECUTABLE = Path(sys.executable).with_name("ebbtide")


def pinned(cores: Iterable[int], *line: object) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *map(str, line)]


def ebbtide(cores: list[int], *arguments: object) -> dict[str, Any]:
    """The command's report, with the peak resident bytes of its workers and of the rest."""
    line = pinned(cores, EXECUTABLE, *arguments, "--json")
    peaks: dict[int, tuple[bool, int]] = {}
    started = time.monotonic()
    with subprocess.Popen(line, stdout=subprocess.PIPE) as command:
        client = psutil.Process(command.pid)
        while command.poll() is None:
            with suppress(psutil.Error):
                for process in [client, *client.children(recursive=True)]:
                    note_peak(process, peaks)
            # The kernel keeps each peak, so a long run need not be disturbed often.
            time.sleep(min(0.5, (time.monotonic() - started) / 200))
        report = command.communicate()[0]
    if command.returncode:
        raise SystemExit(f"failed: {' '.join(line)}")
    return {
        **json.loads(report),
        "worker_bytes": sum(peak for is_worker, peak in peaks.values() if is_worker),
        "other_bytes": sum(peak for is_worker, peak in peaks.values() if not is_worker),
    }


def note_peak(process: psutil.Process, peaks: dict[int, tuple[bool, int]]) -> None:
    with suppress(psutil.Error, OSError, IndexError, ValueError):
        executable, role = process.cmdline()[:2]
        status = Path(f"/proc/{process.pid}/status").read_text()
        if Path(executable).name == EXECUTABLE.name:
            kib = int(status.split("VmHWM:")[1].split()[0])
            peaks[process.pid] = (role == "worker", 1024 * kib)
