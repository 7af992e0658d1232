"""Conjugate gradients on coefficients that vary widely, against a direct solve."""

import numpy as np
import pytest

import ebbtide as eb

pytestmark = pytest.mark.slow


def layers(cells, thickness, contrast):
    return np.where(np.arange(cells + 1) // thickness % 2, 1 / contrast, 1.0)


def patches(cells, spread):
    return np.exp(spread * np.random.default_rng(0).normal(size=cells + 1))


CASES = {
    "thick layers": layers(40, 5, 1e4),
    "few cells": layers(12, 3, 1e5),
    "thin layers": layers(20, 3, 1e5),
    "sand and clay": layers(12, 3, 1e6),
    "patches": patches(60, 2),
    "a slope": np.logspace(0, 5, 31),
    "tiny units": 1e-30 * layers(20, 3, 1e3),
}


def aquifer(start=None, **options):
    def model(comm, inputs):
        cells = len(inputs["k"]) - 1
        first, last = (cells * rank // comm.size for rank in (comm.rank, comm.rank + 1))
        k = inputs["k"][first : last + 1]
        left, right = (r if 0 <= r < comm.size else eb.PROC_NULL for r in comm.rank + np.r_[-1, 1])

        def apply(head):
            before = comm.sendrecv(head[-1:], right, left)
            after = comm.sendrecv(head[:1], left, right)
            return -np.diff(k * np.diff(np.concatenate([before, head, after])))

        more = {
            None: {},
            "guess": {"guess": np.cos(np.arange(first, last))},
            "diagonal": {"precondition": lambda r: r / (k[1:] + k[:-1])},
        }[start]
        head = eb.conjugate_gradient(comm, apply, eb.ones(last - first), **more, **options)
        eb.record("head", head, shape=cells, at=np.s_[first:last])
        eb.add_misfit(head * head, own=True)

    return model


def directly(k):
    """The flux falls by one in each cell, and the head is zero at both ends."""

    def solve(source):
        inflow = np.r_[0, np.cumsum(source)]
        slopes = ((inflow / k).sum() / (1 / k).sum() - inflow) / k
        return np.cumsum(slopes)[:-1], slopes

    k = k.astype(np.longdouble)
    head, slopes = solve(np.ones(len(k) - 1))
    return head, -slopes * solve(2 * head)[1]


def off(found, wanted):
    return np.linalg.norm(found - wanted) / np.linalg.norm(wanted)


@pytest.mark.parametrize(("start", "ranks"), [(None, 1), ("guess", 3), ("diagonal", 2)])
@pytest.mark.parametrize("case", CASES)
def test_solution_and_gradient_are_accurate(gradient, case, start, ranks):
    k = CASES[case]
    head, slope = directly(k)
    found = gradient(aquifer(start=start), {"k": k}, wrt="k", ranks=ranks, interpret=True)
    assert off(found.outputs["head"].values, head) < 1e-10
    assert off(k * found.gradient["k"].values, k * slope) < 1e-8


@pytest.mark.parametrize("tolerance", [1e-2, 1e-6, 1e-10])
def test_the_true_residual_meets_the_tolerance(forward, tolerance):
    k = patches(40, 1)
    head = forward(aquifer(tolerance=tolerance), {"k": k}, interpret=True).outputs["head"].values
    assert off(-np.diff(k * np.diff(np.pad(head, 1))), np.ones(40)) < 1.01 * tolerance


def test_a_map_that_is_not_linear_fails(forward):
    """The residual that the method carries along reaches zero all the same."""

    def model(comm, inputs):
        eb.record("x", eb.conjugate_gradient(comm, lambda x: x + 50 * x**3, inputs["b"][:]))

    with pytest.raises(eb.RunError, match="did not converge"):
        forward(model, {"b": np.ones(1)}, interpret=True)


def test_too_few_iterations_fail(forward):
    with pytest.raises(eb.RunError, match="did not converge"):
        forward(aquifer(most=10), {"k": patches(40, 1)}, interpret=True)


SIDE = 24
EDGE = np.pad(np.zeros((SIDE - 2, SIDE - 2)), 1, constant_values=1.0)
ROUGH = np.random.default_rng(1).normal(size=(SIDE, SIDE))
FILM = np.where(ROUGH > 1, 1e-3, 4000 * np.exp(0.3 * ROUGH))
# A conductivity, what each cell adds to the diagonal, and the right side.
PLATES = {
    f"a penalty of {penalty:g}": (np.exp(spread * ROUGH), penalty * EDGE, 288 * penalty * EDGE + 1)
    for penalty, spread in [(1e4, 1), (1e8, 0), (1e12, 1), (1e20, 1)]
} | {
    "a film beside deep water": (FILM, FILM, FILM * ROUGH),
    "rough ground": (np.exp(2 * ROUGH), EDGE, np.ones_like(EDGE)),
    "at rest": (np.exp(ROUGH), np.full_like(EDGE, 1e-3), np.full_like(EDGE, 0.288)),
}
WAYS = [(0, 1), (0, -1), (1, 0), (-1, 0)]


def plate(start=None, **options):
    def model(comm, inputs):
        grid = eb.Grid(comm, EDGE.shape)
        k, held = grid.read_padded(inputs["k"]), grid.read(inputs["held"])
        faces = [np.minimum(grid.at(k, y=y, x=x), grid.interior(k)) for y, x in WAYS]

        def apply(heat):
            around = grid.exchange(heat)
            flows = (
                f * (heat - grid.at(around, y=y, x=x))
                for f, (y, x) in zip(faces, WAYS, strict=True)
            )
            return held * heat + sum(flows)

        more = {
            None: {},
            "guess": {"guess": 288 + 0 * held},
            "diagonal": {"precondition": lambda r: r / (held + sum(faces))},
        }[start]
        heat = eb.conjugate_gradient(comm, apply, grid.read(inputs["b"]), **more, **options)
        grid.record("heat", heat)
        eb.add_misfit((heat - 288) ** 2)

    return model


def plate_directly(k, held, b):
    """The heat, and the gradient for the right side. Rows are scaled, so penalties do no harm."""
    cells, matrix = np.arange(k.size).reshape(k.shape), np.diag(held.ravel())
    for here, there in [(cells[1:], cells[:-1]), (cells[:, 1:], cells[:, :-1])]:
        face = np.minimum(k.flat[here], k.flat[there])
        for row, column in [(here, there), (there, here)]:
            matrix[row, row] += face
            matrix[row, column] -= face
    sizes = matrix.diagonal()
    inverse = np.linalg.inv(matrix / sizes[:, None]) / sizes
    heat = inverse @ b.ravel()
    return heat, inverse @ (2 * (heat - 288))


@pytest.mark.parametrize("start", [None, "guess", "diagonal"])
@pytest.mark.parametrize("case", PLATES)
def test_small_rows_are_solved_as_well_as_large_ones(gradient, case, start):
    inputs = dict(zip(["k", "held", "b"], PLATES[case], strict=True))
    heat, slope = plate_directly(**inputs)
    found = gradient(plate(start, most=3000), inputs, wrt="b", ranks=1, interpret=True)
    assert np.abs(found.outputs["heat"].values.ravel() - heat).max() < 1e-9 * np.abs(heat).max()
    assert case == "at rest" or off(found.gradient["b"].values.ravel(), slope) < 1e-8


@pytest.mark.parametrize("case", ["a penalty of 1e+08", "a film beside deep water"])
def test_going_on_for_small_rows_does_not_depend_on_the_tiles(forward, case):
    inputs = dict(zip(["k", "held", "b"], PLATES[case], strict=True))
    model = plate("diagonal", tolerance=1e-5)
    one, six = (forward(model, inputs, ranks=n, interpret=True).outputs["heat"] for n in (1, 6))
    np.testing.assert_array_equal(one.values, six.values)


def test_small_rows_that_need_too_many_iterations_fail(forward):
    inputs = dict(zip(["k", "held", "b"], PLATES["a penalty of 1e+20"], strict=True))
    with pytest.raises(eb.RunError, match="left some rows unsolved"):
        forward(plate("diagonal", most=5), inputs, ranks=1, interpret=True)


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_solution_may_be_read_on_land(gradient, ranks):
    def model(comm, inputs, masks_again=False, is_guessed=False):
        grid = eb.Grid(comm, (10, 12))
        wet, k = grid.read_padded(inputs["wet"]), inputs["k"][...]
        own, sides = grid.interior(wet), [(0, 1), (0, -1), (1, 0), (-1, 0)]

        def apply(t):
            p = grid.exchange(t)
            flows = (grid.at(wet, y=y, x=x) * (t - grid.at(p, y=y, x=x)) for y, x in sides)
            return own * (t + k * sum(flows))

        start = grid.read(inputs["start"])
        t = eb.conjugate_gradient(comm, apply, own * start, guess=start if is_guessed else None)
        p = grid.exchange(own * t if masks_again else t)
        eb.add_misfit(grid.difference(p, "centre", "east") ** 2)

    y, x = np.mgrid[:10, :12]
    inputs = {"wet": 1.0 * (np.hypot(y - 5, x - 4) > 2.5), "start": 1 + np.sin(x + y), "k": 0.7}
    options = {"wrt": ["k", "start"], "ranks": ranks, "interpret": True}
    found = gradient(model, inputs, **options)
    wanted = gradient(lambda *given: model(*given, True), inputs, **options)
    for name in options["wrt"]:
        np.testing.assert_allclose(found.gradient[name], wanted.gradient[name], atol=1e-9)
    with pytest.raises(eb.RunError):
        gradient(lambda *given: model(*given, is_guessed=True), inputs, **options)
