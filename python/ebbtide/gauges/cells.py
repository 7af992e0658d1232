"""The shapes of a map's cells, from their centres. A centre is NaN if it has no position."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

#: In cells, how far past the end of the grid a rounded position may lie.
EDGE = 1e-3
# A step from a cell that is so many times its other one crosses a hole in the coordinates.
LEAP = 10
#: In cells, how far a copy's centre may lie from its original's. Single precision needs that.
SAME = 0.05


class Sites(NamedTuple):
    #: Each point's rows and columns from the centre of its cell.
    offsets: NDArray[Any]
    is_off_the_grid: NDArray[Any]
    #: Whether it lies where cells have no position.
    is_in_a_hole: NDArray[Any]


def nearest(centres: NDArray[Any], among: NDArray[Any], points: NDArray[Any]) -> tuple[Any, Any]:
    """Each point's cell, and how far it is from that."""
    from scipy.spatial import KDTree

    distance, found = KDTree(centres[among], balanced_tree=False).query(points)
    return np.argwhere(among)[found], distance


def sites(centres: NDArray[Any], cells: NDArray[Any], points: NDArray[Any]) -> Sites:
    """Where points lie, beside the cells that are nearest to them."""
    offsets = points - centres[*cells.T]
    distinct, each = np.unique(
        np.ravel_multi_index(cells.T, centres.shape[:2]), return_inverse=True
    )
    sides, is_edge, is_hole = _sides(centres, distinct)
    for at, axis, side in np.argwhere(is_edge):
        outward = (2 * side - 1) * sides[at, axis, side]
        is_edge[at, axis, side] = not _closes(centres, distinct[at], axis, outward)
    is_far = np.square(offsets).sum(1) > np.square(sides.mean(2)).sum((1, 2))[each]
    along = np.einsum("pk,pka->pa", offsets, np.linalg.pinv(sides.mean(2))[each])
    # Where the grid is stretched, the steps on the point's own side measure it.
    quarters = np.stack([sides[:, [0, 1], [row, column]] for row, column in np.ndindex(2, 2)], 1)
    along = np.einsum("pk,pka->pa", offsets, np.linalg.pinv(quarters)[each, (along > 0) @ [2, 1]])
    has_passed = np.stack([-along, along], axis=-1) > 0.5 + EDGE
    is_off = (has_passed & is_edge[each]).any((1, 2)) | (is_far & ~is_hole.any((1, 2))[each])
    return Sites(along, is_off, ~is_off & ((has_passed & is_hole[each]).any((1, 2)) | is_far))


def _sides(centres: NDArray[Any], numbers: NDArray[Any]) -> tuple[Any, Any, Any]:
    """By cell and axis, the steps before and after it, and whether an edge or a hole lies there.
    The cell is then taken to be as long on that side as on the other."""
    shape = centres.shape[:2]
    cells = np.transpose(np.unravel_index(numbers, shape))
    ways = np.array([[-1], [1]])
    ends = cells[:, None, None] + np.eye(2, dtype=int)[:, None] * ways
    is_edge = (ends != ends % shape).any(-1)
    steps = ways * (centres[*np.moveaxis(ends % shape, -1, 0)] - centres[*cells.T][:, None, None])
    lengths = np.where(is_edge, np.nan, np.linalg.norm(steps, axis=-1))
    is_sound: Any = np.isfinite(lengths) & ~(lengths > LEAP * lengths[..., ::-1])
    steps = np.where(is_sound[..., None], steps, steps[:, :, ::-1])
    for axis, is_alone in enumerate(~is_sound.any(-1).T):
        if is_alone.any():
            steps[is_alone, axis] = _near_steps(centres, cells[is_alone], axis)[:, None]
    return steps, is_edge, ~is_sound & ~is_edge


def _closes(centres: NDArray[Any], number: int, axis: int, step: NDArray[Any]) -> bool:
    """Whether a step past the end of a line of cells comes to another of them. The line then has
    no edge, though its bend leaves a sliver between those two."""
    row, column = divmod(number, centres.shape[1])
    line = centres[row] if axis else centres[:, column]
    return bool((np.square(line - centres[row, column] - step).sum(-1) < step @ step / 4).any())


def _near_steps(centres: NDArray[Any], cells: NDArray[Any], axis: int) -> Any:
    """For cells between two holes, the nearest steps along an axis that are known."""
    steps = np.diff(centres, axis=axis)
    is_known: Any = np.isfinite(steps).all(axis=-1)
    if not is_known.any():
        return np.zeros((len(cells), centres.shape[-1]))
    return steps[*nearest(np.moveaxis(np.indices(is_known.shape), 0, -1), is_known, cells)[0].T]


def originals(centres: NDArray[Any], wet: NDArray[Any]) -> NDArray[Any]:
    """For each cell, the flat number of the one that stands for it. A grid that closes on itself
    may repeat cells along its edges. Of those with one centre, a wet one stands for a dry one, and
    otherwise that which is further from the edges, since the copies' values are often left at 0."""
    from scipy.spatial import KDTree

    found = np.arange(wet.size)
    known = np.flatnonzero(np.isfinite(centres).all(axis=-1))
    flat = centres.reshape(wet.size, -1)
    rows, columns = (np.minimum(z, np.flip(z)) for z in np.indices(wet.shape))  # From the edges
    rings = np.minimum(rows, columns).ravel()[known]
    worth = (wet * wet.size + rows + columns).ravel()
    tree = KDTree(flat[known], balanced_tree=False, compact_nodes=False)
    for ring in range(rings.min(initial=wet.size), min(wet.shape)):
        cells = known[rings == ring]
        sizes = np.linalg.norm(_sides(centres, cells)[0], axis=-1).min((1, 2))
        groups = tree.query_ball_point(flat[cells], SAME * sizes, return_sorted=True)
        twins = [(cell, known[x]) for cell, x in zip(cells, groups, strict=True) if len(x) > 1]
        if not twins:
            break
        for cell, group in twins:
            found[cell] = group[worth[group].argmax()]
    return found.reshape(wet.shape)
