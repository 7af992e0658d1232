"""Hides a field of bed drag in a sea, and recovers it from tide gauges."""

import argparse
import sys
import warnings
from pathlib import Path

import numpy as np

import ebbtide as eb
from ebbtide import tutorial
from ebbtide.files.sparing import (
    check_place,
    check_place_of_picture,
    check_place_of_result,
    save_output,
    save_picture,
)


def run(
    bathymetry: Path | None, out: Path, cells: int, gauges: int, iterations: int, modes: int = 30
) -> None:
    out.mkdir(parents=True, exist_ok=True)
    place = out / "inputs.nc", "the tutorial's", {"tutorial"}
    check_place(*place)
    for name in ("calibrated.nc", "error_bars.nc"):
        check_place_of_result(out / name)
    for name in ("maps.png", "error_bars.png"):
        check_place_of_picture(out / name)
    if (out / "gauges.csv").exists() and not (out / "inputs.nc").exists():
        raise eb.InputError(f"it would overwrite {out / 'gauges.csv'}: give `--out` another folder")
    if bathymetry is None:
        tutorial.invent_gebco(bathymetry := out / "invented.nc")
    sea = tutorial.read_sea(bathymetry, cells)
    wet = int(sea.mask.sum())
    # A rank with few cells would spend its time on messages.
    ranks = max(1, min(4, wet // 1000))
    print(
        f"sea         {list(sea.mask.shape)}, {wet} wet cells, {int(sea.steps)} steps", flush=True
    )

    truth = tutorial.hidden_drag(sea)
    tutorial.observe(sea, truth, gauges, ranks=ranks).to_csv(out / "gauges.csv", index=False)

    # From here on, only the table knows of the hidden drag. `truth` serves to judge the answer.
    inputs = eb.with_gauges(sea, out / "gauges.csv", start=tutorial.START, units="m")
    save_output(inputs.assign_attrs(tutorial="ebbtide"), *place)
    errors: list[float] = []
    best = eb.calibrate(
        tutorial.tides,
        inputs,
        ranks=ranks,
        wrt="log_drag",
        bounds=(np.log(1e-4), np.log(0.1)),
        prior_sigma=0.5,
        smoothing=np.sqrt(wet * float(sea.dx * sea.dy)) / 10 / np.array([sea.dy, sea.dx]),
        iterations=iterations,
        callback=lambda now: errors.append(tutorial.drag_error(now.fields["log_drag"], truth)),
    )
    best.save(out / "calibrated.nc")
    save_picture(tutorial.draw(inputs, truth, best, errors), out / "maps.png")
    print(best)
    print(f"drag error  {errors[-1]:.3f}, from {errors[0]:.3f}: rms of its log, in all wet cells")
    print(f"saved       {out / 'calibrated.nc'}\nmaps        {out / 'maps.png'}", flush=True)

    # The summary says so too if the modes are too few.
    with warnings.catch_warnings(action="ignore", category=UserWarning):
        posterior = best.posterior(modes)
    posterior.save(out / "error_bars.nc")
    save_picture(posterior.plot(), out / "error_bars.png")
    print(f"{posterior}\nerror bars  {out / 'error_bars.png'}")


def main() -> None:
    parser = argparse.ArgumentParser("python -m ebbtide.tutorial", description=__doc__)
    parser.add_argument("bathymetry", nargs="?", type=Path, help="a GEBCO file [default: invented]")
    parser.add_argument("--out", type=Path, default="out", help="the folder for files and maps")
    parser.add_argument("--cells", type=count, default=15_000, help="the most wet cells to keep")
    parser.add_argument("--gauges", type=count, default=100)
    parser.add_argument("--iterations", type=count, default=60)
    parser.add_argument("--modes", type=count, default=30, help="of the error bars")
    try:
        run(**vars(parser.parse_args()))
    except (eb.Error, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("Interrupted. The same command goes on from here.")


def count(text: str) -> int:
    if int(text) < 1:
        raise ValueError(text)
    return int(text)


if __name__ == "__main__":
    main()
