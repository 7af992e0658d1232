"""Requests that are completed by `test`, `waitany` and `waitsome`, in loops and branches."""

import numpy as np
import pytest

import ebbtide as eb


def posted(comm, inputs):
    """Two receives, of `x` and `2 * x`."""
    for factor in (1, 2):
        comm.send(factor * inputs["x"][:], (comm.rank + 1) % comm.size)
    return [comm.irecv(3, (comm.rank - 1) % comm.size) for _ in range(2)]


def both(requests):
    return eb.waitany(requests)[1] + eb.waitany(requests)[1]


def any_in_a_loop(requests, x):
    return eb.for_loop(lambda s, _: (s[0] + eb.waitany(s[1])[1], s[1]), (0 * x, requests), 2)[0]


def any_in_each_step(requests, x):
    return eb.time_loop(lambda s, n: (s[0] + eb.waitany(s[1])[1], s[1]), (0 * x, requests), 2)[0]


def some_in_a_loop(requests, x):
    def body(state):
        done, data = eb.waitsome(state[2])
        return state[0] + done.sum(), state[1] + sum(data), state[2]

    return eb.while_loop(lambda s: s[0] < 2, body, (0, 0 * x, requests), most=2)[1]


def polled_in_a_body(requests, x):
    start = False, 0 * x, requests[0]
    data = eb.while_loop(lambda s: ~s[0], lambda s: (*s[2].test(), s[2]), start, most=3)[1]
    return data + requests[1].wait()


def one_in_the_loop_and_one_after(requests, x):
    total, requests = eb.for_loop(lambda s, _: (eb.waitany(s[1])[1], s[1]), (x, requests), 1)
    return total + both(requests)


def in_the_first_branch(requests, x):
    return eb.when(x[0] > 0, lambda: eb.waitany(requests)[1], lambda: 0 * x) + both(requests)


def in_the_second_branch(requests, x):
    return eb.when(x[0] > 0, lambda: 0 * x, lambda: eb.waitany(requests)[1]) + both(requests)


def one_in_each_branch(requests, x):
    first, second = (lambda r=r: eb.waitany([r])[1] for r in requests)
    return eb.when(x[0] > 0, first, second) + both(requests)


def in_nested_branches(requests, x):
    def inner():
        return eb.when(x[0] > 0, lambda: requests[1].test()[1], lambda: 0 * x)

    return eb.when(x[1] > 0, inner, lambda: 0 * x) + both(requests)


def returned_by_a_branch(requests, x):
    data, left = eb.when(
        x[0] > 0, lambda: (eb.waitany(requests)[1], requests), lambda: (0 * x, requests)
    )
    return data + both(left)


def in_a_branch_of_a_loop(requests, x):
    def body(state, turn):
        total, left = state
        return total + eb.when(turn % 2 == 0, lambda: eb.waitany(left)[1], lambda: 0 * x), left

    return eb.for_loop(body, (0 * x, requests), 4)[0]


@pytest.mark.parametrize(("ranks", "sign"), [(1, 1), (3, -1)])
@pytest.mark.parametrize(
    "complete",
    [
        any_in_a_loop,
        any_in_each_step,
        some_in_a_loop,
        polled_in_a_body,
        one_in_the_loop_and_one_after,
        in_the_first_branch,
        in_the_second_branch,
        one_in_each_branch,
        in_nested_branches,
        returned_by_a_branch,
        in_a_branch_of_a_loop,
    ],
)
def test_each_message_is_received_once(gradient, complete, ranks, sign):
    def model(comm, inputs):
        eb.add_misfit(complete(posted(comm, inputs), inputs["x"][:]), compare=False)

    result = gradient(model, {"x": np.array([sign, 1.0, 2])}, wrt="x", ranks=ranks, interpret=True)
    assert result.misfit == 3 * ranks * (sign + 3)
    assert result.gradient["x"].values.tolist() == [3 * ranks] * 3


def test_a_loops_test_may_poll(forward):
    def model(comm, inputs):
        start = comm.ibarrier(), 0
        barrier, _ = eb.while_loop(
            lambda s: ~s[0].test()[0], lambda s: (s[0], s[1] + 1), start, most=9
        )
        done = barrier.test()[0]
        if comm.rank == 0:
            eb.record("done", done)

    assert forward(model, {}, ranks=3, interpret=True).outputs["done"] == 1


def test_a_request_that_a_loop_does_not_carry_is_refused():
    def model(comm, inputs):
        requests = posted(comm, inputs)
        eb.for_loop(lambda total, _: total + eb.waitany(requests)[1], eb.zeros(3), 2)

    with pytest.raises(eb.TraceError, match=r"may complete `requests\[0\]`, so carry"):
        eb.trace(model, {"x": np.ones(3)})


def polled(requests, x):
    for request in requests:
        request.test()
    return requests


def awaited(requests, x):
    requests[1].wait()
    return requests


def awaited_in_one_branch(requests, x):
    eb.when(x[0] > 0, requests[0].wait, lambda: 0 * x)
    return requests


def awaited_in_each_step(requests, x):
    return eb.time_loop(lambda left, n: awaited(left, x), requests, 2)


