"""Communicators, in the style of mpi4py. Calls return arrays, and never fill buffers."""

import operator
from collections.abc import Callable, Sequence
from enum import Enum
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array, Operand, as_shape, asarray, element_type, refuse, type_of
from ebbtide.tracing.request import Persistent, Request, Status, deliver


class _Wildcard(int):
    """Tells `ANY_SOURCE` from a `rank - 1` that happens to equal it."""


ANY_SOURCE: int = _Wildcard(_native.ANY)
ANY_TAG: int = _native.ANY
#: As a peer: a send does nothing, and a receive gives zeros at once.
PROC_NULL: int = _native.NOBODY

Counts = Sequence[int] | np.ndarray[Any, Any]


class Op(Enum):
    SUM = "sum"
    PROD = "prod"
    MIN = "min"
    MAX = "max"


SUM, PROD, MIN, MAX = Op


def _name(op: Op) -> str:
    if not isinstance(op, Op):
        refuse(f"`op` is eb.SUM, eb.PROD, eb.MIN or eb.MAX, not {op!r}")
    return op.value


def _source(source: Any) -> Any:
    is_plain = isinstance(source, int | float | np.generic | np.ndarray)
    if is_plain and not isinstance(source, _Wildcard) and np.any(source == ANY_SOURCE):
        refuse(f"there is no rank {source}. Write `eb.PROC_NULL` for no rank, or `eb.ANY_SOURCE`")
    return source


def _payload(x: Any) -> Any:
    parts = x if isinstance(x, tuple | list) else []
    if isinstance(x, dict) or len({asarray(part).shape for part in parts}) > 1:
        refuse("a message is one array. Send each part by itself, or join them: `np.concatenate`")
    return x


def _started(collective: Any) -> Callable[..., Request]:
    return lambda self, *args, **options: collective(_Starting(self._comm), *args, **options)


