"""The coastal model's own behaviour. The end-to-end tests compare it with its oracle."""

import numpy as np
import pytest

import ebbtide as eb
from ebbtide.files import Dataset
from ebbtide.models import coastal
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.models.coastal_maps import draw

INPUTS = make_inputs(Case(nx=23, ny=14, nz=3, steps=12, gauges=9, observe_every=4))


def test_a_missing_observation_is_left_out(gradient):
    gaps = {name: INPUTS[name].copy() for name in ("observed_eta", "observed_salt")}
    for observed in gaps.values():
        observed[:, 0] = np.nan
    fewer = {name: INPUTS[name][..., 1:] for name in (*gaps, "gauge_y", "gauge_x")}
    masked, dropped = (gradient(coastal, INPUTS | change, ranks=4) for change in (gaps, fewer))
    assert masked.checksum == dropped.checksum != gradient(coastal, INPUTS, ranks=4).checksum


def test_a_closed_sea_keeps_its_volume(forward):
    closed = INPUTS | {"sponge": 0 * INPUTS["sponge"], "final_fields": True}
    outputs = forward(coastal, closed, ranks=5).outputs
    stirred = np.abs(outputs["eta"]).sum() * (102400 / 23) ** 2
    assert outputs["volume"].shape == (12,)
    assert np.abs(outputs["volume"]).max() < 1e-13 * stirred


def test_dx_and_dt_are_optional(forward):
    dx = 102400 / 23
    changes = [{}, {"dx": dx, "dt": 0.02 * dx}, {"dx": dx / 2}, {"dt": 10.0}]
    usual, stated, *others = (forward(coastal, INPUTS | change).misfit for change in changes)
    assert stated == usual
    assert len({usual, *others}) == 3


def test_fields_are_the_same_for_every_rank_count(forward):
    inputs, wet = INPUTS | {"final_fields": True}, INPUTS["mask"] > 0
    alone, *tiled = (forward(coastal, inputs, ranks=n, interpret=True) for n in (1, 7, 14 * 23))
    for result in tiled:
        assert result.misfit == alone.misfit
        for name in ("eta", "u", "v", "salt"):
            got, expected = (r.outputs[name].values[..., wet] for r in (result, alone))
            np.testing.assert_array_equal(got, expected)


def on_land():
    y, x = np.argwhere(INPUTS["mask"] == 0)[0]
    return {"gauge_y": np.full(9, y), "gauge_x": np.full(9, x)}


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        (on_land(), "gauge 0 .* is on land"),
        ({"gauge_x": np.r_[INPUTS["gauge_x"][:-1], -1]}, "gauge 8 .* is off the grid"),
        ({"gauge_x": np.r_[INPUTS["gauge_x"][:-1], np.nan]}, "gauge 8 .* is off the grid"),
        ({"mask": INPUTS["mask"] / 2}, "`mask` must be 1 in wet cells"),
        ({"nz": 0}, "`nz` must be positive"),
        ({"nz": 10**6}, "`nz` must be at most"),
        ({"nz": 2.5}, "`nz` must be a whole number"),
        ({"dt": np.nan}, "`dt` must be positive"),
        ({"dt": "ten"}, "`dt` must hold real numbers"),
        ({"steps": 8}, "`steps` is 8, but `tide` has values for 12"),
        ({"observe_every": 3}, r"`observed_eta` has shape \(3, 9\), but must have \(4, 9\)"),
        ({"depth": -INPUTS["depth"]}, "`depth` is not positive"),
        ({"tide": INPUTS["tide"] * np.inf}, "`tide` is NaN or infinite"),
    ],
)
def test_bad_input_is_named(forward, change, cause):
    with pytest.raises(eb.Error, match=cause):
        forward(coastal, INPUTS | change, ranks=2, interpret=True)


def test_the_maps_show_each_gradient(gradient, tmp_path):
    result = gradient(coastal, INPUTS, ranks=4)
    figure = draw(Dataset(INPUTS), Dataset(result.to_dataset()))
    figure.savefig(tmp_path / "maps.png")
    shown = [axes.images[0].get_array().filled(0) for axes in figure.axes[1:4]]
    np.testing.assert_array_equal(shown, list(result.gradient.values()))
