"""The modules that the user has written: where each is from, and what it imports."""

import ast
import functools
import os
import re
import sys
import types
from contextlib import suppress
from pathlib import Path

from ebbtide.tracing.contents import is_installed, usage_of

Modules = dict[str, types.ModuleType]
#: The folders that no model has added.
USUAL = frozenset(map(os.path.realpath, sys.path))
AS_A_SCRIPT = "__name__ == '__main__'"
STANDARD = os.path.dirname(os.__file__) + os.sep


def file_of(module: types.ModuleType) -> str:
    """For a package with no `__init__.py`, its folder."""
    space = vars(module)
    return str(
        space.get("__file__")
        or next(iter(vars(space.get("__path__", module)).get("_path", ())), "")
    )


def source_of(module: types.ModuleType) -> bytes:
    return Path(file).read_bytes() if os.path.isfile(file := file_of(module)) else b""


def take(names: set[str]) -> Modules:
    return {name: sys.modules.pop(name) for name in names}


def homes() -> dict[str, str]:
    """For each module that the user has written, the folder that it was imported from."""
    found = _outside_the_environment()
    return {k: home for k, home in found.items() if k.partition(".")[0] not in _libraries(home)}


def _outside_the_environment() -> dict[str, str]:
    found = {}
    for name, module in [*sys.modules.items()]:
        top = name.partition(".")[0]
        if type(module) is not types.ModuleType or top.startswith("__"):
            continue
        if is_installed(module) or (top in sys.stdlib_module_names and _is_pythons(module)):
            continue
        file = Path(file_of(module))
        is_package = file.name == "__init__.py"
        depth = name.count(".") + is_package
        if file.name and (file.suffix == ".py" or file.is_dir()) and depth < len(file.parents):
            found[name] = os.path.realpath(file.parents[depth])
    return found


def _is_pythons(module: types.ModuleType) -> bool:
    """A user's `wave.py` has the name of one of Python's modules too."""
    return str(vars(module).get("__file__") or STANDARD).startswith(STANDARD)


@functools.cache
def _libraries(folder: str) -> frozenset[str]:
    """What an installer has put in a folder such as the user's own `site-packages`."""
    records = Path(folder).glob("*.dist-info/RECORD") if folder in USUAL else ()
    with suppress(OSError):
        texts = (record.read_text(errors="replace") for record in records)
        return frozenset(x for text in texts for x in re.findall(r"(?m)^(\w+)(?:/|\.py,)", text))
    return frozenset()


def neighbours(folder: str) -> set[str]:
    return {name for name, home in homes().items() if home == folder}


def rivals(folder: str) -> set[str]:
    """The modules from elsewhere that have namesakes in this folder."""
    places = {
        name: Path(folder, name.partition(".")[0])
        for name, home in _outside_the_environment().items()
        if home != folder
    }
    return {
        name
        for name, place in places.items()
        if place.with_suffix(".py").is_file() or (place / "__init__.py").is_file()
    }


def imports_of(module: types.ModuleType) -> frozenset[str]:
    return _imports(source_of(module))


def with_importers(names: set[str]) -> set[str]:
    """With the user's other modules that may hold what they took from these."""
    imports = {name: imports_of(sys.modules[name]) for name in homes() if names}
    while more := {name for name in imports if imports[name] & names} - names:
        names = names | more
    return names


def imported_by(source: bytes, near: set[str] | None = None, *, at_once: bool = False) -> set[str]:
    """The user's modules that some code imports, at any remove, each with its whole package. Code
    that imports by name may get any, or else those that are `near` and those that it mentions.
    With `at_once`, an import in a function does not count."""
    known, found, queue = homes(), set[str](), [source]
    for text in queue:
        names = {*_imports(text, at_once)}
        if re.search(rb"\b(import_module|__import__)\b", text):
            if near is None:
                return {*known}
            names |= near | {*re.findall(r"""["'](\w+)""", text.decode(errors="replace"))}
        tops = {name.partition(".")[0] for name in names}
        more = {name for name in known if name.partition(".")[0] in tops} - found
        found |= more
        queue += (source_of(sys.modules[name]) for name in more)
    return found


@functools.lru_cache(1024)
def _imports(source: bytes, at_once: bool = False) -> frozenset[str]:
    try:
        tree = ast.parse(source)
        for node in ast.walk(tree):
            is_script = isinstance(node, ast.If) and ast.unparse(node.test) == AS_A_SCRIPT
            if is_script or (at_once and isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)):
                vars(node)["body"] = [ast.copy_location(ast.Pass(), node)]
        try:
            code = compile(tree, "", "exec", dont_inherit=True)
        except RecursionError:  # Python compiles longer formulas from text than from a tree.
            code = compile(source, "", "exec", dont_inherit=True)
        return frozenset(usage_of(code).imports)
    except (SyntaxError, ValueError, RecursionError):
        return frozenset()
