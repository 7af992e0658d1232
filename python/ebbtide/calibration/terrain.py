"""The cost and its gradient at any point, from the logbook or from a job."""

import json
import math
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from ebbtide.calibration.controls import Controls
from ebbtide.calibration.logbook import Entry, Logbook
from ebbtide.calibration.objective import Objective, Vector
from ebbtide.calibration.result import Stats
from ebbtide.errors import Refused, RunError
from ebbtide.run import Options

#: The options that decide how much room a job's plan has.
BUDGET = "memory", "disk", "max_recompute", "machines", "ranks_per_process", "checkpoint_interval"
#: How a job ends whose messages outgrew its memory.
LACK_OF_MEMORY = "give the job more memory"
#: How far rounding may set two divisions apart, as a part of the residuals beside the end.
ROUNDING = 1e-8


class Point(NamedTuple):
    z: Vector
    values: Vector
    misfit: float
    prior: float
    #: Of the cost, for `z`.
    gradient: Vector
    #: The same, without the variables that it presses against a bound; and the norm of that.
    unblocked: Vector
    steepness: float
    provenance: str
    #: The gradient of the misfit alone, for `values`.
    slopes: Vector

    @property
    def cost(self) -> float:
        return self.misfit + self.prior


class Terrain:
    def __init__(
        self,
        objective: Objective,
        controls: Controls,
        logbook: Logbook,
        stats: Stats,
        options: Options,
    ) -> None:
        self._objective, self.controls = objective, controls
        self._logbook, self._stats = logbook, stats
        self._start: Point | None = None
        self._budget = json.dumps({name: str(options.get(name)) for name in BUDGET})

    def start(self) -> Point:
        """Fails unless its answer is that of one rank."""
        self._start = self.visit(np.zeros_like(self.controls.lower), compare=True)
        return self._start

    def confirmed(self, point: Point) -> Point:
        """The same point, whose answer has been proved or compared, or else a failure. The points
        between only steer the search, so they are spared the second run."""
        self._objective._native.set_compared(True)
        if point is self._start or not self._objective._native.is_compared():
            return point
        try:
            return self.visit(point.z, compare=True)
        except RunError:
            with suppress(RunError):
                if sides := [x for sign in (1, -1) if (x := self._beside(point, sign))]:
                    allowed = zip(*(self._rounding_at(point, x) for x in sides), strict=True)
                    self._objective._native.compare_within(*map(min, allowed))
                    return self.visit(point.z, compare=True)
            raise

    def _beside(self, end: Point, sign: int) -> Point | None:
        """A compared point that is so near that the cost climbs to it as a parabola does."""
        controls = self.controls
        sizes = [
            np.full(x.size, max((abs(x) / c.scale).max(), 0.1)) / c.gain
            for c, x in zip(controls.each, controls.split(end.values), strict=True)
        ]
        way = sign * np.concatenate(sizes) * np.random.default_rng(0).uniform(0.5, 1, end.z.size)
        for part in 1e-2, 1e-3, 1e-4, 1e-5:
            z = np.clip(end.z + part * way, controls.lower, controls.upper)
            try:
                near = self.visit(z)
            except RunError:
                continue
            rise = near.cost - end.cost - np.sum(end.gradient * (z - end.z))
            if abs(np.sum((near.gradient - end.gradient) * (z - end.z))) < 3 * abs(rise):
                return self.visit(z, compare=True)
        return None

    def _rounding_at(self, end: Point, near: Point) -> tuple[float, float]:
        """As parts of the misfit and of the gradients there. A fit makes those small, and leaves
        the model's rounding as it was. A misfit falls as the square of its residuals."""
        first, last = (self._objective._unpack(x.slopes, 0.0) for x in (near, end))
        slopes = (_rounding(_norm(first[name]), _norm(last[name])) for name in first)
        return _rounding(*(abs(x.misfit) ** 0.5 for x in (near, end))), max(slopes)

    def visit(self, z: Vector, compare: bool = False) -> Point:
        """Raises `RunError` where the model fails."""
        controls = self.controls
        values, follows = controls.values(z)
        entry = self._recall_or_compute(values, compare)
        if entry.failure:
            raise RunError(entry.failure)
        prior, gradient = controls.cost(z, entry.gradient * follows)
        is_blocked = np.where(gradient > 0, z <= controls.lower, z >= controls.upper)
        free = np.where(is_blocked, 0.0, gradient)
        return Point(
            z,
            values,
            entry.misfit,
            prior,
            gradient,
            free,
            _norm(free),
            entry.provenance,
            entry.gradient,
        )

    def stride(self, point: Point) -> float:
        """The length of the step downhill that moves the furthest cell by its scale."""
        return 1 / self.controls.reach(point.unblocked / point.steepness)

    def _recall_or_compute(self, values: Vector, compare: bool) -> Entry:
        objective, stats = self._objective, self._stats
        objective._move_to(values)
        objective._native.set_compared(compare)
        fingerprint = objective._native.fingerprint()
        entry = self._logbook.find(fingerprint)
        if entry is None or (entry.failure and entry.provenance != self._budget):
            try:
                entry = Entry(*objective._evaluate(), objective._outcome.provenance(None))
            except RunError as error:
                if not stats.gradients:
                    raise
                if LACK_OF_MEMORY in str(error):
                    # To step round it would make the answer depend on the memory.
                    raise Refused(f"{error}. Calibrating again goes on from here") from error
                if compare:
                    raise
                entry = Entry(math.nan, np.empty(0), self._budget, str(error))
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


def _rounding(first: float, last: float) -> float:
    """As a part of `last`, rounded up to a power of ten."""
    part = min(ROUNDING * first / last, 1.0) if last else 0.0
    return float(f"1e{math.ceil(math.log10(part))}") if part else 0.0


def _norm(vector: Vector) -> float:
    """Its squares could overflow or vanish. Scaling by a power of two rounds nothing."""
    power = math.frexp(abs(vector).max())[1]
    scaled = np.ldexp(vector, -power)
    return float(np.ldexp(math.sqrt(np.sum(scaled * scaled)), power))
