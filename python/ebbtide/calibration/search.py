"""The search for the inputs with the least cost, which is the misfit and the prior's term."""

import hashlib
import json
import math
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from itertools import chain
from pathlib import Path
from typing import Unpack

import numpy as np

from ebbtide.calibration.controls import Controls
from ebbtide.calibration.levels import Level
from ebbtide.calibration.logbook import Logbook, default_shelf
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.optimiser import Optimiser
from ebbtide.calibration.probes import Probes, is_lower
from ebbtide.calibration.result import Calibration, Iteration, Stats
from ebbtide.calibration.settings import Setting
from ebbtide.calibration.terrain import Point, Terrain
from ebbtide.errors import Error, InputError, RunError
from ebbtide.files import Source
from ebbtide.program import Model
from ebbtide.run import Cluster, Options, Place, Progress

# Once the gradient has fallen to this part of what it was, the steps before tell nothing of it.
STALE = 1e-12
STUCK = "no lower cost was found"
UNTRIED = (
    f"{STUCK}, but the model fails on one side of cells with no gradient: "
    "give them `bounds`, or leave them out by `mask`"
)


def calibrate(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    blocks: bool = False,
    bounds: Setting = None,
    scale: Setting = None,
    prior_mean: Setting = None,
    prior_sigma: Setting = None,
    smoothing: Setting = None,
    mask: Setting = None,
    iterations: int = 50,
    tolerance: float = 1e-5,
    callback: Callable[[Calibration], object] | None = None,
    logbook: Place | None = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Calibration:
    """Finds the values of the `wrt` inputs that fit best. After an interruption, call it again.

    Each of these is one value for all those inputs, or a dict by name:

    - `bounds`: `(lower, upper)`, with `None` for no bound.
    - `scale`: the size of a plausible change. The first step moves no cell further.
    - `prior_mean`, `prior_sigma`: a Gaussian prior. The mean is by default the start.
    - `smoothing`: the length, in cells, over which changes are smoothed; or one for each axis.
    - `mask`: positive in the cells that may change. By default, those that the grid has wet.

    It ends after `iterations`, once the gradient has fallen to `tolerance` of its first size and
    short steps show that the least is near, or when `callback`, which gets each iterate, raises
    `StopIteration`. Finished gradients are kept in the folder `logbook`. Other arguments are those
    of `gradient`.
    """
    if not isinstance(iterations, int | np.integer) or iterations < 0:
        raise InputError(f"`iterations` is {iterations!r}, but must be an integer, 0 or more")
    if not 0 <= tolerance < 1:
        raise InputError(f"`tolerance` is {tolerance!r}, but must be at least 0 and under 1")
    stats = Stats()
    with (
        closing(Optimiser()) as optimiser,
        Objective(model, inputs, ranks, blocks, mask, cluster, dir, progress, options) as objective,
        ExitStack() as stack,
    ):
        controls = Controls(
            objective._dataset,
            objective._free,
            objective._wet,
            bounds=bounds,
            scale=scale,
            prior_mean=prior_mean,
            prior_sigma=prior_sigma,
            smoothing=smoothing,
        )
        # A comparison changes no bit, so a calibration that failed one goes on without it.
        objective._native.set_compared(False)
        digests = [objective._native.fingerprint().encode(), *(c.digest() for c in controls.each)]
        identity = hashlib.sha256(b"".join(digests)).hexdigest()[:16]
        shelf = default_shelf(dir) if logbook is None else Path(logbook)
        book = Logbook(shelf, identity, options.get("fresh", False))
        series = options.get("series") or book.folder.name
        stack.enter_context(objective._series(series))
        terrain = Terrain(objective, controls, book, stats, options)
        search = Search(terrain, tolerance)
        history: list[Iteration] = []

        def report(point: Point) -> Calibration:
            made_by = json.loads(point.provenance) | {"series": series}
            return Calibration(
                objective, controls, point.values, history, stats, book.folder, made_by
            )

        for point in search.descend(optimiser, iterations):
            history.append(Iteration(point.misfit, point.prior, point.steepness, stats.gradients))
            best = report(point)
            if progress is True:
                print(best._latest_line(), file=sys.stderr, flush=True)
            try:
                if callback is not None:
                    callback(best)
            except StopIteration:
                search.end = False, "the callback stopped it"
                break
        assert search.end
        return report(terrain.confirmed(point))._ended(*search.end)


class Search:
    """L-BFGS-B, begun again whenever what it has learnt of the cost's curvature has gone stale."""

    def __init__(self, terrain: Terrain, tolerance: float) -> None:
        self._terrain, self._tolerance = terrain, tolerance
        self._probes = Probes(terrain, tolerance)
        #: Why the model failed, if it has on the way to the latest iterate or since.
        self._failure = ""
        #: Whether it has converged, and why it has ended, once it has.
        self.end: tuple[bool, str] | None = None

    def descend(self, optimiser: Optimiser, iterations: int) -> Iterator[Point]:
        """The start, and then each iterate."""
        best = self._terrain.start()
        first, done = best.steepness, 0
        while True:
            enough, way_off = self._tolerance * max(first, best.steepness), None
            for point in chain([best], self._iterates(optimiser, best)):
                yield (best := point)
                if not math.isfinite(best.steepness):
                    self.end = False, "the gradient is too large to follow"
                elif best.steepness <= enough:
                    # A small part of a very steep first gradient is steep too.
                    level = Level(self._probes, self._terrain.controls, best)
                    if self._probes.is_least(best) and not (way_off := level.way_off()):
                        self.end = _verdict(level, "the gradient has fallen to the tolerance")
                    enough = best.steepness / 10
                if not self.end and done == iterations:
                    self.end = False, "it has run all its iterations"
                done += 1
                if self.end:
                    return
                if way_off:
                    break
            level = Level(self._probes, self._terrain.controls, best)
            if not (way_off := way_off or level.way_off()):
                self.end = self._why_it_stalled(best, level)
                return
            best = way_off

    def _why_it_stalled(self, best: Point, level: Level) -> tuple[bool, str]:
        if self._probes.is_least(best):
            return _verdict(level, "the cost has stopped falling")
        if self._failure:
            return False, f"{STUCK}, and the model fails nearby: {self._failure}"
        return False, f"{STUCK}: there may be a kink here, or the `scale` may be far out"

    def _iterates(self, optimiser: Optimiser, best: Point) -> Iterator[Point]:
        # L-BFGS-B's first step is the gradient if all variables have two bounds, and otherwise has
        # length 1. In these units the two agree, and move the furthest cell by its scale.
        length: float | None = self._terrain.stride(best)
        is_first = True
        while length is not None:
            origin = best
            for best in self._run(optimiser, origin, length):
                yield best
                if best.steepness < STALE * origin.steepness:
                    break
            if not is_first and not is_lower(best, origin):
                return
            length, is_first = self._probes.step_down(best), False

    def _run(self, optimiser: Optimiser, origin: Point, length: float) -> Iterator[Point]:
        controls = self._terrain.controls
        best = latest = origin
        slope, has_failed = origin.steepness, False
        lower, upper = (controls.lower - origin.z) / length, (controls.upper - origin.z) / length
        try:
            for point in optimiser.points(lower, upper):
                if point is None:
                    if latest is best or latest.cost > best.cost:
                        return
                    self._failure, has_failed = self._failure if has_failed else "", False
                    yield (best := latest)
                    continue
                z = np.where(point == lower, controls.lower, origin.z + length * point)
                z = np.where(point == upper, controls.upper, z)
                try:
                    latest = best if np.array_equal(z, best.z) else self._terrain.visit(z)
                    cost, gradient = latest.cost, latest.gradient
                except RunError as error:
                    # The line search cannot take an infinity. These values lie on a parabola whose
                    # least is a quarter of the way out, so that it tries there next.
                    latest, self._failure, has_failed = best, str(error), True
                    cost = best.cost + abs(float(np.sum(best.gradient * (z - best.z))))
                    gradient = -3 * best.gradient
                optimiser.tell(cost / (slope * length), gradient / slope)
        except (EOFError, BrokenPipeError, pickle.UnpicklingError) as error:
            raise Error(
                f"the optimiser's process ended with status {optimiser.close()}. "
                "Calibrating again goes on from here"
            ) from error


def _verdict(level: Level, reason: str) -> tuple[bool, str]:
    return (False, UNTRIED) if level.is_in_doubt else (True, reason)
