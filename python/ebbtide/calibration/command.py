"""`ebbtide calibrate`, and `ebbtide gradient` for several members. The native command has parsed
their options, and hands them on as JSON."""

import json
import os
from collections.abc import Callable
from typing import Any

from ebbtide.calibration import search
from ebbtide.calibration.detached import submit_calibration
from ebbtide.calibration.result import Calibration
from ebbtide.calibration.settings import OTHERS
from ebbtide.errors import InputError
from ebbtide.files.sources import is_url
from ebbtide.run import gradient


def _read(keywords: str, as_inputs: Callable[[str], Any]) -> dict[str, Any]:
    kinds = json.loads(keywords)
    given = {
        name: read(value)
        for kind, read in READERS.items()
        for name, value in kinds[kind].items()
        if value is not None
    }
    for name, texts in kinds["settings"].items():
        for setting in texts:
            input, has_input, text = setting.rpartition("=")
            given.setdefault(name, {})[input if has_input else OTHERS] = SETTINGS[name](text)
    return given | {"inputs": [as_inputs(_place(path)) for path in kinds["inputs"]]}


def members(keywords: str, as_inputs: Callable[[str], Any]) -> bytes:
    given = _read(keywords, as_inputs)
    out = given.pop("out")
    (found := gradient(**given)).save(out)
    figures = {"misfit": found.misfit, "checksum": found.checksum}
    figures["members"] = [{"job": x.provenance["job"], "misfit": x.misfit} for x in found.members]
    return json.dumps([repr(found), figures]).encode()


def calibrate(keywords: str, as_inputs: Callable[[str], Any]) -> bytes:
    """Gives the summary and the figures."""
    given = _read(keywords, as_inputs)
    out, modes = given.pop("out", None), given.pop("modes", None)
    ignore_bounds = given.pop("ignore_bounds")
    if out is None:
        job = submit_calibration(**given)
        return json.dumps([job.id, {"job": job.id}]).encode()
    return save_and_report(search.calibrate(**given), out, modes, ignore_bounds)


def save_and_report(
    best: Calibration, out: str, modes: int | None = None, ignore_bounds: bool = False
) -> bytes:
    best.save(out)
    summary, figures = repr(best), best._figures()
    if modes:
        posterior = best.posterior(modes, ignore_bounds=ignore_bounds)
        posterior.save(out)
        summary += f"\n{posterior!r}"
        figures["has_enough_modes"] = posterior.has_enough_modes
    return json.dumps([summary, figures]).encode()


def _value(text: str) -> float | str:
    """What is no number is the name of an input."""
    try:
        return float(text)
    except ValueError:
        return text


def _place(encoded: list[int]) -> str:
    """A model may change the working directory."""
    place = os.fsdecode(bytes(encoded))
    return place if is_url(place) else os.path.join(os.getcwd(), place)


def _bounds(text: str) -> list[float | str | None]:
    if text.count(",") != 1:
        raise InputError(f"--bounds takes LOWER,UPPER or NAME=LOWER,UPPER, not `{text}`")
    return [_value(side.strip()) if side.strip() else None for side in text.split(",")]


READERS: dict[str, Callable[[Any], Any]] = {
    **dict.fromkeys(("options", "plain"), lambda value: value),
    "floats": float,
    "paths": _place,
}
SETTINGS: dict[str, Callable[[str], Any]] = {
    **dict.fromkeys(("scale", "prior_mean", "prior_sigma", "mask"), _value),
    "bounds": _bounds,
    "smoothing": lambda text: [_value(length) for length in text.split(",")],
}
