"""Small, awkward models on compiled kernels, with a process for each rank. Each is checked against
a serial NumPy function: values directly, and gradients by central differences."""

import inspect

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal
from test_messages import COLLECTIVES, RANKS, X

import ebbtide as eb

STEPS, HOURS = 7, [0.0, 0.3, 1.0]


def score(got, rank=0):
    return np.sum(np.sin(np.ravel(got) + np.arange(np.size(got)) + rank))


def mix(x, mail):
    return 0.8 * x + 0.3 * np.sin(x + 2 * mail)


def ring(comm):
    return (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size


def differences(misfit, x):
    moves = 1e-6 * np.eye(np.size(x)).reshape(-1, *np.shape(x))
    return np.reshape([(misfit(x + move) - misfit(x - move)) / 2e-6 for move in moves], np.shape(x))


@pytest.fixture
def apart(gradient):
    return lambda *job, **options: gradient(*job, ranks_per_process=1, **options)


@pytest.fixture
def agree(apart):
    """`parallel` maps a rank's row to an array, and `serial` all the rows to all those arrays."""

    def check(parallel, serial):
        def model(comm, inputs):
            got = parallel(comm, inputs["x"][comm.rank])
            eb.record(f"rank{comm.rank}", got)
            eb.add_misfit(score(got, comm.rank), own=True)

        def misfit(x):
            return sum(score(got, rank) for rank, got in enumerate(serial(x)))

        result = apart(model, {"x": X}, wrt="x", ranks=RANKS, delays=1)
        for rank, wanted in enumerate(serial(X)):
            assert_allclose(result.outputs[f"rank{rank}"], wanted, rtol=1e-12)
        assert_allclose(result.gradient["x"], differences(misfit, X), rtol=1e-6, atol=1e-6)

    return check


@pytest.mark.parametrize("blocking", [True, False])
def test_every_collective_in_one_model(agree, blocking):
    """The non-blocking ones are all open at once, and odd ranks wait in the opposite order."""

    def parallel(comm, x):
        def call(name):
            return getattr(comm, name if blocking else "i" + name)(*COLLECTIVES[name][0](x, rank))

        rank, order = comm.rank, list(COLLECTIVES)[:: (-1) ** comm.rank]
        got = {name: call(name) for name in COLLECTIVES}
        got = got if blocking else {name: got[name].wait() for name in order}
        wanted = [name for name, (_, serial) in COLLECTIVES.items() if serial(X, rank) is not None]
        return np.concatenate([np.ravel(got[name]) for name in wanted])

    def serial(x):
        each = [[serial(x, rank) for _, serial in COLLECTIVES.values()] for rank in range(RANKS)]
        return [np.concatenate([np.ravel(got) for got in own if got is not None]) for own in each]

    agree(parallel, serial)


def test_collectives_stay_open_for_two_steps(agree):
    def parallel(comm, x):
        half = comm.split(comm.rank % 2)

        def start(x):
            return [half.iallreduce(x * x), comm.iallreduce(x, eb.MAX), half.iallgather(x)]

        def finish(requests):
            total, most, rows = eb.waitall(requests)
            return total - most + rows[0]

        def step(state, n):
            x, queue = state
            queue = [*queue, start(x)]
            return mix(x, finish(queue[0])), queue[1:]

        queue = [start(x), start(2 * x)]
        x, queue = eb.time_loop(step, (x, queue), STEPS)
        return x + finish(queue[1]) + finish(queue[0])

    def serial(x):
        def combined(x):
            return np.stack([(x[r % 2 :: 2] ** 2).sum(0) - x.max(0) + x[r % 2] for r in range(4)])

        queue = [combined(x), combined(2 * x)]
        for _ in range(STEPS):
            x, queue = mix(x, queue[0]), [queue[1], combined(x)]
        return x + queue[0] + queue[1]

    agree(parallel, serial)


def test_sums_queue_in_the_state_and_one_rank_drops_the_last(agree):
    def parallel(comm, x):
        half = comm.split(comm.rank % 2)

        def step(state, n):
            x, older, newer = state
            newest = half.iallreduce(x * x)
            return mix(x, older.wait()), newer, newest

        start = x, half.iallreduce(x), half.iallreduce(2 * x)
        x, older, newer = eb.time_loop(step, start, STEPS)
        return x if comm.rank == 0 else x + newer.wait() * older.wait()

    def serial(x):
        def halves(x):
            return np.stack([x[rank % 2 :: 2].sum(0) for rank in range(RANKS)])

        older, newer = halves(x), halves(2 * x)
        for _ in range(STEPS):
            x, older, newer = mix(x, older), newer, halves(x * x)
        return x + (np.arange(RANKS) > 0)[:, None] * older * newer

    agree(parallel, serial)


@pytest.mark.parametrize("op", [eb.SUM, eb.PROD])
def test_a_collective_is_polled_before_the_message_that_lets_the_next_rank_join(agree, op):
    def parallel(comm, x):
        def step(x, n):
            if comm.rank > 0:
                x = mix(x, comm.recv(x, comm.rank - 1))
            request = comm.iallreduce(x, op)
            done, early = request.test()
            comm.send(x, comm.rank + 1 if comm.rank + 1 < RANKS else eb.PROC_NULL)
            return mix(x, 0.1 * (early + ~done * request.wait()))

        return eb.time_loop(step, x, STEPS)

    def serial(x):
        for _ in range(STEPS):
            rows = [x[0]]
            for row in x[1:]:
                rows.append(mix(row, rows[-1]))
            x = np.stack(rows)
            x = mix(x, 0.1 * (x.sum(0) if op == eb.SUM else x.prod(0)))
        return x

    agree(parallel, serial)


def test_a_master_hands_out_work_to_whoever_asks(agree):
    """Causal chains of any-source receives, with tags, peers and sizes that depend on data."""
    jobs, stop = 6, 99

    def master(comm, x):
        def serve(total, turn):
            status = eb.Status()
            answer = comm.recv(6, eb.ANY_SOURCE, eb.ANY_TAG, status=status)
            tag, count = np.where(turn < jobs, turn + 1, stop), np.where(turn < jobs, turn + 1, 0)
            comm.send(x, status.source, tag, count=count)
            return total + status.tag * answer

        return eb.for_loop(serve, eb.zeros(6), jobs + RANKS - 1)

    def worker(comm, x):
        def work(state):
            status = eb.Status()
            comm.send(np.sin(state[1]), 0, state[0])
            task = comm.recv(6, 0, eb.ANY_TAG, status=status)
            return status.tag, task

        eb.while_loop(lambda state: state[0] != stop, work, (0, eb.zeros(6)), most=jobs + 1)
        return x

    def serial(x):
        return [(np.arange(1, 7)[:, None] * np.sin(np.tri(6) * x[0])).sum(0), *x[1:]]

    agree(lambda comm, x: (worker if comm.rank else master)(comm, x), serial)


def test_every_kind_of_message_in_a_time_loop(agree):
    def parallel(comm, x):
        right, left = ring(comm)
        sender, receiver = comm.send_init(right, tag=5), comm.recv_init(6, left, tag=5)

        def step(state, n):
            x, late = state
            x, late = mix(x, late.wait()), receiver.start()
            sender.start(x)
            comm.sendrecv(np.zeros(0), left, right, tag=1)
            number = comm.sendrecv(n + comm.rank, right, left, tag=2)
            comm.send(x * x, comm.rank, tag=3)
            comm.send(x, left, tag=3)
            requests = [comm.irecv(6, right, tag=3), comm.irecv(6, comm.rank, tag=3)]
            which, first = eb.waitany(requests)
            _, rest = eb.waitsome(requests)
            mail = np.where(which == 0, 1, -1) * first + rest[0] - rest[1]
            comm.send(x, (comm.rank + n) % RANKS, tag=4, count=number % 7)
            seen = comm.probe(eb.ANY_SOURCE, tag=4)
            return mix(x, mail + comm.recv(6, seen.source, tag=4) / (1 + seen.count)), late

        x, late = eb.time_loop(step, (x, comm.irecv(6, eb.PROC_NULL, tag=5)), STEPS)
        return x + late.wait()

    def serial(x):
        late = 0
        for n in range(STEPS):
            x = mix(x, late)
            late, counts = np.roll(x, 1, 0), (n + np.roll(np.arange(RANKS), 1)[:, None]) % 7
            short = np.roll(np.where(np.arange(6) < counts, x, 0) / (1 + counts), n, 0)
            x = mix(x, np.roll(x, -1, 0) - x * x + short)
        return x + late

    agree(parallel, serial)


def test_large_messages_are_received_further_behind_than_ranks_may_run_ahead(agree):
    late, steps, copies = 20, 45, 20_000

    def parallel(comm, x):
        right, left = ring(comm)

        def step(x, n):
            comm.send(np.tile(x, (copies, 1)), np.where(n < steps - late, right, eb.PROC_NULL))
            mail = comm.recv((copies, 6), np.where(n >= late, left, eb.PROC_NULL))
            return mix(x, mail[-1])

        return eb.time_loop(step, x, steps)

    def serial(x):
        sent = [0] * late
        for n in range(steps):
            sent.append(np.roll(x, 1, 0))
            x = mix(x, sent[n])
        return x

    agree(parallel, serial)


def deadlock(comm, x, is_due):
    right, left = ring(comm)
    comm.send(x, np.where(is_due, eb.PROC_NULL, right))
    comm.recv(x, left)


def unmatched(comm, x, is_due):
    comm.send(x, np.where(is_due, 2, eb.PROC_NULL))


def mismatched(comm, x, is_due):
    eb.when(~is_due | (comm.rank != 2), lambda: eb.record("total", comm.sum(x)))


def mismatched_extreme(comm, x, is_due):
    eb.when(~is_due | (comm.rank != 2), lambda: eb.record("most", comm.allreduce(x, eb.MAX)))


def mismatched_tree(comm, x, is_due):
    eb.when(~is_due | (comm.rank != 2), lambda: eb.record("most", comm.allreduce(x, eb.PROD)))


def truncated(comm, x, is_due):
    comm.send(x, ring(comm)[0], count=np.where(is_due, 6, 2))
    comm.recv(2, eb.ANY_SOURCE)


@pytest.mark.parametrize(
    ("mistake", "words"),
    [
        (deadlock, "deadlock"),
        (unmatched, "rank 2 never received"),
        (mismatched, "mismatched collectives"),
        (mismatched_extreme, "mismatched collectives"),
        (mismatched_tree, "deadlock"),
        (truncated, "truncated receive"),
    ],
)
def test_a_mistake_in_messages_names_its_ranks_step_and_line(apart, mistake, words):
    def model(comm, inputs):
        def step(x, n):
            mistake(comm, x, n == 4)
            return np.sin(x)

        eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], STEPS))

    with pytest.raises(eb.Error, match=words) as error:
        apart(model, {"x": X}, wrt="x", ranks=RANKS)
    lines, first = inspect.getsourcelines(mistake)
    assert "rank 0 in step 4" in str(error.value)
    assert f"test_across_processes.py:{first + len(lines) - 1}" in str(error.value)


