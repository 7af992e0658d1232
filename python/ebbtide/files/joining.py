"""Several opened files as one dataset, with every record once, and the arrays still unread."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files.grids import same_cells
from ebbtide.files.ranges import parts_of
from ebbtide.files.roles import wraps
from ebbtide.files.seams import gaps
from ebbtide.files.sources import JOINED, sources_of
from ebbtide.files.units import same_units
from ebbtide.files.values import holds_times

STRICTLY: Any = {"compat": "equals", "join": "exact", "combine_attrs": "drop_conflicts"}
#: The attributes that say what an array's numbers mean.
MEANINGS = "units", "positive", "flag_meanings", "start_index"


def joined(files: Sequence[Any], allow_gaps: bool) -> Any:
    """Files with the same arrays are put end to end. Those with others are put side by side."""
    import xarray

    files = _on_known_cells(files)
    groups: dict[frozenset[Any], list[Any]] = {}
    for file in files:
        groups.setdefault(frozenset(file.data_vars), []).append(file)
    try:
        _match_meanings(files)
        each = [_combined(groups[key], allow_gaps) for key in sorted(groups, key=sorted)]
        shared = [k for x in each for k in x.data_vars if sum(k in z for z in each) > 1]
        each, doubted = _set_aside(each, shared)
        whole = xarray.merge(each, **STRICTLY).assign(doubted)
    except (TypeError, ValueError) as error:
        raise InputError(
            f"these files cannot be joined by their coordinates: {error}. Open each with "
            "`eb.open`, make them agree, and join them with `xarray.concat`"
        ) from error
    sources = sorted(sources_of(*files))
    for holder in whole, *whole.variables.values():
        holder.encoding = holder.encoding | {JOINED: sources}
    return whole


def _on_known_cells(files: Sequence[Any]) -> list[Any]:
    """Coordinates that differ only in their precision, or by whole turns of the globe, get the
    finest one's numbers. Each keeps its own units, which have yet to be compared."""
    known: dict[Any, list[Any]] = {}
    every = [(k, c) for x in files for k, c in x.coords.variables.items() if c.dtype.kind == "f"]
    changed = {}
    for name, ours in sorted(every, key=lambda pair: -pair[1].dtype.itemsize):
        # Each file's own times must not be held against those of all the others.
        values, is_round = ours.values, wraps(str(name), ours)
        first = np.float32(values.flat[0]) if values.size and not is_round else None
        alike = known.setdefault((name, ours.dims, ours.shape, first), [])
        for theirs in alike:
            is_rounded = np.array_equal(theirs.values.astype(ours.dtype), values, equal_nan=True)
            if is_rounded or (
                is_round and same_cells(values.ravel(), theirs.values.ravel(), wraps=True)
            ):
                changed[id(ours)] = type(ours)(ours.dims, theirs.values, ours.attrs, ours.encoding)
                break
        else:
            alike.append(ours)
    return [
        x.assign_coords(
            {k: changed[id(c)] for k, c in x.coords.variables.items() if id(c) in changed}
        )
        for x in files
    ]


def _set_aside(parts: list[Any], names: Iterable[Any]) -> tuple[list[Any], dict[Any, Any]]:
    """Of some arrays that must be the same in all parts, those that refuse only whoever reads them:
    any that cannot be read, and a lone value or a text that differs. Maps that differ show that the
    files do not belong together."""
    import xarray

    from ebbtide.files.lazy import lazily

    doubted = {}
    for name in dict.fromkeys(names):
        first, *others = (x.variables[name] for x in parts if name in x.variables)
        try:
            if all([*map(first.equals, others)]) or (first.ndim and first.dtype.kind in "fiub"):
                continue
            why = f"`{name}` differs between the files that were joined: open one of them for it"
        except InputError as error:
            why = str(error)
        data = lazily(first.shape, first.dtype, partial(_refuse, why))
        doubted[name] = xarray.Variable(first.dims, data, first.attrs)
    return [x.drop_vars(doubted, errors="ignore") for x in parts], doubted


