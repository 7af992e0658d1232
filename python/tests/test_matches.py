"""Which message a receive takes depends on the program and its inputs, not on the kind of job."""

import random

import numpy as np
import pytest

import ebbtide as eb

RANKS, STEPS = 4, 5
INPUTS = {"rain": np.arange(1.0, 5), "sun": np.array([0.3, -0.2, 0.1, 0.4])}


def rivers(seed):
    """A step of streams from any source, whose requests may be carried, among sums of all kinds."""
    draw = random.Random(seed)
    streams = range(draw.randint(1, 2))
    downstream = [[draw.choice([eb.PROC_NULL, 0, 0, 1, 2]) for _ in range(RANKS)] for _ in streams]
    events = [(kind, stream) for stream in streams for kind in ("send", "post", "wait")]
    events += [(draw.choice(["square", "square", "line", "check", "mean"]), 0) for _ in "ab"]
    draw.shuffle(events)
    is_by_waitany = draw.random() < 0.25

    def model(comm, inputs):
        rain, sun = inputs["rain"][comm.rank], inputs["sun"][comm.rank]

        def act(kind, stream, level, open_, n=None):
            count = downstream[stream].count(comm.rank)
            if kind == "send":
                comm.send(level, downstream[stream][comm.rank], stream)
            elif kind == "post":
                open_[stream] = [comm.irecv((), eb.ANY_SOURCE, stream) for _ in range(count)]
            elif kind == "wait":
                requests = open_.pop(stream)
                for nth, request in enumerate(requests):
                    inflow = eb.waitany(requests)[1] if is_by_waitany else request.wait()
                    level = (level + inflow) / 2
                    if n is not None:
                        eb.record(f"inflow {nth} of stream {stream} at {comm.rank}", inflow)
            elif kind == "square":
                eb.add_misfit((sun - comm.sum(level * sun) / 4) ** 2, compare=False)
            elif kind == "line":
                eb.add_misfit(comm.sum(level), compare=False)
            elif kind == "check":
                eb.check(comm.sum(level) < 1e9, "it floods")
            else:
                level = level + comm.sum(level) / 40
            return level

        # What follows a stream's wait in the step is for the next step's.
        early = [
            (kind, stream)
            for at, (kind, stream) in enumerate(events)
            if kind in ("send", "post") and at > events.index(("wait", stream))
        ]

        def step(state, n):
            level, open_ = 0.9 * state[0] + rain, dict(state[1])
            for event in events:
                level = act(*event, level, open_, n)
            return level, dict(sorted(open_.items()))

        open_ = {}
        for event in early:
            act(*event, rain, open_)
        level, open_ = eb.time_loop(step, (rain, dict(sorted(open_.items()))), STEPS)
        open_, late = dict(open_), sorted({stream for _, stream in early})
        for event in [(kind, s) for kind in ("send", "post") for s in late]:
            if event not in early:
                act(*event, level, open_)
        for stream in late:
            level = act("wait", stream, level, open_)
        eb.add_misfit(level**2, compare=False)

    return model


@pytest.mark.parametrize("first", range(0, 50, 10))
def test_every_kind_of_job_matches_alike(cluster, first):
    how = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
    for seed in range(first, first + 10):
        program = eb.trace(rivers(seed), INPUTS, ranks=RANKS, compare=False)
        forward = eb.forward(program, INPUTS, **how)
        for wrt in "rain", "sun":
            found = eb.gradient(program, INPUTS, wrt=wrt, **how)
            assert found.misfit == forward.misfit, seed
            for name in forward.outputs:
                np.testing.assert_array_equal(found.outputs[name], forward.outputs[name], str(seed))
            if seed % 4:
                continue

            lin, way = eb.linearize(program, INPUTS, wrt=wrt, **how), np.array([1.0, -2, 3, 5])
            slope = np.asarray(found.gradient[wrt]) @ way
            assert lin.jvp({wrt: way})["misfit"] == pytest.approx(slope, rel=1e-11), seed
            assert lin.vjp({"misfit": 1})[wrt].values @ way == pytest.approx(slope, rel=1e-11), seed
            if wrt == "rain":
                # The misfit is a quadratic in it.
                moved = eb.gradient(program, INPUTS | {wrt: INPUTS[wrt] + way}, wrt=wrt, **how)
                change = np.asarray(moved.gradient[wrt]) - np.asarray(found.gradient[wrt])
                np.testing.assert_allclose(lin.hvp({wrt: way})[wrt], change, 1e-9, 1e-9, str(seed))
