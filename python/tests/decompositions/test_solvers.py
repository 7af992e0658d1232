"""Mistakes round conjugate gradients, on a mesh."""

import numpy as np
import pytest
from divided import assert_refused

import ebbtide as eb

SIDE, STEPS = 16, 8
NODES = SIDE * SIDE


def make_inputs():
    k = np.arange(NODES).reshape(SIDE, SIDE)
    a, b, c, d = (z.ravel() for z in (k[:-1, :-1], k[:-1, 1:], k[1:, :-1], k[1:, 1:]))
    return {
        "triangles": np.concatenate([np.stack([a, b, c], 1), np.stack([b, d, c], 1)]),
        "storage": 0.05 + 0.01 * np.random.default_rng(0).random(NODES),
        "well": 1.0 * (np.arange(NODES) == k[3, 3]),
        "gauge": 1.0 * (np.arange(NODES) == k[4, 5]),
    }


INPUTS = make_inputs()


def aquifer(mistake=None, plain_storage=False):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, NODES, inputs["triangles"])
        well, gauge = mesh.read(inputs["well"]), mesh.read(inputs["gauge"])
        storage = 0.05 if plain_storage else mesh.read(inputs["storage"])
        blank = 0 * mesh.read_padded(inputs["well"])

        def flow(padded):
            a, b, c = mesh.at_corners(padded)
            mean = (a + b + c) / 3
            return mesh.interior(mesh.assemble(a - mean, b - mean, c - mean))

        def step(head, n):
            def matrix_times(x):
                padded, stale = mesh.exchange(x), blank.at[: len(x)].set(x)
                if mistake == "stale ghosts":
                    padded = stale
                if mistake == "stale ghosts in the last step":
                    padded = np.where(n == STEPS - 1, stale, padded)
                return storage * x + flow(padded)

            water = storage * head + well
            if mistake == "a source at a local node":
                water = water.at[7].add(1e-3)
            if mistake == "a local dot product":
                water = water + 1e-3 * np.dot(head, head) * well
            if mistake == "a sum of ghosts too":
                water = water + 1e-3 * comm.sum(mesh.exchange(head) ** 2) * well
            new = eb.conjugate_gradient(comm, matrix_times, water, guess=head)
            if mistake == "a level that only the true solution reaches":
                is_high = comm.sum(new) > 100
                drain = eb.while_loop(
                    lambda s: is_high & (s[1] < 1),
                    lambda s: (s[0].at[7].add(1), 1),
                    (0 * new, 0),
                    most=1,
                )
                new = new - drain[0]
            eb.add_misfit(gauge * (new - 1) ** 2)
            return new

        eb.time_loop(step, 0 * well, STEPS)

    return model


@pytest.mark.parametrize("plain_storage", [False, True])
def test_a_right_model_is_accepted(gradient, plain_storage):
    result = gradient(aquifer(None, plain_storage), INPUTS, wrt="well", ranks=4, interpret=True)
    assert result.provenance["rank_check"] == "proved to be that of one rank"


@pytest.mark.parametrize("plain_storage", [False, True])
@pytest.mark.parametrize(
    "mistake",
    [
        "stale ghosts",
        "stale ghosts in the last step",
        "a source at a local node",
        "a local dot product",
        "a level that only the true solution reaches",
    ],
)
def test_a_mistake_is_refused(forward, mistake, plain_storage):
    assert_refused(forward, aquifer(mistake, plain_storage), inputs=INPUTS)


def test_a_sum_of_ghosts_fails_the_job(forward):
    with pytest.raises(eb.Error, match="not zero on land, in a halo or at ghosts"):
        forward(aquifer("a sum of ghosts too"), INPUTS, ranks=4, interpret=True)


def test_a_system_that_every_rank_holds_is_refused_as_that():
    def model(comm, inputs):
        eb.add_misfit(eb.conjugate_gradient(comm, lambda x: 2 * x, inputs["storage"][:4]) ** 2)

    with pytest.raises(eb.Error, match="conjugate gradients the same system"):
        eb.trace(model, INPUTS, ranks=4)
