"""What the tests of whole models share. `test_rank_counts.py` has single terms."""

import contextlib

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


def along_a_rod(comm, t, k, swaps_ends=False):
    left = comm.rank - 1 if comm.rank else eb.PROC_NULL
    right = comm.rank + 1 if comm.rank < comm.size - 1 else eb.PROC_NULL
    first, last = (t[-1:], t[:1]) if swaps_ends else (t[:1], t[-1:])
    p = np.concatenate([comm.sendrecv(last, right, left), t, comm.sendrecv(first, left, right)])
    return t + k * np.diff(p, 2)


def rod(swaps_ends=False, steps=6):
    def model(comm, inputs):
        x, k = inputs["x"][share(comm, len(inputs["x"]))], inputs["k"]
        eb.add_misfit(eb.time_loop(lambda t, n: along_a_rod(comm, t, k, swaps_ends), x, steps) ** 2)

    return model


def assert_one_misfit(forward, model, counts=(1, 4, 6), inputs=INPUTS):
    first, *others = (forward(model, inputs, ranks=n, interpret=True).misfit for n in counts)
    assert others == pytest.approx([first] * len(others), rel=1e-12)


def assert_refused(run, model, ranks=4, inputs=INPUTS, saying="", **options):
    """The job gives no result, and names a line. One that was compared offers no way out."""
    with pytest.raises(eb.Error, match=rf"(test_\w+|divided)\.py:\d+.*{saying}") as refusal:
        run(model, inputs, ranks=ranks, interpret=True, **options)
    was_compared = "changes with the rank count: it " in str(refusal.value)
    assert was_compared != ("own=True" in str(refusal.value))


def assert_needs_a_word(run, model, ranks=4, inputs=INPUTS):
    assert_refused(run, model, ranks, inputs, saying="own=True.*shared=comm")


def add(term, word, team):
    """`word` is "own", "shared" or None."""
    eb.add_misfit(term, own=word == "own", shared=team if word == "shared" else None)


def from_workers(comm, total):
    return sum((comm.recv((), i) for i in range(1, comm.size)), total)


def assert_no_wrong_gradient(gradient, model, inputs, wrt, ranks=4):
    """For a mistake that need not change the answer on these inputs."""
    one = gradient(model, inputs, wrt=wrt, ranks=1, interpret=True)
    with contextlib.suppress(eb.RunError, eb.TraceError):
        many = gradient(model, inputs, wrt=wrt, ranks=ranks, interpret=True)
        assert many.misfit == pytest.approx(one.misfit, rel=1e-12, abs=1e-13)
        np.testing.assert_allclose(many.gradient[wrt], one.gradient[wrt], rtol=1e-12, atol=1e-13)
