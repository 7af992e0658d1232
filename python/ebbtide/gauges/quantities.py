"""Numbers with no heading of their own are levels, unless their table says otherwise."""

import re
from collections.abc import Iterable

from ebbtide.errors import InputError
from ebbtide.gauges.words import words

LEVELS = r"(water|sea)?levels?|tides?|stage|elevations?|eta|ssh|(surface|water|gau?ge) heights?"
OTHERS = (
    r"salinit\w+|salzgehalt|salinidad|psu|temperat\w+|sst|conductivity|pressures?|discharges?"
    r"|(stream ?)?flow rates?|streamflow|velocit(y|ies)|speeds?|wave (heights?|periods?)|rainfall"
    r"|precipitation|turbidity|oxygen|chlorophyll|air ?gaps?|ullage|freeboard"
    r"|(distances?|depths?|ranges?) (down )?to (the )?(water|surface|sea)"
)
#: These speak of the instrument, of a correction or of a datum, and not of what was read.
ASIDES = (
    rf"({OTHERS}|tide|level) (sensors?|gau?ges?|transducers?|loggers?|recorders?|stations?|probes?"
    rf"|correct\w+|compensat\w+)|(correct\w+|compensat\w+|adjusted|derived|converted|computed)"
    rf" (for|from|with) .*|(above|below) (\w+ ){{0,3}}level|(high|low) tide"
)


def check_are_levels(lines: Iterable[str], remedy: str) -> None:
    """A line is about the quantity that it names first. One that gives it a value, as
    `Salinity: 35` does, is about the site."""
    subjects = {}
    for line in lines:
        text = re.sub(rf"\b({ASIDES})\b", " ", " ".join(words(line)))
        found = re.search(rf"\b(?:(?P<other>{OTHERS})|{LEVELS})\b", text)
        if found and not re.match(r"[^:=\d]*[:=]\s*[-+]?[\d.,]+\s*\D*$", line):
            subjects[line] = found["other"]
    if subjects and all(subjects.values()):
        raise InputError(
            f"it says `{next(iter(subjects))}`, so its numbers may not be levels: {remedy}. If "
            "they are, give it the title `Water level`"
        )
