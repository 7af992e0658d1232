"""Right models that are written otherwise for one rank, or whose rounding the division decides."""

import numpy as np
import pytest
from divided import INPUTS, along_a_rod, assert_refused, share

import ebbtide as eb

COMPARED = "compared with a run on 1 rank"
# Its sum is only rounding.
TIDE = np.sin(2 * np.pi * np.arange(24) / 24)


def in_parallel(comm, total):
    return comm.allreduce(total) if comm.size > 1 else total


def by_the_root(comm, total):
    if comm.size > 1:
        total = comm.reduce(total, eb.SUM, root=0)
        total = comm.bcast(total if comm.rank == 0 else 0.0, root=0)
    return total


TOTALS = {
    "reduced": lambda comm, x, k: in_parallel(comm, (x**2).sum()),
    "with_other_terms": lambda comm, x, k: 0.5 * in_parallel(comm, x.sum()) + (x**2).sum() + k,
    "root": lambda comm, x, k: np.sqrt(in_parallel(comm, x.sum()) / 24 + k),
    "shared_out": lambda comm, x, k: in_parallel(comm, x.sum()) / comm.size,
    "shared_out_with_a_weight": lambda comm, x, k: in_parallel(comm, x.sum()) / (comm.size * k),
    "mean_of_means": lambda comm, x, k: in_parallel(comm, x.mean()) / comm.size,
    "square_of_that": lambda comm, x, k: (in_parallel(comm, x.mean()) / comm.size) ** 2,
    "always_a_mean_of_means": lambda comm, x, k: comm.allreduce(x.mean()) / comm.size,
    "for_each_cell": lambda comm, x, k: comm.bcast(2 * k, root=0) * np.ones(len(x)),
    "mean_for_each_cell": lambda comm, x, k: len(x) * (comm.allreduce(x.mean()) / comm.size) ** 2,
    "prior_shared_out": lambda comm, x, k: comm.allreduce(x.sum() + k / comm.size) / comm.size,
    "counted_ranks": lambda comm, x, k: comm.allreduce(x.sum()) / comm.allreduce(1.0),
    "over_a_setting": lambda comm, x, k: comm.allreduce(x.sum()) / (2 * comm.bcast(1.0, root=0)),
    "over_a_largest": lambda comm, x, k: comm.allreduce(x.sum()) / comm.allreduce(1.0, eb.MAX),
    "mean_by_a_count": lambda comm, x, k: comm.allreduce(x.mean()) / comm.allreduce(1.0),
    "over_two_counts": lambda comm, x, k: comm.sum(x) / (2 * comm.allreduce(1.0)),
    "over_a_weighted_count": lambda comm, x, k: comm.sum(x) / (comm.allreduce(1) * k**2),
    "over_a_count_and_a_weight": lambda comm, x, k: comm.sum(x) / comm.allreduce(1.0) / k**2,
    "over_counted_cells": lambda comm, x, k: comm.sum(x) / (comm.allreduce(1.0) * len(x)),
    "over_summed_cells": lambda comm, x, k: comm.sum(x) / in_parallel(comm, len(x)),
    "over_one_weight": lambda comm, x, k: comm.sum(x) / comm.allreduce(1.0 * (comm.rank == 0)),
    "over_a_broadcast_size": lambda comm, x, k: comm.sum(x) / comm.bcast(comm.size, root=0),
    "over_rounded_areas": lambda comm, x, k: comm.sum(x) / comm.allreduce(0.1 * len(x)),
    "over_traced_weights": lambda comm, x, k: comm.sum(x) / comm.allreduce(k),
    "by_a_traced_share": lambda comm, x, k: comm.sum(x) * (k**2 / comm.allreduce(k**2)),
    "twice_over_weights": lambda comm, x, k: sum(comm.sum(y) / comm.sum(k) for y in (x, x**2)),
    "over_halves": lambda comm, x, k: comm.sum(x) / comm.allreduce(0.5),
    "over_tenths": lambda comm, x, k: comm.sum(x) / comm.allreduce(0.1),
    "over_gathered_ones": lambda comm, x, k: comm.sum(x) / comm.allgather(1.0).sum(),
    "over_gathered_cells": lambda comm, x, k: comm.sum(x) / comm.allgather(len(x)).sum(),
    "over_a_mean_of_ones": lambda comm, x, k: comm.sum(x) / comm.allgather(1.0).mean(),
    "over_a_gathered_one": lambda comm, x, k: comm.sum(x) / comm.allgather(1.0)[0],
    "over_shared_weights": lambda comm, x, k: comm.sum(x) / comm.allreduce(k / comm.size),
    "over_a_greatest_weight": lambda comm, x, k: comm.sum(x) / comm.allreduce(k, eb.MAX),
    "weighted_mean_of_means": lambda comm, x, k: comm.allreduce(k * x.mean()) / comm.allreduce(k),
    "by_a_weighted_mean": lambda comm, x, k: comm.sum(x) * comm.sum(k**2) / comm.sum(k),
    "beside_a_tide": lambda comm, x, k: (comm.sum(x) - comm.sum(TIDE[share(comm)])) ** 2,
    "gathered": lambda comm, x, k: np.sqrt(comm.allgather((x**2).sum()).sum()),
    "whole_field": lambda comm, x, k: np.diff(comm.allgather(x).ravel()) ** 2,
    "reduced_and_broadcast": lambda comm, x, k: by_the_root(comm, (x**2).sum()) ** 2,
    "running": lambda comm, x, k: eb.time_loop(
        lambda total, n: total + in_parallel(comm, (n * x).sum()), 0.0, 3
    ),
}