def one_of_them(requests, x):
    eb.waitany(requests)
    return requests


def some_of_them(requests, x):
    eb.waitsome(requests)
    return requests


def polled_by_a_loops_test(requests, x):
    return eb.while_loop(lambda left: ~left[0].test()[0], lambda left: left, requests, most=3)


def polled_in_a_loop(requests, x):
    return eb.for_loop(lambda left, _: polled(left, x), requests, 3)


def one_in_each_step(requests, x):
    return eb.time_loop(lambda left, n: one_of_them(left, x), requests, 3)


def polled_in_one_branch(requests, x):
    eb.when(x[0] > 0, lambda: polled(requests, x) and None)
    return requests


def polled_in_the_other_branch(requests, x):
    return eb.when(x[0] > 0, lambda: requests, lambda: polled(requests, x))


def polled_in_nested_loops(requests, x):
    return eb.time_loop(lambda left, n: polled_in_a_loop(left, x), requests, 2)


@pytest.mark.parametrize(("ranks", "sign"), [(1, 1), (3, -1)])
@pytest.mark.parametrize(
    "complete",
    [
        polled,
        awaited,
        awaited_in_one_branch,
        awaited_in_each_step,
        one_of_them,
        some_of_them,
        polled_by_a_loops_test,
        polled_in_a_loop,
        one_in_each_step,
        polled_in_one_branch,
        polled_in_the_other_branch,
        polled_in_nested_loops,
    ],
)
def test_a_wait_gives_what_came_earlier(gradient, complete, ranks, sign):
    def model(comm, inputs):
        statuses = eb.Status(), eb.Status()
        once, twice = eb.waitall(complete(posted(comm, inputs), inputs["x"][:]), statuses)
        for status in statuses:
            eb.check((status.source == (comm.rank - 1) % comm.size) & (status.count == 3), "lost")
        eb.add_misfit(once + 10 * twice, compare=False)

    result = gradient(model, {"x": np.array([sign, 1.0, 2])}, wrt="x", ranks=ranks, interpret=True)
    assert result.misfit == 21 * ranks * (sign + 3)
    assert result.gradient["x"].values.tolist() == [21 * ranks] * 3


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_sum_is_tested_in_one_step_and_awaited_in_the_next(gradient, ranks):
    def model(comm, inputs):
        mine = inputs["x"][6 * comm.rank // comm.size : 6 * (comm.rank + 1) // comm.size]

        def step(total, n):
            later = comm.isum(mine * total.wait())
            later.test()
            return later

        eb.add_misfit(eb.time_loop(step, comm.isum(mine), 2).wait())

    result = gradient(model, {"x": np.arange(6.0)}, wrt="x", ranks=ranks, interpret=True)
    assert result.misfit == 15**3
    assert result.gradient["x"].values.tolist() == [3 * 15**2] * 6


@pytest.mark.parametrize("is_traced", [False, True])
@pytest.mark.parametrize("way", ["waitany", "in a loop", "waitsome"])
def test_a_receive_from_no_rank_completes_once(forward, way, is_traced):
    def model(comm, inputs):
        nobody = eb.PROC_NULL + 0 * inputs["i"][...] if is_traced else eb.PROC_NULL
        requests = [comm.irecv((), 0), comm.irecv((), nobody)]
        comm.send(1.0, 0)

        def count(state, turn):
            counts, left = state
            if way == "waitsome":
                return counts + eb.waitsome(left)[0], left
            return counts + (eb.waitany(left)[0] == np.arange(2)), left

        state = eb.zeros(2), requests
        if way == "in a loop":
            state = eb.for_loop(count, state, 3)
        else:
            state = count(count(count(state, 0), 1), 2)
        eb.record("counts", state[0])

    assert forward(model, {"i": 1}, interpret=True).outputs["counts"].values.tolist() == [1, 1]


def test_waitany_passes_over_what_was_awaited(forward):
    def model(comm, inputs):
        requests = [comm.isend(1.0, 0), comm.irecv((), eb.PROC_NULL), comm.irecv((), 0)]
        eb.waitall(requests[:2])
        eb.record("order", np.stack([eb.waitany(requests)[0] for _ in range(2)]))

    assert forward(model, {}, interpret=True).outputs["order"].values.tolist() == [2, -1]


def test_a_loop_may_wait_once_for_a_request_that_it_does_not_carry(forward):
    def model(comm, inputs):
        once, twice = posted(comm, inputs)

        def step(total, n):
            return total + eb.when(n == 1, once.wait, lambda: 0 * total)

        eb.add_misfit(eb.time_loop(step, twice.wait(), 3))

    assert forward(model, {"x": np.ones(3)}, interpret=True).misfit == 9


def test_a_grids_own_loop_carries_a_request_that_it_polls(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (4, 4), exchange_every=1)

        def step(state, n):
            return polled(state[0], None), 2 * grid.exchange(state[1])

        start = posted(comm, inputs), eb.ones(grid.padded_shape)
        requests, field = grid.time_loop(step, start, 2)
        eb.add_misfit(sum(eb.waitall(requests)).sum() + field.sum())

    assert forward(model, {"x": np.ones(3)}, interpret=True).misfit == 9 + 4 * 16