@pytest.mark.parametrize("axes", [None, (0, 1), (1, 2), (0, 2), (0, 1, 2)])
def test_all_the_elements_that_tie_share_equally(gradient, axes):
    x = np.random.default_rng(1).integers(0, 2, (3, 4, 5)).astype(float)

    def model(comm, inputs):
        own = inputs["x"][...]
        eb.record("most", own.max(axes))
        eb.add_misfit(np.max(own, axes, keepdims=True) + 2 * np.min(own, axes, keepdims=True))

    result = gradient(model, {"x": x}, wrt="x")
    assert_array_equal(result.outputs["most"], x.max(axes), strict=True)
    shares = x / x.sum(axes, keepdims=True) + 2 * (1 - x) / (1 - x).sum(axes, keepdims=True)
    assert_allclose(result.gradient["x"], shares, rtol=1e-14)


@pytest.mark.parametrize("ranks", [1, 2, 5])
def test_ties_across_ranks_go_to_the_first_cell_for_any_rank_count(apart, ranks):
    x = np.ones((2, 6, 8))
    x[1, 0, 0] = x[0, 1, 7] = x[0, 2, 0] = x[0, 5, 3] = 3
    x[1, 4, 6] = x[1, 5, 1] = 0

    def model(comm, inputs):
        grid = eb.Grid(comm, x.shape[1:])
        tile = grid.read(inputs["x"])
        eb.record("where", [grid.maxloc(tile)[1], grid.minloc(grid.exchange(tile))[1]])
        eb.add_misfit(grid.max(tile) - 2 * grid.min(tile))

    result, cells = apart(model, {"x": x}, wrt="x", ranks=ranks), np.arange(x.size)
    assert_array_equal(result.outputs["where"], [x.argmax(), x.argmin()])
    wanted = (cells == x.argmax()) - 2.0 * (cells == x.argmin())
    assert_array_equal(result.gradient["x"].values.ravel(), wanted)


