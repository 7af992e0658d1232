"""A table of readings, as inputs of a model."""

from collections.abc import Iterable
from contextlib import suppress
from typing import TYPE_CHECKING, Any, Unpack, cast

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset, Source
from ebbtide.files.opening import as_seen
from ebbtide.gauges.places import Chart
from ebbtide.gauges.starts import stated_start
from ebbtide.gauges.table import KEYS, SIGMA, Table, TableOptions, read_rows

if TYPE_CHECKING:
    import pandas

#: For positions on the Earth, and in a map's own coordinates: the table's columns, and the inputs.
POSITIONS = {
    True: {"lat": "gauge_lat", "lon": "gauge_lon"},
    False: {"y": "gauge_northing", "x": "gauge_easting"},
}
#: Before a quantity's name, this names the input with its standard errors.
SIGMAS = "reading_sigma_"
#: Before a quantity's name, these name inputs that may hold readings.
QUANTITIES = ("observed_", SIGMAS)


def with_gauges(
    inputs: Source,
    table: "Table | Iterable[Table]",
    *,
    start: Any = None,
    mask: str = "mask",
    within: float = 0.0,
    **options: Unpack[TableOptions],
) -> Any:
    """The inputs with a table's readings in place of any that they had, for `eb.Readings`.

    `table` and the options are as for `read_gauges`. `start` is the date and time at which the run
    begins. A gauge in a cell that `mask` calls land is moved to the nearest wet one if that is
    `within` so many metres, and is otherwise refused. It gives an xarray dataset for one, or for a
    NetCDF or Zarr file, and otherwise a dict.
    """
    from ebbtide.gauges.tidy import is_table

    dataset, tables = Dataset(inputs), [table] if is_table(table) else [*cast(Any, table)]

    def attached(with_gaps: bool) -> Any:
        readings = read_rows(tables, options, with_gaps=with_gaps)
        return _attached(dataset, readings, start, mask, within, options.get("zone"))

    # Gaps keep their places, so that one trace serves every window. But rows that have no value
    # refuse nothing, be they a footer, or a gauge with no position.
    with suppress(InputError):
        return attached(with_gaps=True)
    return attached(with_gaps=False)


def _attached(
    dataset: Dataset,
    readings: "pandas.DataFrame",
    start: Any,
    mask: str,
    within: float,
    zone: str | None,
) -> Any:
    import pandas
    import xarray

    from ebbtide.gauges.records import nominal

    which, names = pandas.factorize(readings["station"])
    gauges = readings.drop_duplicates("station")
    geographic = "lat" in readings or (readings.empty and "y" not in readings)
    columns = POSITIONS[geographic]
    for name in gauges["station"][gauges.reindex(columns=columns).isna().any(axis=1)]:
        raise InputError(
            f"gauge `{name}` has no position: give its table the columns `lat` and `lon`, give "
            "`position`, or list it in a table of `stations`"
        )
    y, x = (gauges.reindex(columns=columns)[x].to_numpy(float, copy=True) for x in columns)
    chart = Chart(dataset, mask, geographic=geographic)
    for unit in [] if geographic else readings.attrs.get("map_units", []):
        chart.check_unit(unit)
    placed = chart.place(names, y, x, within)
    moved = placed.moved > 0
    y[moved], x[moved] = (z[placed.rows, placed.columns][moved] for z in (chart.y, chart.x))

    new = xarray.Dataset(
        {
            **{name: ("gauge", z) for name, z in zip(columns.values(), (y, x), strict=True)},
            "gauge_number": ("gauge", np.arange(len(names))),
            "gauge_moved": ("gauge", placed.moved, {"units": "m"}),
            "reading_gauge": ("reading", which),
            "reading_time": ("reading", *_seconds(readings["time"], start, zone)),
        },
        {"gauge": np.array(names, str)},
    )
    if readings["time"].dtype.kind == "M":
        new = new.assign(stated_start("reading", start, zone))
    if "mean_over" in gauges:
        seconds = nominal(gauges["mean_over"]).dt.total_seconds().to_numpy()
        new["gauge_mean_over"] = "gauge", seconds, {"units": "s"}
        own = readings["mean_over"].dt.total_seconds().to_numpy()
        if (own != seconds[which]).any():
            new["reading_mean_over"] = "reading", own, {"units": "s"}
    for name in readings.columns.difference(KEYS):
        quantity = name.removesuffix(SIGMA)
        units = {"units": "m"} if quantity == "eta" else {}
        prefix = "observed_" if name == quantity else SIGMAS
        new[prefix + quantity] = "reading", readings[name].to_numpy(float), units
    return merged(dataset, new, _old_readings(dataset, new, mask))


