"""Stencils, exchanges and boundaries, on wide tiles and on thin ones."""

import numpy as np
import pytest
from divided import (
    INPUTS,
    assert_one_misfit,
    assert_refused,
    diffused,
    laplacian,
    on_grid,
    score_after,
    share,
)

import ebbtide as eb

RIGHT, WRONG = [], []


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
def departure_points(comm, inputs):
    grid, f = on_grid(comm, inputs, halo=2)
    y, x = np.mgrid[: f.shape[0], : f.shape[1]]
    u = grid.read(inputs["g"])
    score_after(grid, lambda f: eb.bilinear(grid.exchange(f), y + 2 - u, x + 2 - u), f)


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


ON_THIN_TILES = {
    "shifting_a_tile",
    "rolling_a_tile",
    "an_exchange_before_the_loop_only",
    "too_narrow_a_halo",
    "too_many_sub_steps",
    "an_exchange_after_the_stencil",
    "one_field_forgotten",
    "a_boundary_on_every_tile",
}


@pytest.mark.parametrize("ranks", [6, 9, 144])
@pytest.mark.parametrize("model", [x for x in WRONG if x.__name__ in ON_THIN_TILES])
def test_thin_tiles_hide_no_mistake_on_a_grid(forward, model, ranks):
    assert_refused(forward, model, ranks)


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
    assert_refused(forward, on_edges(True), 36)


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
def test_an_exchange_that_may_come_too_late_is_refused(forward, model):
    assert_refused(forward, model, saying="inside `when`")


@pytest.mark.parametrize(
    "model",
    [
        exchanging_when(lambda n, k: (n + 1) % 3 == 1, 3, 100),
        exchanging_when(lambda n, k: n < 4, 2, 5),
        exchanging_when(lambda n, k: k > 1, 1, 5, lambda grid, p: grid.exchange(p)),
    ],
)
def test_an_exchange_that_comes_in_time_gives_one_misfit(forward, model):
    assert_one_misfit(forward, model, (1, 4, 9))


def test_a_state_may_start_as_that_of_one_rank(forward):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        gauges = grid.gauges([1], [1])

        def step(sums, n):
            sums = np.where(n % 2 == 0, sums, 0.0) + gauges.sample(f)
            eb.add_misfit(sums**2)
            return sums

        eb.time_loop(step, eb.zeros(len(gauges.own)), 4)

    assert_one_misfit(forward, model)


def test_the_way_out_takes_a_loop_as_written(forward):
    def model(comm, inputs):
        own = eb.time_loop(lambda x, n: np.roll(x, 1), inputs["x"][share(comm)], 3)
        eb.add_misfit(own, own=True)

    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(INPUTS["x"].sum())


@pytest.mark.parametrize("model", RIGHT)
def test_a_right_model_has_one_misfit(forward, model):
    assert_one_misfit(forward, model)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_line(forward, model):
    assert_refused(forward, model)
