"""Right models, whose answers the counting of shared terms and of land must leave right."""

import numpy as np
import pytest
from divided import share

import ebbtide as eb


@pytest.mark.parametrize("ranks", [2, 6])
def test_one_sum_from_two_lines_counts_once(forward, ranks):
    def coupled(world, inputs):
        assert world.size > 1
        is_ocean = world.rank < world.size // 2
        mine = share(world.split(int(is_ocean)), 8)
        if is_ocean:
            eb.add_misfit(world.sum(inputs["sea"][mine] ** 2))
        else:
            eb.add_misfit(world.sum(inputs["air"][mine] ** 2))

    inputs = {"sea": np.ones(8), "air": np.full(8, 2.0)}
    assert forward(coupled, inputs, ranks=ranks, interpret=True).misfit == 8 + 32


def test_two_sums_from_one_line_both_count(forward):
    def total(comm, x):
        return comm.sum(x)

    def model(comm, inputs):
        assert comm.size == 4
        member = inputs["members"][comm.rank]
        before = total(comm, member)
        after = total(comm, eb.time_loop(lambda x, n: 2 * x, member, 2))
        if comm.rank == 0:
            eb.add_misfit(before)
        eb.add_misfit(after)

    assert forward(model, {"members": np.arange(1.0, 5)}, ranks=4, interpret=True).misfit == 50


def test_gathers_to_two_roots_from_one_line_both_count(forward):
    def model(comm, inputs):
        assert comm.size == 4
        for root in range(2):
            rows = comm.gather((root + 1) * inputs["members"][comm.rank], root=root)
            if rows is not None:
                eb.add_misfit(rows)

    assert forward(model, {"members": np.arange(1.0, 5)}, ranks=4, interpret=True).misfit == 30


def test_the_rows_of_a_traced_root_count(forward):
    def model(comm, inputs):
        def step(x, n):
            eb.add_misfit(comm.gatherv(x, [len(x)] * comm.size, root=n % comm.size))
            return x

        eb.time_loop(step, inputs["x"][share(comm)], 4)

    assert forward(model, {"x": np.ones(24)}, ranks=4, interpret=True).misfit == 4 * 24


@pytest.mark.parametrize("choose", [np.where, lambda *x: eb.when(x[0], lambda: x[1], lambda: x[2])])
def test_a_running_total_may_have_many_surveys(forward, choose):
    def model(comm, inputs):
        own = inputs["x"][share(comm)]

        def step(score, n):
            for day in range(40):
                score = choose(n == day, score + np.sum(day * own), score)
            return score

        eb.add_misfit(eb.time_loop(step, 0.0, 50))

    assert forward(model, {"x": np.ones(24)}, ranks=4, interpret=True).misfit == 24 * sum(range(40))


def test_a_shared_value_may_be_used_in_two_ways(gradient):
    def model(comm, inputs):
        prior, own = inputs["prior"][...], inputs["x"][share(comm)]
        eb.add_misfit((own.sum() + prior) * inputs["weight"] + prior / comm.size)

    inputs = {"x": np.ones(24), "prior": 4.0, "weight": 2.0}
    result = gradient(model, inputs, wrt="prior", ranks=4, interpret=True)
    assert (result.misfit, result.gradient["prior"]) == (60, 3)


SLOPES = {
    "at": lambda grid, p: grid.at(p, x=1) - grid.at(p, x=-1),
    "shift": lambda grid, p: grid.interior(eb.shift(p, 0, 1) - eb.shift(p, 0, -1)),
    "slices": lambda grid, p: p[1:-1, 2:] - p[1:-1, :-2],
}


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("level", [0.0, 1.0])
@pytest.mark.parametrize("slope", SLOPES)
def test_water_beside_land_keeps_its_derivative(gradient, slope, level, ranks):
    wet = np.ones((16, 16), bool)
    wet[4:10, 4:10] = False

    def model(comm, inputs):
        grid = eb.Grid(comm, wet.shape, wet=wet)
        mine = wet[grid.tile]
        padded = grid.exchange(np.where(mine, grid.read(inputs["level"]), 0.0))
        eb.add_misfit(np.where(mine, SLOPES[slope](grid, padded), 0.0))

    inputs, around = {"level": np.full(wet.shape, level)}, np.pad(1.0 * wet, 1)
    found = gradient(model, inputs, wrt="level", ranks=ranks, interpret=True).gradient["level"]
    np.testing.assert_array_equal(found, wet * (around[1:-1, :-2] - around[1:-1, 2:]))


