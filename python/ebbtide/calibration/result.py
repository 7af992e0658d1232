"""What a calibration gives back."""

import base64
import hashlib
import io
import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from ebbtide.calibration.controls import Controls
from ebbtide.calibration.names import apart, beside, of_all, unused
from ebbtide.calibration.objective import Objective, Vector
from ebbtide.calibration.posterior import Posterior
from ebbtide.errors import InputError
from ebbtide.results import as_dataset
from ebbtide.run import Cluster, Place, connected
from ebbtide.summaries import LABEL_WIDTH, html_table

if TYPE_CHECKING:
    import xarray
    from matplotlib.figure import Figure


class Iteration(NamedTuple):
    misfit: float
    #: The prior's term of the cost.
    prior: float
    gradient_norm: float
    #: Those that had been asked for by then.
    gradients: int


@dataclass
class Stats:
    #: Those that the search asked for, and those of them that ran in this call, or failed.
    gradients: int = 0
    computed: int = 0
    failed: int = 0
    #: With the Gauss-Newton matrix.
    products: int = 0
    #: The seconds in this call's sweeps, and in the whole call.
    sweeps_s: float = 0.0
    total_s: float = 0.0
    #: Of the program and the inputs.
    hashed_bytes: int = 0
    sent_bytes: int = 0
    began: float = field(default_factory=time.monotonic, repr=False)


