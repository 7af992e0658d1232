"""Which modules the user has written, as against Python's own and installed libraries."""

import functools
import os
import re
import sys
from pathlib import Path
from types import ModuleType

from ebbtide.tracing.contents import EBBTIDE, INSTALLED

ENVIRONMENT = (*INSTALLED, EBBTIDE, os.path.dirname(os.__file__) + os.sep)
OF_LIBRARIES = ("site-packages", "dist-packages", "lib-dynload")
#: Ebbtide holds their objects while it traces, so they are libraries even in a checkout.
IN_USE = {"ebbtide", "numpy", "scipy", "pandas", "xarray", "netCDF4", "zarr"}


def file_of(module: object) -> str:
    """For a package with no `__init__.py`, its folder. It wakes no module that loads lazily."""
    if not issubclass(type(module), ModuleType):
        return ""
    space = object.__getattribute__(module, "__dict__")
    folders = getattr(space.get("__path__"), "_path", ())
    return str(space.get("__file__") or next(iter(folders), ""))


def top(name: str) -> str:
    return name.partition(".")[0]


def is_outside_the_environment(name: str, file: str) -> bool:
    is_apart = top(name) in IN_USE or name.startswith("__")
    return bool(file) and not is_apart and not file.startswith(ENVIRONMENT)


def is_the_users(name: str, file: str, path: list[str]) -> bool:
    """A library is what an installer has put in a folder on the caller's `path`."""
    if not is_outside_the_environment(name, file):
        return False
    homes = (os.path.abspath(folder) for folder in path)
    return not any(_is_installed(name, home) for home in homes if file.startswith(home + os.sep))


def is_library(package: str) -> bool:
    """Whether a loaded package is one, though it may lie outside the environment."""
    file = file_of(sys.modules.get(package))
    is_outside = is_outside_the_environment(package, file)
    return package in IN_USE or (is_outside and not is_the_users(package, file, sys.path))


def _is_installed(name: str, folder: str) -> bool:
    return folder.endswith(OF_LIBRARIES) or top(name) in _recorded(folder)


@functools.cache
def _recorded(folder: str) -> frozenset[str]:
    """The modules that `pip install --target` has put there."""
    records = (x for x in Path(folder).glob("*.dist-info/RECORD") if os.access(x, os.R_OK))
    texts = (record.read_text(errors="replace") for record in records)
    return frozenset(name for text in texts for name in re.findall(r"(?m)^(\w+)[/.]", text))


def loaded() -> dict[str, str]:
    """The file of each module that this Python has from outside its environment."""
    files = {name: file_of(module) for name, module in [*sys.modules.items()]}
    return {name: file for name, file in files.items() if is_outside_the_environment(name, file)}
