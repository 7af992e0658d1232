"""Jobs that go on after the Python that submitted them has ended."""

from collections.abc import Callable
from typing import Any, Unpack

from ebbtide import _native
from ebbtide.files import Dataset, Source
from ebbtide.program import Model
from ebbtide.results import Report, Result
from ebbtide.run import Cluster, Options, Place, Progress, connected, parse, problem, watcher


class Job:
    """A submitted gradient. Another program reaches it by its `id`, on the same cluster.

    `inputs` only gives the result its coordinates.
    """

    def __init__(
        self,
        id: str,
        *,
        cluster: Cluster | Place | None = None,
        dir: Place | None = None,
        inputs: Source | None = None,
    ) -> None:
        self.id = id
        self._cluster, self._dir = cluster, dir
        self._inputs = {} if inputs is None else inputs

    def __repr__(self) -> str:
        return f"Job({self.id!r})"

    def status(self) -> Report:
        """Its `stage`, and how far it has come."""
        return Report(*self._ask(_native.status))

    def wait(self, progress: Progress = True) -> Report:
        """Returns once the job is saved, and raises its error if it fails."""
        return Report(*self._ask(_native.wait_for_job, watcher(progress)))

    def result(self, progress: Progress = True) -> Result:
        """Waits for the result, and fetches it."""
        self.wait(progress)
        return Result(self._ask(_native.result), Dataset(self._inputs))

    def cancel(self) -> Report:
        return Report(*self._ask(_native.cancel))

    def verify(self) -> Report:
        """Reads every copy of the result, and gives its `checksum` and the sound `copies`."""
        return Report(*self._ask(_native.verify))

    def _ask(self, question: Callable[..., Any], *arguments: Any) -> Any:
        with connected(self._cluster, self._dir) as connection:
            return question(connection._client, self.id, *arguments)


def submit(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    **options: Unpack[Options],
) -> Job:
    """Queues a gradient and returns at once. Arguments are those of `gradient`."""
    parsed = parse(options)
    job = problem(model, Dataset(inputs), ranks, parsed.wrt)
    with connected(cluster, dir) as connection:
        id = _native.submit(connection._client, job, parsed)
    return Job(id, cluster=cluster, dir=dir, inputs=inputs)


def list_jobs(*, cluster: Cluster | Place | None = None, dir: Place | None = None) -> list[Report]:
    """The status of every job, each with its id as `job`."""
    with connected(cluster, dir) as connection:
        return [Report(*status) for status in _native.list_jobs(connection._client)]
