"""The words in which tables speak of themselves, and the units and zones among them."""

import re
import unicodedata

from ebbtide.files.units import METRES
from ebbtide.gauges.times import YEAR_BEFORE_NAME
from ebbtide.gauges.zones import CLOCK, STANDARD, abbreviations, clear_zone

LENGTHS = METRES | {"dm": 0.1, "inch": 0.0254, "inches": 0.0254}
LENGTHS |= dict.fromkeys(["decimetre", "decimetres", "decimeter", "decimeters"], 0.1)
ANY_LENGTH = f"({'|'.join(LENGTHS)})"
# After a number it is a measurement, as in `3 m below`, and before a slash part of another unit.
LENGTH = rf"(?<![\w])(?<!\d ){ANY_LENGTH}(?![\w/:^]|-\d| per | s-1|\.[a-z]\b)"
#: Units that are no lengths, or not in English.
OTHER_UNITS = (
    r"[dm]?bars?|(deci|milli)bars?|[hk]?pa|psi|volts?|mv|counts?|yards?|yds?|cms|mms|fuss|pieds?"
    r"|pies|voet|fot|([cz]enti|mill?i|de[cz]i)met\w+"
)
DATUMS = (
    r"M[LH]{1,2}W[SN]?|MSL|MTL|NAVD|NGVD|STND|NAP|A?CD|ODN|A?OD|LAT|AHD|NH?N|PNP|TAW|DVR|RH|NZVD"
    r"|IGLD|CGVD|EVRF|IGN|EGM|WGS|NAD|ETRS"
)
#: With the year that some have in their names.
DATUM = rf"(?<![a-z])(?:{DATUMS})(?:[ -]?(?:\d{{4}}|\d\d)(?!\d|[.,]\d))?(?![a-z])"
#: A factor on a unit, as in `cm x 10` and `tenths of a foot`.
SCALE = (
    r"(?<![a-z\d])(x ?10+|10+ ?x|10 ?(\^|\*\*) ?-?\d)(?![a-z\d])"
    rf"|(?<![a-z]){ANY_LENGTH}\W{{0,2}}[x*/] ?(10+|0[.,]0*1|1e)"
    rf"|\b(tenths?|hundredths?|thousandths?|tens|half)( of)?( an?)? {ANY_LENGTH}\b"
    rf"|(\b(in|units of|units?:) |[(\[])(0[.,]0*1|1/10+|10+|1e-?\d|10-\d) ?{ANY_LENGTH}\b"
)
GOOD = r"good|ok(ay)?|correct|valid|pass(ed)?|accepted|approved|verified|checked|provisional"
BAD = (
    r"bad|wrong|invalid|fail(ed|ure)?|reject(ed)?|suspect|suspicious|doubtful|questionable|spike"
    r"|error|erroneous|faulty?|missing|improbable|unreliable|interpolated|estimated"
)
#: These may mark a bad reading too, but are not taken to.
DOUBTFUL = (
    rf"{BAD}|spikes|outliers?|poor|dubious|incorrect|inaccurate|uncertain|unsure|unusable|ignored?"
    r"|discard\w*|disregard\w*|exclude|malfunction\w*|broken|stuck|jammed|blocked|clogged|frozen"
    r"|fouled|damaged|defe[ck]t\w*|offline|drift(ed|ing)|guess\w*|(gap ?|in)filled|imputed"
    r"|synthetic|predicted|forecast|simulated|out of (the )?(water|order|range|service)"
    r"|(not|n t|never) (to )?(be )?(used?|trust\w*|valid|good|ok|reliable|working)"
    r"|fehler\w*|ungultig|gestort|douteu\w+|mauvaise?|onbetrouwbaar"
)
#: Words that change nothing in what a unit or a zone beside them means.
FILLER = frozenset(
    re.findall(
        r"\w+",
        """a all an and are as at be been by for from given has have here in is it its of on or the
        these this to was were with always throughout only every each per both use used uses using
        expressed recorded reported shown stated listed written logged stored kept measured observed
        taken converted refer refers referenced relative following below columns column format
        formatted iso date dates datetime datetimes time times timestamp timestamps stamp stamps ts
        zone timezone tz clock year years month day hour hours minute minutes second seconds
        hourly daily round start end first last begin period range step interval intervals
        resolution sample samples sampling smp instantaneous measurement measurements observation
        observations obs record records reading readings data value values series table file note
        level levels height heights elevation elevations stage tide tides tidal sea water surface
        eta ssh wl salinity unit units gauge gauges gage station stations site pier harbour harbor
        port logger sensor radar raw final corrected quality controlled verified preliminary
        provisional validated checked above datum chart zero local standard
        zeit zeiten uhrzeit alle tijd tijden tid heure heures hora horas fecha en i""",
    )
)

#: Stands where a zone was found.
ZONE_MARK = "\u2400"
REGION = "(?:pacific|mountain|central|eastern|atlantic)"
SPELT_OUT = (
    rf"(?<!australian )\b(?:{REGION} (?:standard|daylight)"
    r"|(?:central|eastern|western) european(?: summer)?|british summer|greenwich mean) time"
)
ENGLISH = {"WEST", "WET", "CAT", "EAT", "WIT", "MET", "SST", "IST"}
NO_SUMMER = (
    r"(?i)\b(no|not|without|never)( \w+){0,2} (daylight|summer|dst)( ?savings?)?( ?time)?"
    r"( (is )?(applied|used|observed|adjustments?|corrections?))?"
)
#: Such as `yyyy-mm-dd`, or a part of it.
PATTERN = r"(?i)\b(?:[ymdhs]{2,}|iso ?8601|[ymd]*ddthh[ms]*|24 ?h(?:ours?|r)?)(?:\b|(?=z))[-/.:, ]*"
PATTERN += r"|%[ymdhs][-/.:t ]*"


