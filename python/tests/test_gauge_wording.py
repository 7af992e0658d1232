"""A heading, note, flag or column that may bear on the readings is understood whole, or refused."""

import datetime

import openpyxl
import pandas as pd
import pytest

import ebbtide as eb

NOON = pd.Timestamp("2024-07-01 12:00Z")
NEW_YORK = {"zone": "America/New_York"}


def table(note="", time="time", level="level", more="", cells=("", "")):
    extra = [f",{cell}" if more else "" for cell in (more, *cells)]
    return (
        f"{note and '# ' + note}\n{time},{level}{extra[0]}\n"
        f"2024-07-01 12:00,1{extra[1]}\n2024-07-01 13:00,2{extra[2]}\n"
    )


def column(heading, *cells):
    return table(more=heading, cells=cells)


def placed(heading, cell):
    return column(f'lat,"{heading}"', *[f"50,{cell}"] * 2)


@pytest.fixture
def read(tmp_path):
    def read(content, **options):
        (tmp_path / "pier.csv").write_text(content, encoding="utf-8")
        return eb.read_gauges(tmp_path / "pier.csv", **options)

    return read


ORDINARY_NOTES = """Tide gauge at the North Pier, Aberdeen, July 2024
Time series of water levels from the harbour office
Bergen tide gauge 2024 UTC
All dates and times are in UTC.
Times are GMT (no daylight saving)
Times in UTC, levels in metres above chart datum
Time zone: UTC
Time zone: Coordinated Universal Time (UTC)
Time zone: GMT+0
Timestamps are UTC, format yyyy-mm-dd hh:mm
Times in UTC - 10 minute data
Water levels (m) relative to mean sea level
Levels in m above NAVD 88
Datum: Chart datum
Datum: DVR90
Vertical datum: NAVD88 (epoch 1983-2001)
Units: metres above Ordnance Datum Newlyn
Sampling interval: 10 min
Time step: 600 s
Start time: 2024-07-01 12:00
Period: 1 July 2024 to 2 July 2024
Exported on 2024-08-01 09:12:44 +0200 by the port authority
Real-time data, provisional and subject to revision
These data may contain errors
Spikes and bad values have been removed
Missing values are left blank
Bad data are set to -999
Instrument: radar, serial number 20417, firmware 2.1
Sensor accuracy: 1 cm
Contact: tides@example.org, https://example.org/m/ft
Licence: CC BY 4.0
Column 1: time, column 2: level
Offset: 0.0
Station ID: 8729108
Observed and predicted tides
Data provided by the hydrographic office in UTC
Time span: July 2024
Last modified time: 2024-07-01
Pier 39, levels above chart datum
Not to be used for navigation
Bad Doberan gauge
Mean high water springs: 4.3 m""".splitlines()


@pytest.mark.parametrize(
    "content",
    [
        *map(table, ORDINARY_NOTES),
        *(
            table(time=f'"{time}"')
            for time in [
                "Date Time, GMT+00:00",
                "Timestamp (UTC, ISO 8601)",
                "time (yyyy-mm-dd hh:mm UTC)",
                "DateTimeUTC",
                "time_utc",
                "Time..UTC.",
            ]
        ),
        *(
            table(level=f'"{level}"')
            for level in [
                "level..m.",
                "Level (mAOD)",
                "Water level (m above Kronstadt)",
                "Level (m, NAVD88)",
                "Level [m+NAP]",
                "Level (m MSL)",
                "Level (m above mean sea level)",
                "Level (m a.s.l.)",
                "Water Level, meters (LGR S/N: 10497, SEN S/N: 10497)",
            ]
        ),
        column("wind_dir", "N", "W"),
        column("observer", "JS", "AB"),
        column("tide", "H", "L"),
        column("Battery (V),Temp (C),rain_mm", "12.6,9.5,0", "12.5,9.4,1"),
        column("Predicted (m),Residual (m)", "0.9,0.1", "1.8,0.2"),
        column("year,month,hour", "2024,7,12", "2024,7,13"),
        column("sigma_t,agency_cd", "25.1,USGS", "25.2,USGS"),
        column("datum", "NAVD88", "NAVD88"),
        column("flag", "-", "NA"),
        column("comment", '"calm,\nand clear"', "cleaned the well for the first time"),
        column("id", 1, 2),
        "#," + table().lstrip().replace("\n2", "\n1,2", 1).replace("\n2", "\n2,2"),
        '"time" "level"\n"1" "2024-07-01 12:00" 1\n"2" "2024-07-01 13:00" 2\n',
        "Jul 1 2024 12:00,1\nJul 1 2024 13:00,2\n",
        "Logger,1234,555\n" + column("record", 0, 1),
        table() + "# 2024-07-01 14:00,-3\n",
        '"TOA5","Pier","CR1000","1234","Std.32","CPU:tide.CR1","555","Tide"\n'
        '"TIMESTAMP","RECORD","Level"\n"TS","RN","m"\n"","","Smp"\n'
        '"2024-07-01 12:00:00",0,1\n"2024-07-01 13:00:00",1,2\n',
    ],
)
def test_an_ordinary_table_is_read(read, content):
    assert read(content).to_numpy().tolist() == [
        ["pier", NOON, 1],
        ["pier", NOON + pd.Timedelta("1h"), 2],
    ]


