"""What a model looks at in its inputs besides numbers and shapes: units, axes, types and names.

Each question is noted in the program with its answer, and is asked again of a later job's inputs.
`npz.rs` answers the same questions where there is no Python.
"""

import hashlib
import json
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.labels import Label
from ebbtide.files.strays import Lie, lies_of
from ebbtide.gauges.places import Chart
from ebbtide.tracing.requirements import require_north_up, require_sea_levels, unsorted_coordinates

PREFIX = "looked at "
# By a short name, each question's wording, and how to answer it.
QUESTIONS: dict[str, tuple[str, Callable[..., Any]]] = {
    "names": ("the inputs' names", lambda dataset: dataset.names),
    "sets": ("the sets among the inputs' names", lambda dataset: _sets(dataset.names)),
    "flipped_axis": ("the direction of the maps' axes", lambda dataset: dataset.flipped_axis()),
    "type": ("the type of", lambda dataset, name: dataset.kind(name).dtype.name),
    "units": ("the units of", lambda dataset, name: getattr(dataset.label(name), "units", None)),
    "axes": ("the axes of", lambda dataset, name: getattr(dataset.label(name), "order", None)),
    "meaning": ("the long name of", lambda dataset, name: _long_name(dataset.variables[name])),
    "one_grid": ("the places of", lambda dataset, *names: _require_one_grid(dataset, names)),
    "north_up": ("the orientation of", require_north_up),
    "sea_levels": ("the levels of", require_sea_levels),
    "first_date": ("the first date of", lambda dataset, name: _first_date(dataset, name)),
    "intervals": ("the intervals of", lambda dataset, name: _intervals(dataset, name)),
    "on_earth": ("what places on Earth", lambda dataset, name: _placing(dataset, name, True)),
    "on_map": ("what places the cells of", lambda dataset, name: _placing(dataset, name, False)),
    "numbering": ("the numbering of", lambda dataset, name: _numbering(dataset, name)),
    # Only programs that were saved earlier have asked these.
    "listing": ("the inputs' names, with coordinates last", lambda dataset: _listing(dataset)),
    "label": ("the coordinates of", lambda dataset, name: dataset.label(name)),
    "along": ("the first coordinate of", lambda dataset, name: dataset.along(name, own=True)),
    "times": ("the times of", lambda dataset, name: dataset.other_times(name)),
}
AND = "` and `"
#: Before the name of a section, in a program that was traced with its side before its layers.
LAYERS_LAST = "layers last in "
#: Before the `Lie`, as JSON, of a named array that the model has taken by position.
BY_POSITION = "takes by position "
#: So many of a label's fields bear on what a model sees. The rest are for results.
SEEN = Label._fields.index("flipped") + 1


