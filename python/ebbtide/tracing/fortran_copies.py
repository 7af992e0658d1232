"""A hook reads copies of a Fortran program's variables, so a change to one would be lost."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from ebbtide.tracing.array import refuse


class Copies:
    """What the hooks of one program have read, and could change in place."""

    def __init__(self) -> None:
        #: Each with its expression, and with its contents as the program last saw them.
        self._parts: list[tuple[str, Any, Any]] = []

    def hand_out(self, expression: str, value: Any) -> Any:
        self._parts += [(expression, part, _contents(part)) for part in _parts(value)]
        return value

    def give_back(self, variable: str, value: Any) -> None:
        """A change is not lost if the program gets the copy, or a new value for its variable."""
        given = [*_parts(value)]

        def is_given(part: Any) -> bool:
            if isinstance(part, np.ndarray):
                return any(
                    isinstance(x, np.ndarray) and np.may_share_memory(x, part) for x in given
                )
            return any(x is part for x in given)

        self._parts = [
            (name, part, _contents(part) if name == variable or is_given(part) else contents)
            for name, part, contents in self._parts
        ]

    def require_unchanged(self) -> None:
        for name, part, contents in self._parts:
            if not _is_same(_contents(part), contents):
                refuse(
                    f"a hook changed what it read of `{name}`, which is only a copy. To change the "
                    f'program, assign it to `variables["{name}"]`. Otherwise copy it first'
                )


def _parts(value: Any) -> Iterator[Any]:
    if isinstance(value, dict | list | np.ndarray):
        yield value
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _parts(item)


def _contents(part: Any) -> list[Any]:
    if isinstance(part, np.ndarray):
        return [part.tobytes()]
    return [*part, *part.values()] if isinstance(part, dict) else [*part]


def _is_same(now: list[Any], then: list[Any]) -> bool:
    def is_same(a: Any, b: Any) -> bool:
        return a is b or (isinstance(a, bytes) and a == b)

    return len(now) == len(then) and all(map(is_same, now, then))
