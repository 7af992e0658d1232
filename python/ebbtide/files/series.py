"""Series and data frames are taken by position, so their labels must not say otherwise."""

from collections.abc import Mapping
from typing import Any

from ebbtide.errors import InputError


def times_of(given: Any) -> Any:
    """The dates or durations that index a series or a data frame, as a variable."""
    if not _is_pandas(given) or given.index.dtype.kind not in "mM":
        return None
    import xarray

    index = given.index.tz_convert(None) if getattr(given.index, "tz", None) else given.index
    return xarray.Variable("time", index.to_numpy())


def check_indexes(
    what: str, given: Any, others: Mapping[str, Any], *, cell_by_cell: bool = False
) -> None:
    """`others` may be of any kind. With `cell_by_cell`, it is known to be paired with them."""
    times = times_of(given)
    if times is not None and not cell_by_cell and len(times) > 1 and (times[1:] < times[:-1]).all():
        raise InputError(f"the times of {what} fall: use `sort_index()`, or `to_xarray()`")
    for name, other in others.items():
        if not _is_pandas(given) and not _is_pandas(other):
            continue
        for at, ours in _indexes(None, given).items():
            axes = _indexes(name, other)
            if at in axes and ours.equals(axes[at]):
                continue
            for theirs in axes.values():
                is_other = (
                    ours.name is not None and ours.name == theirs.name and len(ours) == len(theirs)
                )
                if (
                    _clash(ours, theirs)
                    or (cell_by_cell and is_other)
                    or (cell_by_cell and ours.equals(theirs) and _is_named(ours))
                ):
                    raise InputError(
                        f"{what} has other labels than the input `{name}`, or has them in another "
                        "order: use `reindex`, or `to_numpy()` to pair them by position"
                    )


def _is_pandas(x: Any) -> bool:
    return hasattr(x, "iloc")


def _indexes(name: str | None, x: Any) -> dict[int, Any]:
    """The labels of each axis that has some, by its place from the end."""
    if _is_pandas(x):
        return dict(enumerate(x.axes, -x.ndim))
    if hasattr(x, "indexes"):
        return {at: x.indexes[dim] for at, dim in enumerate(x.dims, -x.ndim) if dim in x.indexes}
    if getattr(x, "dims", None) == (name,):
        return {-1: x.to_index_variable().to_index()}
    return {}


def _is_named(index: Any) -> bool:
    return index.name is not None or index.dtype.kind not in "iu"


def _clash(ours: Any, theirs: Any) -> bool:
    """Lists of one length are of the same things if they have the same labels, or if both have
    words, and share most."""
    if len(ours) != len(theirs) or ours.equals(theirs):
        return False
    shared = {*ours} & {*theirs}
    if all(index.inferred_type == "string" for index in (ours, theirs)):
        return 2 * len(shared) > len(ours)
    return len(shared) == len(ours)
