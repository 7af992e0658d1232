"""Jobs that go on after the Python that submitted them has ended."""

from collections.abc import Callable, Sequence
from contextlib import suppress
from datetime import datetime
from typing import Any, Unpack

from ebbtide import _native
from ebbtide.calibration.controls import Controls
from ebbtide.calibration.events import Sources
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.saved import SavedCalibration, is_calibration
from ebbtide.errors import Error
from ebbtide.files import Dataset, Outline, Source
from ebbtide.files.sources import path_of
from ebbtide.program import Model
from ebbtide.results import Result, fetched
from ebbtide.run import (
    Cluster,
    Options,
    Place,
    Progress,
    anchored,
    connected,
    parse,
    problem,
    watcher,
)
from ebbtide.summaries import Report, Summarised, html_table, labelled_lines


class JobReport(Report):
    """How a job stands."""

    __slots__ = ()

    def __repr__(self) -> str:
        return labelled_lines(self._rows())

    def _rows(self) -> dict[str, str]:
        submitted, started, ended = (self.times[key] for key in ("submitted", "started", "ended"))
        rows = {
            "job": self.job,
            "owners": ", ".join(self.owners),
            "model": self.names["model"] or "",
            "inputs": self.names["inputs"] or "",
            "series": self.series or "",
            "submitted": datetime.fromtimestamp(submitted).isoformat(" ", "seconds"),
            "ranks": str(self.ranks),
            "took": f"{ended - started:.1f} s" if started and ended else "",
            "misfit": "" if self.misfit is None else repr(self.misfit),
            "stage": self._summary,
        }
        return {label: _native.printable_line(text) for label, text in rows.items()}


class JobList(list[JobReport]):
    """It prints as a table, with a row for each job."""

    def __repr__(self) -> str:
        table = self._table()
        widths = [max(map(len, column)) for column in zip(*table, strict=True)]
        return "\n".join("  ".join(map(str.ljust, row, widths)).rstrip() for row in table)

    def _repr_html_(self) -> str:
        headings, *rows = self._table()
        return html_table(rows, headings)

    def _table(self) -> list[list[str]]:
        rows = [job._rows() for job in self] or [{"no jobs": ""}]
        headings = [key for key in rows[0] if not self or any(row[key] for row in rows)]
        return [headings, *([row[key] for key in headings] for row in rows[: len(self)])]


class Job(Summarised):
    """A submitted gradient, forward run or calibration. Another program reaches it by its `id`, on
    the same cluster.

    `inputs` only gives the result its coordinates. They must be the job's own. If the model saw
    them flipped or transposed, the result's arrays need them, unless `model_layout` is asked for.
    """

    #: For one that an earlier release has pickled.
    _model_layout = False
    _paths: Sequence[str | None] = ()

    def __init__(
        self,
        id: str,
        *,
        cluster: Cluster | Place | None = None,
        dir: Place | None = None,
        inputs: Sources | None = None,
        model_layout: bool = False,
    ) -> None:
        self.id = id
        self._cluster, self._dir = anchored(cluster, dir)
        # A calibration's events share the inputs that it changes.
        first: Any = inputs[0] if isinstance(inputs, list | tuple) and inputs else inputs
        self._inputs: Source | Outline = {} if first is None else first
        self._model_layout = model_layout
        self._paths = [*map(path_of, inputs)] if isinstance(inputs, list | tuple) else ()
        #: What a calibration's error bars need.
        self._problem: tuple[Objective, Controls] | None = None

    def __getstate__(self) -> dict[str, Any]:
        return vars(self) | {"_problem": None}

    def __repr__(self) -> str:
        """It asks the cluster."""
        try:
            return repr(self.status())
        except Error as error:
            return labelled_lines({"job": self.id, "stage": f"not known: {error}"})

    def status(self) -> JobReport:
        """Its `stage`, and how far it has come."""
        return JobReport(*self._ask(_native.status))

    def wait(self, progress: Progress = True) -> JobReport:
        """Returns once the job is saved, and raises its error if it fails."""
        return JobReport(*self._ask(_native.wait_for_job, watcher(progress)))

    def result(self, progress: Progress = True) -> Any:
        """Waits for the `Result`, or for the `Calibration`, and fetches it."""
        outcome = self._outcome(progress)
        if isinstance(self._inputs, Outline):
            result = Result(outcome, self._inputs)
        else:
            result = fetched(outcome, Dataset(self._inputs), model_layout=self._model_layout)
        return (
            SavedCalibration(result, self._problem, self._paths)
            if is_calibration(result)
            else result
        )

    def cancel(self) -> JobReport:
        return JobReport(*self._ask(_native.cancel))

    def remove(self) -> None:
        """Gives up the saved result, which is deleted once it has no owner."""
        self._ask(_native.remove)

    def verify(self) -> Report:
        """Reads every copy of the result, and gives its `checksum` and the sound `copies`."""
        return Report(*self._ask(_native.verify))

    def _outcome(self, progress: Progress) -> Any:
        try:
            self.wait(progress)
        except Error as error:
            # A salvaged node gives results, but only a leader gives a status.
            if type(error) is Error:
                with suppress(Error):
                    return self._ask(_native.result)
            raise
        return self._ask(_native.result)

    def _ask(self, question: Callable[..., Any], *arguments: Any) -> Any:
        with connected(self._cluster, self._dir) as connection:
            return question(connection._client, self.id, *arguments)


def submit(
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
) -> Job:
    """Queues a gradient, or a plain run if `forward`, and returns at once. Other arguments are
    those of `gradient`, though there is no `progress` to show."""
    parsed, dataset = parse(options, inputs), Dataset(inputs)
    job = problem(model, dataset, ranks, parsed.wrt, plain_ranks)
    with connected(cluster, dir) as connection:
        id = _native.submit(connection._client, job, parsed, forward)
    submitted = Job(id, cluster=cluster, dir=dir)
    submitted._inputs = dataset.outline()
    return submitted


def list_jobs(*, cluster: Cluster | Place | None = None, dir: Place | None = None) -> JobList:
    """The status of every job, each with its id as `job`."""
    with connected(cluster, dir) as connection:
        return JobList(JobReport(*status) for status in _native.list_jobs(connection._client))
