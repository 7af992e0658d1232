"""What a table says of itself in words: in its notes, titles and headings."""

import re
from collections.abc import Iterable
from dataclasses import dataclass, field

from ebbtide.errors import InputError
from ebbtide.gauges.doubts import Doubt, cannot_obey, doubts_of_note, read_unit, read_zones
from ebbtide.gauges.words import (
    ANY_LENGTH,
    BAD,
    FILLER,
    GOOD,
    LENGTHS,
    OTHER_UNITS,
    SCALE,
    clauses,
    lengths_in,
    orders_in,
    plain,
    says,
    spaced,
    without_names,
)
from ebbtide.gauges.zones import clear_zone

ABOUT_LEVELS = r"level|height|stage|tide|elevation|\b(eta|ssh|data|values|readings|units?)\b"
ABOUT_OTHERS = r"[:=]\s*-?\d|accura|resolution|precision|sensor|offset|bench|rain|wave|error"
NUMBER = r"(?<![\w.])[-+]?\d+(?:\.\d+)?(?:e[-+]?\d+)?"
NULL = r"(?:missing|null|no ?data|no (?:measurement|reading|value|observation)|fill"
NULL += r"|\bnan\b|\bgaps?\b|invalid|absent|dummy|fehl\w+)"
LINKS = (
    r"value|data|reading|level|code|flag|marker|indicator|is|are|a|by|with|to|set|given|written"
    r"|\w+ed"
)
ORIGIN = (
    r"(?i)(\b(s|secs?|seconds|mins?|minutes|h|hours|days)\W+(since|after|from)|\b(epoch|origin|t0"
    r"|t ?= ?0|time zero|(reference|start|base)[ _](time|date))\b)"
    r".*(\d[-/.]\w+[-/.]\d|\d:\d\d|\d\d? [a-z]{3,9} \d{4}|\d{8})"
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


@dataclass
class Statements:
    zones: list[str] = field(default_factory=list)
    #: Units that are said to be the levels', and those of something that may or may not be.
    units: list[str] = field(default_factory=list)
    other_units: list[str] = field(default_factory=list)
    #: Those that may be the standard errors', each with its line.
    sigma_units: list[tuple[str, str]] = field(default_factory=list)
    #: The lines that say from when a time counts.
    origins: list[str] = field(default_factory=list)
    #: The numbers that stand for a gap, and those that may, each with its line.
    nulls: list[float] = field(default_factory=list)
    maybe_nulls: dict[float, str] = field(default_factory=dict)
    #: Whether each quality flag that is explained marks a good reading.
    legend: dict[str, bool] = field(default_factory=dict)
    #: The order of a date's parts, such as `dmy`.
    orders: list[str] = field(default_factory=list)
    #: The `station`, `lat`, `lon` and `datum` of all its rows.
    constants: dict[str, str] = field(default_factory=dict)
    doubts: list[Doubt] = field(default_factory=list)
    #: All its lines of words, but for those that name a station or a datum.
    lines: list[str] = field(default_factory=list)

    def doubts_of(self, kind: str, *, is_stated: bool = False) -> list[Doubt]:
        """Those that stand, given whether the table also makes a clear statement."""
        return [x for x in self.doubts if x.kind == kind and not (x.is_weak and is_stated)]

    def state(self, key: str, value: str) -> None:
        if value and self.constants.setdefault(key, value) != value:
            raise InputError(
                f"it gives its {key} as both `{self.constants[key]}` and `{value}`: keep the "
                "tables in files of their own, and give a list of them"
            )

    def read(self, lines: Iterable[str]) -> "Statements":
        for line in lines:
            self._read_line(plain(line).strip("#%* \t"))
            self.read_legend(plain(line))
        return self

    def _read_line(self, line: str) -> None:
        pair = re.match(r"([^:=,;|\t]+)[:=,;|\t]\s*(.+)", line)
        name, value = (re.sub(r"[\s_]+", " ", pair[1]).strip(), pair[2]) if pair else ("", "")
        key = next((key for key, names in KEYS.items() if re.fullmatch(names, name, re.I)), "")
        if key in ("lat", "lon"):
            self.state(key, value if re.fullmatch(r"[-+]?[\d.,]+\s*°?\s*[NSEW]?", value) else "")
        elif key in ("station", "datum"):
            self.state(key, value)
        else:
            self.lines.append(line)

        if key != "station":
            self._read_zones(line, value if key == "zone" else "")
            self._read_units(line, value if key == "unit" else "")
            self.doubts += doubts_of_note(line)
        if says(r"uncertaint\w+|sigma|errors?|std|deviations?", line):
            self.sigma_units += [(unit, line) for unit in lengths_in(line)]
        if re.search(ORIGIN, line):
            self.origins.append(line)
        self.orders += orders_in(line)
        self.read_nulls(line)

    def read_legend(self, line: str) -> None:
        """A flag is good only if that is all that is said of it."""
        link = r"[\s=:(-]+" if re.search("(?i)flag|qc|quality", line) else r"\s*[=:(-][\s=:(-]*"
        code = r"(?<![\w.*?-])(-?\d+|(?-i:[A-Z])|[*?!]+|-(?= ?=))"
        whole = r"(?: (?:values?|data|readings?|quality))?(?=\s*(?:$|[,;.)/|]|\d|\w\s*[=:]))"
        meanings = rf"{code}{link}(?:probably )?(?:({GOOD}){whole}|(?:{BAD})\b)"
        for match in re.finditer(meanings, line, re.IGNORECASE):
            self.legend[match[1]] = self.legend.get(match[1], True) and bool(match[2])

    def _read_zones(self, line: str, value: str) -> None:
        """`value` is what follows a key such as `Time zone`."""
        if value and (clear_zone(value) or value == "0"):
            self.zones.append("UTC" if value == "0" else value)
            return
        if re.search(MADE, line, re.IGNORECASE):
            line = re.sub(STAMP, " ", line)
        zones, doubts = read_zones(line, is_label=bool(value))
        is_unread = not zones and all(doubt.is_weak for doubt in doubts)
        if is_unread and (value or re.search(r"(?i)time[ _]?zone|times\b.*\bin\b.*\btime\b", line)):
            zones, doubts = [value or line], []
        self.zones += zones
        self.doubts += doubts

    def _read_units(self, line: str, value: str) -> None:
        units = [unit for unit in lengths_in(line) if LENGTHS[unit] < 1000]
        text = without_names(line)
        if re.search(
            r"(scal(e|ing)( factor)?\s*[:=]|(scal\w+|conversion) factor|multiplier)"
            r"\W*(?!1(\.0*)?$)\d"
            r"|add offset\W*[\d.]*[1-9]",
            text,
        ):
            cannot_obey(line)
        is_of_levels = re.search(ABOUT_LEVELS, text) and not re.search(ABOUT_OTHERS, text)
        if re.search(SCALE, spaced(line)) and (value or is_of_levels or says(ANY_LENGTH, line)):
            self.doubts.append(Doubt(line, "units", is_weak=not (value or is_of_levels)))
        elif value:
            self.units += units or [value]
            if not all(read_unit(part)[1] for part in clauses(value) if lengths_in(part)):
                self.doubts.append(Doubt(line, "units"))
        else:
            for unit in units:
                is_plain = re.search(rf"(\b(in|are|is|units?) |[(\[,:=]\s*){unit}\b", text)
                (self.units if is_of_levels and is_plain else self.other_units).append(unit)
            named = re.findall(
                r"(?i:levels?|heights?|values) (?:are )?(?:\w+ed )?in ([a-z]+)", line
            )
            is_unknown = any(word not in FILLER and word not in LENGTHS for word in named)
            foreign = " ".join(word for word in re.findall(r"\w+", text) if word not in LENGTHS)
            if is_unknown or "(in)" in text or says(rf"(in|en|i) ({OTHER_UNITS})", foreign):
                self.doubts.append(Doubt(line, "units", is_weak=True))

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
