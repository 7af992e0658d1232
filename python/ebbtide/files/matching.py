"""The one way in which an array that goes with an input or an output is laid out: by its labels.

Such are bounds, priors, directions, weights, and other values for an input. A plain array lies as
the input is stored, or as a result has the output.
"""

import math
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.arrays import as_numbers, as_variable
from ebbtide.files.axes import Axes
from ebbtide.files.clocks import Clock, on_clock
from ebbtide.files.grids import same_cells, within_a_cell
from ebbtide.files.labels import Label, label_of_output
from ebbtide.files.locking import reading
from ebbtide.files.reading import gathered, is_npz
from ebbtide.files.roles import wraps
from ebbtide.files.series import check_indexes
from ebbtide.files.sources import sources_of
from ebbtide.files.values import exceeds_floats

if TYPE_CHECKING:
    from ebbtide.files.dataset import Dataset


def beside_input(inputs: "Dataset", name: str, given: Any) -> NDArray[np.float64]:
    """In the model's layout. It may still have to be broadcast."""
    label = inputs.label(name)
    if not is_npz(inputs.source):
        own = _blank(label) if label else inputs.variables[name]
        check_indexes(f"what is given for `{name}`", given, {name: own}, cell_by_cell=True)
    given = _in_floats(inputs, given, inputs.clock(name))
    if label is None or not given.ndim:
        return np.asarray(_along_plain_coordinates(inputs, given))
    return _laid_out(name, label, _on_axes_of(inputs, name, label, given))


