"""Builds one wheel that holds both the library and the native command.

maturin packs one or the other, so cargo builds the command first, and maturin takes it as a script.
There are two settings, given as in `pip wheel --config-settings glibc=2.17`:

- `profile`: cargo's, by default `wheel`.
- `glibc`: the oldest that the wheel is to run on, which needs cargo-zigbuild. Without it the wheel
  is for this machine.
"""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import maturin
from maturin import (  # noqa: F401
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

Settings = Mapping[str, Any] | None

# maturin adds what this folder holds to the wheel.
DATA = Path("ebbtide._native.data")

# A Rust that maturin fetched would be hidden from the user, who needs one to run models anyway.
os.environ["MATURIN_NO_INSTALL_RUST"] = "1"
os.environ["MATURIN_NO_MISSING_BUILD_BACKEND_WARNING"] = "1"


def build_wheel(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    with command_staged(config_settings or {}) as settings:
        return maturin.build_wheel(wheel_directory, settings, metadata_directory)


def build_editable(
    wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None
) -> str:
    with command_staged(config_settings or {}) as settings:
        return maturin.build_editable(wheel_directory, settings, metadata_directory)


@contextmanager
def command_staged(settings: Mapping[str, Any]) -> Iterator[Settings]:
    """Gives the settings with which maturin builds the library to match."""
    profile = ["--profile", settings.get("profile", "wheel")]
    cargo, portable = ["build"], []
    if glibc := settings.get("glibc"):
        cargo = ["zigbuild", "--target", f"x86_64-unknown-linux-gnu.{glibc}"]
        portable = ["--zig", "--compatibility", "manylinux_" + glibc.replace(".", "_")]
    command = build_command([*cargo, *profile])
    (DATA / "scripts").mkdir(parents=True, exist_ok=True)
    try:
        shutil.copy(command, DATA / "scripts")
        yield {"maturin.build-args": profile + portable + maturin.get_maturin_pep517_args(settings)}
    finally:
        shutil.rmtree(DATA)


def build_command(how: list[str]) -> str:
    # The whole workspace's features are the library's too, so the two share what is compiled.
    what = ["--workspace", "--bin", "ebbtide", "--message-format", "json-render-diagnostics"]
    messages = subprocess.check_output(["cargo", *how, *what]).splitlines()
    (command,) = filter(None, (json.loads(line).get("executable") for line in messages))
    return command
