"""The coastal model's refusals of inputs that do not fit together, each naming the cause."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np

import ebbtide as eb
from ebbtide.files.units import METRES, SECONDS
from ebbtide.files.values import as_date
from ebbtide.tracing.looks import TRACING
from ebbtide.tracing.requirements import HIGHEST_LEVEL

MOST_LAYERS = 1000
UNSTATED = "", "1", "-", "none", "unknown"
UNITS = {
    **dict.fromkeys(["depth", "dx", "tide", "observed_eta"], (METRES, "metres")),
    "dt": (SECONDS, "seconds"),
}


def require(holds: Any, otherwise: str) -> None:
    if not holds:
        raise eb.InputError(otherwise)


def require_shape(given: eb.Input, shape: tuple[int, ...], reason: str) -> None:
    fault = f"`{given.name}` has shape {given.shape}, but must have {shape}: {reason}"
    require(given.shape == shape, fault)


def check_inputs(inputs: eb.Inputs, maps: Iterable[str]) -> None:
    mask = np.asarray(inputs["mask"], float)
    require(mask.ndim == 2, f"`mask` has shape {mask.shape}, but must have the axes (y, x)")
    is_binary = np.isin(np.nan_to_num(mask), (0, 1)).all()
    require(is_binary, "`mask` must be 1 in wet cells, and 0 or NaN on land")
    for name in maps:
        require_shape(inputs[name], mask.shape, "that is the shape of `mask`")
    check_orientation(inputs, ["mask", *maps])

    for name in ("dx", "dt"):
        if name in inputs:
            check_positive(inputs[name])
    check_positive(inputs["nz"])
    require(int(inputs["nz"]) <= MOST_LAYERS, f"`nz` must be at most {MOST_LAYERS}")
    for name, (factors, wanted) in UNITS.items():
        units = inputs[name].units if name in inputs else None
        # What follows the unit, as in `m above NAP`, is about its zero.
        unit = re.split(r"[\s,(_]", str(units or "").strip(" [(]).").lower())[0]
        is_right = unit in UNSTATED or factors.get(unit) == 1
        require(is_right, f"`{name}` is in {units}, but must be in {wanted}")

    require(inputs["tide"].ndim == 1, "`tide` must have one axis, with a value for each step")
    steps = len(inputs["tide"])
    stated = int(inputs.get("steps", steps))
    require(stated == steps, f"`steps` is {stated}, but `tide` has values for {steps} steps")
    eb.check(np.isfinite(inputs["tide"]), "`tide` is NaN or infinite")
    (check_readings if "reading_time" in inputs else check_records)(inputs)


def check_positive(given: eb.Input) -> None:
    require_shape(given, (), "it is one number")
    require(0 < float(given) < np.inf, f"`{given.name}` must be positive, not {float(given)}")


def check_orientation(inputs: eb.Inputs, maps: list[str]) -> None:
    """The wind and the Earth's rotation take x to run east and y north."""
    dataset = TRACING.get()
    for name in maps:
        dataset.look("axes", name)
    for name in dataset.require_north_up(*maps):
        np.asarray(inputs[name], float)  # It shapes the program, for jobs with no Python to ask.


def check_series(inputs: eb.Inputs, dt: float) -> None:
    check_times(inputs, "tide", dt)
    if "reading_time" not in inputs:
        for name in ("observed_eta", "observed_salt"):
            check_times(inputs, name, dt * int(inputs["observe_every"]))
    check_clocks(inputs, dt)


def check_clocks(inputs: eb.Inputs, dt: float) -> None:
    """The tide and the gauges must begin together, where both have dates. A value may bear the date
    at which its step or its record begins, or that at which it ends."""
    dataset = TRACING.get()
    if not (begins := dataset.first_date("tide")):
        return
    tide, own = begins

    def require_lead(date: Any, zone: str, most: float, what: str, remedy: str) -> None:
        require(
            own == zone,
            f"some times count from a date in `{own or zone}`, and others do not: write that zone "
            "in their `units` as an offset, as in `hours since 2024-01-01 00:00 +01:00`",
        )
        fault = f"`tide` begins at {tide}, but {what} {date}: {remedy}"
        try:
            lead = (as_date(date, tide.calendar) - tide).total_seconds()
        except ValueError:
            raise eb.InputError(fault) from None
        require(-1.5 * dt < lead < most + dt / 2, fault)

    if "reading_time" in inputs:
        stated = dataset.look("meaning", "reading_time")
        if start := re.fullmatch(r"time after (\d.*)", str(stated)):
            remedy = "give the gauges the tide's first date as `start`, with a `Z` if it is in UTC"
            require_lead(start[1], "", 0, "the gauges' `start` is", remedy)
        return
    for name in ("observed_eta", "observed_salt"):
        if first := dataset.first_date(name):
            record = dt * int(inputs["observe_every"])
            require_lead(*first, record, f"`{name}` at", "select the same period of both")


def check_times(inputs: eb.Inputs, name: str, interval: float) -> None:
    """A series is taken in its order, at even intervals. Its coordinate must not say otherwise."""
    if found := TRACING.get().look("intervals", name):
        times, are_seconds = found
        require((np.diff(times) > 0).all(), f"the times of `{name}` do not rise: sort them")
        drift = np.abs(times - times[:1] - interval * np.arange(len(times))).max(initial=0)
        require(
            not are_seconds or drift <= interval / 2,
            f"the times of `{name}` are not {interval:g} s apart, as the model takes them to be: "
            "interpolate it, or for readings, use `eb.with_gauges`",
        )


def check_readings(inputs: eb.Inputs) -> None:
    observed = [name for name in ("observed_eta", "observed_salt") if name in inputs]
    others = ", ".join(
        f"`{name}`" for name in TRACING.get().look("sets") if name.startswith("observed_")
    )
    require(observed, f"the gauges have {others}, but no `eta` or `salt`: name one with `columns`")
    for name in observed:
        require_shape(inputs[name], inputs["reading_time"].shape, "a value for each reading")
    if "observed_eta" in observed:
        TRACING.get().look("sea_levels", "observed_eta")
        # For an objective's `data`, and for jobs that have no Python to ask
        is_mark = abs(inputs["observed_eta"][...]) > HIGHEST_LEVEL
        eb.check(~is_mark, "a gauge's level is further from zero than any sea reaches")


def check_records(inputs: eb.Inputs) -> None:
    check_positive(inputs["observe_every"])
    gauges = inputs["gauge_y"].size
    for name in ("gauge_y", "gauge_x"):
        require_shape(inputs[name], (gauges,), "one index for each gauge of `gauge_y`")
    shape = len(inputs["tide"]) // int(inputs["observe_every"]), gauges
    for name in ("observed_eta", "observed_salt"):
        dims, listed = inputs[name].dims, inputs["gauge_y"].dims
        require(
            not (dims and listed and dims[:1] == listed),
            f"`{name}` has the axes {dims}, but time must come first: name that axis `time`",
        )
        reason = "a row for every `observe_every` steps, a column for each gauge"
        require_shape(inputs[name], shape, reason)
