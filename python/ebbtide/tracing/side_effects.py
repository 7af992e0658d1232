"""Catches a loop's body that counts, or draws random numbers, in plain Python.

The body is called once, so every step would silently get the first step's numbers.
"""

import inspect
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.tracing.array import refuse


def call_body(body: Callable[..., Any], *arguments: Any) -> Any:
    before = dict(_marks(body))
    result = body(*arguments)
    for name, mark in _marks(body):
        if before.get(name, mark) == mark:
            continue
        once = "but it is called only once, while tracing, so every turn would get the same numbers"
        if isinstance(mark, list):
            refuse(
                f"this loop's body draws from `{name}`, {once}. Draw them all before the loop, "
                "and look them up: `eb.asarray(noise)[n]`"
            )
        refuse(
            f"this loop's body changes the plain number `{name}`, {once}. Carry it in the loop's "
            "state, or compute it from the step's number"
        )
    return result


def _marks(body: Callable[..., Any]) -> Iterator[tuple[str, str | list[Any]]]:
    """The numbers and random states that the body names, or that the objects it names hold."""
    for name, value in _named_by(body):
        if value is np:
            if "random" in body.__code__.co_names:
                yield "np.random", _state(np.random.get_state(legacy=False))
        elif isinstance(value, np.random.Generator):
            yield name, _state(value.bit_generator.state)
        elif isinstance(value, int | float | np.number):
            yield name, repr(value)


def _state(generator: Any) -> list[Any]:
    parts = [*generator["state"].values(), *(v for k, v in generator.items() if k != "state")]
    return [np.asarray(part).tolist() for part in parts]


def _named_by(body: Callable[..., Any]) -> Iterator[tuple[str, Any]]:
    function = getattr(body, "__func__", body)
    if not inspect.isfunction(function):
        return
    code, outer = function.__code__, function.__globals__
    named = {name: outer[name] for name in code.co_names if name in outer}
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        try:
            named[name] = cell.cell_contents
        except ValueError:  # It has no value yet.
            continue
    if inspect.ismethod(body):
        named["self"] = body.__self__
    yield from named.items()
    for name, value in named.items():
        if isinstance(value, dict):
            yield from ((f"{name}[{key!r}]", value[key]) for key in code.co_consts if key in value)
        elif not isinstance(value, ModuleType):
            members = getattr(value, "__dict__", {})
            yield from ((f"{name}.{key}", members[key]) for key in code.co_names if key in members)
