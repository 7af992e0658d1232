"""Times what is done before a job's first step, for the coastal physics and for ten times it.

The model grows in two ways. An ensemble puts ten seas in each stretch between messages, which
makes long kernels. Ten sub-steps, each a little different, make many kernels.

A stage's time is a difference between whole calls: planning with and without kernels gives the
fusing, and a short gradient on a cold and then a warm cluster gives rustc. All run on one core.
"""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.models.coastal_model import Sea, State

RANKS = 4
MODELS = {"coastal": (1, 1), "ten seas": (10, 1), "ten sub-steps": (1, 10)}


def model(comm: eb.Comm, inputs: eb.Inputs, members: int, sub_steps: int) -> None:
    eb.default_wrt("depth", "log_drag", "log_mix")
    sea = Sea(comm, inputs)

    def exchange(pairs: list[tuple[Any, Any]]) -> list[tuple[Any, Any]]:
        padded = sea.grid.exchange(*(field for pair in pairs for field in pair))
        return list(zip(padded[::2], padded[1::2], strict=True))

    def altered(state: State, times: int) -> State:
        """Sub-steps that were alike would share their kernels."""
        for _ in range(times):
            state = state._replace(eta=state.eta - 0.001 * state.eta**2)
        return state

    def step(states: list[State], n: Any) -> list[State]:
        for sub_step in range(sub_steps):
            flows = exchange([sea.momentum(altered(state, sub_step)) for state in states])
            states = [old._replace(u=u, v=v) for old, (u, v) in zip(states, flows, strict=True)]
            moved = [sea.transport(altered(s, sub_step), inputs["tide"][n]) for s in states]
            news = zip(states, exchange(moved), strict=True)
            states = [old._replace(eta=eta, salt=salt) for old, (eta, salt) in news]
        return states

    rest = sea.at_rest()
    start = [rest._replace(salt=rest.salt + 0.1 * member) for member in range(members)]
    for end in eb.time_loop(step, start, steps=len(inputs["tide"])):
        eb.add_misfit(sea.grid.interior(end.salt) ** 2)


def seconds(function: Callable[[], object]) -> float:
    started = time.perf_counter()
    function()
    return time.perf_counter() - started


def stages(members: int, sub_steps: int, repeats: int) -> list[float]:
    inputs = make_inputs(Case(nx=64, ny=32, steps=2, gauges=4, observe_every=1))
    function = partial(model, members=members, sub_steps=sub_steps)
    traced = eb.trace(function, inputs, ranks=RANKS)

    def least(call: Callable[[], object]) -> float:
        return min(seconds(call) for _ in range(repeats))

    tracing = least(lambda: eb.trace(function, inputs, ranks=RANKS))
    differentiating = least(lambda: eb.plan(traced, inputs, interpret=True))
    fusing = least(lambda: eb.plan(traced, inputs)) - differentiating
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        run = partial(eb.gradient, traced, inputs, cluster=cluster, fresh=True, progress=False)
        compiling = seconds(run) - least(run)
    return [tracing, differentiating, fusing, compiling]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--core", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=3, help="the least time counts")
    given = parser.parse_args()
    os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[given.core]])
    print("Seconds (times those of the first row)\n")
    print("| Model | Trace | Differentiate and plan | Fuse | rustc |\n" + "|---" * 5 + "|")
    first: list[float] = []
    for name, size in MODELS.items():
        times = stages(*size, given.repeats)
        first = first or times
        cells = (f"{now:.3f} ({now / base:.1f})" for now, base in zip(times, first, strict=True))
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
