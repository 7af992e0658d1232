"""A model that goes by an array's type, as `np.full_like(h, 0.25)` does, cuts its numbers if that
array holds integers. A program that was traced with floats does not, so it must refuse those.

`npz.rs` reads the same notes where there is no Python.
"""

import json
from collections.abc import Iterable
from typing import Any

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.tracing.looks import TRACING

#: Before a list of inputs, as JSON.
PREFIX = "needs floats in one of "


def note_cut(handle: Any) -> None:
    """The model has gone by the type of this array."""
    if handle.dtype != "float64" or (inputs := TRACING.get(None)) is None:
        return
    lists = [_native.floats_from(handle)]
    if lists == [None]:
        lists = [[name] for name in inputs.read_names if inputs.kind(name).dtype.kind == "f"]
    inputs.notes.update({PREFIX + json.dumps(names): "" for names in lists if names})


def check_cuts(notes: dict[str, str], dataset: Dataset, wrt: Iterable[str]) -> None:
    """The inputs of `wrt` are floats whatever their file holds."""
    as_stored = {*dataset.names} - {*wrt}
    for names in (json.loads(key.removeprefix(PREFIX)) for key in notes if key.startswith(PREFIX)):
        if all(name in as_stored and dataset.kind(name).dtype.kind != "f" for name in names):
            raise InputError(
                f"the type of `{names[0]}` shaped this program, which was traced with floats: give "
                "it floats, or trace the model again"
            )
