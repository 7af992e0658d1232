"""An extreme over the ranks shares a tie alike on any of them, unless it has stages."""

import functools

import numpy as np
import pytest
from divided import assert_refused, share

import ebbtide as eb

RNG = np.random.default_rng(1)
LEVEL = {"f": 1.0 * (RNG.random((3, 12, 12)) < 0.2), "k": 1.0}
LEVEL["f"][:, :6, :6] = 0
UNTIED = LEVEL | {"f": 0.9 + RNG.random((3, 12, 12))}


def running(start, peak_of, loop=lambda step, start: eb.time_loop(step, start, 3)):
    return lambda f, k: loop(lambda peak, n: peak_of(peak, f[n], n), start)


def in_a_branch(peak, f, n):
    return eb.when(n != 1, lambda: np.maximum(peak, f.max()), lambda: peak)


PEAKS = {
    "of_rows": lambda f, k: f[0].max(axis=1).max(),
    "of_columns": lambda f, k: f[0].max(axis=0).max(),
    "of_three_stages": lambda f, k: f.max(axis=2).T.max(axis=0).max(),
    "of_two": lambda f, k: np.maximum(f[0].max(), f[1:].max()),
    "of_a_list": lambda f, k: functools.reduce(np.maximum, [x.max() for x in f], -1.0),
    "of_a_stack": lambda f, k: np.stack([x.max() for x in f]).max(),
    "of_minima": lambda f, k: -(-f[0]).min(axis=1).min(),
    "of_functions": lambda f, k: np.tanh(abs(f[0].max(axis=1))).max(),
    "of_a_quotient": lambda f, k: (lambda m: m / (1 + m))(f.max()),
    "where": lambda f, k: (lambda m: np.where(m > 0, m, 0))(f.max()),
    "where_at_its_floor": lambda f, k: (lambda m: np.where(m >= 1, m, 1))(f.max()),
    "at_its_floor": lambda f, k: np.maximum(f.max(), 1.0),
    "at_a_floor_with_a_slope": lambda f, k: np.maximum(f.max(), k),
    "below_a_floor_with_a_slope": lambda f, k: np.maximum(f.max(), 2 * k),
    "spread": lambda f, k: f.max() * np.arange(1.0, 4.0),
    "spread_over_floors": lambda f, k: np.maximum(f.max(), np.arange(3.0)),
    "spread_where": lambda f, k: np.where(np.arange(3) > 0, f.max(axis=1).max(), 0),
    "broadcast": lambda f, k: np.broadcast_to(f.max(axis=(1, 2)), (2, 3)),
    "picked": lambda f, k: f.max(axis=(1, 2))[1],
    "masked": lambda f, k: np.where(f[1] > 0, f[0], -np.inf).max(axis=1).max(),
    "running": running(-1.0, lambda peak, f, n: np.maximum(peak, f.max())),
    "running_from_the_peak": running(1.0, lambda peak, f, n: np.maximum(peak, f.max())),
    "running_in_a_branch": running(-np.inf, in_a_branch),
    "running_at_times": running(
        -1.0, lambda peak, f, n: np.where(n != 1, np.maximum(peak, f.max()), peak)
    ),
    "running_in_an_inner_loop": running(
        -1.0,
        lambda peak, f, n: np.maximum(peak, f.max()),
        lambda step, start: eb.for_loop(step, start, 3),
    ),
    "listed": lambda f, k: eb.time_loop(
        lambda peaks, n: peaks.at[n].set(f[n].max()), eb.zeros(3), 3
    ).max(),
    "in_each_cell": lambda f, k: eb.time_loop(
        lambda peak, n: np.maximum(peak, f[1:].max(axis=0) / (n + 1)), f[0], 3
    ).max(),
}
# The misfit's slope if all the tied elements rise together, or half of it at a floor.
SLOPES = {
    "of_functions": 1 - np.tanh(1) ** 2,
    "of_a_quotient": 0.25,
    "at_its_floor": 0.5,
    "at_a_floor_with_a_slope": 0.5,
    "below_a_floor_with_a_slope": 0,
    "spread": 6,
    "spread_over_floors": 1.5,
    "spread_where": 2,
    "broadcast": 6,
    "running_from_the_peak": 7 / 8,
}


