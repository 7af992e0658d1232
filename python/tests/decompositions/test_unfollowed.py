"""Models whose cells cannot be followed through the trace, so only the comparison finds them."""

import numpy as np
import pytest
from divided import assert_no_wrong_gradient, assert_one_misfit, assert_refused

import ebbtide as eb

SMALL, LARGE = 12, 720
MODELS = []


def make_inputs(size):
    rng = np.random.default_rng(0)
    return {"a": rng.random((3, size, size)), "x": rng.random(24), "i": np.array(1)}


def on_grid(comm, inputs):
    shape = inputs["a"].shape[1:]
    # The mistakes are along x, so tiles must not be whole rows. This period cuts both ways.
    grid = eb.Grid(comm, shape, exchange_every=4 if shape[0] == LARGE else None)
    assert comm.size != 4 or grid.tile_shape[1] < shape[1]
    return grid, grid.read(inputs["a"])


def rows(comm, x):
    return x[len(x) * comm.rank // comm.size : len(x) * (comm.rank + 1) // comm.size]


def traded(comm, x, left=-1):
    west, east = (comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size
    last = x[-1:] if left == -1 else x[:1]
    return np.concatenate([comm.sendrecv(last, east, west), x, comm.sendrecv(x[:1], west, east)])


@MODELS.append
def an_exchange_of_rotating_levels(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(t, n):
        now = t[n % 3]
        east = grid.at(grid.exchange(now), x=1) if right else eb.shift(now, 0, 1)
        return t.at[(n + 1) % 3].set(now + 0.1 * east)

    eb.add_misfit(eb.time_loop(step, a, 1000)[1] ** 2)


@MODELS.append
def the_level_that_is_exchanged(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(t, n):
        level = (n if right else n + 2) % 3
        t = t.at[level].set(grid.exchange(t[level]))
        return t.at[(n + 1) % 3, 1:-1, 1:-1].set(0.5 * (t[n % 3, 1:-1, 2:] + t[n % 3, :-2, 1:-1]))

    eb.add_misfit(grid.interior(eb.time_loop(step, grid.exchange(a), 4)) ** 2)


@MODELS.append
def a_boundary_of_rotating_levels(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(t, n):
        is_edge = grid.tile[0].start == 0 or not right
        return t.at[(n + 1) % 3].set(t[n % 3].at[0].set(0) if is_edge else t[n % 3])

    eb.add_misfit(eb.time_loop(step, a, 4) ** 2)


@MODELS.append
def a_level_by_rank(comm, inputs, right):
    _, a = on_grid(comm, inputs)
    eb.add_misfit(a[(inputs["i"][()] + comm.rank * (3 if right else 1)) % 3] ** 2)


@MODELS.append
def a_level_by_own_cells(comm, inputs, right):
    grid, a = on_grid(comm, inputs)
    sums = np.stack([grid.sum(level) for level in a]) if right else a[:, 0, 0]
    eb.add_misfit(a[np.argmax(sums)] ** 2)


@MODELS.append
def an_exchange_on_another_line(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(f, n):
        p = grid.exchange(f) if comm.size == 1 else np.pad(f, 1)
        if right and comm.size > 1:
            p = grid.exchange(f)
        return f + 0.1 * grid.at(p, x=1)

    eb.add_misfit(eb.time_loop(step, a[0], 4) ** 2)


@MODELS.append
def a_halo_after_a_loop(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(p, n):
        return grid.exchange(p) + 0.1 * eb.shift(grid.exchange(p), 0, 1)

    p = eb.time_loop(step, grid.exchange(a[0]), 4)
    eb.add_misfit(grid.at(grid.exchange(p) if right else p, x=1) * a[1])


@MODELS.append
def a_halo_after_writing_the_interior(comm, inputs, right):
    grid, a = on_grid(comm, inputs)
    p = eb.time_loop(lambda p, n: p.at[1:-1, 1:-1].add(a[1]), grid.exchange(a[0]), 4)
    eb.add_misfit(grid.at(grid.exchange(p) if right else p, x=1) * a[1])


@MODELS.append
def a_carried_halo_in_each_steps_term(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(p, n):
        eb.add_misfit(grid.at(grid.exchange(p) if right else p, y=-1) * a[1])
        return np.pad(grid.interior(p) + a[2], 1)

    eb.time_loop(step, grid.exchange(a[0]), 4)


@MODELS.append
def the_side_that_is_traded(comm, inputs, right):
    def step(x, n):
        return x + 0.1 * np.diff(traded(comm, x, -1 if right else 0), 2, axis=0)

    eb.add_misfit(eb.time_loop(step, rows(comm, inputs["a"][0]), 4) ** 2)


@MODELS.append
def a_second_field_to_trade(comm, inputs, right):
    def step(state, n):
        u, v = state
        wide = traded(comm, v) if right else np.concatenate([v[-1:], v, v[:1]])
        return u + 0.1 * wide[2:], v + 0.1 * traded(comm, u)[:-2]

    start = rows(comm, inputs["a"][0]), rows(comm, inputs["a"][1])
    eb.add_misfit(eb.time_loop(step, start, 4)[0] ** 2)


def an_exchange_before_collecting(comm, inputs, right, cells=None):
    grid, a = on_grid(comm, inputs)
    size = inputs["a"].shape[1]
    gauges = grid.gauges(*cells or (np.ones(size // 2, int), np.arange(0, size, 2)))

    def step(f, n):
        return f + 0.1 * (grid.at(grid.exchange(f), x=1) if right else eb.shift(f, 0, 1))

    if (levels := gauges.collect(gauges.sample(eb.time_loop(step, a[0], 4)))) is not None:
        eb.add_misfit(levels**2)


MODELS.append(an_exchange_before_collecting)


@MODELS.append
def an_exchange_of_one_layer(comm, inputs, right):
    grid, a = on_grid(comm, inputs)

    def step(t, n):
        south = grid.at(grid.exchange(t[1]), y=1) if right else eb.shift(t[1], 1, 0)
        return t.at[1].add(0.1 * south)

    eb.add_misfit(eb.time_loop(step, a, 4) ** 2)


@MODELS.append
def a_flattened_field(comm, inputs, right):
    _, a = on_grid(comm, inputs)
    eb.add_misfit(eb.time_loop(lambda f, n: f * np.roll(f, 0 if right else 1), a[0].ravel(), 2))


@MODELS.append
def a_field_that_is_flattened_and_restored(comm, inputs, right):
    _, a = on_grid(comm, inputs)

    def step(f, n):
        order = np.roll(np.arange(f.size), 0 if right else 1)
        return f + 0.1 * f.ravel()[order].reshape(f.shape)

    eb.add_misfit(eb.time_loop(step, a[0], 4) ** 2)


@MODELS.append
def the_first_column_of_a_tile(comm, inputs, right):
    _, a = on_grid(comm, inputs)
    eb.add_misfit(a * (a.max(axis=0) if right else a[:, 0, 0].max()))


@MODELS.append
def a_field_by_rank(comm, inputs, right):
    _, a = on_grid(comm, inputs)
    u, v = eb.time_loop(lambda state, n: (np.sin(state[0]), np.cos(state[1])), (a, a), 2)
    eb.add_misfit(u if right or comm.rank == 0 else v)


@MODELS.append
def a_number_of_steps(comm, inputs, right):
    _, a = on_grid(comm, inputs)
    step = (lambda f, n: np.abs(f)) if right else (lambda f, n: np.sin(f))
    eb.add_misfit(eb.time_loop(step, a[0], 100 + 6 * comm.size))


def given(model, right):
    return lambda comm, inputs: model(comm, inputs, right)


@pytest.mark.parametrize("model", MODELS)
def test_the_right_model_has_one_misfit(forward, model):
    assert_one_misfit(forward, given(model, True), inputs=make_inputs(SMALL))


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("model", MODELS)
def test_the_wrong_model_is_refused(forward, model, size):
    assert_refused(forward, given(model, False), inputs=make_inputs(size))


@pytest.mark.parametrize("size", [SMALL, LARGE])
def test_three_gauges_that_may_miss_the_lost_exchange_give_no_wrong_gradient(gradient, size):
    cells = [1, size // 2 - 1, size // 2], [size // 2 - 1, 1, size // 2 - 1]

    def model(comm, inputs):
        an_exchange_before_collecting(comm, inputs, False, cells)

    assert_no_wrong_gradient(gradient, model, make_inputs(size), "a")


def diffusing(left, steps=4, due=None, **words):
    def model(comm, inputs):
        def step(x, n):
            x = x + 0.1 * np.diff(traded(comm, x, left), 2)
            eb.when(n == (due or steps - 1), lambda: eb.add_misfit((x - 1) ** 2, **words))
            return x

        eb.time_loop(step, rows(comm, inputs["x"]), steps)

    return model


@pytest.mark.parametrize("x", [np.zeros(24), np.full(24, 2.0)])
def test_a_start_at_rest_hides_no_wrong_gradient(gradient, x):
    def model(comm, inputs, left):
        def step(x, n):
            return x + 0.1 * np.diff(traded(comm, x, left), 2)

        eb.add_misfit(
            (eb.time_loop(step, rows(comm, inputs["x"]), 4) - rows(comm, inputs["y"])) ** 2
        )

    inputs = {"x": x, "y": np.arange(24.0) ** 2}
    gradient(given(model, -1), inputs, wrt="x", ranks=4, interpret=True)
    assert_refused(gradient, given(model, 0), inputs=inputs, wrt="x")


def test_a_late_term_is_waited_for(forward):
    forward(diffusing(-1, 1000, due=50), make_inputs(SMALL), ranks=4, interpret=True)
    assert_refused(forward, diffusing(0, 1000, due=50), inputs=make_inputs(SMALL))


def test_only_terms_that_say_so_are_not_compared(forward):
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        forward(diffusing(0, own=True), make_inputs(SMALL), ranks=4, interpret=True)
    result = forward(diffusing(0, compare=False), make_inputs(SMALL), ranks=4, interpret=True)
    assert result.provenance["rank_check"].startswith("not compared")


def test_shares_of_one_element_hide_no_mean_or_length(forward):
    def mean(comm, inputs):
        comm.send(rows(comm, inputs["x"]).mean(), 0)
        if comm.rank == 0:
            eb.add_misfit(sum(comm.recv((), rank) for rank in range(comm.size)) ** 2)

    def length(comm, inputs):
        x = rows(comm, inputs["x"])
        eb.add_misfit(eb.time_loop(lambda x, n: x + traded(comm, x)[2:] / len(x), x, 4) ** 2)

    for model in (mean, length):
        assert_refused(forward, model, 24, make_inputs(SMALL))


def test_a_single_term_that_is_only_rounding_has_no_size_to_go_by(forward):
    def model(comm, inputs):
        x = rows(comm, inputs["x"])
        comm.send((traded(comm, x)[2:] * 0.1).sum() - (x * 0.1).sum(), 0)
        if comm.rank == 0:
            eb.add_misfit(sum(comm.recv((), rank) for rank in range(comm.size)))

    assert_refused(forward, model, inputs=make_inputs(SMALL), saying="only such rounding is left")


@pytest.mark.parametrize("x", [np.zeros(24), np.ones(24)])
def test_a_state_that_stays_at_rest_gives_no_wrong_gradient(gradient, x):
    assert_no_wrong_gradient(gradient, diffusing(0), {"x": x}, "x")
