"""Which list, dict or dataclass each place of a loop's state would hold in plain Python, after any
number of turns. Every turn moves them as the one that was traced did."""

from collections.abc import Callable, Collection
from typing import Any

from ebbtide.tracing.stand_ins import Sources, lineage, twins, with_other_names

#: For each place, those that its container may have come from.
Origins = dict[Any, set[Any]]


class Moves:
    def __init__(self, originals: Any, handed: Any, returned: Any) -> None:
        """Each has the containers by place: at the start, and before and after a turn."""
        self._originals, self._handed, self._returned = originals, handed, returned
        places = {id(x): path for path, x in handed.items()}
        self._origins: Origins = {}
        #: For each place, what a turn may put there that it was not handed.
        self.others: dict[Any, list[Any]] = {}
        for path, original in originals.items():
            x = handed[path] if returned.get(path) is original else returned.get(path)
            found = [] if x is None else lineage(x, as_far_as=places)
            self._origins[path] = {places[id(each)] for each in found if id(each) in places}
            self.others[path] = [each for each in found if id(each) not in places]

    def leading_to(self, place: Any) -> set[Any]:
        """The places whose containers may be in this one, sooner or later."""
        found = [place]
        for path in found:
            found += self._origins[path].difference(found)
        return {*found}

    def shared(self) -> set[Any]:
        """The places that may, in some turn, hold the same container as another."""
        starts = {id(x): self._originals[path] for path, x in self._handed.items()}
        pairs = [*twins(self._originals, {}) | twins(self._returned, starts)]
        seen = {*pairs}
        for pair in pairs:
            first, second = ([p for p, was in self._origins.items() if x in was] for x in pair)
            pairs += (new := {(p, q) for p in first for q in second if p != q} - seen)
            seen |= new
        return {path for pair in pairs for path in pair}

    def apart(self, is_older: Callable[[Any], bool]) -> set[Any]:
        """Places of which no two ever hold the same container."""
        from_outside = {path for path, found in self.others.items() if any(map(is_older, found))}
        single = self._originals.keys() - self.shared()
        return {path for path in single if from_outside.isdisjoint(self.leading_to(path))}

    def sources(self, turns: range, is_older: Callable[[Any], bool]) -> dict[Any, Sources]:
        """For each place after any of these numbers of turns, what it may hold that has another
        name. The cases are the numbers of turns that differ in their outcome."""
        history, ends = self._history(turns)
        found: dict[Any, Sources] = {path: [] for path in self._originals}
        for end in ends:
            for path, origins in history[end].items():
                found[path] += [(self._originals[origin], end) for origin in origins]
        for earlier in history[: turns[-1]]:
            others = {path: [x for p in earlier[path] for x in self.others[p]] for path in earlier}
            for path, named in with_other_names(others, is_older).items():
                found[path] += [(x, end) for x in named for end in ends]
        return {path: sources for path, sources in found.items() if sources}

    def _history(self, turns: range) -> tuple[list[Origins], Collection[int]]:
        """The origins after 0, 1, 2 turns until they repeat, and which of those `turns` give."""
        history: list[Origins] = []
        now = {path: {path} for path in self._originals}
        while len(history) <= turns[-1] and now not in history:
            history.append(now)
            now = {path: {q for p in now[path] for q in self._origins[p]} for path in now}
        size, again = len(history), history.index(now) if now in history else 0
        ends = {n if n < size else again + (n - again) % (size - again) for n in turns[:size]}
        return history, ends
