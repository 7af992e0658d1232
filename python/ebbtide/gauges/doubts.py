"""What may bear on a table's readings, but is not understood whole. It refuses the table, unless
an option settles it."""

import re
from typing import NamedTuple, NoReturn

from ebbtide.errors import InputError
from ebbtide.gauges.words import (
    ANY_LENGTH,
    DOUBTFUL,
    FILLER,
    LENGTHS,
    OTHER_UNITS,
    PATTERN,
    SCALE,
    ZONE_MARK,
    clauses,
    says,
    spaced,
    split_zones,
    without_names,
    words,
)
from ebbtide.gauges.zones import SUMMER, clear_zone

#: What each kind of doubt is about, and what settles it.
KINDS = {
    "zone": ("times", "give `zone`, as an offset such as '+01:00' or a place"),
    "units": ("unit", "it is no unit of length alone, so give `units` as m, cm, mm or ft"),
    "datum": ("datum", "give `datum`, the level that is the model's zero, which may be 0"),
    "positive": (
        "levels",
        "give `positive` as 'up' if the numbers rise with the water, or as 'down' if they fall",
    ),
    "depths": (
        "readings",
        "a model compares all readings with one layer, and the coastal model with the surface. "
        "Keep only those of that layer, and give `depths` as 'ignore'",
    ),
    "mean_over": ("times", "give `mean_over`, or 0 if each reading is at an instant"),
    "stamp": ("times", "write when each mean begins and take that out, or give `mean_over` as 0"),
    "missing": (
        "readings",
        "take out those that are bad, and give `missing`, the numbers that stand for a gap",
    ),
    "position": ("position", "give `position` or `stations`"),
}
MOMENT = (
    r"(?i)\d{4}[-/.]\d\d?[-/.]\d\d?T?|\d\d?[-/.]\d\d?[-/.]\d{2,4}|\d{8,}|\b(1[89]|20)\d\d\b"
    r"|(\b\d\d?[ -])?\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*[ -]\d\d(\d\d)?\b"
    r"|(?<![-+\d:])\d\d?:\d\d(:[\d.]+)?( ?[AP]M\b)?"
)
SPAN = r"\d+[- ]?(s|secs?|seconds?|mins?|minutes?|h|hours?)"
CADENCE = (
    rf"(?i)\b(every {SPAN}|{SPAN} (data|values|readings|intervals?|samples|(water |sea )?levels)"
    rf"|(interval|step|resolution)\W+{SPAN}|time[ -]?series|real[ -]?time)\b"
)
TIME = r"times?|timestamps?|clocks?|zeit|zeiten|tijd|tijden|tid|heures?|horas?"
SHIFTED = (
    r"ahead|behind|fast|slow|late|early|drift\w*|shift\w*|offset|lag\w*|wrong|plus|minus|add"
    r"|subtract|not|except|unless|solar|meridian"
)
OWN_CLOCK = r"(station|site|logger|sensor|gauge|clock|port|harbou?r) time$"
MEAN = r"means?|averages?|averaged|avg|\w*mittel(wert\w*)?|gemiddeld\w*|moyennes?"
EXTREME = r"max|min|maxim(um|a)|minim(um|a)|highest|lowest|peaks?"
PERIOD = r"hourly|daily|weekly|monthly|annual|yearly|minutes?|mins?|hours?|h|days?|months?"
ELSEWHEN = r"end|ends|ending|preceding|previous|centred|centered|centre|center|middle|midpoint"
#: These follow `under` where it is about a licence or an address.
NO_PLACE = r"(?! (der |de |la )?(www|https?|\w*li[cz]en[cstz]\w*))"
#: Whatever else a text says, with one of these its levels may fall as the water rises.
FALLING = (
    # A station may be named for what it is downstream of.
    r"below(?! lock (and dam )?(no )?\d+ ?$| (the )?confluence\b)"
    r"|beneath|under ?ground|m?b(gl|gs|ls|mp|sl|toc)|depths?|dtw|(draw)?down|downwards?"
    r"|dist|distances?|air ?gaps?|ullage|freeboard|inverted|reversed"
    r"|underneath|under (\w+ ){0,2}(surface|ground|terrain|top|datum|reference|casing|rim|msl)"
    # German, Dutch, the Nordic languages, French, Spanish, Portuguese, Italian and Polish
    rf"|(unter|onder|sous|bajo|sotto){NO_PLACE}"
    r"|unterhalb|u (gok|mp|pok|rok)|\w*(tiefen?|abstand)|abstich"
    r"|beneden|\w*(diepte|afstand)|c?m mv"
    r"|under (terr|mark|bakke|ror|overfla)\w*|\w*(dybde|djup|avstand|syvyys)|nedstik|alapuolella"
    r"|dessous|profondeurs?|debajo|abaixo|profundidade?s?|distancia"
    r"|profondita|soggiacenza|distanza|ponizej|g.ebokosc"
)
#: With one of these, readings other than levels may be from under the surface.
DEEP = r"depths?|deep|bottom|below|beneath|layers?"
SERIAL = r"(?i)\b((LGR|SEN) )?S/N:? *\d+|\bLBL: *[^,)]*"


