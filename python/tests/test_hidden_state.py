"""A body is traced once, so Python state that it changes is refused, wherever that is kept."""

import dataclasses
import functools
import itertools
import logging
import sys
import sysconfig
import types

import numpy as np
import pytest

import ebbtide as eb

# What to set up, the body of `tick(x)`, which the step calls, and what the refusal names.
HIDDEN = [
    ("t = 0.0", "global t; t += 0.5", "`t`"),
    ("calls = [0]", "calls[0] += 1; return x * (calls[0] > 100)", "`calls[0]`"),
    ("held = {'time': 0}", "held['time'] += 1", "`held['time']`"),
    ("history = []", "history.append(x)", "`history`"),
    ("seen = set()", "seen.add(len(seen))", "`seen`"),
    ("sea = types.SimpleNamespace(t=0)", "sea.t += 1", "`sea.t`"),
    ("class Sea: t = 0\nsea = Sea()", "type(sea).t += 1", "`Sea.t`"),
    ("class Sea: __slots__ = ('t',)\nsea = Sea(); sea.t = 0", "sea.t += 1", "`sea.t`"),
    ("class Sea:\n t = 0\n def go(self): self.t += 1\ngo = Sea().go", "go()", "`self.t`"),
    ("def go(calls=[]): calls.append(1)", "go()", "`calls`"),
    ("def go(): go.calls += 1\ngo.calls = 0", "go()", "`go.calls`"),
    ("clock = types.ModuleType('clock'); clock.t = 0", "clock.t += 1", "`clock.t`"),
    ("go = functools.partial(list.append, [])", "go(1)", "`go.args[0]`"),
    ("plain = np.ones(3)", "plain[1:] *= 2", "`plain`"),
    ("turns = itertools.count()", "next(turns)", "`turns`"),
    ("tides = iter(np.zeros(9).tolist())", "return x + next(tides)", "`tides`"),
    ("tides = iter(np.zeros(9))", "return x + next(tides)", "`tides`"),
    ("tides = (0.0 for i in range(9))", "return x + next(tides)", "`tides"),
    ("tides = itertools.cycle([1.0, 2.0])", "return x + next(tides)", "`tides`"),
    ("tides = [1.0]", "return x + tides.pop()", "IndexError"),
    ("rng = np.random.default_rng(0)", "return x * (rng.random() < 2)", "draws from `rng`"),
    ("", "return x + random.random()", "draws from `random`"),
    ("", "return x + np.random.rand()", "draws from `np.random`"),
    ("", "return x + np.random.default_rng().random()", "sea.py:3: this line"),
    ("", "return x + time.perf_counter()", "sea.py:3: this line"),
    ("first = True", "global first; y = x / 2 if first else x; first = False; return y", "again"),
    ("old = 0.0", "global old; y = x - old; old = x; return y", "sea.py:3: this line"),
    ("now = datetime.datetime(2020, 1, 1)", "global now; now += datetime.timedelta(1)", "`now"),
    ("now = np.datetime64('2020-01-01')", "global now; now += 1", "`now`"),
    ("now = pd.Timestamp('2020')", "global now; now += pd.Timedelta('1s')", "`now"),
    ("t = fractions.Fraction(0)", "global t; t += 1", "`t"),
    ("t = decimal.Decimal(0)", "global t; t += 1", "`t"),
    ("t = None", "global t; t = eb.asarray(0) if t is None else t + 1", "`t`"),
    ("rain = map(float, '0 0 0 1'.split())", "return x + next(rain)", "`rain"),
    ("rain = zip(range(9), range(9))", "next(rain)", "`rain"),
    ("rain = itertools.cycle([0, 0, 0, 1])", "return x + next(rain)", "`rain"),
    ("rain = itertools.chain([0, 0, 0], [1])", "return x + next(rain)", "`rain"),
    ("rain = iter(dict.fromkeys(range(9)))", "next(rain)", "`rain"),
    ("rain = np.zeros(9).flat", "return x + next(rain)", "`rain"),
    ("rain = np.nditer(np.zeros(9))", "next(rain)", "cannot see"),
    ("rain = csv.reader(['0'] * 9)", "next(rain)", "cannot see"),
    ("rain = io.StringIO('0' * 9)", "return x + float(rain.read(1))", "`rain`"),
    ("rain = (r for r in [0.0] * 9)", "return x + next(rain)", "`rain`"),
    ("def f():\n yield from [0.0] * 9\nrain = f()", "return x + next(rain)", "`rain`"),
    ("go = itertools.count().__next__", "go()", "`self`"),
    ("rng = random.SystemRandom()", "return x * (rng.random() < 2)", "cannot see"),
    ("held = array.array('d', [0])", "held[0] += 1", "`held"),
    ("held = bytearray(1)", "held[0] += 1", "`held"),
    ("held = ctypes.c_int(0)", "held.value += 1", "`held"),
    ("held = collections.Counter()", "held['t'] += 1", "`held"),
    ("held = collections.deque([0, 0, 0, 1])", "held.rotate()", "`held"),
    ("held = collections.OrderedDict(a=0, b=0)", "held.move_to_end(next(iter(held)))", "`held"),
    ("held = {0}", "held.add(held.pop() + 1)", "`held`"),
    ("held = pd.Series([0.0])", "held.iloc[0] += 1", "`held"),
    ("held = xr.DataArray([0.0])", "held[0] += 1", "`held"),
    ("held = np.ma.zeros(3)", "held[0] += 1", "`held"),
    ("held = np.zeros(10**5)", "held[7] += 1", "`held`"),
    ("held = np.array([0], object)", "held[0] += 1", "`held"),
    ("held = argparse.Namespace(t=0)", "held.t += 1", "`held"),
    ("held = threading.local(); held.t = 0", "held.t += 1", "`held.t`"),
    ("held = contextvars.ContextVar('t')", "held.set(held.get(0) + 1)", "`held"),
    ("held = functools.cache(lambda: [0])", "held()[0] += 1", "`held"),
    ("held = functools.lru_cache(2)(lambda: {'t': 0})", "held()['t'] += 1", "`held"),
    ("class Sea(list): t = 0\nsea = Sea()", "sea.t += 1", "`sea.t`"),
    (
        "class S:\n __slots__ = '__t'\n def go(s): s.__t = getattr(s, '_S__t', 0) + 1\ns = S()",
        "s.go()",
        "_t`",
    ),
    ("Tide = enum.Enum('Tide', 'a b c'); t = Tide.a", "global t; t = Tide(t.value % 3 + 1)", "`t"),
    ("f, g = (lambda x: x), (lambda x: x)", "global f, g; f, g = g, f", "`g`"),
    ("t = 0", "globals()['t'] += 1", "`t`"),
    ("m = [types.ModuleType('clock')]; m[0].t = 0", "m[0].t += 1", "`m[0].t`"),
    (
        "class Box: pass\nkey = Box(); key.t = 0; held = {key: 1}; del key",
        "[*held][0].t += 1",
        "`held`",
    ),
    ("def f(t=[0]): t[0] += 1\nf = np.vectorize(lambda k, f=f: f() or k)", "f(1)", "`t[0]`"),
    ("class S:\n def __call__(s, t=[0]): t[0] += 1\ns = S()", "s()", "`t[0]`"),
    ("class M(type): t = 0\nclass S(metaclass=M): pass\ndel M", "type(S).t += 1", ".t`"),
    ("held = np.zeros(1, [('t', float)])[0]", "held['t'] += 1", "`held"),
    ("held = np.zeros(4); view = held[:2]; del held", "view.base[3] += 1", "`view"),
    ("held = queue.SimpleQueue()", "held.put(1)", "cannot see"),
    ("draw = scipy.stats.norm().rvs", "return x * (draw() < 99)", "draws from"),
    ("", "return x * (scipy.stats.norm.rvs() < 99)", "draws from"),
    ("", "import sea_clock; sea_clock.advance()", "`sea_clock.time`"),
    ("", "os.environ['SEA_TIME'] = os.environ.get('SEA_TIME', '') + '.'", "`os.environ"),
]
# A body may make these changes, since it makes them only once. A branch may not.
ONCE = [
    ("wind = 1.0", "global wind; wind = 5.0"),
    ("", "global wind; wind = 5.0"),
    ("wind, storm = eb.asarray(1.0), eb.asarray(5.0)", "global wind; wind = storm"),
    ("wind, storm = eb.ones(2) * 1, eb.ones(2) * 5", "global wind; wind = storm"),
    ("wind, storm = [eb.ones(2) * 1], eb.ones(2) * 5", "wind[0] = eb.asarray(storm)"),
    ("wind = eb.ones(2) * 1", "global wind; wind = eb.ones(3) * 5"),
    ("drag = np.sin", "global drag; drag = np.cos"),
    ("drag = lambda x: x", "global drag; drag = lambda x: -x"),
    ("drag = float", "global drag; drag = int"),
    ("mode, rough = object(), object()", "global mode; mode = rough"),
    ("class Sea: pass\nsea = Sea()", "sea.is_rough = True"),
    ("class Sea: pass\nsea = Sea(); sea.t = 0", "vars(sea).pop('t', 0)"),
    ("held = {'a': 0}", "held['b'] = held.pop('a', 0)"),
    ("held = [1]", "held[0] = True"),
    ("day = datetime.date(2020, 1, 1)", "global day; day = day.replace(month=2)"),
]
# What a body or a branch may reach and use.
HARMLESS = [
    ("start = datetime.datetime(2020, 1, 1)", "return x * (start + datetime.timedelta(1)).day"),
    ("rng = np.random.default_rng(0); noise = rng.random(3)", "return x * noise[0] * bool(rng)"),
    ("", "return x + np.random.default_rng(0).random()"),
    ("table = pd.DataFrame({'a': [1.0], 'b': ['s']})", "return x * table['a'].values[0]"),
    (
        "table = pd.Series([1.0], pd.date_range('2020', periods=1))",
        "return x * table['2020'].sum()",
    ),
    ("maps = xr.Dataset({'h': ('y', [1.0])}, {'y': [3]})", "return x * float(maps.h.sel(y=3))"),
    ("line = scipy.interpolate.CubicSpline([0, 1], [1, 2])", "return x * line(0.5)"),
    ("ones = scipy.sparse.eye(2).tocsr()", "return x * ones.toarray()[0, 0]"),
    ("rate = functools.cache(lambda k: np.ones(k))", "return x * rate(1)[0]"),
    ("rate = functools.lru_cache(4)(lambda k: [2.0 * k])", "return x * rate(1)[0]"),
    ("class S:\n @functools.cached_property\n def k(s): return 2\ns = S()", "return x * s.k"),
    ("@dataclasses.dataclass(frozen=True, slots=True)\nclass S: k: float = 2\ns = S()", "s.k"),
    ("class S(typing.NamedTuple): k: float = 2\ns = S()", "return x * s._replace(k=3).k"),
    (
        "class S(abc.ABC):\n def k(s): return 2\nclass T(S):\n def k(s): return super().k()",
        "T().k()",
    ),
    ("Tide = enum.Enum('Tide', 'a b')", "return x * Tide.b.value"),
    ("Wet = enum.Flag('Wet', 'a b')", "return x * Wet.b.value"),
    ("file = pathlib.Path('a/b.nc')", "return x * len(str(file) + file.name)"),
    ("log = logging.getLogger('sea')", "log.warning('a step'); print('a step', file=sys.stderr)"),
    ("log = open(os.devnull, 'w'); log.close()", "return x * log.closed"),
    ("", "warnings.simplefilter; time.perf_counter(); re.match('a+b', 'ab'); return x * math.pi"),
    ("same = functools.singledispatch(lambda x: x)", "return same(x)"),
    ("gaps = [float('nan'), np.full(10**5, np.nan)]", "return x * len(gaps)"),
    ("sea = types.SimpleNamespace(flux=eb.asarray(0.0))", "sea.flux = x * 2; return sea.flux"),
    ("", "import json, numpy.linalg; return x * json.loads('2') * numpy.linalg.norm([1])"),
    ("", "return eb.when(x > 0, lambda: np.sqrt(x), lambda: eb.stop_gradient(x))"),
    ("", "return x * scipy.stats.norm.pdf(0) * scipy.special.erf(1)"),
    ("", "return x * pd.Timedelta('1h').seconds * (pd.NaT is None) * len(os.sep + sys.platform)"),
    ("", "return x * np.r_[1, 2][np.s_[0]] * np.mgrid[:2].size * np.finfo(float).eps"),
    (
        "line = scipy.interpolate.RegularGridInterpolator([[0, 1]], [1, 2])",
        "return x * line([0])[0]",
    ),
    ("held = np.ma.array([1.0, 2], mask=[0, 1])", "return x * held.filled()[0]"),
    ("class S(typing.Generic[typing.AnyStr]):\n k: int = 2\ns = S()", "return x * copy.copy(s).k"),
    ("wrap = contextlib.contextmanager(lambda: (yield))", "with wrap(), np.errstate(): return x"),
    (
        "zone = zoneinfo.ZoneInfo",
        "return x * datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC).day",
    ),
    ("twice = np.vectorize(lambda k: 2 * k)", "return x * twice(1)"),
]
LOOPS = {
    "time_loop": lambda step, x: eb.time_loop(lambda x, n: step(x), x, 3),
    "until": lambda step, x: eb.time_loop(lambda x, n: x, x, 3, until=lambda x: step(x) > 9),
    "for_loop": lambda step, x: eb.for_loop(lambda x, n: step(x), x, 3),
    "while_loop": lambda step, x: eb.while_loop(lambda x: x < 9, step, x, most=3),
}
BRANCHES = {
    "then": lambda step, x: eb.when(x > 0, lambda: step(x), lambda: x),
    "otherwise": lambda step, x: eb.when(x > 0, lambda: x, lambda: step(x)),
    "while_loop": LOOPS["while_loop"],
    "no steps": lambda step, x: eb.time_loop(lambda x, n: step(x), x, 0),
    "reverse": lambda step, x: eb.custom_gradient(lambda a, y, dy: (step(dy),))(lambda x: x)(x),
}
IMPORTS = """
import contextlib, copy, zoneinfo
import abc, argparse, array, collections, contextvars, csv, ctypes, dataclasses, datetime, decimal
import enum, fractions, functools, io, itertools, logging, math, os, pathlib, random, re, sys
import queue, scipy.stats, threading, time, types, typing, warnings
import numpy as np, pandas as pd, scipy.interpolate, scipy.sparse, xarray as xr, ebbtide as eb
"""


