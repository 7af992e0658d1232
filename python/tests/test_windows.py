"""Windows that follow one another count each point and each reading once."""

import numpy as np
import pandas
import pytest

import ebbtide as eb

SEA = {
    "mask": np.ones((4, 4)),
    "lat": np.arange(4.0),
    "lon": np.arange(4.0),
    "eta": np.ones((4, 4)),
}
DAY = pandas.Timestamp("2024-01-01")
KINDS = ["points", "gauges"]


def table(hours):
    times = DAY + pandas.to_timedelta(hours, "h")
    return pandas.DataFrame({"time": times, "lat": 1.0, "lon": 1.0, "eta": 0.0})


def window(first, **tables):
    inputs, start = SEA, DAY + pandas.Timedelta(hours=first)
    for kind, rows in tables.items():
        if kind == "gauges":
            inputs = eb.with_gauges(inputs, rows.assign(station="Pier"), start=start)
        else:
            inputs = eb.with_observations(inputs, kind, rows, start=start, drop_outside=True)
    return inputs


def counting(steps, dt=3600):
    """Its misfit is the number of observations."""

    def model(comm, inputs):
        grid, run = eb.Grid(comm, (4, 4)), {"dt": dt, "steps": steps}
        sets = [
            eb.Observations(grid, inputs, x, **run)
            for x in ("points", "swath")
            if f"{x}_time" in inputs
        ]
        gauges = [eb.Readings(grid, inputs, **run)] if "reading_time" in inputs else []

        def step(eta, n):
            for each in sets:
                each.when_due(
                    n,
                    lambda at: eb.add_misfit(
                        at.residuals("eta", at.interpolate(eta), sigma=1) ** 2
                    ),
                )
            for each in gauges:
                each.when_due(n, lambda error: eb.add_misfit(error("eta", eta) ** 2))
            return eta

        eb.time_loop(step, grid.read(inputs["eta"]), steps)

    return model


@pytest.fixture
def count(forward):
    return lambda inputs, *run: forward(counting(*run), inputs, interpret=True).misfit


@pytest.mark.parametrize("kind", KINDS)
def test_an_edge_belongs_to_the_window_that_it_ends(count, kind):
    hourly = {kind: table(np.arange(13))}
    counts = [count(window(first, **hourly), steps) for first, steps in [(0, 12), (0, 5), (5, 7)]]
    assert counts == [12, 5, 7]


def test_so_it_does_if_its_time_is_rounded(count):
    times = np.cumsum([0.1] * 12)
    points = {"lat": 1.0, "lon": 1.0, "eta": 0 * times}
    for first in 0, 0.3, 0.6, 0.9:
        inputs = eb.with_observations(SEA, "points", points | {"time": times - first})
        assert count(inputs, 3, 0.1) == 3


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("kind", KINDS)
def test_a_window_between_two_observations_has_none(gradient, kind, ranks):
    result = gradient(counting(6), window(6, **{kind: table([2, 14])}), wrt="eta", ranks=ranks)
    assert (result.misfit, abs(result.gradient["eta"]).max()) == (0, 0)
    assert ranks == 1 or result.rank_check == "proved to be that of one rank"


@pytest.mark.parametrize("hours", [[2, 6], [13, 14]])
@pytest.mark.parametrize("kind", KINDS)
def test_observations_all_on_one_side_need_others_to_vouch_for_the_start(count, kind, hours):
    with pytest.raises(eb.InputError, match="check `start`"):
        count(window(6, **{kind: table(hours)}), 6)
    with pytest.raises(eb.InputError, match="check `start`"):
        count(window(6, swath=table(hours), **{kind: table(hours)}), 6)
    assert count(window(6, swath=table([7, 8]), **{kind: table(hours)}), 6) == 2


def test_means_that_are_longer_than_the_run_are_refused(count):
    rows = table([0, 24, 48]).assign(station="Pier")
    with pytest.raises(eb.InputError, match="none is whole"):
        count(eb.with_gauges(SEA, rows, start="2024-01-02", mean_over="24h"), 6)


@pytest.mark.parametrize(
    "rows",
    [
        table([1])[:0],
        table([1])[:0].to_xarray(),
        pandas.DataFrame(columns=["time", "lat", "lon", "eta", "eta_qc"]),
        table([1, 2]).assign(eta=np.nan),
        table([1, 2]).assign(flag="bad"),
        table([1, 2]).assign(lat=40.0),
    ],
    ids=["no rows", "no records", "only headings", "only gaps", "all bad", "all outside"],
)
def test_a_set_may_be_empty(count, rows):
    assert count(window(0, points=rows, swath=table([1])), 6) == 1