class Doubt(NamedTuple):
    text: str
    kind: str
    #: Whether it only stands in for a statement, and so yields to a clear one.
    is_weak: bool = False

    def refuse(self) -> NoReturn:
        about, advice = KINDS[self.kind]
        raise InputError(
            f"it says `{self.text}`, and what that means for its {about} is unknown: {advice}"
        )


def cannot_obey(text: str) -> NoReturn:
    raise InputError(f"it says `{text}`: apply that to its values, and take the words out")


def read_zones(text: str, *, is_label: bool = False) -> tuple[list[str], list[Doubt]]:
    """The zones of a text that is understood whole. In a label, which is about nothing but times,
    every word counts. In prose only those in a zone's own clause do, and names are let pass."""
    zones, rest = split_zones(re.sub(CADENCE, " ", text))
    rest = re.sub(MOMENT, " ", re.sub(PATTERN, " ", rest))
    clear = [zone for zone in zones if clear_zone(zone)]

    def is_whole(clause: str) -> bool:
        if ZONE_MARK not in clause and not is_label:
            return not re.fullmatch(r"\s*[-+] ?[\d:.]+ ?(h\w*)?\s*", clause)
        if not is_label:
            before, _, after = clause.partition(ZONE_MARK)
            before = "" if re.search(r"\bin\s*$", before) else before
            clause = re.sub(r"(?<![\w])[A-Z\u00c0-\u00de][^\W\d]+|\d{3,}", " ", before) + after
        return all(word in FILLER or word in LENGTHS for word in words(without_names(clause)))

    is_shifted = any(
        says(f"{SHIFTED}|until|or" if ZONE_MARK in clause else SHIFTED, clause)
        for clause in clauses(rest)
        if ZONE_MARK in clause or says(TIME, clause)
    )
    if zones and not clear:  # `zone` must be given in any case, and is held to these.
        return zones, [Doubt(text, "zone")] * (is_shifted or says(SUMMER, rest))
    is_place = len(clear) == 1 and "/" in clear[0]
    is_seasonal = says(SUMMER, rest) or re.search(r"\((UTC|GMT)[-+:\d]*\) +[A-Z][a-z]+", text)
    if is_shifted or (is_seasonal and not is_place):
        return [], [Doubt(text, "zone")]
    if clear:
        return (zones, []) if all(map(is_whole, clauses(rest))) else ([], [Doubt(text, "zone")])
    # `Beijing time` and `times are as in Oslo` name a zone that is not known here.
    links = r"(?:are|is|in|as|given|recorded|set|to|refers?|en) "
    for clause in clauses(re.sub(r"[^:=]*[:=][\sZ\d]*$", "", rest)):
        spelt = " ".join(words(re.sub("[:=]", " is ", clause)))
        beside = re.findall(rf"([^\W\d]+) (?:{TIME})(?:$| {links})", spelt)
        beside += re.findall(rf"\b(?:{TIME}) (?:{links})+([^\W\d]+)", spelt)
        beside += re.findall(r"\b\w*(?:normal|winter|vinter|orts)(?:zeit|tijd|tid)\b", spelt)
        if says(OWN_CLOCK, spelt) or any(word not in FILLER for word in beside):
            return [], [Doubt(text, "zone", is_weak=True)]
    return [], []


def read_unit(label: str, *, is_name: bool = False) -> tuple[list[str], bool]:
    """The lengths in a label that is about nothing but a unit, and whether that is all it says. A
    column's name may have any other words, but none that looks like a unit."""
    if re.search(SCALE, spaced(label)):
        return [], False
    text = without_names(re.sub(SERIAL, " ", label))
    text = re.sub(r"\bmean (sea|tide|(lower |higher )?(low|high) water)\b", "", text)
    if re.search(r"(?<![a-z])(c?m|mm|ft)( ?/ ?[a-z]|\^?[23]\b| s-1| per |[- ]in$)", text):
        return [], False
    all_words = words(text)
    counted = {i + 1 for i, word in enumerate(all_words) if word[0].isdigit()}
    units = [word for i, word in enumerate(all_words) if word in LENGTHS and i not in counted]
    if is_name:
        like = rf"{OTHER_UNITS}|\w*(cm|mm|(?<![aeiou])ft|(age|gauge|tide|se)ft|feet|inch\w*)|in$"
        others = " ".join(word for word in all_words if word not in units)
        return units, not says(like, others) and others.split()[-1:] != ["m"]
    # Whatever follows such a word names a datum.
    text = re.sub(r"\b(above|below|over|uber|u|rel|relative|ref|wrt|re)\b[^\d,;]*", " ", text)
    known = rf"{MEAN}|{EXTREME}|{PERIOD}|{FALLING}|decimal|positive|up|upwards?"
    known += r"|us|survey|international|a?m?sl|s|l"
    rest = [word for word in words(text) if word not in FILLER and word not in units]
    return units, all(re.fullmatch(known, word) for word in rest)