@pytest.fixture(autouse=True)
def another_module(monkeypatch):
    clock = types.ModuleType("sea_clock")
    exec("time = 0\ndef advance():\n global time\n time += 1", vars(clock))
    monkeypatch.setitem(sys.modules, "sea_clock", clock)
    monkeypatch.setenv("SEA_TIME", "")


def trace_tick(setup, line, control):
    def model(comm, inputs):
        names = {"__name__": __name__}
        exec(IMPORTS + setup, names)
        exec(compile(f"\ndef tick(x):\n    {line}", "sea.py", "exec"), names)
        tick = names["tick"]

        def step(x):
            new = tick(x)
            return x if new is None else new

        control(step, inputs["x"][...])

    eb.trace(model, {"x": 1.0})


@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize(("setup", "line", "named"), HIDDEN)
def test_state_in_a_called_function_is_refused(setup, line, named, loop):
    with pytest.raises(eb.TraceError, match=r"^(test_hidden_state|sea)\.py:\d+: ") as caught:
        trace_tick(setup, line, LOOPS[loop])
    assert named in str(caught.value)


@pytest.mark.parametrize("branch", BRANCHES)
@pytest.mark.parametrize(("setup", "line"), ONCE)
def test_what_may_not_run_may_change_nothing(setup, line, branch):
    with pytest.raises(eb.TraceError, match="changes `"):
        trace_tick(setup, line, BRANCHES[branch])


