"""Where a job's time went."""

import os
import time
from typing import Any, Unpack

from ebbtide import _native
from ebbtide.files import Dataset, Source
from ebbtide.program import Model
from ebbtide.results import Result
from ebbtide.run import Cluster, Options, Place, Progress, connected, parse, problem, watcher
from ebbtide.summaries import Report


class Profile(Report):
    """It prints as a summary, and `vars(profile)` lists its figures."""

    __slots__ = ("_profile", "result")

    def __init__(self, profile: Any, inputs: Dataset) -> None:
        super().__init__(*profile.report())
        self._profile = profile
        self.result = Result(profile.outcome(), inputs)

    def save_trace(self, path: str | os.PathLike[str]) -> None:
        """Writes a timeline that Perfetto opens, as JSON."""
        self._profile.save_trace(path)


def profile(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    forward: bool = False,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Profile:
    """Computes a gradient afresh, or with `forward` a plain run, and tells where the time went.

    The other arguments are those of `gradient`.
    """
    started = time.monotonic()
    parsed, dataset = parse(options, inputs), Dataset(inputs)
    job = problem(model, dataset, ranks, parsed.wrt, plain_ranks)
    loaded = time.monotonic()
    with connected(cluster, dir) as connection:
        earlier = [
            ("loading the model and inputs", loaded - started),
            ("reaching the cluster", time.monotonic() - loaded),
        ]
        client, watch = connection._client, watcher(progress)
        return Profile(_native.Profile(client, job, parsed, forward, earlier, watch), dataset)
