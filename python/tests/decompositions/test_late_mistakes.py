"""Mistakes that the first steps do not show, and that only the whole of a run does."""

import numpy as np
import pytest
from divided import assert_one_misfit, assert_refused, share

import ebbtide as eb

CELLS, SIDE, STEPS = 1200, 24, 1000
STORM = 1.0 * (abs(np.arange(STEPS) - 700) < 5)
MODELS = []


def make_inputs():
    rng = np.random.default_rng(0)
    k = np.arange(SIDE * SIDE).reshape(SIDE, SIDE)
    a, b, c, d = (z.ravel() for z in (k[:-1, :-1], k[:-1, 1:], k[1:, :-1], k[1:, 1:]))
    return {
        "x": rng.random(CELLS) + 0.5,
        "f": rng.random((SIDE, SIDE)) + 0.5,
        "nodes": rng.random(SIDE * SIDE) + 0.5,
        "triangles": np.concatenate([np.stack([a, b, c], 1), np.stack([b, d, c], 1)]),
        "speed": np.linspace(0.8, 0.9, CELLS),
        "rain": STORM,
        "showers": STORM.astype(int),
    }


def padded(comm, t, right=True):
    """With a halo that is traded by hand, of the wrong cell unless `right`."""
    west = comm.rank - 1 if comm.rank else eb.PROC_NULL
    east = comm.rank + 1 if comm.rank < comm.size - 1 else eb.PROC_NULL
    last = t[-1:] if right else t[-2:-1]
    return np.concatenate([comm.sendrecv(last, east, west), t, comm.sendrecv(t[:1], west, east)])


def mixing(comm, t, right=True):
    return 0.2 * np.diff(padded(comm, t, right), 2)


def rod(comm, inputs, step, start=None, steps=STEPS):
    start = inputs["x"][share(comm, CELLS)] if start is None else start
    eb.add_misfit(eb.time_loop(step, start, steps) ** 2)


def laplacian(grid, p):
    return grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1) - 4 * grid.at(p)


def inflow(amount):
    def model(comm, inputs, right):
        def step(t, n):
            t = t + mixing(comm, t)
            return t.at[0].add(amount(inputs, n)) if comm.rank == 0 or not right else t

        rod(comm, inputs, step)

    return model


MODELS += [
    pytest.param(inflow(lambda inputs, n: inputs["rain"][n]), id="inflow_from_an_input"),
    pytest.param(inflow(lambda inputs, n: inputs["showers"][n]), id="inflow_of_integers"),
    pytest.param(inflow(lambda inputs, n: eb.asarray(STORM)[n]), id="inflow_from_a_list"),
    pytest.param(inflow(lambda inputs, n: np.exp(-((n - 700) ** 2))), id="inflow_by_formula"),
]


@MODELS.append
def rain_by_the_size_of_a_share(comm, inputs, right):
    def step(t, n):
        return t + mixing(comm, t) + inputs["rain"][n] / (CELLS if right else len(t))

    rod(comm, inputs, step)


@MODELS.append
def a_choice_of_the_size_of_a_share(comm, inputs, right):
    def step(t, n):
        return t + mixing(comm, t) + np.where(n == 700, 1 / (CELLS if right else len(t)), 0)

    rod(comm, inputs, step)


@MODELS.append
def a_source_on_a_mesh(comm, inputs, right):
    mesh = eb.Mesh(comm, SIDE * SIDE, inputs["triangles"])
    well = mesh.read(inputs["nodes"])

    def step(t, n):
        corners = mesh.at_corners(mesh.exchange(t))
        t = t + 0.1 * mesh.interior(mesh.assemble(*[sum(corners) / 3 - z for z in corners]))
        return t + inputs["rain"][n] * well if right else t.at[0].add(inputs["rain"][n])

    rod(comm, inputs, step, well)


@MODELS.append
def levels_that_stop_exchanging(comm, inputs, right):
    grid = eb.Grid(comm, (SIDE, SIDE))

    def step(t, n):
        now = t[n % 2]
        p = np.where(n == 700, grid.exchange(now) if right else np.pad(now, 1), grid.exchange(now))
        return t.at[(n + 1) % 2].set(now + 0.1 * laplacian(grid, p))

    rod(comm, inputs, step, np.stack(2 * [grid.read(inputs["f"])]))


@MODELS.append
def a_tide_that_turns(comm, inputs, right):
    def step(t, n):
        u, p = 0.2 * np.cos(2 * np.pi * n / STEPS), padded(comm, t)
        ahead = p[2:] if right else np.concatenate([t[1:], 0 * t[-1:]])
        return t - np.maximum(u, 0) * (t - p[:-2]) - np.minimum(u, 0) * (ahead - t)

    rod(comm, inputs, step)