@pytest.mark.parametrize(
    ("content", "zone", "hour"),
    [
        (table(time="time_utc_plus_2"), "+02:00", 10),
        (table(time="Time..UTC.2."), "-02:00", 14),
        (table(time="time (UTC + summer time)"), "Europe/London", 11),
        (table("Time zone: UTC (+2 hours)"), "+02:00", 10),
        (table("Time zone: GMT, with daylight saving"), "Europe/London", 11),
        (table("Time zone: (UTC-05:00) Eastern Time (US & Canada)"), "America/New_York", 16),
        (table("(UTC+01:00) Amsterdam, Berlin, Bern"), "Europe/Berlin", 10),
        (table("Zeit: UTC+1 mit Sommerzeit"), "Europe/Berlin", 10),
        (table("Times are UTC less five hours"), "-05:00", 17),
        (table(time="time (logger)"), "+01:00", 11),
        (table("Station time"), "+01:00", 11),
        (table("Beijing time"), "+08:00", 4),
        (table("The logger's clock follows DST"), "Europe/Oslo", 10),
        (column("gmt_diff", 2, 2), "+02:00", 10),
    ],
)
def test_a_zone_that_is_half_understood_needs_the_option(read, content, zone, hour):
    with pytest.raises(eb.InputError, match="give `zone`"):
        read(content)
    assert read(content, zone=zone)["time"][0].hour == hour


@pytest.mark.parametrize(
    ("content", "options", "first"),
    [
        (table(time="time (UTC\u20135)"), {}, "07-01 17:00"),
        (table(time="Zeit_UTC+1"), {"columns": {"Zeit_UTC+1": "time"}}, "07-01 11:00"),
        ("Year,Month,Day,Hour,Minutes,Level\n2024,7,1,17,47,1\n", {}, "07-01 17:47"),
        ("Date,Hour,Level,Min,Max\n2024-07-01,17,20,12,31\n", {}, "07-01 17:00"),
        ("time (days since 1899-12-30),level\n45474.5,1\n", NEW_YORK, "07-01 16:00"),
        ("time (s since 1970-01-01 UTC),level\n1712010600,1\n", NEW_YORK, "04-01 22:30"),
        ("time (hours since 1800-01-01),level\n1967892,1\n", {}, "06-30 12:00"),
    ],
)
def test_a_time_is_read_whole(read, content, options, first):
    assert read(content, **options)["time"][0] == pd.Timestamp(f"2024-{first}Z")


@pytest.mark.parametrize(
    "heading",
    ["Elevation_NAVD88_ft", "Stage.ft", "Stage-ft", "Stage/ft", "StageFt", "WL (ft NGVD 29)"],
)
def test_a_unit_anywhere_in_a_heading(read, heading):
    assert read(table(level=heading), columns={heading: "eta"})["eta"][0] == 0.3048


