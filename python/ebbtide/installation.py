"""Where the installer put the native command."""

import shutil
from functools import cache
from pathlib import Path

from ebbtide.errors import Error


@cache
def find_command() -> Path:
    """The `ebbtide` command, which is also a cluster's node and its workers.

    Only the installer's record knows its folder: `pip install --user` has one of its own, and the
    `PATH` may lead to another version.
    """
    from importlib.metadata import distributions  # slow to import

    files = (file for package in distributions(name="ebbtide") for file in package.files or [])
    folders = (Path(file.locate()).parent for file in files if file.name == "ebbtide-python")
    found = shutil.which("ebbtide", path=next(folders, None)) or shutil.which("ebbtide")
    if found is None:
        raise Error("the `ebbtide` command is not installed with this package, nor on the PATH")
    return Path(found).resolve()
