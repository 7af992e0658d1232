"""A body is traced once, so Python state that it changes is refused, wherever that is kept."""

import functools
import itertools
import logging
import random
import time
import types

import numpy as np
import pytest

import ebbtide as eb

# What to set up, the body of `tick(x)`, which the step calls, and what the refusal names.
HIDDEN = [
    ("t = 0.0", "global t; t += 0.5", "`t`"),
    ("calls = [0]", "calls[0] += 1; return x * (calls[0] > 100)", "`calls[0]`"),
    ("held = {'time': 0}", "held['time'] += 1", "`held['time']`"),
    ("history = []", "history.append(x)", "`history`"),
    ("seen = set()", "seen.add(len(seen))", "`seen`"),
    ("sea = types.SimpleNamespace(t=0)", "sea.t += 1", "`sea.t`"),
    ("class Sea: t = 0\nsea = Sea()", "type(sea).t += 1", "`Sea.t`"),
    ("class Sea: __slots__ = ('t',)\nsea = Sea(); sea.t = 0", "sea.t += 1", "`sea.t`"),
    ("class Sea:\n t = 0\n def go(self): self.t += 1\ngo = Sea().go", "go()", "`self.t`"),
    ("def go(calls=[]): calls.append(1)", "go()", "`calls`"),
    ("def go(): go.calls += 1\ngo.calls = 0", "go()", "`go.calls`"),
    ("clock = types.ModuleType('clock'); clock.t = 0", "clock.t += 1", "`clock.t`"),
    ("go = functools.partial(list.append, [])", "go(1)", "`go.args[0]`"),
    ("plain = np.ones(3)", "plain[1:] *= 2", "`plain`"),
    ("turns = itertools.count()", "next(turns)", "`turns`"),
    ("tides = iter(np.zeros(9).tolist())", "return x + next(tides)", "`tides`"),
    ("tides = iter(np.zeros(9))", "return x + next(tides)", "`tides`"),
    ("tides = (0.0 for i in range(9))", "return x + next(tides)", "`tides"),
    ("tides = itertools.cycle([1.0, 2.0])", "return x + next(tides)", "called again"),
    ("tides = [1.0]", "return x + tides.pop()", "IndexError"),
    ("rng = np.random.default_rng(0)", "return x * (rng.random() < 2)", "draws from `rng`"),
    ("", "return x + random.random()", "draws from `random`"),
    ("", "return x + np.random.rand()", "draws from `np.random`"),
    ("", "return x + np.random.default_rng().random()", "sea.py:3: this line"),
    ("", "return x + time.perf_counter()", "sea.py:3: this line"),
    ("first = True", "global first; y = x / 2 if first else x; first = False; return y", "again"),
    ("old = 0.0", "global old; y = x - old; old = x; return y", "sea.py:3: this line"),
]
LOOPS = {
    "time_loop": lambda step, x: eb.time_loop(lambda x, n: step(x), x, 3),
    "until": lambda step, x: eb.time_loop(lambda x, n: x, x, 3, until=lambda x: step(x) > 9),
    "for_loop": lambda step, x: eb.for_loop(lambda x, n: step(x), x, 3),
    "while_loop": lambda step, x: eb.while_loop(lambda x: x < 9, step, x, most=3),
}
MODULES = {m.__name__: m for m in (functools, itertools, random, time, types)} | {"np": np}


@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize(("setup", "line", "named"), HIDDEN)
def test_state_in_a_called_function_is_refused(setup, line, named, loop):
    names = {"__name__": __name__, **MODULES}
    exec(setup, names)
    exec(compile(f"\ndef tick(x):\n    {line}", "sea.py", "exec"), names)
    tick = names["tick"]

    def step(x):
        new = tick(x)
        return x if new is None else new

    def model(comm, inputs):
        LOOPS[loop](step, inputs["x"][...])

    with pytest.raises(eb.TraceError, match=r"^(test_hidden_state|sea)\.py:\d+: ") as caught:
        eb.trace(model, {"x": 1.0})
    assert named in str(caught.value)


def test_state_that_only_one_rank_keeps_is_refused():
    def model(comm, inputs):
        rows = itertools.count()

        def step(x, n):
            if comm.rank == 5:
                eb.add_misfit(x - inputs["observed"][next(rows)])
            return x + 1

        eb.time_loop(step, 0.0, 3)

    with pytest.raises(eb.TraceError, match="changes `rows`"):
        eb.trace(model, {"observed": np.ones(3)}, ranks=8)


def test_a_branch_may_not_set_a_plain_value():
    def model(comm, inputs):
        options = {"drag": 1.0}
        eb.when(inputs["x"] > 0, lambda: options.update(drag=2.0))

    with pytest.raises(eb.TraceError, match=r"this branch changes `options\['drag'\]`"):
        eb.trace(model, {"x": 1.0})


def test_scratch_space_caches_and_logs_are_no_state(forward, caplog):
    caplog.set_level(logging.INFO)
    log = logging.getLogger("sea")

    class Sea:
        def __init__(self):
            self.work, self.tables = np.zeros(2), {}

        @functools.cached_property
        def weights(self):
            return np.array([1.0, np.nan])

        def step(self, x, n):
            log.info("tracing")
            self.work[:] = self.tables.setdefault("rate", 2.0)
            self.flux = x * self.work
            return np.fmax(self.flux * self.weights, 0)

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(Sea().step, np.ones(2), 3))

    assert forward(model, {}, interpret=True).misfit == 8


def test_ranks_that_go_through_the_same_lines_are_checked_once(capsys):
    def model(comm, inputs):
        def step(x, n):
            print(comm.rank, end=" ")
            return comm.sum(x) + 1

        eb.time_loop(step, 0.0, 3)

    eb.trace(model, {}, ranks=4)
    assert capsys.readouterr().out == "0 0 1 2 3 "
