"""The table of what tests took, by which the queue divides and orders them.

A line has seconds and a name, which is that of a slow test, or of a file for all its other tests.
A table that is out of date costs only time.
"""

from collections import Counter
from pathlib import Path

TABLE = Path(__file__).with_name("durations.txt")
#: A test that takes this long gets a process of its own.
SLOW_S = 30


def read():
    lines = (line.split(maxsplit=1) for line in TABLE.read_text().splitlines())
    return {name: int(seconds) for seconds, name in lines}


def write(results):
    table = Counter()
    for result in results:
        name, seconds = result["name"], result["seconds"]
        table[name if seconds >= SLOW_S else name.split("::")[0]] += seconds
    slow = sorted(name for name in table if table[name] >= SLOW_S / 2)
    TABLE.write_text("".join(f"{table[name]:4.0f} {name}\n" for name in slow))
