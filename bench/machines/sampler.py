"""Tells where the machines' time went in one job, by sampling their cores from outside.

    sampler.py record OUT.json.gz              on each machine, until it gets SIGTERM
    sampler.py table STATUSES.json OUT.json.gz...

The statuses are those that `follow.py --json` saved, and the machines' clocks must agree. Recording
needs `perf`, the right to sample the whole machine, and a command that has its symbols.
"""

import argparse
import gzip
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from itertools import groupby, pairwise
from pathlib import Path
from statistics import mean
from typing import Any

HERTZ, POLL_S = 49, 0.25
# A sample has the first kind that its stack matches. Compiled kernels are in a temporary file.
KINDS = {
    "kernels": r"\A\S+\s+[0-9a-f]+ \S+ \(\S*/\.tmp",
    "network": r"tcp_|udp_|tun_|sock_|net_rx|rustls|ring_core|aes_?gcm|chacha",
    "disk": r"ext4|xfs_|blk_|filemap|writeback|blake3|ebbtide_store",
    "idle": r"\A(swapper|awake)",
    "compiling": r"\A(rustc|opt|lto|ld|cc)\b",
    "other programs": r"\A(?!ebbtide|lanes|tokio)",
    "packing": r"ebbtide_compression|blocks::(strips|halos|kept)",
    "fresh memory": r"page_fault",
    "spinning and waking": r"blocks::threads|parking_lot|futex|schedule",
    "engine": "",
}
PATTERNS = {kind: re.compile(pattern) for kind, pattern in KINDS.items()}


def counters() -> list[float]:
    """The time, the cores' stolen seconds, and the bytes that the busiest interface has sent."""
    stolen = int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")
    files = Path("/sys/class/net").glob("*/statistics/tx_bytes")
    return [time.time(), stolen, max(int(f.read_text()) for f in files if "lo" not in f.parts)]


def record(out: Path) -> None:
    with tempfile.TemporaryDirectory() as folder:
        data = f"{folder}/perf.data"
        sampling = f"perf record -q -a -g -e cpu-clock -F {HERTZ} -k realtime -o {data}"
        perf, counted = subprocess.Popen(sampling.split()), []
        signal.signal(signal.SIGTERM, lambda *_: perf.terminate())
        while perf.poll() is None:
            counted.append(counters())
            time.sleep(POLL_S)
        listing = ["perf", "script", "--no-inline", "-i", data, "-F", "comm,time,ip,sym,dso"]
        text = subprocess.check_output(listing, text=True, errors="replace")
    samples = []
    for name, moment, stack in re.findall(r"(?m)^(\S.*?) +(\d+\.\d+): *\n((?:\t.*\n)+)", text):
        sample = name.replace(" ", "_") + stack
        kind = next(kind for kind, pattern in PATTERNS.items() if pattern.search(sample))
        page = int(stack.split()[0], 16) >> 12 if kind == "kernels" else None
        samples.append((float(moment), kind, page))
    with gzip.open(out, "wt") as file:
        json.dump({"cores": os.cpu_count(), "counters": counted, "samples": samples}, file)


def ends(machine: dict[str, Any], start: float, turn: float, end: float) -> list[float] | None:
    """When it ran its first kernel, its first adjoint kernel and its last, if it ran any."""
    ran = [(t, page) for t, _, page in machine["samples"] if page is not None and start < t < end]
    forward = {page for t, page in ran if t < turn - (turn - start) / 10}
    adjoint = [t for t, page in ran if page not in forward]
    return [ran[0][0], adjoint[0], ran[-1][0]] if forward and adjoint else None


def shares(machine: dict[str, Any], start: float, end: float) -> dict[str, float]:
    """Percentages of its cores' time, and the megabytes that it sent in a second."""
    kinds = Counter(kind for t, kind, _ in machine["samples"] if start <= t < end)
    first, *_, last = (
        row for row in machine["counters"] if start - POLL_S <= row[0] <= end + POLL_S
    )
    seconds, stolen, sent = (b - a for a, b in zip(first, last, strict=True))
    # Some kernels take no samples of an idle core, so that is whatever is left.
    found = {kind: 100 * kinds[kind] / (HERTZ * machine["cores"] * (end - start)) for kind in KINDS}
    found["idle"] += 100 - sum(found.values())
    return found | {
        "stolen": 100 * stolen / machine["cores"] / seconds,
        "MB/s": sent / seconds / 1e6,
    }


def table(statuses: list[dict[str, Any]], machines: dict[str, dict[str, Any]]) -> None:
    start, end = statuses[0]["clock"] - statuses[0]["time"], statuses[-1]["clock"]
    turn = next(status["clock"] for status in statuses if status["stage"] == "reverse")
    changes = [next(same) for _, same in groupby(statuses, lambda s: (s["recoveries"], s["stage"]))]
    for was, now in pairwise(changes):
        seconds = now["time"] - was["time"]
        print("epoch {recoveries}, {machines} machines, {stage}:".format(**was), f"{seconds:.1f} s")
    print(f"saved after {end - start:.1f} s")
    times = {name: found for name, m in machines.items() if (found := ends(m, start, turn, end))}
    began = start
    for index, phase in enumerate(("start", "first pass", "reverse pass")):
        order = sorted(times, key=lambda name: times[name][index])
        half, most, last = (times[order[round(q * (len(order) - 1))]][index] for q in (0.5, 0.9, 1))
        print(f"\n{phase}: half, 90% and all of {len(order)} had ended after", end=" ")
        print(*(f"{moment - start:.1f}" for moment in (half, most, last)), "s; last", order[-3:])
        each = {name: shares(machine, began, most) for name, machine in machines.items()}
        busiest = sorted(each, key=lambda name: each[name]["idle"])[:3]
        print(f"{'':20}{'mean':>8}", *(f"{name:>8}" for name in busiest))
        for kind in each[busiest[0]]:
            column = [mean(own[kind] for own in each.values()), *(each[n][kind] for n in busiest)]
            print(f"{kind:20}" + " ".join(f"{value:8.1f}" for value in column))
        began = most


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("verb", choices=("record", "table"))
    parser.add_argument("files", nargs="+", type=Path)
    given = parser.parse_args()
    first, *rest = given.files
    if given.verb == "record":
        return record(first)
    machines = {f.name.partition(".")[0]: json.loads(gzip.decompress(f.read_bytes())) for f in rest}
    table(json.loads(first.read_text()), machines)


if __name__ == "__main__":
    main()
