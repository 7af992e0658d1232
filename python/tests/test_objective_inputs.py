"""An objective has its own first values, and takes a whole field whole."""

import numpy as np
from numpy.testing import assert_allclose

import ebbtide as eb


def model(comm, inputs):
    eb.add_misfit(inputs["a"][...] ** 2 + inputs["b"][...] ** 2)


def test_a_later_change_to_the_users_arrays_changes_nothing(cluster, tmp_path):
    inputs = {"a": np.ones(2), "b": np.ones(2)}
    run = {"cluster": cluster, "progress": False, "interpret": True}
    best = eb.calibrate(model, inputs, wrt="a", mask=np.array([1, 0]), logbook=tmp_path, **run)
    with eb.value_and_gradient(model, inputs, wrt=["a", "b"], **run) as objective:
        inputs["a"] += 6
        inputs["b"] += 2
        assert_allclose(best.fields["a"], [0, 1], atol=1e-6)
        assert objective({"a": np.ones(2)})[0] == 4


def test_a_whole_field_counts_outside_the_free_cells(cluster):
    inputs = {"a": np.ones(2), "b": np.ones(2)}
    run = {"cluster": cluster, "progress": False, "interpret": True}
    with eb.value_and_gradient(model, inputs, wrt="a", mask=np.array([1, 0]), **run) as objective:
        misfit, gradient = objective({"a": np.array([1, 2.0])})
        assert (misfit, gradient["a"].values.tolist()) == (7, [2, 0])
        for same in np.zeros(1), {"a": 0.0}, {"a": np.array([0, np.nan])}:
            assert objective(same)[0] == 3
