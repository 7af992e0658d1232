"""What a Fortran program reads through NetCDF's library, as that would give it."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.files.locking import in_library

#: In the order of the library's numbers for them, from 1.
TYPES = "i1", "S1", "i2", "i4", "f4", "f8", "u1", "u2", "u4", "i8", "u8"


@contextmanager
def _opened(path: Path) -> Iterator[Any]:
    import netCDF4

    with in_library, netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        file.set_auto_chartostring(False)
        yield file


def header(path: Path) -> Any:
    def described(x: Any) -> Any:
        code = np.dtype(x.dtype).str[1:]
        xtype = TYPES.index(code) + 1 if code in TYPES else len(TYPES) + 1
        return x.name, xtype, [*map([*file.dimensions].index, x.dimensions)], _attributes(x)

    with _opened(path) as file:
        dimensions = [(name, len(each)) for name, each in file.dimensions.items()]
        return dimensions, [*map(described, file.variables.values())], _attributes(file)


def values(path: Path, name: str, part: list[tuple[int, int, int]]) -> Any:
    with _opened(path) as file:
        found = np.asarray(file[name][tuple(slice(a, a + n * by, by) for a, n, by in part)])
    if found.dtype.kind not in "iuf":
        raise ValueError(f"`{name}` in {path} does not hold numbers")
    return _numbers(found)


def _attributes(owner: Any) -> dict[str, Any]:
    """Lists of strings, which the Fortran interface cannot read, are left out."""
    found = {name: owner.getncattr(name) for name in owner.ncattrs()}
    texts = {name: x for name, x in found.items() if isinstance(x, str)}
    arrays = {name: np.asarray(x) for name, x in found.items()}
    return texts | {name: _numbers(x) for name, x in arrays.items() if x.dtype.kind in "iuf"}


def _numbers(x: Any) -> Any:
    """Whole numbers that a float cannot hold, such as a fill value, serve only as floats."""
    is_whole = x.dtype.kind != "f" and np.all(np.abs(x.astype(float)) < 2**53)
    return np.atleast_1d(x).astype(int if is_whole else float)