class Calibration:
    """The best inputs that were found, and the way there. Printing it gives a summary."""

    def __init__(
        self,
        objective: Objective,
        controls: Controls,
        values: Vector,
        history: Sequence[Iteration],
        stats: Stats,
        logbook: Path,
        made_by: dict[str, Any],
    ) -> None:
        self._objective, self._controls = objective, controls
        self._free, self._settings = objective._free, controls.settings
        stats = replace(stats, total_s=time.monotonic() - stats.began, **objective.traffic)
        self._record(values, history, stats, logbook, made_by)

    def _record(
        self,
        values: Vector,
        history: Sequence[Iteration],
        stats: Stats,
        logbook: Path | None,
        made_by: dict[str, Any],
    ) -> None:
        self._values, self._history = values, list(history)
        self._made_by = made_by
        self.misfit, self.iterations = history[-1].misfit, len(history) - 1
        #: The misfit and the prior's term together.
        self.cost = history[-1].misfit + history[-1].prior
        self.converged, self.reason = False, "it is still running"
        self.stats = stats
        #: The folder that holds the finished gradients, unless the search ran in the cluster.
        self.logbook = logbook

    @cached_property
    def fields(self) -> "dict[str, xarray.DataArray]":
        """Each input of `wrt`, with its coordinates and its new values."""
        return self._objective._fields(self._values)

    @cached_property
    def history(self) -> "xarray.Dataset":
        """The `cost`, `misfit`, `prior`, `gradient_norm` and `gradients` of each iteration."""
        import xarray

        columns = zip(Iteration._fields, zip(*self._history, strict=True), strict=True)
        table = xarray.Dataset(
            {name: ("iteration", list(column)) for name, column in columns},
            coords={"iteration": np.arange(len(self._history))},
        )
        return table.assign(cost=table.misfit + table.prior)

    @cached_property
    def checksum(self) -> str:
        """SHA-256 of the misfit, and then of the free cells' values."""
        return hashlib.sha256(np.append(self.misfit, self._values).data).hexdigest()

    @property
    def provenance(self) -> dict[str, Any]:
        """That of the job that ran with these fields, with the calibration's own."""
        own = {"checksum": self.checksum, "settings": self._settings, "end": self._end()}
        # A job's id may differ from run to run, and a resumed calibration saves the same file.
        jobs = {name: text for name, text in self._made_by.items() if name != "job"}
        return jobs | own | of_all([{"inputs": x} if x else {} for x in self._paths()])

    def posterior(
        self,
        modes: int = 50,
        *,
        ignore_bounds: bool = False,
        cluster: Cluster | Place | None = None,
    ) -> Posterior:
        """The error bars, under this calibration's prior and smoothing. Each mode takes about two
        Gauss-Newton products, on the calibration's own cluster unless another is given. They are
        refused if a bound is near enough to narrow them, unless you `ignore_bounds`."""
        if not isinstance(modes, int | np.integer) or modes < 1:
            raise InputError(f"`modes` is {modes!r}, but must be an integer, 1 or more")
        objective, controls = self._objective, self._controls.native
        matrix = objective._gauss_newton(self._values)
        with connected(*(objective._place if cluster is None else (cluster, None))) as connection:
            native = matrix.posterior(connection._client, controls, modes, objective._watcher)
        return Posterior(native, self, ignore_bounds)

    def to_dataset(self) -> "xarray.Dataset":
        """The fields under their own names, `misfit`, and each column as `history_NAME`, with the
        provenance as attributes."""
        return as_dataset(apart(self._arrays()), self.provenance)

    def _arrays(self) -> "dict[str, xarray.DataArray]":
        import xarray

        table = self.history.rename(iteration=unused("iteration", self.fields))
        history = {f"history_{name}": x for name, x in table.items()}
        return beside(self.fields, {"misfit": xarray.DataArray(self.misfit), **history})

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes an `.npz`, NetCDF or Zarr file whole. On failure, nothing is left or lost."""
        self._objective._native.save(self.to_dataset(), path)

    def _paths(self) -> list[str | None]:
        """Each event's file of inputs."""
        return [x.path for x in self._objective._native.datasets]

    def _departures(self) -> list[dict[str, Any]]:
        return list(json.loads(self._controls.native.departures(self._values)))

    def _describe_fields(self) -> Iterator[str]:
        vector = self._values
        for (name, free), gone in zip(self._free.items(), self._departures(), strict=True):
            values, vector = np.split(vector, [np.count_nonzero(free)])
            # JSON has no infinity.
            change = math.inf if gone["rms"] is None else gone["rms"]
            if not free.ndim:
                text = f"{name} {values[0]:.8g}, from {gone['first']:.8g}"
            else:
                text = (
                    f"{name} {list(free.shape)}, {values.size} free, "
                    f"{values.min():.4g} to {values.max():.4g}, changed by {change:.3g} rms"
                )
            yield f"{text}, {gone['on_bounds']} on a bound" if gone["on_bounds"] else text

    def plot(self, axes: Any = None) -> "Figure":
        """Draws the cost of each iteration, on Matplotlib axes or on a new figure."""
        from matplotlib.figure import Figure
        from matplotlib.ticker import MaxNLocator

        axes = axes or Figure(figsize=(5, 3), layout="constrained").subplots()
        history = self.history
        axes.plot(history.misfit, ".-", label="misfit")
        if history.prior.any():
            axes.plot(history.cost, "-", label="misfit and prior")
        axes.set(xlabel="iteration", yscale="log" if (history.misfit > 0).all() else "linear")
        axes.xaxis.set_major_locator(MaxNLocator(integer=True))
        axes.legend()
        return axes.figure

    def __repr__(self) -> str:
        return "\n".join(f"{label:<{LABEL_WIDTH}}{text}" for label, text in self._rows())

    def _repr_html_(self) -> str:
        picture = io.BytesIO()
        self.plot().savefig(picture, format="png")
        source = "data:image/png;base64," + base64.b64encode(picture.getvalue()).decode()
        return html_table(self._rows()) + f'<img alt="The cost\'s fall" src="{source}">'

    def _ended(self, converged: bool, reason: str) -> "Calibration":
        self.converged, self.reason = converged, reason
        return self

    def _end(self) -> str:
        return f"{'converged' if self.converged else 'not converged'}: {self.reason}"

    def _latest_line(self) -> str:
        first, last = self._history[0], self._history[-1]
        prior = f", prior {last.prior:.6g}" if last.prior else ""
        slope = last.gradient_norm / (first.gradient_norm or 1)
        return (
            f"iteration {self.iterations}: misfit {last.misfit:.6g}{prior}, "
            f"gradient {slope:.2g} of the first, {self.stats.total_s:.0f} s"
        )

    def _rows(self) -> list[tuple[str, str]]:
        stats, prior = self.stats, self._history[-1].prior
        rows = [("model", self._made_by["model"])]
        rows += [("misfit", f"{self.misfit:.8g}, from {self._history[0].misfit:.8g}")]
        rows += [("prior", f"{prior:.8g}")] if prior else []
        rows += [("field", line) for line in self._describe_fields()]
        saved = stats.gradients - stats.computed
        notes = [f"{saved} already saved"] if saved else []
        notes += [f"{stats.failed} where the model failed"] if stats.failed else []
        notes += [f"and {stats.products} Gauss-Newton products"] if stats.products else []
        return [
            *rows,
            ("iterations", f"{self.iterations}, {self._end()}"),
            ("gradients", ", ".join([str(stats.gradients), *notes])),
            ("wait", f"{stats.total_s:.1f} s, {stats.sweeps_s:.1f} of them in the sweeps"),
            ("checksum", self.checksum),
            *([("logbook", _as_text(self.logbook))] if self.logbook else []),
        ]

    def _figures(self) -> dict[str, Any]:
        """What `--json` prints."""
        names = "misfit", "cost", "iterations", "converged", "reason", "checksum"
        counted = {name: x for name, x in vars(self.stats).items() if name != "began"}
        return {
            **{name: getattr(self, name) for name in names},
            **counted,
            "history": [row._asdict() for row in self._history],
            "logbook": self.logbook and _as_text(self.logbook),
        }


def _as_text(path: Path) -> str:
    """A path need not be UTF-8, but what is printed must be."""
    return os.fsencode(path).decode(errors="replace")