def _seconds(times: "pandas.Series", start: Any, zone: str | None) -> tuple[Any, dict[str, str]]:
    from ebbtide.gauges.times import moment

    since = "the start of the run"
    if times.dtype.kind == "M":
        if start is None:
            raise InputError(
                f"the readings go from {times.min()} to {times.max()}: give `start`, the date and "
                "time at which the run begins"
            )
        origin = moment(start, zone)
        times, since = times - origin, origin.isoformat()
    return times.dt.total_seconds().to_numpy(), {"units": "s", "long_name": f"time after {since}"}


def _old_readings(dataset: Dataset, new: Any, mask: str) -> set[str]:
    """The inputs that describe earlier gauges. A name such as `observed_sst` does not show that."""

    def axes(name: str) -> tuple[Any, ...]:
        return getattr(dataset.variables[name], "dims", ())

    def shape(name: str) -> tuple[int, ...]:
        return np.shape(dataset.variables[name])

    def is_map(name: str) -> bool:
        if axes(name) and axes(mask):
            sides = dataset.axes.order(axes(mask))[-2:]
            return {*sides} <= {*axes(name)}
        return shape(name)[-2:] == shape(mask)[-2:]

    def goes_with(name: str, listing: str, more_axes: int) -> bool:
        if listing not in dataset.names or len(shape(name)) != len(shape(listing)) + more_axes:
            return False
        return shape(name)[more_axes:] == shape(listing) or bool({*axes(name)} & {*axes(listing)})

    old = {*new.variables, "gauge_y", "gauge_x", "gauge_mean_over", "reading_mean_over"}
    old |= {"reading_start"}
    old |= {name for pair in POSITIONS.values() for name in pair.values()}
    old |= {"observe_every"} if "gauge_y" in dataset.names else set()
    for name in (name for name in dataset.names if name.startswith(QUANTITIES)):
        is_record = goes_with(name, "gauge_y", 1)
        if goes_with(name, "reading_time", 0) or (is_record and not is_map(name)):
            old.add(name)
        elif name in new and is_map(name) and not is_record:
            raise InputError(f"the readings would replace the map `{name}`: rename or drop it")
        elif name not in old and shape(name) == new["reading_time"].shape:
            raise InputError(f"the input `{name}` would pass for readings: rename or drop it")
    gauges = dataset.variables.get("gauge")
    is_same = gauges is not None and dataset.texts("gauge") == new["gauge"].values.tolist()
    for name in sorted({*dataset.names} - old):
        for axis in {"reading", *([] if is_same else ["gauge"])} & {*axes(name)}:
            raise InputError(
                f"the input `{name}` has an axis `{axis}` that is not that of these readings: "
                "rename the axis, or drop the input"
            )
    return old


def merged(dataset: Dataset, new: Any, old: set[str]) -> Any:
    import xarray

    source: Any = dataset.source
    if not isinstance(source, xarray.Dataset):
        return {name: source[name] for name in source if name not in old} | dict(new.data_vars)
    kept = as_seen(dataset) if dataset.path else source
    return kept.drop_vars([name for name in dataset.names if name in old]).assign(new.data_vars)
