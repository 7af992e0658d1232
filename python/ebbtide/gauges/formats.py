"""The tables of agencies and archives, each read by its own rules in place of any guess."""

import re
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

import pandas as pd

from ebbtide.errors import InputError
from ebbtide.gauges.headings import Heading, slug, unnumbered
from ebbtide.gauges.layout import Block, block, under
from ebbtide.gauges.sheet import Sheet
from ebbtide.gauges.statements import Statements
from ebbtide.gauges.words import BAD, lengths_in

# What these abbreviations mean in the United States and Canada, in hours from UTC.
AMERICAN = {"UTC": 0, "GMT": 0, "NST": -3.5, "NDT": -2.5, "AST": -4, "ADT": -3, "EST": -5}
AMERICAN |= {"EDT": -4, "CST": -6, "CDT": -5, "MST": -7, "MDT": -6, "PST": -8, "PDT": -7}
AMERICAN |= {"AKST": -9, "AKDT": -8, "HST": -10, "SST": -11}
USGS_LEVELS = {
    **dict.fromkeys(["00065", "62614", "62615", "62619", "62620", "63158", "63160", "72279"], "ft"),
    "30207": "m",
}
USGS_SALINITY = {"00480", "90860"}
USGS_GAPS = {"Ice", "Eqp", "Ssn", "Bkw", "Dis", "Dry", "Fld", "Mnt", "Pr", "Rat", "ZFl", "***"}
USGS_GAPS |= {"Pmp", "Tst", "Zfl"}
WATER_SURVEY = ["id", "date", "water_level_niveau_d_eau", "grade", "symbol_symbole", "qa_qc"]
WATER_SURVEY += ["discharge_débit", *WATER_SURVEY[3:]]
GRADES = "grade", "symbol", "symbol_symbole"


def named_format(sheet: Sheet) -> list[Block]:
    """The tables in a file whose layout is an agency's own, or none."""
    for read in _usgs, _gesla, _meds, _bodc, _campbell:
        if blocks := list(read(sheet)):
            return blocks
    return []


def by_headings(table: Block, is_renamed: bool) -> Block:
    """Some formats are ordinary tables that are known by their headings, in a data frame too."""
    names = [heading.name for heading in table.headings]
    if "water_level" in names and _is_noaa(table, names):
        return _noaa(table)
    texts = [heading.text.strip() for heading in table.headings]
    if texts == ["Date Time", "Water Level", "Sigma"] and not is_renamed:
        raise InputError(
            "`Sigma` may be a standard error, or NOAA's measure of the waves: name it `eta_sigma` "
            "or `ignore` with `columns`"
        )
    if {"preliminary", "verified"} <= {*names}:
        return _noaa_page(table, names.index("verified"), names.index("preliminary"), is_renamed)
    names = [*map(unnumbered, names)]
    if {"water_level_niveau_d_eau", "symbol_symbole"} & {*names}:
        return _water_survey(table, names)
    return table


def _flag(old: Heading, good: str, bad: str, subject: str = "") -> Heading:
    def verdict(code: str) -> bool | None:
        return True if re.fullmatch(good, code) else False if re.fullmatch(bad, code) else None

    return old._replace(role="flag", subject=subject, verdict=verdict)


def _offset(hours: float) -> str:
    whole, minutes = divmod(round(60 * abs(hours)), 60)
    return f"{'-' if hours < 0 else '+'}{whole:02}:{minutes:02}"


def _is_noaa(table: Block, names: list[str]) -> bool:
    """Anyone's table may have its other headings, so it is known by its flags."""
    if len({"o", "o_or_i", "i", "f", "r", "l"} & {*names}) > 1:
        return True
    if not {"sigma", "quality"} <= {*names}:
        return {"sigma", "date_time"} <= {*names} and bool({"o", "o_or_i", "l"} & {*names})
    codes = table.rows[names.index("quality")].dropna().astype(str).str.strip()
    return {*codes} - {""} in ({"p"}, {"v"}, {"p", "v"})


def _noaa(table: Block) -> Block:
    """CO-OPS's data service. `Sigma` is the scatter of the waves, not a standard error. `O` counts
    outliers, and the other letters mark levels that were inferred or failed a test."""

    def known(old: Heading) -> Heading:
        if old.name in ("sigma", "o"):
            return old._replace(role="ignore")
        if old.name == "quality":
            return _flag(old, "p|v", BAD)
        return _flag(old, "0", "1") if old.name in ("i", "f", "r", "l", "t") else old

    headings, rows = list(map(known, table.headings)), table.rows
    names = [heading.name for heading in headings]
    if "o_or_i" in names:
        either, rows = names.index("o_or_i"), rows.copy()
        headings[either] = _flag(headings[either], "0", "1" if "quality" in names else "")
        if "quality" in names:
            is_verified = rows[names.index("quality")].astype(str).str.strip() == "v"
            rows[either] = rows[either].astype(str).where(is_verified, "0")
    return replace(table, rows=rows, headings=headings, is_unlabelled=True)


