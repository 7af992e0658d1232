"""A model that goes by an array's type, as `np.full_like(h, 0.25)` does, cuts its numbers if that
array holds integers. A program that was traced with floats does not, so it must refuse those.
Booleans differ from numbers in too many places to follow, `a + b` among them.

`npz.rs` reads the same notes where there is no Python.
"""

import json
from collections.abc import Iterable, Mapping
from typing import Any

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.tracing.looks import TRACING, WatchedDataset

#: Each comes before a list of inputs, as JSON.
FLOATS, NUMBERS = "needs floats in one of ", "needs numbers in one of "
UNFIT_KINDS = {FLOATS: "iub", NUMBERS: "b"}


def note_type(inputs: WatchedDataset, name: str) -> None:
    """Integers may stand for floats, as in `rate=1`. Any other type must stay."""
    if inputs.kind(name).dtype.kind != "f":
        inputs.look("type", name)


def note_arithmetic(name: str) -> None:
    if (inputs := TRACING.get(None)) is not None:
        inputs.notes[NUMBERS + json.dumps([name])] = ""


def note_cut(handle: Any) -> None:
    """The model has gone by the type of this array."""
    if handle.dtype != "float64" or (inputs := TRACING.get(None)) is None:
        return
    lists = [_native.floats_from(handle)]
    if lists == [None]:
        lists = [[name] for name in inputs.read_names if inputs.kind(name).dtype.kind == "f"]
    inputs.notes.update({FLOATS + json.dumps(names): "" for names in lists if names})


def check_cuts(
    notes: dict[str, str], dataset: Dataset, wrt: Iterable[str], replaced: Mapping[str, str]
) -> None:
    """The inputs of `wrt` are floats whatever their file holds. `replaced` has NumPy's kinds for
    those that have been given other values."""
    as_given = {*dataset.names} - {*wrt}

    def kind(name: str) -> str:
        return (replaced.get(name) or dataset.kind(name).dtype.kind) if name in as_given else "f"

    for need, unfit in UNFIT_KINDS.items():
        for names in (json.loads(key.removeprefix(need)) for key in notes if key.startswith(need)):
            if all(kind(name) in unfit for name in names):
                raise InputError(
                    f"the type of `{names[0]}` shaped this program, which was traced with floats: "
                    "give it floats, or trace the model again"
                )
