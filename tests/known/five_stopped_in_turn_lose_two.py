"""R9: losing fewer than half of the controllers stops nothing.

Five are stopped in turn, and only the first three start again. The third stop has shrunk the group
to three, of which the last two are a majority. The control starts all five.
"""

import os
import tempfile
import time

from by_hand import await_up, free_address, starter
from checking import finish, report
from harness import ebbtide

for name, returning in ("control: all five", 5), ("three of five", 3):
    with tempfile.TemporaryDirectory() as folder, starter() as node:
        os.chdir(folder)
        addresses = [free_address() for _ in range(5)]
        ebbtide("init", "c.json", controllers=",".join(addresses))
        nodes = [node(f"n{n}", addresses[n], cluster="c.json") for n in range(5)]
        await_up("c.json", 5)
        for each in nodes:
            time.sleep(4)
            each.terminate()
            each.wait()
        for n in range(returning):
            node(f"n{n}", addresses[n], cluster="c.json")
        time.sleep(25)
        asked = ebbtide("machines", cluster="c.json")
        report(name, asked.returncode == 0, "a leader", asked.stderr or "a leader")
finish()
