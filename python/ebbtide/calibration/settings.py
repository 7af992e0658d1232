"""Settings that may differ from one input to the next, and from cell to cell."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.arrays import as_variable
from ebbtide.files.units import differ_in_scale, quotient, same_units, split_origin
from ebbtide.program import TracedModel
from ebbtide.tracing.cuts import check_cuts
from ebbtide.tracing.looks import has_looked_at_units, type_looked_at

#: One value for all the inputs of `wrt`, or a dict by name. A value is a number, an array, or the
#: name of an input that holds one.
Setting = Any
#: In such a dict, the key for the inputs that it does not name.
OTHERS = ...


def for_each(keyword: str, setting: Setting, inputs: Mapping[str, str]) -> dict[str, Any]:
    """`inputs` has each field's input. A setting for that serves every event's own."""
    if not isinstance(setting, Mapping):
        return dict.fromkeys(inputs, setting)
    for name in setting:
        if name not in (*inputs, *inputs.values(), OTHERS):
            wrt = ", ".join(dict.fromkeys(inputs.values()))
            raise InputError(f"`{keyword}` is given for `{name}`, but `wrt` is {wrt}")
    others = setting.get(OTHERS)
    return {name: setting.get(name, setting.get(input, others)) for name, input in inputs.items()}


def spread(keyword: str, value: Any, name: str, dataset: Dataset) -> NDArray[np.float64]:
    """A value in every cell of the input `name`. All but a mask are in that input's units."""
    shape = dataset.kind(name).shape
    try:
        if isinstance(value, str):
            are_named = dataset.label(value) and dataset.label(name)
            value = dataset.labelled(value, dataset[value]) if are_named else dataset[value]
        ours, theirs = _units(dataset, name), _stated(value)
        if keyword != "mask" and differ_in_scale(ours, theirs):
            raise ValueError(f"it is in `{theirs}`, and `{name}` is in `{ours}`: convert it")
        return np.broadcast_to(dataset.arranged(name, value), shape)
    except (TypeError, ValueError) as error:
        raise InputError(f"`{keyword}` does not fit `{name}` of shape {shape}: {error}") from error


def kinds_of(values: Mapping[str, Any], program: TracedModel, wrt: list[str]) -> dict[str, str]:
    """NumPy's, for other values of inputs. Those of `wrt` are floats, and one number for a whole
    field takes that field's type."""
    arrays = {name: as_variable(x) for name, x in values.items() if name not in wrt}
    return {k: x.dtype.kind for k, x in arrays.items() if x.ndim or not program.inputs[k]}


def check_kinds(
    kinds: Mapping[str, str], dataset: Dataset, program: TracedModel, wrt: list[str]
) -> None:
    notes = program._program.notes
    check_cuts(notes, dataset, wrt, kinds)
    for name, kind in kinds.items():
        traced, given = type_looked_at(notes, name), {"i": "int64", "u": "int64", "b": "bool"}
        if traced and given.get(kind, traced) != traced:
            raise _other_type(name, traced, given[kind])


def _other_type(name: str, traced: str, given: str) -> InputError:
    return InputError(
        f"the type of `{name}` shaped this program as {traced}, and what is given for it holds "
        f"{given}: give both in one type"
    )


def check_stand_in(value: Any, name: str, dataset: Dataset, program: TracedModel) -> None:
    """For other values of an input, which run with no new trace."""
    traced = type_looked_at(program._program.notes, name)
    if traced in ("int64", "bool") and as_variable(value).dtype.kind == "f":
        raise _other_type(name, traced, "floats")
    ours, theirs = _units(dataset, name), _stated(value)
    are_dates = all(split_origin(units)[1] for units in (ours, theirs))
    # xarray gives `x - step * gradient` the gradient's units, if `x` states none.
    is_a_step = theirs == quotient(program._program.notes.get("units of misfit", "1"), ours)
    is_other = theirs and not (are_dates or is_a_step or same_units(ours, theirs))
    if is_other and has_looked_at_units(program._program.notes, name):
        raise InputError(
            f"the units of `{name}` shaped this program as `{ours or None}`, and what is given for "
            f"it is in `{theirs}`: convert it, or trace the model again"
        )


def _units(dataset: Dataset, name: str) -> str:
    return str(getattr(dataset.label(name), "units", None) or "")


def _stated(value: Any) -> str:
    """As a model would see them."""
    return str(value.attrs.get("units") or "") if hasattr(value, "dims") else ""
