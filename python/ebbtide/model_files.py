"""Runs a model's file, with the modules beside it as they are now.

Python has one table of modules. So each folder's modules are put aside while another folder's
model runs, and brought back with all that the user has set in them.
"""

import functools
import importlib
import os
import sys
import threading
import types
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ebbtide.errors import InputError
from ebbtide.tracing.contents import is_installed, usage_of

Modules = dict[str, types.ModuleType]
NAME = "__model__"
TURN = threading.RLock()


class _Folders:
    #: That of the last model, and whether it is on `sys.path` only for that.
    present: str | None = None
    is_added = False

    def __init__(self) -> None:
        self.aside: dict[str, Modules] = {}
        #: What each neighbour's file held when it was first traced.
        self.sources: dict[str, bytes] = {}

    def enter(self, folder: str) -> None:
        if folder != self.present:
            if self.is_added and self.present in sys.path:
                sys.path.remove(self.present)
            for other in {self.present if self.is_added else None, *_rivals(folder)} - {None}:
                self.aside.setdefault(str(other), {}).update(_take(_neighbours(str(other))))
            sys.modules.update(self.aside.pop(folder, {}))
            self.present, self.is_added = folder, folder not in sys.path
        sys.path[:] = [folder, *(each for each in sys.path if each != folder)]
        own = _neighbours(folder)
        if edited := [module for module in own.values() if self._is_edited(_file(module))]:
            for module in _take(own).values():  # The others may hold what they took from these.
                self.sources.pop(_file(module), None)
            for cached in filter(None, (vars(module).get("__cached__") for module in edited)):
                Path(cached).unlink(missing_ok=True)  # It can miss an edit within the same second.
        importlib.invalidate_caches()

    def _is_edited(self, file: str) -> bool:
        return file in self.sources and self.sources[file] != _read(file)

    def note_sources(self) -> None:
        for module in _neighbours(self.present).values() if self.present else ():
            self.sources.setdefault(_file(module), _read(_file(module)))


FOLDERS = _Folders()


@contextmanager
def one_file_at_a_time() -> Iterator[None]:
    """Lasts through the trace, since a model may import as it runs."""
    with TURN:
        try:
            yield
        finally:
            FOLDERS.note_sources()


def run_file(path: Path) -> types.ModuleType:
    """Runs a file afresh, as a module that can import its neighbours."""
    if not path.is_file():
        raise InputError(f"{path} does not exist")
    FOLDERS.enter(str(path.resolve().parent))
    module = sys.modules[NAME] = types.ModuleType(NAME)
    module.__file__ = str(path)
    # Cached bytecode is passed over: it can miss an edit made within the same second.
    exec(compile(path.read_bytes(), path, "exec", dont_inherit=True), vars(module))
    return module


def _file(module: types.ModuleType) -> str:
    """For a package with no `__init__.py`, its folder."""
    space = vars(module)
    return str(
        space.get("__file__")
        or next(iter(vars(space.get("__path__", module)).get("_path", ())), "")
    )


def _read(file: str) -> bytes:
    return Path(file).read_bytes() if os.path.isfile(file) else b""


def _take(modules: Modules) -> Modules:
    return {name: sys.modules.pop(name) for name in modules}


def _homes() -> dict[str, str]:
    """For each module that the user has written, the folder that it was imported from."""
    found = {}
    for name, module in [*sys.modules.items()]:
        top = name.partition(".")[0]
        if type(module) is not types.ModuleType or top.startswith("__"):
            continue
        if top in sys.stdlib_module_names or is_installed(module):
            continue
        file = Path(_file(module))
        is_package = file.name == "__init__.py"
        depth = name.count(".") + is_package
        if file.name and (file.suffix == ".py" or file.is_dir()) and depth < len(file.parents):
            found[name] = os.path.realpath(file.parents[depth])
    return found


def _rivals(folder: str) -> set[str]:
    """The folders from which namesakes of this one's modules were imported."""
    return {
        home
        for name, home in _homes().items()
        if home != folder and "." not in name
        if Path(folder, name + ".py").is_file() or Path(folder, name, "__init__.py").is_file()
    }


def _neighbours(folder: str) -> Modules:
    """The modules from a folder, and those of the user's others that import any of them."""
    homes = _homes()
    found = {name for name in homes if homes[name] == folder}
    imports = {name: _imports(_read(_file(sys.modules[name]))) for name in homes if found}
    while more := {name for name in imports if imports[name] & found} - found:
        found |= more
    return {name: sys.modules[name] for name in found}


@functools.lru_cache(1024)
def _imports(source: bytes) -> frozenset[str]:
    try:
        return frozenset(usage_of(compile(source, "", "exec", dont_inherit=True)).imports)
    except (SyntaxError, ValueError):
        return frozenset()
