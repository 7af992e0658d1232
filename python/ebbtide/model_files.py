"""Runs a model that is given by name as a new Python would: with fresh imports of the user's
modules, and leaving none of them behind. See journal/fresh-imports.md."""

import contextlib
import gc
import importlib
import marshal
import os
import struct
import sys
import threading
import traceback
from collections.abc import Callable, Collection
from importlib.machinery import ModuleSpec, SourceFileLoader
from importlib.util import MAGIC_NUMBER, cache_from_source
from pathlib import Path
from types import CodeType, ModuleType, TracebackType
from typing import Any, Self, TypeVar

from ebbtide.errors import InputError
from ebbtide.model_handles import close_files, handles_now
from ebbtide.user_modules import is_the_users, loaded, top

NAME = "__model__"
#: Python has one table of modules, which a trace in another thread would see changed.
TURN = threading.RLock()
Traced = TypeVar("Traced")


def afresh(
    name: str, trace: Callable[[], Traced], are_same: Callable[[Traced, Traced], bool]
) -> Traced:
    """Calls `trace`, which imports the model of this name.

    The caller may have imported some of the same files, and then edited them or set values in
    their modules. Nothing tells which is meant, so both must give the same program.
    """
    file = name.rpartition(":")[0]
    folder = Path(file).resolve().parent if file.endswith(".py") else None
    with TURN:
        with _Imports(folder) as imports:
            try:
                fresh = trace()
            except Exception as error:
                if shared := imports.shared():
                    error.add_note(f"`{name}` ran with a fresh import of {_advice(shared)}")
                raise
        if not (shared := imports.shared()):
            return fresh
        refusal = InputError(
            f"`{name}` is another model with fresh imports than with this Python's own "
            + _advice(shared)
        )
        try:
            with _Imports(folder, kept=imports.compatible()):
                other = trace()
        except Exception as error:
            raise refusal from error
    if not are_same(fresh, other):
        raise refusal
    return fresh


def _advice(modules: list[str]) -> str:
    return (
        ", ".join(f"`{name}`" for name in modules)
        + ". If you have edited a module, call `importlib.reload` on it, and on what imports from "
        "it. If you have set values in one, import the model's function and pass that"
    )


def run_file(path: Path) -> ModuleType:
    if not path.is_file():
        raise InputError(f"{path} does not exist")
    module = sys.modules[NAME] = ModuleType(NAME)
    module.__file__ = str(path)
    exec(_compiled(path), vars(module))
    return module


def _compiled(file: str | Path) -> CodeType:
    """Cached bytecode is passed over: it can miss an edit made within the same second."""
    return compile(Path(file).read_bytes(), file, "exec", dont_inherit=True)


def refuse_stale_bytecode() -> None:
    """Python trusts bytecode by its source's size and second, so a reload can miss an edit."""
    for name, file in loaded().items():
        if file.endswith(".py") and is_the_users(name, file, sys.path) and _is_stale(file):
            raise InputError(
                f"Python's cached bytecode has missed your last edit to {file}, which kept the "
                f"file's size and its time to the second. Save it again, and reload `{name}`"
            )


def _is_stale(file: str) -> bool:
    with contextlib.suppress(OSError, SyntaxError):
        source, cached = os.stat(file), Path(cache_from_source(file)).read_bytes()
        header = MAGIC_NUMBER + struct.pack("<3I", 0, int(source.st_mtime) % 2**32, source.st_size)
        return cached.startswith(header) and marshal.loads(cached[len(header) :]) != _compiled(file)
    return False


def _load_code_by(method: Any) -> None:
    """With none, the class inherits its method again."""
    loader: Any = SourceFileLoader
    if method:
        loader.get_code = method
    else:
        del loader.get_code


class _Imports:
    """Meanwhile the model's `folder` is first on the path, and the user's modules are imported
    anew, but for those that are `kept`."""

    has_left_modules = False

    def __init__(self, folder: Path | None, kept: Collection[str] = ()) -> None:
        self._folder, self._list, self._path = folder, sys.path, [*sys.path]
        self._before, self._kept = dict(sys.modules), kept
        #: The files of the caller's modules that make way, and of those that are imported.
        self._aside = {name: file for name, file in loaded().items() if self._yields(name, file)}
        self._found: dict[str, str] = {}

    def _yields(self, name: str, file: str) -> bool:
        """A library makes way for a namesake beside the model."""
        forms = f"{top(name)}.py", f"{top(name)}/__init__.py"
        folder = self._folder
        is_hidden = folder and any((folder / form).is_file() for form in forms)
        return bool(is_hidden) or is_the_users(name, file, self._path)

    def __enter__(self) -> Self:
        # Files that `close_files` did not know or reach may wait in cycles.
        if _Imports.has_left_modules:
            gc.collect()
        _Imports.has_left_modules, self._handles = True, handles_now()
        for name in {*self._aside, NAME}.difference(self._kept):
            sys.modules.pop(name, None)
        sys.path[:0] = [str(self._folder)] if self._folder else []
        sys.meta_path.insert(0, self)
        # A file that is loaded by its path passes no finder.
        self._own_loading, usual = vars(SourceFileLoader).get("get_code"), SourceFileLoader.get_code

        def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
            is_ours = is_the_users(name or "", os.path.abspath(loader.path), self._path)
            is_plain = type(loader) is SourceFileLoader
            return _compiled(loader.path) if is_ours and is_plain else usual(loader, name)

        _load_code_by(get_code)
        importlib.invalidate_caches()
        return self

    def __exit__(self, _kind: object, _error: object, trail: TracebackType | None) -> None:
        sys.meta_path.remove(self)
        _load_code_by(self._own_loading)
        sys.path, self._list[:] = self._list, self._path
        new = {name for name, file in loaded().items() if self._yields(name, file)}
        dropped: list[Any] = [frame.f_locals for frame, _ in traceback.walk_tb(trail)]
        for name in {*new, *self._found, NAME}:
            module, (parent, _dot, child) = sys.modules.pop(name, None), name.rpartition(".")
            dropped.append(module)
            if name in self._before:
                sys.modules[name] = self._before[name]
            elif parent in self._kept and vars(self._before[parent]).get(child, self) is module:
                delattr(self._before[parent], child)
        sys.modules.update({name: self._before[name] for name in self._aside})
        close_files(dropped, self._handles)

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        finders = (x for x in sys.meta_path if x is not self and hasattr(x, "find_spec"))
        spec = next(filter(None, (x.find_spec(name, path, target) for x in finders)), None)
        if spec is None:
            return None
        places = [spec.origin] if spec.has_location else spec.submodule_search_locations or ()
        if is_the_users(name, file := str(next(iter(places), "")), self._path):
            self._found[name] = file
        return spec

    def shared(self) -> list[str]:
        """The caller's modules that the model may mean in place of those that were imported."""
        return sorted(filter(self._may_be_meant, self._aside.keys() & self._found.keys()))

    def _may_be_meant(self, name: str) -> bool:
        """A model's file does not mean a namesake from another folder, unless the caller has put
        that under this name by hand."""
        had, found = Path(self._aside[name]), Path(self._found[name])
        return not self._folder or had.name != found.name or had.resolve() == found.resolve()

    def compatible(self) -> set[str]:
        """The caller's modules, but for the namesakes of others that were imported."""
        rivals = self._found.keys() - self.shared()
        return {name for name in self._aside if rivals.isdisjoint({name, top(name)})}
