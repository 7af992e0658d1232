"""A column that is not read must not seem to say what the others mean."""

import re
from collections.abc import Container

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.doubts import DEEP, Doubt
from ebbtide.gauges.headings import Heading
from ebbtide.gauges.sheet import NUMBER, is_gap
from ebbtide.gauges.statements import MADE, NULL
from ebbtide.gauges.words import (
    BAD,
    DATUMS,
    DOUBTFUL,
    LENGTHS,
    lengths_in,
    plain,
    says,
    words,
    zones_in,
)

OF_WORTH = (
    r"ok|keep|drop|omit|skip|exclude[ds]?|validity|validat\w+|verified|approv\w+|reliab\w+|errors?"
    r"|err|outliers?|spikes?|interp\w*|filled|masked|fault\w*|alarm|qualit\w+|kwaliteit\w*|kvalitet"
    r"|calidad|gute|pruf\w*|symbol|confidence|deleted|^code$"
)
OF_LEVELS = r"offsets?|corrections?|adjustment|bias|shift|scale|multiplier|datum|zero|\w*nullpunkt"
OF_LEVELS += r"|ref(erence)? (level|height)"
OF_MEANS = r"^(end (time|date)|(time|date) (end|to)|duration|statistic|averaging \w+)$"
OF_WEATHER = r"wind\w*|waves?|crossing|rain\w*|precip\w*|temp\w*|battery|weather|dir|direction"
OF_ZONES = r"utc|gmt|tz|dst|daylight saving\w*|summer ?time|time ?zone|zeitzone|time offset"
#: What would be the next part of times that end in each.
OF_CLOCKS = {
    "day": r"times?|hours?|hrs?|hh|hhmm|clock|uhr\w*|zeit|stunde|tijd|uur|tid|heure|hora|tod",
    "hour": r"minut\w*|mins?|mn|mi|^mm$",
    "minute": r"^(seconds?|secs?|ss|sekund\w*)$",
}
OF_STATIONS = (
    r"stations?|stn|sta|sites?|gauges?|gages?|loc|location|place|port|harbou?r|logger|sensor|device"
    r"|instrument|serial|buoy|platform|mooring|well|id|pegel\w*|messstelle\w*|locatie\w*|estacion"
)
OF_DEPTHS = rf"{DEEP}|dep\w?|dep[hs]\w*|z|pres|press|pressure|dbars?|height|elevation|altitude"
OF_DEPTHS += r"|\w*tiefe|\w*diepte|profond\w+|profundidade?|dybde|djup"
OF_MODELS = r"predict\w*|pred|forecasts?|hindcasts?|modell?ed|model|astronomical|harmonic"
YES_OR_NO = r"true|false|yes|no|y|n|t|f|ja|nein|oui|non"


def distinct(cells: "pd.Series") -> list[str]:
    """Those of a long column's cells that are not numbers, or else some that are."""
    texts = pd.Series(cells.dropna().unique()).astype(str).str.strip()
    texts = texts[~is_gap(texts) | texts.str.fullmatch(r"[*?]+|missing", case=False)]
    worded = texts[~texts.str.match(NUMBER.pattern)]
    return [plain(text) for text in [*worded[:1000], *texts.drop(worded.index)[:100]]]


def check_unread(
    heading: Heading, cells: "pd.Series", roles: Container[str], follows: str | None
) -> list[Doubt]:
    """`roles` are those of the columns that are read, and this one `follows` one of them or not."""
    some = distinct(cells)
    if not some or all(re.fullmatch(r"[-+]?0+([.,:]0+)?", cell) for cell in some):
        return []
    role = _seeming_role(heading, some, bool(is_gap(cells).any()), follows)
    if role and role not in roles:
        raise InputError(
            f"the column `{heading.text}` seems to say what the readings mean: "
            + (f"name it `{role}` with `columns`" if role != "other" else "apply it")
            + ", or name it `ignore`"
        )
    found = [Doubt(heading.text, "depths")] * may_be_depths(heading, some)
    if says(OF_MEANS, heading.name):
        return [*found, Doubt(heading.text, "mean_over")]
    return found + [Doubt(heading.text, "zone", is_weak=True)] * says(OF_ZONES, heading.text)


def may_be_depths(heading: Heading, cells: list[str]) -> bool:
    """Whether a column may tell how far under the surface each reading was taken."""
    is_of_the_air = says(r"wind\w*|waves?|air|atm\w*|baro\w*", heading.text)
    has_layers = any(cell in ("bottom", "deep") for cell in map(str.lower, cells))
    return has_layers or (says(OF_DEPTHS, heading.text) and not is_of_the_air)


def check_second_time(
    heading: Heading, cells: "pd.Series", read: list[Heading], is_between: bool
) -> None:
    """That a column does not hold the times of just one of the quantities that are `read`."""
    times = r"times?|dates?|datetime|timestamp"
    if not says(times, heading.name) or says(rf"local|{OF_ZONES}|({MADE})\w*", heading.name):
        return
    rest = " ".join(word for word in words(heading.name) if not re.fullmatch(times, word))
    subject = Heading.of(rest)
    is_named = any(h.name == subject.name or h.role == (subject.role or "") for h in read)
    is_between &= not says(r"julian|decimal|serial|unix|epoch|elapsed|excel|matlab", heading.name)
    if distinct(cells) and (is_named or is_between or (rest.isdigit() and len(read) > 1)):
        raise InputError(
            f"the column `{heading.text}` may hold the times of some of its readings: give each "
            "quantity a table of its own, or name the column `ignore` with `columns`"
        )


