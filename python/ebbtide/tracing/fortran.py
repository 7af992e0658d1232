"""Fortran that is traced as it stands: routines that a model calls, and whole programs."""

import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, Literal, TypedDict, Unpack

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.tracing.array import asarray
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.control import IS_IN_A_STEP, NOTES, count_of
from ebbtide.tracing.fortran_copies import Copies
from ebbtide.tracing.fortran_probe import NOT_COMPARED, PROBE, RUNS_FORTRAN
from ebbtide.tracing.positions import note_position
from ebbtide.tracing.side_effects import call_for_all_turns

File = str | os.PathLike[str]
Hook = Callable[["Variables"], object]
StepHook = Callable[["Variables", Any], Any]


class Options(TypedDict, total=False):
    """docs/fortran.md explains them."""

    replace: Mapping[str, Any]
    omit: Sequence[str]
    unset: float
    most: int | Mapping[str, int]
    slopes: Literal["turns"]
    scratch: Sequence[str]
    folder: File
    most_statements: int


class Fortran:
    """Source files, in any order. The other arguments are what a compiler's flags would say.

    `real=8` computes single precision in double. `fixed` says which form all the files have, where
    their extensions do not, and `line_length` is the last column that counts in fixed form.
    """

    def __init__(
        self,
        paths: File | Iterable[File],
        *,
        defines: Mapping[str, object] | None = None,
        includes: Sequence[File] = (),
        real: Literal[4, 8] = 4,
        fixed: bool | None = None,
        line_length: int | None = None,
    ) -> None:
        self.paths = [*map(Path, [paths] if isinstance(paths, str | os.PathLike) else paths)]
        if not self.paths or real not in (4, 8):
            raise InputError("`eb.Fortran` takes at least one file, and `real` must be 4 or 8")
        self.flags = _macros(defines or {}), includes, fixed, line_length, real == 8
        self._source = _native.FortranSource(self.paths, self.flags)

    def __repr__(self) -> str:
        return f"<Fortran of {', '.join(path.name for path in self.paths)}>"

    @property
    def obstacles(self) -> list[str]:
        """Each statement that is refused if a trace reaches it, as `file:line: reason`."""
        return self._source.obstacles

    def library(self, **options: Unpack[Options]) -> "Library":
        """Its routines, to call from a model."""
        return Library(self._source, self._settings(options))

    def run(
        self,
        comm: Comm,
        time_loop: str | None = None,
        *,
        before: Hook | None = None,
        each: StepHook | None = None,
        after: Hook | None = None,
        end: Hook | None = None,
        at: Mapping[str, Hook] | None = None,
        forcing: Mapping[str, StepHook] | None = None,
        steps: int | None = None,
        period: int = 1,
        peel: int = 0,
        arguments: Sequence[object] = (),
        stdin: File | None = None,
        **options: Unpack[Options],
    ) -> list[str]:
        """Traces the main program as this rank. `time_loop` is the `file:line` of its DO statement.

        Hooks get the `Variables`: `before` and `after` the loop, at the `end` of the program, or
        `at` a line. `each` also gets the number of the step that has just ended. Each function of
        `forcing` gives its variable a value as a step begins. Returns the unrolled loops.
        """
        if time_loop is None and (before or each or after or forcing):
            raise InputError("`before`, `each`, `after` and `forcing` need a `time_loop`")
        hooks: dict[tuple[str, str], Any] = {("at", site): f for site, f in (at or {}).items()}
        hooks |= {("forcing", name): f for name, f in (forcing or {}).items()}
        hooks |= {("before", ""): before, ("each", ""): each, ("after", ""): after}
        hooks["end", ""] = end

        probe, copies = PROBE.get() if comm.size == 1 else None, Copies()

        def call(moment: str, variables: Any, which: str, step: Any) -> Any:
            if probe and moment == "after":
                probe.end_loop(variables)
            if (hook := hooks[moment, which]) is None:
                return None
            token = IS_IN_A_STEP.set(step is not None)
            try:
                see = probe.watcher(moment, which, variables) if probe else None
                seen = Variables(variables, see, copies)
                value = hook(seen) if step is None else _for_all_turns(moment, hook, seen, step)
                if moment == "forcing":
                    copies.give_back(which, value)
                if probe and moment == "forcing":
                    probe.force(which, value, variables, step)
            finally:
                IS_IN_A_STEP.reset(token)
            return _given(value) if moment == "forcing" else None

        note_position("a Fortran program")
        settings = self._settings(options) | {
            "time_loop": time_loop,
            "steps": None if steps is None else count_of(steps, "steps"),
            "period": count_of(period, "turns in a period"),
            "peel": count_of(peel, "turns to peel"),
            "arguments": [*map(str, arguments)],
            "stdin": stdin,
            "at": [*(at or {})],
            "forcing": [*(forcing or {})],
            "watches_turns": each is not None,
            "runs_to_its_end": end is not None,
        }
        NOTES.get()[RUNS_FORTRAN] = ""
        if probe:
            probe.begin(self, settings)
        if end:
            NOTES.get()[NOT_COMPARED + "what the hook `end` reads"] = ""
        unrolled = self._source.run(comm._comm, settings, call)
        copies.require_unchanged()
        return unrolled

    def _settings(self, options: Options) -> dict[str, Any]:
        for name in options.keys() - Options.__annotations__.keys():
            raise TypeError(
                f"there is no option `{name}`, only {', '.join(Options.__annotations__)}"
            )
        if options.get("slopes", "turns") != "turns":
            raise InputError(f'`slopes` can only be "turns", not {options["slopes"]!r}')
        most = options.get("most", {})
        limits = most.items() if isinstance(most, Mapping) else [("", most)]
        return {
            "replace": {name.lower(): _given(x) for name, x in options.get("replace", {}).items()},
            "omit": _names(options.get("omit", ())),
            "unset": options.get("unset"),
            "most": [(site, count_of(turns, "turns")) for site, turns in limits],
            "means_turns": "slopes" in options,
            "scratch": _names(options.get("scratch", ())),
            "folder": os.fspath(options.get("folder", self.paths[0].parent)),
            "most_statements": options.get("most_statements"),
        }