def _refuse(why: str, _: Any) -> None:
    raise InputError(why)


def _match_meanings(files: Sequence[Any]) -> None:
    first: dict[Any, tuple[Any, str]] = {}
    for file in files:
        for name, x in file.variables.items():
            for key in (key for key in MEANINGS if key in x.attrs):
                other, stated = first.setdefault((name, key), (file, str(x.attrs[key])))
                if not same_units(stated, str(x.attrs[key])):
                    raise ValueError(
                        f"`{name}` has the `{key}` `{stated}` in {_name(other)}, and "
                        f"`{x.attrs[key]}` in {_name(file)}"
                    )
                x.attrs[key] = other.variables[name].attrs[key]  # Or neither would be kept.


def _name(part: Any) -> str:
    return min(sources_of(*part.variables.values()), default="a file")


def _combined(files: Sequence[Any], allow_gaps: bool) -> Any:
    """Each array is joined along its own axes, since they may have several clocks, or faces beside
    their cells."""
    import xarray

    first, *others = files
    if not others:
        return first
    clocks = {dim: name for dim in first.dims if (name := _only_dates(files, dim))}
    files = [x.assign_coords({dim: x[name].values for dim, name in clocks.items()}) for x in files]
    if not (dims := {*_differing(files)}):
        raise ValueError(f"no axis's coordinate tells {_name(first)} from {_name(others[0])}")
    spans = dict.fromkeys(frozenset(dims & {*x.dims}) for x in first.variables.values())
    widest = [span for span in spans if not any(span < other for other in spans)]
    each = [_tiled([x.drop_dims(dims - span) for x in files], len(widest) > 1) for span in widest]
    whole = xarray.merge(each, **STRICTLY) if each[1:] else each[0]
    if not allow_gaps and (why := next(gaps(files, whole, sorted(dims, key=str)), None)):
        raise InputError(
            f"these files cannot be joined: {why}. Add what is missing, or give `eb.open` "
            "`allow_gaps=True` if they are all that you mean"
        )
    whole = whole.drop_vars(clocks)
    return whole[[*first.data_vars, *whole.coords]]


def _only_dates(files: Sequence[Any], dim: Any) -> Any:
    """The name of an axis's one list of dates, if it has no coordinate and the files' differ."""
    if any(dim in x.variables for x in files):
        return None
    lists = [
        {k for k, v in x.variables.items() if v.dims == (dim,) and _are_dates(v)} for x in files
    ]
    if any(names != lists[0] for names in lists) or len(lists[0]) != 1:
        return None
    [name] = lists[0]
    return None if all(x.variables[name].equals(files[0].variables[name]) for x in files) else name


def _are_dates(variable: Any) -> bool:
    return variable.dtype.kind != "m" and holds_times(variable)


def _differing(files: Sequence[Any]) -> list[Any]:
    first, *others = files
    dims = [dim for dim in first.indexes if all(dim in x.indexes for x in others)]
    return [d for d in dims if not all(x.indexes[d].equals(first.indexes[d]) for x in others)]


def _tiled(files: Sequence[Any], may_repeat: bool) -> Any:
    """Along one axis after another, of those on which they differ. Some of the files' arrays
    `may_repeat`, if the others tell the files apart."""
    first, *others = files
    if not (dims := _differing(files)):
        for other in (x for x in others if not (may_repeat and _are_equal(first, x))):
            raise ValueError(f"no axis's coordinate tells {_name(first)} from {_name(other)}")
        return first
    slabs: dict[tuple[Any, ...], list[Any]] = {}
    for file in files:
        slabs.setdefault((*file.indexes[dims[0]],), []).append(file)
    return _end_to_end([_tiled(x, may_repeat) for cells, x in slabs.items() if cells], dims[0])