class WatchedDataset:
    """A job's inputs, which note what is asked of them while a model is traced. It is no `Dataset`,
    so that nothing else can be asked."""

    def __init__(self, dataset: Dataset, notes: dict[str, str]) -> None:
        self._dataset, self.notes = dataset, notes
        #: The refusal of an array that does not lie as the inputs do, on whatever rank count.
        self.stray: Exception | None = None
        #: Where the model first uses something that depends on the order of an axis.
        self.first_position = ""
        #: By input, the indices that would count as that if it were flipped or transposed.
        self.indexed: dict[str, frozenset[str]] = {}
        self._floats: set[str] = set()
        self.read_names: set[str] = set()
        self._answers: dict[tuple[str, ...], Any] = {}
        self._maps_read: WeakKeyDictionary[object, str] = WeakKeyDictionary()

    def __contains__(self, name: str) -> bool:
        """The caller has the tracer note it."""
        return name in self._dataset.names

    def __getitem__(self, name: str) -> Any:
        """The caller has these values shape the program."""
        self._note_read(name)
        return self._dataset[name]

    def kind(self, name: str) -> Any:
        self._note_read(name)
        return self._dataset.kind(name)

    def noted(self) -> object:
        positions = self.first_position, {**self.indexed}
        return {**self.notes}, {*self.read_names}, {*self._floats}, positions, self.stray

    def _note_read(self, name: str) -> None:
        if name not in self.read_names and self._dataset.has_layers_last(name):
            self.notes[LAYERS_LAST + name] = ""
        self.read_names.add(name)

    def look(self, question: str, *name: str) -> Any:
        if (question, *name) not in self._answers:
            wording, ask = QUESTIONS[question]
            answer = self._answers[question, *name] = ask(self._dataset, *name)
            if question != "type" or name[0] not in self._floats:
                quoted = [f"`{AND.join(name)}`"] if name else []
                self.notes[PREFIX + " ".join([wording, *quoted])] = _as_text(answer)
        return self._answers[question, *name]

    def widen(self, names: Iterable[str]) -> None:
        """These inputs are floats whatever their file holds, so their type says nothing of it."""
        new = [name for name in names if name not in self._floats]
        self._floats.update(new)
        self._dataset.widen(new)
        for name in new:
            self._answers.pop(("type", name), None)

    def first_date(self, name: str) -> tuple[Any, str] | None:
        """With its zone, if that is no clear offset."""
        is_dated = self.look("first_date", name)
        return (
            (self._dataset.first_date(name), self._dataset.first_zone(name)) if is_dated else None
        )

    def chart(self, mask: str, *, geographic: bool) -> Chart:
        """The caller has its `names` and `bounds` shape the program."""
        self.look("on_earth" if geographic else "on_map", mask)
        chart = Chart(self._dataset, mask, geographic=geographic)
        for name in mask, *chart.names:
            self._note_read(name)
        return chart

    def require_north_up(self, mask: str, *maps: str) -> list[str]:
        """Gives the coordinates that show it, but by which the maps are not sorted."""
        self.look("north_up", mask, *maps)
        return [name for _, name, _ in unsorted_coordinates(self._dataset, mask)]

    def require_laid_out(self, what: str, given: Any) -> None:
        lies = [*lies_of(given)]
        self._dataset.require_laid_out(what, lies)
        self.notes.update({BY_POSITION + json.dumps(lie): "" for lie in lies})

    def for_messages(self, name: str) -> list[Any]:
        """Texts that shape no program, such as the gauges' names."""
        return self._dataset.texts(name)

    def connectivity(self, name: str) -> tuple[int, bool]:
        self.look("numbering", name)
        return self._dataset.connectivity(name)

    def require_one_grid(self, grid: object, name: str) -> None:
        self._dataset.require_one_grid(grid, name)
        if (first := self._maps_read.setdefault(grid, name)) != name:
            self.look("one_grid", first, name)

    def reordered(self, name: str) -> Label | None:
        """An input's label, if a model sees it flipped or transposed. This shapes no program."""
        label = self._dataset.label(name)
        return label if label and label.reordered else None

    def flipped_axis(self) -> Any:
        return self.look("flipped_axis")


TRACING: ContextVar[WatchedDataset] = ContextVar("the inputs of the model being traced")


def has_looked_at_axes(notes: dict[str, str], name: str) -> bool:
    return f"{PREFIX}{QUESTIONS['axes'][0]} `{name}`" in notes


def type_looked_at(notes: dict[str, str], name: str) -> Any:
    return json.loads(notes.get(f"{PREFIX}{QUESTIONS['type'][0]} `{name}`", "null"))


def has_looked_at_units(notes: dict[str, str], name: str) -> bool:
    return any(f"{PREFIX}{QUESTIONS[key][0]} `{name}`" in notes for key in ("units", "label"))


