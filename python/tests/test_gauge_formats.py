"""Invented readings in the layouts of the agencies."""

import re

import pandas as pd
import pytest

import ebbtide as eb

GESLA = """# FORMAT VERSION 5.0
# SITE NAME Pier
# LATITUDE      50.0
# LONGITUDE     -1.0
# DATUM INFORMATION Chart datum
# TIME ZONE HOURS 9.5
# NULL VALUE -5.5555
# COLUMN 1 Date yyyy/mm/dd
# COLUMN 3 Observed sea level (m)
# 4 - isolated spike or wrong value
2021/06/01 09:30:00     1.5240 1 1
2021/06/01 10:00:00     7.5000 4 0
2021/06/01 10:10:00     1.1000 1 0
2021/06/01 10:20:00    -5.5555 0 1
2021/06/01 10:30:00     3.0480 0 1
"""
MEDS = """Station_Name,Pier
Station_Number,1
Latitude_Decimal_Degrees,50.0
Longitude_Decimal_Degrees,1.0
Datum,CD
Time_zone,PST
SLEV=Observed Water Level
Obs_date,SLEV(metres)
2021/05/31 16:00,1.524,
2021/05/31 17:00,3.048,
"""
BODC = """Port:              P001
Site:              Pier
Latitude:          50.00000
Longitude:         -1.00000
Start Date:        01JUN2021-00.00.00
End Date:          01JUN2021-01.00.00
Contributor:       An institute, by the sea
Datum information: The data refer to Admiralty Chart Datum (ACD)
Parameter code:    ASLVBG02 = Surface elevation (unspecified datum) of the water body
  Cycle    Date      Time    ASLVBG02   Residual
 Number yyyy mm dd hh mi ssf         f          f
     1) 2021/06/01 00:00:00     1.524      0.265
     2) 2021/06/01 00:15:00     5.016M     0.243M
     3) 2021/06/01 00:30:00   -99.000N   -99.000N
     4) 2021/06/01 00:45:00     2.418T     0.255T
     5) 2021/06/01 01:00:00     3.048      0.255M
"""
USGS = """# retrieved: 2021-07-01 12:55:21 EDT
#    TS   parameter     Description
#    1       00065     Gage height, feet
#    2       00060     Discharge, cubic feet per second
agency_cd|site_no|datetime|tz_cd|2_00060|2_00060_cd|1_00065|1_00065_cd
5s|15s|20d|6s|14n|10s|14n|10s
USGS|01000001|2021-05-31 20:00|EDT|10|A:e|5.00|A
USGS|01000001|2021-05-31 20:15|EDT|11|A|Eqp|P
USGS|01000001|2021-05-31 20:30|EDT|11|A|7.00|P:e
USGS|01000001|2021-05-31 20:00|EST|Ice|A|10.00|A:[91]
""".replace("|", "\t")
NOAA = """Date Time, Water Level, Sigma, O or I (for verified), F, R, L, Quality
2021-06-01 00:00,5.0,0.000,2,0,0,0,p
2021-06-01 00:06,6.0,0.030,0,0,1,0,p
2021-06-01 00:12,7.0,0.030,1,0,0,0,v
2021-06-01 00:18,,,1,1,1,1,p
2021-06-01 01:00,10.0,0.030,0,0,0,0,v
"""
NOAA_PAGE = """"Date","Time (GMT)","Predicted (ft)","Preliminary (ft)","Verified (ft)"
"2021/06/01","00:00","4.1","-","5.00"
"2021/06/01","01:00","4.2","10.00","-"
"2021/06/01","02:00","4.3","-","-"
"""
WATER_SURVEY = """ ID,Date,Water Level / Niveau d'eau (m),Grade,Symbol / Symbole,QA/QC,\
Discharge / Débit (cms),Grade,Symbol / Symbole,QA/QC
08XX001,2021-05-31T16:00:00-08:00,1.524,,,1,3.5,20,E,1
08XX001,2021-05-31T16:30:00-08:00,9.9,-2,,1,3.5,,,1
08XX001,2021-05-31T17:00:00-08:00,3.048,,,1,,,,1
"""
GRADED = WATER_SURVEY.replace("9.9,-2", "9.9,20").replace("3.048,", "3.048,50")


def reordered(table, order, separator=","):
    rows = [line.split(separator) for line in table.splitlines() if not line.startswith("#")]
    return "\n".join(separator.join(row[int(at)] for at in order) for row in rows)


PIER = {"station": "Pier", "lat": 50.0, "lon": -1.0}
TIMES = [pd.Timestamp("2021-06-01 00:00Z"), pd.Timestamp("2021-06-01 01:00Z")]
FORMATS = {
    "gesla": (GESLA, {}, PIER),
    "gesla, named": (GESLA, {"columns": ["date", "time", "eta", "a", "b"], "good": [4, 0]}, PIER),
    "meds": (MEDS, {"zone": "America/Vancouver"}, PIER),
    "meds, named": (MEDS, {"columns": {"Obs_date": "time", "SLEV": "eta"}}, PIER),
    "bodc": (BODC, {"zone": "Europe/London"}, PIER),
    "usgs": (USGS, {}, {"station": "01000001"}),
    "usgs, named": (USGS, {"columns": {"1_00065": "eta"}, "units": "ft"}, {"station": "01000001"}),
    "noaa": (NOAA, {"units": "ft", "zone": "UTC"}, {"station": "table"}),
    "noaa's page": (NOAA_PAGE, {}, {"station": "table"}),
    "usgs, under test": (USGS.replace("Eqp", "Tst"), {}, {"station": "01000001"}),
    "water survey, graded": (GRADED, {}, {"station": "08XX001"}),
    "usgs, reordered": (reordered(USGS, "12367450", "\t"), {}, {"station": "01000001"}),
    "water survey": (WATER_SURVEY, {}, {"station": "08XX001"}),
}


