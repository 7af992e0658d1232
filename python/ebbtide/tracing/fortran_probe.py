"""Makes a Fortran program's hooks record what they set and read, for a comparison with gfortran."""

from collections.abc import Callable, Mapping
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from ebbtide.errors import Error
from ebbtide.tracing.array import Array, asarray
from ebbtide.tracing.control import record

#: The note of a model that runs a whole program, which `check` in Rust looks for.
RUNS_FORTRAN = "runs a Fortran program"
#: How the notes begin that name what `check` must say that it has not compared.
NOT_COMPARED = "not compared with gfortran: "


@dataclass
class Sighting:
    """One expression at one place: `before` or `after` the time loop, as each `turn` begins, or
    at a `file:line`."""

    place: str
    expression: str
    is_set: bool
    is_whole: bool = False
    is_logical: bool = False
    #: The outputs that hold it, each with that of its turns' numbers if it is forced.
    outputs: list[tuple[str, str]] = field(default_factory=list)


@dataclass
class Probe:
    source: Any = None
    settings: Mapping[str, Any] = field(default_factory=dict)
    sightings: list[Sighting] = field(default_factory=list)
    #: The first line in the time loop, and its last.
    loop: tuple[str, str] = "", ""
    #: Why a build cannot do what the trace does.
    obstacle: str = ""
    #: What hooks read that is not compared.
    passed_over: dict[str, None] = field(default_factory=dict)
    _watched: dict[str, None] = field(default_factory=dict)
    _count: int = 0

    def begin(self, source: Any, settings: Mapping[str, Any]) -> None:
        self.source, self.settings, self.sightings, self._watched = source, settings, [], {}
        self.obstacle = "`replace` changes the source" if settings["replace"] else ""

    def watcher(self, moment: str, which: str, variables: Any) -> Callable[[str, bool], None]:
        """For one call of a hook. What `each` reads is compared after the loop."""

        def see(expression: str, is_set: bool) -> None:
            if moment in ("at", "before", "after"):
                value = variables.get(expression)
                self._add(Sighting(which or moment, expression, is_set), value)
            elif moment == "each":
                self._watched[expression] = None

        return see

    def force(self, name: str, value: Any, variables: Any, turn: Any) -> None:
        earlier = (x for x in self.sightings if (x.place, x.expression) == ("turn", name))
        whole: Any = np.broadcast_to(asarray(value), variables.shape(name))
        self._add(next(earlier, None) or Sighting("turn", name, True), whole, turn)

    def end_loop(self, variables: Any) -> None:
        self.loop = variables.loop_lines()
        for expression in self._watched:
            try:
                self._add(Sighting("after", expression, False), variables.get(expression))
            except Error:  # It may have a subscript that only the loop keeps in range.
                self.passed_over[expression] = None

    def _add(self, sighting: Sighting, value: Any, turn: Any = None) -> None:
        if not isinstance(value, Array | np.ndarray | int | float):
            if sighting.is_set:
                self.obstacle = f"a hook sets `{sighting.expression}`, which is not only numbers"
            elif not isinstance(value, str):
                self.passed_over[sighting.expression] = None
            return
        kind = np.dtype(value.dtype if isinstance(value, Array) else np.asarray(value).dtype).kind
        sighting.is_whole, sighting.is_logical = kind == "i", kind == "b"
        self._count += 1
        names = f"fortran_{self._count}", f"fortran_{self._count}_turn"
        record(names[0], value * 1.0)
        if turn is not None:
            record(names[1], turn * 1.0)
        if not sighting.outputs:
            self.sightings.append(sighting)
        sighting.outputs.append(names)


PROBE: ContextVar[Probe | None] = ContextVar("what watches a program's hooks", default=None)