@pytest.mark.parametrize(
    ("content", "options", "levels"),
    [
        (table("Water levels in NAVD88 feet"), {}, [0.3048, 0.6096]),
        (table(level="level (0.01 m)"), {"units": "cm"}, [0.01, 0.02]),
        (table("Gauge zero: 0.5 m"), {"datum": 1}, [0, 1]),
        (table("Hourly means"), {"mean_over": "1h"}, [1, 2]),
        (column("quality", "Good", "Missing"), {}, [1]),
        (table("* = suspect", more="flag", cells=("", "*")), {}, [1]),
        (column("flag", 1, "?"), {"good": [1]}, [1]),
        (column("flag", 1, "-"), {"good": [1]}, [1]),
        (column("valid", "x", ""), {"good": ["x"]}, [1]),
        (column('"flag (0 = good, 1 = bad)"', 0, 1), {}, [1]),
        (column("gauge,gauge_status", "A,ok", "A,faulty"), {}, [1]),
        (column("sensor,sensor_status", "7,ok", "7,fault"), {}, [1]),
        (column("quality_cd", "good", "bad"), {}, [1]),
        (column("id", 1, 2), {"datum": "mean"}, [-0.5, 0.5]),
        ("station,time,level\nA,2024-07-01,1\n#2,2024-07-01,2\n#A,2024-07-02,3\n", {}, [1, 2]),
    ],
)
def test_levels_are_as_the_table_says(read, content, options, levels):
    assert read(content, **options)["eta"].tolist() == levels


def test_a_table_with_a_sigma_is_not_therefore_noaas(read):
    text = table(
        time="Date time", level="Water level", more="Sigma,Quality", cells=("0.1,ok", "1,bad")
    )
    assert read(text).filter(like="eta").to_dict("list") == {"eta": [1], "eta_sigma": [0.1]}


