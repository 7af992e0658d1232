"""Whole models, divided among ranks rightly and wrongly. `test_rank_counts.py` has single terms."""

import numpy as np
import pytest

import ebbtide as eb

RNG = np.random.default_rng(0)
WET = np.ones((12, 12))
WET[3:, :7] = 0
WEIGHTS = RNG.random((12, 12))
SHAPES = {
    "x": 24,
    "p": 3,
    "f": (12, 12),
    "g": (12, 12),
    "f3": (3, 12, 12),
    "tide": (5, 12),
    "e": (4, 5),
    "e8": (8, 5),
}
INPUTS = {name: RNG.random(shape) for name, shape in SHAPES.items()} | {
    "k": 0.13,
    "wet": WET,
    "z": WET * WEIGHTS,
}
RIGHT, WRONG, ON_SEVERAL, ZERO_ON_LAND = [], [], [], []


def share(comm, n=24):
    return slice(n * comm.rank // comm.size, n * (comm.rank + 1) // comm.size)


def laplacian(p):
    return eb.shift(p, 0, 1) + eb.shift(p, 0, -1) + eb.shift(p, 1, 0) + eb.shift(p, -1, 0) - 4 * p


def on_grid(comm, inputs, **k):
    grid = eb.Grid(comm, (12, 12), **k)
    return (grid, grid.read(inputs["f"]))


def score_after(grid, step, s):
    eb.add_misfit(grid.interior(eb.time_loop(lambda s, n: step(s), s, 5)) ** 2)


def diffused(grid, f):
    return f + 0.1 * grid.interior(laplacian(grid.exchange(f)))


def halo(comm, x, per=True):
    left, r = ((comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size)
    comm.send(x[:1], left, 1)
    comm.send(x[-1:], r, 2)
    return np.concatenate([comm.recv(x[:1].shape, left, 2), x, comm.recv(x[:1].shape, r, 1)])


def gathered(comm, v):
    if comm.rank:
        comm.send(v, 0)
        return None
    return [v] + [comm.recv(v.shape, r) for r in range(1, comm.size)]


@RIGHT.append
def a_padded_interior(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid,
        lambda p: grid.exchange(p.at[1:-1, 1:-1].set(p[2:, 1:-1] + p[1:-1, 2:])),
        grid.exchange(f),
    )


@RIGHT.append
def a_wide_halo(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)
    score_after(grid, lambda f: grid.interior(laplacian(laplacian(grid.exchange(f)))), f)


@RIGHT.append
def sub_steps_within_the_halo(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)
    score_after(
        grid,
        lambda f: grid.interior(
            eb.for_loop(lambda p, t: p + 0.1 * laplacian(p), grid.exchange(f), 2)
        ),
        f,
    )


@RIGHT.append
def one_exchange_for_two_fields(comm, inputs):
    grid, f = on_grid(comm, inputs)

    def step(s, n):
        h, u = s
        u = grid.exchange(u - 0.1 * (eb.shift(h, 0, 1) - h))
        return (h - 0.1 * (u - eb.shift(u, 0, -1)), u)

    eb.add_misfit(grid.interior(eb.time_loop(step, grid.exchange(f, f), 5)[0]) ** 2)


@RIGHT.append
def open_boundaries_and_a_source(comm, inputs):
    grid, f = on_grid(comm, inputs)

    def step(f, n):
        f = f + 0.1 * grid.interior(laplacian(grid.exchange(f)))
        if grid.tile[1].start == 0:
            f = f.at[:, 0].set(inputs["tide"][n][grid.tile[0]])
        if grid.tile[1].stop == 12:
            f = f.at[:, -1].set(f[:, -2])
        if grid.tile[0].start == 0:
            f = f.at[0].set(0)
        if grid.owner(7, 7) == comm.rank:
            f = f.at[7 - grid.tile[0].start, 7 - grid.tile[1].start].add(inputs["k"])
        return f

    eb.add_misfit((eb.time_loop(step, f, 5) - grid.read(inputs["g"])) ** 2)


@RIGHT.append
def walls_in_the_halo(comm, inputs):
    grid, f = on_grid(comm, inputs)

    def step(f, n):
        p = grid.exchange(f)
        if grid.tile[1].start == 0:
            p = p.at[:, 0].set(p[:, 1])
        if grid.tile[0].stop == 12:
            p = p.at[-1].set(p[-2])
        return f + 0.1 * grid.interior(laplacian(p))

    eb.add_misfit(eb.time_loop(step, f, 5) ** 2)


@RIGHT.append
def an_inlet(comm, inputs):
    grid, f = on_grid(comm, inputs)
    y, x = grid.tile
    a, b = (max(2, x.start) - x.start, min(9, x.stop) - x.start)
    score_after(
        grid,
        lambda f: (
            diffused(grid, f).at[0, a:b].set(inputs["k"])
            if y.start == 0 and a < b
            else diffused(grid, f)
        ),
        f,
    )


@RIGHT.append
def boundaries_outside_a_loop(comm, inputs):
    grid, f = on_grid(comm, inputs)
    f = diffused(grid, f)
    if grid.tile[1].start == 0:
        f = f.at[:, 0].set(inputs["tide"][0][grid.tile[0]])
    if grid.tile[0].stop == 12:
        f = f.at[-1].set(f[-2])
    if grid.tile[0].start == 0:
        f = f.at[0].set(0)
    eb.add_misfit((f - grid.read(inputs["g"])) ** 2)


@RIGHT.append
def an_exchange_in_every_other_step(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)

    def step(p, n):
        p = eb.when(n % 2 == 0, lambda: grid.exchange(p), lambda: p)
        return p + 0.1 * laplacian(p)

    eb.add_misfit(grid.interior(eb.time_loop(step, grid.exchange(f), 5)) ** 2)


@RIGHT.append
def no_exchange_on_one_rank(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid,
        lambda f: (
            f + 0.1 * grid.interior(laplacian(grid.exchange(f) if comm.size > 1 else np.pad(f, 1)))
        ),
        f,
    )


@RIGHT.append
def stencils_along_layers(comm, inputs):
    grid, _f = on_grid(comm, inputs)
    score_after(
        grid,
        lambda s: (
            s
            + 0.1
            * (
                np.roll(s, 1, 0)
                + grid.interior(laplacian(grid.exchange(s)))
                + s.mean(0)
                + np.cumsum(s, 0)
            )
        ),
        grid.read(inputs["f3"]),
    )


@RIGHT.append
def pieces_of_plain_fields(comm, inputs):
    grid, f = on_grid(comm, inputs)
    y, x = np.mgrid[grid.tile]
    score_after(
        grid,
        lambda f: f * np.cos(y * 0.1) + np.exp(-((x - 5) ** 2) - (y - 4) ** 2),
        f * WEIGHTS[grid.tile],
    )


@RIGHT.append
def pieces_of_plain_vectors(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid,
        lambda s: s * np.cos(np.arange(12))[grid.tile[0], None] + np.arange(12)[grid.tile[1]],
        f,
    )


@RIGHT.append
def departure_points(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)
    y, x = np.mgrid[: f.shape[0], : f.shape[1]]
    u = grid.read(inputs["g"])
    score_after(grid, lambda f: eb.bilinear(grid.exchange(f), y + 2 - u, x + 2 - u), f)


@RIGHT.append
def a_mask_of_own_cells(comm, inputs):
    mine = np.zeros(24)
    mine[share(comm)] = 1
    eb.add_misfit(mine * inputs["x"][...] ** 2)


@RIGHT.append
def a_masked_allreduce(comm, inputs):
    mine = np.zeros(24, bool)
    mine[share(comm)] = 1
    eb.add_misfit(comm.allreduce(np.where(mine, inputs["x"][...] ** 2, 0)) ** 2)


@RIGHT.append
def weights_of_two_gauges_in_a_cell(comm, inputs):
    grid, f = on_grid(comm, inputs)
    q = grid.bilinear_gauges([1.2, 1.4, 8.5, 5.5], [2.2, 2.6, 9.1, 5.5])
    eb.add_misfit(
        np.array([1.0, 2, 3, 4])[q.own] * (q.sample(grid.exchange(f)) - inputs["x"][q.own]) ** 2
    )


@RIGHT.append
def subtotals_by_hand(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).sum())
    if a:
        eb.add_misfit(sum(a))


@RIGHT.append
def a_maximum_by_hand(comm, inputs):
    a = gathered(comm, inputs["x"][share(comm)].max())
    if a:
        t = a[0]
        for b in a[1:]:
            t = np.maximum(t, b)
        eb.add_misfit(t)


@RIGHT.append
def halos_by_hand(comm, inputs):

    def step(x, n):
        x = x + 0.1 * np.diff(halo(comm, x), 2) / (1 / 24) ** 0.1
        if comm.rank == 0:
            x = x.at[0].set(inputs["k"])
        if comm.rank == comm.size - 1:
            x = x.at[-1].set(x[-2])
        return x

    eb.add_misfit((eb.time_loop(step, inputs["x"][share(comm)], 4) - inputs["x"][share(comm)]) ** 2)


@WRONG.append
def shifting_a_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: f + 0.1 * laplacian(f), f)


