"""Settings that may differ from one input to the next, and from cell to cell."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset

#: One value for all the inputs of `wrt`, or a dict by name. A value is a number, an array, or the
#: name of an input that holds one.
Setting = Any
#: In such a dict, the key for the inputs that it does not name.
OTHERS = ...


def for_each(keyword: str, setting: Setting, wrt: list[str]) -> dict[str, Any]:
    if not isinstance(setting, Mapping):
        return dict.fromkeys(wrt, setting)
    for name in setting:
        if name not in (*wrt, OTHERS):
            raise InputError(f"`{keyword}` is given for `{name}`, but `wrt` is {', '.join(wrt)}")
    return {name: setting.get(name, setting.get(OTHERS)) for name in wrt}


def spread(keyword: str, value: Any, name: str, dataset: Dataset) -> NDArray[np.float64]:
    """A value in every cell of the input `name`."""
    shape = dataset[name].shape
    try:
        if isinstance(value, str):
            are_named = dataset.label(value) and dataset.label(name)
            value = dataset.labelled(value, dataset[value]) if are_named else dataset[value]
        return np.broadcast_to(dataset.arranged(name, value).astype(float), shape)
    except (TypeError, ValueError) as error:
        raise InputError(f"`{keyword}` does not fit `{name}` of shape {shape}: {error}") from error
