"""Measures what losing a machine adds to a gradient's wait.

    losses.py [--losses N [--apart] | --every SECONDS] [--notice] [--cluster FILE] -- JOB ...

The job runs unbroken, and then again while machines are lost at even intervals. Without
`--cluster`, they are nodes on this machine: a victim goes silent, and comes back with an empty
disk. With it, the losses are the caller's to cause, once `losing` is printed. A job's first loss
costs it the most, so `--apart` gives each loss a run of its own, which ends without the victim.

A loss *stalls* the job while it is detected, while the next epoch starts, and while the lost steps
are done again. It *adds* the growth of the job's lag behind the unbroken run, from that loss to the
next. The difference is the later *rebuilding* of snapshots. The nodes' logs also tell when
each phase of a start had ended on all of them. Only the standard library is needed.
"""

import argparse
import json
import signal
import tempfile
import time
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

from bench.machines import nodes
from bench.machines.nodes import ask

POLL_S = 0.1
RUNNING = ("forward", "reverse", "saving", "saved")
# Each status of a run, with its `time` since the submission and its `place` in the two sweeps.
Trace = list[dict[str, Any]]


class Bench:
    def __init__(self, given: argparse.Namespace, cluster: Path) -> None:
        self.given, self.cluster = given, cluster

    def ask(self, *words: object) -> Any:
        return ask(self.given.ebbtide, *words, "--cluster", self.cluster)

    def run(
        self,
        options: Sequence[object],
        watch: Callable[[dict[str, Any]], None] = lambda status: None,
    ) -> Trace:
        started, trace = time.monotonic(), Trace()
        job = self.ask("submit", *self.given.job, *options, "--fresh")["job"]
        while not trace or trace[-1]["stage"] != "saved":
            time.sleep(POLL_S)
            status = self.ask("status", job)
            if status["stage"] in ("failed", "cancelled"):
                raise SystemExit(f"the job ended: {status}")
            done = status["steps"] if status["stage"] == "saved" else status["reversed_steps"]
            status |= {"time": time.monotonic() - started, "place": status["forward_steps"] + done}
            trace.append(status)
            watch(status)
        trace[-1]["checksum"] = self.ask("verify", job)["checksum"]
        with tempfile.TemporaryDirectory() as folder:
            result = self.ask("result", job, "--out", Path(folder, "result.npz"))
        trace[-1]["recomputed_steps"] = result["recomputed_steps"]
        return trace


class LocalMachines:
    def __init__(self, local: nodes.Nodes) -> None:
        self.local, self.losses, self.last_s = local, 0, 0.0
        # With the job's recoveries until then.
        self.lost: tuple[str, int] | None = None

    def watch(self, status: dict[str, Any]) -> None:
        losses, every = self.local.given.losses, self.local.given.every
        if every:
            self.tend(status, status["time"] > self.last_s + every)
        else:
            self.tend(status, self.losses + 0.5 < status["fraction"] * losses)

    def tend(self, status: dict[str, Any], is_due: bool) -> None:
        """Brings back a machine that the job has got over, and loses the next if that is due."""
        if self.lost and status["recoveries"] > self.lost[1] and status["stage"] in RUNNING:
            self.bring_back()
        self.lose(status, is_due)

    def bring_back(self) -> None:
        if self.lost:
            self.local.replace(self.lost[0])
        self.lost = None

    def lose(self, status: dict[str, Any], is_due: bool) -> None:
        if is_due and not self.lost and status["stage"] in ("forward", "reverse"):
            self.lost = status["nodes"][self.losses % len(status["nodes"])], status["recoveries"]
            self.losses, self.last_s = self.losses + 1, status["time"]
            is_told = self.local.given.notice
            self.local.signal(self.lost[0], signal.SIGTERM if is_told else signal.SIGSTOP)

    def once(self, fraction: float) -> Callable[[dict[str, Any]], None]:
        """A watch for a run with one loss."""
        self.bring_back()
        self.local.await_all()
        return lambda at: self.lose(at, at["fraction"] > fraction)


def reached(trace: Trace, place: int) -> float:
    return float(next(status["time"] for status in trace if status["place"] >= place))


