"""Times the coastal model on more and more machines of eight cores, and checks every answer.

    scaling.py trace FOLDER                    writes the cases; needs the Python package
    scaling.py run FOLDER --cluster FILE       needs only the command and the standard library
    scaling.py plot FOLDER --out scaling.png

With a fixed tile, each machine has eight ranks of 64 x 32 x 16 cells. With a fixed grid, the
planner's own choice is run beside every number of machines. Each gradient must have the checksum
that one machine gives, and each plain run its misfit.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

CORES, STEPS = 8, 2000
# This repeats about as many steps, in proportion, as the main job does.
MEMORY = "36MiB"


class Grid(NamedTuple):
    nx: int
    ny: int
    ranks: int

    @property
    def name(self) -> str:
        return f"{self.nx}x{self.ny}-{self.ranks}"


FIXED_TILE = [Grid(128 << (n + 1) // 2, 128 << n // 2, CORES << n) for n in range(7)]
# Each with the fewest machines that it is tried on.
FIXED_GRID = {Grid(128, 64, 64): 1, Grid(256, 256, 128): 1, FIXED_TILE[-1]: 4}
GRIDS = list(dict.fromkeys([*FIXED_TILE, *FIXED_GRID]))

Run = dict[str, Any]


def trace(given: argparse.Namespace) -> None:
    given.folder.mkdir(parents=True, exist_ok=True)
    for grid in GRIDS:
        inputs, program = (given.folder / f"{grid.name}.{end}" for end in ("npz", "program"))
        make = [sys.executable, "-m", "ebbtide.models.coastal_inputs", "--out", inputs]
        make += ["--nx", grid.nx, "--ny", grid.ny, "--steps", STEPS]
        tracing = [given.ebbtide, "trace", "coastal", inputs, "--ranks", grid.ranks]
        for line in (make, [*tracing, "--out", program]):
            subprocess.run(list(map(str, line)), check=True)


def measure(given: argparse.Namespace) -> None:
    def ask(*words: object) -> Any:
        line = map(str, [given.ebbtide, *words, "--cluster", given.cluster, "--json"])
        return json.loads(subprocess.check_output(list(line)))

    def job(grid: Grid, machines: int | None) -> list[object]:
        files = [given.folder / f"{grid.name}.{end}" for end in ("program", "npz")]
        return [*files, "--memory", MEMORY, "--fresh", *["--machines", machines] * bool(machines)]

    up = sum(machine["up"] for machine in ask("machines")["machines"])
    out, runs = given.folder / "result.npz", []
    alone = {
        grid: ask("submit", *job(grid, 1))["job"] for grid in GRIDS if grid.ranks <= CORES * up
    }
    for waited in alone.values():
        ask("wait", waited)
    answers = {grid: ask("result", done, "--out", out) for grid, done in alone.items()}

    plan: list[tuple[str, Grid, int | None]] = []
    for grid in alone:
        most = grid.ranks // CORES
        if grid in FIXED_TILE:
            plan += [(command, grid, most) for command in ("forward", "gradient")]
        if grid in FIXED_GRID:
            counts = [1 << n for n in range(most.bit_length()) if 1 << n >= FIXED_GRID[grid]]
            plan += [("gradient", grid, machines) for machines in (*counts, None)]
    for command, grid, machines in list(dict.fromkeys(plan)) * given.repeats:
        run = ask(command, *job(grid, machines), "--out", out)
        key = "checksum" if command == "gradient" else "misfit"
        if run[key] != answers[grid][key] or run["reused"] or run["steps"] != STEPS:
            raise SystemExit(f"{command} of {grid.name} is wrong: {run}")
        runs.append(run | {"command": command, "grid": grid.name, "asked": machines})
        (given.folder / "runs.json").write_text(json.dumps(runs, indent=1))
        times = (f"{key} {run[key]:.2f}" for key in ("forward_s", "reverse_s", "total_s"))
        print(command, grid.name, f"on {run['machines']} of {machines or up}:", *times, flush=True)


def plot(given: argparse.Namespace) -> None:
    from matplotlib.figure import Figure
    from matplotlib.ticker import LogLocator

    runs: list[Run] = json.loads((given.folder / "runs.json").read_text())

    def select(command: str, grid: Grid, asked: int | None) -> list[Run]:
        return [
            r for r in runs if (r["command"], r["grid"], r["asked"]) == (command, grid.name, asked)
        ]

    def curve(axes: Any, label: str, key: str, points: dict[int, list[Run]]) -> Any:
        """Medians, with bars from the best run to the worst."""
        times = {count: sorted(run[key] for run in some) for count, some in points.items() if some}
        for count, seconds in times.items():
            print(f"{label}, {count} machines:", *(f"{one:.2f}" for one in seconds))
        usual = [median(seconds) for seconds in times.values()]
        bars = [[abs(s[end] - median(s)) for s in times.values()] for end in (0, -1)]
        return axes.errorbar(list(times), usual, bars, marker="o", capsize=3, label=label)[0]

    figure = Figure(figsize=(10, 4), layout="constrained")
    tile, whole = figure.subplots(1, 2)
    sweeps = {
        "plain forward run": ("forward", "forward_s"),
        "reverse pass": ("gradient", "reverse_s"),
    }
    for label, (command, key) in sweeps.items():
        counts = {grid.ranks // CORES: grid for grid in FIXED_TILE}
        curve(tile, label, key, {n: select(command, grid, n) for n, grid in counts.items()})
    for grid in FIXED_GRID:
        label = f"{grid.nx} x {grid.ny}, {grid.ranks} ranks"
        points = {1 << n: select("gradient", grid, 1 << n) for n in range(7)}
        colour = curve(whole, label, "total_s", points).get_color()
        for run in select("gradient", grid, None):
            print(f"{label}, the planner's {run['machines']} machines: {run['total_s']:.2f}")
            whole.plot(run["machines"], run["total_s"], "*", markersize=14, color=colour)
    tile.set(title="A fixed tile: eight ranks a machine", ylabel=f"seconds for {STEPS} steps")
    whole.set(title="A fixed grid (stars: the planner's choice)", ylabel="wait for a gradient, s")
    for axes in (tile, whole):
        axes.set(xscale="log", yscale="log", xlabel=f"machines of {CORES} cores")
        axes.set_xticks([1 << n for n in range(7)])
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.minorticks_off()
        for axis in (axes.xaxis, axes.yaxis):
            axis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(given.out)


def main() -> None:
    actions = {"trace": trace, "run": measure, "plot": plot}
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("action", choices=actions)
    add("folder", type=Path)
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--cluster", type=Path)
    add("--repeats", type=int, default=3)
    add("--out", type=Path, default=Path("scaling.png"))
    given = parser.parse_args()
    if given.action == "run" and not given.cluster:
        parser.error("`run` needs --cluster")
    actions[given.action](given)


if __name__ == "__main__":
    main()
