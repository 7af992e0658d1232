"""The engine's threads start at its first use. A forked process has none of them, and would wait
for them for ever."""

import os

from ebbtide.errors import Error

_first_user: list[int] = []


def refuse_if_forked(since: int) -> None:
    """`since` is the process that began the work."""
    if since != os.getpid():
        raise Error(
            "this process was forked from one that had already used Ebbtide, whose threads it "
            'lacks. Start it with `multiprocessing.get_context("spawn")`, or use threads or '
            "`eb.submit` to run jobs side by side"
        )


def claim_threads() -> None:
    if not _first_user:
        _first_user.append(os.getpid())
    refuse_if_forked(_first_user[0])
