"""Traces a model, and traces it again wherever one trace cannot show that it means what it would in
plain Python."""

import itertools
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from contextvars import copy_context
from types import FrameType
from typing import Any

from ebbtide import _native
from ebbtide.errors import REFUSALS, InputError, TraceError
from ebbtide.files import Dataset
from ebbtide.files.openings import opened_so_far
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.contents import OWN_PACKAGES, is_stateless, package_of
from ebbtide.tracing.control import NOTES
from ebbtide.tracing.forked import Forks
from ebbtide.tracing.held_arrays import HOLDS, summary_of
from ebbtide.tracing.holdings import Holdings
from ebbtide.tracing.in_place import undoing_writes
from ebbtide.tracing.inputs import Inputs
from ebbtide.tracing.looks import TRACING, WatchedDataset
from ebbtide.tracing.open_orders import OpenOrders
from ebbtide.tracing.positions import AXES_RISE, keep_positions, positions_of
from ebbtide.tracing.reach import LARGE, LargeArrays
from ebbtide.tracing.sizes import LOOPS
from ebbtide.tracing.stand_ins import STAND_INS, StandIns, hiding_meanwhile


class Passes:
    def __init__(
        self,
        model: Callable[[Comm, Inputs], Any],
        name: str,
        dataset: Dataset,
        ranks: int,
        wrt: Iterable[str],
        plain_ranks: bool,
        is_named: bool,
    ) -> None:
        """The caller holds no object of a model that `is_named`, and so misses nothing that it
        does in another process."""
        self._model, self._name, self._dataset, self._ranks = model, name, dataset, ranks
        self._plain_ranks, self._is_named = plain_ranks, is_named
        self._notes = {"model": name}
        self._watched = WatchedDataset(dataset, self._notes)
        self._watched.widen(wrt)
        #: Whether a trace has made a copy that Python would not, and seen either of them change.
        self._has_copied = self._has_parted = False

    def program(self) -> Any:
        large = LargeArrays(trusts_earlier_ranks=True)
        program = self._trace(orders := OpenOrders(), large)
        if self._watched.stray:  # Only one rank may take enough of it to show that.
            raise self._watched.stray
        if large.has_changed():
            program = self._trace(orders := OpenOrders())
        if self._has_copied:
            self._check_copies(program)
        orders.check(self._trace)
        return program

    def check_positions(self) -> None:
        """Refuses a model that may be written for the order in which its inputs are stored."""
        seen = self._watched
        if seen.first_position and AXES_RISE not in self._notes:
            for name in sorted(filter(seen.reordered, seen.read_names)):
                raise InputError(
                    f"{seen.first_position}, which may be meant for the order in which `{name}` is "
                    "stored. But a model sees that flipped or transposed, with y before x, and "
                    "time, y and x rising. If all its own arrays, row numbers and spacings are for "
                    "that layout, call `eb.axes_rise()` in it. If any are made from the file, "
                    "`sortby` and `transpose` the dataset first"
                )

    def with_holdings(self, program: Any, held: Holdings) -> Any:
        """Notes what could belie the model's `eb.axes_rise()`, with these inputs or later ones."""
        used = AXES_RISE in self._notes and positions_of(self._watched)
        summary = used and summary_of(held, used, self._dataset)
        return program.with_note(HOLDS, summary) if summary else program

    def _check_copies(self, program: Any) -> None:
        """A change may be taken back before anything looks, so every copy is checked. The careful
        trace's failure may be due to its own classes, and then counts only if there is a change."""
        has_parted, self._has_parted = self._has_parted, False
        try:
            careful = self._trace(OpenOrders(), is_careful=True)
        except Exception as error:
            self._has_parted = has_parted
            if not has_parted:
                with suppress(Exception):
                    self._trace(OpenOrders(), looks_always=True)
            if not self._has_parted:
                return
            if isinstance(error, TraceError):
                raise
            raise self._unchecked(f"fails with {error!r}") from error
        if has_parted and self._has_strayed(careful, program):
            raise self._unchecked("does other work")

    def _unchecked(self, outcome: str) -> TraceError:
        return TraceError(
            f"`{self._name}` changes a list, dict or dataclass that a loop or a branch has "
            f"copied, and {outcome} when it is traced again to check that. Use "
            "`isinstance` in place of `type`, or build a new one in place of the change"
        )

    def _has_strayed(self, careful: Any, program: Any) -> bool:
        """A test of `type` can lead the careful trace round a change. A model that draws random
        numbers has another program in every trace, so only a change that is missing shows that."""
        has_seen_a_change, usual = self._has_parted, as_bytes(program)
        if has_seen_a_change and as_bytes(careful) == usual:
            return False
        self._has_parted = False
        again = self._trace(OpenOrders())
        return self._has_parted and (not has_seen_a_change or as_bytes(again) == usual)

    def _trace(
        self,
        orders: OpenOrders,
        large: LargeArrays | None = None,
        *,
        is_careful: bool = False,
        looks_always: bool = False,
    ) -> Any:
        def trace_rank(native: Any) -> None:
            forks.next_rank()
            LARGE.get().next_rank()
            STAND_INS.set(copies := StandIns(is_careful=is_careful))
            comm = Comm(native)
            comm._is_world = True
            LOOPS.set(itertools.count())

            def look() -> None:
                self._has_parted = self._has_parted or copies.have_parted()

            # Ranks may share the state that their loops start from.
            with undoing_writes(), hiding_meanwhile(), orders.rank(comm.rank, comm.size):
                with _at_every_instruction(look) if looks_always else nullcontext():
                    self._call(comm)
                look()
            keep_positions(self._watched)
            self._has_copied |= bool(copies.by_copy or copies.tables)

        def trace_ranks() -> Any:
            TRACING.set(self._watched)
            NOTES.set(self._notes)
            LARGE.set(large or LargeArrays(trusts_earlier_ranks=False))
            OWN_PACKAGES.set({package_of(self._model)})
            # Another thread may hold a lock, or be in a library that cannot bear a fork.
            usable = forks if self._is_named and threading.active_count() == 1 else None
            return _native.trace(
                self._ranks, self._plain_ranks, self._dataset, trace_rank, self._notes, usable
            )

        def noted() -> object:
            flags = self._has_copied, self._has_parted, LARGE.get().has_changed()
            return flags, self._watched.noted(), orders.noted(), opened_so_far()

        with Forks(noted) as forks:
            return copy_context().run(trace_ranks)

    def _call(self, comm: Comm) -> None:
        refusals: list[TraceError] = []
        REFUSALS.set(refusals)
        try:
            returned = self._model(comm, Inputs(self._watched))
        except ValueError as error:
            # NumPy puts a vaguer message of its own in front of ours.
            if isinstance(error.__cause__, TraceError):
                raise error.__cause__.with_traceback(error.__traceback__) from None
            raise
        if swallowed := next((error for error in refusals if not _was_expected(error)), None):
            raise TraceError(
                f"{swallowed}. The model caught this error, but must not go on without that line"
            ) from swallowed
        if returned is not None:
            raise TraceError(
                f"`{getattr(self._model, '__name__', 'the model')}` returned a value, but a model "
                "returns nothing: it calls `eb.add_misfit(x)` and `eb.record(name, x)`"
            )


def as_bytes(program: Any) -> bytes:
    return _native.Problem(program, {}).to_bytes()


def _was_expected(error: TraceError) -> bool:
    """Whether the function that caught it names its class, and so has a way round on purpose."""
    catcher = error.__traceback__
    return catcher is not None and TraceError.__name__ in catcher.tb_frame.f_code.co_names


@contextmanager
def _at_every_instruction(look: Callable[[], None]) -> Iterator[None]:
    """Of the model's own code. It is far too slow for every model."""

    def follow(frame: FrameType, event: str, _: Any) -> Any:
        if event == "call" and is_stateless(str(frame.f_globals.get("__name__"))):
            return None
        frame.f_trace_opcodes = True
        look()
        return follow

    debugger = sys.gettrace()
    sys.settrace(follow)
    try:
        yield
    finally:
        sys.settrace(debugger)