@WRONG.append
def rolling_a_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: f + 0.1 * (np.roll(f, 1, 0) + np.roll(f, 1, 1)), f)


@WRONG.append
def an_exchange_before_the_loop_only(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: f + 0.1 * laplacian(f), grid.exchange(f))


@WRONG.append
def a_halo_left_as_it_was(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda p: p.at[1:-1, 1:-1].set(p[2:, 1:-1] + p[1:-1, 2:]), grid.exchange(f))


@WRONG.append
def too_narrow_a_halo(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: grid.interior(laplacian(laplacian(grid.exchange(f)))), f)


@WRONG.append
def too_many_sub_steps(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)
    score_after(
        grid,
        lambda f: grid.interior(
            eb.for_loop(lambda p, t: p + 0.1 * laplacian(p), grid.exchange(f), 3)
        ),
        f,
    )


@WRONG.append
def an_exchange_after_the_stencil(comm, inputs):
    grid, f = on_grid(comm, inputs)
    eb.add_misfit(grid.at(grid.exchange(laplacian(f)), x=1) ** 2)


@WRONG.append
def one_field_forgotten(comm, inputs):
    grid, f = on_grid(comm, inputs)

    def step(s, n):
        h, u = s
        u = grid.exchange(u - 0.1 * (eb.shift(h, 0, 1) - h + eb.shift(h, 1, 0)))
        return (h - 0.1 * (u - eb.shift(u, 0, 1) - eb.shift(u, 1, 0)), u)

    eb.add_misfit(grid.interior(eb.time_loop(step, grid.exchange(f, f), 5)[0]) ** 2)


