"""What a table says of itself in words: in its notes, titles and headings."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field

from ebbtide.errors import InputError
from ebbtide.files.units import METRES
from ebbtide.gauges.zones import CLOCK, STANDARD, abbreviations, clear_zone, is_utc

LENGTHS = METRES | {"dm": 0.1, "inch": 0.0254, "inches": 0.0254}
LENGTHS |= dict.fromkeys(["decimetre", "decimetres", "decimeter", "decimeters"], 0.1)
ANY_LENGTH = f"({'|'.join(LENGTHS)})"
# After a number it is a measurement, as in `3 m below`, and before a slash part of another unit.
LENGTH = rf"(?<![\w/:.-])(?<!\d ){ANY_LENGTH}(?![\w/:²³^-]| per | s-1|\.\w)"
ABOUT_LEVELS = r"level|height|stage|tide|elevation|\b(eta|ssh|data|values|readings|units?)\b"
ABOUT_OTHERS = r"[:=]\s*-?\d|accura|resolution|precision|sensor|offset|bench|rain|wave|error"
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
# The zone in `Retrieved at 12:00 EDT` is that stamp's own, and says nothing of the readings.
MADE = r"creat|retriev|export|generat|download|print|updat|access|modif|issued"
STAMP = (
    r"(?:\d{4}-\d\d-\d\d(?![T ]\d)|(?<![-+\d:])\d\d?:\d\d(?::[\d.]+)?)\s*(?:[AP]M)?\s*"
    r"\(?(?:[A-Z]{1,5}\b)?\s*(?:[-+]\d[\d:]*)?"
)
REGION = "(?:pacific|mountain|central|eastern|atlantic)"
SPELT_OUT = (
    rf"(?<!australian )\b(?:{REGION} (?:standard|daylight)"
    r"|(?:central|eastern|western) european(?: summer)?|british summer|greenwich mean) time"
)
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

        if key != "station":
            self._read_zones(line, value if key == "zone" else "")
            self._read_units(line, value if key == "unit" else "")
        self.orders += orders_in(line)
        self.read_nulls(line)
        link = r"[\s=:(-]+" if re.search("(?i)flag|qc|quality", line) else r"\s*[=:(-][\s=:(-]*"
        meanings = rf"(?<![\w.])(\d|(?-i:[A-Z])){link}(?:probably )?(?:({GOOD})|{BAD})\b"
        for match in re.finditer(meanings, line, re.IGNORECASE):
            self.legend[match[1]] = self.legend.get(match[1], True) and bool(match[2])

    def _read_zones(self, line: str, value: str) -> None:
        """`value` is what follows a key such as `Time zone`."""
        if re.search(MADE, line, re.IGNORECASE):
            line = re.sub(STAMP, " ", line)
        zones = zones_in(value or line)
        if value and (clear_zone(value) or value == "0"):
            zones = ["UTC" if value == "0" else value]
        elif zones and re.search(
            r"(?i)ahead|behind|\b(not|plus|minus|add|subtract)\b|offset", line
        ):
            # `10 hours ahead of UTC` names a zone that the times are not in.
            zones = [line] if any(map(is_utc, zones)) else zones
        elif not zones and (
            value or re.search(r"(?i)time[ _]?zone|times\b.*\bin\b.*\btime\b", line)
        ):
            zones = [value or line]
        self.zones += zones

    def _read_units(self, line: str, value: str) -> None:
        units = [unit for unit in lengths_in(line) if LENGTHS[unit] < 1000]
        text = line.lower().replace("_", " ")
        if re.search(r"(scale factor|multiplier)\W*(?!1(\.0*)?$)\d|add offset\W*[\d.]*[1-9]", text):
            raise InputError(f"it says `{line}`: apply that to its values, and take the line out")
        if re.search(
            rf"(tenths|hundredths|thousandths) of|\b(in|of) (0\.0*1|1/10+) {ANY_LENGTH}\b", text
        ):
            self.units.append(line)
            return
        if value:
            self.units += units or [value]
            return
        is_of_levels = re.search(ABOUT_LEVELS, text) and not re.search(ABOUT_OTHERS, text)
        for unit in units:
            is_plain = re.search(rf"(\b(in|are|is|units?) |[(\[,:=]\s*){unit}\b", text)
            (self.units if is_of_levels and is_plain else self.other_units).append(unit)

    def read_nulls(self, line: str) -> None:
        text = line.lower().replace("_", " ")
        # In any language, a negative number that is also among the values is suspect.
        is_named = re.search(rf"{NULL}|\b(na|{BAD})\b", text)
        if not is_named and re.search(r"min|low|range|lat|lon|position|zone|utc|gmt", text):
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
            is_odd = not number.isdigit() or int(number) >= 99
            if number in clear and is_odd:
                self.nulls.append(float(number))
            elif number in clear or (is_odd if is_named else number.startswith("-")):
                self.maybe_nulls[float(number)] = line


def seeming_role(heading: str, cells: list[str]) -> str | None:
    """What a column's distinct cells seem to state: a `zone`, `units`, a `flag`, or `other`."""
    if any(re.fullmatch(BAD, cell, re.IGNORECASE) for cell in cells):
        return "flag"
    if cells and all(cell.lower() in LENGTHS for cell in cells) and cells != ["M"]:
        return "units"
    if cells and all(re.fullmatch(r"[-+]\d\d:\d\d", x) or zones_in(x) == [x] for x in cells):
        return "zone"
    is_half = cells and all(cell.upper() in ("AM", "PM") for cell in cells)
    return "other" if is_half or re.search(rf"(?i){NULL}.?value|scale.?factor", heading) else None


