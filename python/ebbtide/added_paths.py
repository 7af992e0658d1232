"""The folders that a model puts on `sys.path`, and the modules that it imports from them.

They make way when another model's file is run, so that Python looks afresh for what that imports.
If it finds the same file, it gets the same module, with all that the user has set in it.
"""

import ast
import os
import sys
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from importlib import import_module
from importlib.abc import Loader
from importlib.machinery import ModuleSpec, PathFinder
from itertools import chain
from pathlib import Path
from types import ModuleType
from typing import Any

from ebbtide.edits import PATHS_ADDED
from ebbtide.errors import InputError
from ebbtide.path_lines import folders_of, run_lines
from ebbtide.user_modules import (
    Modules,
    file_of,
    homes,
    imported_by,
    imports_of,
    neighbours,
    take,
    with_importers,
)


@dataclass
class _Added:
    entries: list[str] = field(default_factory=list)
    modules: Modules = field(default_factory=dict)


class AddedPaths:
    def __init__(self) -> None:
        self._file, self._source = Path(), b""
        #: By the id of an import, its spec and the modules that it got, which may have made way.
        self._held: dict[int, tuple[Any, Modules]] = {}
        self._by_file: dict[Path, _Added] = defaultdict(_Added)
        #: The path before the present model's first run, and after its last.
        self._first_path: list[str] = []
        self._last_path: list[str] = []
        #: By its file, each module that has made way, with the others from its folder.
        self._idle: dict[str, Modules] = {}
        #: Those that must add their folders again, at the line that imports them.
        self._waiting: Modules = {}
        #: Whether the last run was of this very model, and had the right modules.
        self._is_repeat = False
        #: For each model, the files that Python has looked for and found while it ran.
        self._found: dict[tuple[Path, bytes], set[str]] = defaultdict(set)
        #: The user's modules that were there when it last began, or that had made way.
        self._earlier: list[ModuleType] = []
        #: While a model runs, the path and the modules that it began with.
        self._before: tuple[list[str], set[str]] | None = None

    def note_held(self) -> None:
        """Call it before any module makes way."""
        known = homes()
        for importer in (sys.modules[name] for name in known):
            held = self._held.setdefault(id(importer.__spec__), (importer.__spec__, {}))[1]
            for name in imports_of(importer) & known.keys():
                held.setdefault(name, sys.modules[name])

    def turn_to(self, file: Path, source: bytes) -> None:
        last, is_other_folder = self._by_file[self._file], file.parent != self._file.parent
        if (file, source) == (self._file, self._source):
            if not self._is_untouched():
                self._first_path = []
            return
        self._is_repeat = False
        is_edit, last_folder = file == self._file, str(self._file.parent)
        self._file, self._source = file, source
        self._restore_path(last.entries)
        last.entries = []
        known, usual = homes(), {*map(os.path.realpath, sys.path)}
        own = {k: known[k] for k, x in last.modules.items() if k in known and sys.modules[k] is x}
        own = {name: home for name, home in own.items() if home not in usual}
        beside = neighbours(last_folder) if is_other_folder else set()
        for home in {*own.values()}:
            # One that holds what it took from another folder may not suit the next model.
            names = {name for name in own if own[name] == home}
            names -= set() if is_edit else with_importers((own.keys() - names) | beside)
            family = {name: sys.modules[name] for name in names}
            self._idle |= {os.path.realpath(file_of(x)): family for x in family.values()}
        gone = with_importers({*own}) if is_other_folder else {*own}
        last.modules = {k: x for k, x in last.modules.items() if k not in sys.modules} | take(gone)
        if is_edit:
            last.modules = {}

    def _is_untouched(self) -> bool:
        return [x for x in self._last_path if x in sys.path] == sys.path

    def _restore_path(self, added: list[str]) -> None:
        """A model may have moved the caller's folders too. They go back unless the caller has
        changed the path since."""
        is_untouched = self._is_untouched()
        for entry in added:
            if entry in sys.path:
                sys.path.remove(entry)
        if is_untouched and all(x in self._first_path for x in sys.path):
            sys.path.sort(key=self._first_path.index)
        self._first_path = []

    def kept(self) -> set[str]:
        """The modules that are there from the last run of this very model."""
        modules = self._by_file[self._file].modules
        return {name for name in modules if sys.modules.get(name) is modules[name]}

    def begin(self) -> None:
        self._before = [*sys.path], {*sys.modules}
        self._first_path = self._first_path or [*sys.path]
        for name, module in self._by_file[self._file].modules.items():
            sys.modules.setdefault(name, module)
        known = homes()
        self._earlier = [sys.modules[name] for name in known]
        self._earlier += (x for family in self._idle.values() for x in family.values())
        adders = {name for name in known if _must_add(sys.modules[name], self._is_repeat)}
        tops = {name.partition(".")[0] for name in with_importers(adders)}
        self._waiting = take({name for name in known if name.partition(".")[0] in tops})
        self._is_repeat = False
        sys.meta_path.insert(0, self)

    def check_held(self) -> None:
        """A module that stays may hold what it took from a folder that another model added."""
        for importer in sorted(imported_by(self._source)):
            for name, held in self._held.get(id(sys.modules[importer].__spec__), (0, {}))[
                1
            ].items():
                with suppress(ImportError):
                    now, then = (os.path.realpath(file_of(x)) for x in (import_module(name), held))
                    if now != then:
                        raise InputError(
                            f"`{importer}` has imported {then} for another model, but this one "
                            f"would get {now}. Call `importlib.reload` on `{importer}`"
                        )

    def check_found(self) -> None:
        """Python does not look for a module that it has, though the path now leads to another."""
        assert self._before
        found, first = self._found[self._file, self._source], _imported_first(self._source)
        usual = [*self._before[0]]
        for entry in self._by_file[self._file].entries:  # They stay from this model's last run.
            with suppress(ValueError):
                usual.remove(entry)
        for name in sorted(x for x in imported_by(self._source, set()) if "." not in x):
            had = os.path.realpath(file_of(module := sys.modules[name]))
            if module not in self._earlier or module.__name__ != name:
                found.add(had)  # It may have been put there on purpose.
            path = usual if name in first else sys.path
            spec = None if had in found else PathFinder.find_spec(name, path)
            if spec and spec.origin and (due := os.path.realpath(spec.origin)) != had:
                raise InputError(
                    f"this Python has imported {had} as `{name}`, but this model would get {due}. "
                    f"If it means that one, call `importlib.reload` on `{name}`, and on what "
                    "imports from it. If not, import it in the model's first lines"
                )
        self._is_repeat = True

    def end(self) -> None:
        for name, module in self._waiting.items():
            sys.modules.setdefault(name, module)
        self._waiting = {}
        if self._before:
            self.note_held()
            added, new = self._by_file[self._file], Counter(sys.path) - Counter(self._before[0])
            added.entries = [*(x for x in added.entries if x in self._before[0]), *new.elements()]
            added.modules |= {name: sys.modules[name] for name in self.names()}
            self._idle = {
                file: family
                for file, family in self._idle.items()
                if not any(sys.modules.get(name) is x for name, x in family.items())
            }
            self._before, self._last_path = None, [*sys.path]
            sys.meta_path.remove(self)

    def names(self) -> set[str]:
        """The modules that the running model has from folders that it has added."""
        if not self._before:
            return set()
        (path, earlier), added = self._before, self._by_file[self._file]
        usual = {*map(os.path.realpath, Counter(path) - Counter(added.entries))}
        return {
            name
            for name, home in homes().items()
            if home not in usual and (name not in earlier or name in added.modules)
        }

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if name in self._waiting and not target:
            return ModuleSpec(name, _AddingAgain(self._waiting))
        if target:
            return None
        finders = (x for x in sys.meta_path if x is not self and hasattr(x, "find_spec"))
        spec = next(filter(None, (finder.find_spec(name, path) for finder in finders)), None)
        file = os.path.realpath(spec.origin) if spec and spec.origin else ""
        self._found[self._file, self._source].add(file)
        family = self._idle.get(file, {})
        if name not in family:
            return spec
        adders = {k for k, x in family.items() if k not in sys.modules and _must_add(x, False)}
        imports = {k: imports_of(x) for k, x in family.items() if adders and k not in sys.modules}
        while more := {k for k in imports if imports[k] & adders} - adders:
            adders |= more
        tops = {k.partition(".")[0] for k in adders}
        self._waiting |= {k: family[k] for k in imports if k.partition(".")[0] in tops}
        for k in family.keys() - self._waiting.keys() - {name}:
            sys.modules.setdefault(k, family[k])
        is_waiting = name in self._waiting
        return ModuleSpec(name, _AddingAgain(self._waiting) if is_waiting else _Again(family[name]))