EXTREMES = {
    "of_two": lambda comm, x: comm.allreduce(np.maximum(x.max(), (x / 2).max()), eb.MAX),
    "stacked": lambda comm, x: comm.allreduce(np.stack([(3 - x).max(), x.max()]), eb.MAX)[1],
    "max": lambda comm, x: comm.allreduce(x.max(), eb.MAX),
    "started": lambda comm, x: comm.iallreduce(x.max(), eb.MAX).wait(),
    "started_min": lambda comm, x: (
        -comm.iallreduce(np.stack([x.min(), (-x).min()]), eb.MIN).wait()[1]
    ),
    "min": lambda comm, x: -comm.allreduce((-x).min(), eb.MIN),
    "of_a_function": lambda comm, x: 4 / comm.allreduce(4 / x.max(), eb.MIN),
}


@pytest.mark.parametrize("ranks", [1, 2, 5])
@pytest.mark.parametrize("extreme", EXTREMES)
def test_tied_elements_share_equally_on_any_ranks(gradient, extreme, ranks):
    def model(comm, inputs):
        x = eb.Grid(comm, (6, 6)).read(inputs["x"])
        eb.add_misfit(EXTREMES[extreme](comm, x))

    is_tied = np.random.default_rng(0).random((6, 6)) < 0.3
    result = gradient(model, {"x": 1.0 + is_tied}, wrt="x", ranks=ranks, interpret=True)
    np.testing.assert_allclose(result.gradient["x"], is_tied / is_tied.sum(), rtol=1e-14)


def test_tied_elements_share_equally_without_blocking(gradient):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        start = comm.iallreduce(-np.inf, eb.MAX)

        def step(request, n):
            request.wait()
            return comm.iallreduce(x.max(), eb.MAX)

        eb.add_misfit(eb.time_loop(step, start, 2).wait())

    result = gradient(model, {"x": np.ones(24)}, wrt="x", ranks=5, interpret=True)
    np.testing.assert_allclose(result.gradient["x"], 1 / 24)


@pytest.mark.parametrize("ranks", [2, 5])
def test_tied_elements_share_equally_in_a_scan(gradient, ranks):
    def model(comm, inputs):
        most = comm.scan(inputs["x"][share(comm)].max(), eb.MAX)
        if comm.rank == comm.size - 1:
            eb.add_misfit(most)

    is_tied = np.arange(24) % 7 < 2
    result = gradient(model, {"x": 1.0 + is_tied}, wrt="x", ranks=ranks, interpret=True)
    np.testing.assert_allclose(result.gradient["x"], is_tied / is_tied.sum(), rtol=1e-14)


def test_a_rank_may_have_no_gauges_to_weigh(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (16, 16))
        samples = grid.gauges([1, 2], [1, 2]).sample(grid.read(inputs["salt"]))
        eb.add_misfit((samples * np.array([1.0, 2.0, 4.0])[:, None]).sum(axis=0) ** 2)

    assert forward(model, {"salt": np.ones((3, 16, 16))}, ranks=4, interpret=True).misfit == 98


def test_each_loop_keeps_the_rows_that_its_rank_records(forward):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        for writer in 0, comm.size - 1:

            def step(x, n, writer=writer):
                if comm.rank == writer:
                    eb.record("probe", x[0])
                return x + 1

            x = eb.time_loop(step, x, 3)
        eb.add_misfit(x)

    result = forward(model, {"x": np.zeros(24)}, ranks=4, interpret=True)
    assert result.outputs["probe"].values.tolist() == [0, 1, 2, 3, 4, 5]
