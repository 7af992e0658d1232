"""Whether joined files have left one out. Cells that are far apart would become neighbours."""

from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.files.grids import rounding_of
from ebbtide.files.roles import NAMES, has_dates, matches, stated_role, wraps
from ebbtide.files.values import holds_times

#: Steps that differ by no more than this factor are alike, as rounded or gently stretched ones are.
ALIKE = 1.1
#: Months differ by less than this factor, and a missing record makes a step longer by more.
SKIPPED = 1.5
#: Times are still regular if no more than this part of the steps within the files are long.
RARE = 0.1


def gaps(files: Sequence[Any], whole: Any, dims: Sequence[Any]) -> Iterator[str]:
    """Why a file may be missing from those that have been joined along these axes."""
    faced = [dim for dim in dims if _has_faces(files, dim)]
    for dim in faced:
        if whole.sizes[f"{dim}p1"] > whole.sizes[dim] + 1:
            yield (
                f"tiles are missing along `{dim}`, since some that would be neighbours share no "
                f"face in `{dim}p1`"
            )
    for dim in (dim for dim in dims if dim not in faced):
        if (cells := whole[dim].values).dtype.kind in "fiu" or holds_times(cells):
            for at in np.flatnonzero(_doubts(files, whole, dim)):
                yield (
                    f"a file may be missing along `{dim}`, since nothing shows that {cells[at]} "
                    f"and {cells[at + 1]} are neighbours"
                )
    for stated in (dict(_stated_sizes(file)) for file in files):
        # One tile's records may be joined, as its file may be opened.
        are_tiles = any(dim in dims or f"{dim}p1" in dims for dim in stated)
        for dim, count in stated.items():
            if are_tiles and whole.sizes.get(dim, count) < count:
                yield (
                    f"tiles are missing along `{dim}`, since they have {whole.sizes[dim]} of the "
                    f"{count} cells that they state"
                )


def _doubts(files: Sequence[Any], whole: Any, dim: Any) -> NDArray[np.bool_]:
    """For each cell but the last, whether something may be missing after it."""
    cells = whole[dim].values
    is_seam = _seams([x[dim].values for x in files], cells)
    if (apart := _between_bounds(whole, dim)) is None:
        return _long_steps(whole, dim, is_seam)
    # Running means overlap, and daytime means are apart within a file too. Their steps must decide.
    is_gap = is_seam & (apart > 0) & ~(apart[~is_seam] > 0).any()
    return np.asarray(is_gap | _long_steps(whole, dim, is_seam & (apart != 0)))


def _long_steps(whole: Any, dim: Any, is_open: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Among the open ones, where no bounds show what is missing."""
    cells = whole[dim].values
    if not is_open.any():
        return is_open
    steps = abs(np.diff(cells.astype(float) if cells.dtype.kind in "iu" else cells))
    if has_dates(whole[dim]) or stated_role(whole[dim]) == "time" or matches(NAMES["time"], dim):
        # Each record bears its time, and readings come when they will. Only a broken beat is a gap.
        beat = np.sort(steps)[len(steps) // 4]  # A year or a run may end with a short step.
        meant = steps[~is_open]
        is_regular = np.count_nonzero(meant >= SKIPPED * beat) <= RARE * len(meant)
        return is_open & is_regular & np.asarray(steps >= SKIPPED * meant.max(initial=beat), bool)
    if len(steps) == 1:
        return is_open & (cells.dtype.kind not in "iu" or steps[0] != 1)
    is_longer = np.zeros_like(is_open)
    is_longer[1:] |= steps[1:] > ALIKE * steps[:-1]
    is_longer[:-1] |= steps[:-1] > ALIKE * steps[1:]
    return is_open & is_longer


def _seams(parts: Sequence[NDArray[Any]], cells: NDArray[Any]) -> NDArray[np.bool_]:
    """The steps from cell to cell that lie in no one part."""
    is_seam = np.ones(len(cells) - 1, bool)
    way = slice(None, None, 1 if cells[0] <= cells[-1] else -1)
    rising = cells[way]
    for part in filter(len, parts):
        first, last = rising.searchsorted(part.min()), rising.searchsorted(part.max(), "right") - 1
        is_seam[way][first:last] = False
    return is_seam


def _between_bounds(whole: Any, dim: Any) -> NDArray[np.float64] | None:
    """What CF's bounds leave between each cell and the next, beyond their rounding. It is
    negative where they overlap, and NaN beside an instant, which shows no gap."""
    name = str(whole[dim].attrs.get("bounds", whole[dim].encoding.get("bounds")))
    edges = whole.variables.get(name)
    if edges is None or edges.dims[:1] != (dim,) or edges.ndim != 2:
        return None
    ends = edges.values
    if holds_times(ends):
        ends = np.asarray(ends - ends[0, 0], "timedelta64[us]") / np.timedelta64(1, "s")
    elif ends.dtype.kind in "fiu":
        ends = ends.astype(float)
        if wraps(str(dim), whole[dim].variable):
            centres = whole[dim].values[:, None]
            ends = centres + (ends - centres + 180) % 360 - 180
    else:
        return None
    low, high = ends.min(axis=1), ends.max(axis=1)
    has_width = low < high
    apart = np.maximum(low[1:] - high[:-1], low[:-1] - high[1:])
    # A day may end at 23:59:59.
    slack = (
        1.0
        if holds_times(edges)
        else rounding_of(ends, (high - low)[has_width].min(initial=np.inf)).max()
    )
    return np.where(
        abs(apart) <= slack, 0.0, np.where(has_width[1:] & has_width[:-1], apart, np.nan)
    )


def _has_faces(files: Sequence[Any], cells: Any) -> bool:
    """A tile of MITgcm's has the faces at both its ends, so each gap leaves one face too many."""
    faces = f"{cells}p1"
    return all(faces in x.indexes and x.sizes[faces] == x.sizes[cells] + 1 for x in files)


def _stated_sizes(tile: Any) -> Iterator[tuple[Any, int]]:
    """Of the whole grid, as MITgcm and FMS write them. Only these show a gap at its edge."""
    if "tile_number" in tile.attrs:
        sizes = {"X": tile.attrs.get("Nx"), "Y": tile.attrs.get("Ny")}
        yield from ((dim, int(x)) for dim, x in sizes.items() if isinstance(x, int | np.integer))
    for dim in tile.indexes:
        ends = np.ravel(tile[dim].attrs.get("domain_decomposition", ()))
        if len(ends) == 4 and ends.dtype.kind in "iu":
            yield dim, int(ends[1] - ends[0] + 1)
