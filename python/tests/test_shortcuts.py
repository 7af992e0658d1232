"""The compiler's shortcuts change no answer where two of them meet."""

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb


def plain_solve(lower, diagonal, upper, rhs):
    c, d = [0.0], [0.0]
    for k in range(len(rhs)):
        pivot = diagonal[k] - lower[k] * c[-1]
        d.append((rhs[k] - lower[k] * d[-1]) / pivot)
        c.append(upper[k] / pivot)
    x = [d[-1]]
    for k in range(len(rhs) - 1, 0, -1):
        x.insert(0, d[k] - c[k] * x[0])
    return np.array(x)


def test_a_solve_that_is_masked_and_then_cut(gradient):
    rng = np.random.default_rng(0)
    wet, start = rng.random((3, 4)) > 0.2, rng.uniform(5, 10, (4, 3, 4))
    mixing = rng.uniform(0.1, 0.5, (5, 3, 4))

    def run(solve, loop, mixing):
        def step(t, n):
            mixed = solve(-mixing, 1 + 2 * mixing, -mixing, np.concatenate([t, start[:1]]))
            return np.where(wet, mixed, 0.0)[:-1]

        return loop(step, start, 3) ** 2

    def model(comm, inputs):
        eb.add_misfit(run(eb.tridiagonal, eb.time_loop, inputs["mixing"][...]))

    found = gradient(model, {"mixing": mixing}, wrt="mixing", ranks=1, interpret=True)
    expected = slopes(lambda mixing: run(plain_solve, plain_loop, mixing), mixing)
    np.testing.assert_allclose(found.gradient["mixing"].values, expected, rtol=1e-10)


def test_a_box_that_is_read_back_from_within_a_box(gradient):
    def run(loop, put, start):
        def step(t, n):
            interior = np.sin(t[2:-2, 2:-2])
            faces = 2 * np.concatenate([interior[:, :1], interior], axis=1)
            t = put(t, put(np.cos(t[1:-1, 1:-1]), interior))
            return t + 1e-3 * (t[2:-2, 2:-2] * faces[:, 1:] * faces[:, :-1]).sum()

        return loop(step, start, 2) ** 2

    def plain_put(x, part):
        x = x.copy()
        x[1:-1, 1:-1] = part
        return x

    def model(comm, inputs):
        eb.add_misfit(run(eb.time_loop, lambda x, y: x.at[1:-1, 1:-1].set(y), inputs["t"][...]))

    start = np.random.default_rng(0).uniform(0.5, 1, (12, 14))
    found = gradient(model, {"t": start}, wrt="t", ranks=1, interpret=True).gradient["t"].values
    np.testing.assert_allclose(found, slopes(lambda t: run(plain_loop, plain_put, t), start))


def flagged(comm, x, n):
    eb.record("level", comm.sum(x))
    eb.when(n % 2 == 1, lambda: eb.record("level", -1.0))
    return x / 2


def in_two_stages(comm, x, n):
    eb.record("level", comm.sum(x))
    total = comm.sum(x / 2)
    eb.record("level", total)
    return x * (6 / total)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    ("step", "levels"), [(flagged, [48, -1, 12, -1]), (in_two_stages, [24, 6, 6, 6])]
)
def test_the_last_write_of_a_step_stays(forward, step, levels, ranks):
    def model(comm, inputs):
        mine = slice(6 * comm.rank // comm.size, 6 * (comm.rank + 1) // comm.size)
        eb.add_misfit(eb.time_loop(lambda x, n: step(comm, x, n), inputs["x"][mine], 4))

    result = forward(model, {"x": np.full(6, 8.0)}, ranks=ranks, interpret=True)
    assert result.outputs["level"].values.tolist() == levels


def by_a_barrier(comm, x, serve):
    team = comm.split(comm.rank // 2)
    return lambda: serve() if comm.rank == 2 else team.barrier()


def by_a_scored_sum(comm, x, serve):
    team = comm.split(comm.rank // 2)
    return lambda: serve() if comm.rank == 2 else eb.add_misfit(0.0 * team.sum(x), own=True)


@pytest.mark.parametrize("meeting", [by_a_barrier, by_a_scored_sum])
def test_a_teams_meeting_orders_what_an_outsider_receives(gradient, meeting):
    """Rank 1 is answered before the team meets, and rank 0 asks only afterwards."""

    def model(comm, inputs):
        x = inputs["x"][comm.rank]

        def serve():
            first = comm.recv((), eb.ANY_SOURCE)
            comm.send(first, 1, tag=1)
            eb.add_misfit(10 * first + comm.recv((), eb.ANY_SOURCE), own=True)

        meet = meeting(comm, x, serve)

        def step(state, n):
            if comm.rank == 1:
                comm.send(x, 2)
                state = state + comm.recv((), 2, tag=1)
            meet()
            if comm.rank == 0:
                comm.send(x, 2)
            return state

        eb.time_loop(step, 0.0, 3)

    result = gradient(model, {"x": np.array([1.0, 2.0, 0.0])}, wrt="x", ranks=3, interpret=True)
    assert (result.misfit, result.gradient["x"].values.tolist()) == (63, [3, 30, 0])


def test_one_meeting_holds_back_the_next(forward):
    """Rank 0 asks after it meets rank 2, which first meets rank 3, which waits for an answer."""

    def model(comm, inputs):
        x = inputs["x"][comm.rank]
        first, second = (comm.split(int(comm.rank in team)) for team in ([2, 3], [0, 2]))

        def step(state, n):
            if comm.rank == 1:
                got = comm.recv((), eb.ANY_SOURCE)
                comm.send(got, 3, tag=1)
                eb.add_misfit(10 * got + comm.recv((), eb.ANY_SOURCE), own=True)
            if comm.rank == 3:
                comm.send(x, 1)
                state = state + comm.recv((), 1, tag=1)
            if comm.rank in (2, 3):
                first.barrier()
            if comm.rank in (0, 2):
                second.barrier()
            if comm.rank == 0:
                comm.send(x, 1)
            return state

        eb.time_loop(step, 0.0, 3)

    inputs = {"x": np.array([1.0, 0.0, 0.0, 2.0])}
    assert forward(model, inputs, ranks=4, interpret=True).misfit == 63
