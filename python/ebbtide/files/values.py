"""From what a file stores to plain numbers, with NaN where there are none.

xarray does all the decoding. It leaves alone the valid range and NetCDF's mark of what was never
written, so those are put through the same decoder as the values, and compared with them.
"""

import datetime
import re
import sys
import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.files.units import seconds_in

PACKING = ("scale_factor", "add_offset", "_Unsigned")
FILLS = ("_FillValue", "missing_value")
LIMITS = "valid_range", "valid_min", "valid_max"
# Times stay numbers in the file's own units, since a model computes with numbers.
AS_NUMBERS: Any = {"decode_times": False, "decode_timedelta": False}
#: In a Zarr array's encoding, or in the attributes of a copy: a fill value that may or may not mark
#: what is missing.
UNCLEAR_FILL = "unclear_fill"
UNIX_TIME = "seconds since 1970-01-01", "proleptic_gregorian"
ORIGIN = (
    r"(?P<day>\d+-\d\d?-\d\d?)(?:[T_\s]+(?P<clock>\d\d?(?::\d\d?(?::[\d.]+)?)?)(?!\d))?\s*"
    r"(?:\(?(?:Z|UTC?|GMT)(?![a-z])\)?)?\s*"
    r"(?:(?P<sign>[-+]|(?<=\s)(?=\d\d?:|0+\b))(?P<hours>\d\d??)(?::?(?P<minutes>\d\d))?(?!\d))?"
    r"(?:\s*(?:UTC|GMT))?"
)
#: In `flag_meanings`, these show an array of grades, whose flags are its values.
GRADES = r"(?i)\b(good|pass(ed)?|best)(\b|_)"
MIXED = (
    "it may have been computed from a file whose flags became values. Compute it again from "
    "`eb.open` of that file. If it was not, give `eb.open` the option "
    '`valid_range="apply"`, or the command `--valid-range apply`'
)


class UnclearFillError(ValueError):
    def __init__(self, fill: Any) -> None:
        self.fill = fill
        super().__init__(
            f"its fill value is {fill}, and nothing says whether its "
            f"{'cells with that value' if fill else 'zeros'} are missing. If they are, give it a "
            f"`missing_value` of {fill}, and if not, one that is none of its values"
        )


def decoded(variable: Any, valid_range: str | None = None, *, is_coordinate: bool = False) -> Any:
    """An xarray variable, unpacked, and with NaN for all that the CF conventions call missing.

    `valid_range` is the user's word on values outside its range. With none, they must be flags or
    marks. Any byte is a flag, if the variable lists none. A coordinate has no flags."""
    import xarray

    if variable.dtype.kind not in "fiu":
        return variable
    if variable.dtype.kind != "f" and variable.encoding.get("scale_factor", 1) != 1:
        raise ValueError("xarray unpacked it in integers, which overflow: give its file's path")
    coding = _coding(variable)
    attrs = {key: x for key, x in variable.attrs.items() if key not in coding}
    values = _unpacked(variable.values, coding)
    coding = variable.encoding | coding
    stored = np.dtype(coding.get("dtype", variable.dtype)).newbyteorder("=")
    is_raw = variable.dtype.newbyteorder("=") == stored and not variable.encoding.keys() & PACKING
    limits = {key: attrs.pop(key) for key in LIMITS if key in attrs}
    missing = np.zeros(values.shape, bool)
    for mark in (_as_stored(mark, stored, coding) for mark in _marks(stored, coding)):
        # Unpacked in single precision, a mark's neighbours may be the same number.
        if is_raw:
            missing |= (variable.values == mark) & (not _is_applied(mark, variable))
        elif not np.isnan(unpacked := _unpacked(mark, coding)):
            missing |= values == unpacked
    if limits and valid_range != "ignore":
        low, high = _valid_ends(limits, stored, coding)
        outside, flags = (values < low) | (values > high), flags_of(variable)
        if re.search(GRADES, str(attrs.get("flag_meanings"))):
            outside &= ~np.isin(values, flags)
        if valid_range is None:
            if not is_coordinate:
                _check_not_computed(variable)
            if stored.itemsize > 1 or is_coordinate or "flag_values" in attrs:
                _require_flags(values[outside & ~missing], flags, stored, coding)
        missing |= outside
    fill = attrs.pop(UNCLEAR_FILL, None)
    if fill is None or coding.get("missing_value") is not None:
        fill = _unclear_fill(stored, coding)
    if (
        fill is not None
        and (~missing & (values == _unpacked(np.array(fill, stored), coding))).any()
    ):
        raise UnclearFillError(fill)
    if variable.dtype in ("i8", "u8") and (values.dtype.kind == "f" or missing.any()):
        whole = variable.values[~(missing | np.isnan(values))]
        if "scale_factor" not in coding and whole.size and exceeds_floats(whole):
            raise ValueError("it holds integers beyond 2**53")
    values = np.where(missing, np.nan, values) if missing.any() else values
    return xarray.Variable(variable.dims, values, attrs)