def check_one_station(heading: Heading, cells: "pd.Series", stations: "pd.Series") -> None:
    """That a column does not tell apart several gauges among the rows of one station."""
    names = cells[~is_gap(cells)].astype(str)
    measures = rf"{OF_WEATHER}|{OF_WORTH}|status|state|type|depth|level|height|volt\w*|pressure"
    measures += "|batch|file|run|job|cruise|sample|record|event|user|observer|operator"
    if not says(OF_STATIONS, heading.name) or heading.unit or says(measures, heading.name):
        return
    is_measured = names.str.fullmatch(r"[-+]?\d*[.,]\d*[1-9]\d*").any()
    counts_rows = names.is_unique and names.str.contains(r"\d").all()
    if not is_measured and not counts_rows and (names.groupby(stations).nunique() > 1).any():
        raise InputError(
            f"the column `{heading.text}` seems to tell several gauges apart: name it `station`, "
            "or `ignore`, with `columns`"
        )


def lengths_stated(heading: Heading, cells: "pd.Series") -> list[str]:
    """Those in a column of words, such as `Gage height (ft)`."""
    found = [[] if NUMBER.match(cell) else lengths_in(cell) for cell in distinct(cells)]
    is_other = says(f"{OF_WEATHER}|depth", heading.name)
    return [unit for each in found for unit in each] if all(found) and not is_other else []


def _seeming_role(heading: Heading, cells: list[str], has_gaps: bool, follows: str | None) -> str:
    def all_are(pattern: str) -> bool:
        return all(re.fullmatch(pattern, cell, re.IGNORECASE) for cell in cells)

    name = " ".join(words(heading.name))
    if says(OF_WEATHER, name) and follows not in ("lat", "lon"):
        return ""
    if says(r"^(parameter|variable|quantity)( \w+)?$", name) and len(cells) > 1:
        return "other"
    is_switch = all_are(YES_OR_NO) or all_are(r"[01](\.0)?")
    if all(cell.lower() in LENGTHS for cell in cells) and cells != ["M"]:
        return "" if says("depth", name) else "units"
    if all(re.fullmatch(r"[-+]\d\d?:\d\d", x) or zones_in(x) == [x] for x in cells):
        return "zone"
    if all_are("[ap]\\.?m\\.?") or re.search(rf"(?i){NULL}.?value|scale.?factor", heading.text):
        return "other"
    if all_are("[NSEW]|north|south|east|west") and (
        follows in ("lat", "lon") or says(r"hemi\w*|lat\w*|lon\w*|n ?s|e ?w", name)
    ):
        return "other"
    is_of_place = follows in ("lat", "lon") or says(r"lat\w*|lon\w*", name)
    if is_of_place and says(r"min|mins|minutes?|sec|secs|seconds?", name):
        return "other"
    if len({cell.upper() for cell in cells if re.fullmatch(rf"(?i)({DATUMS}) ?\d*", cell)}) > 1:
        return "datum"
    if len({says(OF_MODELS, cell) for cell in cells}) > 1:
        return "flag"
    if says(OF_ZONES, heading.text):
        return ""
    if says(OF_LEVELS, heading.text) and not says(r"above|to|rel\w*", heading.text):
        return "other" if all(map(NUMBER.match, cells)) else "datum" if says("datum", name) else ""
    is_coded = all_are(r"[a-z*?!]|[*?!]+")
    is_measured = all(map(NUMBER.match, cells)) and not all_are(r"-?\d{1,3}(\.0)?")
    if says(r"^(\w+ )?(error|err)$", name) and is_measured:
        return "sigma" if says(r"^(error|err)$|level|eta|wl", name) else ""
    if (
        any(says(DOUBTFUL, cell) or re.fullmatch(r"[*?!]+", cell) for cell in cells)
        or (says(OF_WORTH, name) and not is_measured and (name != "code" or len(cells) > 1))
        or (says(f"{BAD}|{DOUBTFUL}", name) and (is_switch or is_coded))
        or (all_are(YES_OR_NO) and len(cells) > 1)
        or (is_coded and has_gaps)
    ):
        return "flag"
    return ""


def check_finer(heading: Heading, cells: "pd.Series", finest: str) -> None:
    """That a column does not hold the next part of times that end at the `finest`."""
    some = distinct(cells)
    is_clock = finest == "day" and all(re.fullmatch(r"\d\d?:\d\d.*", cell) for cell in some)
    is_whole = all(re.fullmatch(r"\d{1,4}(\.0)?", cell) for cell in some)
    is_named = finest in OF_CLOCKS and says(OF_CLOCKS[finest], heading.name)
    if any(re.search("[1-9]", cell) for cell in some) and (is_clock or (is_named and is_whole)):
        role = {"day": "time" if is_clock else "hour", "hour": "minute"}.get(finest, "second")
        raise InputError(
            f"the column `{heading.text}` may be part of its times: name it `{role}`, with a "
            "`date` beside it, or `ignore`, with `columns`"
        )
