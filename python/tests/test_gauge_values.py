"""A number that stands for a gap is no reading, and a decimal mark is none of thousands."""

import numpy as np
import pandas as pd
import pytest

import ebbtide as eb


def tide(low, high, count=48, hours=1.0):
    return low + (high - low) * (1 + np.cos(np.arange(count) * hours * 2 * np.pi / 12.42)) / 2


def levels(values, unit, **options):
    frame = pd.DataFrame({"time (h)": np.arange(len(values)), f"level ({unit})": values})
    return eb.read_gauges(frame, **options)["eta"]


@pytest.mark.parametrize(
    ("unit", "low", "high", "mark"),
    [
        ("mm", 900, 5800, 9999),
        ("mm", 600, 2400, -999),
        ("cm", 330, 680, 999),
        ("m", -2.6, 2.6, -9.99),
        ("m", 5263, 5264, 9999),
        ("m", -1, 1, -6999),
        ("cm", -100, 100, 99999808),
    ],
)
def test_a_usual_mark_that_the_record_leaps_to_is_a_gap(unit, low, high, mark):
    values = tide(low, high)
    values[20:23] = mark
    assert len(levels(values, unit)) == 45


@pytest.mark.parametrize(
    ("unit", "low", "high", "mark"),
    [("mm", -2000, 2000, -999), ("mm", 2000, 2400, 0), ("m", -1, 1, -5), ("m", -1, 1, 777.7)],
)
def test_what_may_be_a_mark_needs_the_option(unit, low, high, mark):
    values = tide(low, high)
    values[22:25] = mark
    with pytest.raises(eb.InputError, match=r"row 22.* `missing`"):
        levels(values, unit)
    assert len(levels(values, unit, missing=mark)) == 45


@pytest.mark.parametrize(("unit", "amplitude"), [("cm", 99), ("cm", 150), ("mm", 999)])
@pytest.mark.parametrize("hours", [0.1, 1.0])
@pytest.mark.parametrize("noise", [0, 0.02])
def test_a_tide_that_passes_through_nines_keeps_them(unit, amplitude, hours, noise):
    scatter = np.random.default_rng(0).normal(0, noise * amplitude, 20_000)
    values = np.round(tide(-amplitude, amplitude, 20_000, hours) + scatter)
    assert np.isin(np.abs(values), [99, 999]).any()
    assert len(levels(values, unit)) == 20_000


def test_missing_in_single_precision():
    assert len(levels(np.float32([1, -7.7, 1.25]), "m", missing=-7.7)) == 2


@pytest.fixture
def read(tmp_path):
    def read(heading, cells, between, note="", **options):
        rows = [f"2024-01-01 0{hour}:00{between}{cell}\n" for hour, cell in enumerate(cells)]
        (tmp_path / "a.csv").write_text(f"{note}time{between}{heading}\n" + "".join(rows))
        return eb.read_gauges(tmp_path / "a.csv", **options)["eta"].tolist()

    return read


def test_a_position_does_not_decide_the_levels_mark(read):
    note = "# Latitude: 55.1\n# Longitude: 11.2\n"
    assert read("level (m)", ["1,234", "2,100"], ";", note) == [1.234, 2.1]
    assert read("level (m);lat;lon", ["1,234;55.1;11.2"], ";") == [1.234]


def test_thousands_in_a_small_unit(read):
    assert read("level (mm),temp", ['"1,234",9.5', "987,9.5"], ",") == [1.234, 0.987]
    assert read("level (mm)", ["1.234", "987"], "\t", decimal=",") == [1.234, 0.987]


@pytest.mark.parametrize(
    ("heading", "cells", "between"),
    [
        ("level (mm)", ["1.234", "2.100", "987"], "\t"),
        ("level (mm)", ["1.234", "2.100"], "\t"),
        ("level (mm)", ["1,234", "2,100"], ";"),
        ("level (m);temp", ["1,234;9.5"], ";"),
    ],
)
def test_a_mark_that_may_be_either_is_refused(read, heading, cells, between):
    with pytest.raises(eb.InputError, match="give `decimal`"):
        read(heading, cells, between)