def _is_applied(mark: NDArray[Any], variable: Any) -> bool:
    """Whether xarray has made it NaN already, so that any cell with it has been set since. But
    NetCDF's default may be from a file that was joined to it, and does not state that."""
    import netCDF4

    if mark.dtype.kind != "f" or mark == netCDF4.default_fillvals.get(mark.dtype.str[1:]):
        return False
    fills = [np.ravel(variable.encoding.get(key, [])) for key in FILLS if key not in variable.attrs]
    return any(x.dtype.kind in "fiu" and mark in x for x in fills)


def check_needs_no_decoding(array: Any) -> None:
    """One of Zarr's or HDF5's own gives the numbers that it stores."""
    attrs = {} if hasattr(array, "iloc") else getattr(array, "attrs", {})
    keys = [key for key in (*PACKING, *FILLS, *LIMITS) if key in attrs]
    for key in keys or _left_unapplied(array):
        raise ValueError(
            f"it has a `{key}`, which this `{type(array).__name__}` does not apply: give its "
            "file's path, or open that with xarray"
        )


def _left_unapplied(array: Any) -> list[str]:
    """Zarr keeps a fill value outside the attributes, and netCDF4's decoding can be turned off."""
    if hasattr(array, "set_auto_mask"):
        if not array.scale and (keys := [key for key in PACKING if key in array.ncattrs()]):
            return keys
        if array.mask:
            return []
        plain = array[...]
        array.set_auto_mask(True)
        try:
            is_gap = np.ma.getmaskarray(array[...]) & (plain == plain)
        finally:
            array.set_auto_mask(False)
        return ["_FillValue"] if is_gap.any() else []
    form = getattr(getattr(array, "metadata", None), "zarr_format", None)
    if form and array.dtype.kind in "fiu" and (fill := array.fill_value):
        is_of_ones = fill == 1 and "_ARRAY_DIMENSIONS" not in array.attrs  # xarray writes those.
        is_mark = (form == 2 and not is_of_ones) or is_a_mark(fill, array.dtype)
        return ["fill_value"] if is_mark and (np.asarray(array) == fill).any() else []
    return []


def is_a_mark(fill: Any, dtype: np.dtype[Any]) -> bool:
    """Whether it is one of the numbers that are customary for no value."""
    if not abs(fill) < 1e19 or re.fullmatch(r"-?9{2,}\.(0|9+)|-9\.9+", str(fill + 0.0)):
        return True
    ends = [np.iinfo(dtype).min, np.iinfo(dtype).max, -1] if dtype.kind in "iu" else []
    tens = (sign * 10.0**power for sign in (-1, 1) for power in range(9, 19))
    return fill in (*ends, -32767, -32768, 1 - 2**31, -(2**31), *tens)


def exceeds_floats(integers: NDArray[Any]) -> bool:
    return max(int(integers.max()), -int(integers.min())) > 2**53


def _unclear_fill(stored: np.dtype[Any], coding: Mapping[str, Any]) -> Any:
    """A stored number that the file's writer may have meant as a value, or as none."""
    import netCDF4

    is_marked = any(coding.get(key) is not None for key in FILLS)
    is_netcdf = "dtype" in coding and "chunks" not in coding
    if is_netcdf and "_Unsigned" in coding and stored.itemsize > 1 and not is_marked:
        # What NetCDF never wrote is, with the other sign, in the middle of the range.
        return netCDF4.default_fillvals[stored.str[1:]]
    return coding.get(UNCLEAR_FILL)