@WRONG.append
def rolling_a_slice(comm, inputs):
    eb.add_misfit(
        eb.time_loop(lambda x, n: x + 0.1 * np.roll(x, 1), inputs["x"][share(comm)], 5) ** 2
    )


@WRONG.append
def a_term_in_each_step(comm, inputs):
    _, f = on_grid(comm, inputs)

    def step(f, n):
        eb.add_misfit(f**2)
        return f + 0.1 * laplacian(f)

    eb.time_loop(step, f, 5)


@WRONG.append
def a_solve_with_no_exchange(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: eb.conjugate_gradient(comm, lambda x: x - 0.1 * laplacian(x), f), f)


@WRONG.append
def a_boundary_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: diffused(grid, f).at[0].set(0).at[:, 0].set(0), f)


@WRONG.append
def a_serial_interior_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda p: p.at[1:-1, 1:-1].set(p[2:, 1:-1] + p[1:-1, 2:]), f)


@WRONG.append
def a_source_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(grid, lambda f: diffused(grid, f).at[1, 1].add(inputs["k"]), f)


@WRONG.append
def the_wrong_piece(comm, inputs):
    _, f = on_grid(comm, inputs)
    eb.add_misfit(f * WEIGHTS[: f.shape[0], : f.shape[1]])


@WRONG.append
def a_rim_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape)
    w[1:-1, 1:-1] = 1
    eb.add_misfit(w * f**2)


