"""The result of a calibration whose search ran in the cluster."""

import json
import os
from collections.abc import Container, Sequence
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.calibration.controls import Controls
from ebbtide.calibration.names import of_all
from ebbtide.calibration.objective import Objective
from ebbtide.calibration.posterior import Posterior
from ebbtide.calibration.result import Calibration, Iteration, Stats
from ebbtide.errors import InputError
from ebbtide.files import save_result
from ebbtide.files.dataset import as_input
from ebbtide.files.unloaded import labelled
from ebbtide.results import Result
from ebbtide.run import Cluster, Place

NOTE = "calibration"


def is_calibration(result: Result) -> bool:
    return NOTE in result._outcome.notes


def _of_members(result: Result, fitted: Container[str]) -> list[dict[str, Any]]:
    """Each one's provenance. The others are noted as they were given, before the fit."""
    first = result.provenance
    ours = dict(line.rsplit(": ", 1) for line in first["input_checksums"].splitlines())
    each = [first]
    for other in json.loads(result._outcome.notes.get("other members", "[]")):
        lines = (f"{k}: {ours[k] if k in fitted else x}" for k, x in other["inputs"].items())
        own = {"program_checksum": other["program"], "ranks": other["ranks"]}
        each.append(first | own | {"input_checksums": "\n".join(lines)})
    return each


class SavedCalibration(Calibration):
    """Any program can fetch it, but only the one that submitted it has its `problem`."""

    def __init__(
        self,
        result: Result,
        problem: tuple[Objective, Controls] | None = None,
        paths: Sequence[str | None] = (),
    ) -> None:
        self._notes, self._others = result._outcome.notes, [*paths[1:]]
        self._has_model = problem is not None
        if problem is not None:
            self._objective, self._controls = problem
        figures, self._inputs = json.loads(result._outcome.notes[NOTE]), result._inputs
        arrays = dict(result._outcome.outputs())
        arrays |= {name: labelled(x, None).values for name, x in result._outputs_on_disk.items()}
        self._gone, self._settings = dict(figures["departures"]), figures["settings"]
        self._free = {
            name: np.full(arrays[name].shape, arrays.get(f"free cells of {name}", True), bool)
            for name in self._gone
        }
        self.fields = {k: as_input(k, arrays[k], result._labels().get(k)) for k in self._free}
        columns = [arrays[f"history of {name}"].tolist() for name in Iteration._fields]
        self._record(
            np.concatenate([arrays[name][free] for name, free in self._free.items()]),
            [Iteration(a, b, c, int(count)) for a, b, c, count in zip(*columns, strict=True)],
            Stats(**figures["stats"]),
            None,
            of_all(_of_members(result, self._gone)) | {"series": figures["series"]},
        )
        self._ended(figures["converged"], _native.printable(figures["reason"]))

    def posterior(
        self,
        modes: int = 50,
        *,
        ignore_bounds: bool = False,
        cluster: Cluster | Place | None = None,
    ) -> Posterior:
        if not self._has_model:
            raise InputError(
                "error bars need the model, which a job's id does not give. Call `eb.calibrate` "
                "with the same arguments, which finds the gradients saved on the cluster, and ask "
                "its result for them"
            )
        return super().posterior(modes, ignore_bounds=ignore_bounds, cluster=cluster)

    def save(self, path: str | os.PathLike[str]) -> None:
        sources = {*self._inputs.sources, *filter(None, self._others)}
        save_result(self.to_dataset(), path, sources, self._notes)

    def _paths(self) -> list[str | None]:
        return super()._paths() if self._has_model else [self._inputs.path, *self._others]

    def _departures(self) -> list[dict[str, Any]]:
        return list(self._gone.values())
