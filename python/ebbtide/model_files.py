"""Runs a model's file, with the modules beside it.

Python has one table of modules. So each folder's modules are put aside while another folder's
model runs, and brought back with all that the user has set in them.
"""

import importlib
import os
import sys
import threading
import types
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from ebbtide.added_paths import AddedPaths
from ebbtide.edits import importing_from_source, note_imported, require_unedited
from ebbtide.errors import InputError
from ebbtide.user_modules import (
    Modules,
    homes,
    imported_by,
    neighbours,
    rivals,
    take,
    with_importers,
)

NAME = "__model__"
TURN = threading.RLock()


def check_edits(source: bytes, near: set[str]) -> None:
    """Refuses code that imports an edited module, at any remove and from any folder."""
    note_imported()
    for name in sorted(imported_by(source, near)):
        require_unedited(sys.modules[name])


class _Folders:
    def __init__(self) -> None:
        #: That of the last model, and whether it is on `sys.path` only for that.
        self.present, self.is_added = "", False
        self.aside: dict[str, Modules] = {}
        #: The caller's own modules that make way for the model's namesakes, while it is traced.
        self.displaced: Modules = {}
        self._paths, self._source = AddedPaths(), b""

    def enter(self, file: Path, source: bytes) -> None:
        self._paths.note_held()
        if (folder := str(file.parent)) != self.present:
            if self.is_added and self.present in sys.path:
                sys.path.remove(self.present)
                self._put_aside(with_importers(neighbours(self.present)))
            self.present, self.is_added = folder, folder not in map(os.path.realpath, sys.path)
        self._paths.turn_to(file, source)
        own = self.aside.pop(folder, {})
        others = rivals(folder) - self._paths.kept()
        self.displaced |= take(with_importers(others) | (own.keys() & sys.modules.keys()))
        sys.modules.update(own)
        sys.path[:] = [folder, *(each for each in sys.path if each != folder)]
        self._paths.begin()
        importlib.invalidate_caches()
        self._source = source
        self._check_edits()

    def finish(self) -> None:
        if self._source:
            self._paths.check_held()
            self._paths.check_found()
            self._check_edits()

    def _check_edits(self) -> None:
        own = {name for name, at in homes().items() if Path(at).is_relative_to(self.present)}
        check_edits(self._source, own | self._paths.names())

    def leave(self) -> None:
        self._paths.end()
        self._source = b""
        note_imported()
        self._put_aside(self.displaced.keys() & sys.modules.keys())
        sys.modules.update(self.displaced)
        self.displaced = {}

    def _put_aside(self, names: set[str]) -> None:
        self.aside.setdefault(self.present, {}).update(take(names))


FOLDERS = _Folders()


@contextmanager
def one_file_at_a_time() -> Iterator[None]:
    """Lasts through the trace, since a model may import as it runs."""
    with TURN, importing_from_source():
        try:
            yield
            FOLDERS.finish()
        finally:
            FOLDERS.leave()


def run_file(path: Path) -> types.ModuleType:
    """Runs a file afresh, as a module that can import its neighbours."""
    if not path.is_file():
        raise InputError(f"{path} does not exist")
    FOLDERS.enter(path.resolve(), source := path.read_bytes())
    module = sys.modules[NAME] = types.ModuleType(NAME)
    module.__file__ = str(path)
    # Cached bytecode is passed over: it can miss an edit made within the same second.
    exec(compile(source, path, "exec", dont_inherit=True), vars(module))
    return module
