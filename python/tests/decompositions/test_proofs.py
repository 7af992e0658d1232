"""What is proved beyond a plain stencil, and a mistake beside each rule."""

import numpy as np
import pytest
from divided import (
    INPUTS,
    WEIGHTS,
    assert_refused,
    diffused,
    laplacian,
    on_grid,
    score_after,
    share,
)

import ebbtide as eb

PROVED = "proved to be that of one rank"
RING = np.stack([np.arange(24), (np.arange(24) + 1) % 24], axis=1)
LINE = np.arange(12.0)


def ruled(rule):
    return eb.custom_gradient(lambda arguments, result, g: (rule(g),))(np.sin)


def solved(comm, grid, f, **options):
    def apply(x):
        return x - grid.interior(laplacian(grid.exchange(x)))

    return eb.conjugate_gradient(comm, apply, f, **options)


def features(f):
    return np.stack([f, f**2, np.sin(f)], axis=-1)


def local(f):
    return tuple(map(slice, f.shape))


def opened(grid, f, inputs):
    for side, inset in ("west", 0), ("south", 0), ("north", 1), ("east", 0):
        edge = grid.edge(side, inset=inset)
        f = edge.set(f, 0.3 * edge.read(inputs["tide"], 2) + 0.5 * edge.take(f, 1) * edge.take(f))
    return f


def in_steps(step):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        score_after(grid, lambda f: step(comm, grid, f, inputs), f)

    return model


def at_gauges(pick):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        gauges = grid.gauges([10, 1, 5], [10, 1, 9])
        eb.add_misfit(inputs["p"][pick(gauges.own)] * gauges.sample(f))

    return model


def on_mesh(score):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 24, RING)

        def step(x, n):
            left, right = mesh.at_corners(mesh.exchange(x))
            flux = 0.2 * mesh.read_elements(inputs["x"]) * (left - right)
            return x + mesh.assemble(-flux, flux) + mesh.read(inputs["x"])

        x = eb.time_loop(step, eb.zeros(len(mesh.own_nodes)), 3)
        mesh.record("x", x)
        eb.add_misfit(score(comm, mesh, x))

    return model


def at_faces(mesh, x):
    return mesh.at_corners(mesh.exchange(x))[1] ** 2


def particles(own, mix=lambda p: p):
    def model(comm, inputs):
        def step(p, n):
            speed = eb.bilinear(inputs["e8"][...], p[:, 0], p[:, 1])
            return mix(p + 0.1 * np.stack([speed, -speed * p[:, 1], p[:, 2]], axis=1))

        eb.add_misfit(eb.time_loop(step, inputs["start"][own(comm)], 3) ** 2)

    return model


def rolled_peaks(comm, inputs):
    def step(f, n):
        eb.add_misfit(comm.allreduce(f.max(), eb.MAX))
        return f + np.roll(f, 1, axis=1)

    eb.time_loop(step, on_grid(comm, inputs)[1], 5)


