"""What a model has from outside itself: its globals, its closure, and all that they lead to."""

import gc
import inspect
import types
from collections.abc import Iterator
from contextvars import copy_context
from typing import Any

import numpy as np

from ebbtide.files.sources import sources_of
from ebbtide.tracing.contents import OWN_PACKAGES, package_of
from ebbtide.tracing.reach import LARGE, LargeArrays, Reach
from ebbtide.user_modules import is_library

#: The packages whose objects say which file they are from.
READERS = "numpy", "xarray", "netCDF4", "zarr"


class Holdings:
    def __init__(self, name: str, model: Any) -> None:
        self._own = package_of(model)
        is_built_in = self._own == "ebbtide"
        #: Each with the name that a user would know it by.
        self.objects = [] if is_built_in else copy_context().run(self._reach, name, model)

    def _reach(self, name: str, model: Any) -> list[tuple[str, Any]]:
        LARGE.set(_Unread(trusts_earlier_ranks=False))
        OWN_PACKAGES.set({self._own})
        roots, seen, found = {name: model}, {id(model)}, []
        while roots:
            found += (new := [*Reach(roots).named(self._is_whole, with_atoms=True)])
            behind = {id(x): (called, x) for called, held in new for x in _wrapped_by(held)}
            unseen = (pair for key, pair in behind.items() if key not in seen)
            roots = {f"{called}[{n}]": x for n, (called, x) in enumerate(unseen)}
            seen |= behind.keys()
        return found + [(called, x) for called, held in found if (x := _as_plain(held)) is not None]

    def _is_whole(self, held: Any) -> bool:
        """A library is trusted wherever it lies."""
        if not isinstance(held, types.FunctionType | types.ModuleType | type):
            return is_array(held)
        return package_of(held) != self._own and is_library(package_of(held))

    def neighbours(self) -> Iterator[Any]:
        """All the globals of the model's scripts, whether or not it uses them."""
        functions = (x for _, x in self.objects if isinstance(x, types.FunctionType))
        scripts = {id(x.__globals__): x.__globals__ for x in functions if not self._is_whole(x)}
        return (x for names in scripts.values() for x in [*names.values()])

    def sources(self) -> set[str]:
        """The files that they are known to be from."""
        return sources_of(*(x for _, x in self.objects if package_of(type(x)) in READERS))


class _Unread(LargeArrays):
    """Nothing here asks whether an array has changed."""

    def checksum(self, owner: np.ndarray[Any, Any]) -> int:
        return 0


def _wrapped_by(held: Any) -> list[Any]:
    """The functions that a library was given, as `from_jax`, `custom_gradient` and `jit` are."""
    if isinstance(held, types.FunctionType) and package_of(held) == "ebbtide":
        cells = (x for cell in held.__closure__ or () for x in gc.get_referents(cell))
        return [x for x in cells if callable(x)]
    wrapped = inspect.getattr_static(held, "__wrapped__", None) if callable(held) else None
    return [wrapped] if callable(wrapped) else []


def _as_plain(held: Any) -> Any:
    """An array in another form, as one that `is_array`."""
    if isinstance(held, tuple) and is_array([*held]):
        return [*held]
    is_jaxs = package_of(type(held)) == "jaxlib" and hasattr(held, "__array__")
    return np.asarray(held) if is_jaxs and isinstance(held.dtype, np.dtype) else None


def is_array(held: Any) -> bool:
    if isinstance(held, list):
        return bool(held) and (isinstance(held[0], float) or _is_row(held[0]))
    return isinstance(held, np.ndarray) or str(type(held).__module__).startswith("xarray.")


def _is_row(item: Any) -> bool:
    return isinstance(item, list) and bool(item) and isinstance(item[0], float | bool)
