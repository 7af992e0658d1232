"""Gradients of simulations whose processes talk only by messages.

A model is a function `model(comm, inputs)`, written with NumPy and the names here. `gradient`
traces it once for each rank, and runs it forward and in reverse.
"""

from ebbtide import _native
from ebbtide import jax as jax
from ebbtide import torch as torch
from ebbtide.calibration.detached import submit_calibration
from ebbtide.calibration.ensembles import Ensemble
from ebbtide.calibration.objective import Objective, value_and_gradient
from ebbtide.calibration.posterior import Posterior
from ebbtide.calibration.result import Calibration
from ebbtide.calibration.search import calibrate
from ebbtide.errors import Error, InputError, Refused, RunError, TraceError
from ebbtide.files.opening import open as open
from ebbtide.gauges import read_gauges, with_gauges
from ebbtide.jobs import Job, list_jobs, submit
from ebbtide.linearization import Linearization, linearize
from ebbtide.observations import with_observations
from ebbtide.profiling import Profile, profile
from ebbtide.program import TracedModel, load, trace
from ebbtide.results import Result
from ebbtide.run import Cluster, forward, gradient, plan
from ebbtide.summaries import Report
from ebbtide.tracing import numpy_math, numpy_products  # noqa: F401 (they register themselves)
from ebbtide.tracing.array import Array, asarray, full, ones, zeros
from ebbtide.tracing.comm import ANY_SOURCE, ANY_TAG, MAX, MIN, PROC_NULL, PROD, SUM, Comm
from ebbtide.tracing.control import (
    add_misfit,
    add_residuals,
    check,
    compare_outputs,
    custom_gradient,
    for_loop,
    label_output,
    rank_tolerance,
    record,
    record_adjoint,
    stop_gradient,
    time_loop,
    when,
    while_loop,
)
from ebbtide.tracing.fortran import Fortran
from ebbtide.tracing.grid import Gauges, Grid
from ebbtide.tracing.inputs import Input, Inputs, default_wrt
from ebbtide.tracing.jax_functions import from_jax
from ebbtide.tracing.mesh import Mesh
from ebbtide.tracing.numerics import (
    bilinear,
    conjugate_gradient,
    fixed_point,
    interpolate_in_time,
    linear_solve,
    shift,
    tridiagonal,
)
from ebbtide.tracing.observations import Observations
from ebbtide.tracing.positions import axes_rise
from ebbtide.tracing.readings import Readings
from ebbtide.tracing.request import Request, Status, waitall, waitany, waitsome
from ebbtide.trust import adjoint_size, check_gradient, inspect

__version__: str = _native.VERSION
__all__ = [
    "ANY_SOURCE",
    "ANY_TAG",
    "MAX",
    "MIN",
    "PROC_NULL",
    "PROD",
    "SUM",
    "Array",
    "Calibration",
    "Cluster",
    "Comm",
    "Ensemble",
    "Error",
    "Fortran",
    "Gauges",
    "Grid",
    "Input",
    "InputError",
    "Inputs",
    "Job",
    "Linearization",
    "Mesh",
    "Objective",
    "Observations",
    "Posterior",
    "Profile",
    "Readings",
    "Refused",
    "Report",
    "Request",
    "Result",
    "RunError",
    "Status",
    "TraceError",
    "TracedModel",
    "add_misfit",
    "add_residuals",
    "adjoint_size",
    "asarray",
    "axes_rise",
    "bilinear",
    "calibrate",
    "check",
    "check_gradient",
    "compare_outputs",
    "conjugate_gradient",
    "custom_gradient",
    "default_wrt",
    "fixed_point",
    "for_loop",
    "forward",
    "from_jax",
    "full",
    "gradient",
    "inspect",
    "interpolate_in_time",
    "label_output",
    "linear_solve",
    "linearize",
    "list_jobs",
    "load",
    "ones",
    "plan",
    "profile",
    "rank_tolerance",
    "read_gauges",
    "record",
    "record_adjoint",
    "shift",
    "stop_gradient",
    "submit",
    "submit_calibration",
    "time_loop",
    "trace",
    "tridiagonal",
    "value_and_gradient",
    "waitall",
    "waitany",
    "waitsome",
    "when",
    "while_loop",
    "with_gauges",
    "with_observations",
    "zeros",
]