RIGHT_STEPS = {
    "plain tile": lambda c, g, f, i: f * WEIGHTS[g.tile],
    "plain mask": lambda c, g, f, i: np.where((np.add.outer(LINE, LINE) > 2)[g.tile], f, 0.5),
    "input's tile": lambda c, g, f, i: f * i["g"][g.tile],
    "rows and columns": lambda c, g, f, i: f * np.sin(LINE[g.tile[0], None]) + LINE[g.tile[1]],
    "by row": lambda c, g, f, i: f * i["tide"][0][g.tile[0]][:, None] + 1e-3 * g.indices()[0],
    "by indices": lambda c, g, f, i: np.where(
        g.indices()[0] == 11, i["tide"][1, g.indices()[1]], f
    ),
    "slice of zeros": lambda c, g, f, i: f + diffused(g, np.ones_like(np.stack([f, f]))[0]),
    "zonal mean": lambda c, g, f, i: f - g.sum(f, -1, keepdims=True) / 24 + g.sum(f * f, 0) / 99,
    "own edge": lambda c, g, f, i: f.at[:, 0].set(f[:, 1] ** 2) if g.tile[1].start == 0 else f,
    "open edges": lambda c, g, f, i: opened(g, diffused(g, f), i),
    "edges and a solver": lambda c, g, f, i: solved(c, g, opened(g, f, i) * LINE[g.tile[0], None]),
    "product": lambda c, g, f, i: np.tanh(features(f) @ WEIGHTS[:3, :3]) @ i["p"][...],
    "flattened": lambda c, g, f, i: (features(f).reshape(-1, 3) @ i["p"][...]).reshape(f.shape) / 3,
    "einsum": lambda c, g, f, i: np.einsum("yxk,k->yx", features(f), i["p"][...]) / 3,
    "table": lambda c, g, f, i: eb.bilinear(i["e8"][...], f, f),
    "extreme": lambda c, g, f, i: f / c.allreduce(abs(f).max(), eb.MAX),
    "rule": lambda c, g, f, i: ruled(lambda x: np.clip(x, -0.5, 0.5))(f),
    "solver": lambda c, g, f, i: solved(c, g, f, guess=f),
    "fixed point": lambda c, g, f, i: eb.fixed_point(c, lambda x: f + diffused(g, x) / 3, f),
}
WRONG_STEPS = {
    "plain corner": lambda c, g, f, i: f * WEIGHTS[local(f)],
    "input's corner": lambda c, g, f, i: f * i["f"][local(f)],
    "columns for rows": lambda c, g, f, i: f * LINE[g.tile[1]][: len(f), None],
    "edge of every tile": lambda c, g, f, i: f.at[0].set(f[1]),
    "first stretch": lambda c, g, f, i: g.edge("west").set(f, i["tide"][0, : len(f)]),
    "own zonal mean": lambda c, g, f, i: f - f.mean(axis=0),
    "own indices": lambda c, g, f, i: np.where(np.arange(len(f))[:, None] == 0, 1.0, f),
    "product along x": lambda c, g, f, i: f + features(f).sum(axis=1, keepdims=True)[..., 0],
    "shifted features": lambda c, g, f, i: eb.shift(features(f), 1, 1, 0)[..., 0],
    "scrambled": lambda c, g, f, i: features(f).reshape(3, *f.shape)[0],
    "rolled cells": lambda c, g, f, i: f + np.roll(f.ravel(), 1).reshape(f.shape),
    "own extreme": lambda c, g, f, i: f / f.max(),
    "least of greatest": lambda c, g, f, i: f / c.allreduce(f.max(), eb.MIN),
    "extreme in stages": lambda c, g, f, i: f / c.allreduce(f.max(axis=0).max(), eb.MAX),
    "rule by own norm": lambda c, g, f, i: ruled(lambda x: x / np.linalg.norm(x))(f),
    "rule by rank count": lambda c, g, f, i: ruled(lambda x: x * c.size)(f),
    "rule on halos": lambda c, g, f, i: g.at(ruled(np.tanh)(g.exchange(f)), x=1, y=1),
    "own preconditioner": lambda c, g, f, i: solved(c, g, f, precondition=lambda r: r + r.mean()),
}
RIGHT = {name: in_steps(step) for name, step in RIGHT_STEPS.items()} | {
    "gauges' weights": at_gauges(lambda own: own),
    "nodes": on_mesh(lambda c, m, x: x**2 * np.arange(24)[m.own_nodes]),
    "total of nodes": on_mesh(lambda c, m, x: m.sum(m.exchange(x)) ** 2),
    "particles": particles(share),
    "dealt particles": particles(lambda comm: slice(comm.rank, None, comm.size)),
}
WRONG = {name: in_steps(step) for name, step in WRONG_STEPS.items()} | {
    "peaks of a rolled state": rolled_peaks,
    "first weights": at_gauges(lambda own: np.arange(len(own))),
    "local nodes": on_mesh(lambda c, m, x: x * np.arange(len(x))),
    "ghosts": on_mesh(lambda c, m, x: c.sum(m.exchange(x)) ** 2),
    "shared elements": on_mesh(lambda c, m, x: c.sum(at_faces(m, x)) ** 2),
    "overlap and gap": particles(lambda comm: np.arange(24)[share(comm)] - (comm.rank == 1)),
    "own mean": particles(share, lambda p: (p + p.mean(axis=0)) / 2),
    "own order": particles(share, lambda p: (p + p[::-1]) / 2),
}
GIVEN = INPUTS | {"start": np.random.default_rng(1).random((24, 3))}