def _coding(variable: Any) -> dict[str, Any]:
    """The attributes that are still to be applied, in the forms that xarray gets right."""
    attrs, dtype = variable.attrs, variable.dtype
    coding = {key: attrs[key] for key in (*PACKING, *FILLS) if key in attrs}
    for key in coding.keys() & {"scale_factor", "add_offset"}:
        # xarray unpacks in the type of these, which may not hold the values.
        if (
            np.result_type(dtype, np.float32) != np.float32
            or np.ravel(coding[key]).dtype.kind != "f"
        ):
            coding[key] = np.float64(np.ravel(coding[key]).item())
    if "_Unsigned" in coding:
        coding["_Unsigned"] = str(coding["_Unsigned"]).lower()
    elif dtype == np.int8 and np.size(attrs.get("valid_range")) == 2:
        low, high = attrs["valid_range"]  # NetCDF's older way to say that bytes are unsigned
        coding |= {"_Unsigned": "true"} if low >= 0 and 127 < high <= 255 else {}
    return coding


def _unpacked(stored: NDArray[Any], coding: Mapping[str, Any]) -> NDArray[Any]:
    import xarray

    attrs = {key: coding[key] for key in (*PACKING, *FILLS) if coding.get(key) is not None}
    if not attrs:
        return stored
    alone = xarray.Dataset({"only": ("n", stored.ravel(), attrs)})
    with warnings.catch_warnings(action="ignore", category=xarray.SerializationWarning):
        return xarray.decode_cf(alone, **AS_NUMBERS)["only"].values.reshape(stored.shape)


def _as_stored(number: Any, stored: np.dtype[Any], coding: Mapping[str, Any]) -> NDArray[Any]:
    """The nearest that a variable can hold, since its attributes are often of a wider type."""
    if stored.kind == "f":
        with np.errstate(over="ignore"):
            return np.asarray(number).astype(stored)
    kinds = "iu" if "_Unsigned" in coding else stored.kind
    least, most = (np.iinfo(f"{kind}{stored.itemsize}") for kind in (kinds[0], kinds[-1]))
    return np.asarray(min(max(int(number), least.min), most.max)).astype(stored)


def _marks(stored: np.dtype[Any], coding: Mapping[str, Any]) -> list[Any]:
    """Stored numbers that mean no value. xarray misses those of another type than the values."""
    import netCDF4
    import pandas

    stated = [x for key in FILLS for x in np.ravel(coding.get(key, [])).tolist()]
    stated += [_as_written(x) for key in FILLS for x in np.ravel(coding.get(key, []))]
    marks = [x for x in pandas.to_numeric(stated, errors="coerce").tolist() if np.isfinite(x)]
    if stored.kind != "f":
        marks = [
            x for x in marks if (int(_as_stored(x, stored, coding)) - x) % 256**stored.itemsize == 0
        ]
    # NetCDF's default is an ordinary number in bytes, in integers that are read with another sign,
    # and in those that it did not store. Only Zarr has `chunks`.
    is_netcdf = "dtype" in coding and "chunks" not in coding
    if stored.kind == "f" or (is_netcdf and stored.itemsize > 1 and "_Unsigned" not in coding):
        has_own = coding.get("_FillValue") is not None and stored.kind != "f"
        default = netCDF4.default_fillvals.get(stored.str[1:])
        marks += [default] if default and not has_own else []
    return marks


def _as_written(number: Any) -> Any:
    """`0.1f` beside doubles may stand for their 0.1, which is another number."""
    return float(str(number)) if isinstance(number, np.float32) else np.asarray(number).item()


def _in_words(text: str, coding: Mapping[str, Any]) -> list[float]:
    """A range such as `0 to 11000`. Text has no type to say whether it is of packed numbers."""
    number = r"([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)f?"
    found = re.fullmatch(
        rf"[\[(]?\s*{number}(?:\s*(?:to|,|;)\s*|\s+|\s*-\s*){number}\s*[])]?", text.strip()
    )
    if not found or coding.get("scale_factor", 1) != 1 or coding.get("add_offset", 0) != 0:
        raise ValueError(f"its `valid_range` is the text `{text}`: make it two stored numbers")
    return [float(end) for end in found.groups()]


