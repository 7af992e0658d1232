"""Numbers with no heading of their own are levels, unless their table says otherwise."""

import re
from collections.abc import Sequence

from ebbtide.errors import InputError
from ebbtide.gauges.words import words

LEVELS = (
    r"(water|sea)?levels?|tides?|stage|eta|ssh|(surface|water|gau?ge) heights?"
    r"|(surface|water|tidal) elevations?|^elevations?"
)
OTHERS = (
    r"salinit\w+|salzgehalt|salinidad|psu|temperat\w+|sst|conductivity|pressures?|discharges?"
    r"|(stream ?)?flow rates?|streamflow|velocit(y|ies)|speeds?|wave (heights?|periods?)|rainfall"
    r"|precipitation|turbidity|oxygen|chlorophyll|air ?gaps?|ullage|freeboard"
    r"|salt(?=$| (content|conc\w*|data|ppt|at|in|from|for|of|g|\d+)\b)"
    r"|g kg|deg ?c|(?<=\w )temp|temp(?= ([cfk]|deg\w*|data|at|in)\b)"
    r"|celsius|centigrade|fahrenheit|deg ?f|humidity|depths? ((in )?\w+ )?below"
    r"|(distances?|depths?|ranges?) (down )?to (the )?(water|surface|sea)"
)
INSTRUMENTS = r"(sensor|gau?ge|transducer|logger|recorder|station|probe|instrument|device|type)s?"
#: These speak of the instrument, of a correction or of a datum, and not of what was read.
ASIDES = (
    rf"(pressure|air ?gap|tide|level) ((tide|level|water|and|temperature) )*({INSTRUMENTS})"
    rf"|^({INSTRUMENTS}) (\w+ ){{0,4}}pressure|({INSTRUMENTS}) level"
    rf"|({OTHERS}) (correct\w+|compensat\w+|removed|subtracted)"
    r"|(correct\w+|compensat\w+|adjusted|derived|converted|computed)"
    rf" (for|from|with) .*|(above|below) (\w+ ){{0,3}}level|(high|low) tide"
)
#: These are quantities only if they are all that a title names. A file may well be `temp`.
SHORT = r"temp|sal|cond|ph|wind|flow|current|hs|hm0|baro|rain|battery"
#: A title that gives one of these as its unit is about another quantity, whatever it calls that.
UNITS = (
    r"[°\u02da] ?[cfk]|kelvin|pp[tm]|pss(-?78)?|[mu\u03bc]s/cm|s/m"
    r"|[mu\u03bc]?(g|mol|l)/(l|kg)|[nf]tu"
    r"|knots?|kts?|mph|km/h|c?m/s|c?m s-1|cfs|cumecs?|(m|ft)\^?3(/s| s-1)|l/s|[hk]?pa|[dm]?bar|psi"
    r"|%|m?v|volts?|w/m\^?2"
)
VALUED = r"[^:=\d]*([:=]\s*[-+]?[\d.,]+\s*\D*|\s[-+]?[\d.,]+\s*(c?m|ft)\b\D*)$"


def check_are_levels(lines: Sequence[str], file_name: str, remedy: str) -> None:
    """A line is about the quantity that it names first. One that gives it a value, as
    `Salinity: 35` does, is about the site."""
    subjects = {}
    for line in [*lines, file_name]:
        text = re.sub(rf"\b({ASIDES})\b", " ", " ".join(words(line)))
        found = re.search(rf"\b(?:(?P<other>{OTHERS})|{LEVELS})\b", text)
        # `Salinity at 2 m` gives no value of its own.
        if found and not (
            re.match(VALUED, line) and (not found["other"] or re.search("[:=]", line))
        ):
            subjects[line] = found["other"]
    titles = (
        rf"(?i)({SHORT})\W*([(\[][^()]*[)\]]\W*)?|[^\d]*([(\[] ?({UNITS}) ?[)\]]|\bin ({UNITS}))\W*"
    )
    subjects = {line: line for line in lines if re.fullmatch(titles, line)} | subjects
    if subjects and all(subjects.values()):
        raise InputError(
            f"it says `{next(iter(subjects))}`, so its numbers may not be levels: {remedy}. If "
            "they are, give it the title `Water level`"
        )
