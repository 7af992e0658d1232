"""Whether a model can tell one end of an axis from the other.

One that works cell by cell cannot, so its inputs may be flipped or transposed unasked. Any other
may hold an array, a row number or a spacing that was made for the file's own order.
"""

import json
import os
import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.labels import Label
from ebbtide.tracing import LIBRARY_PATHS
from ebbtide.tracing.looks import TRACING, WatchedDataset

#: In the notes of a program whose model has called `axes_rise`.
AXES_RISE = "axes rise"
#: How a model tells the ends of an axis apart: `True` for any axis, or how it indexes each input.
Positions = bool | dict[str, list[str]]
#: In the notes of any other program that does so.
POSITIONS = "positions"
#: How an input is indexed. A step is a traced index along the first axis.
ANY_AXIS, FIRST_AXIS, STEP = "any", "first", "step"
#: With the ufuncs, these give the same whichever way their arguments' axes run.
SYMMETRIC = {
    *(np.where, np.select, np.clip, np.round, np.around, np.isclose, np.nan_to_num, np.sinc),
    *(np.sum, np.prod, np.mean, np.average, np.var, np.std, np.min, np.max, np.amin, np.amax),
    *(np.nansum, np.nanmean, np.nanmin, np.nanmax, np.any, np.all, np.count_nonzero),
    *(np.shape, np.ndim, np.size, np.copy, np.astype, np.zeros_like, np.ones_like, np.full_like),
}
#: They place readings by their coordinates.
READINGS = [os.path.join(os.path.dirname(__file__), x) for x in ("readings.py", "observations.py")]


def axes_rise() -> None:
    """Declares that the model is written for y before x, with time, y and x rising, however its
    inputs are stored. So are its own arrays, row numbers and spacings, and its outputs that have
    no `dims`. An array or a number from outside the model, or among its inputs, is refused if it
    may be for a file's own order."""
    TRACING.get().notes[AXES_RISE] = ""


def note_position(what: str) -> None:
    """Keeps the first line at which the model uses something that depends on an axis's order."""
    inputs = TRACING.get(None)
    if inputs is not None and not inputs.first_position and (line := _users_line()):
        inputs.first_position = f"{line} uses {what}"


def _users_line() -> str:
    frame: FrameType = sys._getframe(1)
    while frame.f_back and frame.f_code.co_filename.startswith(tuple(LIBRARY_PATHS)):
        if frame.f_code.co_filename in READINGS:
            return ""
        frame = frame.f_back
    return f"{frame.f_code.co_filename}:{frame.f_lineno}"


def is_partial(index: Any) -> bool:
    def is_all(item: Any) -> bool:
        return isinstance(item, slice) and item.start is item.stop is item.step is None

    items = index if isinstance(index, tuple) else [index]
    return not all(is_all(item) or item is None or item is ... for item in items)


def note_index(index: Any) -> None:
    if is_partial(index):
        note_position("an index")


def note_input(name: str, how: str, what: str) -> None:
    """An input's own index matters only if it is along an axis that is reordered."""
    inputs = TRACING.get(None)
    if inputs is not None and how not in inputs.indexed.get(name, ()) and _users_line():
        inputs.indexed[name] = inputs.indexed.get(name, frozenset()) | {how}
        if _matters(how, inputs.reordered(name)):
            note_position(what)


def _matters(how: str, label: Label | None) -> bool:
    if not (label and label.reordered):
        return False
    is_step = how == STEP and label.is_timed
    return how == ANY_AXIS or (label.order[0] in label.reordered and not is_step)


def positions_of(inputs: WatchedDataset) -> Positions:
    indexed = {name: sorted(how) for name, how in sorted(inputs.indexed.items())}
    return bool(inputs.first_position) or indexed


def keep_positions(inputs: WatchedDataset) -> None:
    """Puts them in the program, for the inputs of its later jobs."""
    inputs.notes.pop(POSITIONS, None)
    if AXES_RISE not in inputs.notes and (used := positions_of(inputs)):
        inputs.notes[POSITIONS] = json.dumps(used)


def inputs_in_doubt(used: Positions, labels: dict[str, Label | None]) -> Iterator[str]:
    """Those that are flipped or transposed in a way that the model can tell."""
    for name, label in labels.items():
        ways = used.get(name, []) if isinstance(used, dict) else [ANY_AXIS]
        if any(_matters(how, label) for how in ways):
            yield name


def check_traced_positions(notes: dict[str, str], labels: dict[str, Label | None]) -> None:
    """Refuses the inputs for which the program's model would be refused."""
    for name in inputs_in_doubt(json.loads(notes.get(POSITIONS, "{}")), labels):
        raise InputError(
            f"this program may be meant for the order in which `{name}` is stored. But it would "
            "see that flipped or transposed, with y before x, and time, y and x rising. If its "
            "model is written for that layout, `sortby` and `transpose` the dataset, or call "
            "`eb.axes_rise()` in it and trace the model again"
        )


def note_plain(values: Any) -> None:
    inputs = TRACING.get(None)
    if inputs is not None and not inputs.first_position:
        array = np.asarray(values)
        if array.size > 1 and (array != array.flat[0]).any():
            note_position("a plain array")