def _noaa_page(table: Block, verified: int, preliminary: int, is_renamed: bool) -> Block:
    """CO-OPS's web pages have each level in one of two columns, beside the predicted tide."""
    headings, rows = list(table.headings), table.rows.copy()
    headings[verified] = headings[verified]._replace(role="eta")
    if not is_renamed:
        is_verified = rows[verified].astype(str).str.contains(r"\d", na=False)
        rows[verified] = rows[verified].astype(object).where(is_verified, rows[preliminary])
    return replace(table, rows=rows, headings=headings)


def _water_survey(table: Block, names: list[str]) -> Block:
    """The Water Survey of Canada follows each quantity with its grade, its symbol, and how far it
    has been reviewed. Only their places show whose they are, so in a table with any other headings
    than the agency's own, a grade or a symbol that marks a reading is unclear."""
    is_exact = names == WATER_SURVEY

    def known(at: int, old: Heading) -> Heading:
        if names[at] == "water_level_niveau_d_eau":
            return old._replace(role="eta")
        if re.match("qa_qc|approval", old.name) or (is_exact and at > 5):
            return old._replace(role="ignore")
        if names[at] in GRADES:
            subject = WATER_SURVEY[2] * is_exact
            return _flag(old, "-1|0|50|R", "-2|20|40|D|E" * is_exact, subject)
        return old

    return replace(table, headings=[known(*pair) for pair in enumerate(table.headings)])


def _usgs(sheet: Sheet) -> Iterator[Block]:
    """An RDB file has a table for each site, with a row of field widths under its headings."""
    cells = sheet.cells
    # Anyone's table may have that column further on, but not with its width.
    tops = (" ".join(cells[column].head(2)) for column in cells)
    at = next((at for at, top in enumerate(tops) if re.fullmatch(r"agency_cd \d+s", top)), 0)
    is_start = cells.iloc[:, at].str.fullmatch("agency.cd", case=False)
    starts = [*is_start.to_numpy().nonzero()[0], len(cells)]
    tables = []
    for start, end in pairwise(starts):
        rows = cells.iloc[start + 1 : end]
        rows = rows[~rows.iloc[:, 0].str.fullmatch(r"\d+[sdn]")]
        table = block(under(cells.iloc[start], rows, sheet.separator), Statements())
        names = [heading.name for heading in table.headings]
        for at, old in enumerate(table.headings):
            if re.fullmatch(r"(\d+_)+cd", old.name):
                good = r"[AP]([:, ] ?(R|\[\d+\]))*"
                bad = rf"(.*[:, ])?([e<>~]|{'|'.join(map(re.escape, USGS_GAPS))})([:, ].*)?"
                table.headings[at] = _flag(old, good, bad, old.name.removesuffix("_cd"))
            elif re.fullmatch(r"\d+(_\d{5}){1,2}", old.name):
                table.headings[at] = _usgs_series(old, sheet.notes)
                table.rows[at] = table.rows[at].mask(table.rows[at].isin(USGS_GAPS), "")
            elif old.name == "tz_cd":
                offsets = {name: _offset(hours) for name, hours in AMERICAN.items()}
                table.rows[at] = table.rows[at].replace(offsets)
        table.stated.zones = [] if "tz_cd" in names else ["local"]
        tables.append(table)
    yield from [t for t in tables if {"eta", "salt"} & {h.role for h in t.headings}] or tables


def _usgs_series(old: Heading, notes: list[str]) -> Heading:
    """Its heading has the numbers of a series and a parameter, and for daily values a statistic."""
    series, parameter, *statistic = old.name.split("_")
    described = [note for note in notes if note.split()[:2] == [series, parameter]]
    unit = next(iter(lengths_in(" ".join(described))), USGS_LEVELS.get(parameter, ""))
    is_salt = parameter in USGS_SALINITY or re.search(
        r"Salinity, water.*(per thousand|practical salinity)", " ".join(described)
    )
    role = "eta" if parameter in USGS_LEVELS else "salt" if is_salt else None
    is_mean = statistic in ([], ["00003"])
    return old._replace(
        text=f"{old.text} ({unit})" if unit else old.text, role=role if is_mean else None
    )


