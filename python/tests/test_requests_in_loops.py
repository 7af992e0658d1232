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
        eb.add_misfit(complete(posted(comm, inputs), inputs["x"][:]), own=True)

    result = gradient(model, {"x": np.array([sign, 1.0, 2])}, wrt="x", ranks=ranks, interpret=True)
    assert result.misfit == 3 * ranks * (sign + 3)
    assert result.gradient["x"].values.tolist() == [3 * ranks] * 3


def test_a_loops_test_may_poll(forward):
    def model(comm, inputs):
        start = comm.ibarrier(), 0
        barrier, _ = eb.while_loop(
            lambda s: ~s[0].test()[0], lambda s: (s[0], s[1] + 1), start, most=9
        )
        eb.record("done", barrier.test()[0])

    assert forward(model, {}, ranks=3, interpret=True).outputs["done"] == 1


def test_a_request_that_a_loop_does_not_carry_is_refused():
    def model(comm, inputs):
        requests = posted(comm, inputs)
        eb.for_loop(lambda total, _: total + eb.waitany(requests)[1], eb.zeros(3), 2)

    with pytest.raises(eb.TraceError, match=r"may complete `requests\[0\]`, so carry"):
        eb.trace(model, {"x": np.ones(3)})
