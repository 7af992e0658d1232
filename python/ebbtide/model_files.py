"""Runs a model's file, with the modules beside it as they are now."""

import importlib
import os
import sys
import types
from pathlib import Path

from ebbtide.errors import InputError
from ebbtide.tracing.contents import is_installed

NAME = "__model__"
#: The folders that were put on `sys.path` for a model.
_added: list[str] = []
#: What each neighbour's file held when its model was last traced.
_sources: dict[str, bytes | None] = {}


def run_file(path: Path) -> types.ModuleType:
    """Runs a file afresh, as a module that can import its neighbours."""
    if not path.is_file():
        raise InputError(f"{path} does not exist")
    folder = str(path.resolve().parent)
    _forget(_outdated(folder))
    is_ours = folder in _added or folder not in sys.path
    sys.path[:] = [folder, *(each for each in sys.path if each not in (*_added, folder))]
    _added[:] = [folder] if is_ours else []
    importlib.invalidate_caches()
    module = sys.modules[NAME] = types.ModuleType(NAME)
    module.__file__ = str(path)
    try:
        # Cached bytecode is passed over: it can miss an edit made within the same second.
        exec(compile(path.read_bytes(), path, "exec", dont_inherit=True), vars(module))
    finally:
        note_neighbours()
    return module


def note_neighbours() -> None:
    """Is called after a trace too, since a model may import as it runs."""
    if file := getattr(sys.modules.get(NAME), "__file__", None):
        for source in _imported_from(str(Path(file).resolve().parent)).values():
            if source not in _sources:
                _sources[source] = _read(source)


def _read(file: str) -> bytes | None:
    return Path(file).read_bytes() if os.path.isfile(file) else None


def _own_modules() -> dict[str, str]:
    """The files of the modules that the user has written, by name."""
    files = {
        name: vars(module).get("__file__")
        for name, module in [*sys.modules.items()]
        if type(module) is types.ModuleType and not name.startswith("__")
    }
    return {
        name: file
        for name, file in files.items()
        if file
        and file.endswith(".py")
        and name.partition(".")[0] not in sys.stdlib_module_names
        and not is_installed(sys.modules[name])
    }


def _imported_from(folder: str) -> dict[str, str]:
    def is_there(name: str, file: str) -> bool:
        place = os.path.join(folder, name.partition(".")[0])
        return os.path.realpath(file).startswith((place + ".py", place + os.sep))

    return {name: file for name, file in _own_modules().items() if is_there(name, file)}


def _outdated(folder: str) -> dict[str, str]:
    """Another model's neighbours, and the namesakes of this one's. If one of its own has been
    edited then all are, since they may hold what they took from it."""
    own = _imported_from(folder)
    found = {
        name: file
        for other in _added
        if other != folder
        for name, file in _imported_from(other).items()
    }
    for name, file in _own_modules().items():
        place = Path(folder, name.partition(".")[0])
        if name not in own and (
            place.with_suffix(".py").is_file() or (place / "__init__.py").is_file()
        ):
            found[name] = file
    if any(file in _sources and _sources[file] != _read(file) for file in own.values()):
        found |= own
    return found


def _forget(modules: dict[str, str]) -> None:
    for name, file in modules.items():
        cached = getattr(sys.modules.pop(name), "__cached__", None)
        if (
            _sources.pop(file, None) != _read(file)
            and cached
            and os.access(os.path.dirname(cached), os.W_OK)
        ):
            Path(cached).unlink(missing_ok=True)
