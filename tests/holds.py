"""Holds the jobs that have `--delays` at steps that a test names, so that no fault races them.

Their workers read the file that `EBBTIDE_HOLD` names. A job that waits goes a few hundred steps
further for each checkpoint and each new epoch, so a hold needs some thousands of steps after it.
"""

import os
from pathlib import Path

SWEEPS = ("forward", "reverse")


def file():
    return Path(os.environ["EBBTIDE_HOLD"])


def hold(forward=None, reverse=None, paced=True):
    """After so many forward steps, and so many reversed.

    Only a sweep with a hold is `paced`, so that most faults meet the job while it still runs.
    """
    draft = file().with_suffix(".new")
    draft.write_text(f"{forward} {reverse} {paced}")
    draft.rename(file())


def release(*sweeps):
    """Ends those holds, or both. A script that runs without pytest has none."""
    if "EBBTIDE_HOLD" in os.environ and file().exists():
        held = dict(zip((*SWEEPS, "paced"), file().read_text().split(), strict=True))
        hold(**held | dict.fromkeys(sweeps or SWEEPS))
