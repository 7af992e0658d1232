"""What workbooks, titles and file names say of the numbers in a table."""

import datetime
import re
import zipfile

import openpyxl
import pandas as pd
import pytest
from openpyxl.comments import Comment

import ebbtide as eb


@pytest.fixture
def workbook(tmp_path):
    def save(heading="level", formats=(), comments=(), cells=()):
        book = openpyxl.Workbook()
        sheet = book.active
        sheet.append(["time", heading, "temperature", "lon", "lat"])
        for hour in 1, 2, 3:
            sheet.append([datetime.datetime(2024, 3, 1, hour), 10 + hour, 8.5, 4, 50])
        for column, number_format in dict(formats).items():
            for cell in sheet[column][1:]:
                cell.number_format = number_format
        for at, text in dict(comments).items():
            sheet[at].comment = Comment(text, "me")
        for at, value in dict(cells).items():
            sheet[at] = value
        book.save(tmp_path / "a.xlsx")
        return tmp_path / "a.xlsx"

    return save


@pytest.mark.parametrize(
    "how",
    [
        {"formats": {"B": '0.0" cm"', "C": '0.0"°C"'}},
        {"formats": {"B": r"0.0\ \c\m"}, "heading": "level (cm)"},
        {"formats": {"B": "#,##0.00_);[Red](#,##0.00)"}, "heading": "level (cm)"},
        {"comments": {"B1": "Ann:\nUnits: cm", "B3": "Read by Ann", "C2": "bad reading"}},
        {"cells": {"C2": "=1+1"}, "heading": "level (cm)"},
    ],
)
def test_formats_and_comments_are_obeyed(workbook, how):
    assert eb.read_gauges(workbook(**how))["eta"].tolist() == [0.11, 0.12, 0.13]


def test_formats_may_show_a_zone_or_a_hemisphere(workbook):
    read = eb.read_gauges(workbook(formats={"A": 'yyyy-mm-dd hh:mm "UTC+1"', "D": '0.0"°W"'}))
    assert (read["time"][0].hour, read["lon"][0]) == (0, -4)