def costs(unbroken: Trace, broken: Trace) -> list[dict[str, Any]]:
    """One entry for each time that a running job was interrupted."""
    changes = pairwise(status for status in broken if status["stage"] in RUNNING)
    last_seen = [was for was, now in changes if now["recoveries"] > was["recoveries"]]
    # A later epoch may end at a step that an earlier one had reached too.
    since = [[s for s in broken if s["recoveries"] >= was["recoveries"]] for was in last_seen]
    ends = [
        (s["place"], reached(rest, s["place"])) for s, rest in zip(last_seen, since, strict=True)
    ]
    ends.append((broken[-1]["place"], broken[-1]["time"]))
    lags = [0.0] + [moment - reached(unbroken, place) for place, moment in ends[1:]]

    def cost(was: Any, rest: Trace, moment: float, added: float) -> dict[str, Any]:
        later = [status for status in rest if status["recoveries"] > was["recoveries"]]
        resumed = next(status["time"] for status in later if status["stage"] in RUNNING)
        # Reports lag, so the checkpoint may lie beyond the last step that was shown.
        passed = max(resumed, reached(later, min(was["place"] + 1, ends[-1][0])))
        seconds = {
            "at": moment,
            "detecting": later[0]["time"] - moment,
            "starting": resumed - later[0]["time"],
            "redoing": passed - resumed,
            "rebuilding": added - (passed - moment),
            "stalled": passed - moment,
            "added": added,
        }
        return {"sweep": was["stage"]} | {f"{key}_s": round(x, 1) for key, x in seconds.items()}

    each = zip(last_seen, since, ends, pairwise(lags), strict=False)
    return [cost(was, rest, end[1], after - before) for was, rest, end, (before, after) in each]


def show_phases(log: Path) -> None:
    epochs = dict[int, dict[str, float]]()
    for event in (json.loads(it) for it in log.read_text().splitlines() if '"resumed"' in it):
        ends = epochs.setdefault(event["epoch"], {})
        for phase, end_s in map(str.split, event["phases"].split(", ")):
            ends[phase] = max(float(end_s), ends.get(phase, 0.0))
    for ends in epochs.values():
        print(
            ", ".join(f"{phase} {ends[phase]:.2f}" for phase in sorted(ends, key=ends.__getitem__))
        )


def report(unbroken: Trace, broken: list[Trace], wanted: int) -> None:
    usual, losses = unbroken[-1], list[dict[str, Any]]()
    print(f"unbroken {usual['time']:.1f} s, with {usual['recomputed_steps']} repeated steps")
    for run in broken:
        own, end = costs(unbroken, run), run[-1]
        losses += own
        print(*map(json.dumps, own), sep="\n")
        print(
            f"with {len(own)} losses {end['time']:.1f} s, {end['time'] / usual['time']:.2f} times"
            f" as long, and {end['recomputed_steps']} repeated steps besides the work that was lost"
        )
        if usual["checksum"] != end["checksum"]:
            raise SystemExit("the losses changed the result")
    if usual["recoveries"] or len(losses) < wanted:
        raise SystemExit(f"no recovery was expected in the first run, and {wanted} after it")
    for key in list(losses[0])[2:]:
        figures = [loss[key] for loss in losses]
        print(f"{key}: median {median(figures):.1f}, worst {max(figures):.1f}")


def main() -> None:
    parser = nodes.parser(__doc__)
    add = parser.add_argument
    add("--losses", type=int, default=10)
    add("--apart", action="store_true", help="a run for each loss of a local node")
    add("--machines", type=int, default=4, help="those that hold ranks")
    add("--spares", type=int, default=0, help="local nodes besides those")
    add("--every", type=float, help="the seconds between losses, instead of their number")
    add("--notice", action="store_true", help="local victims get SIGTERM, and do not go silent")
    add("--cluster", type=Path, help="real machines, which have compiled the job before")
    add("--json", type=Path, help="where to save both runs' statuses")
    given = parser.parse_args()
    options = ["--machines", given.machines]
    if given.cluster:
        bench = Bench(given, given.cluster)
        unbroken = bench.run(options)
        print("losing", flush=True)
        broken = [bench.run(options)]
    else:
        with nodes.running(given, given.machines + given.spares) as local:
            bench = Bench(given, local.file)
            # The first run compiles the kernels.
            _, unbroken = bench.run(options), bench.run(options)
            machines = LocalMachines(local)
            each = (machines.once((loss + 0.5) / given.losses) for loss in range(given.losses))
            broken = [bench.run(options, it) for it in (each if given.apart else [machines.watch])]
            show_phases(local.folder / "log")
    if given.json:
        given.json.write_text(json.dumps({"unbroken": unbroken, "broken": broken}))
    report(unbroken, broken, 1 if given.every else given.losses)


if __name__ == "__main__":
    main()