@pytest.mark.parametrize("interpret", [True, False])
def test_an_infinite_slope_is_reported_where_it_arose(apart, interpret):
    def rooted(comm, inputs):
        p = inputs["p"][comm.rank]

        def step(x, n):
            root = np.sqrt(p - n)
            return 0.5 * comm.sendrecv(x, *ring(comm)) + 2 * root

        eb.add_misfit(eb.time_loop(step, eb.ones(p.shape), STEPS), own=True)

    p = np.full((3, 4, 5), 9.0)
    p[2, 1, 3] = STEPS - 1
    with pytest.raises(eb.Error, match="the gradient for `p` is not finite") as error:
        apart(rooted, {"p": p}, wrt="p", ranks=3, interpret=interpret)
    line = inspect.getsourcelines(rooted)[1] + 4
    assert "inf in cell (1, 3)" in str(error.value)
    assert f"rank 2, step {STEPS - 1}, at " in str(error.value)
    assert f"test_across_processes.py:{line}" in str(error.value)


def shelf_sea(xp, given):
    """A layered tracer under a free surface that dries, with all that `xp` must provide."""
    bed, drag = xp.read(given["bed"]), given["drag"][...]

    def laplacian(x):
        padded = xp.pad(x)
        near = xp.at(padded, 0, 1) + xp.at(padded, 0, -1) + xp.at(padded, 1, 0)
        return near + xp.at(padded, -1, 0) + 0.1 * xp.at(padded, 2, -2) - 4.1 * x

    def step(state, n):
        older, level, tracer, time = state
        depth = np.maximum(level - bed, 0)
        dt = 0.2 / (0.5 + xp.max(depth))
        wind = xp.forcing(given["wind"], time)
        new = xp.sub_cycle(lambda x, turn: x + 0.1 * dt * laplacian(x), 1.5 * level - 0.5 * older)
        wet = np.where(depth > 0.05, depth, 1)
        new = new + np.where(depth > 0.05, dt * wind - drag * dt * level / np.sqrt(wet), 0)
        new = xp.solve(lambda x: (1 + depth) * x - dt * (laplacian(x) - skew(x)), (1 + depth) * new)
        new = xp.relax(lambda x: xp.sum(x * x) > 12, lambda x: 0.9 * x, new)
        mixing = dt * drag * (1 + np.cumsum(tracer**2, axis=0))
        tracer = xp.columns(-mixing, 1 + 2 * mixing, -mixing, tracer + dt * depth)
        return level, new, tracer, time + dt

    def skew(x):
        return 0.1 * xp.at(xp.pad(x), 2, -2)

    level = xp.read(given["level"])
    state = level, level, xp.read(given["tracer"]), 0.0
    _, level, tracer, _ = xp.run(step, state, lambda state: state[3] > 0.7)
    return np.sin(level) + np.sum(tracer**2, axis=0)


