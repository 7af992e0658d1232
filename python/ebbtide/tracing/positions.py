"""Whether a model can tell one end of an axis from the other.

One that works cell by cell cannot, so its inputs may be flipped or transposed unasked. Any other
may hold an array, a row number or a spacing that was made for the file's own order.
"""

import os
import sys
from types import FrameType
from typing import Any

import numpy as np

from ebbtide.tracing import LIBRARY_PATHS
from ebbtide.tracing.looks import TRACING

#: In the notes of a program whose model has called `axes_rise`.
AXES_RISE = "axes rise"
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
    no `dims`. An array from outside the model that may be in a file's own order is refused, and
    so is a number from outside it if the inputs are a dataset in memory."""
    TRACING.get().notes[AXES_RISE] = ""


def note_position(what: str) -> None:
    """Keeps the first line at which the model uses something that depends on an axis's order."""
    inputs = TRACING.get(None)
    if inputs is None or inputs.first_position:
        return
    frame: FrameType = sys._getframe(1)
    while frame.f_back and frame.f_code.co_filename.startswith(tuple(LIBRARY_PATHS)):
        if frame.f_code.co_filename in READINGS:
            return
        frame = frame.f_back
    inputs.first_position = f"{frame.f_code.co_filename}:{frame.f_lineno} uses {what}"


def note_index(index: Any) -> None:
    for item in index if isinstance(index, tuple) else [index]:
        is_all = isinstance(item, slice) and item.start is item.stop is item.step is None
        if not (is_all or item is None or item is ...):
            return note_position("an index")


def note_plain(values: Any) -> None:
    inputs = TRACING.get(None)
    if inputs is not None and not inputs.first_position:
        array = np.asarray(values)
        if array.size > 1 and (array != array.flat[0]).any():
            note_position("a plain array")