def test_an_empty_set_keeps_its_depths():
    rows = table([1]).to_xarray().assign(z=("index", [5.0], {"axis": "Z"})).isel(index=slice(0))
    assert "points_depth" in window(0, points=rows)


def roomy(hours, first=0, **room):
    start, room = DAY + pandas.Timedelta(hours=first), {"most": 40, "most_in_a_step": 9} | room
    rows = table(hours).assign(lat=np.linspace(0.2, 2.7, len(hours)), eta=np.sin(hours))
    return eb.with_observations(SEA, "points", rows, start=start, **room)


@pytest.mark.parametrize(("ranks", "plain_ranks"), [(4, False), (2, True)])
def test_one_trace_serves_every_window_that_has_room(gradient, ranks, plain_ranks):
    how = {"ranks": ranks, "plain_ranks": plain_ranks}
    traced = eb.trace(counting(6), roomy([1]), **how)
    assert traced.rank_check == "proved to be that of one rank"
    assert plain_ranks or traced.blocks == "yes"
    for hours in [], [5, 13], np.arange(14), 6.01 + np.arange(40) / 8.5, [7, 7, 11.5]:
        found = gradient(traced, roomy(hours, 6), wrt="eta", interpret=True)
        shaped = roomy(hours, 6, most=None, most_in_a_step=None)
        wanted = gradient(counting(6), shaped, wrt="eta", interpret=True, **how)
        assert found.misfit == pytest.approx(wanted.misfit, rel=1e-14)
        np.testing.assert_allclose(found.gradient["eta"], wanted.gradient["eta"], atol=1e-13)


def test_a_window_that_has_no_room_or_a_wrong_start_is_refused(count):
    with pytest.raises(eb.InputError, match="41 points, but `most` is 40"):
        roomy(np.arange(41))
    for hours, cause in ([7] * 10, "over 9 points"), ([2, 6], "`start`"), ([13, 14], "`start`"):
        with pytest.raises(eb.RunError, match=cause):
            count(roomy(hours, 6), 6)
    start = DAY + pandas.Timedelta(hours=6)
    assert count(eb.with_observations(roomy([2], 6), "swath", table([7]), start=start), 6) == 1


@pytest.mark.parametrize("kind", KINDS)
def test_a_run_has_one_start(forward, tmp_path, kind):
    rows = table([1, 2, 7])
    later = eb.with_observations(
        window(0, **{kind: rows}), "floats", rows, start=DAY + pandas.Timedelta(hours=6)
    )

    def model(comm, inputs):
        grid, run = eb.Grid(comm, (4, 4)), {"dt": 3600, "steps": 6}
        eb.Observations(grid, inputs, "floats", **run)
        eb.Readings(grid, inputs, **run) if kind == "gauges" else eb.Observations(
            grid, inputs, kind, **run
        )

    np.savez(tmp_path / "later.npz", **later)
    for inputs in later, tmp_path / "later.npz":
        with pytest.raises(eb.InputError, match=r"one `start`, .*T06:00:00 UTC for `floats`"):
            eb.trace(model, inputs)


@pytest.mark.parametrize("kind", KINDS)
def test_inputs_that_a_model_does_not_read_may_come_and_go(forward, kind):
    inputs = window(0, **{kind: table([1, 2])})
    if kind == "points":
        inputs = eb.with_observations(SEA, kind, table([1, 2]), start=DAY, most=4)
    traced = eb.trace(lambda comm, given: counting(6)(comm, given), inputs)
    assert forward(traced, inputs | {"crs": 0}, interpret=True).misfit == 2


def test_one_trace_serves_a_gauge_with_gaps(forward):
    whole = table([1, 2, 3])
    traced = eb.trace(counting(6), window(0, gauges=whole))
    for levels, count in ([0, np.nan, 0], 2), ([np.nan] * 3, 0):
        inputs = window(0, gauges=whole.assign(eta=levels))
        assert forward(traced, inputs, interpret=True).misfit == count


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_table_of_gauges_may_be_empty(gradient, ranks):
    inputs = window(0, gauges=table([1])[:0], points=table([1]))
    assert gradient(counting(6), inputs, wrt="eta", ranks=ranks, interpret=True).misfit == 1


def test_but_good_must_keep_some_of_its_values():
    rows = table([1, 2]).assign(station="Pier", flag="A1")
    with pytest.raises(eb.InputError, match="only gaps and values that are flagged as bad"):
        eb.with_gauges(SEA, rows, start=DAY, good=["A"])
    assert eb.with_gauges(SEA, rows.assign(eta=np.nan), start=DAY, good=["A"])["reading_time"].size
