"""A model as a function of some of its inputs, which any optimiser can call."""

import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from functools import cached_property
from typing import TYPE_CHECKING, Any, Literal, Unpack

import numpy as np
from numpy.typing import NDArray

from ebbtide.calibration.events import Events, Own, Sources
from ebbtide.calibration.settings import (
    Setting,
    check_kinds,
    check_stand_in,
    for_each,
    kinds_of,
    spread,
)
from ebbtide.errors import InputError, Refused, RunError
from ebbtide.files.matching import as_floats
from ebbtide.program import Model
from ebbtide.results import Result, as_gradient, warn_if_unchecked
from ebbtide.run import Cluster, Options, Place, Progress, anchored, connected, diagnosed, watcher
from ebbtide.summaries import LABEL_WIDTH, Summarised

if TYPE_CHECKING:
    import xarray

Vector = NDArray[np.float64]


class Objective(Summarised):
    """Call it with a vector like `start`, or with a dict of whole fields. It gives the misfit, and
    the gradient in the same form. A vector holds the free cells of each input of `wrt` in turn."""

    def __init__(
        self,
        model: Model,
        inputs: Sources,
        ranks: int | None,
        plain_ranks: bool,
        own: Own,
        mask: Setting,
        cluster: Cluster | Place | None,
        dir: Place | None,
        progress: Progress,
        options: Options,
    ) -> None:
        self._native = Events(model, inputs, ranks, plain_ranks, own, options)
        self._homes = self._native.homes
        self.wrt, self._dataset = self._native.wrt, self._native.datasets[0]
        #: The inputs that the latest call gave other data, as they first were, unless streamed.
        self._replaced: dict[str, Vector | None] = {}
        self._has_warned = self._compares_once = False
        self._is_on_blocks = any(program.blocks == "yes" for program in self._native.programs)
        self._values: dict[str, Vector] = {}
        self._own_series = options.get("series") or f"gradients-{self._native.fingerprint()[:16]}"
        self._native.set_series(self._own_series)
        masks = for_each("mask", mask, {name: x.input for name, x in self._homes.items()})
        self._wet = {name: self._native.wet(name) for name in self._homes}
        self._free = {name: self._free_cells(name, masks[name]) for name in self._homes}
        self._counts = [np.count_nonzero(free) for free in self._free.values()]
        #: For each input of `wrt`, the cells that may change, laid out as it is stored.
        self.free = {name: self._as_stored(name, free) for name, free in self._free.items()}
        self._outcomes: list[Any] = []
        self._turn = threading.Lock()
        self._watcher, self._stack = watcher(progress), ExitStack()
        self._place = anchored(cluster, dir)
        self._cluster = self._stack.enter_context(connected(cluster, dir))

    def __call__(self, values: Any, *, data: Mapping[str, Any] | None = None) -> tuple[float, Any]:
        """`data` has other values, for this call alone, of some inputs outside `wrt`."""
        if isinstance(values, Mapping):
            unknown = set(values) - set(self._homes)
            if unknown:
                raise InputError(f"`{unknown.pop()}` is not in `wrt`: {', '.join(self._homes)}")
            fields = {name: self._whole(name, values) for name in self._homes}
            with self._turn:
                self._set_data(data or {})
                self._set(fields)
                misfit, gradient = self._evaluate_and_show()
            notes, slopes = self._outcome.notes, self._unpack(gradient, elsewhere=0.0)
            return misfit, {
                name: as_gradient(name, x, self._homes[name].label, notes)
                for name, x in slopes.items()
            }
        with self._turn:  # Some optimisers call from several threads.
            self._set_data(data or {})
            self._move_to(self._in_models_order(values))
            misfit, gradient = self._evaluate_and_show()
        return misfit, gradient[self._order]

    @property
    def start(self) -> Vector:
        """The values that the inputs came with."""
        return self._pack({name: x.start for name, x in self._homes.items()})[self._order].copy()

    def fields(self, values: Any) -> "dict[str, xarray.DataArray]":
        """A vector as whole fields with their coordinates. Cells that are not free are as given."""
        return self._fields(self._in_models_order(values))

    def _fields(self, values: Vector) -> "dict[str, xarray.DataArray]":
        fields = self._unpack(np.array(values))
        return {name: self._homes[name].labelled(name, x) for name, x in fields.items()}

    @property
    def last(self) -> Result | None:
        """The latest call's result, with the model's outputs. Of several events, the first's."""
        return None if self._outcome is None else Result(self._outcome, self._dataset)

    @property
    def last_of_each(self) -> list[Result]:
        """The latest call's result for each event."""
        return [*map(Result, self._outcomes, self._native.datasets)]

    @property
    def _outcome(self) -> Any:
        return next(iter(self._outcomes), None)

    @property
    def traffic(self) -> dict[str, int]:
        """The bytes of program and inputs that all calls have hashed, and sent to the cluster."""
        return dict(zip(("hashed_bytes", "sent_bytes"), self._native.traffic(), strict=True))

    def close(self) -> None:
        """Ends the cluster connection, unless it is the caller's."""
        self._stack.close()

    def __enter__(self) -> "Objective":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return "\n".join(
            f"{'wrt':<{LABEL_WIDTH}}{name} {list(free.shape)}, {np.count_nonzero(free)} values free"
            for name, free in self.free.items()
        )

    @contextmanager
    def _series(self, name: str) -> Iterator[Callable[[int, bool, str], None]]:
        """Groups the jobs under a name, and tells the cluster how they end. It gives a function for
        a result's count of gradients, whether it has converged, and why it has ended."""
        self._native.set_series(name)

        def conclude(refusal: str | None, end: Any) -> None:
            self._native.conclude(self._cluster._client, name, refusal, end)

        try:
            yield lambda count, converged, reason: conclude(None, ((count, converged), reason))
        except Refused as refusal:
            conclude(str(refusal), None)
            raise
        except (InputError, RunError) as error:
            conclude(None, (None, str(error)))
            raise

    def _as_stored(self, name: str, field: NDArray[Any]) -> NDArray[Any]:
        label = self._homes[name].label
        return np.array(label.restore(field).values) if label else field

    @cached_property
    def _order(self) -> NDArray[np.intp] | slice:
        """For each value of a user's vector, its place in one that follows the model's layout."""
        places = self._unpack(np.arange(sum(self._counts)), elsewhere=0.0)
        parts = [self._as_stored(name, x)[self.free[name]] for name, x in places.items()]
        order = np.concatenate(parts).astype(np.intp)
        return slice(None) if (order[:-1] < order[1:]).all() else order

    def _in_models_order(self, values: Any) -> Vector:
        given, vector = as_floats(self._dataset, values), np.empty(sum(self._counts))
        if given.shape != vector.shape:
            raise InputError(
                f"the values have shape {given.shape}, but there are {vector.size} free cells: "
                "give a vector like `start`, or a dict of whole fields"
            )
        if isinstance(self._order, slice):
            return given
        vector[self._order] = given
        return vector

    def _move_to(self, values: Any) -> None:
        self._set(self._unpack(values))

    def _set(self, fields: Mapping[str, Vector]) -> None:
        for name, field in fields.items():
            self._native.set(name, field.ravel())
        self._values |= fields

    def _set_data(self, data: Mapping[str, Any]) -> None:
        program, *others = self._native.programs
        if not isinstance(data, Mapping) or (data and others):
            raise InputError(
                "`data` must be a dict of arrays by name, for an objective of one event"
            )
        for name in data:
            if name in self.wrt:
                raise InputError(f"`{name}` is in `wrt`, so give it among the values")
            if name in program.shaped_by:
                raise InputError(f"`{name}` shaped the program, so it needs a new objective")
            if name not in program.inputs:
                raise InputError(f"the model reads no input `{name}`")
            check_stand_in(data[name], name, self._dataset, program)
        fields = {name: spread("data", x, name, self._dataset) for name, x in data.items()}
        check_kinds(kinds_of(data, program, self.wrt), self._dataset, program, self.wrt)
        for name in data.keys() - self._replaced.keys():
            # The user's own array may have changed since.
            self._replaced[name] = self._native.elements(name)
        for name in self._replaced.keys() - data.keys():
            if (first := self._replaced.pop(name)) is None:
                self._native.stream_again(name)
                self._values.pop(name, None)
            else:
                fields[name] = first
        self._set(fields)

    def _whole(self, name: str, values: Mapping[str, Any]) -> Vector:
        """A field counts in all its cells that have numbers, and one number in the free cells."""
        home = self._homes[name]
        first = home.start
        if name not in values:
            return np.array(first, float)
        given = values[name]
        check_stand_in(given, home.input, home.dataset, home.among(self._native.programs)[0])
        field = spread(name, given, home.input, home.dataset)
        is_field = isinstance(given, str) or np.ndim(given) > 0
        counts = self._free[name] | (is_field & np.isfinite(field))
        return np.where(counts, field, first)

    def _evaluate_and_show(self) -> tuple[float, Vector]:
        """For another's optimiser. Our own search tells the cluster of its iterates."""
        answer = self._evaluate()
        self._native.show_sum(self._cluster._client, self._own_series, self._outcomes)
        return answer

    def _evaluate(self, *, explains: bool = True) -> tuple[float, Vector]:
        try:
            self._outcomes = self._native.evaluate(self._cluster._client, self._watcher)
        except RunError as error:
            if explains and self._is_on_blocks:
                raise diagnosed(error, self._evaluate_on_plain_ranks) from None
            raise
        if self._compares_once:
            self._native.set_compared(False)
        for outcome in self._outcomes:
            if not self._has_warned:
                self._has_warned = outcome.falls_short
                warn_if_unchecked("a gradient", outcome)
        misfit, gradient = self._native.add_up(self._outcomes)
        return misfit, self._pack(gradient)

    def _evaluate_on_plain_ranks(self) -> None:
        plain = self._native.on_plain_ranks()
        for name, field in self._values.items():
            plain.set(name, field.ravel())
        plain.evaluate(self._cluster._client, self._watcher)

    def _gauss_newton(self, values: Vector, *, is_in_series: bool = False) -> Any:
        return self._native.gauss_newton(self._free, values, is_in_series)

    def _free_cells(self, name: str, mask: Any) -> NDArray[np.bool_]:
        dataset, input, _ = self._homes[name]
        allowed = self._wet[name] if mask is None else spread("mask", mask, input, dataset)
        return np.asarray(np.isfinite(dataset[input]) & (allowed > 0))

    def _pack(self, fields: Mapping[str, NDArray[Any]]) -> Vector:
        """The vector may be a view of a field."""
        parts = [
            fields[name].ravel() if count == free.size else fields[name][free]
            for (name, free), count in zip(self._free.items(), self._counts, strict=True)
        ]
        return np.concatenate(parts, dtype=float) if parts[1:] else np.asarray(parts[0], float)

    def _unpack(self, values: Any, elsewhere: float | None = None) -> dict[str, Vector]:
        """A field whose cells are all free may be a view of the values."""
        vector, ends, fields = np.asarray(values, float), np.cumsum(self._counts), {}
        for (name, free), part in zip(self._free.items(), np.split(vector, ends[:-1]), strict=True):
            if part.size == free.size:
                fields[name] = part.reshape(free.shape)
                continue
            rest = self._homes[name].start if elsewhere is None else elsewhere
            fields[name] = np.full(free.shape, rest, float)
            fields[name][free] = part
        return fields


def value_and_gradient(
    model: Model,
    inputs: Sources,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    compare: bool | Literal["first"] = True,
    own: Own = None,
    mask: Setting = None,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Objective:
    """A function from values of the `wrt` inputs to the misfit and its gradient.

    The model is traced here, once, and a call sends only the inputs that have changed. A cell is
    free if it is finite and `mask` is positive there; by default, if the model's grid has it wet.
    A model that is not proved is compared with a run on other ranks in every call, unless `compare`
    is `"first"` or `False`. A list of inputs gives the sum over those events. Other arguments are
    those of `gradient`.
    """
    if compare not in (True, False, "first"):
        raise InputError(f'`compare` is {compare!r}, but must be True, False or "first"')
    objective = Objective(
        model, inputs, ranks, plain_ranks, own, mask, cluster, dir, progress, options
    )
    objective._native.set_compared(bool(compare))
    objective._compares_once = compare == "first"
    return objective
