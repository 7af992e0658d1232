"""xarray empties a file before it reads the arrays that it is to write there. It has no hook for
that, so its writers are wrapped once an array has been left unread. They do more only if their
target is such an array's file. See journal/saving-over-unread-files.md."""

import functools
import inspect
import os
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import ExitStack
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.dataset import Dataset
from ebbtide.files.sources import overlap, place_of

#: By each reader of an unread array, its file.
_FILES: WeakKeyDictionary[object, str] = WeakKeyDictionary()
#: The same, by each dataset that such arrays are read from.
OPENED: WeakKeyDictionary[Dataset, str] = WeakKeyDictionary()
_IS_GUARDED = ContextVar("whether a wrapped writer has read its arrays", default=False)


def keep_until_read(reader: object, path: str) -> None:
    _wrap_writers()
    _FILES[reader] = path


@functools.cache
def _wrap_writers() -> None:
    import xarray

    for holder in xarray.Dataset, xarray.DataArray, xarray.DataTree:
        for name in "to_netcdf", "to_zarr":
            setattr(holder, name, _reading_first(getattr(holder, name)))
    # `from xarray import save_mfdataset` may have come first, and calls this for each file.
    inner = xarray.save_mfdataset.__globals__
    inner["to_netcdf"] = _only_if_guarded(inner["to_netcdf"])
    xarray.save_mfdataset = _reading_first(xarray.save_mfdataset)


def _reading_first(write: Callable[..., Any]) -> Any:
    held, target, *_ = inspect.signature(write).parameters

    @functools.wraps(write)
    def wrapped(*arguments: Any, **options: Any) -> Any:
        given = dict(zip((held, target), arguments, strict=False)) | options
        if readers := _readers_of(given.get(target)):
            for variable in _variables(given[held]):
                if variable.chunks is None or _may_use(variable.data, readers):
                    variable.load()
        with ExitStack() as stack:
            stack.callback(_IS_GUARDED.reset, _IS_GUARDED.set(True))
            if given.get("region") and given.get("compute", True) and not given.get("group"):
                for dataset in _opened_from(given.get(target)):
                    _give_up_region(stack, dataset, given[held], given["region"])
            return write(*arguments, **options)

    return wrapped


def _opened_from(target: Any) -> list[Dataset]:
    stores = {place_of(x) for x in _paths(target)}
    alive = (x for held in OPENED.keyrefs() if (x := held()))
    return [x for x in alive if place_of(OPENED[x]) in stores]


def _give_up_region(stack: ExitStack, dataset: Dataset, written: Any, region: Any) -> None:
    """A loop over regions has yet to read the cells that share a chunk with this one."""
    import xarray

    keys = dict(region) if isinstance(region, Mapping) else dict.fromkeys(written.dims, region)
    for dim in [dim for dim, key in keys.items() if not isinstance(key, slice)]:
        stored = xarray.open_zarr(dataset.path, chunks=None, consolidated=False).indexes
        is_placed = dim in stored and dim in written.indexes
        keys[dim] = stored[dim].get_indexer(written.indexes[dim]) if is_placed else slice(None)
    names = getattr(written, "data_vars", None) or [getattr(written, "name", None)]
    for name in {*names, *written.coords} - {*written.indexes}:
        stack.enter_context(dataset.giving_up(str(name), keys))


def _only_if_guarded(write: Callable[..., Any]) -> Any:
    @functools.wraps(write)
    def wrapped(*arguments: Any, **options: Any) -> Any:
        if not _IS_GUARDED.get() and _readers_of(arguments[1:2]):
            raise InputError(
                f"cannot write {arguments[1]}: some arrays may have yet to be read from it. Call "
                "`xarray.save_mfdataset` by that full name, which reads them first"
            )
        return write(*arguments, **options)

    return wrapped


def _readers_of(target: Any) -> set[int]:
    """Their ids."""
    written = [x for x in _paths(target) if x]
    readers = {id(x): _FILES[x] for held in _FILES.keyrefs() if (x := held())}
    files = {file for file in {*readers.values()} if any(overlap(file, x) for x in written)}
    return {reader for reader, file in readers.items() if file in files}


def _paths(target: Any) -> Iterator[str]:
    """Of a path, several, or any of Zarr's stores, which may wrap one another."""
    if isinstance(target, str | bytes | os.PathLike):
        yield os.fsdecode(target)
    elif hasattr(target, "fs") and (names := [x for x in ("path", "root") if hasattr(target, x)]):
        system = getattr(
            target.fs, "sync_fs", target.fs
        )  # Zarr wraps one that is not asynchronous.
        yield getattr(system, "fs", system).unstrip_protocol(getattr(target, names[0]))
    elif isinstance(target, Collection) and not isinstance(target, Mapping):
        yield from (path for x in target for path in _paths(x))
    elif names := [x for x in ("store", "_store", "root", "path") if hasattr(target, x)]:
        yield from _paths(getattr(target, names[0]))


def _variables(held: Any) -> Iterator[Any]:
    import xarray

    if isinstance(held, xarray.Dataset):
        yield from held.variables.values()
    elif isinstance(held, xarray.DataArray):
        yield from (held.variable, *held.coords.variables.values())
    else:
        parts = (x.dataset for x in held.subtree) if isinstance(held, xarray.DataTree) else held
        yield from (x for part in parts for x in _variables(part))


def _may_use(chunked: Any, readers: set[int]) -> bool:
    """Any other array in chunks is left so, since it may be larger than memory. Pickling a graph
    visits all that its tasks hold."""
    import cloudpickle

    class Visitor(cloudpickle.Pickler):  # type: ignore[misc]
        def persistent_id(self, held: Any) -> int | None:
            if id(held) in readers:
                raise LookupError
            return 0 if isinstance(held, np.ndarray) else None

    try:
        with open(os.devnull, "wb") as nowhere:
            Visitor(nowhere).dump(chunked)
    except Exception:  # It has one of them, or something that cannot be looked into.
        return True
    return False