@pytest.mark.parametrize("ranks", [4, 6])
@pytest.mark.parametrize("name", RIGHT)
def test_a_right_model_is_proved(gradient, name, ranks):
    wrt = (
        "start"
        if "particles" in name
        else "f"
        if name in [*RIGHT_STEPS, "gauges' weights"]
        else "x"
    )
    one, many = (gradient(RIGHT[name], GIVEN, wrt=wrt, ranks=n, interpret=True) for n in (1, ranks))
    assert many.rank_check == PROVED
    np.testing.assert_allclose(many.gradient[wrt], one.gradient[wrt], rtol=1e-8, atol=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("name", WRONG)
def test_a_mistake_is_not_proved(name):
    try:
        assert "compared" in eb.trace(WRONG[name], GIVEN, ranks=4).rank_check
    except eb.TraceError as refusal:
        assert "rank" in str(refusal)


@pytest.mark.parametrize("collects", [False, True])
def test_a_rule_that_a_rank_with_no_gauge_would_skip_is_not_proved(gradient, collects):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        gauges, f = grid.gauges([1], [1]), ruled(lambda g: g + 0.1)(f)
        samples = gauges.collect(gauges.sample(f)) if collects else gauges.sample(f)
        if len(gauges.own):
            eb.add_misfit(samples**2)

    assert_refused(gradient, model, wrt="f")


@pytest.mark.parametrize("use", ["edge", "cell"])
def test_a_rule_that_a_rank_away_from_its_use_would_skip_is_not_proved(gradient, use):
    def model_with(rule):
        def model(comm, inputs):
            grid, f = on_grid(comm, inputs)
            south = grid.edge("south")
            if use == "edge":
                f = south.set(f, south.take(ruled(rule)(f)))
            elif comm.rank == 0:
                eb.add_misfit(ruled(rule)(f)[0, 0] ** 2)
            eb.add_misfit(f**2)

        return model

    assert eb.trace(model_with(lambda g: 2 * g), INPUTS, ranks=4).rank_check == PROVED
    assert_refused(gradient, model_with(lambda g: g + 0.1), wrt="f")


#: Steps that come from one line, and differ only in where they take from.
REPEATS = {
    "rows": lambda g, f, i, at: np.sin(i["long"][...][at : at + 12])[g.tile[0], None],
    "reversed": lambda g, f, i, at: i["long"][...][:12][:: 1 - 2 * at][g.tile[1]],
    "spread": lambda g, f, i, at: np.broadcast_to(i["long"][...][at:][:12], (12, 12))[g.tile],
    "constants": lambda g, f, i, at: f * np.minimum(LINE, 11 - at)[g.tile[1]],
    "edges": lambda g, f, i, at: (e := g.edge("east", inset=at)).set(f, 2 * e.take(f)),
}


@pytest.mark.parametrize("name", REPEATS)
def test_each_repeat_of_a_step_must_be_that_of_one_rank(name):
    def is_proved(on_the_last):
        def model(comm, inputs):
            grid, f = on_grid(comm, inputs)
            total = f
            for at in on_the_last if comm.rank == 3 else (0, 1, 0, 0):
                total = np.sin(total + REPEATS[name](grid, f, inputs, at))
            eb.add_misfit(total**2)

        inputs = INPUTS | {"long": np.arange(13.0)}
        return eb.trace(model, inputs, ranks=4).rank_check == PROVED

    assert is_proved((0, 1, 0, 0))
    assert not any(map(is_proved, [(0, 1, 0, 1), (0, 0, 0, 0), (0, 0, 1, 0), (0, 1, 0)]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is taken for a whole array")
def test_a_function_of_y_may_be_exchanged_if_only_x_is_divided():
    def model(comm, inputs):
        grid = eb.Grid(comm, (8, 8))
        f, (y, _) = grid.read(inputs["f"]), grid.indices()
        eb.add_misfit(f * grid.at(grid.exchange(np.where(y < 7, np.ones_like(f), 0.0)), y=-1))

    assert eb.trace(model, {"f": np.ones((8, 8))}, ranks=2).rank_check == PROVED