def plain(text: object) -> str:
    """With one kind of dash, whatever a word processor put in."""
    text = unicodedata.normalize("NFKC", str(text)).replace("\u00d7", "x")
    return re.sub("[\u2010-\u2015\u2212]", "-", text)


def spaced(text: str) -> str:
    """`StageFt` and `stage_ft` are `stage ft`, and accents are dropped."""
    text = re.sub(r"(?<=[a-z])(?=[A-Z])|_", " ", text).casefold()
    return re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFD", text))


def words(text: str) -> list[str]:
    return re.findall(r"[^\W\d]+|\d+(?:[.,]\d+)?", spaced(text))


def says(pattern: str, text: str) -> bool:
    """Whether some whole words of a text match."""
    return bool(re.search(rf"\b(?:{pattern})\b", " ".join(words(text))))


def clauses(text: str) -> list[str]:
    return re.split(r"[;()\[\]|\t]|,(?!\d)|(?<!\d),|\. | - (?!\d)", text)


def without_names(text: str) -> str:
    """Without the datums, places and patterns of dates that have a number or a unit in them."""
    text = re.sub(r"(?i)\b(yy|dd|hh)\w*(\W*(mm|dd|yy|hh|ss)\w*)+|\bmm\W*(dd|ss)\S*", "", text)
    text = re.sub(r"\b(Ft|Foot|Inch)\.? (?!Above|Below)[A-Z][a-z]+", "", text)  # Ft Myers
    return re.sub(" +", " ", re.sub(DATUM, " ", spaced(text), flags=re.IGNORECASE))


def lengths_in(text: str) -> list[str]:
    text = re.sub(r"\bM\b(?![)\]])|\w+://\S+|(?i:\b[ap]\.m\b)", "", text)  # An initial, or a flag.
    return re.findall(LENGTH, without_names(text))


def orders_in(text: str) -> list[str]:
    found = re.findall(r"\b(dd|mm|y{2,4})\W(dd|mm)\W(dd|mm|y{2,4})\b", text.lower())
    named = [YEAR_BEFORE_NAME] * bool(re.search(r"\byy\W(mmm|mon)\Wdd\b", text.lower()))
    return ["".join(part[0] for part in parts) for parts in found] + named


def zones_in(text: str) -> list[str]:
    return split_zones(text)[0]


def split_zones(text: str) -> tuple[list[str], str]:
    """The zones that a text names, and the text with a mark in place of each."""
    found: list[str] = []

    def take(match: re.Match[str]) -> str:
        found.append(match[match.lastindex or 0])
        return f" {ZONE_MARK} "

    text = re.sub(
        r"[A-Z]\w+(?:/[A-Z][\w+-]+)+", lambda m: take(m) if clear_zone(m[0]) else m[0], text
    )
    text = re.sub(r"T\d\d:[\d:.]+([-+]\d\d:\d\d)", take, text)
    text = re.sub(r"_|(?<=[a-z])(?=[A-Z])|(?<=UTC|GMT|utc|gmt)(?=\d)", " ", text)
    text = re.sub(r"(?i)(coordinated )?universal time( coordinated)?|\bzulu\b", "UTC", text)
    text = re.sub(r"(?i)\b(UTC|GMT) ?(\u00b1|\+/-) ?0[0:]*", r"\1", text)
    text = re.sub(SPELT_OUT, lambda name: f"time ({_initials(name[0])})", text, flags=re.IGNORECASE)
    text = re.sub(NO_SUMMER, " ", text)
    is_about_time = re.search(r"(?i)time|date|zone|hour|clock|zeit|hora|heure|tijd", text)
    offset = r"(?i)\b((?:UTC?|GMT)\b(?:\s*[-+]\s*\d[\d:]*(?:\.\d+)?)?)(?: ?h(?:ours?|rs?)?\b)?"
    text = re.sub(offset, take, text)
    text = re.sub(r"(?<![\w-])[-+][01]\d:?[034][05]\b", take, text) if is_about_time else text
    if re.search(r"(?i)\bL[SD]T[ /]L[SD]T\b|\bLDT\b", text):
        found.append(CLOCK)
    elif re.search(r"(?i)\bLST\b|\b(standard|winter) time", text):
        found.append(CLOCK if re.search(r"(?i)daylight|summer", text) else STANDARD)
    elif (
        re.search(r"(?i)\b(locale?|daylight|summer)\b|ortszeit|lokal", text) and is_about_time
    ) or re.search(rf"(?i)\btimes?\W+{REGION}|{REGION} time", text):
        found.append("local")

    def abbreviation(match: re.Match[str]) -> str:
        word = match[0]
        is_marked = word.isupper() and (is_about_time or f"({word})" in text)
        is_likely = is_marked if word.upper() in ENGLISH else word.isupper() or is_about_time
        if is_likely and word[-1] in "TZKBAtz" and word.upper() in abbreviations():
            found.append(word.upper())
            return ZONE_MARK
        return ZONE_MARK if word.upper() in ("LST", "LDT") else word

    return found, re.sub(r"\b[A-Za-z]{3,5}\b", abbreviation, text)


def _initials(name: str) -> str:
    return "".join(word[0] for word in name.upper().split())
