"""Asks the kernel whether a file is opened, so the answer holds for every library and process."""

import ctypes
import os
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager

_LIBC = ctypes.CDLL(None, use_errno=True)
_IN_OPEN, _IN_Q_OVERFLOW, _IN_ISDIR = 0x20, 0x4000, 0x4000_0000
#: A watch, a mask, a cookie, and the length of the name that follows.
_EVENT = struct.Struct("iIII")


@contextmanager
def watching(path: str) -> Iterator[Callable[[], bool]]:
    """Gives a test of whether the file, or any in the folder, has been opened since."""
    with open(_checked(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), path), "rb") as events:
        for watched in [folder for folder, _, _ in os.walk(path)] or [path]:
            _checked(_LIBC.inotify_add_watch(events.fileno(), os.fsencode(watched), _IN_OPEN), path)
        yield lambda: any(
            mask & (_IN_OPEN | _IN_Q_OVERFLOW) and not mask & _IN_ISDIR
            for mask in _masks(events.read() or b"")
        )


def _masks(events: bytes) -> Iterator[int]:
    start = 0
    while start < len(events):
        _, mask, _, length = _EVENT.unpack_from(events, start)
        start += _EVENT.size + length
        yield mask


def _checked(answer: int, path: str) -> int:
    if answer < 0:
        number = ctypes.get_errno()
        raise OSError(number, f"cannot watch the output with inotify: {os.strerror(number)}", path)
    return answer
