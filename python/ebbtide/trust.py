"""Checking a gradient, and seeing how it is computed."""

from functools import partial
from typing import Unpack

from ebbtide import _native
from ebbtide.files import Dataset, Source
from ebbtide.gfortran import compare
from ebbtide.program import Model
from ebbtide.run import Cluster, Options, Place, Progress, connected, parse, problem, watcher
from ebbtide.summaries import Report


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