@pytest.mark.parametrize(
    ("how", "cause"),
    [
        ({"formats": {"B": '0" cm"'}, "heading": "level (m)"}, "units"),
        ({"comments": {"B3": "bad reading"}}, "line 3 has the comment `bad reading`"),
        ({"cells": {"B4": "=B3+1"}}, "a formula with no value"),
    ],
)
def test_what_a_workbook_leaves_in_doubt_is_refused(workbook, how, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.read_gauges(workbook(**how))


@pytest.mark.parametrize(
    ("stored", "is_stale", "levels"),
    [
        ("><f>1</f><v>0</v>", False, [11, 12, 0]),
        (' t="str"><f>1</f><v></v>', False, [11, 12]),
        ("><f>1</f><v>0</v>", True, None),
    ],
)
def test_a_formula_has_the_value_that_a_spreadsheet_saved(
    workbook, tmp_path, stored, is_stale, levels
):
    with (
        zipfile.ZipFile(workbook(cells={"B4": "=1"})) as old,
        zipfile.ZipFile(tmp_path / "b.xlsx", "w") as new,
    ):
        for name in old.namelist():
            text = re.sub(r"><f>1</f><v ?(/>|></v>)", stored, old.read(name).decode())
            new.writestr(name, text if is_stale else text.replace('fullCalcOnLoad="1"', ""))
    if is_stale:
        with pytest.raises(eb.InputError, match="a formula with no value"):
            eb.read_gauges(tmp_path / "b.xlsx")
    else:
        assert eb.read_gauges(tmp_path / "b.xlsx")["eta"].tolist() == levels


STATIONS = pd.DataFrame({"station": ["Pier", "Weir"], "lat": [50, 51], "lon": [1, 2]})
TABLES = [
    ("time,Pier,Weir\n2024-01-01 01:00,7.1,5.2\n2024-01-01 02:00,7.3,5.3\n", STATIONS),
    ("2024-01-01 01:00,7.1\n2024-01-01 02:00,7.3\n", None),
]


@pytest.fixture
def read(tmp_path):
    def read(text, name="a.csv", **options):
        (tmp_path / name).write_text(text)
        return eb.read_gauges(tmp_path / name, **options)

    return read


@pytest.mark.parametrize(("table", "stations"), TABLES)
@pytest.mark.parametrize(
    "title",
    [
        "Salinity (psu)",
        "Parameter: Temperature",
        "Distance to water",
        "Tide gauge salinity",
        "Wave height (m)",
    ],
)
def test_another_quantity_is_not_read_as_levels(read, table, stations, title):
    with pytest.raises(eb.InputError, match="may not be levels"):
        read(f"# {title}\n{table}", stations=stations)
    with pytest.raises(eb.InputError, match="may not be levels"):
        read(table, "salinity_2024.csv", stations=stations)


@pytest.mark.parametrize(("table", "stations"), TABLES)
@pytest.mark.parametrize(
    "title",
    [
        "Water level and temperature",
        "Pressure sensor",
        "Corrected for air pressure",
        "Salinity: 35",
        "Sea level\n# Temperature is in another file",
    ],
)
def test_levels_may_mention_another_quantity(read, table, stations, title):
    assert "eta" in read(f"# {title}\n{table}", stations=stations)


def test_columns_settle_the_quantity(read):
    for columns in ["time", "salt"], {"eta": "salt"}:
        assert "salt" in read(f"# Salinity\n{TABLES[1][0]}", columns=columns)


def test_tables_with_no_names_are_told_apart_by_position():
    def frame(lat, hour):
        return pd.DataFrame({"lat": [lat], "lon": 1.0, "time (s)": 3600 * hour, "eta": lat / 100})

    read = eb.read_gauges([frame(50.0, 1), frame(51.0, 1), frame(50.0, 2)])
    assert read.groupby("station")["eta"].agg(list).tolist() == [[0.5, 0.5], [0.51]]


def test_a_file_that_breaks_off_before_a_flag_is_refused(read):
    rows = "time,level,flag\n2024-01-01 01:00,1.25,good\n2024-01-01 02:00,1.35,bad\n"
    with pytest.raises(eb.InputError, match="line 4 has too few cells"):
        read(rows + "2024-01-01 03:00,1.2")
    assert read(rows + "2024-01-01 03:00,1.2\n")["eta"].tolist() == [1.25, 1.2]


def test_monthly_dates_with_a_gap_are_not_daily_means(read):
    with pytest.raises(eb.InputError, match="a month or a year apart"):
        read("date,level\n2024-01-01,1\n2024-02-01,2\n2024-05-01,3\n")
    assert len(read("date,level\n2024-01-01,1\n2024-02-01,2\n2024-02-02,3\n")) == 3


@pytest.mark.parametrize("heading", ["level", "level (m)", "level (metres)"])
@pytest.mark.parametrize("shown", [r'\+0.00\ "m";\-0.00\ "m"', '0.00" m NAP"', '0.00" mOD"'])
@pytest.mark.parametrize("levels", [[-0.5, -0.25, -1], [0.5, -0.25, 1]])
def test_a_format_keeps_the_sign(workbook, heading, shown, levels):
    cells = dict(zip(["B2", "B3", "B4"], levels, strict=True))
    path = workbook(heading, formats={"B": shown, "E": '0.00" deg"'}, cells=cells)
    assert eb.read_gauges(path)["eta"].tolist() == levels


@pytest.mark.parametrize(
    "title",
    [
        "Salt (g/kg)",
        "Salinity\n# Sensor elevation 2 m",
        "Salinity at 2 m",
        "Water temp",
        "Salinity logger",
    ],
)
def test_other_ways_to_name_another_quantity(read, title):
    with pytest.raises(eb.InputError, match="may not be levels"):
        read(f"# {title}\n{TABLES[1][0]}")


@pytest.mark.parametrize(
    "title", ["Pressure tide gauge at the pier", "Sensor: Keller pressure", "Salt Creek"]
)
def test_instruments_and_places_are_no_quantities(read, title):
    assert "eta" in read(f"# {title}\n{TABLES[1][0]}", "temp.csv")


def test_a_last_row_may_lack_its_comment(read):
    rows = "time,level,comment\n2024-01-01 01:00,1.25,calm\n2024-01-01 02:00,1.35,windy\n"
    assert len(read(rows + "2024-01-01 03:00,1.2")) == 3


@pytest.mark.parametrize("title", ["Salt Ferry tide gauge", "temp export", "Air pressure removed"])
def test_an_ordinary_title_is_no_other_quantity(tmp_path, title):
    (file := tmp_path / "a.csv").write_text(
        f"# {title}\n2024-01-01 00:00,0.2\n2024-01-01 01:00,0.9\n"
    )
    assert eb.read_gauges(file, position=(56, 3))["eta"].tolist() == [0.2, 0.9]


@pytest.mark.parametrize("shown", ['0.0" East";0.0" West"', '0.0" degE";0.0" degW"', '0.0"°E"'])
def test_a_hemisphere_may_be_shown_in_other_ways(tmp_path, shown):
    book = openpyxl.Workbook()
    book.active.append(["station", "lat", "lon", "time", "level"])
    for hour in 1, 2:
        book.active.append(["Pier", 56.1, -3.2, f"2024-01-01 0{hour}:00", 1.0])
        book.active.cell(hour + 1, 3).number_format = shown
    book.save(tmp_path / "a.xlsx")
    assert eb.read_gauges(tmp_path / "a.xlsx")["lon"].tolist() == [-3.2, -3.2]


@pytest.mark.parametrize(("table", "stations"), TABLES)
@pytest.mark.parametrize(
    "title",
    [
        *("Temp (F)", "Temp", "T (°C)", "Sal (ppt)", "Wind (knots)", "Q [m3/s]", "DO in mg/L"),
        *("Hs (m)", "Depth below datum (m)", "degrees Fahrenheit"),
    ],
)
def test_a_title_may_tell_its_quantity_in_short_or_by_its_unit(read, table, stations, title):
    with pytest.raises(eb.InputError, match="may not be levels"):
        read(f"# {title}\n{table}", stations=stations)


@pytest.mark.parametrize(
    "title",
    ["m below datum", "Water level (m below NAP)", "Units: ft below MSL", "Level below datum (m)"],
)
@pytest.mark.parametrize("heading", ["", "time,level\n"])
def test_a_title_may_say_that_levels_count_downwards(read, title, heading):
    with pytest.raises(eb.InputError, match="give `positive`"):
        read(f"# {title}\n{heading}{TABLES[1][0]}")


@pytest.mark.parametrize(
    "title",
    [
        *(
            "Pier (F)",
            "(C) Port authority",
            "Temp gauge on the pier",
            "Wind Point",
            "Coverage 98 (%)",
        ),
        "Water level\n# Battery (V)",
    ],
)
def test_titles_that_only_look_like_those_are_let_pass(read, title):
    assert "eta" in read(f"# {title}\n{TABLES[1][0]}")


@pytest.mark.parametrize(
    ("shown", "metres"),
    [
        *((shown, 0.3048) for shown in (r"0.0\'", "0.0'", '0.0"\u2032"', "0.0 ft")),
        *((shown, 0.0254) for shown in (r"0.0\"", '0.0" in"')),
        *(
            (shown, 1)
            for shown in ("#'##0.00", "0.00E+00", "General", r"_-* #,##0.0_-;\-* #,##0.0_-")
        ),
        *(
            (shown, 1)
            for shown in (
                r"#\'##0.00",
                '#"\'"##0.00',
                "[Blue]0.0",
                "[$-409]0.0",
                '0.0" m above";0.0" m below"',
            )
        ),
    ],
)
def test_a_format_may_show_its_unit_by_a_mark(workbook, shown, metres):
    read = eb.read_gauges(workbook(formats={"B": shown}, cells={"B4": -1}))
    assert read["eta"].tolist() == pytest.approx([11 * metres, 12 * metres, -metres])


@pytest.mark.parametrize("heading", ["level", "level (m)"])
@pytest.mark.parametrize(
    "shown", ['0.0" m below datum"', '0.0" m x10"', '0.000," m"', '"-"0.0', '0.0" m/s"']
)
def test_a_format_counts_whole_though_its_unit_is_the_headings(workbook, heading, shown):
    with pytest.raises(eb.InputError):
        eb.read_gauges(workbook(heading, formats={"B": shown}))


TWICE = "2024-01-01 01:00,0.1,2024-01-01 07:00,31\n2024-01-01 02:00,0.2,2024-01-01 09:00,32\n"
PARTS = "time,level\n2024-01-01 01:00,0.1\n# {}\n2024-01-01 02:00,0.2\n"
DAYS = "date,time,level\n2024-01-01,{},0.1\n2024-01-02,{},0.2\n"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (f"time,level,salinity time,salinity\n{TWICE}", "times of some"),
        (f"time,level,time2,salinity\n{TWICE}", "times of some"),
        ("# Pier\n" + PARTS.format("Weir"), "`Weir` between its rows"),
        (DAYS.format("06:00-07:00", "06:00-07:00"), "a span of time"),
        ("time,level,uncertainty %\n2024-01-01 01:00,0.5,4\n", "standard errors"),
        ("time (UTC),level\n2024-01-01 06:00-07:00,0.1\n", "a span of time"),
        ("time (CET),level\n2024-01-01 06:00-07:00,0.1\n", "a span of time"),
        ("# Pier\n" + PARTS.format("The Battery"), "between its rows"),
        ("# Water level below casing (m)\n" + PARTS.format(""), "give `positive`"),
        ("# Water level below lock datum (m)\n" + PARTS.format(""), "give `positive`"),
        ("time,salinity %\n2024-01-01 01:00,3.4\n", "psu"),
    ],
)
def test_what_changes_the_meaning_of_some_cells_is_not_passed_over(read, text, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(text)


@pytest.mark.parametrize(
    "text",
    [
        f"time,level,local time,salinity\n{TWICE}",
        f"time,level,download time,salinity\n{TWICE}",
        f"time,level,time2,battery %\n{TWICE}",
        "# Pier\n" + PARTS.format("battery changed"),
        "# Pier\n" + PARTS.format("Maintenance"),
        f"time,level,Julian date,salinity\n{TWICE}",
        "time (UTC-5),level\n2024-01-01 00:00-05:00,0.1\n2024-01-01 01:00-05:00,0.2\n",
        "# January\n" + PARTS.format("February"),
        DAYS.format("06:00-07:00", "08:00-07:00"),
        DAYS.format("06:00:00-07:00", "06:00:00-07:00"),
        "time,level\n2024-01-01T00:00-05:00,0.1\n2024-01-01T01:00-05:00,0.2\n",
    ],
)
def test_tables_that_only_look_like_those_are_read(read, text):
    assert read(text)["eta"].tolist() == [0.1, 0.2]


def test_frames_that_were_joined_keep_their_stations_apart():
    pier = pd.DataFrame(
        {"time": pd.date_range("2024-01-01 01:00", periods=2, freq="h"), "eta": 0.1}
    )
    parts = {"Pier": pier, "Weir": pier.assign(time=pier.time + pd.Timedelta("10min"))}
    for each in (
        parts,
        {name: part.set_index("time").rename_axis(None) for name, part in parts.items()},
    ):
        assert eb.read_gauges(pd.concat(each, names=["station", None]))["station"].nunique() == 2
        with pytest.raises(eb.InputError, match="several gauges"):
            eb.read_gauges(pd.concat(each))
    wide = pd.DataFrame({name: part.set_index("time")["eta"] for name, part in parts.items()})
    numbered = wide.set_axis([101, 102], axis=1).set_axis(wide.index - wide.index[0])
    for each in wide, numbered:
        with pytest.raises(eb.InputError, match="several gauges"):
            eb.read_gauges(each.stack().dropna().to_frame("eta"))
    assert len(eb.read_gauges(pd.concat(parts.values()))) == 4
    assert len(eb.read_gauges(pd.concat(parts).assign(station="Pier"))) == 4
    assert len(eb.read_gauges(pier.set_axis(["first", "second"]))) == 2


@pytest.mark.parametrize(
    "title",
    [
        *("Water level below datum", "Water level below lock datum", "Level below dam crest (m)"),
        *("Water level below top of casing, m", "Water level, below datum (m)"),
        *("Well 7: water level below land surface", "Level below top of dam (m)"),
        *("Water level below NAP", "Water level below weir, from crest (m)"),
        *("Water level below dam, top of wall (m)", "Water level below weir, crest (m)"),
        *("Water level below RH2000", "water level below dvr90", "Level below Belgian TAW"),
        *("Water level below N2000", "WATER LEVEL BELOW DHHN92", "Water level below LN 1902"),
        *("Water level below SKN", "Water level below gauge zero", "Level below Normalnull"),
        *("Water level below Amsterdams Peil", "Groundwater level below ground (m)"),
        *("Water level (m bgl)", "Depth to water", "Datum: m beneath the quay", "Air gap"),
    ],
)
def test_levels_that_count_downwards_need_no_unit_to_show_it(read, title):
    table = f"# {title}\n{PARTS.format('')}"
    with pytest.raises(eb.InputError, match="give `positive`"):
        read(table)
    assert read(table, positive="down")["eta"].tolist() == [-0.1, -0.2]


@pytest.mark.parametrize(
    "title",
    [
        *("Water level below Lock 7 (m)", "Stage below Lock and Dam 26 (m)"),
        *("Water level below Bonneville Dam, Oregon (m)", "Water level below Teddington"),
        *("The data below are relative to chart datum", "Levels below refer to the local datum"),
        *("Negative values: levels below chart datum", "Stage below Smith Creek, m"),
        *("Water level below Austin, TX", "Stage below Austin TX", "WATER LEVEL BELOW YORK"),
        *("Water level below A38 bridge", "Stage below RM 45", "Stage below Ogre Dam, Latvia (m)"),
        *("Water level below WWTP", "Stage below I95", "Water levels below are in m"),
        *("Values below datum are negative", "Sensor depth (m below surface): 2"),
    ],
)
def test_below_may_tell_where_a_gauge_or_its_rows_are(read, title):
    assert read(f"# {title}\n{PARTS.format('')}", positive="up")["eta"].tolist() == [0.1, 0.2]


@pytest.mark.parametrize("form", ["dd.mm", "DD MM", "d.mmss", "dd°mm"])
def test_degrees_and_minutes_are_not_read_as_decimal_degrees(read, form):
    with pytest.raises(eb.InputError, match="decimal degrees"):
        read(f"station,lat ({form}),lon ({form}),time,level\nA,50.30,3.15,2024-01-01 01:00,0.1\n")


def test_a_datum_is_not_taken_in_the_unit_of_each_row(read):
    table = "time,level,unit\n2024-07-01 01:00,510,cm\n2024-07-01 02:00,5.1,m\n"
    assert read(table)["eta"].tolist() == pytest.approx([5.1, 5.1])
    with pytest.raises(eb.InputError, match="which `datum` is in"):
        read(table, datum=5)


HOURS = pd.Index(pd.date_range("2024-03-13 12:00", periods=2, freq="h"), name="time")


def test_gauges_may_differ_only_in_a_sign():
    places = pd.DataFrame({"station": ["km -2", "km 2"], "lat": [50, 51], "lon": 3})
    wide = pd.DataFrame({"km -2": [0.1, 0.2], "km 2": [1.1, 1.2]}, HOURS)
    read = eb.read_gauges(wide, stations=places)
    assert read.groupby("lat")["eta"].agg(list).to_dict() == {50: [0.1, 0.2], 51: [1.1, 1.2]}
    with pytest.raises(eb.InputError, match="unclear which gauge"):
        eb.read_gauges(wide, stations=places[1:])


@pytest.mark.parametrize(
    "name", ["level_uncertainty_percent", "level_relative_uncertainty", "level_sigma2", "lon (O)"]
)
def test_a_heading_is_not_half_read(name):
    rows = pd.DataFrame({"level": [0.1, 0.2], name: 2.0}, HOURS)
    with pytest.raises(eb.InputError, match=name[:3]):
        eb.read_gauges(rows.assign(lat=50) if "lon" in name else rows)


@pytest.mark.parametrize("name", ["salinity", "level (cm)"])
def test_the_name_of_a_frames_columns_is_not_passed_over(name):
    places = pd.DataFrame({"station": ["Pier"], "lat": 50, "lon": 3})
    wide = pd.DataFrame({"Pier": [0.1, 0.2]}, HOURS)
    assert len(eb.read_gauges(wide.rename_axis(columns="station"), stations=places)) == 2
    with pytest.raises(eb.InputError, match=name[:5]):
        eb.read_gauges(wide.rename_axis(columns=name), stations=places)


def test_a_frames_columns_may_be_kilometres_along_a_river():
    places = pd.DataFrame({"station": ["10"], "lat": 50, "lon": 3})
    wide = pd.DataFrame({"10": [0.1, 0.2]}, HOURS).rename_axis(columns="river_km")
    assert eb.read_gauges(wide, stations=places)["eta"].tolist() == [0.1, 0.2]


@pytest.mark.parametrize("name", ["relative_sea_level", "level_rel_msl"])
def test_an_error_is_not_relative_because_its_level_is(name):
    rows = pd.DataFrame({name: [0.1, 0.2], f"{name}_uncertainty": 0.02}, HOURS)
    assert eb.read_gauges(rows, columns={name: "eta"})["eta_sigma"].tolist() == [0.02, 0.02]
    rows.columns = name, f"{name}_uncertainty_percent"
    with pytest.raises(eb.InputError, match="percent"):
        eb.read_gauges(rows, columns={name: "eta"})
