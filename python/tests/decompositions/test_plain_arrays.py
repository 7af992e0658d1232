"""Plain arrays and masks that meet a rank's cells."""

import numpy as np
import pytest
from divided import WEIGHTS, assert_one_misfit, assert_refused, on_grid, score_after, share

import ebbtide as eb

RIGHT, WRONG = [], []


@RIGHT.append
def pieces_of_plain_fields(comm, inputs):
    grid, f = on_grid(comm, inputs)
    y, x = np.mgrid[grid.tile]
    score_after(
        grid,
        lambda f: f * np.cos(y * 0.1) + np.exp(-((x - 5) ** 2) - (y - 4) ** 2),
        f * WEIGHTS[grid.tile],
    )


@RIGHT.append
def pieces_of_plain_vectors(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid,
        lambda s: s * np.cos(np.arange(12))[grid.tile[0], None] + np.arange(12)[grid.tile[1]],
        f,
    )


@RIGHT.append
def a_mask_of_own_cells(comm, inputs):
    mine = np.zeros(24)
    mine[share(comm)] = 1
    eb.add_misfit(mine * inputs["x"][...] ** 2)


@RIGHT.append
def a_masked_allreduce(comm, inputs):
    mine = np.zeros(24, bool)
    mine[share(comm)] = 1
    eb.add_misfit(comm.allreduce(np.where(mine, inputs["x"][...] ** 2, 0)) ** 2)


@RIGHT.append
def weights_of_two_gauges_in_a_cell(comm, inputs):
    grid, f = on_grid(comm, inputs)
    q = grid.bilinear_gauges([1.2, 1.4, 8.5, 5.5], [2.2, 2.6, 9.1, 5.5])
    eb.add_misfit(
        np.array([1.0, 2, 3, 4])[q.own] * (q.sample(grid.exchange(f)) - inputs["x"][q.own]) ** 2
    )


@WRONG.append
def the_wrong_piece(comm, inputs):
    _, f = on_grid(comm, inputs)
    eb.add_misfit(f * WEIGHTS[: f.shape[0], : f.shape[1]])


@WRONG.append
def a_rim_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape)
    w[1:-1, 1:-1] = 1
    eb.add_misfit(w * f**2)


@WRONG.append
def a_rim_within_a_sum(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape, bool)
    w[1:-1, 1:-1] = 1
    eb.add_misfit(grid.sum(np.where(w, f, 0)))


@WRONG.append
def a_bump_on_every_tile(comm, inputs):
    grid, f = on_grid(comm, inputs)
    w = np.zeros(grid.tile_shape)
    w[1, 1] = 1
    score_after(grid, lambda s: s * f, w)


@WRONG.append
def local_coordinates(comm, inputs):
    grid, f = on_grid(comm, inputs)
    score_after(
        grid, lambda s: s * np.cos(np.arange(f.shape[0]))[:, None] + np.arange(f.shape[1]), f
    )


@pytest.mark.parametrize("model", RIGHT)
def test_a_right_model_has_one_misfit(forward, model):
    assert_one_misfit(forward, model)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_line(forward, model):
    assert_refused(forward, model)


@pytest.mark.parametrize("ranks", [6, 9, 144])
@pytest.mark.parametrize("name", ["the_wrong_piece", "local_coordinates"])
def test_thin_tiles_hide_no_wrong_piece(forward, name, ranks):
    assert_refused(forward, next(model for model in WRONG if model.__name__ == name), ranks)
