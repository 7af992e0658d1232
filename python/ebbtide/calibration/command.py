"""`ebbtide calibrate`, whose options the native command has checked and hands on as text."""

import json
from collections.abc import Callable
from typing import Any

from ebbtide.calibration import search
from ebbtide.calibration.settings import OTHERS
from ebbtide.errors import InputError


def calibrate(*keywords: str) -> bytes:
    """Each keyword is `name=value`, or a flag's `name`. Gives the summary and the figures."""
    given: dict[str, Any] = {}
    for keyword in keywords:
        name, has_value, text = keyword.partition("=")
        if name in SETTINGS:
            input, has_input, text = text.rpartition("=")
            given.setdefault(name, {})[input if has_input else OTHERS] = SETTINGS[name](text)
        elif name == "wrt":
            given.setdefault(name, []).append(text)
        else:
            given[name] = NUMBERS.get(name, str)(text) if has_value else True
    out = given.pop("out")
    given.pop("json", None)
    best = search.calibrate(**given)
    best.save(out)
    return json.dumps([repr(best), best._figures()]).encode()


def _value(text: str) -> float | str:
    """What is no number is the name of an input."""
    try:
        return float(text)
    except ValueError:
        return text


def _bounds(text: str) -> list[float | str | None]:
    if text.count(",") != 1:
        raise InputError(f"--bounds takes LOWER,UPPER or NAME=LOWER,UPPER, not `{text}`")
    return [_value(side.strip()) if side.strip() else None for side in text.split(",")]


NUMBERS: dict[str, Callable[[str], Any]] = {"ranks": int, "iterations": int, "tolerance": float}
SETTINGS: dict[str, Callable[[str], Any]] = {
    **dict.fromkeys(("scale", "prior_mean", "prior_sigma", "mask"), _value),
    "bounds": _bounds,
    "smoothing": lambda text: [_value(length) for length in text.split(",")],
}