def _gesla(sheet: Sheet) -> Iterator[Block]:
    keys = "SITE NAME|LATITUDE|LONGITUDE|DATUM INFORMATION|TIME ZONE HOURS|NULL VALUE|COLUMN 3"
    found = [(m[1], m[2]) for note in sheet.notes if (m := re.fullmatch(rf"({keys})\s+(.+)", note))]
    is_gesla = "TIME ZONE HOURS" in dict(found) or {"SITE NAME", "NULL VALUE"} <= dict(found).keys()
    if not is_gesla or not re.fullmatch(r"\d{4}/\d\d/\d\d", sheet.cells.iloc[0, 0]):
        return
    stated = Statements()
    roles = {"SITE NAME": "station", "LATITUDE": "lat", "LONGITUDE": "lon"}
    for key, value in found:
        if key == "TIME ZONE HOURS":
            stated.zones.append(_offset(_number(key, value)))
        elif key == "NULL VALUE":
            stated.nulls.append(_number(key, value))
        elif key == "COLUMN 3":
            stated.units += lengths_in(value)
        else:
            stated.state(roles.get(key, "datum"), value)
    stated.units = stated.units or ["m"]
    names = pd.Series(["date", "time", "eta", "qc", "use"][: sheet.cells.shape[1]])
    names = names.reindex(range(sheet.cells.shape[1]), fill_value="").set_axis(sheet.cells.columns)
    table = block(under(names, sheet.cells, sheet.separator), stated)
    # The first flag is the contributor's, and the second is GESLA's own advice.
    for at, codes in zip(range(3, len(table.headings)), [("[0-2]", "[3-5]"), "10"], strict=False):
        table.headings[at] = _flag(table.headings[at], *codes)
    yield table


def _meds(sheet: Sheet) -> Iterator[Block]:
    """Fisheries and Oceans Canada's archive, whose longitudes count west."""
    top = sheet.cells.head(20).to_numpy().tolist()
    header = next((i for i, row in enumerate(top) if slug(row[0]) == "obs_date"), None)
    if not header:
        return
    facts = {slug(row[0]): ", ".join(filter(None, row[1:])) for row in top[:header]}
    zone, west = facts.get("time_zone", ""), facts.get("longitude_decimal_degrees", "")
    stated = Statements(zones=[_offset(AMERICAN[zone]) if zone in AMERICAN else zone or "local"])
    stated.state("station", facts.get("station_name", ""))
    stated.state("lat", facts.get("latitude_decimal_degrees", ""))
    stated.state("lon", west and "-" + west.lstrip("-"))
    stated.state("datum", facts.get("datum", ""))
    cells = sheet.cells
    table = block(under(cells.iloc[header], cells.iloc[header + 1 :], sheet.separator), stated)
    roles = {"obs_date": "time", "slev": "eta"}
    yield replace(table, headings=[h._replace(role=roles.get(h.name)) for h in table.headings])


def _bodc(sheet: Sheet) -> Iterator[Block]:
    """The UK's network has metres in GMT. A letter after a level marks it as improbable, null or
    interpolated."""
    top = [[cell for cell in row if cell] for row in sheet.cells.head(30).to_numpy().tolist()]
    header = next((i for i, row in enumerate(top) if row[:3] == ["Cycle", "Date", "Time"]), None)
    if header is None:
        return
    stated = Statements(zones=["GMT"], units=["m"], nulls=[-99.0])
    roles = {"Site": "station", "Latitude": "lat", "Longitude": "lon", "Datum information": "datum"}
    for key, _, value in (" ".join(row).partition(":") for row in top[:header]):
        if key in roles:
            stated.state(roles[key], value.strip())
    cells = sheet.cells
    rows = cells.iloc[header + 1 :].loc[lambda rows: rows.iloc[:, 0] != "Number"]
    table = block(under(cells.iloc[header], rows, sheet.separator), stated)
    for at, old in enumerate(table.headings[3:], 3):
        table.rows[at] = table.rows[at].mask(table.rows[at].str.fullmatch(r"[-\d.]+[MNT]"), "")
        table.headings[at] = old._replace(role="eta" if old.name.startswith("aslv") else None)
    yield table


def _campbell(sheet: Sheet) -> Iterator[Block]:
    """A logger's TOA5 file has a title, and rows of names, of units, and of how each was sampled.
    What is not a sample is stamped at the end of its interval."""
    cells = sheet.cells
    if cells.iloc[0, 0] != "TOA5" or len(cells) < 4 or cells.iloc[2, 0] != "TS":
        return

    def heading(name: str, unit: str, how: str) -> str:
        said = [] if unit in ("", "TS", "RN") else [unit]
        said += [] if how in ("", "Smp") else [f"{how} at end of interval"]
        return f"{name} ({', '.join(said)})" if name and said else name

    names = pd.Series(map(heading, *cells.iloc[1:4].to_numpy()), cells.columns)
    yield block(under(names, cells.iloc[4:], sheet.separator), Statements())


def _number(key: str, value: str) -> float:
    if not re.fullmatch(r"[-+]?\d+(\.\d*)?", value):
        raise InputError(f"its {key} is `{value}`, which is not a number")
    return float(value)