def peaked(peak, reduce=lambda comm, x: comm.allreduce(x, eb.MAX)):
    def model(comm, inputs):
        f = eb.Grid(comm, (12, 12)).read(inputs["f"])
        eb.add_misfit(reduce(comm, PEAKS[peak](f, inputs["k"])) + 0 * inputs["k"])

    return model


def with_any_share(gradient, model, inputs, **options):
    """The slopes for a tie that the division decides, which fails the job unless it is allowed."""

    def tolerant(comm, inputs):
        eb.rank_tolerance(2)
        model(comm, inputs)

    assert_refused(gradient, model, inputs=inputs, saying="grid.max.*rank_tolerance", **options)
    return gradient(tolerant, inputs, interpret=True, **options).gradient[options["wrt"]].values


def assert_as_on_one_rank(gradient, model, counts=(2, 6), interpret=True, inputs=LEVEL):
    options = {"wrt": ["f", "k"], "interpret": interpret}
    one, *others = (gradient(model, inputs, ranks=n, **options) for n in (1, *counts))
    for other in others:
        assert other.rank_check.startswith(("proved", "compared with a run on 1 rank"))
        for name in options["wrt"]:
            np.testing.assert_allclose(other.gradient[name], one.gradient[name], rtol=1e-13)
    return one.gradient["f"].values


SINGLE = ["of_a_quotient", "where", "where_at_its_floor", "at_its_floor", "picked", "spread"]
SINGLE += [
    "at_a_floor_with_a_slope",
    "below_a_floor_with_a_slope",
    "spread_over_floors",
    "broadcast",
]


# Those that one rank shares in the same way. The last has stages only within each cell.
ALIKE = [*SINGLE, "in_each_cell"]


@pytest.mark.parametrize("peak", ALIKE)
def test_a_tie_is_shared_as_on_one_rank(gradient, peak):
    assert_as_on_one_rank(gradient, peaked(peak))


@pytest.mark.parametrize("peak", PEAKS)
def test_a_tie_gives_one_of_its_slopes(gradient, peak):
    if peak in ALIKE:
        slopes = (
            gradient(peaked(peak), LEVEL, wrt="f", ranks=4, interpret=True).gradient["f"].values
        )
    else:
        slopes = with_any_share(gradient, peaked(peak), LEVEL, wrt="f", ranks=4)
    assert slopes.min() == 0 and not slopes[LEVEL["f"] == 0].any()
    assert slopes.sum() == pytest.approx(SLOPES.get(peak, 1))
    assert_as_on_one_rank(gradient, peaked(peak), counts=[4], inputs=UNTIED)


def test_a_tie_in_a_maximum_of_maxima_is_not_shared_otherwise_than_on_one_rank(gradient):
    assert_refused(gradient, peaked("of_rows"), inputs=LEVEL, wrt="f")


@pytest.mark.parametrize("scan", ["iscan", "iexscan"])
def test_a_tie_is_shared_in_a_scan_that_does_not_block(gradient, scan):
    def reduce(comm, x):
        so_far = getattr(comm, scan)(x, eb.MAX).wait()
        return so_far if comm.rank == comm.size - 1 else 0.0

    def model(comm, inputs):
        own = inputs["x"][(0, 1, 4, 6)[comm.rank] : (1, 4, 6, 8)[comm.rank]]
        eb.add_misfit(reduce(comm, own.max()), own=True)

    found = gradient(model, {"x": np.ones(8)}, wrt="x", ranks=4, interpret=True).gradient["x"]
    np.testing.assert_allclose(found, 1 / 8 if scan == "iscan" else (np.arange(8) < 6) / 6)


def test_a_count_that_doubles_in_every_step_stays_finite(gradient):
    def model(comm, inputs):
        def step(peak, n):
            return np.maximum(peak, np.maximum(peak, f.max()))

        f = inputs["f"][0, :, share(comm, 12)]
        eb.add_misfit(comm.allreduce(eb.time_loop(step, 0.0, 1100), eb.MAX))

    slopes = with_any_share(gradient, model, LEVEL, wrt="f", ranks=2)
    assert slopes.sum() == pytest.approx(1)


