"""Running a model: its gradient, a plain forward run, or only the plan."""

import os
from collections.abc import Callable, Iterable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypedDict, Unpack, cast

from ebbtide import _native
from ebbtide.errors import Error, InputError, Refused, RunError, TraceError
from ebbtide.files import Dataset, Source, unloaded
from ebbtide.files.streams import Stream
from ebbtide.forks import refuse_if_forked
from ebbtide.installation import find_command
from ebbtide.program import Model, TracedModel, traced
from ebbtide.results import Result
from ebbtide.summaries import Report

Place = str | os.PathLike[str]
Progress = bool | Callable[[Report], object]


class Options(TypedDict, total=False):
    """The command line's options, as keywords. Only `wrt` can change a bit of the answer."""

    wrt: str | Iterable[str] | None
    slopes: Literal["turns"] | None
    memory: str | int | None
    max_recompute: float | None
    disk: str | int | None
    machines: int | None
    threads: int | None
    ranks_per_process: int | None
    checkpoint_interval: int | None
    fresh: bool
    series: str | None
    inputs_name: str | None
    interpret: bool
    vectors: str | None
    delays: int | None


class Cluster:
    """A connection that many jobs can share, which saves starting a cluster for each.

    `Cluster(path)` reaches a running cluster through its folder or a user's file. `Cluster()`
    starts one on this machine, keeps its data in `dir`, and ends it when closed.
    """

    def __init__(self, path: Place | None = None, *, dir: Place | None = None) -> None:
        if path is not None and dir is not None:
            raise InputError("`dir` is for the embedded cluster, so it cannot go with `cluster`")
        self._process = os.getpid()
        self._open_client = (
            _native.Client.embedded(find_command(), dir, unloaded.FETCHED_BYTES)
            if path is None
            else _native.Client.connect(path, unloaded.FETCHED_BYTES)
        )

    @property
    def _client(self) -> Any:
        if self._open_client is None:
            raise Error("this cluster connection is closed")
        refuse_if_forked(self._process)
        return self._open_client

    def close(self) -> None:
        self._open_client = None

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def gradient(
    model: Model,
    inputs: Source | Sequence[Source],
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    own: str | Iterable[str] | None = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Any:
    """The misfit, and its gradient for the inputs that `wrt` names.

    `model` is a function, a `TracedModel`, `"coastal"`, `"file.py:function"`,
    `"package.module:function"` or a program file.
    `inputs` is a dict, an xarray dataset, or an `.npz`, NetCDF or Zarr file. `progress` is shown
    on standard error, or given to a function about ten times a second.
    `plain_ranks` is as for `trace`.

    It gives a `Result`, or for a list of inputs an `Ensemble`, with the sum over those members.
    They run side by side, and share the inputs of `wrt` that `own` does not name.
    """
    if isinstance(inputs, list | tuple):
        from ebbtide.calibration.ensembles import run_members
        from ebbtide.calibration.events import Events

        place = anchored(cluster, dir)
        events = Events(model, inputs, ranks, plain_ranks, own, options)
        return run_members(events, options.get("series"), place[0], place[1], progress)
    if own:
        raise InputError("`own` needs a list of members' inputs")
    return _run(
        "gradient", model, cast(Source, inputs), ranks, plain_ranks, cluster, dir, progress, options
    )


def forward(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Result:
    """The misfit and the recorded outputs of a plain run. Arguments are those of `gradient`."""
    return _run("forward", model, inputs, ranks, plain_ranks, cluster, dir, progress, options)


def plan(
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
    """The schedule that `gradient` would follow, and its cost. Raises `Refused` if none fits. It
    takes the same arguments, though it keeps nothing in `dir` and shows no progress."""
    parsed = _native.Options(**options)
    job = problem(model, Dataset(inputs), ranks, parsed.wrt, plain_ranks)
    with nullcontext() if cluster is None else connected(cluster, dir) as connection:
        return Report(*_native.plan(job, parsed, connection and connection._client))


def _run(
    goal: str,
    model: Model,
    inputs: Source,
    ranks: int | None,
    plain_ranks: bool,
    cluster: Cluster | Place | None,
    dir: Place | None,
    progress: Progress,
    options: Options,
) -> Result:
    parsed, dataset = parse(options, inputs), Dataset(inputs)
    job = problem(model, dataset, ranks, parsed.wrt, plain_ranks)
    cluster, dir = anchored(cluster, dir)

    def outputs_until_failure() -> dict[str, Any]:
        with connected(cluster, dir) as connection:
            outcome = connection._client.until_failure(job, parsed, watcher(progress))
        return {} if outcome is None else Result(outcome, dataset).outputs

    with connected(cluster, dir) as connection:

        def run(job: Any) -> Any:
            return getattr(connection._client, goal)(job, parsed, watcher(progress))

        try:
            outcome = run(job)
        except RunError as error:
            plain = partial(problem, model, dataset, ranks, parsed.wrt, plain_ranks=True)
            failure = diagnosed(error, lambda: run(plain())) if job.is_on_blocks else error
            failure._run_again = outputs_until_failure
            raise failure from None
    return Result(outcome, dataset)


def diagnosed(failure: RunError, run_on_plain_ranks: Callable[[], object]) -> RunError:
    """For a failure on blocks. Only plain ranks see every value, and so where a NaN began."""
    try:
        with suppress(InputError, TraceError, Refused):
            run_on_plain_ranks()
    except RunError as diagnosis:
        return diagnosis
    return failure


def parse(options: Options, inputs: Source) -> Any:
    """Jobs are listed under the name of their inputs' file, unless they are given another."""
    file = Path(inputs).name if isinstance(inputs, str | os.PathLike) else None
    return _native.Options(**options | {"inputs_name": options.get("inputs_name") or file})


def connected(
    cluster: Cluster | Place | None, dir: Place | None
) -> AbstractContextManager[Cluster]:
    """A connection for one call. One that the caller made is left open."""
    if not isinstance(cluster, Cluster):
        return Cluster(cluster, dir=dir)
    if dir is not None:
        raise InputError("give `dir` to `eb.Cluster`, not to a job on it")
    return nullcontext(cluster)


def anchored(*places: Any) -> tuple[Any, ...]:
    """A cluster and a folder that will be the same ones after a change of the working folder."""
    return tuple(Path(x).absolute() if isinstance(x, str | os.PathLike) else x for x in places)


def watcher(progress: Progress) -> Any:
    return (lambda *report: progress(Report(*report))) if callable(progress) else bool(progress)


def problem(
    model: Model, dataset: Dataset, ranks: int | None, wrt: Iterable[str], plain_ranks: bool = False
) -> Any:
    """The program with the values of the inputs that it needs."""
    program = traced(model, dataset, ranks, wrt := [*wrt], plain_ranks)
    arrays, streams = needed(program, dataset, wrt)
    return _native.Problem(program._program, arrays, {k: x.native() for k, x in streams.items()})


def needed(
    program: TracedModel, dataset: Dataset, wrt: Iterable[str]
) -> tuple[dict[str, Any], dict[str, Stream]]:
    """The inputs that are held, and those that are streamed. Parameters must be free to move."""
    held = {*program.shaped_by} & {*dataset.names}
    held |= {*([*wrt] or program.default_wrt)} & program.inputs.keys()
    kinds = {name: dataset.kind(name) for name in program.inputs if name not in held}
    streams = {name: x for name, x in kinds.items() if isinstance(x, Stream)}
    return {name: dataset.flat(name) for name in (held | kinds.keys()) - streams.keys()}, streams
