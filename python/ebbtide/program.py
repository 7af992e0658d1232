"""From a model, as a function or by name, to the program that runs."""

import importlib
import inspect
import os
import warnings
from collections.abc import Callable, Iterable
from contextlib import nullcontext
from pathlib import Path
from typing import Any, Literal

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files import Dataset, Source
from ebbtide.files.openings import Openings, recording
from ebbtide.files.restarts import notes_of_reading
from ebbtide.files.sparing import guarding
from ebbtide.forks import claim_threads
from ebbtide.gauges.starts import check_one_start
from ebbtide.layouts import check_layouts, check_sections, check_traced_layout, with_layout_noted
from ebbtide.model_files import TURN, afresh, refuse_stale_bytecode, run_file
from ebbtide.summaries import Summarised, labelled_lines
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.cuts import check_cuts
from ebbtide.tracing.held_arrays import HOLDS
from ebbtide.tracing.holdings import Holdings
from ebbtide.tracing.inputs import Inputs
from ebbtide.tracing.looks import check_looks
from ebbtide.tracing.passes import Passes, as_bytes


class TracedModel(Summarised):
    """A model traced for some rank count. It runs with any inputs of the same shapes, as long as
    those that shaped it keep their values, and all else that it looked at stays the same."""

    def __init__(self, program: Any, sources: Iterable[str] = (), is_named: bool = False) -> None:
        self._program = program
        #: The files that the model has read, and whether it was imported afresh by its name.
        self._sources, self._is_named = {*sources}, is_named
        self.name: str = program.notes.get("model", "unnamed")
        self.ranks: int = program.ranks
        #: Whether its answer is proved to be that of one rank, or is compared, or neither.
        self.rank_check: str = program.rank_check
        #: If it is compared, the first line that keeps it from being proved.
        self.unproved_at: str = program.notes.get("unproved_at", "")
        #: `yes`, or what keeps it from blocks. Empty without a grid, or with `plain_ranks=True`.
        self.blocks: str = program.blocks
        #: The shapes of the inputs that ranks read while they run.
        self.inputs: dict[str, tuple[int, ...]] = {
            name: tuple(shape) for name, shape in program.inputs
        }
        #: The inputs that were read as plain NumPy, or looked for and found absent.
        self.shaped_by: list[str] = program.shaped_by
        self.default_wrt: list[str] = program.default_wrt

    def _with(self, program: Any) -> "TracedModel":
        return TracedModel(program, self._sources, self._is_named)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes a program file, which serves as a model here and on the command line."""
        self._program.save(path)

    def wet(self, shape: tuple[int, ...]) -> "np.typing.NDArray[np.bool_]":
        """The cells that the model's grids of this shape count as wet: all, if it has none."""
        cells = np.arange(np.prod(shape, dtype=int)).reshape(shape)
        return np.searchsorted(self._program.coasts(shape), cells, side="right") % 2 == 0

    def text(self, rank: int = 0) -> str:
        """One rank's instructions."""
        return self._program.text(rank)

    def __repr__(self) -> str:
        read = ", ".join(f"{name} {list(shape)}" for name, shape in self.inputs.items())
        rows = {
            "model": self.name,
            "ranks": self.ranks,
            "rank check": self.rank_check if self.ranks > 1 else "",
            "unproved at": self.unproved_at,
            "blocks": self.blocks,
            "inputs": read,
            "shaped by": ", ".join(name for name in self.shaped_by if name in self.inputs),
            "without": ", ".join(name for name in self.shaped_by if name not in self.inputs),
            "wrt": ", ".join(self.default_wrt),
        }
        return labelled_lines(rows)


Model = Callable[[Comm, Inputs], Any] | TracedModel | str | os.PathLike[str]


def trace(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    compare: bool | Literal["forward"] = True,
    plain_ranks: bool = False,
) -> TracedModel:
    """Traces a model once for each rank, so that many jobs can share the work.

    `model` is a function, `"coastal"`, `"file.py:function"`, `"package.module:function"`, or the
    path of a saved program. A model that is not proved to give the answer of one rank is compared
    with a run on fewer ranks in every job. `compare=False` saves that run, and its results say so.
    A model that cannot be traced on fewer ranks runs only with that option.
    `compare="forward"` compares only the misfit and the outputs, which takes far less memory.

    A grid model that is wholly proved runs on blocks. Any other runs on plain ranks, and `plan`
    says why. `plain_ranks=True` asks for those, whose bits depend on their number.
    """
    # `plain_ranks=True` gains a check of blocks by other code, and the bits of earlier versions'
    # division. It is off because it is slower. See journal/blocks-by-default.md.
    program = traced(model, Dataset(inputs), ranks, (), plain_ranks)
    if compare == "forward":
        return program._with(program._program.compared_forward())
    if isinstance(compare, str):
        raise InputError(f'`compare` is {compare!r}, but must be True, False or "forward"')
    # `compare=False` saves the time and memory that journal/proved-or-compared.md lists. It is not
    # the default because a mistake may act only on some inputs. It suits timing a job, and a model
    # whose answer is known to depend on the ranks by more than the comparison allows.
    return program if compare else program._with(program._program.uncompared())


