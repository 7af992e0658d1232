"""Plain arguments mean what they mean in NumPy and MPI."""

import numpy as np
import pytest

import ebbtide as eb


@pytest.mark.parametrize("at", [np.s_[:, 1], np.s_[..., 1], np.s_[1, ..., 0], np.s_[:, 1, 1:]])
def test_a_record_goes_where_numpy_would_put_it(forward, at):
    right = np.full((2, 2, 2), np.nan)
    part = np.arange(right[at].size, dtype=float).reshape(right[at].shape)
    right[at] = part
    found = forward(lambda comm, inputs: eb.record("a", part, shape=right.shape, at=at), {})
    np.testing.assert_array_equal(found.outputs["a"], right)


def test_a_missing_neighbour_from_a_table_is_no_wildcard():
    with pytest.raises(eb.TraceError, match="there is no rank -1"):
        eb.trace(lambda comm, inputs: comm.recv((), np.array([-1, 0])[0]) and None, {})