@pytest.fixture
def read(tmp_path):
    def read(content, **options):
        (tmp_path / "table").write_text(content, encoding="utf-8")
        return eb.read_gauges(tmp_path / "table", **options)

    return read


@pytest.mark.parametrize("name", FORMATS)
def test_a_named_format(read, name):
    content, options, station = FORMATS[name]
    expected = [
        station | {"time": time, "eta": eta}
        for time, eta in zip(TIMES, [1.524, 3.048], strict=True)
    ]
    assert read(content, **options).to_dict("records") == expected


@pytest.mark.parametrize(
    ("content", "options", "cause"),
    [
        (NOAA, {"zone": "UTC"}, "feet and metres alike"),
        (NOAA, {"units": "ft"}, "GMT and local times alike"),
        (USGS, {"units": "m"}, "but `units` is `m`"),
        (USGS.replace("P:e", "P:q"), {}, "nothing explains `P:q`"),
        (USGS.replace("2_00060", "2_62620"), {}, "could both be `eta`"),
        (GESLA + GESLA.replace("Pier", "Quay"), {}, "both `Pier` and `Quay`"),
        (BODC.replace("5.016M", "5.016Q"), {}, "`5.016Q`.* not a number"),
        (MEDS, {"position": (50, 1)}, "by its table"),
    ],
    ids=lambda value: value if isinstance(value, str) and "\n" not in value else "",
)
def test_what_a_named_format_leaves_open_is_refused(read, content, options, cause):
    with pytest.raises(eb.InputError, match=cause):
        read(content, **options)


def test_several_sites_and_daily_means_from_the_usgs(read):
    daily = "agency_cd|site_no|datetime|7_62620_00001|7_62620_00003|7_62620_00003_cd\n"
    daily += "5s|15s|20d|14n|14n|10s\nUSGS|02000002|2021-06-01|9|5|A\n"
    content = USGS + "# Data provided for site 02000002\n" + daily.replace("|", "\t")
    with pytest.raises(eb.InputError, match="`local` is unknown"):
        read(content)
    last = read(content, zone="-05:00").iloc[-1].tolist()
    assert last == ["02000002", pd.Timestamp("2021-06-01 05:00Z"), pd.Timedelta(days=1), 1.524]


def test_noaa_in_a_data_frame(read, tmp_path):
    expected = read(NOAA, units="ft", zone="UTC", station="Bay")
    table = eb.read_gauges(pd.read_csv(tmp_path / "table"), units="ft", zone="UTC", station="Bay")
    pd.testing.assert_frame_equal(table, expected)


def test_the_water_survey_in_a_data_frame(read, tmp_path):
    expected = read(WATER_SURVEY)
    pd.testing.assert_frame_equal(eb.read_gauges(pd.read_csv(tmp_path / "table")), expected)


MARKED = WATER_SURVEY.replace("9.9", "2.37")
EDITED = {
    "id last": reordered(MARKED, "1234567890"),
    "grade first": reordered(MARKED, "0132456789"),
    "grade last": reordered(MARKED, "0124567893"),
    "flow between": reordered(MARKED, "0126345789"),
    "two grades": reordered(MARKED, "0127345689"),
    "no flow": reordered(MARKED, "012345789"),
    "no empty columns": reordered(MARKED, "012359"),
    "the level's grade behind the flow": reordered(MARKED, "01263"),
    "the flow's flags behind the level": reordered(MARKED, "012789"),
    "only a symbol": reordered(MARKED, "0128"),
    "flow renamed": MARKED.replace("Discharge / Débit (cms)", "Water temperature (C)"),
    "level renamed": MARKED.replace("Water Level / Niveau d'eau", "Level"),
    "all renamed": reordered(MARKED, "012763")
    .replace("Water Level / Niveau d'eau", "Level")
    .replace("Discharge / Débit (cms)", "Flow"),
}


@pytest.mark.parametrize("name", EDITED)
def test_a_grade_that_may_be_either_quantitys_is_refused(read, name):
    table = EDITED[name]
    with pytest.raises(eb.InputError, match="may mark a bad reading"):
        read(table)
    assert [*read(table, good=[-2, 20, "E"]).eta] == [1.524, 2.37, 3.048]
    assert len(read(re.sub(r",(-2|20|E)\b", ",", table))) == 3


def test_the_user_may_say_whose_a_grade_is(read):
    names = ["id", "time", "eta", "ignore", "ignore", "eta_qc"]
    assert [*read(reordered(MARKED, "012763"), columns=names, good=[]).eta] == [1.524, 3.048]
    table = "time (s),level,salt,Grade\n0,1,30,good\n60,2,31,bad\n"
    with pytest.raises(eb.InputError, match="may mark a bad reading"):
        read(table)
    found = read(table, columns={"Grade": "salt_qc"})
    assert ([*found.eta], [*found.salt.dropna()]) == ([1, 2], [30])
