"""Checking a gradient, and seeing how it is computed."""

import warnings
from functools import partial
from typing import TYPE_CHECKING, Unpack

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files import Dataset, Source
from ebbtide.gfortran import compare
from ebbtide.program import Model, traced
from ebbtide.run import (
    Cluster,
    Options,
    Place,
    Progress,
    connected,
    gradient,
    parse,
    problem,
    watcher,
)
from ebbtide.summaries import Report
from ebbtide.tracing import sizes

if TYPE_CHECKING:
    import xarray


def check_gradient(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Report:
    """Tests the gradient against finite differences over a sweep of steps, and against one rank.

    The report prints its tables, and has `verdict`, `passed`, `inputs` and `one_rank`. It takes
    twenty or more plain runs for each input. Arguments are those of `gradient`.
    """
    parsed, dataset = parse(options, inputs), Dataset(inputs)
    job = problem(model, dataset, ranks, parsed.wrt, plain_ranks)
    try:
        one_rank = problem(model, dataset, 1, parsed.wrt)
    except Exception as error:
        # A model may need several ranks, and may say so in any way.
        one_rank = str(error)
    with connected(cluster, dir) as connection:
        client, watch = connection._client, watcher(progress)
        built = partial(compare, model, inputs, cluster=connection, progress=progress)
        return Report(*_native.check_gradient(client, job, one_rank, parsed, watch, built))


def adjoint_size(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> "list[xarray.DataArray]":
    """For each time loop, the size of its state's adjoint after up to 1,000 of its steps.

    That is the sum of the magnitudes of the misfit's derivatives for all the state. If it grows
    steadily from the last step back to the first, the run is too long for a useful gradient.
    It takes one gradient on plain ranks. Arguments are those of `gradient`.
    """
    import xarray

    token, wrt = sizes.ARE_WANTED.set(True), parse(options, inputs).wrt
    try:
        with warnings.catch_warnings(action="ignore"):
            program = traced(model, Dataset(inputs), ranks, wrt, plain_ranks=True)
    finally:
        sizes.ARE_WANTED.reset(token)
    notes, prefix = program._program.notes, f"steps between rows of {sizes.OUTPUT}"
    strides = {int(key.removeprefix(prefix)): int(x) for key, x in notes.items() if prefix in key}
    if not strides:
        raise InputError("the model has no time loop, or was traced already: give its function")
    # Ranks' halos hold parts of the adjoint, so its size depends a little on their number.
    program = program._with(program._program.uncompared())
    with warnings.catch_warnings(action="ignore"):
        found = gradient(program, inputs, cluster=cluster, dir=dir, progress=progress, **options)
    rows = {loop: found.outputs[f"{sizes.OUTPUT}{loop}"].values for loop in sorted(strides)}
    return [
        xarray.DataArray(x, {"step": strides[loop] * np.arange(len(x))}, name="adjoint_size")
        for loop, x in rows.items()
    ]


def inspect(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    rank: int = 0,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Report:
    """One rank's `program` beside its adjoint, its `record` of messages beside their transpose,
    and the `schedule`. Peers may depend on data, so this runs the model in this process. It takes
    the arguments of `gradient`, but has no use for `cluster`, `dir` or `progress`."""
    parsed = parse(options, inputs)
    job = problem(model, Dataset(inputs), ranks, parsed.wrt, plain_ranks)
    return Report(*_native.inspect(job, parsed, rank))