class Serial:
    read, max, sum = map(staticmethod, (np.asarray, np.max, np.sum))

    def pad(self, x):
        return np.pad(np.pad(x, ((0, 0), (2, 2)), "wrap"), ((2, 2), (0, 0)))

    def at(self, padded, y, x):
        return padded[2 + y : 6 + y, 2 + x : 8 + x]

    def forcing(self, wind, time):
        return sum(
            np.interp(time, HOURS, hat) * at for hat, at in zip(np.eye(3), wind, strict=True)
        )

    def sub_cycle(self, turn, x):
        return turn(turn(x, 0), 1)

    def solve(self, apply, b):
        matrix = [apply(unit).ravel() for unit in np.eye(b.size).reshape(-1, *b.shape)]
        return np.linalg.solve(np.transpose(matrix), b.ravel()).reshape(b.shape)

    def relax(self, go_on, turn, x):
        return self.relax(go_on, turn, turn(x)) if go_on(x) else x

    def columns(self, lower, diagonal, upper, rhs):
        bands = zip((lower, diagonal, upper), (-1, 0, 1), strict=True)
        matrix = sum(np.moveaxis(band, 0, -1)[..., None] * np.eye(3, k=k) for band, k in bands)
        return np.moveaxis(
            np.linalg.solve(matrix, np.moveaxis(rhs, 0, -1)[..., None])[..., 0], -1, 0
        )

    def run(self, step, state, until):
        state = step(state, None)
        return state if until(state) else self.run(step, state, until)


