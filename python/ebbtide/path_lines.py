"""The lines of a module that change `sys.path`.

What they did once does not show what they would do to another path, since they may look at it. The
whole module cannot be run again, as the user may have set values in it, so these lines alone are.
"""

import ast
import functools
import sys
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from types import CodeType, ModuleType, SimpleNamespace
from typing import Any

from ebbtide.user_modules import source_of

#: Code that changes the path, or the name of a module that is imported in between.
Step = CodeType | str


def folders_of(module: ModuleType) -> list[str] | None:
    """All that its lines add to an empty path, if they can be run by themselves."""
    stand_in = SimpleNamespace(path=[])
    with suppress(Exception):
        run_lines(module, lambda _: None, stand_in)
        return [*stand_in.path]
    return None


def run_lines(module: ModuleType, on_import: Callable[[str], object], system: Any = sys) -> None:
    space = vars(module) | {"sys": system}
    for step in _steps(source_of(module)):
        if isinstance(step, str):
            on_import(step)
        else:
            exec(step, space)


@functools.lru_cache(1024)
def _steps(source: bytes) -> list[Step]:
    steps: list[Step] = []
    read, written = set[str](), Counter[str]()
    for statement in ast.parse(source).body:
        nodes = [*ast.walk(statement)]
        names = [node for node in nodes if isinstance(node, ast.Name)]
        stored = [name.id for name in names if isinstance(name.ctx, ast.Store)]
        if isinstance(statement, ast.Import):
            steps += (alias.name for alias in statement.names)
        elif isinstance(statement, ast.ImportFrom) and not statement.level:
            steps.append(str(statement.module))
        elif any(map(_is_path, nodes)):
            if not _changes_nothing_else(statement):
                raise ValueError("a line does more than change the path")
            read |= {name.id for name in names} - {*stored}
            steps.append(compile(ast.Module([statement], []), "", "exec", dont_inherit=True))
        else:
            written.update(stored)
    if any(written[name] > 1 for name in read):
        raise ValueError("the module no longer has a value that a line has read")
    return steps


def _is_path(node: ast.AST) -> bool:
    match node:
        case ast.Attribute(ast.Name("sys"), "path") | ast.Subscript(
            ast.Attribute(ast.Name("sys"), "path")
        ):
            return True
    return False


def _changes_nothing_else(statement: ast.stmt) -> bool:
    match statement:
        case ast.Expr(ast.Call(ast.Attribute(target))):
            return _is_path(target)
        case ast.Assign([target]) | ast.AugAssign(target):
            return _is_path(target) or isinstance(target, ast.Name)
        case ast.If() | ast.For():
            return all(map(_changes_nothing_else, statement.body + statement.orelse))
    return False
