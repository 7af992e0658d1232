"""Levels that count downwards, and readings from under the surface."""

import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import ebbtide as eb
from ebbtide.installation import find_command


@pytest.fixture
def table(tmp_path):
    def save(headings, *cells, note="", name="a.csv"):
        rows = (f"2024-01-01 0{hour}:00,{row}" for hour, row in enumerate(cells, 1))
        (tmp_path / name).write_text("\n".join([f"# {note}", f"time,{headings}", *rows]))
        return tmp_path / name

    return save


@pytest.mark.parametrize(
    ("headings", "more"),
    [
        *((f"level (cm {words})", "") for words in ("below ground", "bgl", "positive down")),
        ("level,unit", ",cm bgl"),
        ("level (cm),datum", ",below ground"),
    ],
)
def test_a_heading_or_a_column_may_count_downwards(table, headings, more):
    path = table(headings, f"120{more}", f"150{more}")
    with pytest.raises(eb.InputError, match="give `positive`"):
        eb.read_gauges(path)
    assert eb.read_gauges(path, positive="down")["eta"].tolist() == [-1.2, -1.5]


@pytest.mark.parametrize(
    "note",
    ["Level under surface", "Flurabstand", "Niveau sous le sol", "Stand onder maaiveld"],
)
def test_a_note_may_count_downwards_in_other_words(tmp_path, note):
    (path := tmp_path / "well.csv").write_text(f"# {note}\ntime (s),level\n1,2\n2,3\n")
    with pytest.raises(eb.InputError, match="give `positive`"):
        eb.read_gauges(path)
    assert eb.read_gauges(path, positive="down")["eta"].tolist() == [-2, -3]


@pytest.mark.parametrize(
    "note", ["Données sous licence ouverte", "Daten unter www.example.org", "Stage below Lock 7"]
)
def test_a_licence_or_an_address_counts_no_way(tmp_path, note):
    (path := tmp_path / "pier.csv").write_text(f"# {note}\ntime (s),level\n1,2\n2,3\n")
    assert eb.read_gauges(path)["eta"].tolist() == [2, 3]


def test_the_title_of_a_frame_may_count_downwards():
    frame = pd.DataFrame({"time (s)": [1, 2], "level": 1.0}).rename_axis(columns="m bgl")
    with pytest.raises(eb.InputError, match="give `positive`"):
        eb.read_gauges(frame)


@pytest.mark.parametrize(("datum", "levels"), [(150, [0.3, 0]), ("mean", [0.15, -0.15])])
def test_a_datum_counts_as_its_table_does_and_errors_stay_positive(table, datum, levels):
    path = table("level (cm),sigma", "120,2", "150,2")
    readings = eb.read_gauges(path, positive="down", datum=datum)
    assert readings["eta"].tolist() == pytest.approx(levels)
    assert readings["eta_sigma"].tolist() == [0.02, 0.02]


def test_one_table_does_not_turn_another_over(table):
    well, pier = table("level (m bgl)", 1, 2, name="well.csv"), table("level", 3, 4)
    with pytest.raises(eb.InputError, match="only some tables"):
        eb.read_gauges([well, pier], positive="down")
    apart = [eb.read_gauges(well, positive="down"), eb.read_gauges(pier)]
    assert eb.read_gauges(apart)["eta"].tolist() == [-1, -2, 3, 4]


@pytest.mark.parametrize(
    ("heading", "option", "cause"),
    [
        ("level", {"positive": "Down"}, "must be 'up' or 'down'"),
        ("level", {"depths": 5}, "must be 'ignore'"),
        ("dip", {"positive": "down"}, "name one `eta`"),
    ],
)
def test_an_option_that_would_do_nothing_is_refused(table, heading, option, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.read_gauges(table(heading, 1, 2), **option)


@pytest.mark.parametrize(
    ("heading", "cells"),
    [
        *((name, (1, 5)) for name in ("depth", "Sensor depth (m)", "z", "PRES (dbar)", "Tiefe")),
        ("depth", (10, 10)),
        ("sample", ("surface", "bottom")),
    ],
)
def test_a_column_of_depths_is_not_dropped(table, heading, cells):
    path = table(f"{heading},salinity", f"{cells[0]},9", f"{cells[1]},12")
    with pytest.raises(eb.InputError, match="give `depths`"):
        eb.read_gauges(path)
    for option in {"depths": "ignore"}, {"columns": {heading: "ignore"}}:
        assert eb.read_gauges(path, **option)["salt"].tolist() == [9, 12]


def test_nor_is_a_depth_in_a_note_a_heading_or_the_stations(table):
    stations = pd.DataFrame({"station": ["a"], "lat": 50.0, "lon": 4.0, "depth": 10.0})
    for heading, note, options in [
        ("salinity", "Sensor depth: 10 m", {}),
        ('"salinity (psu, near the bottom)"', "", {}),
        ("salinity", "", {"stations": stations}),
    ]:
        with pytest.raises(eb.InputError, match="give `depths`"):
            eb.read_gauges(table(heading, 9, 12, note=note), **options)


@pytest.mark.parametrize(
    ("headings", "first"),
    [("depth,level", 5), ("depth,salinity", 0), ("air pressure,salinity", 1013)],
)
def test_levels_the_surface_and_the_weather_need_no_option(table, headings, first):
    assert eb.read_gauges(table(headings, f"{first},9")).iloc[0, -1] == 9


def test_the_command_takes_both_options(table, tmp_path):
    sea = xr.Dataset({"mask": (("lat", "lon"), np.ones((2, 2)))}, {"lat": [50, 51], "lon": [4, 5]})
    sea.to_netcdf(tmp_path / "sea.nc")
    table("level (m bgl),depth,salinity", "1.5,2,9")
    line = "gauges sea.nc a.csv --out out.nc --start 2024-01-01 --position 50,4"
    line += " --positive down --depths ignore"
    subprocess.run([find_command(), *line.split()], cwd=tmp_path, check=True)
    assert xr.load_dataset(tmp_path / "out.nc")["observed_eta"].values.tolist() == [-1.5]


@pytest.mark.parametrize(
    "note",
    [
        "m unter Messpunkt, Lizenz: CC BY",
        "m unter GOK (www.example.org)",
        "m below Lock 7 wall top",
    ],
)
def test_a_licence_or_a_lock_hides_no_downward_level(tmp_path, note):
    (path := tmp_path / "pier.csv").write_text(f"# {note}\ntime (s),level\n1,2\n2,3\n")
    with pytest.raises(eb.InputError, match="positive"):
        eb.read_gauges(path)
