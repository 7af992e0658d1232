"""Handing a calibration to the cluster, where its search outlives this program."""

from typing import Unpack

from ebbtide import _native
from ebbtide.calibration.controls import Controls
from ebbtide.calibration.events import Own, Sources
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.search import course, default_series, identify
from ebbtide.calibration.settings import Setting
from ebbtide.errors import InputError
from ebbtide.jobs import Job
from ebbtide.program import Model
from ebbtide.run import Cluster, Options, Place, Progress


def submit_calibration(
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
    callback: None = None,
    logbook: None = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Job:
    """Has the cluster run a calibration, and returns at once. The job's `result` is a `Calibration`
    with the bits that `calibrate` gives. Arguments are those of `calibrate`, but for `callback`,
    `logbook` and `own`."""
    for name, given in (("callback", callback), ("logbook", logbook), ("own", own or None)):
        if given is not None:
            raise InputError(f"a search in the cluster can have no `{name}`: use `eb.calibrate`")
    limits = course(method, iterations, tolerance)
    with Objective(
        model, inputs, ranks, plain_ranks, own, mask, cluster, dir, progress, options
    ) as objective:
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
        native, client = objective._native, objective._cluster._client
        default = default_series(identify(objective, controls), is_gauss_newton=limits[-1])
        native.set_series(options.get("series") or default)
        native.set_compared(True)
        id = _native.submit_calibration(
            client, native.each, controls.each(), controls.settings, limits
        )
    submitted = Job(id, cluster=cluster, dir=dir)
    submitted._inputs = objective._dataset.outline()._replace(sources=native.sources())
    submitted._paths = [x.path for x in native.datasets]
    submitted._problem = objective, controls
    return submitted
