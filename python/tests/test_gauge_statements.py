"""What a table states is obeyed or the table is refused, and no option overrules it."""

import pandas as pd
import pytest

import ebbtide as eb

ROWS = "2021-06-01 12:00,1\n2021-06-01 13:00,2\n"
PLAIN = "time,level\n" + ROWS
WEST_COAST = {"zone": "America/Los_Angeles"}


@pytest.fixture
def read(tmp_path):
    def read(*contents, **options):
        paths = [tmp_path / f"part{i}.csv" for i in range(len(contents))]
        for path, content in zip(paths, contents, strict=True):
            path.write_text(content, encoding="utf-8")
        return eb.read_gauges(paths, **options)

    return read


def clocks(table):
    return table["time"].dt.strftime("%H:%M").tolist()


def flagged(heading, *flags):
    rows = (f"2021-06-01 0{i}:00,{i},{flag}\n" for i, flag in enumerate(flags))
    return f"time,level,{heading}\n" + "".join(rows)


@pytest.mark.parametrize(
    ("content", "options", "first"),
    [
        ("Date,Time (GMT),Level\n2021/06/01,12:00,1\n", WEST_COAST, "12:00"),
        ("# Timezone : GMT\n202106011200 1.0\n202106011300 1.2\n", WEST_COAST, "12:00"),
        ("Levels at the pier (all times UTC+2)\n" + PLAIN, {}, "10:00"),
        ("Time zone,Europe/Oslo\n" + PLAIN, {}, "10:00"),
        ("# time_zone = -03:30\n" + PLAIN, {"zone": "UTC"}, "15:30"),
        ("# Times are local standard time (UTC+10)\n" + PLAIN, {}, "02:00"),
        ("# Time zone: PST (UTC-8)\n" + PLAIN, {}, "20:00"),
        (PLAIN + "All times in UTC+1\n", {}, "11:00"),
        ("# Retrieved 2021-07-01 09:15:02 EDT\n# WEST PIER\n" + PLAIN, {}, "12:00"),
        ("# Exported 2021-07-01 (UTC)\n" + PLAIN, WEST_COAST, "19:00"),
        ("# From 2021-06-01T12:00+02:00\n" + PLAIN, {}, "10:00"),
        ("# Times are 10 hours ahead of UTC\n" + PLAIN, {"zone": "+10:00"}, "02:00"),
        ("time (UTC\u22125),level\n" + ROWS, {}, "17:00"),
        ("Time UTC+1,level\n" + ROWS, {}, "11:00"),
        ("Zeit (UTC+1),level\n" + ROWS, {"columns": {"Zeit": "time"}}, "11:00"),
        ("Zeit UTC+1,Pegel\n" + ROWS, {"columns": ["time", "eta"]}, "11:00"),
        ("time (PST),level\n" + ROWS, {"zone": "-08:00"}, "20:00"),
        ("time_pdt,level\n" + ROWS, WEST_COAST, "19:00"),
        ("time (LST),level\n" + ROWS, WEST_COAST, "20:00"),
        ("time (LST/LDT),level\n" + ROWS, WEST_COAST, "19:00"),
        ("time,utc_offset,level\n2021-06-01 12:00,-7,1\n", {}, "19:00"),
        ("time,level\n2021-11-07 01:30 PST,1\n", WEST_COAST, "09:30"),
        ("# Zone: UTC+1\ntime (hours since 2021-06-01),level\n12,1\n", WEST_COAST, "11:00"),
    ],
)
def test_a_stated_zone_is_obeyed(read, content, options, first):
    assert clocks(read(content, **options))[0] == first