@WRONG.append
def a_rim_within_a_sum(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape, bool)
    w[1:-1, 1:-1] = 1
    eb.add_misfit(grid.sum(np.where(w, f, 0)))


@WRONG.append
def a_bump_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape)
    w[1, 1] = 1
    score_after(grid, lambda s: s * f, w)


@WRONG.append
def local_coordinates(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid, lambda s: s * np.cos(np.arange(f.shape[0]))[:, None] + np.arange(f.shape[1]), f
    )


@WRONG.append
def a_prior_after_a_member(comm, inputs):
    eb.add_misfit(np.concatenate([inputs["e"][comm.rank] - 1, inputs["p"]]) ** 2)


@WRONG.append
def a_prior_before_a_member(comm, inputs):
    r = np.concatenate([inputs["p"] / 2, inputs["e"][comm.rank] - 1])
    eb.add_misfit(0.5 * r @ r)


@WRONG.append
def a_prior_in_a_members_total(comm, inputs):
    eb.add_misfit(
        eb.time_loop(
            lambda t, n: t + (inputs["e"][comm.rank] ** 2).sum() + inputs["k"] ** 2, 0.0, 3
        )
    )


@WRONG.append
def half_an_ensemble(comm, inputs):
    eb.add_misfit(inputs["e8"][comm.rank] ** 2)


@WRONG.append
def sending_means(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).mean())
    if a:
        eb.add_misfit(sum(a) ** 0.5)


@WRONG.append
def sending_norms(comm, inputs):
    a = gathered(comm, np.linalg.norm(inputs["x"][share(comm)]))
    if a:
        eb.add_misfit(sum(a) ** 2)


@WRONG.append
def sending_priors(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).sum() + inputs["k"])
    if a:
        eb.add_misfit(sum(a) ** 2)


@WRONG.append
def a_spacing_from_the_share(comm, inputs):
    x = inputs["x"][share(comm)]
    eb.add_misfit(eb.time_loop(lambda x, n: x + np.diff(halo(comm, x), 2) / len(x), x, 4) ** 2)


@WRONG.append
def a_mean_on_several_ranks(comm, inputs):
    assert comm.size > 1
    eb.add_misfit(inputs["x"][share(comm)].mean())


@WRONG.append
def a_square_on_even_ranks(comm, inputs):
    assert comm.size % 2 == 0
    eb.add_misfit(inputs["x"][share(comm)].sum() ** 2)


@ON_SEVERAL.append
def terms_on_several_ranks(comm, inputs):
    assert comm.size > 1
    eb.add_misfit(inputs["x"][share(comm)] ** 2)
    eb.add_misfit(comm.sum(inputs["x"][share(comm)]) ** 2)


@ON_SEVERAL.append
def handing_out_tasks(comm, inputs):
    if comm.rank == 0:
        for t in range(6):
            comm.send(inputs["x"][4 * t : 4 * t + 4], 1 + t % (comm.size - 1))
        for t in range(6):
            eb.add_misfit((comm.recv((), 1 + t % (comm.size - 1)) - 1) ** 2)
    else:
        for _ in range(comm.rank - 1, 6, comm.size - 1):
            comm.send(comm.recv(4, 0).mean(), 0)


@ON_SEVERAL.append
def an_idle_leader(comm, inputs):
    if comm.rank:
        for t in range(comm.rank - 1, 6, comm.size - 1):
            eb.add_misfit((inputs["x"][4 * t : 4 * t + 4].mean() - 1) ** 2)