def doubts_of_means(text: str, *, is_label: bool = False) -> list[Doubt]:
    """A mean, or an extreme, is not the level at its time. A daily mean is what a date implies."""
    spelt = " ".join(words(text))
    datum = r"mean (sea level|tide level|(lower |higher )?(low|high) water|time)"
    if not says(rf"({PERIOD}) {datum}", spelt):
        spelt = re.sub(datum, " ", spelt)
    over = r"(over|of|for) (\w+ ){0,3}"
    of_period = rf"({PERIOD}) (\w+ )?({MEAN})|({MEAN}) {over}({PERIOD}|intervals?|periods?)"
    are_means = says(
        MEAN if is_label else rf"{of_period}|are ({MEAN})|averaged|\w+mittel\w*", spelt
    )
    stamped = rf"({ELSEWHEN}) (of )?(the |each )?(\w+ ){{0,2}}(hour|interval|period|mean|average)"
    if says(stamped, spelt) and (is_label or are_means or says(rf"{TIME}|stamped", spelt)):
        return [Doubt(text, "stamp")]
    if says(r"hour ending", spelt) or (are_means and says(ELSEWHEN, spelt)):
        return [Doubt(text, "stamp")]
    if says(EXTREME if is_label else rf"(hourly|daily|monthly|annual) ({EXTREME})", spelt):
        return [Doubt(text, "mean_over")]
    is_longer = says(r"weekly|months?|monthly|annual|yearly|running|moving|\d+ days?", spelt)
    return [Doubt(text, "mean_over", is_weak=not is_longer)] * are_means


def doubts_of_the_vertical(text: str) -> list[Doubt]:
    kinds = {"positive": FALLING, "depths": DEEP}
    return [Doubt(text, kind) for kind, pattern in kinds.items() if says(pattern, text)]


def doubts_of_note(line: str) -> list[Doubt]:
    """Of anything but its zone and its unit."""
    if says(r"(multipl[iy]\w*|divid\w+|scaled) (\w+ ){0,3}by \d+", line):
        cannot_obey(line)
    if says(r"lon|longitudes?", line) and says(
        r"positive (to the |is )?west\w*|west\w* (is |are )?positive|(is|are|in) degrees west"
        r"|east\w* (is |are )?negative",
        re.sub(r"(?i)east\w*\W+positive|negative\W+west", "", line),
    ):
        cannot_obey(line)

    found = doubts_of_the_vertical(line) + doubts_of_means(line)
    timeless = without_names(re.sub(MOMENT, " ", line))
    zero = r"datum|zero|offset|corrections?|bias|add|added|subtract\w*|\w*nullpunkt|raised|lowered"
    is_of_times = says(rf"{TIME}|utc|gmt|zone|hours?|minutes?", line)
    amount = r"(?<![\w.])(?!0+([.,]0+)?(?![\d.,]))\d+"
    has_number = re.search(
        rf"{amount}([.,]\d| ?{ANY_LENGTH}\b)|({zero})( \(\w+\))?\W+(is |of )?{amount}", timeless
    )
    if (says(zero, timeless) and has_number and not is_of_times) or says(
        r"(datum|zero|reference) (\w+ ){0,2}(changed?|shift\w*|reset)|new (datum|zero)", line
    ):
        found.append(Doubt(line, "datum"))
    if says(r"relocated|(gauge|station|sensor|logger) (\w+ ){0,2}moved", line):
        found.append(Doubt(line, "position"))
    # A legend and a null value are read elsewhere, and what was taken out does no harm.
    harmless = (
        r"removed|excluded|omitted|deleted|left out|blank|empty|nan|flag\w*|qc|marked|set to|may"
        r"|written|replaced|coded|given as|no|without|columns?|not included|navigation"
    )
    # `Bad` also begins the names of German towns.
    others = r"(?i:missing|errors?)|\bBad (?!Data|Values|Readings)[A-Z]\w+"
    for clause in clauses(re.sub(others, " ", line)):
        is_legend = re.search(r"=|^\W*\w{1,2}\s*[-:]\s|[\s:]-?9\d*9\b", clause)
        is_title = says("predicted|forecast|simulated|synthetic", clause)
        if says(DOUBTFUL, clause) and not (says(harmless, clause) or is_legend or is_title):
            found.append(Doubt(line, "missing", is_weak=True))
    return found