def _imported_first(source: bytes) -> set[str]:
    """The modules that a model's first lines import, before anything can have changed the path."""
    found: set[str] = set()
    for statement in ast.parse(source).body:
        match statement:
            case ast.Import(aliases):
                names = [alias.name for alias in aliases]
            case ast.ImportFrom(str(name)):
                names = [name]
            case ast.Expr(ast.Constant()):
                names = []
            case _:
                break
        for more in (imported_by(f"import {name}".encode(), set(), at_once=True) for name in names):
            if any(any(PATHS_ADDED.get(sys.modules[each], ())) for each in more):
                return found
            found |= more
    return found


def _lost_entries(module: ModuleType) -> list[list[str]]:
    """Of what it has put at the front of the path and at its end, all that is no longer there."""
    return [[x for x in part if x not in sys.path] for part in PATHS_ADDED.get(module, [[], []])]


def _must_add(module: ModuleType, is_repeat: bool) -> bool:
    """Whether its import may change the path as that now is."""
    if any(_lost_entries(module)):
        return True
    return not is_repeat and module in PATHS_ADDED and bool(folders_of(module))


class _AddingAgain(Loader):
    """Brings back a module that has been run before, and what its run did to the path."""

    def __init__(self, waiting: Modules) -> None:
        self._waiting = waiting

    def exec_module(self, module: ModuleType) -> None:
        module = sys.modules[module.__name__] = self._waiting[module.__name__]
        front, back = _lost_entries(module)
        if is_exact := self._shows_its_additions(module):
            run_lines(module, self._import)
        for name in sorted(imports_of(module)):
            self._import(name)
        if not is_exact:
            sys.path[:] = [*front, *(x for x in sys.path if x not in front + back), *back]

    def _import(self, name: str) -> None:
        if name in self._waiting:
            import_module(name)

    def _shows_its_additions(self, module: ModuleType) -> bool:
        """Whether its lines and its imports account for all that it has added."""
        if module not in PATHS_ADDED or (folders := folders_of(module)) is None:
            return False
        for name in imports_of(module) & self._waiting.keys():
            other = self._waiting[name]
            folders += chain(*PATHS_ADDED.get(other, ()), folders_of(other) or ())
        return {*chain(*PATHS_ADDED[module])} <= {*folders}


class _Again(Loader):
    """Brings back a module that has been run before."""

    def __init__(self, module: ModuleType) -> None:
        self._module = module

    def exec_module(self, module: ModuleType) -> None:
        sys.modules[module.__name__] = self._module
