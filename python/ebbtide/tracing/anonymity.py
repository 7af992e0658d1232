"""Whether a model can tell its ranks apart. If it cannot, a few of them stand for any number."""

import dis
from contextvars import ContextVar
from functools import lru_cache
from types import CodeType, FrameType

IS_ANONYMOUS: ContextVar[bool] = ContextVar("whether the model has yet to look at its rank")


def note_rank_read(frame: FrameType) -> None:
    """`comm.rank == 0` only picks the first rank, which every count has."""
    if frame.f_lasti not in _tests_for_zero(frame.f_code):
        IS_ANONYMOUS.set(False)


@lru_cache
def _tests_for_zero(code: CodeType) -> set[int]:
    """Where `.rank` is read only to be compared with 0. The rank is a plain integer, so the
    instructions alone can show what becomes of it."""
    steps = [*dis.get_instructions(code)]
    return {
        read.offset
        for read, zero, test in zip(steps, steps[1:], steps[2:], strict=False)
        if (read.opname, read.argval, test.opname) == ("LOAD_ATTR", "rank", "COMPARE_OP")
        and zero.opname in ("LOAD_CONST", "LOAD_SMALL_INT")
        and zero.argval == 0
    }
