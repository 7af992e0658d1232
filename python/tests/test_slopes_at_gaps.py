"""A point that lies on a known value, with a gap beside it."""

import numpy as np
import pytest

import ebbtide as eb

HOURS = np.arange(6.0)
SERIES = np.where(HOURS == 4, np.nan, 288 + 0.5 * HOURS)
READERS = {
    "in time": lambda series, t: eb.interpolate_in_time(eb.asarray(HOURS), t, lambda n: series[n]),
    "along x": lambda series, t: eb.bilinear(np.stack([series] * 2), 0.5, t),
    "along y": lambda series, t: eb.bilinear(np.stack([series] * 2, axis=1), t, 0.5),
    "interp": lambda series, t: np.interp(t, HOURS, series),
}


@pytest.mark.parametrize(("time", "slope"), [(2.0, 0.5), (3.0, 0.0), (5.0, 0.0)])
@pytest.mark.parametrize("reader", READERS)
def test_its_position_gets_no_slope_from_the_gap(gradient, reader, time, slope):
    def model(comm, inputs):
        eb.add_misfit(READERS[reader](inputs["series"][...], inputs["t"][...]))

    result = gradient(model, {"series": SERIES, "t": time}, wrt=["series", "t"], interpret=True)
    assert result.misfit == SERIES[int(time)] and result.gradient["t"] == slope
    assert result.gradient["series"].values.tolist() == (time == HOURS).tolist()


@pytest.mark.parametrize(
    ("row", "y", "slope"), [(0, 0.25, 0), (1, 0.25, 0), (1, 0.0, 2), (0, 1.0, 2)]
)
def test_a_gap_in_one_row_leaves_no_part_of_a_slope(gradient, row, y, slope):
    def model(comm, inputs):
        eb.add_misfit(eb.bilinear(inputs["field"][...], y, inputs["x"][...]))

    field = 10 + 2.0 * np.arange(4) * np.ones((2, 1))
    field[row, 3] = np.nan
    result = gradient(model, {"field": field, "x": 2.0}, wrt="x", interpret=True)
    assert result.gradient["x"] == slope


def test_a_level_field_has_no_slope_towards_land_and_a_gap(gradient):
    def model(comm, inputs):
        wet = np.array([[1, 1, 0], [1, 1, 1]])
        eb.add_misfit(eb.bilinear(inputs["field"][...], 0.5, inputs["x"][...], wet=wet))

    field = np.array([[288, 288, 0], [288, 288, np.nan]])
    result = gradient(model, {"field": field, "x": 1.0}, wrt="x", interpret=True)
    assert result.misfit == 288 and result.gradient["x"] == 0
