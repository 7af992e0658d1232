"""Small disks that outlast their nodes, in a namespace of their own."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from manual import skip
from test_full_disks import PRIVATE


class Disks(list):
    """Their paths from outside. Node N finds its own at `nodeN`, if it is started `under` this."""

    def __init__(self, holder, count):
        super().__init__(Path(f"/proc/{holder}/cwd/node{it}") for it in range(count))
        self.under = ["nsenter", f"--target={holder}", "-U", "-m", "-w", "--preserve-credentials"]


@contextmanager
def small_disks(mibs):
    mounts = [
        f"mkdir node{it} && mount -t tmpfs -o size={mib}m,mode=700 none node{it}"
        for it, mib in enumerate(mibs)
    ]
    line = [*PRIVATE, " && ".join([*mounts, "echo", "read end"])]
    with subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        if not holder.stdout.readline():
            skip("this system lets no user mount a small disk")
        yield Disks(holder.pid, len(mibs))