def load(path: str | os.PathLike[str]) -> TracedModel:
    """Reads a program file."""
    return TracedModel(_native.Program.load(path))


@guarding()
def traced(
    model: Model, dataset: Dataset, ranks: int | None, wrt: Iterable[str], plain_ranks: bool = False
) -> TracedModel:
    claim_threads()
    is_users = ":" in os.fspath(model) if isinstance(model, str | os.PathLike) else callable(model)
    with recording() if is_users else nullcontext(Openings()) as opened:
        program = _found_and_traced(model, dataset, ranks, wrt, plain_ranks)
    # Another thread's files must not be opened, since it may be writing them.
    for note in notes_of_reading(program._sources | opened.own) if is_users else ():
        program._program = program._program.with_note(note, "")
    program._sources |= opened
    check_one_start(dataset, program.inputs)
    dataset.other_sources |= program._sources
    return program


def _found_and_traced(
    model: Model, dataset: Dataset, ranks: int | None, wrt: Iterable[str], plain_ranks: bool
) -> TracedModel:
    if not isinstance(model, str | os.PathLike):
        with nullcontext() if isinstance(model, TracedModel) else TURN:
            if not isinstance(model, TracedModel):
                refuse_stale_bytecode()
            return _traced(model, dataset, ranks, wrt, plain_ranks)
    name, wrt = os.fspath(model), [*wrt]

    def named() -> TracedModel:
        return _traced(_find(name), dataset, ranks, wrt, plain_ranks, is_named=True)

    return afresh(name, named, _are_same) if ":" in name else named()


def _are_same(*models: TracedModel) -> bool:
    """What they only hold may differ, as a cache does."""
    return len({as_bytes(model._program.with_note(HOLDS, "")) for model in models}) == 1


def _traced(
    found: Callable[[Comm, Inputs], Any] | TracedModel,
    dataset: Dataset,
    ranks: int | None,
    wrt: Iterable[str],
    plain_ranks: bool,
    is_named: bool = False,
) -> TracedModel:
    if isinstance(found, TracedModel):
        if ranks not in (None, found.ranks):
            raise InputError(f"the model was traced for {found.ranks} ranks, not {ranks}")
        if plain_ranks and found._program.is_on_blocks:
            raise InputError("the model was traced for blocks: trace it again for plain ranks")
        check_looks(found._program.notes, dataset)
        check_cuts(found._program.notes, dataset, [*wrt, *found.default_wrt], {})
        check_traced_layout(found._program, dataset)
        check_layouts(found._program, dataset, is_named=found._is_named)
        return found._with(with_layout_noted(found._program, dataset, was_given=True))
    count = 1 if ranks is None else ranks
    if not isinstance(count, int | np.integer) or count < 1:
        raise InputError(f"`ranks` is {ranks!r}, but must be an integer, 1 or more")

    wrt = [*wrt]

    def passes(inputs: Dataset) -> Passes:
        return Passes(found, _name_of(found), inputs, count, wrt, bool(plain_ranks), is_named)

    program = (first := passes(dataset)).program()
    first.check_positions()
    program = first.with_holdings(program, held := Holdings(_name_of(found), found))
    check_sections(program, dataset, lambda other: passes(other).program())
    check_layouts(program, dataset, is_named=is_named)
    if program.falls_short:
        warnings.warn(f"`{_name_of(found)}` is {program.rank_check}", stacklevel=4)
    noted = with_layout_noted(program, dataset, was_given=False)
    return TracedModel(noted, held.sources(), is_named)


def _name_of(function: Any) -> str:
    """As the command line would name it, however it was given."""
    from ebbtide import models

    function = inspect.unwrap(getattr(function, "func", function))
    name = getattr(function, "__qualname__", type(function).__qualname__)
    file = Path(getattr(getattr(function, "__code__", None), "co_filename", ""))
    is_ours = name in models.__all__ and getattr(models, name) is function
    return f"{file.name}:{name}" if file.suffix == ".py" and not is_ours else name


def _find(name: str) -> Callable[[Comm, Inputs], Any] | TracedModel:
    from ebbtide import models

    if name in models.__all__:
        return getattr(models, name)
    file, _, function = name.rpartition(":")
    is_module = all(part.isidentifier() for part in file.split(".")) and not os.path.isfile(name)
    if file.endswith(".py") or is_module:
        module = run_file(Path(file)) if file.endswith(".py") else _imported(file)
        found = getattr(module, function, None)
        if not callable(found):
            raise InputError(f"{file} has no function named `{function}`")
        return found
    if name.endswith(".py") or not os.path.isfile(name):
        raise InputError(
            f"`{name}` is no model. Give {', '.join(models.__all__)}, file.py:function, "
            "package.module:function, or the path of a saved program"
        )
    return load(name)


def _imported(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ModuleNotFoundError as error:
        if not f"{name}.".startswith(f"{error.name}."):
            raise  # It is there, and one of its own imports is not.
        raise InputError(
            f"no module `{name}` is installed. A model in a file is given as file.py:function"
        ) from None
