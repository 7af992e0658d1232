"""What can go wrong, by whose move it is next."""

from collections.abc import Callable
from contextvars import ContextVar
from functools import cached_property
from typing import Any

#: The refusals of the rank being traced. They stand even if a general fallback catches them.
REFUSALS: ContextVar[list["TraceError"] | None] = ContextVar("refusals", default=None)


class Error(Exception):
    """Any failure that Ebbtide reports."""


class InputError(Error):
    """An input or an option is missing, or is not what the model needs."""


class TraceError(Error):
    """A line of the model cannot be traced. The message names the line and offers a fix."""

    def __init__(self, *args: object) -> None:
        super().__init__(*args)
        if (refusals := REFUSALS.get()) is not None:
            refusals.append(self)

    def withdrawn(self) -> "TraceError":
        """For a mistake that plain NumPy would raise too, which may therefore be caught."""
        if self in (refusals := REFUSALS.get() or []):
            refusals.remove(self)
        return self


class RunError(Error):
    """The model failed while it ran: a failed check, a deadlock or a non-finite gradient."""

    _run_again: Callable[[], dict[str, Any]] | None = None

    @cached_property
    def outputs(self) -> dict[str, Any]:
        """What the model had recorded before the failing step. The first look runs it again."""
        if self._run_again is None:
            raise AttributeError("only the errors of `eb.forward` and `eb.gradient` have `outputs`")
        return self._run_again()

    def __reduce__(self) -> tuple[Any, ...]:
        """Another process gets the message, but not the job."""
        return type(self), self.args, {k: x for k, x in vars(self).items() if k != "_run_again"}


class Refused(Error):
    """No schedule fits the job's budget, so it was not started."""