@dataclass(frozen=True)
class Library:
    """A source's routines. It never changes: `after` and `setting` give another."""

    _source: Any
    _settings: dict[str, Any]
    _setup: tuple[Any, ...] = ()

    def __call__(self, routine: str, /, *arguments: Any, columns: int = 0, **named: Any) -> Any:
        """Gives a function's result, or what a subroutine leaves in each of these arguments.

        An array has Fortran's last dimension first. After those, `columns` more axes run over
        separate calls. An elemental routine takes arrays of any shape.
        """
        return self._trace(routine, arguments, columns, named)[0]

    def unrolled(self, routine: str, /, *arguments: Any, columns: int = 0, **named: Any) -> Any:
        """The loops that such a call runs turn by turn, as `file:line: reason`."""
        return self._trace(routine, arguments, columns, named)[1]

    def after(self, routine: str, /, *arguments: Any, **named: Any) -> "Library":
        """The library with its modules' and saved variables as this call leaves them."""
        return replace(self, _setup=(*self._setup, _call(routine, arguments, 0, named)))

    def setting(self, variables: Mapping[str, Any]) -> "Library":
        """The library with these values in its modules' variables."""
        return replace(self, _setup=(*self._setup, ("", [], 0, _given(variables))))

    def _trace(self, routine: str, arguments: Any, columns: int, named: Any) -> Any:
        note_position("a Fortran routine")
        NOTES.get()[NOT_COMPARED + "the Fortran routines that the model calls"] = ""
        calls = [*self._setup, _call(routine, arguments, columns, named)]
        return self._source.call(self._settings, calls)


class Variables:
    """What the source can see at a hook, by Fortran's own names and subscripts."""

    def __init__(
        self, variables: Any, see: Callable[[str, bool], None] | None, copies: Copies
    ) -> None:
        self._variables, self._see, self._copies = variables, see, copies

    def __getitem__(self, expression: str) -> Any:
        """It is plain if it is known while tracing. An array has Fortran's last dimension first."""
        if self._see:
            self._see(expression, False)
        return self._copies.hand_out(expression, self._variables.get(expression))

    def __setitem__(self, variable: str, value: Any) -> None:
        self._variables.set(variable, _given(value))
        self._copies.give_back(variable, value)
        if self._see:
            self._see(variable, True)


def _for_all_turns(moment: str, hook: StepHook, variables: Variables, step: Any) -> Any:
    """One call stands for many turns, so it is held to the rules of a loop's body."""
    values = []

    def call(_: Sequence[Any]) -> list[Any]:
        variables._variables.start_afresh()
        values.append(hook(variables, step))
        return [asarray(values[-1])] if moment == "forcing" and values[-1] is not None else []

    call_for_all_turns(moment, call, (), hook, is_sure=True)
    return values[0]


def _macros(defines: Mapping[str, object]) -> list[str]:
    """To the preprocessor a word such as `True` is 0, and whatever is defined passes `#ifdef`."""
    macros = []
    for name, value in defines.items():
        if isinstance(value, bool | np.bool_):
            macros += [f"{name}=1"] * bool(value)
        elif isinstance(value, str | int | float | np.number):
            macros.append(f"{name}={value}")
        else:
            raise InputError(
                f"the macro `{name}` must be a number, a string, True to define it or False to "
                f"leave it undefined, not {value!r}"
            )
    return macros


def _names(names: Sequence[str]) -> list[str]:
    return [name.lower() for name in ([names] if isinstance(names, str) else names)]


def _call(routine: str, arguments: Any, columns: int, named: Mapping[str, Any]) -> Any:
    given = [(None, _given(x)) for x in arguments] + [(k, _given(x)) for k, x in named.items()]
    return routine, given, count_of(columns, "axes of columns"), {}


def _given(value: Any) -> Any:
    """A copy, in which a list is always one of strings or of a derived type."""
    if isinstance(value, Mapping):
        return {name: _given(part) for name, part in value.items()}
    if isinstance(value, list | tuple):
        is_of_objects = any(isinstance(item, Mapping | str | None) for item in value)
        return [*map(_given, value)] if is_of_objects else tuple(value)
    if isinstance(value, np.ndarray | complex) and np.iscomplexobj(value):
        return {"re": np.real(value), "im": np.imag(value)}
    return value.copy() if isinstance(value, np.ndarray) else value
