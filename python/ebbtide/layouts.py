"""Layouts of which neither a file nor a model says enough. A guess would be silently wrong."""

import json
from collections.abc import Callable
from typing import Any

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.labels import label_of_output
from ebbtide.files.spacings import check_inputs_turn
from ebbtide.tracing.held_arrays import check_held_arrays
from ebbtide.tracing.looks import LAYERS_LAST, has_looked_at_axes
from ebbtide.tracing.positions import AXES_RISE, check_traced_positions

#: The note that lists the inputs which the model sees flipped or transposed.
REARRANGED = "rearranged"


def with_layout_noted(program: Any, dataset: Dataset, *, was_given: bool) -> Any:
    """The cluster keeps no coordinates, so a result must say if it cannot do without them."""
    labels = {name: dataset.label(name) for name in sorted(_read_by(program, dataset))}
    names = json.dumps([k for k, x in labels.items() if x and (x.is_rearranged or x.turned)])
    is_noted = names in ("[]", program.notes.get(REARRANGED))
    return program if is_noted else program.rearranged(names, was_given)


def check_sections(program: Any, dataset: Dataset, trace: Callable[[Dataset], Any]) -> None:
    """A model may be written for `(depth, lat)`, as in a map, or for the `(lat, depth)` of its
    file. It shows which if it asks for the order, or cannot be traced with the other."""
    names = [name for name in _read_by(program, dataset) if dataset.has_layers_last(name)]
    if not names or any(has_looked_at_axes(program.notes, name) for name in names):
        return
    try:
        trace(dataset.with_layers_first())
    except Exception:
        return
    order = dataset.labels()[names[0]].order
    raise InputError(
        f"the section `{names[0]}` is stored as {order}, and the model would run just as well with "
        "its layers first, where models usually have them. If it expects them there, use "
        f"`dataset.transpose`. If not, say so in it: `assert inputs[{names[0]!r}].dims == {order}`"
    )


def check_traced_layout(program: Any, dataset: Dataset) -> None:
    """No shape shows that a map or a section is not stored as it was for the trace."""
    labels = {name: dataset.label(name) for name in _read_by(program, dataset)}
    check_traced_positions(program.notes, labels)
    for name, label in labels.items():
        if not label or has_looked_at_axes(program.notes, name):
            continue
        is_now, was = dataset.has_layers_last(name), LAYERS_LAST + name in program.notes
        if is_now != was and (is_now or len({*label.shape}) < len(label.shape)):
            raise InputError(
                f"the section `{name}` is stored as {label.order}, and this program was not traced "
                "with that order; trace the model again"
            )


def check_layouts(program: Any, dataset: Dataset, *, is_named: bool) -> None:
    """These go by the program alone, so they are the same for a model and for its saved program."""
    check_held_arrays(program.notes, dataset, _read_by(program, dataset), is_named=is_named)
    _check_spacings(program, dataset)
    _check_outputs(program, dataset)


def _check_spacings(program: Any, dataset: Dataset) -> None:
    """`eb.axes_rise()` speaks for a model's own numbers, and not for those among its inputs. The
    built-in model takes only a positive spacing, and refuses row numbers itself."""
    if AXES_RISE in program.notes and program.notes.get("model") != "coastal":
        check_inputs_turn(dataset, _read_by(program, dataset))


def _check_outputs(program: Any, dataset: Dataset) -> None:
    """An output's axis with no name may run along a flipped one, as a zonal mean's does, or be a
    list. Only the first must be turned back."""
    read, notes = _read_by(program, dataset), program.notes
    flipped = [dim for x in filter(None, map(dataset.label, read)) for dim in x.flipped]
    for name, shape in program.outputs.items() if flipped and AXES_RISE not in notes else ():
        rows = (0,) * (f"rows in {name}" in notes)
        try:
            label = label_of_output(dataset.labels(), read, notes, name, (*rows, *shape))
        except InputError:
            continue  # Its result says that it cannot be labelled.
        own = shape[:-1] if f"gauges in {name}" in notes else shape
        axes = zip(own, label.order[len(rows) :], strict=False)
        if not label.flipped and any(n > 1 and axis.startswith("dim_") for n, axis in axes):
            raise InputError(
                f"the output `{name}` has an axis with no name that may run along `{flipped[0]}`, "
                "which is stored from high to low, and would then come back upside down: name its "
                f"axes with `eb.label_output({name!r}, dims=...)`, or call `eb.axes_rise()` to "
                "have it in the model's order"
            )


def _read_by(program: Any, dataset: Dataset) -> list[str]:
    names = [*(name for name, _ in program.inputs), *program.shaped_by]
    return [name for name in dict.fromkeys(names) if name in dataset.names]