@ZERO_ON_LAND.append
def a_field(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(grid.read(inputs["z"]))


@ZERO_ON_LAND.append
def its_sum_and_a_prior(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(2 * grid.read(inputs["z"]).sum() + inputs["k"] ** 2)


@ZERO_ON_LAND.append
def its_global_sum(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(comm.sum(grid.read(inputs["z"])) ** 2)


@ZERO_ON_LAND.append
def its_sum_in_a_loop(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    z = grid.read(inputs["z"])
    eb.add_misfit(comm.allreduce(eb.time_loop(lambda t, n: t + z.sum(), 0.0, 2)) ** 2)


@pytest.mark.parametrize("model", RIGHT + ON_SEVERAL)
def test_a_right_model_has_one_misfit(forward, model):
    counts = (1, 4, 6) if model in RIGHT else (2, 4, 6)
    first, *others = (forward(model, INPUTS, ranks=n, interpret=True).misfit for n in counts)
    assert others == pytest.approx([first] * 2, rel=1e-12)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_way_out(model):
    with pytest.raises(eb.Error, match=r"test_decompositions\.py:\d+.*own=True"):
        eb.trace(model, INPUTS, ranks=4)


ON_THIN_TILES = {
    "shifting_a_tile",
    "rolling_a_tile",
    "an_exchange_before_the_loop_only",
    "too_narrow_a_halo",
    "too_many_sub_steps",
    "an_exchange_after_the_stencil",
    "one_field_forgotten",
    "a_boundary_on_every_tile",
    "the_wrong_piece",
    "local_coordinates",
}


@pytest.mark.parametrize("ranks", [6, 9, 144])
@pytest.mark.parametrize("model", [x for x in WRONG if x.__name__ in ON_THIN_TILES])
def test_thin_tiles_hide_no_mistake_on_a_grid(model, ranks):
    with pytest.raises(eb.Error, match=r"test_decompositions\.py:\d+.*own=True"):
        eb.trace(model, INPUTS, ranks=ranks)


@pytest.mark.parametrize("add", [False, True])
def test_an_edge_may_be_a_whole_tile(forward, add):
    def on_edges(everywhere):
        def model(comm, inputs):
            grid, f = on_grid(comm, inputs)

            def step(f, n):
                f = diffused(grid, f)
                if everywhere or grid.tile[0].start == 0:
                    f = f.at[0].add(inputs["k"]) if add else f.at[0].set(0)
                return f

            eb.add_misfit(eb.time_loop(step, f, 5) ** 2)

        return model

    alone, thin = (forward(on_edges(False), INPUTS, ranks=n, interpret=True) for n in (1, 36))
    assert thin.misfit == pytest.approx(alone.misfit, rel=1e-12)
    with pytest.raises(eb.Error, match="fewer ranks"):
        eb.trace(on_edges(True), INPUTS, ranks=36)


def exchanging_when(test, width, steps, otherwise=lambda grid, p: p):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs, halo=width)

        def step(p, n):
            p = eb.when(test(n, inputs["k"]), lambda: grid.exchange(p), lambda: otherwise(grid, p))
            return p + 0.1 * laplacian(p)

        eb.add_misfit(grid.interior(eb.time_loop(step, grid.exchange(f), steps)) ** 2)

    return model


@pytest.mark.parametrize(
    "model",
    [
        exchanging_when(lambda n, k: n % 2 == 0, 1, 5),
        exchanging_when(lambda n, k: n % 3 == 0, 2, 1000),
        exchanging_when(lambda n, k: n < 100, 1, 1000),
        exchanging_when(lambda n, k: n % 100 != 99, 1, 1000),
        exchanging_when(lambda n, k: k > 1, 2, 5),
        exchanging_when(lambda n, k: k > 1, 1, 5, lambda grid, p: np.pad(grid.interior(p), 1)),
    ],
)
def test_an_exchange_that_may_come_too_late_is_refused(model):
    with pytest.raises(eb.Error, match=r"test_decompositions\.py:\d+.*inside `when`.*own=True"):
        eb.trace(model, INPUTS, ranks=4)


@pytest.mark.parametrize(
    "model",
    [
        exchanging_when(lambda n, k: (n + 1) % 3 == 1, 3, 100),
        exchanging_when(lambda n, k: n < 4, 2, 5),
        exchanging_when(lambda n, k: k > 1, 1, 5, lambda grid, p: grid.exchange(p)),
    ],
)
def test_an_exchange_that_comes_in_time_gives_one_misfit(forward, model):
    first, *others = (forward(model, INPUTS, ranks=n, interpret=True).misfit for n in (1, 4, 9))
    assert others == pytest.approx([first] * 2, rel=1e-12)


def test_two_ranks_may_not_both_send_a_prior():
    def model(comm, inputs):
        if parts := gathered(comm, inputs["x"][share(comm)].sum() + inputs["k"]):
            eb.add_misfit(sum(parts) ** 2)

    with pytest.raises(eb.Error, match="a shared value in it"):
        eb.trace(model, INPUTS, ranks=2)


def test_the_way_out_takes_a_loop_as_written(forward):
    def model(comm, inputs):
        own = eb.time_loop(lambda x, n: np.roll(x, 1), inputs["x"][share(comm)], 3)
        eb.add_misfit(own, own=True)

    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(INPUTS["x"].sum())


def test_members_may_share_a_start_and_a_prior(forward):
    def model(comm, inputs):
        start = inputs["p"][...].at[0].set(inputs["e"][comm.rank, 0])
        final = eb.time_loop(lambda x, n: x + np.roll(x, 1), start, 2)
        eb.add_misfit(final.sum() + inputs["k"])

    expected = 4 * (INPUTS["e"][:, 0].sum() + 4 * INPUTS["p"][1:].sum()) + INPUTS["k"]
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


def test_members_may_keep_totals_and_one_may_add_a_prior(forward):
    def model(comm, inputs):
        own, prior = inputs["e"][comm.rank].sum(), inputs["k"] if comm.rank == 0 else 0.0
        eb.add_misfit(eb.time_loop(lambda total, n: total + own + prior, 0.0, 2))

    expected = 2 * (INPUTS["e"].sum() + INPUTS["k"])
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


@pytest.mark.parametrize("model", ZERO_ON_LAND)
@pytest.mark.parametrize("ranks", [1, 4])
def test_land_has_no_derivative(gradient, model, ranks):
    slopes = gradient(model, INPUTS, wrt="z", ranks=ranks, interpret=True).gradient["z"]
    np.testing.assert_array_equal(np.asarray(slopes) != 0, WET > 0)


def test_a_term_by_the_coast_in_each_of_a_group_of_steps(gradient):
    def run(every, ranks):
        def model(comm, inputs):
            grid, f = on_grid(comm, inputs, wet=inputs["wet"], exchange_every=every)
            wet = grid.read(inputs["wet"])

            def step(f, n):
                f = wet * diffused(grid, f)
                eb.add_misfit(f)
                return f

            eb.time_loop(step, wet * f, 4)

        return np.asarray(
            gradient(model, INPUTS, wrt="f", ranks=ranks, interpret=True).gradient["f"]
        )

    np.testing.assert_allclose(run(2, 4), run(1, 1), rtol=1e-12)


def test_bilinear_is_told_what_to_do_with_land(forward):
    def at(x, wet):
        def model(comm, inputs):
            grid = eb.Grid(comm, WET.shape, wet=inputs["wet"])
            mask = grid.read(inputs["wet"])
            eb.add_misfit(eb.bilinear(3 * mask, 5.0, x, wet=mask if wet == "mask" else wet))

        return forward(model, INPUTS, interpret=True).misfit

    assert (at(6.5, "mask"), at(6.5, True)) == (3, 1.5)
    with pytest.raises(eb.Error, match="would mix in"):
        at(6.5, None)
    with pytest.raises(eb.Error, match="only land around it"):
        at(2.5, "mask")