@pytest.mark.parametrize("ranks", [2, 6])
@pytest.mark.parametrize("total", TOTALS)
def test_a_shared_total_counts_once_whether_or_not_it_is_compared(gradient, total, ranks):
    def model(comm, inputs):
        eb.add_misfit(TOTALS[total](comm, inputs["x"][share(comm)], inputs["k"][()]))

    options = {"wrt": "x", "interpret": True}
    one = gradient(model, INPUTS, ranks=1, **options)
    for compare in True, False:
        many = gradient(eb.trace(model, INPUTS, ranks=ranks, compare=compare), INPUTS, **options)
        assert many.rank_check.startswith("not compared") != (compare or total == "beside_a_tide")
        assert many.misfit == pytest.approx(one.misfit, rel=1e-13)
        np.testing.assert_allclose(many.gradient["x"], one.gradient["x"], rtol=1e-12)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_reference_a_total_that_may_be_a_share_is_refused(forward):
    def model(comm, inputs):
        x = inputs["x"][np.flatnonzero(np.asarray(inputs["owner"]) == comm.rank)]
        eb.add_misfit(x**2)
        eb.add_misfit(comm.bcast(2 * inputs["k"][()], root=0) * np.ones(len(x)))

    assert_refused(forward, model, inputs=INPUTS | {"owner": np.arange(24) % 4})


OWNER = np.random.default_rng(0).integers(0, 4, (12, 12))
PARTITIONS = {
    "list": lambda f, mine: (f[...] ** 2).ravel()[np.flatnonzero(mine)],
    "rows_and_columns": lambda f, mine: f[np.nonzero(mine)] ** 2,
    "choice": lambda f, mine: np.where(mine, f[...] ** 2, 0.0),
    "product": lambda f, mine: mine * f[...] ** 2,
}


@pytest.mark.parametrize("cut", PARTITIONS)
def test_a_whole_field_may_be_cut_by_a_partition_file(forward, cut):
    def model(comm, inputs):
        assert comm.size == 4
        eb.add_misfit(PARTITIONS[cut](inputs["f"], np.asarray(inputs["owner"]) == comm.rank))

    result = forward(model, INPUTS | {"owner": OWNER}, ranks=4, interpret=True)
    assert result.rank_check.startswith("not compared with fewer ranks")
    assert result.misfit == pytest.approx(np.sum(INPUTS["f"] ** 2), rel=1e-14)


def test_sums_that_cancel_exactly_fail_no_job(forward):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        first, second = comm.allreduce(x.sum()), comm.allreduce((2 * x).sum())
        eb.add_misfit(np.sqrt(2 * first - second) + np.sqrt(second - 2 * first))

    assert forward(model, {"x": np.full(24, 0.25)}, ranks=4, interpret=True).misfit == 0


def within(tolerance, model):
    def tolerant(comm, inputs):
        eb.rank_tolerance(tolerance)
        model(comm, inputs)

    return tolerant


def chaotic(steps, swaps_ends=False, unit=1.0):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        start = comm.allreduce(np.cumsum(x)[-1]) - 1 + 0.3
        eb.add_misfit(unit * eb.time_loop(lambda y, n: 4 * y * (1 - y), start, steps))
        eb.add_misfit(unit * 1e-4 * along_a_rod(comm, np.cos(1e16 * x), 0.1, swaps_ends) ** 2)

    return model


UNEVEN = {"x": np.array([1.0] + [2.0**-53, 2.0**-54, 2.0**-55] * 7 + [2.0**-53] * 2)}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize(("steps", "tolerance"), [(30, 1e-3), (200, 2)])
def test_rounding_that_grows_needs_a_tolerance(gradient, steps, tolerance, interpret):
    options = {"wrt": "x", "ranks": 4, "interpret": interpret}
    with pytest.raises(eb.RunError, match=r"tolerance is 1e-8.*comm.sum.*rank_tolerance"):
        gradient(chaotic(steps), UNEVEN, **options)
    result = gradient(within(tolerance, chaotic(steps)), UNEVEN, **options)
    assert float(result.rank_check.removeprefix(f"{COMPARED}, to ")) == tolerance
    alone = eb.trace(chaotic(steps), UNEVEN, ranks=4, compare=False)
    assert result.checksum == gradient(alone, UNEVEN, **options).checksum