def _valid_ends(attrs: Any, stored: np.dtype[Any], coding: Any) -> tuple[Any, Any]:
    """The least and the greatest valid value.

    A valid range is in stored numbers. Only floats that limit integers are in unpacked ones."""
    limits: Any = attrs.get("valid_min", -np.inf), attrs.get("valid_max", np.inf)
    limits = attrs.get("valid_range", limits)
    if isinstance(limits, str):
        limits = _in_words(limits, coding)
    packing = {key: coding[key] for key in PACKING if key in coding}
    step = np.asarray(packing.get("scale_factor", 0.0)).item()
    edges: dict[int, Any] = {-1: -np.inf, 1: np.inf}
    for limit, side in zip(map(np.ravel, limits), (-1, 1), strict=True):
        number = limit.item() if limit.dtype.kind in "iu" else float(limit.item())
        if not np.isfinite(number):
            continue
        if limit.dtype == np.float32:
            number = side * max(side * number, side * _as_written(limit[0]))
        if isinstance(number, float) and stored.kind != "f":
            edges[side] = np.float64(number + side * abs(step) / 2)
        else:
            edge = _unpacked(_as_stored(number, stored, coding), packing)
            edges[-side if step < 0 else side] = edge[()]
    if edges[-1] > edges[1]:
        raise ValueError("its valid range ends before it begins")
    return edges[-1], edges[1]


def _check_not_computed(variable: Any) -> None:
    """Flags have the type of the stored numbers. xarray saves a mean of packed ones as floats, with
    the range and the flags of the integers, which then find nothing."""
    flags = np.ravel(variable.attrs.get("flag_values", []))
    stored = np.dtype(variable.encoding.get("dtype", int))
    limits = [np.asarray(variable.attrs[key]) for key in LIMITS if key in variable.attrs]

    def is_short(x: NDArray[Any]) -> bool:
        """Wider integers are what a writer gets who leaves out the decimal point. Zarr keeps no
        widths, and there a bound of 0 is as usual on floats as on packed numbers."""
        is_zarr = "chunks" in variable.encoding
        return bool(0 < abs(x).max(initial=0) < 2**16) if is_zarr else x.itemsize <= 2

    if stored.kind == "f" and any(x.dtype.kind in "iu" and is_short(x) for x in limits):
        raise ValueError(
            f"it is stored as floats, and its valid range is that of packed integers, so {MIXED}"
        )
    if stored.kind == "f" and flags.dtype.kind in "iu":
        low, high = _valid_ends(variable.attrs, stored, {})
        if ((flags < low) | (flags > high)).any():
            raise ValueError(
                f"it is stored as floats, and its `flag_values` are integers, so {MIXED}"
            )


def flags_of(variable: Any) -> list[Any]:
    """Its `flag_values`, unpacked as its values are."""
    coding = variable.encoding | _coding(variable)
    stored = np.dtype(coding.get("dtype", variable.dtype)).newbyteorder("=")
    packing = {key: coding[key] for key in PACKING if key in coding}
    stated = np.ravel(variable.attrs.get("flag_values", []))
    numbers = [x for x in stated if isinstance(x, np.number) and np.isfinite(x)]
    return [_unpacked(_as_stored(x, stored, coding), packing)[()] for x in numbers]


def _require_flags(outside: Any, flags: list[Any], stored: np.dtype[Any], coding: Any) -> None:
    """A spike has the same bytes as a value that arithmetic has taken past a stale range."""
    step = np.asarray(coding.get("scale_factor", 1)).item()
    offset = np.asarray(coding.get("add_offset", 0)).item()
    is_unsigned = coding.get("_Unsigned") == "true" and stored.kind == "i"
    kind = np.dtype(f"u{stored.itemsize}") if is_unsigned else stored
    for value in np.unique(outside):
        number = (value - offset) / step if (step, offset) != (1, 0) else value
        is_mark = is_a_mark(number if kind.kind == "f" else np.rint(float(number)), kind)
        if is_mark or value in flags:
            continue
        if flags:
            raise ValueError(f"{value:g} is outside its valid range and is no flag, so {MIXED}")
        raise ValueError(
            f"it has values outside its valid range, such as {value:g}. They may be spikes, or "
            "arithmetic may have left the range behind. Give `eb.open` the option "
            '`valid_range="apply"` to make them NaN, or `"ignore"` to keep them. On the '
            "command line that is `--valid-range`. If it is from no file, make them NaN, or "
            "delete `valid_range`, `valid_min` and `valid_max` from its attributes"
        )