@pytest.mark.parametrize("control", [LOOPS["time_loop"], BRANCHES["then"]], ids=["loop", "branch"])
@pytest.mark.parametrize(("setup", "line"), HARMLESS)
def test_what_only_looks_is_accepted(setup, line, control):
    trace_tick(setup, line, control)


def test_scratch_space_of_a_branch_cannot_be_read_after_it():
    def model(comm, inputs):
        held = [eb.zeros(2) * 1]
        eb.when(inputs["x"] > 0, lambda: held.__setitem__(0, eb.ones(2)))
        eb.add_misfit(held[0])

    with pytest.raises(eb.TraceError):
        eb.trace(model, {"x": 1.0})


@pytest.mark.parametrize("size", [1, 10**5])
@pytest.mark.parametrize("control", [LOOPS["time_loop"], BRANCHES["then"]], ids=["loop", "branch"])
def test_a_change_that_a_later_rank_makes_on_the_same_lines_is_refused(control, size):
    shared = np.zeros(size)

    def model(comm, inputs):
        def step(x):
            shared[0] += comm.rank == 2
            return x + 1

        control(step, inputs["x"][...])

    with pytest.raises(eb.TraceError, match="changes `shared`"):
        eb.trace(model, {"x": 1.0}, ranks=4)


def test_the_functions_of_a_solver_may_keep_no_state():
    def model(comm, inputs):
        turns = itertools.count()
        eb.conjugate_gradient(comm, lambda x: x * (1 + (next(turns) > 99)), eb.ones(2))

    with pytest.raises(eb.TraceError, match="changes `turns"):
        eb.trace(model, {})


