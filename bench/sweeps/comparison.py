"""Times each example's gradient with and without the run on fewer ranks that it is compared with.

Compiling is not timed. The times are those of the two sweeps.
"""

import argparse
import importlib
import sys
import tempfile
from itertools import product
from pathlib import Path
from statistics import median

import ebbtide as eb
from bench.sweeps.examples import SIZES


def row(cluster: eb.Cluster, name: str, size: str, ranks: int, threads: int, repeats: int) -> str:
    example = importlib.import_module(name)
    inputs = example.make_inputs(*SIZES[name][size])
    compared = eb.trace(getattr(example, name), inputs, ranks=ranks)
    programs = eb.trace(compared, inputs, compare=False), compared

    def run(program: eb.TracedModel) -> eb.Result:
        return eb.gradient(
            program, inputs, cluster=cluster, threads=threads, fresh=True, progress=False
        )

    # The first round compiles.
    rounds = [[run(program) for program in programs] for _ in range(1 + repeats)][1:]
    if len({result.checksum for results in rounds for result in results}) != 1:
        raise SystemExit(f"{name}, {size}: the comparison changes the gradient")
    seconds = [
        [x.stats.forward_s + x.stats.reverse_s for x in runs] for runs in zip(*rounds, strict=True)
    ]
    times = [f"{median(each):.3f} ({max(each):.3f})" for each in seconds]
    memory = [f"{result.stats.peak_rank_bytes / 2**20:.1f}" for result in rounds[0]]
    ratio = f"{median(seconds[1]) / median(seconds[0]):.1f}"
    return (
        f"| {' | '.join([name, size, str(ranks), compared.rank_check, *times, ratio, *memory])} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--examples", nargs="+", choices=SIZES, default=list(SIZES))
    add("--sizes", nargs="+", choices=["small", "large"], default=["small", "large"])
    add("--ranks", nargs="+", type=int, default=[4, 16])
    add("--threads", type=int, default=4)
    add("--repeats", type=int, default=3)
    given = parser.parse_args()
    sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
    print("Seconds: median (worst). Memory: MiB on the fullest rank\n")
    print(
        "| Example | Size | Ranks | Rank check | Alone | Checked | Ratio | Memory alone "
        "| Memory checked |\n" + "|---" * 9 + "|"
    )
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        for case in product(given.examples, given.sizes, given.ranks):
            print(row(cluster, *case, given.threads, given.repeats), flush=True)


if __name__ == "__main__":
    main()