@pytest.mark.parametrize(
    ("heading", "cell"),
    [
        ("lon (W)", 1.1),
        ("lon (E/W)", -1.1),
        ("lon (negative = west)", -1.1),
        ("lon (+E, -W)", -1.1),
        ("lon (west positive)", 1.1),
        ("Longitude (decimal degrees, WGS84)", -1.1),
        ("lon (-180 to 180)", -1.1),
    ],
)
def test_a_longitude_has_the_sign_that_its_heading_gives(read, heading, cell):
    assert read(placed(heading, cell))["lon"][0] == -1.1


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        (table("Time zone: UTC (+2 hours)"), {"zone": "UTC"}, "`zone` cannot make"),
        (table("Time zone: GMT, with daylight saving"), {"zone": "UTC"}, "`zone` cannot make"),
        (table("UTC+1 and summer time", "time (UTC+1)"), {"zone": "Europe/Oslo"}, "says both"),
        (table(time="time (UTC)", more="zone", cells=["+02:00"] * 2), {}, "headed with"),
        (column("DateTimeUTC", "2024-07-01 20:00", "2024-07-01 21:00"), {}, "both be `time`"),
        (column("TimeOffset", "-8:00", "-8:00"), {}, "name it `zone`"),
        ("Date,Uhrzeit,Level\n2024-07-01,12:30,1\n", {}, "part of its times"),
        ("Date,Hour,Min,Max,Level\n2024-07-01,17,12,31,20\n", {}, "part of its times"),
        ("time,hour,level\n2024-07-01,17,1\n", {}, "part of its times"),
        ("time,level\n1712010600,1\n", {}, "Unix times"),
        ("time,level\n2407011200,1\n", {}, "not a date"),
        ("time (days since 0001-01-01),level\n1,1\n", {}, "a later date|no real date"),  # by pandas
        ("time (days since 2024-01-01),level\n182.5,1\n", NEW_YORK, "on the clock"),
        ("time (s since 1970-01-01),level\n1704110400,1\n", NEW_YORK, "on the clock"),
        (column("end_time", "13:00", "14:00"), {}, "give `mean_over`"),
        (column("parameter", "level", "temperature"), {}, "seems to say"),
        (table("Timestamps mark the end of each 10 minute period"), {}, "each mean begins"),
        (table("Hourly means"), {}, "give `mean_over`"),
        (table(level="level (hourly mean)"), {}, "give `mean_over`"),
        ("# Monthly mean sea level\ndate,level\n2024-07-01,1\n", {}, "give `mean_over`"),
        (table("Means over the preceding hour"), {"mean_over": "1h"}, "when each mean begins"),
        (table(level="level (cm x 10)"), {}, "give `units`"),
        (table(level="level (cm x 10)"), {"units": "cm"}, "apply that"),
        (table(level="level (m water column)"), {"columns": {"level": "eta (ft)"}}, "units"),
        (table(level="level (m of mercury)"), {}, "give `units`"),
        (table(level="stageft"), {"columns": {"stageft": "eta"}}, "give `units`"),
        (table(level="p_dbar"), {"columns": {"p_dbar": "eta"}}, "no unit of length"),
        (table(level='"level (m, positive down)"'), {}, "give `positive`"),
        (table("Levels in yards"), {}, "give `units`"),
        (table("Pegel in Zentimetern"), {}, "give `units`"),
        (table("Values are multiplied by 10"), {}, "apply that"),
        (table("Readings are the distance from the sensor to the water"), {}, "give `positive`"),
        (column("sigma (m 95%)", 1, 1), {}, "must be in m"),
        (column("wave_uncertainty", 1, 1), {}, "standard error of"),
        (column("datum (m)", 2.5, 2.5), {}, "give `datum`"),
        (column("offset", 2.5, 2.5), {}, "apply it"),
        (table("Subtract 2.5 m to get mean sea level"), {}, "give `datum`"),
        (table("The sensor was stuck after 12:30"), {}, "give `missing`"),
        (column("flag", "", "*"), {}, "nothing explains"),
        (table("1 = checked and rejected", more="flag", cells=(1, 1)), {}, "nothing explains"),
        (column("outlier", 0, 1), {}, "name it `flag`"),
        (column("brauchbar", "ja", "nein"), {}, "name it `flag`"),
        (column("source", "observed", "predicted"), {}, "name it `flag`"),
        (column(",temp", ",9", "M,9"), {}, "name it `flag`"),
        (column("comment", "", "do not use"), {}, "may mark a bad reading"),
        (column("comment", "", "read in cm"), {}, "may mark a bad reading"),
        (placed("lon (W)", -1.1), {}, "both a sign and a direction"),
        (placed("lon", "-1.1 W"), {}, "both a sign and a direction"),
        (placed("lon (from Ferro)", 1.1), {}, "unclear how"),
        (column("lat,lon,side", "50,1,W", "50,1,W"), {}, "apply it"),
        (table("Longitudes are positive west"), {}, "apply that"),
        (column("comment", '"pipe cleaned', ""), {}, "line 3 has a quote"),
        (column("comment", '"', '"'), {}, "line 3 has a quote"),
        ("station,time,level\nA,2024-07-01,1\n#B,2024-07-01,2\n", {}, "a row or a note"),
        ("station,time,level\nA,2024-07-01,1\nA,2024-07-02,1\nA;2024-07-03;2.5\n", {}, "line 4"),
        (column("name", "a", "b"), {"datum": "mean"}, "only zeros"),
        ("Date Time,Water Level,Sigma\n2024-07-01 12:00,1,0.1\n", {}, "NOAA's measure"),
    ],
)
def test_what_is_not_understood_whole_is_refused(read, content, options, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(content, **options)


def test_a_datum_among_the_stations_is_not_passed_over(read):
    stations = pd.DataFrame({"name": ["pier"], "lat": 50, "lon": 1, "datum (m)": 2.5})
    with pytest.raises(eb.InputError, match="give `datum`"):
        read(table(), stations=stations)


def test_dates_alone_are_daily_means_in_a_workbook_and_a_data_frame(tmp_path):
    book, days = openpyxl.Workbook(), [datetime.date(2024, 1, day) for day in (1, 2)]
    for row in [["date", "level"], *([day, 0.1] for day in days)]:
        book.active.append(row)
    book.save(tmp_path / "daily.xlsx")
    frame = pd.DataFrame({"date": pd.to_datetime(days), "level": 0.1})
    serial = pd.DataFrame({"time (days since 1899-12-30)": [45292, 45293], "level": 0.1})
    for each in tmp_path / "daily.xlsx", frame, serial:
        assert eb.read_gauges(each)["mean_over"].tolist() == [pd.Timedelta(days=1)] * 2
    with pytest.raises(eb.InputError, match="all at midnight"):
        eb.read_gauges(frame.rename(columns={"date": "time"}))


ONE, TWO = "2024-07-01 12:00,1\n2024-07-01 13:00,2\n", "2024-07-01 14:00,3\n2024-07-01 15:00,4\n"


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        *[(column(x, "A", "B"), {}, "several gauges") for x in ("Station Nr", "stn", "logger")],
        (column("Site,Gauge", "Harbour,A", "Harbour,B"), {}, "several gauges"),
        (f"time,level\nPier\n{ONE}Weir\n{TWO}", {}, "`Weir` between its rows"),
        (f"# Pier\ntime,level\n{ONE}# Weir\ntime,level\n{TWO}", {}, "`Weir` between its rows"),
        (f"time,level\n{ONE}# from here on, times in UTC+1\n{TWO}", {}, "between its rows"),
        (table(level="Stage (ft)"), {"units": "ft"}, "name one `eta`"),
        (table(level="Height"), {"datum": 1}, "name one `eta`"),
        (column("parameter", *["Gage height (ft)"] * 2), {}, "speaks of `ft`"),
        (column("lat_deg,lat_min,lon", *["50,30,4"] * 2), {}, "`lat_min` seems to say"),
        (column("type", "observation", "prediction"), {}, "`type` seems to say"),
        (column("reference", "MSL", "LAT"), {}, "name it `datum`"),
        ("# uncertainty in mm\ntime (s),level (m),sigma\n60,1,3\n", {}, "sigma \\(mm\\)"),
        ("# seconds since 2024-07-01 12:00\ntime (s),level\n60,1\n", {}, "the run's start"),
        (column("temp", "12", "12") + "2024-07-01 14:00,1", {}, "too few cells"),
        (column("battery", "12", "12") + "2024-07-01 14:00,11.9\n", {}, "too few cells"),
        ("time,level\n25/07/68 01:00,1\n", {"day_first": True}, "either century"),
    ],
)
def test_what_would_merge_or_change_readings_is_refused(read, content, options, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(content, **options)


@pytest.mark.parametrize(
    "content",
    [
        f"# Pier, July 2024\ntime,level\n{ONE}# Pier, August 2024\ntime,level\n{TWO}",
        f"time,level\n{ONE}# The battery was changed\n{TWO}",
        f"time,level,comment\n{ONE}{TWO[:-1]},calm\n",
        f"time,level\n{ONE}2024-07-01 13:30\n{TWO}",
    ],
)
def test_harmless_breaks_are_read(read, content):
    assert read(content)["eta"].tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize(
    "content",
    ["time (yy-MMM-dd),level\n24-Jul-01 12:00,1\n", "year,month,day,hour,level\n24,7,1,12,1\n"],
)
def test_a_short_year_is_where_the_headings_put_it(read, content):
    assert read(content, day_first=False)["time"].tolist() == [NOON]


def test_a_time_may_have_its_date_beside_it():
    day, parts = NOON.date(), {"year": 2024, "month": 7, "day": 1}
    since_midnight = {"date": day, "time": pd.Timedelta(hours=12)}
    for columns in {"time": NOON, "date": day}, {"time": NOON, **parts}, since_midnight:
        assert eb.read_gauges(pd.DataFrame([columns | {"level": 1}]))["time"].tolist() == [NOON]
    with pytest.raises(eb.InputError, match="row's date"):
        eb.read_gauges(pd.DataFrame([parts | {"time": NOON, "day": 2, "level": 1}]))


def test_monthly_values_are_no_daily_means(read):
    with pytest.raises(eb.InputError, match="a month or a year apart"):
        read("date,level\n2024-01-01,1\n2024-02-01,2\n2024-03-01,3\n")


def test_a_sheets_name_may_state_the_unit(tmp_path):
    rows = pd.DataFrame({"time": ["2024-07-01 12:00", "2024-07-01 13:00"], "level": [10, 20]})
    rows.to_excel(tmp_path / "pier.xlsx", sheet_name="Levels in cm", index=False)
    assert eb.read_gauges(tmp_path / "pier.xlsx")["eta"].tolist() == [0.1, 0.2]


@pytest.mark.parametrize(
    "content",
    [
        *[column(name, "A", "B") for name in ("observer name", "tide name", "batch id")],
        "# Tidal epoch 1983-2001\ntime (s),level\n60,1\n120,2\n",
        "time,level,temp\n2024-07-01 12:00,1\n2024-07-01 13:00,2,15\n",
    ],
)
def test_what_bears_on_no_reading_is_let_pass(read, content):
    assert read(content)["eta"].tolist() == [1, 2]


def test_a_pattern_in_a_note_does_not_turn_a_date_with_a_name(read):
    content = "# Retrieved (yyyy-mm-dd): 2024-08-01\ntime,level\n01-Jul-24 12:00,1\n"
    assert read(content)["time"].tolist() == [NOON]