def test_a_state_holds_nothing_stale_beside_its_fields(forward):
    @dataclasses.dataclass
    class Derived:
        u: float

        def __post_init__(self):
            self.twice = 2 * self.u

    @dataclasses.dataclass
    class Computed:
        u: float
        twice = property(lambda self: 2 * self.u)

    def model(kind, comm, inputs):
        start = kind(1.0)
        eb.add_misfit(start.twice + eb.time_loop(lambda s, n: kind(s.twice), start, 3).u)

    with pytest.raises(eb.TraceError, match=r"changes `Derived\.twice`, which is not carried"):
        eb.trace(functools.partial(model, Derived), {})
    assert forward(functools.partial(model, Computed), {}, interpret=True).misfit == 2 + 8


def test_state_that_only_one_rank_keeps_is_refused():
    def model(comm, inputs):
        rows = itertools.count()

        def step(x, n):
            if comm.rank == 5:
                eb.add_misfit(x - inputs["observed"][next(rows)])
            return x + 1

        eb.time_loop(step, 0.0, 3)

    with pytest.raises(eb.TraceError, match="changes `rows`"):
        eb.trace(model, {"observed": np.ones(3)}, ranks=8)


def test_a_branch_may_not_set_a_plain_value():
    def model(comm, inputs):
        options = {"drag": 1.0}
        eb.when(inputs["x"] > 0, lambda: options.update(drag=2.0))

    with pytest.raises(eb.TraceError, match=r"this branch changes `options\['drag'\]`"):
        eb.trace(model, {"x": 1.0})


