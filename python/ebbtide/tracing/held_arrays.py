"""What can be checked of `eb.axes_rise()`: that the model brings no array which may be in a
file's own order. Its row numbers and spacings are only numbers, and show nothing."""

import types
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.strays import stray_axis
from ebbtide.tracing.contents import package_of
from ebbtide.tracing.looks import WatchedDataset
from ebbtide.tracing.reach import Reach
from ebbtide.user_modules import is_library


def check_held_arrays(name: str, model: Any, inputs: WatchedDataset) -> None:
    labels = filter(None, map(inputs.reordered, sorted(inputs.read_names)))
    sizes = {dim: x.shape[x.dims.index(dim)] for x in labels for dim in sorted(x.reordered)}

    def is_whole(held: Any) -> bool:
        """A library is trusted wherever it lies, and a built-in model uses nothing else."""
        if not isinstance(held, types.FunctionType | types.ModuleType | type):
            return _is_array(held)
        own, package = package_of(model), package_of(held)
        return package != own and (own == "ebbtide" or is_library(package))

    for called, held in Reach({name: model}).named(is_whole) if sizes else ():
        if _is_array(held) and (dim := _doubtful_axis(held, sizes, inputs)):
            raise InputError(
                f"`{name}` calls `eb.axes_rise()`, but uses `{called}`, which was made outside it "
                f"and may run along `{dim}` as that is stored. A model sees its inputs flipped or "
                "transposed. Make it an input with named axes, or compute it in the model from "
                "`inputs`, or `sortby` and `transpose` the dataset first"
            )


def _is_array(held: Any) -> bool:
    if isinstance(held, list):
        return bool(held) and (isinstance(held[0], float) or _is_row(held[0]))
    return isinstance(held, np.ndarray) or str(type(held).__module__).startswith("xarray.")


def _is_row(item: Any) -> bool:
    return isinstance(item, list) and bool(item) and isinstance(item[0], float | bool)


def _doubtful_axis(held: Any, sizes: dict[str, int], inputs: WatchedDataset) -> str | None:
    """Named axes show their order. A plain one may be any whose length is within one of its own."""
    if not isinstance(held, np.ndarray | list):
        arrays = [held[key] for key in held.variables] if hasattr(held, "data_vars") else [held]
        return next(filter(None, (stray_axis(x, inputs.axes) for x in arrays)), None)
    array = np.asarray(held, object if isinstance(held, list) else None)
    alike = [dim for dim, size in sizes.items() if any(abs(n - size) <= 1 for n in array.shape)]
    return alike[0] if alike and array.size > 1 and (array != array.flat[0]).any() else None