def _end_to_end(parts: list[Any], dim: str) -> Any:
    import xarray

    from ebbtide.files.lazy import lazily

    names = [*parts[0].data_vars]
    parts, doubted = _set_aside(parts, (name for name in names if dim not in parts[0][name].dims))
    parts = _without_repeats(parts, dim)
    arrays = parts[0].data_vars.items()
    large = [name for name, x in arrays if dim in x.dims and x.dtype.kind in "fiub"]
    small = [part.drop_vars(large) for part in parts]
    whole = xarray.concat(small, dim, data_vars="minimal", coords="minimal", **STRICTLY)
    for name in large:
        first, *_ = pieces = [part.variables[name] for part in parts]
        sizes = {**first.sizes, dim: whole.sizes[dim]}
        if any({*x.dims} != {*sizes} or {**x.sizes, dim: sizes[dim]} != sizes for x in pieces):
            raise ValueError(f"`{name}` has other axes or another shape in some of them")
        dtype = np.result_type(*(x.dtype for x in pieces))
        data = lazily((*sizes.values(),), dtype, _Pieces(pieces, dim))
        headers = [xarray.Dataset(attrs=x.attrs) for x in pieces]
        attrs = xarray.merge(headers, **STRICTLY).attrs
        whole[name] = xarray.Variable(first.dims, data, attrs, first.encoding)
    return whole.assign(doubted)[[*names, *whole.coords]]


def _without_repeats(parts: list[Any], dim: str) -> list[Any]:
    """In order. A record that ends one file often begins the next, and must be the same in both."""
    rises = all(x.indexes[dim].is_monotonic_increasing for x in parts)
    if not rises and not all(x.indexes[dim].is_monotonic_decreasing for x in parts):
        raise ValueError(f"`{dim}` neither rises in all of them, nor falls in all")
    parts = sorted(parts, key=lambda x: (x.indexes[dim][0], x.indexes[dim][-1]), reverse=not rises)
    kept = [furthest := parts[0]]
    for part in parts[1:]:
        before, cells = furthest.indexes[dim], part.indexes[dim]
        shared = {dim: slice(cells[0], (min if rises else max)(before[-1], cells[-1]))}
        repeats = part.sel(shared)
        if repeats.sizes[dim] and not _are_equal(repeats, furthest.sel(shared)):
            raise ValueError(
                f"{_name(furthest)} and {_name(part)} overlap in `{dim}` from {cells[0]} on, and "
                "differ there"
            )
        if repeats.sizes[dim] < len(cells):
            kept.append(part.isel({dim: slice(repeats.sizes[dim], None)}))
            furthest = part
    return kept


def _are_equal(one: Any, other: Any) -> bool:
    pairs = [(x, other.variables.get(name)) for name, x in one.variables.items()]
    if not all(b is not None and (a.dims, a.shape) == (b.dims, b.shape) for a, b in pairs):
        return False
    return all(x.equals(y) for a, b in pairs for x, y in zip(parts_of(a), parts_of(b), strict=True))


@dataclass
class _Pieces:
    """Reads a part of some variables that lie end to end. xarray asks for cells in their order."""

    pieces: list[Any]
    dim: str

    def __call__(self, at: tuple[Any, ...]) -> NDArray[Any]:
        keys = dict(zip(self.pieces[0].dims, at, strict=True))
        starts = np.cumsum([0, *(x.sizes[self.dim] for x in self.pieces)])
        wanted = np.arange(starts[-1])[keys[self.dim]]
        cells = np.atleast_1d(wanted)
        homes = np.searchsorted(starts, cells, side="right") - 1
        parts = []
        for home in np.unique(homes) if cells.size else [0]:
            own = cells[homes == home] - starts[home]
            run = slice(own[0], own[-1] + 1) if own.size else slice(0)
            part = self.pieces[home][keys | {self.dim: run if (np.diff(own) == 1).all() else own}]
            parts.append(part.compute().transpose(*keys, missing_dims="ignore"))
        axis = parts[0].dims.index(self.dim)
        found = np.concatenate([x.values for x in parts], axis)
        return found if np.ndim(wanted) else found.squeeze(axis)
