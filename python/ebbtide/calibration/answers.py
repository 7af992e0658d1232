"""The misfit and its gradient wherever the search asks, from the logbook or from a job."""

import json
import math
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.calibration.logbook import Entry, Logbook
from ebbtide.calibration.names import of_all
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.result import Stats
from ebbtide.errors import RunError
from ebbtide.run import Options

#: The options that decide how much room a job's plan has.
BUDGET = "memory", "disk", "max_recompute", "machines", "ranks_per_process", "checkpoint_interval"


class UpgradedError(Exception):
    """The cluster has another build than the search began with."""


class Answers:
    """All are from one build of the engine, which is the cluster's and need not be the client's."""

    def __init__(
        self, objective: Objective, logbook: Logbook, stats: Stats, options: Options
    ) -> None:
        self._objective, self._logbook, self._stats = objective, logbook, stats
        self._budget = json.dumps({name: str(options.get(name)) for name in BUDGET})
        self._builds = objective._cluster._client.builds()
        #: Of each answer so far, as JSON.
        self.provenances: list[str] = []
        #: The latest Gauss-Newton matrix, after the values that it is at.
        self._matrix: tuple[Any, Any] = None, None

    def next_iterate(self, search: Any) -> Any:
        """Only a failure of the model is an answer. To step round a refusal, such as for a lack of
        memory, would make the result depend on the budget."""
        while isinstance(step := search.advance(), _native.Question | tuple):
            if isinstance(step, tuple):
                search.tell_product(self._multiply(*step))
                continue
            entry = self._recall_or_compute(step)
            self.provenances.append(entry.provenance)
            if entry.failure:
                search.tell_of_failure(entry.failure)
            else:
                search.tell(entry.misfit, entry.gradient)
        return step

    def _multiply(self, values: Any, direction: Any) -> Any:
        """The logbook keeps no products. A search that resumes finds them saved on the cluster."""
        objective = self._objective
        if not np.array_equal(values, self._matrix[0]):
            self._matrix = values, objective._gauss_newton(values, is_in_series=True)
        self._stats.products += 1
        try:
            product = self._matrix[1].multiply(
                objective._cluster._client, direction, objective._watcher
            )
        except RunError:
            product = None
        self._require_same_build()
        return product

    def _require_same_build(self) -> None:
        """After a job. If the build is the same before and after it, it is that job's."""
        if self._objective._cluster._client.builds() != self._builds:
            raise UpgradedError

    def _recall_or_compute(self, question: Any) -> Entry:
        objective, stats = self._objective, self._stats
        objective._move_to(question.values)
        if question.tolerances:
            objective._native.compare_within(*question.tolerances)
        else:
            objective._native.set_compared(False)
        fingerprint = "-".join(map(str, [objective._native.fingerprint(), *self._builds]))
        entry = self._logbook.find(fingerprint)
        if entry is None or (entry.failure and entry.provenance != self._budget):
            try:
                # The search steps round any failure but that of its start.
                answer = objective._evaluate(explains=not self.provenances)
                made_by = [json.loads(x.provenance(None)) for x in objective._outcomes]
                entry = Entry(*answer, json.dumps(of_all(made_by)))
            except RunError as error:
                entry = Entry(math.nan, np.empty(0), self._budget, str(error))
                if question.tolerances:  # The user may see this one, so its lines must be current.
                    return entry
                stats.computed += 1
            else:
                jobs = [json.loads(outcome.stats) for outcome in objective._outcomes]
                jobs = [job for job in jobs if not job["reused"]]
                stats.computed += bool(jobs)
                stats.sweeps_s += sum(job["forward_s"] + job["reverse_s"] for job in jobs)
            self._require_same_build()
            self._logbook.keep(fingerprint, entry)
        stats.gradients += 1
        stats.failed += bool(entry.failure)
        return entry