class Parallel:
    columns = staticmethod(eb.tridiagonal)

    def __init__(self, comm):
        self.grid = grid = eb.Grid(comm, (4, 6), halo=2, periodic=(False, True))
        self.read, self.max, self.sum, self.pad = grid.read, grid.max, grid.sum, grid.exchange

    def at(self, padded, y, x):
        return self.grid.at(padded, y=y, x=x)

    def forcing(self, wind, time):
        return eb.interpolate_in_time(HOURS, time, lambda record: self.read(wind, record))

    def sub_cycle(self, turn, x):
        return eb.for_loop(turn, x, 2)

    def solve(self, apply, b):
        return eb.conjugate_gradient(self.grid.comm, apply, b, tolerance=1e-14)

    def relax(self, go_on, turn, x):
        return eb.while_loop(go_on, turn, x, most=8, slopes="turns")

    def run(self, step, state, until):
        return eb.time_loop(step, state, 50, until=until)


@pytest.mark.parametrize("ranks", [1, 3])
def test_the_numerics_of_an_ocean_model_together(apart, ranks):
    """Time levels, sub-cycling, drying, an adaptive step, streamed forcing, loops that stop on
    global tests, column scans and solves, and an implicit solve whose matrix follows the state."""
    random = np.random.default_rng(2).uniform
    shapes = {"bed": (4, 6), "level": (4, 6), "tracer": (3, 4, 6), "wind": (3, 4, 6), "drag": ()}
    given = {name: np.asarray(random(0.3, 1.3, shape)) for name, shape in shapes.items()}

    def model(comm, inputs):
        eb.add_misfit(shelf_sea(Parallel(comm), inputs))

    result = apart(model, given, wrt=list(given), ranks=ranks)
    assert 3 < result.stats.steps < 50
    assert result.misfit == pytest.approx(shelf_sea(Serial(), given).sum(), rel=1e-11)
    for name, x in given.items():
        move = random(-1e-6, 1e-6, x.shape)
        up, down = (shelf_sea(Serial(), given | {name: np.asarray(x + m)}) for m in (move, -move))
        slope = np.sum(result.gradient[name].values * move)
        assert slope == pytest.approx((up - down).sum() / 2, rel=1e-6), name


def test_gathers_scatters_and_interpolation_with_traced_indices(agree):
    def own(x, others, add):
        cells = (7 * x).astype(int) % 6
        binned = add(cells, others[cells[::-1]] * x)
        return binned + np.interp(x, np.cumsum(others) / 3, others**2) + np.sort(x * others)

    def parallel(comm, x):
        others = comm.sendrecv(x, *ring(comm))
        return own(x, others, lambda cells, parts: eb.zeros(6).at[cells].add(parts))

    def serial(x):
        def add(cells, parts):
            return np.bincount(cells, parts, 6)

        return [own(x[rank], x[rank - 1], add) for rank in range(RANKS)]

    agree(parallel, serial)


def test_a_rule_damps_a_message_in_reverse_and_another_path_is_cut(apart):
    def model(comm, inputs):
        right, left = ring(comm)

        @eb.custom_gradient(lambda _, __, g: (0.25 * comm.sendrecv(g, left, right),))
        def passed(x):
            return comm.sendrecv(x, right, left)

        x = inputs["x"][comm.rank]
        eb.add_misfit(passed(x) * eb.stop_gradient(x), own=True)

    result = apart(model, {"x": X}, wrt="x", ranks=RANKS)
    assert result.misfit == pytest.approx(np.sum(np.roll(X, 1, 0) * X), rel=1e-14)
    assert_allclose(result.gradient["x"], 0.25 * np.roll(X, -1, 0), rtol=1e-14)
