"""What can be checked of `eb.axes_rise()`: that the model brings no array which may be in a
file's own order. A row number or a spacing shows nothing, so any number counts as one if the
caller, who made it, has the dataset at hand. Otherwise only an axis's own falling steps do."""

import types
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.sources import overlap, sources_of
from ebbtide.files.spacings import flipped_sides, is_falling_step, may_be_of
from ebbtide.files.strays import stray_axis
from ebbtide.tracing.contents import package_of
from ebbtide.tracing.reach import Reach
from ebbtide.user_modules import is_library


def check_held_arrays(
    name: str, model: Any, inputs: Dataset, read: set[str], *, is_named: bool
) -> None:
    """A model that `is_named` is imported afresh, and so has nothing from its caller."""
    if package_of(model) == "ebbtide":  # A built-in one holds nothing.
        return
    has_dataset = not inputs.path and not is_named
    labels = filter(None, map(inputs.label, sorted(read)))
    sizes = {dim: x.shape[x.dims.index(dim)] for x in labels for dim in sorted(x.reordered)}

    def is_whole(held: Any) -> bool:
        """A library is trusted wherever it lies."""
        if not isinstance(held, types.FunctionType | types.ModuleType | type):
            return _is_array(held)
        own, package = package_of(model), package_of(held)
        return package != own and is_library(package)

    reached = [*Reach({name: model}).named(is_whole, with_atoms=True)] if sizes else []
    for called, held in reached:
        if _is_array(held) and (dim := _doubtful_axis(held, sizes, inputs)):
            raise InputError(
                f"`{name}` calls `eb.axes_rise()`, but uses `{called}`, which was made outside it "
                f"and may run along `{dim}` as that is stored. A model sees its inputs flipped or "
                "transposed. Make it an input with named axes, or compute it in the model from "
                "`inputs`, or `sortby` and `transpose` the dataset first"
            )
    flipped = flipped_sides(inputs, read)
    functions = (x for _, x in reached if isinstance(x, types.FunctionType) and not is_whole(x))
    scripts = {id(x.__globals__): x.__globals__ for x in functions}.values()
    has_opened = any(_is_unsorted_file(x, inputs) for names in scripts for x in [*names.values()])
    for called, held in reached:
        if (numbers := _plain_numbers(held)) is None:
            continue
        # A whole number is more likely an axis or an index.
        steps = [dim for dim in flipped if is_falling_step(numbers, inputs, dim)]
        is_of_file = has_opened and any(may_be_of(numbers, n) for n in flipped.values())
        if has_dataset or is_of_file or (steps and numbers.dtype.kind == "f"):
            raise InputError(
                f"`{name}` calls `eb.axes_rise()`, but uses the number `{called}`, which was made "
                f"outside it and may be a row number or a spacing of `{min(steps or sizes)}` as "
                "that is stored. A model sees its inputs flipped or transposed. `sortby` and "
                "`transpose` the dataset first, and make such numbers from the sorted one"
            )


def _is_unsorted_file(held: Any, inputs: Dataset) -> bool:
    """Whether xarray has opened it from the inputs' own file, and it still lies as that does."""
    if not inputs.path or not _is_array(held):
        return False
    is_own = any(overlap(source, inputs.path) for source in sources_of(held))
    return is_own and bool(_doubtful_axis(held, {}, inputs))


def _plain_numbers(held: Any) -> Any:
    """Those of a number or an array, unless it has coordinates, or is all zeros or all ones."""
    if isinstance(held, int | float | np.number | range) and type(held) is not bool:
        return np.asarray(held.start if isinstance(held, range) else held)
    if isinstance(held, list) and _is_array(held):
        items = np.asarray(held, object).flat
        held = np.array([x if isinstance(x, int | float) else np.nan for x in items])
    if not _is_array(held) or not hasattr(held, "dtype") or len(getattr(held, "indexes", ())):
        return None
    array = np.asarray(held)
    if array.dtype.kind == "f" and array.size > 1 and any((array == x).all() for x in (0, 1)):
        return None
    return array if array.dtype.kind in "fiu" else None


def _is_array(held: Any) -> bool:
    if isinstance(held, list):
        return bool(held) and (isinstance(held[0], float) or _is_row(held[0]))
    return isinstance(held, np.ndarray) or str(type(held).__module__).startswith("xarray.")


def _is_row(item: Any) -> bool:
    return isinstance(item, list) and bool(item) and isinstance(item[0], float | bool)


def _doubtful_axis(held: Any, sizes: dict[str, int], inputs: Dataset) -> str | None:
    """Named axes show their order. A plain one may be any whose length is within one of its own."""
    if not isinstance(held, np.ndarray | list):
        arrays = [held[key] for key in held.variables] if hasattr(held, "data_vars") else [held]
        return next(filter(None, (stray_axis(x, inputs.axes) for x in arrays)), None)
    array = np.asarray(held, object if isinstance(held, list) else None)
    alike = [dim for dim, size in sizes.items() if any(abs(n - size) <= 1 for n in array.shape)]
    return alike[0] if alike and array.size > 1 and (array != array.flat[0]).any() else None
