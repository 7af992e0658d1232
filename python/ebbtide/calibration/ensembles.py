"""One gradient of several members or windows."""

import hashlib
import os
from collections import ChainMap
from typing import TYPE_CHECKING, Any

import numpy as np

from ebbtide.calibration.events import Events
from ebbtide.calibration.names import apart, of_all
from ebbtide.errors import RunError
from ebbtide.files import save_result
from ebbtide.results import Result, as_dataset, as_gradient
from ebbtide.run import Cluster, Place, Progress, connected, diagnosed, watcher
from ebbtide.summaries import Summarised, labelled_lines

if TYPE_CHECKING:
    import xarray


class Ensemble(Summarised):
    """The sum of several members' misfits, with its gradient."""

    def __init__(self, events: Events, outcomes: list[Any]) -> None:
        #: Each member's own result, with its outputs.
        self.members = [*map(Result, outcomes, events.datasets)]
        self.misfit, slopes = events.add_up(outcomes)
        #: For each shared input, and as `NAME_0`, `NAME_1` and so on for the members' own.
        self.gradient = {
            name: as_gradient(name, x, events.homes[name].label, outcomes[0].notes)
            for name, x in slopes.items()
        }
        digest = hashlib.sha256(np.float64(self.misfit).tobytes())
        for x in slopes.values():
            digest.update(np.ascontiguousarray(x).data)
        #: SHA-256 of the misfit and the gradients.
        self.checksum = digest.hexdigest()
        #: The members' own, with a line for each wherever they differ.
        self.provenance = of_all([x.provenance for x in self.members]) | {"checksum": self.checksum}
        self._sources = events.sources()
        self._notes = ChainMap(*(outcome.notes for outcome in outcomes))

    def __repr__(self) -> str:
        misfits = ", ".join(f"{member.misfit:.8g}" for member in self.members)
        rows = {"model": self.members[0].provenance["model"], "misfit": f"{self.misfit:.16g}"}
        rows |= {"members": misfits, "gradient": ", ".join(self.gradient)}
        return labelled_lines(rows | {"checksum": self.checksum})

    def to_dataset(self) -> "xarray.Dataset":
        """`misfit`, each member's in `misfits`, and each gradient as `gradient_NAME`."""
        import xarray

        misfits = xarray.DataArray([member.misfit for member in self.members])
        arrays = {"misfit": xarray.DataArray(self.misfit), "misfits": misfits}
        arrays |= {f"gradient_{name}": x for name, x in self.gradient.items()}
        return as_dataset(apart(arrays), self.provenance)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes an `.npz`, NetCDF or Zarr file whole. On failure, nothing is left or lost."""
        save_result(self.to_dataset(), path, self._sources, self._notes)


def run_members(
    events: Events,
    series: str | None,
    cluster: Cluster | Place | None,
    dir: Place | None,
    progress: Progress,
) -> Ensemble:
    with connected(cluster, dir) as connection:

        def run(events: Events) -> Any:
            return events.evaluate(connection._client, watcher(progress))

        try:
            outcomes = run(events)
        except RunError as error:
            if any(program.blocks == "yes" for program in events.programs):
                raise diagnosed(error, lambda: run(events.on_plain_ranks())) from None
            raise
        events.show_sum(connection._client, series, outcomes)
    return Ensemble(events, outcomes)
