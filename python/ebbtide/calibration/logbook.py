"""A calibration's finished gradients, kept beside its user and not on the cluster.

Each is named by a hash of the model and of all its inputs, so one can be found only by asking the
very same question. That leaves no state to go stale or to be caught half written.
"""

import os
import shutil
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np

from ebbtide.calibration.objective import Vector
from ebbtide.errors import InputError
from ebbtide.files import write_whole
from ebbtide.run import Place

VERSION = 1
PREFIX = "calibration-"
KEPT_SECONDS = 30 * 24 * 3600
KEPT_BYTES = 10 * 2**30


class Entry(NamedTuple):
    misfit: float
    gradient: Vector
    #: Of the job, as JSON. For one that failed, its budget.
    provenance: str
    #: Why the model failed, if it did. With that budget, it would fail in the same way again.
    failure: str = ""


class Logbook:
    def __init__(self, shelf: Path, identity: str, fresh: bool) -> None:
        self.folder = shelf / (PREFIX + identity)
        try:
            if fresh and self.folder.exists():
                shutil.rmtree(self.folder)
            self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.folder.touch()
        except OSError as error:
            raise InputError(f"gradients cannot be kept in {shelf}: {error.strerror}") from error
        # Another calibration may be clearing them at the same time.
        with suppress(OSError):
            make_room(list(shelf.glob(PREFIX + "[0-9a-f]" * len(identity))))

    def find(self, fingerprint: str) -> Entry | None:
        """An entry that fails its archive's checksums counts as missing."""
        # Damage can raise nearly anything.
        with (
            suppress(Exception),
            self._path(fingerprint).open("rb") as file,
            np.load(file) as saved,
        ):
            # NumPy reads only as much as a header asks for, which tests no checksum.
            if saved.zip.testzip() is None and saved["version"] == VERSION:
                texts = str(saved["provenance"]), str(saved["failure"])
                return Entry(float(saved["misfit"]), saved["gradient"], *texts)
        return None

    def keep(self, fingerprint: str, entry: Entry) -> None:
        arrays = {"version": VERSION, **entry._asdict()}
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)  # It may have been deleted.
        write_whole(self._path(fingerprint), lambda to: np.savez(to, **arrays))

    def _path(self, fingerprint: str) -> Path:
        return self.folder / f"{fingerprint}.npz"


def make_room(logbooks: list[Path]) -> None:
    """Only a want of room deletes a logbook. The clock may be wrong, so it can only spare one."""
    taken = 0
    for logbook in sorted(logbooks, key=os.path.getmtime, reverse=True):
        taken += sum(map(os.path.getsize, logbook.iterdir()))
        if taken > KEPT_BYTES and os.path.getmtime(logbook) < time.time() - KEPT_SECONDS:
            shutil.rmtree(logbook)


def default_shelf(dir: Place | None) -> Path:
    """It is not named for this machine, since a batch job may come back on another."""
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "ebbtide"
    return Path(cache if dir is None else dir) / "calibrations"
