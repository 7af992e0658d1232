"""The search for the inputs with the least cost, which is the misfit and the prior's term."""

import hashlib
import json
import sys
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Unpack

import numpy as np

from ebbtide import _native
from ebbtide.calibration.answers import Answers, UpgradedError
from ebbtide.calibration.controls import Controls
from ebbtide.calibration.events import Own, Sources
from ebbtide.calibration.logbook import PREFIX, Logbook, default_shelf
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.result import Calibration, Iteration, Stats
from ebbtide.calibration.settings import Setting
from ebbtide.errors import InputError
from ebbtide.program import Model
from ebbtide.run import Cluster, Options, Place, Progress


def calibrate(
    model: Model,
    inputs: Sources,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    own: Own = None,
    bounds: Setting = None,
    scale: Setting = None,
    prior_mean: Setting = None,
    prior_sigma: Setting = None,
    smoothing: Setting = None,
    mask: Setting = None,
    method: str = "l-bfgs-b",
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

    `method` may be `"gauss-newton"`, which is incremental 4D-Var, if the model adds residuals.
    It ends after `iterations`, once the gradient has fallen to `tolerance` of its first size and
    short steps show that the least is near, or when `callback`, which gets each iterate, raises
    `StopIteration`. Finished gradients are kept in the folder `logbook`. Other arguments are those
    of `gradient`.
    """
    iterations, tolerance, is_gauss_newton = course(method, iterations, tolerance)
    stats = Stats()
    with (
        Objective(
            model, inputs, ranks, plain_ranks, own, mask, cluster, dir, progress, options
        ) as objective,
        ExitStack() as stack,
    ):
        controls = Controls(
            objective._dataset,
            objective._free,
            objective._wet,
            objective._homes,
            objective._native,
            bounds=bounds,
            scale=scale,
            prior_mean=prior_mean,
            prior_sigma=prior_sigma,
            smoothing=smoothing,
        )
        is_compared = objective._native.is_compared()
        limits = iterations, tolerance, is_compared, is_gauss_newton
        search = _native.Search(controls.native, *limits)
        shelf = default_shelf(dir) if logbook is None else Path(logbook)
        identity = identify(objective, controls)
        book = Logbook(shelf, identity, options.get("fresh", False))
        series = options.get("series") or default_series(identity, is_gauss_newton)
        conclude = stack.enter_context(objective._series(series))
        answers = Answers(objective, book, stats, options)
        history: list[Iteration] = []

        def tell_cluster(is_result: bool = False) -> None:
            """Of the whole course, since another search may have had the series meanwhile."""
            points = [(n, x.misfit, x.prior, x.gradients) for n, x in enumerate(history)]
            is_fresh = is_result or stats.computed > 0
            objective._native.reach(objective._cluster._client, series, points, is_fresh)

        def report(point: Any) -> Calibration:
            made_by = json.loads(answers.provenances[point.answer]) | {"series": series}
            return Calibration(
                objective, controls, point.values, history, stats, book.folder, made_by
            )

        def next_iterate() -> Any:
            """An upgrade makes the search begin again, since it may have mended a gradient."""
            nonlocal search, answers, stats
            while True:
                try:
                    return answers.next_iterate(search)
                except UpgradedError:
                    search, stats = (
                        _native.Search(controls.native, *limits),
                        Stats(began=stats.began),
                    )
                    answers = Answers(objective, book, stats, options)
                    history.clear()

        while not (point := next_iterate()).end:
            history.append(Iteration(point.misfit, point.prior, point.steepness, stats.gradients))
            if objective._outcome is not None:  # Until then the logbook answers, in no time.
                tell_cluster()
            best = report(point)
            if progress is True:
                print(best._latest_line(), file=sys.stderr, flush=True)
            try:
                if callback is not None:
                    callback(best)
            except StopIteration:
                search.stop()
        tell_cluster(is_result=iterations > 0)
        conclude(stats.gradients, *point.end)
        return report(point)._ended(*point.end)


def course(method: str, iterations: int, tolerance: float) -> tuple[int, float, bool]:
    """The limits as a search takes them, and whether it is by Gauss-Newton."""
    if not isinstance(iterations, int | np.integer) or iterations < 0:
        raise InputError(f"`iterations` is {iterations!r}, but must be an integer, 0 or more")
    if not 0 <= tolerance < 1:
        raise InputError(f"`tolerance` is {tolerance!r}, but must be at least 0 and under 1")
    if str(method).lower() not in ("l-bfgs-b", "gauss-newton"):
        raise InputError(f"`method` is {method!r}, but must be 'l-bfgs-b' or 'gauss-newton'")
    return min(iterations, sys.maxsize), tolerance, method.lower() == "gauss-newton"


def default_series(identity: str, is_gauss_newton: bool) -> str:
    """The methods share a logbook, but take different courses."""
    return PREFIX + identity + "-gauss-newton" * is_gauss_newton


def identify(objective: Objective, controls: Controls) -> str:
    """Names a calibration, and leaves its comparison off. That changes no bit, so a calibration
    that failed one goes on without it."""
    objective._native.set_compared(False)
    digest = objective._native.fingerprint().encode() + controls.digest
    return hashlib.sha256(digest).hexdigest()[:16]
