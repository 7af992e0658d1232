"""The units of length and time that files state."""

import re

METRES = {
    **dict.fromkeys(["m", "metre", "metres", "meter", "meters"], 1.0),
    **dict.fromkeys(["cm", "centimetre", "centimetres", "centimeter", "centimeters"], 0.01),
    **dict.fromkeys(["mm", "millimetre", "millimetres", "millimeter", "millimeters"], 0.001),
    **dict.fromkeys(["km", "kilometre", "kilometres", "kilometer", "kilometers"], 1000.0),
    **dict.fromkeys(["ft", "foot", "feet"], 0.3048),
    **dict.fromkeys(["fathom", "fathoms"], 1.8288),
}
SECONDS = {
    **{"milliseconds": 1e-3, "microseconds": 1e-6, "nanoseconds": 1e-9},
    **dict.fromkeys(["s", "sec", "secs", "second", "seconds"], 1.0),
    **dict.fromkeys(["min", "mins", "minute", "minutes"], 60.0),
    **dict.fromkeys(["h", "hr", "hrs", "hour", "hours"], 3600.0),
    **dict.fromkeys(["d", "day", "days"], 86400.0),
}
# The rest of UDUNITS, from which CF takes its units. Its months and years are fixed spans.
LONGER = {
    **dict.fromkeys(["week", "weeks"], 604800.0),
    **dict.fromkeys(["fortnight", "fortnights"], 1209600.0),
    **dict.fromkeys(["month", "months"], 31556925.9747 / 12),
    **dict.fromkeys(["yr", "year", "years"], 31556925.9747),
    **dict.fromkeys(["common_year", "common_years"], 365 * 86400.0),
}
SPELLINGS = {
    "psu": "psu",
    **dict.fromkeys(["kelvin", "degk", "deg_k", "degree_k", "degrees_k"], "K"),
    **dict.fromkeys(["celsius", "degc", "deg_c", "degree_c", "degrees_c"], "degC"),
    **dict.fromkeys(["degree_celsius", "degrees_celsius"], "degC"),
    **{f"degree_{way}": f"degrees_{way}" for way in ("north", "east")},
}
PASCALS = "pa", "pascal", "pascals"
PREFIXES = {
    **{"m": 1e-3, "milli": 1e-3, "n": 1e-9, "nano": 1e-9, "k": 1e3, "kilo": 1e3},
    **dict.fromkeys(["u", "\N{MICRO SIGN}", "\N{GREEK SMALL LETTER MU}", "micro"], 1e-6),
}


def split_origin(units: str) -> tuple[str, str | None]:
    """`hours since 2024-01-01` as its unit and its date."""
    unit, *origin = re.split(
        r"(?i)\s+(?:since|after|from|ref)\s+|\s*@\s*", units.strip(), maxsplit=1
    )
    return unit, origin[0] if origin else None


def seconds_in(unit: str) -> float | None:
    """The length of a unit of time, such as `ms` or `10 minutes`, if it is one."""
    found = re.fullmatch(r"(\d+\.?\d*)?\s*(\w+)", unit.strip())
    if not found or found[2] == "Ms":
        return None
    count, name = float(found[1] or 1), found[2].lower()
    known = SECONDS | LONGER
    for prefix, factor in PREFIXES.items():
        known = {prefix + x: factor for x, seconds in SECONDS.items() if seconds == 1} | known
    return count * known[name] if name in known else None


def quotient(above: str, below: str) -> str:
    return above if below == "1" else f"{above}/({below})"


def differ_in_scale(one: str, other: str) -> bool:
    """Whether they are two lengths, or two spans of time, of different sizes."""
    pairs = [METRES.get(x.strip().lower()) for x in (one, other)], [*map(seconds_in, (one, other))]
    return any(a and b and a != b for a, b in pairs)


def same_units(one: str, other: str) -> bool:
    """Whether they differ only in their spelling, as `m/s` and `metres s**-1` do."""
    try:
        return one == other or float(one) == float(other)
    except ValueError:
        return _factors(one) == _factors(other)


def _factors(units: str) -> list[tuple[object, int]]:
    """Its words, each with its power."""
    factors: list[tuple[object, int]] = []
    text = re.sub(r"(?<=[^\W\d])(\*\*|\^)", "", "N m-2" if units.lower() in PASCALS else units)
    for over, word, power, other in re.findall(r"(/\s*)?([^\W\d]+)(-?\d+)?[.*]?|(\S)", text):
        sizes = METRES.get(word), SECONDS.get(word)
        unit = sizes if any(sizes) else SPELLINGS.get(word.lower(), word or other)
        factors.append((unit, int(power or 1) * (-1 if over else 1)))
    return factors
