"""The search for the inputs with the least cost, which is the misfit and the prior's term."""

import hashlib
import json
import math
import pickle
import sys
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple, Unpack

import numpy as np

from ebbtide.calibration.controls import Controls
from ebbtide.calibration.logbook import Entry, Logbook, default_shelf
from ebbtide.calibration.objective import Objective, Vector
from ebbtide.calibration.optimiser import Optimiser
from ebbtide.calibration.result import Calibration, Iteration, Stats
from ebbtide.calibration.settings import Setting
from ebbtide.errors import Error, InputError, RunError
from ebbtide.files import Source
from ebbtide.program import Model
from ebbtide.run import Cluster, Options, Place, Progress


def calibrate(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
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

    It ends after `iterations`, once the gradient has fallen to `tolerance` of its first size, or
    when `callback`, which gets each iterate, raises `StopIteration`. Finished gradients are kept
    in the folder `logbook`. Other arguments are those of `gradient`.
    """
    if not isinstance(iterations, int | np.integer) or iterations < 0:
        raise InputError(f"`iterations` is {iterations!r}, but must be an integer, 0 or more")
    if not 0 <= tolerance < 1:
        raise InputError(f"`tolerance` is {tolerance!r}, but must be at least 0 and under 1")
    stats = Stats()
    with (
        closing(Optimiser()) as optimiser,
        Objective(model, inputs, ranks, mask, cluster, dir, progress, options) as objective,
    ):
        controls = Controls(
            objective._dataset,
            objective.free,
            bounds=bounds,
            scale=scale,
            prior_mean=prior_mean,
            prior_sigma=prior_sigma,
            smoothing=smoothing,
        )
        digests = [objective._native.fingerprint().encode(), *(c.digest() for c in controls.each)]
        identity = hashlib.sha256(b"".join(digests)).hexdigest()[:16]
        shelf = default_shelf(dir) if logbook is None else Path(logbook)
        book = Logbook(shelf, identity, options.get("fresh", False))
        series = options.get("series") or book.folder.name
        objective._native.set_series(series)
        search = Search(objective, controls, book, stats)

        history: list[Iteration] = []
        for point in search.descend(optimiser):
            history.append(Iteration(point.misfit, point.prior, point.steepness, stats.gradients))
            made_by = json.loads(point.provenance) | {"series": series}
            best = Calibration(
                objective, controls, point.values, history, stats, book.folder, made_by
            )
            if progress is True:
                print(best._latest_line(), file=sys.stderr, flush=True)
            try:
                if callback is not None:
                    callback(best)
            except StopIteration:
                return best._ended(False, "the callback stopped it", stats)
            if point.steepness <= tolerance * history[0].gradient_norm:
                return best._ended(True, "the gradient has fallen to the tolerance", stats)
            if len(history) > iterations:
                return best._ended(False, "it has run all its iterations", stats)
        if optimiser.converged and not search.failure:
            return best._ended(True, "the cost has stopped falling", stats)
        nearby = f", and the model fails nearby: {search.failure}" if search.failure else ""
        return best._ended(False, f"no lower cost was found{nearby}", stats)


class Point(NamedTuple):
    z: Vector
    values: Vector
    misfit: float
    prior: float
    #: Of the cost, for `z`.
    gradient: Vector
    #: The gradient's norm, without the variables that it presses against a bound.
    steepness: float
    provenance: str

    @property
    def cost(self) -> float:
        return self.misfit + self.prior


class Search:
    def __init__(
        self, objective: Objective, controls: Controls, logbook: Logbook, stats: Stats
    ) -> None:
        self._objective, self._controls = objective, controls
        self._logbook, self._stats = logbook, stats
        #: Why the model failed, if it has on the way to the latest iterate or since.
        self.failure = ""

    def descend(self, optimiser: Optimiser) -> Iterator[Point]:
        """The start, and then each iterate."""
        controls = self._controls
        best = latest = self._visit(np.zeros_like(controls.lower))
        yield best
        # L-BFGS-B's first step is the gradient if all variables have two bounds, and otherwise has
        # length 1. In these units the two agree, and move the furthest cell by its scale.
        length = 1 / controls.reach(self._unblocked(best.z, best.gradient) / best.steepness)
        slope, has_failed = best.steepness, False
        lower, upper = controls.lower / length, controls.upper / length
        try:
            for point in optimiser.points(lower, upper):
                if point is None:
                    if latest is best or latest.cost > best.cost:
                        return
                    self.failure, has_failed = self.failure if has_failed else "", False
                    yield (best := latest)
                    continue
                z = np.where(point == lower, controls.lower, length * point)
                z = np.where(point == upper, controls.upper, z)
                try:
                    latest = best if np.array_equal(z, best.z) else self._visit(z)
                    cost, gradient = latest.cost, latest.gradient
                except RunError as error:
                    # The line search cannot take an infinity. These values lie on a parabola whose
                    # least is a quarter of the way out, so that it tries there next.
                    latest, self.failure, has_failed = best, str(error), True
                    cost = best.cost + abs(float(np.sum(best.gradient * (z - best.z))))
                    gradient = -3 * best.gradient
                optimiser.tell(cost / (slope * length), gradient / slope)
        except (EOFError, BrokenPipeError, pickle.UnpicklingError) as error:
            raise Error(
                f"the optimiser's process ended with status {optimiser.close()}. "
                "Calibrating again goes on from here"
            ) from error

    def _visit(self, z: Vector) -> Point:
        values, follows = self._controls.values(z)
        entry = self._recall_or_compute(values)
        if entry.failure:
            raise RunError(entry.failure)
        prior, gradient = self._controls.cost(z, entry.gradient * follows)
        unblocked = self._unblocked(z, gradient)
        steepness = math.sqrt(np.sum(unblocked * unblocked))
        return Point(z, values, entry.misfit, prior, gradient, steepness, entry.provenance)

    def _unblocked(self, z: Vector, gradient: Vector) -> Vector:
        is_blocked = np.where(gradient > 0, z <= self._controls.lower, z >= self._controls.upper)
        return np.where(is_blocked, 0.0, gradient)

    def _recall_or_compute(self, values: Vector) -> Entry:
        objective, stats = self._objective, self._stats
        objective._move_to(values)
        fingerprint = objective._native.fingerprint()
        entry = self._logbook.find(fingerprint)
        if entry is None:
            try:
                entry = Entry(*objective._evaluate(), objective._outcome.provenance(None))
            except RunError as error:
                if not stats.gradients:
                    raise
                entry = Entry(math.nan, np.empty(0), "{}", str(error))
                stats.computed += 1
            else:
                job = json.loads(objective._outcome.stats)
                if not job["reused"]:
                    stats.computed += 1
                    stats.sweeps_s += job["forward_s"] + job["reverse_s"]
            self._logbook.keep(fingerprint, entry)
        stats.gradients += 1
        stats.failed += bool(entry.failure)
        return entry
