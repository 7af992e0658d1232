"""Calls of the NetCDF library, which crashes if two threads are in it. The user's threads take no
lock, so while there are any, Ebbtide's calls run in a process of their own."""

import os
import pickle
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from typing import Any, BinaryIO, TypeVar, cast

from ebbtide.files.locking import in_library

T = TypeVar("T")
#: By the id of the process that it serves, since a fork must not share it.
_helpers: dict[int, "subprocess.Popen[bytes]"] = {}


@in_library
def apart(call: Callable[..., T], *arguments: Any) -> T:
    """Paths must be absolute, and no file may stay open."""
    # A lone thread is spared the helper's start, and a copy of all that it reads.
    if len(sys._current_frames()) == 1:
        return call(*arguments)
    helper: Any = _helpers.pop(os.getpid(), None)
    request = pickle.dumps((call, arguments), pickle.HIGHEST_PROTOCOL)
    if helper is None or helper.poll() is not None:
        helper = _start()
    try:
        helper.stdin.write(request)
        helper.stdin.flush()
        answer, error = pickle.load(helper.stdout)
    except BaseException as cause:  # Its answer would be taken for the next call's.
        helper.kill()
        with suppress(OSError), helper:
            pass
        if isinstance(cause, EOFError | OSError | pickle.UnpicklingError):
            raise OSError("the process that reads and writes NetCDF has ended") from cause
        raise
    _helpers[os.getpid()] = helper
    if error:
        raise error
    return cast(T, answer)


def _start() -> "subprocess.Popen[bytes]":
    """It ends when its input does. Ctrl-C is for its caller to hear."""
    code = f"import sys; sys.path[:] = sys.argv[1:]; from {__name__} import serve; serve()"
    words, pipe = [sys.executable, "-c", code, *map(str, sys.path)], subprocess.PIPE
    settings = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    return subprocess.Popen(words, stdin=pipe, stdout=pipe, env=settings, start_new_session=True)


def serve() -> None:
    answers: BinaryIO = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # for whatever a library prints
    with suppress(EOFError, BrokenPipeError, pickle.UnpicklingError):
        while True:
            pickle.dump(_answer(*pickle.load(sys.stdin.buffer)), answers, pickle.HIGHEST_PROTOCOL)
            answers.flush()
    os._exit(0)


def _answer(call: Callable[..., Any], arguments: Any) -> tuple[Any, Exception | None]:
    try:
        return call(*arguments), None
    except Exception as error:
        return None, error
