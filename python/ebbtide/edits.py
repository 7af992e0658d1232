"""Whether a module's code is what its file holds now.

Python keeps no record of what it imported, and trusts cached bytecode if a file's size and second
are as they were. So the user's files are noted as they are imported, a model's own imports pass
over the cache, and any others are held against it, or else against the time when Python started.
"""

import ast
import marshal
import os
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from importlib.util import MAGIC_NUMBER, spec_from_file_location
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any
from weakref import WeakKeyDictionary

from ebbtide.errors import InputError
from ebbtide.tracing.contents import EBBTIDE, INSTALLED
from ebbtide.user_modules import STANDARD

LIBRARIES = (*INSTALLED, EBBTIDE, STANDARD)
#: Linux's flag for a process that still runs the program that it was forked from.
FORKED = 0x40
#: By the id of each import: its spec, which keeps that id, and its source.
SOURCES: dict[int, tuple[ModuleSpec, bytes]] = {}
#: What a module that a model imported has put at the front of `sys.path`, and at its end.
PATHS_ADDED: WeakKeyDictionary[ModuleType, list[list[str]]] = WeakKeyDictionary()
#: The ids of imports before Ebbtide's that may have run another source, for all that is known.
DOUBTED: set[int] = set()
IS_FOR_A_MODEL = ContextVar("whether imports pass over cached bytecode", default=False)


def require_unedited(module: ModuleType) -> None:
    spec, source = SOURCES.get(id(module.__spec__), (None, b""))
    if spec is None:
        return
    is_edited = source != _source(spec) or _ran_other_bytecode(spec)
    if is_edited or id(spec) in DOUBTED:
        since = "imported it" if is_edited else "started, and perhaps since it was imported"
        raise InputError(
            f"{spec.origin} has been edited since this Python {since}. Call "
            f"`importlib.reload` on `{spec.name}`, and on what imports from it"
        )


def note_imported() -> None:
    """Notes the modules whose import was not seen."""
    for module in [*sys.modules.values()]:
        spec = vars(module).get("__spec__") if type(module) is ModuleType else None
        if spec and id(spec) not in SOURCES and _is_the_users(spec):
            SOURCES[id(spec)] = spec, _source(spec)


@contextmanager
def importing_from_source() -> Iterator[None]:
    token = IS_FOR_A_MODEL.set(True)
    try:
        yield
    finally:
        IS_FOR_A_MODEL.reset(token)


def _is_the_users(spec: ModuleSpec) -> bool:
    return isinstance(spec.loader, SourceFileLoader) and not str(spec.origin).startswith(LIBRARIES)


def _source(spec: ModuleSpec) -> bytes:
    with suppress(OSError):
        return Path(str(spec.origin)).read_bytes()
    return b""


def _ran_other_bytecode(spec: Any) -> bool:
    """An import either runs the cache, or brings it up to date if it may."""
    if type(spec.loader) is not SourceFileLoader or not spec.cached:
        return False
    with suppress(OSError, EOFError, ValueError):
        cache, stat = Path(spec.cached), os.stat(spec.origin)
        stamp = struct.pack("<4sIII", MAGIC_NUMBER, 0, int(stat.st_mtime) % 2**32, stat.st_size)
        stored = cache.read_bytes()
        if stored.startswith(stamp) or _is_kept_up(spec):
            with suppress(SyntaxError):
                return _compiled(spec.origin) != marshal.loads(stored[len(stamp) :])
            return True
    return False


def _is_kept_up(spec: ModuleSpec) -> bool:
    is_writable = spec.cached and os.access(os.path.dirname(spec.cached), os.W_OK)
    return bool(is_writable) and not sys.dont_write_bytecode


def _doubt_early_imports() -> None:
    """With no bytecode, only its time shows that a file is as it was when it was imported."""
    for spec, source in SOURCES.values():
        if _is_kept_up(spec) or getattr(spec, "_initializing", False):
            continue
        with suppress(OSError):
            is_newer = os.stat(str(spec.origin)).st_ctime > _start_of("self")
            if is_newer and not _has_its_constants(sys.modules.get(spec.name), source):
                DOUBTED.add(id(spec))


def _start_of(process: str) -> float:
    """When it began, rounded up, or when the process that it was forked from did."""
    fields = Path("/proc", process, "stat").read_text().rpartition(")")[2].split()
    parent, flags, ticks = fields[1], int(fields[6]), int(fields[19])
    if flags & FORKED and parent != "0":
        return _start_of(parent)
    boot = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot + (ticks + 1) / os.sysconf("SC_CLK_TCK")


def _has_its_constants(module: ModuleType | None, source: bytes) -> bool:
    """Whether a source only gives names to plain values, and the module holds just those."""
    given = {}
    with suppress(SyntaxError, ValueError, TypeError):
        for statement in ast.parse(source).body:
            match statement:
                case ast.Assign([ast.Name(name)], value):
                    given[name] = repr(ast.literal_eval(value))
                case ast.Expr(ast.Constant()):
                    pass
                case _:
                    return False
        return given == {k: repr(x) for k, x in vars(module).items() if not k.startswith("__")}
    return False


def _compiled(file: str) -> CodeType:
    return compile(Path(file).read_bytes(), file, "exec", dont_inherit=True)


class _FromSource(SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType:
        return _compiled(self.path)

    def exec_module(self, module: ModuleType) -> None:
        before = [*sys.path]
        super().exec_module(module)
        PATHS_ADDED[module] = _added(before, sys.path)


def _added(before: list[str], after: list[str]) -> list[list[str]]:
    """At the front of a path and at its end. An entry may be added though it is there already."""
    for at in range(len(after) - len(before) + 1):
        if after[at : at + len(before)] == before:
            return [after[:at], after[at + len(before) :]]
    split = after.index(before[-1]) if before and before[-1] in after else len(after)
    return [[x for x in part if x not in before] for part in (after[:split], after[split:])]


class _Witness:
    """Finds what Python's last finder would. A `target` is a module that is being reloaded."""

    @staticmethod
    def find_spec(name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        if not spec and (was := getattr(target, "__spec__", None)) and id(was) in SOURCES:
            spec = spec_from_file_location(name, was.origin)  # Its folder has left the path.
        if spec and _is_the_users(spec):
            SOURCES[id(spec)] = spec, _source(spec)
            if type(spec.loader) is SourceFileLoader and (target or IS_FOR_A_MODEL.get()):
                spec.loader = _FromSource(name, str(spec.origin))
        return spec


note_imported()
_doubt_early_imports()
if PathFinder in sys.meta_path:
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _Witness)