def beside_output(inputs: "Dataset", program: Any, name: str, given: Any) -> NDArray[np.float64]:
    """In the model's layout, with as many rows as it is given."""
    row, numbers = program.outputs.get(name), _in_floats(inputs, given, None)
    if row is None or not numbers.size or not numbers.ndim:
        return np.asarray(numbers)
    rows = [numbers.size // max(math.prod(row), 1)] * (numbers.ndim > len(row))
    read = dict(program.inputs)
    label = label_of_output(inputs.labels(), read, program.notes, name, (*rows, *row))
    check_indexes("the weights", given, {name: _blank(label)}, cell_by_cell=True)
    is_named = hasattr(numbers, "dims")
    if numbers.shape != label.shape and not (is_named and numbers.ndim == len(label.dims)):
        raise ValueError(f"their shape is {numbers.shape}, and not {label.shape}")
    if is_named:
        numbers = _with_its_own_axes(numbers, name, label.dims)
        numbers = numbers if inputs.labels() else _along_plain_coordinates(inputs, numbers)
        numbers = _on_other_axes(inputs, label, _on_axes_of(inputs, name, label, numbers))
        for dim, ours in _blank(label).indexes.items():
            theirs = numbers.indexes.get(dim, ours)
            if not theirs.equals(ours) and theirs.is_unique and ours.isin(theirs).all():
                numbers = numbers.sel({dim: ours.values})
        if (shape := tuple(map(numbers.sizes.get, label.dims))) != label.shape:
            raise ValueError(f"their shape is {shape}, and not {label.shape}")
    return _laid_out(name, label, numbers)


def as_floats(inputs: "Dataset", given: Any) -> NDArray[np.float64]:
    """For a list of numbers that has no layout."""
    try:
        return np.asarray(_in_floats(inputs, given, None))
    except (TypeError, ValueError) as error:
        raise InputError(f"the values cannot be read: {error}") from error


def _in_floats(inputs: "Dataset", given: Any, clock: Clock | None) -> Any:
    """Read as an input would be, but with any times on this `clock`. One with named axes stays a
    DataArray."""
    inputs.other_sources |= sources_of(given)
    with reading(given):
        array = as_variable(given)
        if clock and hasattr(array, "dims"):
            array = on_clock(array, clock)
        array = as_numbers(array, inputs.clock_of_dates, sources_of(given) or inputs.sources())
        values = np.asarray(array)
    if values.dtype.kind in "cSUT":
        raise ValueError(f"it must hold real numbers, not {values.dtype}")
    if values.dtype.kind in "iu" and values.size > 1 and exceeds_floats(values):
        raise ValueError("it holds integers beyond 2**53")
    if not hasattr(given, "dims") or not hasattr(array, "dims"):
        return np.asarray(values, float)
    import xarray

    return xarray.DataArray(np.asarray(values, float), getattr(given, "coords", None), given.dims)


def _blank(label: Label) -> Any:
    return label.restore(np.broadcast_to(0.0, label.model_shape))


def _laid_out(name: str, label: Label, given: Any) -> NDArray[np.float64]:
    if hasattr(given, "coords") and {*given.dims} <= {*label.dims}:
        given = gathered({name: _blank(label._replace(turned=())), "given": given})["given"]
        sizes = dict(zip(label.dims, label.shape, strict=True))
        return label.arrange(np.broadcast_to(given.set_dims(sizes).values, label.shape))
    if hasattr(given, "coords"):
        is_placed = any(c.ndim for c in given.coords.values()) and label.coords
        if is_placed or label.is_rearranged or {*given.dims} & {*label.dims}:
            raise InputError(f"the axes {given.dims} are not those of `{name}`, {label.dims}")
    turned = tuple(map(label.dims.index, label.turned))
    return label.arrange(np.flip(np.broadcast_to(given, label.shape), turned))


def _along_plain_coordinates(inputs: "Dataset", given: Any) -> Any:
    """Inputs that name no axes may still have the coordinates of a named array among them."""
    for dim in [dim for dim in getattr(given, "indexes", ()) if dim in inputs.names]:
        ours = inputs.as_given(dim)
        if ours.shape == given[dim].shape and not same_cells(given[dim].values, ours):
            given = given.isel({dim: slice(None, None, -1)})
            if not same_cells(given[dim].values, ours):
                raise InputError(f"its coordinate `{dim}` is not the input `{dim}`")
    return given


def _on_axes_of(inputs: "Dataset", name: str, label: Label, given: Any) -> Any:
    """An array's time, y and x under the names that a label has for them."""
    if not hasattr(given, "coords"):
        return given
    axes = Axes(gathered({"given": given}), given.coords)
    roles = [inputs.axes.role(dim) for dim in label.dims]
    for dim in [dim for dim in given.dims if dim not in label.dims]:
        role = axes.role(dim)
        if role is None or roles.count(role) != 1 or label.dims[roles.index(role)] in given.dims:
            continue
        side = label.dims[roles.index(role)]
        theirs, ours = axes.places(dim), inputs.axes.places(side)
        if role != "time" and theirs and ours:
            is_round = role == "x" and wraps(ours[0], inputs.placing.get(ours[0], ours[1]))
            if len(theirs[1]) != len(ours[1]) or not within_a_cell(
                theirs[1], ours[1], wraps=is_round
            ):
                raise InputError(f"`{theirs[0]}` is not the coordinate `{ours[0]}` of `{name}`")
            if axes.descends(dim) != inputs.axes.descends(side):
                given = given.isel({dim: slice(None, None, -1)})
            given = given.drop_vars([k for k, c in given.coords.items() if dim in c.dims])
        elif role != "time" and (side in label.flipped or (theirs and axes.descends(dim))):
            continue
        given = given.drop_vars(side, errors="ignore").rename({dim: side})
    return given


def _with_its_own_axes(saved: Any, name: str, dims: tuple[str, ...]) -> Any:
    """Undoes the names that `as_dataset` gives an output's axes, to set them apart in a file."""
    own = {
        alias: dim
        for dim in dims
        if dim not in saved.dims
        for alias in (f"{name}_{dim}", f"{dim}_axis", f"{name}_{dim}_axis")
    }
    return saved.rename({alias: dim for alias, dim in own.items() if alias in saved.dims})


def _on_other_axes(inputs: "Dataset", label: Label, given: Any) -> Any:
    """An output's rows have no name of the user's, and its other axes may have none. So those that
    are left are paired in their order, if they lie as the model's do."""
    theirs = [dim for dim in given.dims if dim not in label.dims]
    ours = [dim for dim in label.dims if dim not in given.dims]
    axes = Axes(gathered({"given": given}), given.coords)
    ordered = ("time", "y", "x") if inputs.labels() else ("time",)
    placed = [dim for dim in theirs if axes.role(dim) in ordered and axes.is_ordered(dim)]
    roles = [ordered.index(str(axes.role(dim))) for dim in placed]
    falls = any(axes.has_positions(dim) and axes.descends(dim) for dim in placed)
    is_moved = ours != [dim for dim in label.order if dim in ours] or label.reordered & {*ours}
    if falls or is_moved or roles != sorted(roles):
        raise ValueError(
            f"their axes are {given.dims}, and not {label.dims}. Give them those, or `sortby` and "
            "`transpose` them so that time, y and x rise in that order"
        )
    return given.drop_vars(ours, errors="ignore").rename(dict(zip(theirs, ours, strict=True)))
