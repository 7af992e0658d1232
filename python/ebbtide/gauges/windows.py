"""What gauges and points share of a run's window of time. Its start belongs to the window before,
and it may have no observations."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.tracing.looks import WatchedDataset

#: In steps, how far a rounded time may lie from an edge that it is on. It does not grow with the
#: time, so that two windows agree about the edge between them.
ROUNDING = 2.0**-24
#: The number of a step that no run takes. A comparison that is due then is still traced.
NEVER = -(2**52)


def check_start(
    dataset: WatchedDataset, what: str, name: str, length: float, *, are_early: bool
) -> list[str]:
    """For an input of times that all lie before the run, or all after it. That is the sign of a
    wrong `start`, unless some other observations do not. It gives the inputs that it has read."""
    read = other_times(dataset, name)
    if not any((dataset[x] > 0 if are_early else dataset[x] <= length).any() for x in read):
        raise InputError(no_times(what, dataset[name], length))
    return read


def other_times(dataset: WatchedDataset, name: str) -> list[str]:
    """The inputs with the times of all other observations."""
    shown = (x for x in dataset.look("sets") if not x.startswith("observed_"))
    times = (x if x == "reading_time" else x.removesuffix("_chart") + "_time" for x in shown)
    return [x for x in times if x != name and x in dataset]


def no_times(what: str, times: NDArray[Any], length: float) -> str:
    return (
        f"no {what} falls within the run, which lasts {length:g} s. They are from "
        f"{np.nanmin(times):g} to {np.nanmax(times):g} s after its start"
        + ", and the start itself belongs to the run before" * bool((times == 0).any())
        + ": check `start`, and the zone"
    )