def test_scratch_space_caches_and_logs_are_no_state(forward, caplog):
    caplog.set_level(logging.INFO)
    log = logging.getLogger("sea")

    class Sea:
        def __init__(self):
            self.work, self.tables = np.zeros(2), {}

        @functools.cached_property
        def weights(self):
            return np.array([1.0, np.nan])

        def step(self, x, n):
            log.info("tracing")
            self.work[:] = self.tables.setdefault("rate", 2.0)
            self.flux = x * self.work
            return np.fmax(self.flux * self.weights, 0)

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(Sea().step, np.ones(2), 3))

    assert forward(model, {}, interpret=True).misfit == 8


def test_ranks_that_go_through_the_same_lines_are_checked_once(capsys):
    def model(comm, inputs):
        def step(x, n):
            print(comm.rank, end=" ")
            return comm.sum(x) + 1

        eb.time_loop(step, 0.0, 3)

    eb.trace(model, {}, ranks=4)
    assert capsys.readouterr().out == "0 0 1 2 3 " + "0 "  # The last is the run on one rank.


def test_a_counter_in_a_large_installed_package_is_refused(monkeypatch):
    folder = sysconfig.get_path("purelib")
    for name in ["laboratory", *(f"laboratory.part{i}" for i in range(200))]:
        part = types.ModuleType(name)
        part.__file__ = f"{folder}/{name.replace('.', '/')}.py"
        monkeypatch.setitem(sys.modules, name, part)
    exec("day = 0\ndef rain():\n global day\n day += 1\n return day > 30", vars(part))

    def model(comm, inputs):
        eb.time_loop(lambda total, n: total + part.rain(), 0.0, 100)

    with pytest.raises(eb.TraceError, match=r"changes `(part\.)?day`"):
        eb.trace(model, {})