def test_a_running_maximum_may_be_reduced_in_every_step_of_a_grid(gradient):
    def model(comm, inputs):
        def step(state, n):
            x, peak = state
            peak = np.maximum(peak, grid.interior(x).max())
            eb.add_misfit(comm.allreduce(peak, eb.MAX))
            x = grid.exchange(grid.interior(np.maximum(x, eb.shift(x, 0, 1))))
            return x, peak

        grid = eb.Grid(comm, (12, 12), exchange_every=2)
        start = grid.exchange(grid.read(inputs["f"]).max(axis=0) * inputs["k"])
        eb.time_loop(step, (start, 0.0), 4)

    assert_as_on_one_rank(gradient, model, counts=[4], inputs=UNTIED)


@pytest.mark.parametrize("peak", PEAKS)
def test_a_tie_excuses_no_mistake(gradient, peak):
    def model(comm, inputs):
        peaked(peak)(comm, inputs)
        own = inputs["f"][0, :, share(comm, 12)]
        eb.add_misfit(1e-3 * np.concatenate([eb.stop_gradient(own[:, :1]), own[:, 1:]], axis=1))

    assert_refused(gradient, model, inputs=LEVEL, wrt="f")


@pytest.mark.parametrize(
    "keep", [np.fmax, lambda a, b: np.where(b > a, b, a)], ids=["fmax", "where"]
)
def test_a_tie_in_a_peak_that_is_kept_by_a_choice_excuses_no_mistake(gradient, keep):
    def model(comm, inputs):
        f = rows_of(comm, inputs)
        peak = eb.time_loop(lambda peak, n: keep(peak, f[n].max()), -1.0, 3)
        eb.add_misfit(comm.allreduce(peak, eb.MAX))
        eb.add_misfit(1e-3 * np.concatenate([eb.stop_gradient(f[:, :1]), f[:, 1:]], axis=1))

    assert_refused(gradient, model, inputs=LEVEL, wrt="f")


def test_the_early_steps_of_a_running_maximum_have_a_part_in_its_tie(gradient):
    def model(comm, inputs):
        def step(peak, n):
            return np.maximum(peak, np.where(n < lasts[share(comm, 6)], x, 0.0).max())

        x, lasts = inputs["x"][share(comm, 6)], np.array([1, 1, 0, 300, 300, 300])
        eb.add_misfit(comm.allreduce(eb.time_loop(step, 0.0, 300), eb.MAX))
        eb.add_misfit(x**2)

    slopes = with_any_share(gradient, model, {"x": np.ones(6)}, wrt="x", ranks=2)
    assert slopes.sum() == pytest.approx(13)


def test_a_tie_between_the_steps_alone_needs_a_tolerance(gradient):
    def model(comm, inputs):
        f = inputs["f"][:, share(comm, 3)]
        peak = eb.time_loop(lambda peak, n: np.maximum(peak, f[n].max()), 0.0, 3)
        eb.add_misfit(comm.allreduce(peak, eb.MAX))

    slopes = with_any_share(gradient, model, {"f": np.eye(3)}, wrt="f", ranks=3)
    assert np.trace(slopes) == pytest.approx(1)


def test_a_tie_in_a_running_maximum_that_is_kept_by_a_choice_needs_a_tolerance(gradient):
    def model(comm, inputs):
        def step(peak, n):
            now = inputs["level"][:, share(comm, 12)][n].max()
            return np.where(now > peak, now, peak)

        eb.add_misfit(comm.allreduce(eb.time_loop(step, 0.0, 4), eb.MAX))

    crest = {"level": np.kron(np.eye(4), [1, 1, 0])}
    assert with_any_share(gradient, model, crest, wrt="level", ranks=3).sum() == pytest.approx(1)


def rows_of(comm, inputs):
    return inputs["f"][:, share(comm, 12)]


def inner_rows(comm, inputs):
    tops = rows_of(comm, inputs).max(axis=0)
    inner = tops[int(comm.rank == 0) : len(tops) - (comm.rank == comm.size - 1)]
    return comm.allreduce(inner.max(), eb.MAX)


def only_in_parallel(comm, inputs):
    peak = rows_of(comm, inputs).max(axis=0).max()
    return comm.allreduce(peak, eb.MAX) if comm.size > 1 else peak


def cut_to_a_share(comm, inputs):
    return comm.allreduce(inputs["f"][:].max(axis=0)[share(comm, 12)].max(), eb.MAX)


@pytest.mark.parametrize("peak", [inner_rows, only_in_parallel, cut_to_a_share])
def test_the_maxima_of_columns_share_a_tie_as_on_one_rank(gradient, peak):
    def model(comm, inputs):
        eb.add_misfit(peak(comm, inputs) * inputs["k"])

    assert_as_on_one_rank(gradient, model, counts=[4])