def holds_times(array: Any) -> bool:
    """Whether it has dates or durations: NumPy's, Python's, pandas's or cftime's."""
    if array.dtype.kind != "O":
        return array.dtype.kind in "mM"
    import cftime

    kinds = datetime.date, datetime.timedelta, cftime.datetime
    return array.size > 0 and isinstance(np.asarray(array).flat[0], kinds)


def counted(variable: Any, clock: tuple[str, str]) -> Any:
    """Dates or durations as numbers, in the units of their file. Dates with none take `clock`."""
    import cftime
    import pandas
    import xarray

    times, encoding = np.asarray(variable).ravel(), variable.encoding
    known = ~pandas.isna(times)
    times = times[known]
    first = times[0] if times.size else None
    if times.dtype.kind == "m" or isinstance(first, datetime.timedelta):
        units = encoding.get("units", "seconds")
        if not (seconds := seconds_in(units)):
            raise ValueError(
                f"its durations are to be counted in `{units}`, which is no known unit"
            )
        counts = pandas.to_timedelta(times) / pandas.Timedelta(round(1e9 * seconds))
    else:
        own = str(encoding.get("units")), str(encoding.get("calendar", "standard"))
        units, calendar = own if "units" in encoding else clock
        if isinstance(first, cftime.datetime):
            counts = cftime.date2num(times, units, first.calendar)
        else:
            times = pandas.to_datetime(times, utc=True).tz_localize(None).to_numpy()
            how = {"units": units, "calendar": calendar, "dtype": np.dtype(float)}
            dates = xarray.Variable("n", times, encoding=how)
            counts = xarray.coders.CFDatetimeCoder().encode(dates).values if times.size else []
    numbers = np.full(known.shape, np.nan)
    numbers[known] = counts
    if np.dtype(encoding.get("dtype", float)).kind in "iu" and (numbers % 1 == 0).all():
        numbers = numbers.astype(np.int64)
    attrs = variable.attrs | {"units": units}
    return xarray.Variable(variable.dims, numbers.reshape(variable.shape), attrs)


def as_date(moment: Any, calendar: str | None = None) -> Any:
    """A date of cftime's, in UTC. With `calendar`, the day and time of the same name in that."""
    import cftime
    import pandas

    if not isinstance(moment, cftime.datetime):
        moment = pandas.to_datetime(moment, utc=True)
    day = moment.year, moment.month, moment.day
    time = moment.hour, moment.minute, moment.second, moment.microsecond
    calendar = calendar or getattr(moment, "calendar", UNIX_TIME[1])
    return cftime.datetime(*day, *time, calendar=calendar)


def unclear_zone(origin: str) -> str:
    """What follows the date, the time and the offset that times count from, such as `CET`."""
    found = re.match(ORIGIN, origin, re.IGNORECASE)
    return origin[found.end() :].strip() if found else ""


def date_after(origin: str, seconds: float, calendar: str) -> Any:
    """A date of cftime's, in UTC unless it has an `unclear_zone`. cftime itself passes over a lone
    hour, and an offset such as `UTC+1`."""
    import cftime

    found = re.match(ORIGIN, origin, re.IGNORECASE)
    if not found:
        raise ValueError(f"its times count from `{origin}`: write that as `2024-01-01 00:00`")
    sign = -1 if found["sign"] == "-" else 1
    hours = sign * (int(found["hours"] or 0) + int(found["minutes"] or 0) / 60)
    clock = [*(found["clock"] or "0").split(":"), "0", "0"]
    seconds += 3600 * (int(clock[0]) - hours) + 60 * int(clock[1]) + float(clock[2])
    return cftime.num2date(seconds, f"seconds since {found['day']}", calendar)


def is_masked(values: Any) -> bool:
    """`np.ma` is slow to import, and nothing has a mask until it has been."""
    return "numpy.ma" in sys.modules and np.ma.is_masked(values)


def as_array(given: Any) -> NDArray[Any]:
    """NumPy would drop the masks of the arrays in a list."""
    if "numpy.ma" in sys.modules and isinstance(given, list | tuple):
        parts = [as_array(x) if hasattr(x, "__len__") else x for x in given]
        if any(map(np.ma.is_masked, parts)):
            return np.ma.stack(parts)
    return np.asanyarray(given)
