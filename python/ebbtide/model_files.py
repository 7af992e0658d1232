"""Runs a model's file, with the modules beside it.

Python has one table of modules. So each folder's modules are put aside while another folder's
model runs, and brought back with all that the user has set in them.
"""

import functools
import importlib
import os
import re
import sys
import threading
import types
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ebbtide.edits import importing_from_source, is_edited, note_imported
from ebbtide.errors import InputError
from ebbtide.tracing.contents import is_installed, usage_of

Modules = dict[str, types.ModuleType]
NAME = "__model__"
TURN = threading.RLock()


class _Folders:
    def __init__(self) -> None:
        #: That of the last model, and whether it is on `sys.path` only for that.
        self.present, self.is_added = "", False
        self.aside: dict[str, Modules] = {}
        #: For each folder, those within it that its models have put on `sys.path`.
        self.within: dict[str, list[str]] = {}
        self._path: list[str] = []
        #: The caller's own modules that make way for the model's namesakes, while it is traced.
        self.displaced: Modules = {}

    def enter(self, folder: str, source: bytes) -> None:
        if folder != self.present:
            if self.is_added and self.present in sys.path:
                homes = self._homes_of(self.present)
                sys.path[:] = [
                    each for each in sys.path if not each or os.path.realpath(each) not in homes
                ]
                self._put_aside(_with_importers({x for x, at in _homes().items() if at in homes}))
            self.present, self.is_added = folder, folder not in map(os.path.realpath, sys.path)
        own, homes = self.aside.pop(folder, {}), self._homes_of(folder)
        self.displaced |= _take(_with_importers(_rivals(homes)) | (own.keys() & sys.modules.keys()))
        sys.modules.update(own)
        sys.path[:] = self._path = [*homes, *(each for each in sys.path if each not in homes)]
        importlib.invalidate_caches()
        note_imported()
        for name in sorted(_neighbours(folder) & _imported_by(source)):
            if is_edited(sys.modules[name]):
                raise InputError(
                    f"{_file(sys.modules[name])} has been edited since this Python imported it. "
                    f"Call `importlib.reload` on `{name}`, and on what imports from it"
                )

    def has_found_rivals(self) -> bool:
        """Notes the folders that the model has added, in which it may have missed its modules."""
        known = self.within.setdefault(self.present, [])
        added = [os.path.realpath(each) for each in sys.path if each not in self._path]
        new = [x for x in added if x.startswith(self.present + os.sep) and x not in known]
        known += dict.fromkeys(new)
        return bool(new and _rivals(self._homes_of(self.present)))

    def _homes_of(self, folder: str) -> list[str]:
        return [folder, *self.within.get(folder, ())]

    def leave(self) -> None:
        note_imported()
        self._put_aside(self.displaced.keys() & sys.modules.keys())
        sys.modules.update(self.displaced)
        self.displaced = {}

    def _put_aside(self, names: set[str]) -> None:
        self.aside.setdefault(self.present, {}).update(_take(names))


FOLDERS = _Folders()


@contextmanager
def one_file_at_a_time() -> Iterator[None]:
    """Lasts through the trace, since a model may import as it runs."""
    with TURN, importing_from_source():
        try:
            yield
        finally:
            FOLDERS.leave()


def run_file(path: Path) -> types.ModuleType:
    """Runs a file afresh, as a module that can import its neighbours."""
    if not path.is_file():
        raise InputError(f"{path} does not exist")
    FOLDERS.enter(str(path.resolve().parent), source := path.read_bytes())
    module = sys.modules[NAME] = types.ModuleType(NAME)
    module.__file__ = str(path)
    try:
        # Cached bytecode is passed over: it can miss an edit made within the same second.
        exec(compile(source, path, "exec", dont_inherit=True), vars(module))
    except (ImportError, AttributeError):
        if not FOLDERS.has_found_rivals():
            raise
        return run_file(path)
    return run_file(path) if FOLDERS.has_found_rivals() else module


def _file(module: types.ModuleType) -> str:
    """For a package with no `__init__.py`, its folder."""
    space = vars(module)
    return str(
        space.get("__file__")
        or next(iter(vars(space.get("__path__", module)).get("_path", ())), "")
    )


def _read(file: str) -> bytes:
    return Path(file).read_bytes() if os.path.isfile(file) else b""


def _take(names: set[str]) -> Modules:
    return {name: sys.modules.pop(name) for name in names}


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


def _neighbours(folder: str) -> set[str]:
    """The modules from a folder, or from any within it."""
    return {name for name, home in _homes().items() if Path(home).is_relative_to(folder)}


def _rivals(folders: list[str]) -> set[str]:
    """The modules from elsewhere that have namesakes in these folders."""
    places = [
        (name, Path(folder, name.partition(".")[0]))
        for name, home in _homes().items()
        if home not in folders
        for folder in folders
    ]
    return {
        name
        for name, place in places
        if place.with_suffix(".py").is_file() or (place / "__init__.py").is_file()
    }


def _with_importers(names: set[str]) -> set[str]:
    """With the user's other modules that may hold what they took from these."""
    imports = {name: _imports(_read(_file(sys.modules[name]))) for name in _homes() if names}
    while more := {name for name in imports if imports[name] & names} - names:
        names = names | more
    return names


def _imported_by(source: bytes) -> set[str]:
    """The user's modules that some code imports, at any remove, each with its whole package."""
    homes, found, queue = _homes(), set[str](), [source]
    for text in queue:
        if re.search(rb"\b(import_module|__import__)\b", text):  # It may name any of them.
            return {*homes}
        tops = {name.partition(".")[0] for name in _imports(text)}
        more = {name for name in homes if name.partition(".")[0] in tops} - found
        found |= more
        queue += (_read(_file(sys.modules[name])) for name in more)
    return found


@functools.lru_cache(1024)
def _imports(source: bytes) -> frozenset[str]:
    try:
        return frozenset(usage_of(compile(source, "", "exec", dont_inherit=True)).imports)
    except (SyntaxError, ValueError):
        return frozenset()