@pytest.mark.parametrize("is_checked_alone", [False, True])
def test_a_check_of_the_greatest_changes_no_other_derivative(gradient, is_checked_alone):
    def model(comm, inputs):
        f = eb.Grid(comm, (12, 12)).read(inputs["f"])
        high = np.maximum(f[:1].max(axis=0), (inputs["k"] * f[1:]).max(axis=0))
        eb.add_misfit(high)
        if is_checked_alone or comm.size > 1:
            eb.check(comm.allreduce(high.max(), eb.MAX) < 100, "it is too high")

    for ranks in 1, 4:
        found = gradient(
            model, {"f": np.ones((3, 12, 12)), "k": 1.0}, wrt="k", ranks=ranks, interpret=True
        )
        assert found.gradient["k"] == pytest.approx(72)


PAIRS = {
    "of_two": lambda two: (np.maximum(*two()), np.minimum(*two())),
    "stacked": lambda two: (np.stack(two()).max(), np.stack(two()).min()),
    "negated": lambda two: (lambda both: (both.max(), -(-both).max()))(np.stack(two())),
}


@pytest.mark.parametrize("pair", PAIRS)
def test_the_greater_and_the_lesser_of_two_maxima_add_up_to_their_sum(gradient, pair):
    def model(comm, inputs):
        both = PAIRS[pair](lambda: (inputs["f"][0].max(), (inputs["k"] * inputs["f"][1:]).max()))
        eb.add_misfit(sum(comm.allreduce(x, eb.MAX) for x in both))

    assert gradient(model, LEVEL, wrt="k", interpret=True).gradient["k"] == pytest.approx(1)


def test_workers_may_have_a_line_of_their_own_for_the_same_maximum(gradient):
    def model(comm, inputs):
        peak = rows_of(comm, inputs).max(axis=0).max()
        if comm.rank:
            peak = rows_of(comm, inputs).max(axis=0).max()
        eb.add_misfit(comm.allreduce(peak, eb.MAX) * inputs["k"])

    assert_as_on_one_rank(gradient, model, counts=[4])


RIVALS = {
    "an_array_that_all_ranks_hold": lambda comm, inputs: inputs["f"][0, -1].max(),
    "a_floor_on_one_rank": lambda comm, inputs: inputs["k"] if comm.rank == 0 else 0.0,
}


@pytest.mark.parametrize("rival", RIVALS)
def test_a_tie_that_no_counts_settle_needs_a_tolerance(gradient, rival):
    def model(comm, inputs):
        peak = np.maximum(rows_of(comm, inputs).max(), RIVALS[rival](comm, inputs))
        eb.add_misfit(comm.allreduce(peak, eb.MAX))

    slopes = with_any_share(gradient, model, LEVEL, wrt="f", ranks=4)
    assert slopes.min() == 0 and 0 < (slopes * LEVEL["f"]).sum() == pytest.approx(slopes.sum())


def test_a_tie_in_a_maximum_that_is_found_cell_by_cell_needs_a_tolerance(gradient):
    def model(comm, inputs):
        peak = functools.reduce(np.maximum, list(inputs["x"][share(comm, 6)]))
        eb.add_misfit(comm.allreduce(peak, eb.MAX))

    slopes = with_any_share(gradient, model, {"x": np.ones(6)}, wrt="x", ranks=2)
    assert slopes.sum() == pytest.approx(1)


BY_HAND = {
    "gathered": lambda comm, x: comm.allgather(x).max(),
    "in_teams": lambda comm, x: comm.allreduce(
        comm.split(comm.rank % 2).allreduce(x, eb.MAX), eb.MAX
    ),
}


@pytest.mark.parametrize("reduce", BY_HAND)
def test_a_tie_in_a_reduction_by_hand_gives_one_of_its_slopes(gradient, reduce):
    model = peaked("picked", BY_HAND[reduce])
    slopes = with_any_share(gradient, model, LEVEL, wrt="f", ranks=4)
    assert slopes.min() == 0 and (slopes * LEVEL["f"]).sum() == pytest.approx(1) == slopes.sum()
    assert_as_on_one_rank(gradient, model, counts=[4], inputs=UNTIED)