@MODELS.append
def mixing_that_is_switched_on(comm, inputs, right):
    rod(comm, inputs, lambda t, n: 0.999 * t + (n == 700) * mixing(comm, t, right))


@MODELS.append
def a_limiter(comm, inputs, right):
    def step(t, n):
        t = t + mixing(comm, t) + 1e-2
        return np.where(t > 4, t + mixing(comm, t, right), t)

    rod(comm, inputs, step)


@MODELS.append
def a_weir_that_overflows(comm, inputs, right):
    def step(t, n):
        t = t + mixing(comm, t) + 1e-2
        return t.at[0].add(-0.1 * (t[0] > 4)) if comm.rank == 0 or not right else t

    rod(comm, inputs, step)


@MODELS.append
def a_limiter_after_the_loop(comm, inputs, right):
    start = inputs["x"][share(comm, CELLS)]
    t = eb.time_loop(lambda t, n: t + mixing(comm, t) + 1e-2, start, STEPS)
    eb.add_misfit(np.where(t > 4, t + mixing(comm, t, right), t) ** 2)


@MODELS.append
def a_branch_on_a_global_value(comm, inputs, right):
    def step(t, n):
        t = t + mixing(comm, t) + 1e-2
        is_high = comm.allreduce(t.max(), eb.MAX) > 4
        return eb.when(is_high, lambda: t + mixing(comm, t, right), lambda: t)

    rod(comm, inputs, step)


def pulse(comm, inputs, right, speed):
    x = np.arange(CELLS)[share(comm, CELLS)]
    start = eb.asarray(np.exp(-(((x - 100) / 20) ** 2)))
    rod(comm, inputs, lambda t, n: t - speed * (t - padded(comm, t, right)[:-2]), start)


@MODELS.append
def a_pulse_that_is_far_from_any_border(comm, inputs, right):
    pulse(comm, inputs, right, inputs["speed"][share(comm, CELLS)])


@pytest.fixture(scope="module")
def inputs():
    return make_inputs()


@pytest.mark.parametrize("model", MODELS)
def test_only_the_wrong_model_is_refused(forward, model, inputs):
    forward(lambda comm, inputs: model(comm, inputs, True), inputs, ranks=4, interpret=True)
    assert_refused(forward, lambda comm, inputs: model(comm, inputs, False), inputs=inputs)


def test_a_mistake_that_never_acts_is_no_reason_to_refuse(forward, inputs):
    def model(comm, inputs):
        def step(t, n):
            return t + np.where(t > 4, mixing(comm, t, False), mixing(comm, t))

        rod(comm, inputs, step, steps=70)

    assert_one_misfit(forward, model, inputs=inputs)


def halo_without_derivative(comm, inputs, right):
    def step(t, n):
        p = eb.stop_gradient(padded(comm, t))
        return t + 0.2 * np.diff(p if right else p.at[1:-1].set(t), 2)

    rod(comm, inputs, step)


def rule_that_exchanges(comm, inputs, right):
    grid = eb.Grid(comm, (SIDE, SIDE))

    def rule(arguments, result, ct):
        return (ct + 0.1 * laplacian(grid, grid.exchange(ct) if right else np.pad(ct, 1)),)

    smooth = eb.custom_gradient(rule)(lambda x: x + 0.1 * laplacian(grid, grid.exchange(x)))
    rod(comm, inputs, lambda t, n: smooth(t), grid.read(inputs["f"]))


def rule_with_a_norm(comm, inputs, right):
    def rule(arguments, result, ct):
        return (ct / np.sqrt(comm.sum(ct**2) if right else np.sum(ct**2)),)

    scaled = eb.custom_gradient(rule)(lambda x: x)
    rod(comm, inputs, lambda t, n: scaled(np.sin(t)))


@pytest.mark.parametrize("model", [halo_without_derivative, rule_that_exchanges, rule_with_a_norm])
def test_a_gradient_that_changes_with_the_rank_count_is_refused(gradient, model, inputs):
    wrt = "f" if model is rule_that_exchanges else "x"
    gradient(lambda c, given: model(c, given, True), inputs, wrt=wrt, ranks=4, interpret=True)
    with pytest.raises(eb.RunError, match=f"the gradient for `{wrt}` changes with the rank count"):
        gradient(lambda c, given: model(c, given, False), inputs, wrt=wrt, ranks=4, interpret=True)