def lengths_in(text: str) -> list[str]:
    text = re.sub(r"(?i)\b(yy|dd|hh)\w*(\W*(mm|dd|yy|hh|ss)\w*)+|\bmm\W*(dd|ss)\S*", "", text)
    text = re.sub(r"\bM\b(?![)\]])", "", text)  # An initial, or a flag.
    text = re.sub(r"\b(Ft|Foot|Inch)\.? (?!Above|Below)[A-Z][a-z]", "", text)  # Ft Myers
    return re.findall(LENGTH, text.lower().replace("_", " "))


def orders_in(text: str) -> list[str]:
    found = re.findall(r"\b(dd|mm|y{2,4})\W(dd|mm)\W(dd|mm|y{2,4})\b", text.lower())
    return ["".join(part[0] for part in parts) for parts in found]


def zones_in(text: str) -> list[str]:
    places = [name for name in re.findall(r"[A-Z]\w+(?:/[A-Z][\w+-]+)+", text) if clear_zone(name)]
    text = re.sub(r"[A-Z]\w+(?:/[A-Z][\w+-]+)+", lambda m: "" if m[0] in places else m[0], text)
    places += re.findall(r"T\d\d:[\d:.]+([-+]\d\d:\d\d)", text)
    text = re.sub(r"(?i)(coordinated )?universal time", "UTC", text.replace("_", " "))
    text = re.sub(SPELT_OUT, lambda name: f"time ({_initials(name[0])})", text, flags=re.IGNORECASE)
    is_about_time = re.search(r"(?i)time|date|zone|hour|clock|zeit|hora|heure|tijd", text)
    offset = r"\b(?:UTC?|GMT)\b(?:\s*[-+]\s*\d[\d:]*(?:\.\d+)?)?"
    offset += r"|(?<![\w-])[-+][01]\d:?[034][05]\b" if is_about_time else ""
    found = places + re.findall(offset, text, re.IGNORECASE)
    text = re.sub(offset, " ", text, flags=re.IGNORECASE)
    words = re.findall(r"\b[A-Za-z]{3,5}\b", text)
    if re.search(r"(?i)\bL[SD]T[ /]L[SD]T\b|\bLDT\b", text):
        found.append(CLOCK)
    elif re.search(r"(?i)\bLST\b|\b(standard|winter) time", text):
        found.append(CLOCK if re.search(r"(?i)daylight|summer", text) else STANDARD)
    elif (
        re.search(r"(?i)\b(locale?|daylight|summer)\b|ortszeit|lokal", text) and is_about_time
    ) or re.search(rf"(?i)\btimes?\W+{REGION}|{REGION} time", text):
        found.append("local")
    for word in words:
        is_english = word.upper() in ENGLISH
        is_marked = word.isupper() and (is_about_time or f"({word})" in text)
        is_likely = is_marked if is_english else word.isupper() or is_about_time
        if is_likely and word[-1] in "TZKBAtz" and word.upper() in abbreviations():
            found.append(word.upper())
    return found


def _initials(name: str) -> str:
    return "".join(word[0] for word in name.upper().split())
