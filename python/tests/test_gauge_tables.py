"""Tables as archives, people and spreadsheets save them give the readings of a clean one."""

import numpy as np
import pandas as pd
import pytest

import ebbtide as eb

CLEAN = """station,lat,lon,time,level
Helsingør,56.04,12.62,2024-03-13 23:00,0.125
Helsingør,56.04,12.62,2024-03-14 00:10,-1.5
Drogden,55.5,-12.75,2024-03-14 13:00:30,2
"""
EXPECTED = [
    ["Helsingør", 56.04, 12.62, pd.Timestamp("2024-03-13 23:00Z"), 0.125],
    ["Helsingør", 56.04, 12.62, pd.Timestamp("2024-03-14 00:10Z"), -1.5],
    ["Drogden", 55.5, -12.75, pd.Timestamp("2024-03-14 13:00:30Z"), 2.0],
]


def changed(*pairs, text=CLEAN):
    for old, new in zip(pairs[::2], pairs[1::2], strict=True):
        assert old in text
        text = text.replace(old, new)
    return text


def dated(first, second):
    return changed("2024-03-13", first, "2024-03-14", second)


@pytest.fixture
def read(tmp_path):
    def read(content, name="gauges.csv", **options):
        (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
        return eb.read_gauges(tmp_path / name, **options)

    return read


SAME = {
    "clean": CLEAN,
    "bom and crlf": changed("\n", "\r\n").encode("utf-8-sig"),
    "minus sign": changed("-1.5", "\u22121.5"),
    "semicolons": changed(",", ";"),
    "headings in a note": "# " + CLEAN,
    "old mac": changed("\n", "\r"),
    "windows-1252": CLEAN.encode("cp1252"),
    "utf-16 with tabs": changed(",", "\t").encode("utf-16"),
    "decimal commas": changed(",", ";", ".", ","),
    "quoted decimal commas": changed(",", '","', "\n", '"\n"', ".", ",", text='"' + CLEAN)[:-1],
    "stray spaces": changed(",", " ,  ", "\n", " \n"),
    "spaces only": changed(",", "   "),
    "titles": "sep=,\nLevels in the Sound,,\nExported 2024-04-01,,\n,,,,\n" + CLEAN + ",,,,\n\n",
    "joined files": CLEAN + CLEAN,
    "row of units": changed("level\n", "level\n,degrees_north,degrees_east,UTC,m\n"),
    "other headings": changed("station,lat,lon,time,level", "Site,LAT,Long,Date Time,Water Level"),
    "centimetres": changed(
        "level", "level [cm]", "0.125", "12.5", "-1.5", "-150", ",2\n", ",200\n"
    ),
    "hemispheres": changed("-12.75", "12.75 W", "56.04", "56.04°N"),
    "name once": changed("\nHelsingør,56.04,12.62,2024-03-14", "\n,,,2024-03-14"),
    "gaps": CLEAN
    + "".join(
        f"Drogden,55.5,-12.75,2024-03-15 0{i}:00,{gap}\n"
        for i, gap in enumerate(["", "NaN", "#N/A", "-", "-9999", "-99.999", "-32767", "1e20"])
    ),
    "date and clock": changed("time", "date,time", "13 2", "13,2", "14 ", "14,"),
    "day first": dated("13/03/2024", "14/03/2024"),
    "month first": dated("3/13/24", "3/14/24"),
    "dotted": dated("13.3.2024", "14.3.2024"),
    "named month": dated("13-Mar-2024", "14 March 2024"),
    "twelve hours": changed("23:00", "11:00 PM", "00:10", "12:10 AM", "13:00:30", "1:00:30 pm"),
    "offsets": changed(
        "13 23:00", "14T00:00+01:00", "00:10", "00:10Z", "13:00:30", "08:00:30-0500"
    ),
    "zone in heading": changed(
        "time", "time (UTC+1)", "13:00", "14:00", "00:10", "01:10", "13 23:00", "13 24:00"
    ),
}


@pytest.mark.parametrize("form", SAME)
def test_the_same_readings(read, form):
    assert read(SAME[form]).to_numpy().tolist() == EXPECTED


def test_workbooks_and_data_frames(read, tmp_path):
    frame = pd.DataFrame(EXPECTED, columns=["station", "lat", "lon", "time", "eta"])
    local = frame.assign(time=frame["time"].dt.tz_convert("Asia/Tokyo"))
    frame.assign(time=frame["time"].dt.tz_localize(None)).to_excel(tmp_path / "a.xlsx", index=False)
    for table in (local, local.set_index("time"), [frame[:2], frame[1:]], tmp_path / "a.xlsx"):
        assert eb.read_gauges(table).to_numpy().tolist() == EXPECTED


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (dated("01/03/2024", "02/03/2024"), "line 2: `01/03/2024 23:00`.* day or the month"),
        (dated("13/03/2024", "03/14/2024"), "no real date"),
        (changed("00:10", "25:10"), "line 3.* no real date"),
        (changed("00:10", "00:10 CST"), "`CST` is unknown or ambiguous"),
        (changed("time", "time (local)"), "`local` is unknown"),
        (changed("2024-03-14 00:10", "45365.007"), "line 3.* serial numbers"),
        (changed("2024-03-14 00:10", ""), "line 3.* no time"),
        (changed("-1.5", "-1,5"), "line 3 has more cells"),
        (changed("-1.5", "1.5m?"), r"line 3: `1.5m\?` in the column `level` is not a number"),
        ("time\tlevel\n2024-03-13\t1,234\n", "`1,234`.* separator of thousands"),
        (changed("level", "level (furlongs)"), "no unit of length"),
        (changed("55.5", "155.5"), "line 4.* beyond 90"),
        (changed("Drogden", "Helsingør"), "`Helsingør` has two positions"),
        (changed("2024-03-14 00:10", "2024-03-13 23:00"), "two different readings"),
        (changed("time", "Zeit"), "`Zeit`.* name one `time`"),
        (changed("lon", "level"), "could both be `eta`"),
        ("time,level\n", "no readings"),
        ("1933,4,12,1\n#N/A,4,13,2\n1933,4,14,3\n", "line 2.* not a date"),
        ("", "is empty"),
        (bytes(range(256)), "gauges.csv: it is not text"),
    ],
    ids=lambda value: value if "\n" not in str(value) and len(value) < 70 else "",
)
def test_what_is_unclear_is_named(read, content, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(content)


def test_options_settle_what_is_unclear(read):
    text = "Zeit\tPegel\n01/03/2024 12:00\t1,234\n02/03/2024 12:00\t-1\n"
    options = {"columns": {"Zeit": "time", "Pegel": "eta"}, "missing": -1, "zone": "-03:30"}
    one = read(text, day_first=True, decimal=",", **options)
    other = read(text, day_first=False, decimal=".", units="mm", datum=1000, **options)
    assert one.to_numpy().tolist() == [["gauges", pd.Timestamp("2024-03-01 15:30Z"), 1.234]]
    assert other.to_numpy().tolist() == [["gauges", pd.Timestamp("2024-01-03 15:30Z"), 0.234]]


def test_the_hour_that_comes_twice(read):
    rows = [f"2024-10-27 {clock},{i}\n" for i, clock in enumerate(["01:30", "02:30", "02:30"])]
    times = read("time,level\n" + "".join(rows), zone="Europe/Oslo")["time"]
    assert list(times) == list(pd.date_range("2024-10-26 23:30Z", periods=3, freq="h"))
    with pytest.raises(eb.InputError, match=r"line 3.* clocks change"):
        read("time,level\n" + "".join(rows[:2]), zone="Europe/Oslo")


def test_an_export_with_flags_in_feet(read):
    text = "Date Time, Water Level, Sigma, O, Quality \n"
    text += "2018-10-09 00:00,2.5,0.03,1,p\n2018-10-09 00:06,,,0,p\n2018-10-09 00:12,10,,0,p\n"
    table = read(text, station="Bay", position=(30.2, -85.7), units="ft", zone="UTC")
    assert list(table) == ["station", "lat", "lon", "time", "eta"]
    assert table["eta"].tolist() == [0.762, 3.048]


def test_noos_has_its_place_and_zone_in_notes(read):
    notes = "#---\n# Location : quay\n# Position : (3.5,51.25)\n# Unit : waterlevel\n"
    table = read(
        notes + "# Timezone : GMT+1\n#---\n201801010100   2.5\n201801020110  -2.0\n", "a.noos"
    )
    assert table.iloc[0].tolist() == ["quay", 51.25, 3.5, pd.Timestamp("2018-01-01 00:00Z"), 2.5]


def test_dates_over_three_columns_with_no_headings(read):
    table = read("1933,4,12,2000\n1933,4,13,-32767\n1933,4,14,2100\n", units="mm", datum="mean")
    assert table["time"].dt.day.tolist() == [12, 14]
    assert table["mean_over"].tolist() == 2 * [pd.Timedelta(days=1)]
    pd.testing.assert_frame_equal(eb.read_gauges(table), table)
    np.testing.assert_allclose(table["eta"], [-0.05, 0.05])


def test_a_level_of_nines_among_its_like_is_a_reading(read):
    table = read("time (s),level (mm)\n0,-950\n60,-999\n120,-1020\n180,-9999\n")
    assert table["eta"].tolist() == pytest.approx([-0.95, -0.999, -1.02])


def test_a_column_for_each_station(read):
    stations = pd.DataFrame({"name": ["Pier A", "B"], "lat": [1.0, 2.0], "lon": [3.0, 4.0]})
    table = read("time (h),Pier A,B\n0.5,1,\n1,2,3\n", stations=stations)
    hour = pd.Timedelta(hours=1)
    assert table.to_numpy().tolist() == [
        ["Pier A", 1, 3, hour / 2, 1],
        ["Pier A", 1, 3, hour, 2],
        ["B", 2, 4, hour, 3],
    ]


def test_levels_that_cannot_be_metres_need_their_unit(read):
    millimetres = changed("0.125", "125", "-1.5", "-1500", ",2\n", ",2000\n")
    with pytest.raises(eb.InputError, match="levels of `Helsingør` go from -1500 to 125"):
        read(millimetres)
    assert read(millimetres, units="mm").to_numpy().tolist() == EXPECTED
    assert read(millimetres, units="m")["eta"].tolist() == [125, -1500, 2000]

    odd_gap = CLEAN + "Drogden,55.5,-12.75,2024-03-14 14:00,-777\n"
    with pytest.raises(eb.InputError, match="`missing`"):
        read(odd_gap)
    assert read(odd_gap, missing=-777).to_numpy().tolist() == EXPECTED

    mountain_lake = changed("0.125", "3812.1", "-1.5", "3811.5")
    assert read(mountain_lake)["eta"].tolist() == [3812.1, 3811.5, 2]
