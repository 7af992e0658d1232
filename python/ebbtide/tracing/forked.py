"""Copies of this process, each of which traces some of a job's ranks. See
journal/tracing-in-forks.md."""

import gc
import io
import marshal
import math
import os
import signal
import sys
import time
import warnings
from collections.abc import Callable
from contextlib import suppress
from itertools import pairwise
from typing import Any, BinaryIO, NoReturn, Self

#: A copy may wait for ever for a library's threads, which it lacks. It ends if a rank takes so many
#: seconds more than all did that came before the copy.
PATIENCE = 2.0
BUFFERED = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom


class Forks:
    """A copy reports only if it leaves no mark that this process would miss: it has printed
    nothing, and `noted` gives what it gave before."""

    def __init__(self, noted: Callable[[], object]) -> None:
        self._noted, self._started, self._process = noted, time.monotonic(), os.getpid()
        self._pipes: dict[int, BinaryIO] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if os.getpid() != self._process:
            os._exit(1)
        for copy, pipe in self._pipes.items():
            pipe.close()
            with suppress(ChildProcessError):  # The caller may ignore SIGCHLD.
                if not os.waitpid(copy, os.WNOHANG)[0]:
                    os.kill(copy, signal.SIGKILL)
                    os.waitpid(copy, 0)

    def fork(self, start: int, end: int) -> tuple[int, int] | None:
        """A copy takes about as long to make as two ranks take to trace."""
        count = min(len(os.sched_getaffinity(0)), math.isqrt((end - start) // 2))
        self._patience = PATIENCE + time.monotonic() - self._started
        self._before = self._noted()
        # Ranks that get no process are missing from the reports.
        with suppress(OSError, ValueError):
            self._files = [x for x in gc.get_objects() if type(x) in BUFFERED and not x.closed]
            self._flush()
            for ranks in pairwise(start + (end - start) * i // count for i in range(count + 1)):
                if self._is_new_copy():
                    return ranks
        return None

    def _flush(self) -> None:
        """In a copy, this fails if the model has written to a file that was open already."""
        for file in self._files:
            file.flush()

    def _is_new_copy(self) -> bool:
        source, self._sink = os.pipe()
        pipe = os.fdopen(source, "rb")
        with os.fdopen(self._sink, "wb"), warnings.catch_warnings(action="ignore"):
            if copy := os.fork():
                self._pipes[copy] = pipe
                return False
            self._sink = os.dup(self._sink)
        # Open files share their positions with the parent. Any use of one now fails.
        useless = os.open(os.devnull, os.O_PATH)
        for file in {*map(int, os.listdir("/proc/self/fd"))} - {self._sink}:
            os.dup2(useless, file)
        sys.stdout = sys.stderr = self._printed = io.StringIO()
        signal.signal(signal.SIGALRM, signal.SIG_DFL)
        gc.freeze()
        return True

    def next_rank(self) -> None:
        if os.getpid() != self._process:
            signal.setitimer(signal.ITIMER_REAL, self._patience)

    def report(self, digests: list[Any] | None) -> NoReturn:
        try:
            self._flush()
            if digests and not self._printed.tell() and self._noted() == self._before:
                with os.fdopen(self._sink, "wb") as pipe:
                    pipe.write(marshal.dumps(digests))
        finally:
            os._exit(0)

    def collect(self) -> list[Any]:
        digests = []
        with suppress(EOFError):
            for pipe in self._pipes.values():
                digests += marshal.loads(pipe.read())
        return digests
