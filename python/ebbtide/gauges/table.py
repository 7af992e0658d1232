"""Reading gauge tables."""

import os
from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal, TypeAlias, TypedDict, Unpack

from ebbtide.errors import InputError

if TYPE_CHECKING:
    import pandas

Table: TypeAlias = "str | os.PathLike[str] | pandas.DataFrame"
#: The columns that say whose a reading is, where and when. All others are quantities.
KEYS = ["station", "lat", "lon", "y", "x", "time", "mean_over"]
PLACES = KEYS[1:5]
#: After a quantity's name, this names its standard errors.
SIGMA = "_sigma"


class TableOptions(TypedDict, total=False):
    """What a table does not say of itself."""

    #: New names for some columns, as `{"Pegel": "eta"}`, or a list with a name for each.
    columns: Mapping[str, str] | Sequence[str] | None
    #: The name, and the latitude and longitude, of a table's only station.
    station: str | None
    position: tuple[float, float] | None
    #: A table with each station's position, its standard error `sigma`, or both.
    stations: "Table | None"
    #: The unit of the levels, and the level that is the model's zero, in that unit, or "mean".
    units: str | None
    datum: float | str | None
    #: Whether the levels rise with the water, or count down to it. `datum` counts the same way.
    positive: Literal["up", "down"] | None
    #: That the readings belong to the layer that the model compares, whatever their depths.
    depths: Literal["ignore"] | None
    #: The zone of the times that state none. The default is UTC.
    zone: str | None
    #: How long each reading is a mean over, from its time on. Dates alone are daily means.
    mean_over: Any
    day_first: bool | None
    decimal: str | None
    #: The numbers that stand for a gap.
    missing: float | Iterable[float] | None
    #: The quality flags of the readings to keep, where the table does not explain them. A dict of
    #: such lists by heading makes flags of those columns.
    good: Any


def read_gauges(
    table: "Table | Iterable[Table]", **options: Unpack[TableOptions]
) -> "pandas.DataFrame":
    """One or several text tables, `.xlsx` files or data frames, as one row for each reading.

    The columns are `station`, its `lat` and `lon` or `y` and `x` if they are known, `time` in UTC,
    and the quantities: `eta` for a level in metres, and `salt`. Gaps are left out, or are NaN
    beside another quantity's reading. Means have `mean_over`, and the time at which they begin.
    Standard errors are in `eta_sigma` and `salt_sigma`.
    """
    return read_rows(table, options, with_gaps=False)


def read_rows(
    table: "Table | Iterable[Table]", options: TableOptions, *, with_gaps: bool
) -> "pandas.DataFrame":
    """`with_gaps`, a row that has no value keeps its time, and there may be no values at all."""
    from ebbtide.gauges.records import joined
    from ebbtide.gauges.tidy import is_table, read_stations, tidied

    for name in options.keys() - TableOptions.__annotations__.keys():
        known = ", ".join(TableOptions.__annotations__)
        raise TypeError(f"there is no option named `{name}`, only {known}")
    for name, choices in {"positive": ("up", "down"), "depths": ("ignore",)}.items():
        if (given := options.get(name)) not in (None, *choices):
            raise InputError(
                f"`{name}` is `{given}`, but must be {' or '.join(map(repr, choices))}"
            )
    tables: Any = [table] if is_table(table) else table
    stations = read_stations(options)
    parts = [part for each in tables for part in tidied(each, stations, options, with_gaps)]
    readings = joined(parts, stations, options)
    others = [x for x in readings if x not in (*KEYS, "salt") and not str(x).endswith(SIGMA)]
    for option in ("units", "datum", "positive") if others and "eta" not in readings else ():
        if options.get(option) is not None:
            raise InputError(
                f"`{option}` is about levels, and no column is known to hold them: name one `eta`, "
                f"as `columns={{{others[0]!r}: 'eta'}}` does"
            )
    return readings