@pytest.mark.parametrize(
    ("content", "options", "levels"),
    [
        ("Water levels in centimetres\n" + PLAIN, {}, [0.01, 0.02]),
        ("Units,ft above MLLW\n" + PLAIN, {}, [0.3048, 0.6096]),
        ("# The sensor is 30 cm below the level of the quay\n" + PLAIN, {"positive": "up"}, [1, 2]),
        ("# Dates are yyyy-mm-dd hh:mm, as in the data\n" + PLAIN, {}, [1, 2]),
        ("Water levels in Ft. Myers, at km 3\n" + PLAIN, {}, [1, 2]),
        ("# NULL VALUE -5\n" + PLAIN.replace(",2", ",-5"), {}, [1]),
        ("time,Level in mm\n" + ROWS, {}, [0.001, 0.002]),
        ("time,Pegel_cm\n" + ROWS, {"columns": {"Pegel_cm": "eta"}}, [0.01, 0.02]),
        ("time,Pegel [cm]\n" + ROWS, {"columns": ["time", "eta"]}, [0.01, 0.02]),
        ("# Missing values are written as -1.5\n" + PLAIN.replace(",2", ",-1.5"), {}, [1]),
        ("# _FillValue = -5\n" + PLAIN.replace(",2", ",-5"), {"missing": 7}, [1]),
        ('time,"level (m, -2 = no data)"\n' + ROWS.replace(",2", ",-2"), {}, [1]),
        ("# Missing values: 2\n" + PLAIN, {"missing": []}, [1, 2]),
        (flagged("Quality", "good", "Suspect", "", "BAD"), {}, [0, 2]),
        (flagged("QC flag", 1, 4, 2), {"good": [1, 2]}, [0, 2]),
        (flagged("flag", "x", "bad", "y"), {"good": ["x", "bad"]}, [0]),
        ("# Flags: 0 = good, 1 = bad\n" + flagged("flag", 1, 0), {"good": 1}, [1]),
        (flagged("qc", 1, 4), {"columns": {"qc": "ignore"}}, [0, 1]),
        (flagged("temp,temp_qc", "9,4", "9,1"), {}, [0, 1]),
        (flagged("flag,temp,flag", "ok,9,bad", "bad,9,ok"), {}, [0]),
        (flagged("comment", "windy", "spike"), {}, [0]),
    ],
)
def test_stated_units_nulls_and_flags_are_obeyed(read, content, options, levels):
    assert read(content, **options)["eta"].tolist() == levels


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        ("All times are local\n" + PLAIN, {}, "`local` is unknown"),
        ("Pier, times in PST\n" + PLAIN, {}, "`PST` is unknown"),
        ("# Times are in Pacific time\n" + PLAIN, {}, "is unknown"),
        ("# Time zone: 10\n" + PLAIN, {}, "`10` is unknown"),
        ("# TIME ZONE HOURS 10\n" + PLAIN, {"zone": "UTC"}, "`zone` cannot make"),
        ("# Times are 10 hours ahead of UTC\n" + PLAIN, {}, "is unknown"),
        ("# Start: 2021-06-01 12:00 PDT\n" + PLAIN, {}, "`PDT` is unknown"),
        ("Pacific Standard Time\n" + PLAIN, {"zone": "UTC"}, "`zone` cannot make"),
        ("Sensor height (cm): 30\n" + PLAIN, {}, "speaks of `cm`"),
        ("# Time zone: PST\n" + PLAIN, {"zone": "UTC"}, "`zone` cannot make"),
        ("# Time zone: PST\n" + PLAIN, WEST_COAST, "in PST, but America/Los_Angeles was not"),
        ("time (LST/LDT),level\n" + ROWS, {"zone": "-08:00"}, "`zone` cannot make"),
        ("# Time zone: UTC+1\ntime (UTC),level\n" + ROWS, {"zone": "UTC"}, "states the time zones"),
        (PLAIN.replace("13:00", "13:00+02:00"), {}, "line 2.* has no zone"),
        (PLAIN.replace("13:00", "1:00 P"), WEST_COAST, "no known time zone"),
        ("Units: cm\n" + PLAIN, {"units": "m"}, "in `cm`, but `units` is `m`"),
        ("Units: cm\ntime,level (m)\n" + ROWS, {}, "states the units"),
        ("Units: cubits\n" + PLAIN, {}, "`cubits` is no unit"),
        ("Wasserstand in cm\n" + PLAIN, {}, "speaks of `cm`"),
        ("time,level (inches)\n" + ROWS, {"units": "m"}, "in `inches`"),
        ("time,level (dbar)\n" + ROWS, {"units": "m"}, "no unit of length"),
        ("time,level (cm)\n" + ROWS, {"columns": {"level": "eta (m)"}}, "states the units"),
        (flagged("unit", "cm", "cm"), {"units": "m"}, "`cm`.* is not the unit `m`"),
        ("time,salinity (mg/L)\n" + ROWS, {}, "must be in psu"),
        ("# Missing values: 2\n" + PLAIN, {}, "give `missing`"),
        ("# manquant : -1\n" + PLAIN.replace(",2", ",-1"), {}, "give `missing`"),
        ("# Bad data are set to 2.0\n" + PLAIN, {}, "give `missing`"),
        ("# Heights in 0.01 m\n" + PLAIN, {}, "no unit of length"),
        ("# scale_factor = 0.01\n" + PLAIN, {}, "apply that"),
        (flagged("Versatz", "+02:00"), {}, "name it `zone`"),
        (flagged("Einheit", "cm"), {}, "name it `units`"),
        (flagged("code", "ok", "bad"), {}, "name it `flag`"),
        (flagged("half", "PM"), {}, "apply it"),
        (flagged("zone", 10), {}, "no clear zone"),
        (flagged("sigma (%)", 10), {}, "must be in m"),
        (flagged("QualityCode", 4), {}, "nothing explains"),
        (flagged("level_cd", "e"), {}, "nothing explains"),
        (flagged("QC", 1, 4), {}, "line 2.* nothing explains `1`, `4`"),
        (flagged("level_flag", "", "X"), {}, "line 3.* give `good`"),
        (flagged("remarks", "", "sensor faulty after storm"), {}, "may mark a bad reading"),
        (flagged("datum", "CD", "MSL"), {}, "line 3.* not the datum"),
        (flagged("sigma", 0.1, 0), {}, "line 3.* no standard error"),
        (flagged("salt,sigma", "30,1"), {}, "standard error of any quantity"),
        (flagged("mean_over", "1h"), {"mean_over": 0}, "not the `mean_over`"),
        (flagged("lat,lon", "50,1"), {"position": (51, 1)}, "by its table, but `position`"),
        ("# Location: a\n" + PLAIN + "# Location: b\n" + ROWS, {}, "both `a` and `b`"),
        ("date (mm/dd/yyyy),level\n01/02/2021,1\n", {"day_first": True}, "another order"),
        ("time,level\n21-06-13 12:00,1\n", {}, "the day or the year first"),
        ("date,level\n12/31/68,1\n1/13/69,1\n", {}, "either century"),
        ("date,time,level\n2021-06-01,12.00,1\n2021-06-01,12.50,1\n", {}, "decimal hours"),
        (
            "time,level\n" + "".join(f"2021-06-01 0{h}:00-0{h + 1}:00,1\n" for h in range(3)),
            {},
            "a span of time",
        ),
    ],
)
def test_what_cannot_be_obeyed_is_refused(read, content, options, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(content, **options)


def test_a_heading_or_an_option_settles_a_short_year(read):
    row = "21-06-13 12:00,1\n"
    assert read("time (yy-mm-dd),level\n" + row)["time"][0] == pd.Timestamp("2021-06-13 12:00Z")
    assert read("time,level\n" + row, day_first=True)["time"][0].year == 2013


def test_the_hour_that_comes_twice_with_the_newest_first(read):
    rows = [f"2024-10-27 {t},{i}\n" for i, t in enumerate(["01:30", "02:30", "02:30", "03:30"])]
    table = read("time,level\n" + "".join(reversed(rows)), zone="Europe/Oslo")
    assert table["eta"].tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("names", [("Pier", "Pier"), ("Pier", "PIER"), ("Pier", ""), ("", "")])
def test_a_station_is_one_record(read, names):
    rows = [
        "2021-01-31 22:00,1.0",
        "2021-01-31 23:00,1.2",
        "2021-02-01,1.4",
        "2021-02-01 01:00,1.6",
    ]
    parts = [
        f"# Station: {name}\ntime,level (m)\n" + "\n".join(some)
        for name, some in zip(names, [rows[:3], rows[1:]], strict=True)
    ]
    table = read(*parts, datum="mean", position=(50, 1))
    assert table["eta"].tolist() == pytest.approx([-0.3, -0.1, 0.1, 0.3])
    assert set(table["station"]) == {names[0] or "part0"}


@pytest.mark.parametrize(
    ("first", "second", "options", "cause"),
    [
        ("Units: cm", "", {}, "only some .* their unit"),
        ("Time zone: UTC+1", "", {}, "only some .* their zone"),
        ("Datum: CD", "Datum: MSL", {}, "the datums `CD` and `MSL`"),
        ("Units: cm", "Units: m", {"datum": 1}, "which `datum` is in"),
    ],
)
def test_the_tables_of_a_station_must_agree(read, first, second, options, cause):
    with pytest.raises(eb.InputError, match=cause):
        later = PLAIN.replace("06-01", "06-02")
        read(f"# {first}\n{PLAIN}", f"# {second}\n{later}", station="Pier", **options)


def test_standard_errors_of_readings_and_of_stations(read):
    text = flagged("uncertainty", 2, "").replace("level", "level (cm)")
    stations = pd.DataFrame({"name": ["Pier"], "sigma (mm)": [50]})
    table = read(text, station="Pier", stations=stations, datum=100)
    assert table["eta_sigma"].tolist() == [0.02, 0.05]
    pd.testing.assert_frame_equal(eb.read_gauges(table), table)
    with pytest.raises(eb.InputError, match="needs a unit"):
        read(text, station="Pier", stations=stations.set_axis(["name", "sigma"], axis=1))


def test_a_column_for_each_station_with_flags(read):
    stations = pd.DataFrame({"name": ["Good Hope", "B"], "lat": [1.0, 2.0], "lon": [3.0, 4.0]})
    table = read("time (h),Good Hope,B,B flag\n1,1,2,bad\n2,3,4,ok\n", stations=stations)
    assert table["eta"].tolist() == [1, 3, 4]