@pytest.mark.parametrize(("stated", "passes"), [(1e-5, True), (1e-7, False)])
@pytest.mark.parametrize("is_in_misfit", [True, False])
def test_a_stated_tolerance_is_kept_to(gradient, is_in_misfit, stated, passes, tmp_path):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        off = eb.stop_gradient(x) if is_in_misfit else x - eb.stop_gradient(x)
        eb.add_misfit(x + 1e-6 * (comm.size > 1) * off)

    eb.trace(within(stated, model), INPUTS, ranks=4).save(saved := tmp_path / "saved.ebb")
    if passes:
        assert gradient(saved, INPUTS, wrt="x", interpret=True).rank_check.endswith("to 1e-5")
    else:
        with pytest.raises(eb.RunError, match=r"1.0e-6.*the tolerance is 1e-7"):
            gradient(saved, INPUTS, wrt="x", interpret=True)


@pytest.mark.parametrize("tolerance", [0, -1e-3, np.nan, np.inf])
def test_a_tolerance_is_a_positive_number(tolerance):
    with pytest.raises(eb.TraceError, match="finite and above 0"):
        eb.trace(within(tolerance, chaotic(1)), UNEVEN)


def test_rounding_that_grows_a_little_excuses_no_mistake(forward):
    assert_refused(forward, chaotic(15, swaps_ends=True), inputs=UNEVEN)


@pytest.mark.parametrize("steps", [30, 200])
@pytest.mark.parametrize("unit", [1e30, 1.0, 1e-8, 1e-30])
def test_a_mistake_is_found_beside_rounding_that_has_grown(forward, gradient, steps, unit):
    model = chaotic(steps, swaps_ends=True, unit=unit)
    assert_refused(forward, model, inputs=UNEVEN)
    assert_refused(gradient, model, inputs=UNEVEN, wrt="x")


def solving(tolerance, leak=1.0):
    def model(comm, inputs):
        grid, sides = eb.Grid(comm, (48, 48)), ({"x": 1}, {"x": -1}, {"y": 1}, {"y": -1})
        k, b = grid.exchange(np.exp(grid.read(inputs["k"]))), grid.read(inputs["b"])

        def apply(x):
            p = grid.exchange(x)
            flows = ((grid.at(k, **to) + grid.at(k)) * (x - grid.at(p, **to)) for to in sides)
            return 1e-3 * x + sum(flows)

        p = grid.exchange(eb.conjugate_gradient(comm, apply, b, tolerance=tolerance, most=5000))
        around = grid.at(p, x=1) + 0.7 * grid.at(p, x=-1) + 0.3 * grid.at(p, y=1)
        eb.add_misfit((around - grid.at(p).at[0].multiply(leak)) ** 2)

    return model


@pytest.mark.parametrize("tolerance", [1e-3, 1e-5])
def test_a_loose_solver_may_make_much_of_its_cotangents_rounding(gradient, tolerance):
    k, b = np.random.default_rng(1).standard_normal((2, 48, 48))
    inputs, options = {"k": 1.5 * k, "b": b}, {"wrt": "k", "interpret": True}
    one, four = (gradient(solving(tolerance), inputs, ranks=n, **options) for n in (1, 4))
    gap = np.linalg.norm(four.gradient["k"] - one.gradient["k"])
    assert gap < tolerance * np.linalg.norm(one.gradient["k"])
    assert four.rank_check.endswith("in the gradient")
    # The misfit is still held to the usual tolerance.
    for leak in 0.99, 1 - 1e-5:
        assert_refused(gradient, solving(tolerance, leak), inputs=inputs, wrt="k")


def test_terms_that_cancel_may_leave_only_their_rounding(forward):
    def model(comm, inputs):
        x = 1e6 * inputs["x"][share(comm)]
        eb.add_misfit((x - comm.allreduce(x.sum()) / 24).sum())

    result = forward(model, INPUTS, ranks=4, interpret=True)
    assert abs(result.misfit) < 1e-7 and result.rank_check.endswith("agree only to rounding")


OWN_SUMS = {
    "scattered": lambda x: eb.zeros(2).at[np.zeros(len(x), int)].add(x)[0],
    "chained": lambda x: sum(x[i] for i in range(len(x))),
    "in_a_loop": lambda x: eb.for_loop(lambda total, i: total + x[i], 0.0, len(x)),
}


@pytest.mark.parametrize("own_sum", OWN_SUMS)
def test_rounding_that_grows_from_any_sum_needs_a_tolerance(forward, own_sum):
    def model(comm, inputs):
        start = comm.allreduce(OWN_SUMS[own_sum](inputs["x"][share(comm)])) - 1 + 0.3
        eb.add_misfit(eb.time_loop(lambda y, n: 4 * y * (1 - y), start, 200))

    assert_refused(forward, model, inputs=UNEVEN, saying="rank_tolerance")
    assert 0 < forward(within(1, model), UNEVEN, ranks=4, interpret=True).misfit < 1