class Comm:
    """A group of ranks with its own space of messages. `rank` and `size` are plain integers.

    Peers, tags, counts of elements and roots may be traced. Most collectives have a non-blocking
    form with `i` before its name, which takes the same arguments and returns a `Request`.
    """

    _blocking = True
    _is_world = False

    def __init__(self, comm: Any) -> None:
        self._comm = comm
        self.rank: int = comm.rank
        self.size: int = comm.size

    def __repr__(self) -> str:
        return f"<rank {self.rank} of {self.size}>"

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        spelling = name.lower().removeprefix("get_")
        hint = f"Write `comm.{spelling}`" if spelling in dir(self) else "See docs/mpi.md"
        refuse(f"a communicator has no `{name}`. {hint}")

    def split(self, color: int | None, key: int = 0) -> "Comm | None":
        """A communicator of the ranks with this colour, ordered by key and then by rank."""
        part = self._comm.split(None if color is None else int(color), key)
        return None if part is None else Comm(part)

    def dup(self) -> "Comm":
        """The same ranks, with messages that never meet this communicator's."""
        return Comm(self._comm.dup())

    def bounded(self, elements: int) -> "Comm":
        """Like `dup`, with a promise that lets memory be planned for a total, not for every room.

        In one step this rank sends at most so many elements on it, in all its messages together,
        and receives at most so many. Each `alltoall_first` has such an allowance of
        its own, and other collectives need none. A step that breaks the promise fails the job.
        """
        if operator.index(elements) < 0:
            raise ValueError(f"a bound on messages cannot be negative, as {elements} is")
        return Comm(self._comm.bounded(elements))

    def send(self, x: Any, dest: Any, tag: Any = 0, *, count: Any = None) -> None:
        """Sends `x`, or its first `count` elements in row-major order. It never blocks."""
        self.isend(x, dest, tag, count=count)

    def isend(self, x: Any, dest: Any, tag: Any = 0, *, count: Any = None) -> Request:
        return self._comm.send(_payload(x), (dest, tag), count)

    def recv(
        self,
        room: Any,
        source: Any,
        tag: Any = 0,
        *,
        dtype: Any = None,
        status: Status | None = None,
    ) -> Array:
        """Receives into new room, given as a shape or as an array to resemble. Zeros pad it."""
        return self.irecv(room, source, tag, dtype=dtype).wait(status)

    def irecv(self, room: Any, source: Any, tag: Any = 0, *, dtype: Any = None) -> Request:
        if isinstance(room, Operand | np.ndarray):
            room, dtype = room.shape, dtype or type_of(room)
        return self._comm.irecv(element_type(dtype), as_shape(room), (_source(source), tag))

    def sendrecv(
        self,
        x: Any,
        dest: Any,
        source: Any,
        tag: Any = 0,
        *,
        room: Any = None,
        recvtag: Any = None,
        status: Status | None = None,
    ) -> Array:
        """Sends `x`, and receives its like with the same tag, unless `room` or `recvtag` differ."""
        self.send(x, dest, tag)
        room, tag = asarray(x) if room is None else room, tag if recvtag is None else recvtag
        return self.recv(room, source, tag, status=status)

    def send_init(self, dest: Any, tag: Any = 0) -> Persistent:
        return Persistent(lambda x: self.isend(x, dest, tag))

    def recv_init(self, room: Any, source: Any, tag: Any = 0, *, dtype: Any = None) -> Persistent:
        return Persistent(lambda: self.irecv(room, source, tag, dtype=dtype))

    def probe(self, source: Any, tag: Any = 0) -> Status:
        """Waits for a matching message, and gives its envelope without receiving it."""
        status = Status()
        deliver(self._comm.probe((_source(source), tag), True), status)
        return status

    def iprobe(self, source: Any, tag: Any = 0, *, status: Status | None = None) -> Array:
        """Whether a matching message has come. It says no only if no rank can move until then."""
        return deliver(self._comm.probe((_source(source), tag), False), status)

    def barrier(self) -> None:
        self._comm.barrier(True)

    def ibarrier(self) -> Request:
        return self._comm.barrier(False)

    def sum(self, x: Any) -> Array:
        """The sum of all elements on all ranks, rounded once: the same however they are divided."""
        return self._collective("sum", x)

    def bcast(self, x: Any, root: Any = 0) -> Array:
        """The root's `x`. Other ranks may give `None`, unless the root is traced."""
        return self._collective("bcast", self._or_roots(x, root), root=root)

    def reduce(self, x: Any, op: Op = SUM, root: Any = 0) -> Array | None:
        """As `allreduce`, on the root. Other ranks get `None`, or zeros if the root is traced."""
        return self._collective("reduce", x, op=_name(op), root=root)

    def allreduce(self, x: Any, op: Op = SUM) -> Array:
        """Combines the ranks' arrays element by element. In a tie for the least or the greatest,
        the tied elements share the derivative equally."""
        return self._collective("allreduce", x, op=_name(op))

    def reduce_scatter(self, x: Any, counts: Counts, op: Op = SUM) -> Array:
        """As `allreduce`, but each rank gets only its `counts` rows."""
        return self._collective("reduce_scatter", x, op=_name(op), counts=list(counts))

    def scan(self, x: Any, op: Op = SUM) -> Array:
        """Combines the arrays of the ranks up to and including this one."""
        return self._collective("scan", x, op=_name(op))

    def exscan(self, x: Any, op: Op = SUM) -> Array:
        """Combines the arrays of the ranks before this one. Rank 0 gets the identity of `op`."""
        return self._collective("exscan", x, op=_name(op))

    def gather(self, x: Any, root: Any = 0) -> Array | None:
        """The ranks' arrays stacked, on the root. Other ranks get what `reduce` gives them."""
        return self._collective("gather", x, root=root)

    def gatherv(self, x: Any, counts: Counts, root: Any = 0) -> Array | None:
        """Joins `counts` rows from each rank, on the root."""
        return self._collective("gather", x, root=root, counts=list(counts))

    def allgather(self, x: Any) -> Array:
        return self._collective("allgather", x)

    def allgatherv(self, x: Any, counts: Counts) -> Array:
        return self._collective("allgather", x, counts=list(counts))

    def scatter(self, x: Any, root: Any = 0) -> Array:
        """This rank's row of the root's `x`. Other ranks may give `None`, as for `bcast`."""
        return self._collective("scatter", self._or_roots(x, root), root=root)

    def scatterv(self, x: Any, counts: Counts, root: Any = 0) -> Array:
        """This rank's `counts` rows of the root's `x`."""
        return self._collective("scatter", self._or_roots(x, root), root=root, counts=list(counts))

    def alltoall(self, x: Any) -> Array:
        """Sends row `i` to rank `i`, and returns a row from each rank."""
        return self._collective("alltoall", x)

    def alltoallv(self, x: Any, sent: Counts, received: Counts) -> Array:
        """Sends `sent[i]` rows to rank `i`, and joins `received[i]` rows from each."""
        return self._collective("alltoall", x, sent=list(sent), counts=list(received))

    def alltoall_first(self, x: Any, counts: Any) -> tuple[Array, Array]:
        """Sends rank `i` the first `counts[i]` rows of `x[i]`, where the counts may be traced.
        Returns what came from each rank, padded with zeros, and how many rows that was."""
        return self._comm.alltoall_first(x, counts)

    def minloc(self, value: Any, index: Any) -> tuple[Array, Array]:
        """Element by element, the least of the ranks' values and its index. The lowest index wins
        a tie, so with global indices nothing depends on the rank count."""
        return self._comm.locate(False, self._blocking, (value, index))

    def maxloc(self, value: Any, index: Any) -> tuple[Array, Array]:
        return self._comm.locate(True, self._blocking, (value, index))

    isum, ibcast, ireduce, iallreduce = map(_started, (sum, bcast, reduce, allreduce))
    ireduce_scatter, iscan, iexscan = map(_started, (reduce_scatter, scan, exscan))
    igather, igatherv, iscatter, iscatterv = map(_started, (gather, gatherv, scatter, scatterv))
    iallgather, iallgatherv = map(_started, (allgather, allgatherv))
    iminloc, imaxloc = map(_started, (minloc, maxloc))  # They give value and index stacked.
    ialltoall, ialltoallv = map(_started, (alltoall, alltoallv))

    def _collective(self, name: str, x: Any, **arguments: Any) -> Any:
        return self._comm.collective(name, self._blocking, x, **arguments)

    def _or_roots(self, x: Any, root: Any) -> Any:
        if x is None and (isinstance(root, Array) or root == self.rank):
            refuse("the root must give an array, and so must every rank if the root is traced")
        return self._comm.like_root(root) if x is None else x


class _Starting(Comm):
    """A communicator whose collectives return requests."""

    _blocking = False
