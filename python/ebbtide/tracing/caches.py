"""The values of a `cached_property` in a loop's state.

A part that the body builds anew works them out anew. One that it hands on keeps them from turn to
turn, however old they are, and takes them along to any other place.
"""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.errors import TraceError
from ebbtide.tracing.nest import attributes, cached_in, containers, entries, leaves, put
from ebbtide.tracing.stand_ins import Stale, lineage


def _cached(part: Any) -> dict[str, Any]:
    return {name: attributes(part)[name] for name in cached_in(part)}


def _set(part: Any, values: dict[str, Any]) -> None:
    for name in cached_in(part):
        del attributes(part)[name]
    attributes(part).update(values)


class Caches:
    def __init__(self, start: Any) -> None:
        #: What every turn finds, by the part's place.
        self._values = {path: _cached(part) for path, part in containers(start).items()}
        #: Those that the body fills from what it leaves unchanged.
        self._steady: dict[tuple[Any, str], None] = {}
        self._learnt: dict[Any, dict[str, Any]] = {}
        #: By place, those that a part may bring there from an earlier turn, out of date.
        self._brought: dict[Any, dict[str, Stale]] = {}
        self._newly_brought: list[tuple[Any, str, Stale]] = []

    def learn_brought(self) -> bool:
        """Adopts those that have been noted, and says whether there were any."""
        found, self._newly_brought = self._newly_brought, []
        for path, name, stale in found:
            self._brought.setdefault(path, {})[name] = stale
        return bool(found)

    def learn(self) -> bool:
        """Adopts what has been noted, and says whether the body was given something else."""
        self._values |= self._learnt
        return bool(self._learnt)

    def seed(self, state: Any) -> None:
        for path, part in containers(state).items():
            _set(part, self._values[path] | self._brought.get(path, {}))

    def end(self, last: Any) -> None:
        self.seed(last)
        for path, name in self._steady:
            getattr(containers(last)[path], name)

    @contextmanager
    def given(self, state: Any) -> Iterator[Any]:
        earlier = [(part, _cached(part)) for part in containers(state).values()]
        self.seed(state)
        try:
            yield state
        finally:
            for part, values in earlier:
                _set(part, values)

    def note(
        self, parts: Any, staying: Collection[Any], changes: Any, copy: Callable[[], Any]
    ) -> None:
        """Takes the `parts` that the body was given, with the places of those that it hands on and
        the keys that it changes. `copy` makes another such state."""
        for path, part in parts.items():
            before, values = self._values[path], {}
            for name, value in _cached(part).items() if path in staying else ():
                if before.get(name) is value:
                    values[name] = value
                elif not _is_plain(value) and _rests_on(changes, copy(), path, name):
                    values[name] = _outdated(part, name)
                else:
                    self._steady[path, name] = None
            if values.keys() != before.keys() or any(values[x] is not before[x] for x in values):
                self._learnt[path] = values

    def note_brought(self, arrivals: Any, changes: Any, copy: Callable[[], Any]) -> None:
        """Takes the parts that the body puts in another's place, and by place the keys that it
        changes in any part that is ever there."""
        for path, part in arrivals.items():
            held = {name: value for x in lineage(part) for name, value in _cached(x).items()}
            for name in held.keys() - self._brought.get(path, {}).keys():
                if not _is_plain(held[name]) and _rests_on(changes, copy(), path, name):
                    self._newly_brought.append((path, name, _outdated(part, name)))


def _outdated(part: Any, name: str) -> Stale:
    return Stale(
        f"`{type(part).__name__}.{name}` is cached, so it would keep the value of "
        "an earlier turn. Make it a `property`, or read it once before the loop"
    )


def _is_plain(value: Any) -> bool:
    return all(isinstance(x, int | float | str | np.generic | np.ndarray) for x in leaves(value))


def _rests_on(changes: Any, state: Any, place: Any, name: str) -> bool:
    parts, found = containers(state), [True]
    for path, keys in changes.items():
        for key in keys & entries(parts[path]).keys():
            put(parts[path], key, Stale(name))

    def read() -> bool:
        try:
            found[0] = any(isinstance(x, Stale) for x in leaves(getattr(parts[place], name, None)))
        except TraceError as error:
            error.withdrawn()
            found[0] = True
        return False

    _native.tentatively(read)
    return found[0]