def check_looks(notes: dict[str, str], dataset: Dataset) -> None:
    """Refuses inputs that answer one of a program's questions in another way."""
    askers = {PREFIX + wording: ask for wording, ask in QUESTIONS.values()}
    for key, then in notes.items():
        if key.startswith(BY_POSITION):
            lie = Lie(*json.loads(key.removeprefix(BY_POSITION)))
            dataset.require_laid_out("a `DataArray` in this program", [lie])
        if not key.startswith(PREFIX):
            continue
        wording, *name = key.removesuffix("`").split(" `", 1)
        if wording not in askers:
            raise InputError("this program was saved by a later Ebbtide; trace the model again")
        name = name[0].split(AND) if name and name[0] not in dataset.names else name
        if wording.startswith(PREFIX + QUESTIONS["names"][0]) and _is_any_order(then, dataset):
            continue
        is_unordered = wording == PREFIX + QUESTIONS["sets"][0] and dataset.is_unordered
        if is_unordered and sorted(json.loads(then)) == sorted(_sets(dataset.names)):
            continue
        if wording == PREFIX + QUESTIONS["listing"][0] and _has_same_readings(then, dataset):
            continue
        is_there = {*name} <= {*dataset.names}
        if wording == PREFIX + QUESTIONS["label"][0] and (noted := json.loads(then)):
            then = _as_text(noted[:SEEN])
        if (now := _as_text(askers[wording](dataset, *name) if is_there else None)) != then:
            raise InputError(
                f"{key.removeprefix(PREFIX)} shaped this program as {then}, and not as {now}; "
                "trace the model again"
            )


def _is_any_order(names: str, dataset: Dataset) -> bool:
    """One order of a Zarr store's arrays is as good as another."""
    return dataset.is_unordered and sorted(json.loads(names)) == sorted(dataset.names)


def _has_same_readings(names: str, dataset: Dataset) -> bool:
    """Of a listing's order, only that of the observed quantities is used."""
    both = json.loads(names), dataset.names
    then, now = ([name for name in x if name.startswith("observed_")] + sorted(x) for x in both)
    return then == now


def _sets(names: list[str]) -> list[str]:
    """The names that show sets of points and gauges, and then the gauges' quantities in order."""
    sets = sorted(x for x in names if x.endswith("_chart") or x == "reading_time")
    return sets + [x for x in names if x.startswith("observed_")]


def _listing(dataset: Dataset) -> list[str]:
    """As `names`, but the same for a dataset and its NetCDF copy, which has its indexes last."""
    indexes = {name for name, label in dataset.labels().items() if label.dims == (name,)}
    return [*(x for x in dataset.names if x not in indexes), *sorted(indexes)]


def _first_date(dataset: Dataset, name: str) -> str | None:
    date = dataset.first_date(name)
    return None if date is None else f"{date} {dataset.first_zone(name)}".strip()


def _intervals(dataset: Dataset, name: str) -> tuple[Any, bool] | None:
    """As `Dataset.along`, but from the first, since each file counts from a date of its own."""
    if not (found := dataset.along(name)):
        return None
    times, are_seconds = found[0] - found[0][:1], found[1]
    # Seconds since 1970 are no finer than this.
    return times.round(5) if dataset.first_date(name) else times, are_seconds


def _placing(dataset: Dataset, mask: str, geographic: bool) -> list[Any] | None:
    """Attributes choose a map's coordinates and their bounds. A plain array has none."""
    if not (label := dataset.label(mask)):
        return None
    chart = Chart(dataset, mask, geographic=geographic)
    return [label.order, chart.names, chart.bounds, chart.metres]


def _numbering(dataset: Dataset, name: str) -> dict[str, int] | None:
    """A plain array's has no answer, as in an `.npz`."""
    start, is_transposed = dataset.connectivity(name)
    return {"start_index": start, "transposed": is_transposed} if start or is_transposed else None


class _AnyGrid:
    pass


def _long_name(variable: Any) -> Any:
    return getattr(variable, "attrs", {}).get("long_name")


def _require_one_grid(dataset: Dataset, names: Iterable[str]) -> None:
    """Maps may move together, so there is no answer to compare: it refuses those that are apart."""
    grid = _AnyGrid()
    for name in names:
        dataset.require_one_grid(grid, name)


def _as_text(answer: Any) -> str:
    answer = answer[:SEEN] if isinstance(answer, Label) else answer
    return json.dumps(answer, default=_summary, sort_keys=True, ensure_ascii=False)


def _summary(x: Any) -> Any:
    """An array stands as its checksum, and a coordinate with its units and calendar."""
    values = np.asarray(x)
    stored = repr(values.tolist()).encode() if values.dtype.hasobject else values.tobytes()
    attributes = getattr(x, "attrs", {})
    stated = [str(attributes[key]) for key in ("units", "calendar") if key in attributes]
    return [*stated, hashlib.sha256(stored).hexdigest()[:16]]
