"""A misfit is that of one rank, or is refused with its line."""

import contextlib
import re

import numpy as np
import pytest

import ebbtide as eb

RNG = np.random.default_rng(0)
WET = np.ones((12, 12))
WET[3:, :7] = 0
INPUTS = {
    "x": RNG.random(24) + 0.5,
    "k": 1.3,
    "p": RNG.random(3),
    "f": RNG.random((12, 12)),
    "f3": RNG.random((3, 12, 12)),
    "wet": WET,
    "obs": np.where(WET > 0, RNG.random((12, 12)), np.nan),
}
RIGHT = [
    "own ** 2",
    "np.sum(own ** 2) + k ** 2",
    "np.sum((own - comm.sum(own) / 24) ** 2) / k",
    "comm.sum(own ** 2) ** 0.5",
    "np.nansum((by_coast - coast.read(inputs['obs'])) ** 2)",
    "coast.sum(by_coast ** 2)",
    "np.where(coast.read(inputs['wet']) > 0, by_coast ** 2, 0)",
    "by_coast ** 2 * WET[coast.tile]",
    "(grid.read(inputs['f3']).sum(axis=0) - f) ** 2",
    "grid.read(inputs['f3']).mean(axis=0) ** 2",
    "grid.read(inputs['f3']).max(axis=0)",
    "np.dot(own, own)",
    "grid.max(f) * k",
    "comm.allreduce(own.max(), eb.MAX)",
    "own.mean() * len(own)",
    "k * len(own)",
    "np.sum(p ** 2)",
    "own * np.linspace(0, 1, 24)[mine]",
    "(grid.at(padded, x=1) - grid.at(padded, x=-1)) ** 2",
    "grid.interior((eb.shift(padded, 0, 1) - padded) ** 2)",
    "gauges.sample(f) ** 2",
    "np.sum(gauges.sample(f) ** 2) / k",
    "inputs['x'][...][mine] ** 2",
    "np.sum(inputs['x'][...] ** 2) + own.sum()",
    "np.sum(f.sum(axis=1) * grid.indices()[0][:, 0])",
    "np.log(comm.allreduce(np.sum(own ** 2)))",
    "np.outer(own, p) ** 2",
    "(own[:, None] - p).min(axis=1)",
    "np.interp(own, [0, 1, 2], p)",
    "np.linalg.norm(p) + np.abs(own).sum()",
    "comm.sum(np.sum(own > 1)) * k",
    "np.sum(own ** 2) / comm.sum(len(own))",
    "np.stack([own, own ** 2]).sum()",
    "np.concatenate([own, own ** 2]) ** 2",
    "f * np.sin(grid.indices()[1] * 0.3)",
]
WRONG = [
    "np.nansum(by_coast)",
    "np.mean(own ** 2)",
    "np.nanmean(f)",
    "own.max()",
    "own.sum() ** 2",
    "np.sqrt(np.sum(own ** 2))",
    "np.linalg.norm(own)",
    "own.sum() * own.sum()",
    "own.prod()",
    "np.var(own)",
    "(own - own.mean()) ** 2",
    "np.diff(own) ** 2",
    "np.roll(own, 1) * own",
    "np.cumsum(own)",
    "np.sort(own) * own",
    "own[0]",
    "own[-1] * own",
    "own[::5]",
    "own[::-1] * own",
    "np.median(own)",
    "own * comm.size",
    "own + comm.rank",
    "(own / len(own)) ** 2",
    "own * np.linspace(0, 1, len(own))",
    "own * np.arange(len(own))",
    "inputs['x'][max(mine.start - 1, 0):mine.stop] ** 2",
    "inputs['x'][comm.rank * (24 // comm.size):(comm.rank + 1) * (24 // comm.size)]",
    "padded ** 2",
    "padded[1:, 1:]",
    "np.diff(f, axis=0) ** 2",
    "np.gradient(own) ** 2",
    "f.sum(axis=0) ** 2",
    "f.max(axis=1)",
    "comm.sum(own.mean())",
    "comm.sum(padded)",
    "comm.sum(by_coast)",
    "comm.sum(k)",
    "comm.allreduce(own.sum(), eb.MAX)",
    "comm.allreduce(by_coast.max(), eb.MAX)",
    "comm.bcast(own.sum())",
    "comm.scan(own.sum())",
    "np.concatenate([own, p]) ** 2",
    "np.append(own, k)",
    "np.maximum(own.sum(), 5 * k)",
    "gauges.sample(f).sum() ** 2",
    "np.tanh(gauges.sample(f).sum() + k)",
    "own * own.sum()",
    "np.where(own.max() > 1.4, own, 0)",
    "own[np.argmax(own)]",
    "eb.shift(f, 0, 1) * f",
    "np.pad(own, 1) + k",
    "np.cosh(by_coast * WET[coast.tile])",
    "np.sum(own) + k * comm.size",
    "comm.allgather(own.sum()) ** 2",
    "k * np.ones(comm.size)",
    "np.trapezoid(own)",
    "np.convolve(own, [1, 2, 1], 'same')",
    "f[0]",
    "f[0, 0] * f",
    "np.outer(own, own)",
    "own @ own * own.sum()",
    "comm.split(comm.rank % 2).sum(own) ** 2",
    "np.exp(own.sum())",
    "np.any(own > 1.4) * k",
    "np.count_nonzero(own > 1) ** 2 * k",
]


def adding(term):
    def model(comm, inputs):
        mine = slice(24 * comm.rank // comm.size, 24 * (comm.rank + 1) // comm.size)
        grid, coast = eb.Grid(comm, WET.shape), eb.Grid(comm, WET.shape, wet=inputs["wet"])
        f = grid.read(inputs["f"])
        names = {
            "own": inputs["x"][mine],
            "by_coast": coast.read(inputs["f"]),
            "padded": grid.exchange(f),
            "gauges": grid.gauges([1, 5, 9, 10], [2, 8, 3, 11]),
            "k": inputs["k"],
            "p": inputs["p"],
        }
        eb.add_misfit(eval(term, globals() | locals() | names))

    return model


@pytest.mark.parametrize("term", RIGHT)
def test_a_right_term_is_that_of_one_rank(forward, term):
    one, *others = (forward(adding(term), INPUTS, ranks=n, interpret=True) for n in (1, 4, 5))
    assert [other.misfit for other in others] == pytest.approx([one.misfit] * 2, rel=1e-12)


@pytest.mark.parametrize("term", WRONG)
def test_a_term_that_changes_with_the_rank_count_is_refused(forward, term):
    with pytest.raises(eb.Error, match=r"(test_rank_counts\.py|<string>):\d+") as refusal:
        forward(adding(term), INPUTS, ranks=5, interpret=True)
    assert re.search(
        "changes with the rank count|not zero on land|takes in land", str(refusal.value)
    )


@pytest.mark.parametrize(
    "term", ["own - own.mean()", "np.maximum(own.sum(), k)", "np.where(own.max() > 1.45, own, 0)"]
)
def test_a_mistake_that_does_not_show_gives_no_wrong_gradient(gradient, term):
    one = gradient(adding(term), INPUTS, wrt="x", ranks=1, interpret=True)
    with contextlib.suppress(eb.RunError, eb.TraceError):
        many = gradient(adding(term), INPUTS, wrt="x", ranks=5, interpret=True)
        assert many.misfit == pytest.approx(one.misfit, abs=1e-12)
        np.testing.assert_allclose(many.gradient["x"], one.gradient["x"], atol=1e-12)
