"""`ebbtide gauges`: a file of inputs with the readings of some tables."""

from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

from ebbtide.errors import InputError
from ebbtide.files import Dataset, format_of
from ebbtide.files.reading import ORDER, is_npz
from ebbtide.files.sparing import check_place, save_output
from ebbtide.gauges.attach import SIGMAS, with_gauges
from ebbtide.gauges.table import SIGMA


def run(inputs: Any, tables: list[str], out: str, columns: list[str], **options: Any) -> str:
    """Gives a line for each gauge, by which a wrong unit, zone or position can be seen."""
    if is_npz(Dataset(inputs).source) != (format_of(Path(out)) == "npz"):
        raise InputError(f"an .npz names no axes, so {out} must be one only if {inputs} is")
    place = Path(out), "inputs with gauges", {"gauge_number", "reading_gauge"}
    check_place(*place)
    renames = dict(name.rsplit("=", 1) for name in columns if "=" in name)
    if renames and len(renames) < len(columns):
        raise InputError(
            "--columns must be pairs such as Pegel=eta, or else a name for each column"
        )
    with suppress(TypeError, ValueError):
        options["datum"] = float(options["datum"])
    placed = with_gauges(inputs, tables, columns=renames or columns, **options)
    if format_of(Path(out)) == "zarr":
        placed.attrs[ORDER] = list(placed.variables)
    save_output(placed, *place)

    def frame(prefix: str, axis: str = "reading") -> pd.DataFrame:
        listed = (name for name in placed if getattr(placed[name], "dims", ()) == (axis,))
        names = [name for name in listed if name.startswith(prefix)]
        return pd.DataFrame({name.removeprefix(prefix): placed[name].values for name in names})

    gauges = frame("gauge_", "gauge").drop(columns="number")
    readings = frame("observed_").join(frame(SIGMAS).add_suffix(SIGMA))
    readings = readings.groupby(np.asarray(placed["reading_gauge"]))
    hours = pd.Series(placed["reading_time"].values / 3600).groupby(placed["reading_gauge"].values)
    gauges["readings"] = hours.size()
    for name, values in {
        "hours after start": hours,
        **{q: readings[q] for q in readings.obj},
    }.items():
        gauges[name] = (
            values.min().map("{:.4g}".format) + " to " + values.max().map("{:.4g}".format)
        )
    return gauges.set_axis(placed["gauge_number"]["gauge"].values).round({"moved": 0}).to_string()
