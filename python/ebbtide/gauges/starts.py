"""A run has one start. Each set of observations keeps the one that its times count from."""

from collections.abc import Container
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset


def stated_start(name: str, start: Any, zone: str | None) -> dict[str, Any]:
    """As an input, since an `.npz` keeps no attributes. Its seconds are since 1970."""
    from ebbtide.gauges.times import moment

    return {} if start is None else {f"{name}_start": moment(start, zone).timestamp()}


def check_one_start(dataset: Dataset, read: Container[str]) -> None:
    """Among the sets that a model reads. While a window's are added, the last one's may remain."""
    sets = [x.removesuffix("_chart") for x in dataset.names if x.endswith("_chart")]
    stated = [
        x for x in (*sets, "reading") if f"{x}_time" in read and f"{x}_start" in dataset.names
    ]
    starts = {float(dataset[f"{name}_start"].flat[0]): name for name in stated}
    if len(starts) > 1:
        each = (
            f"{np.datetime64(round(x), 's')} UTC for "
            + ("the gauges" if name == "reading" else f"`{name}`")
            for x, name in starts.items()
        )
        raise InputError(
            f"a run has one `start`, but it is {', and '.join(each)}: give all the same"
        )
