"""What a table says of itself in words: in its notes, titles and headings."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field

from ebbtide.errors import InputError
from ebbtide.files.units import METRES
from ebbtide.gauges.zones import CLOCK, STANDARD, abbreviations, clear_zone

LENGTHS = METRES | {"dm": 0.1, "inch": 0.0254, "inches": 0.0254}
LENGTHS |= dict.fromkeys(["decimetre", "decimetres", "decimeter", "decimeters"], 0.1)
# After a number it is a measurement, as in `3 m below`, and before a slash part of another unit.
LENGTH = rf"(?<![\w/:.-])(?<!\d )({'|'.join(LENGTHS)})(?![\w/:²³^-]| per | s-1|\.\w)"
ABOUT_LEVELS = r"level|height|stage|tide|elevation|\b(eta|ssh|data|values|readings|units?)\b"
NUMBER = r"(?<![\w.])[-+]?\d+(?:\.\d+)?(?:e[-+]?\d+)?"
NULL = r"(?:missing|null|no ?data|fill|\bnan\b|\bgaps?\b|invalid|absent|dummy|fehl\w+)"
LINKS = (
    r"value|data|reading|level|code|flag|marker|indicator|is|are|a|by|with|to|set|given|written"
    r"|\w+ed"
)
GOOD = r"good|ok(ay)?|correct|valid|pass(ed)?|accepted|approved|verified|checked|provisional"
BAD = (
    r"bad|wrong|invalid|fail(ed|ure)?|reject(ed)?|suspect|suspicious|doubtful|questionable|spike"
    r"|error|erroneous|faulty?|missing|improbable|unreliable|interpolated|estimated"
)
KEYS = {
    "zone": r"(time ?|zeit|tijd|tids)zone( \w+)?|tz|fuseau horaire|(utc|gmt|time) offset"
    r"|time (reference|system|basis|datum)",
    "unit": r"((water |sea )?level |height )?units?|einheit|unités?",
    "station": r"location|(station|site|gauge)( name)?",
    "lat": r"lat(itude)?",
    "lon": r"lon(gitude)?",
    "datum": r"(vertical )?datum( information)?",
}
# A zone just after a time of day is that stamp's own, as in `Retrieved at 12:00 EDT`.
STAMP = r"(?<![-+\d:])\d\d?:\d\d(?::[\d.]+)?\s*(?:[AP]M)?\s*(?:[A-Z]{1,5}\b)?\s*(?:[-+]\d[\d:]*)?"
ENGLISH = {"WEST", "WET", "CAT", "EAT", "WIT", "MET", "SST", "IST"}


@dataclass
class Statements:
    zones: list[str] = field(default_factory=list)
    #: Units that are said to be the levels', and those of something that may or may not be.
    units: list[str] = field(default_factory=list)
    other_units: list[str] = field(default_factory=list)
    #: The numbers that stand for a gap, and those that may, each with its line.
    nulls: list[float] = field(default_factory=list)
    maybe_nulls: dict[float, str] = field(default_factory=dict)
    #: Whether each quality flag that is explained marks a good reading.
    legend: dict[str, bool] = field(default_factory=dict)
    #: The order of a date's parts, such as `dmy`.
    orders: list[str] = field(default_factory=list)
    #: The `station`, `lat`, `lon` and `datum` of all its rows.
    constants: dict[str, str] = field(default_factory=dict)

    def state(self, key: str, value: str) -> None:
        if value and self.constants.setdefault(key, value) != value:
            raise InputError(
                f"it gives its {key} as both `{self.constants[key]}` and `{value}`: keep the "
                "tables in files of their own, and give a list of them"
            )

    def read(self, lines: Iterable[str]) -> "Statements":
        for line in lines:
            self._read_line(line.replace("\u2212", "-").strip("#%* \t"))
        return self

    def _read_line(self, line: str) -> None:
        pair = re.match(r"([^:=,;|\t]+)[:=,;|\t]\s*(.+)", line)
        name, value = (re.sub(r"[\s_]+", " ", pair[1]).strip(), pair[2]) if pair else ("", "")
        key = next((key for key, names in KEYS.items() if re.fullmatch(names, name, re.I)), "")
        if key in ("lat", "lon"):
            self.state(key, value if re.fullmatch(r"[-+]?[\d.,]+\s*°?\s*[NSEW]?", value) else "")
        elif key in ("station", "datum"):
            self.state(key, value)

        zones = zones_in(line)
        if key == "zone":
            zones = [value] if clear_zone(value) else zones or ["UTC" if value == "0" else value]
        elif not zones and re.search(r"time[ _]?zone|\btimes\b.*\bin\b.*\btime\b", line, re.I):
            zones = [line]
        self.zones += zones
        self.orders += orders_in(line)

        units = lengths_in(line)
        if key == "unit":
            self.units += units or [value]
        elif re.search(ABOUT_LEVELS, line, re.IGNORECASE):
            self.units += units
        else:
            self.other_units += units
        self.read_nulls(line)
        meanings = rf"(?<![\w.])(\d|[A-Za-z])\s*(?:[=:(-]\s*)+(?:probably )?(?:({GOOD})|{BAD})\b"
        for match in re.finditer(meanings, line, re.IGNORECASE):
            self.legend[match[1]] = self.legend.get(match[1], True) and bool(match[2])

    def read_nulls(self, line: str) -> None:
        text = line.lower().replace("_", " ")
        if not re.search(NULL, text):
            return
        text = re.sub(r"(?<=\d),(?=\d)", ".", text)
        links = rf"(?:[\s:=,;'\"]|(?:{LINKS}|as)s?(?![a-z]))*"
        some = rf"{NUMBER}(?:(?:,| or| and) {NUMBER})*"
        after = re.findall(rf"{NULL}{links}({some})\s*(?:$|[;,)'\"]|\.(?!\d))", text)
        verbs = r"=|:|is|for|means|marks|indicates|denotes|represents|stands for"
        before = re.findall(rf"({some})\s*(?:{verbs})\s*(?:an? )?{NULL}", text)
        clear = re.findall(NUMBER, " ".join(after + before))
        for number in re.findall(NUMBER, text):
            # A small whole number may be a count of the gaps, or a flag.
            if number in clear and not (number.isdigit() and int(number) < 99):
                self.nulls.append(float(number))
            elif number in clear or not number.isdigit() or int(number) >= 99:
                self.maybe_nulls[float(number)] = line


def lengths_in(text: str) -> list[str]:
    text = re.sub(r"(?i)\b(yy|dd|hh)\w*(\W*(mm|dd|yy|hh|ss)\w*)+|\bmm\W*(dd|ss)\S*", "", text)
    text = re.sub(r"\bM\b(?![)\]])", "", text)  # An initial, or a flag.
    return re.findall(LENGTH, text.lower().replace("_", " "))


def orders_in(text: str) -> list[str]:
    found = re.findall(r"\b(dd|mm|y{2,4})\W(dd|mm)\W(dd|mm|y{2,4})\b", text.lower())
    return ["".join(part[0] for part in parts) for parts in found]


def zones_in(text: str) -> list[str]:
    places = [name for name in re.findall(r"[A-Z]\w+(?:/[A-Z][\w+-]+)+", text) if clear_zone(name)]
    text = re.sub(r"[A-Z]\w+(?:/[A-Z][\w+-]+)+", lambda m: "" if m[0] in places else m[0], text)
    text = re.sub(STAMP, " ", text).replace("_", " ")
    text = re.sub(r"(?i)greenwich mean time|(coordinated )?universal time", "UTC", text)
    is_about_time = re.search(r"(?i)time|date|zone|hour|clock|zeit", text)
    offset = r"\b(?:UTC?|GMT)\b(?:\s*[-+]\s*\d[\d:]*(?:\.\d+)?)?"
    offset += r"|(?<![\w-])[-+]\d\d:\d\d\b" if is_about_time else ""
    found = places + re.findall(offset, text, re.IGNORECASE)
    text = re.sub(offset, " ", text, flags=re.IGNORECASE)
    words = re.findall(r"\b[A-Za-z]{3,5}\b", text)
    if re.search(r"(?i)\bL[SD]T[ /]L[SD]T\b|\bLDT\b", text):
        found.append(CLOCK)
    elif re.search(r"(?i)\bLST\b|\b(standard|winter) time", text):
        found.append(CLOCK if re.search(r"(?i)daylight|summer", text) else STANDARD)
    elif re.search(r"(?i)\b(local|daylight|summer)\b|ortszeit|lokal", text) and is_about_time:
        found.append("local")
    for word in words:
        is_english = word.upper() in ENGLISH
        is_marked = word.isupper() and (is_about_time or f"({word})" in text)
        is_likely = is_marked if is_english else word.isupper() or is_about_time
        if is_likely and word[-1] in "TZKBAtz" and word.upper() in abbreviations():
            found.append(word.upper())
    return found
