"""Every message and collective reaches the library with the meaning that mpi4py gives it."""

import numpy as np
import pytest

import ebbtide as eb

RANKS, ROOT, COUNTS = 4, 2, [3, 0, 1, 2]
X = np.random.default_rng(0).uniform(0.5, 1.5, (RANKS, 6))
EDGES = np.cumsum([0, *COUNTS])


def rows(x, rank):
    return x[EDGES[rank] : EDGES[rank + 1]]


def joined(x):
    return np.concatenate([x[rank, :count] for rank, count in enumerate(COUNTS)])


# For each collective: its arguments on a rank with row `x`, and what rank `r` gets from all rows.
COLLECTIVES = {
    "sum": (lambda x, r: [x], lambda x, r: x.sum()),
    "bcast": (lambda x, r: [x if r == ROOT else None, ROOT], lambda x, r: x[ROOT]),
    "reduce": (lambda x, r: [x, eb.MAX, ROOT], lambda x, r: x.max(0) if r == ROOT else None),
    "allreduce": (lambda x, r: [x, eb.PROD], lambda x, r: x.prod(0)),
    "reduce_scatter": (lambda x, r: [x, COUNTS, eb.MIN], lambda x, r: rows(x.min(0), r)),
    "scan": (lambda x, r: [x], lambda x, r: x[: r + 1].sum(0)),
    "exscan": (lambda x, r: [x, eb.PROD], lambda x, r: x[:r].prod(0)),
    "gather": (lambda x, r: [x, ROOT], lambda x, r: x if r == ROOT else None),
    "gatherv": (
        lambda x, r: [x[: COUNTS[r]], COUNTS, ROOT],
        lambda x, r: joined(x) if r == ROOT else None,
    ),
    "allgather": (lambda x, r: [x], lambda x, r: x),
    "allgatherv": (lambda x, r: [x[: COUNTS[r]], np.array(COUNTS)], lambda x, r: joined(x)),
    "scatter": (lambda x, r: [x[:RANKS] if r == ROOT else None, ROOT], lambda x, r: x[ROOT, r]),
    "scatterv": (lambda x, r: [x, COUNTS, ROOT], lambda x, r: rows(x[ROOT], r)),
    "alltoall": (lambda x, r: [x[:RANKS]], lambda x, r: x[:, r]),
    "alltoallv": (
        lambda x, r: [x, COUNTS, [COUNTS[r]] * RANKS],
        lambda x, r: np.concatenate([rows(row, r) for row in x]),
    ),
}


@pytest.fixture
def agree(gradient):
    """Checks what each rank gets, and a gradient through it, against a serial NumPy function."""

    def score(got, rank):
        return np.sum(np.sin(np.ravel(got) + np.arange(np.size(got)) + rank))

    def check(parallel, serial, **options):
        def model(comm, inputs):
            assert comm.size == RANKS
            got = parallel(comm, inputs["x"][comm.rank])
            if serial(X, comm.rank) is not None:
                eb.record(f"rank{comm.rank}", got)
                eb.add_misfit(score(got, comm.rank), own=True)

        def misfit(x):
            return sum(score(serial(x, r), r) for r in range(RANKS) if serial(x, r) is not None)

        result = gradient(model, {"x": X}, wrt="x", ranks=RANKS, interpret=True, **options)
        for name, got in result.outputs.items():
            np.testing.assert_allclose(got, serial(X, int(name[4:])), rtol=1e-14, strict=True)
        assert result.misfit == pytest.approx(misfit(X), rel=1e-12)
        moves = 1e-6 * np.eye(X.size).reshape(-1, *X.shape)
        slopes = [(misfit(X + move) - misfit(X - move)) / 2e-6 for move in moves]
        np.testing.assert_allclose(result.gradient["x"].values.ravel(), slopes, atol=1e-6)

    return check


@pytest.mark.parametrize("blocking", [True, False])
@pytest.mark.parametrize("name", COLLECTIVES)
def test_collectives(agree, name, blocking):
    arguments, serial = COLLECTIVES[name]

    def parallel(comm, x):
        if blocking:
            comm.barrier()
            return getattr(comm, name)(*arguments(x, comm.rank))
        request = getattr(comm, "i" + name)(*arguments(x, comm.rank))
        comm.ibarrier().wait()
        return request.wait()

    agree(parallel, serial)


def test_locations_and_a_traced_root(agree):
    def parallel(comm, x):
        request = comm.imaxloc(x[0], comm.rank)
        (least, where), (most, _) = comm.minloc(x[0], comm.rank), request.wait()
        return comm.bcast(x, root=where) + least * most

    agree(parallel, lambda x, r: x[x[:, 0].argmin()] + x[:, 0].min() * x[:, 0].max())


def test_split_and_dup(agree):
    def parallel(comm, x):
        part = comm.dup().split(None if comm.rank == 1 else comm.rank % 2, key=-comm.rank)
        return x if part is None else part.allgather(x)

    agree(parallel, lambda x, r: [x[[2, 0]], x[1], x[[2, 0]], x[[3]]][r])


def test_a_bounded_communicator_holds_a_step_to_its_total(agree):
    def ring(most):
        def parallel(comm, x):
            post = comm.bounded(most)
            for count in (2, 3):
                post.send(x, (comm.rank + 1) % RANKS, count=count)
            return sum(post.recv(x, (comm.rank - 1) % RANKS) for _ in range(2))

        return parallel

    def serial(x, r):
        return x[r - 1] * np.array([2, 2, 1, 0, 0, 0])

    agree(ring(5), serial)
    with pytest.raises(eb.Error, match=r"sends 5 elements .* bound of 4"):
        agree(ring(4), serial)
    with pytest.raises(ValueError, match="cannot be negative"):
        agree(ring(-1), serial)


@pytest.mark.parametrize("in_a_loop", [False, True])
@pytest.mark.parametrize(
    "transpose",
    [
        lambda post, x: post.alltoall(x),
        lambda post, x: post.ialltoall(x).wait(),
        lambda post, x: post.alltoallv(x, [1] * RANKS, [1] * RANKS),
        lambda post, x: post.alltoall_first(x[:, None], eb.ones(RANKS).astype(int))[0][:, 0],
    ],
)
def test_collectives_do_not_share_an_allowance(agree, transpose, in_a_loop):
    def parallel(comm, x):
        post = comm.bounded(RANKS)
        if in_a_loop:
            return eb.for_loop(lambda x, _: transpose(post, x), x[:RANKS], 2)
        return transpose(post, transpose(post, x[:RANKS]))

    agree(parallel, lambda x, r: x[r, :RANKS])


def test_a_ring_of_each_kind_of_send(agree):
    def parallel(comm, x):
        right, left = (comm.rank + 1) % RANKS, (comm.rank - 1) % RANKS
        x = comm.sendrecv(x, right, left)
        sender, receiver = comm.send_init(right, tag=3), comm.recv_init(6, left, tag=3)
        x, _ = eb.waitall([receiver.start(), sender.start(x)])
        comm.send(x, eb.PROC_NULL)
        return x + comm.recv(x, eb.PROC_NULL)

    agree(parallel, lambda x, r: x[r - 2])


def test_an_envelope_that_depends_on_data(agree):
    def parallel(comm, x):
        count = (4 * x[0]).astype(int)
        comm.send(x, (comm.rank + 1) % RANKS, tag=count + 10, count=count)
        comm.send(np.array([7, comm.rank]), comm.rank, tag=1)
        mine = comm.recv(2, comm.rank, tag=1, dtype=int)
        seen, status = comm.probe(eb.ANY_SOURCE, eb.ANY_TAG), eb.Status()
        got = comm.recv(6, eb.ANY_SOURCE, eb.ANY_TAG, status=status)
        more = comm.iprobe(eb.ANY_SOURCE, eb.ANY_TAG)
        return np.append(got, [status.source, status.tag, status.count, seen.count, more, mine[1]])

    def serial(x, r):
        count = int(4 * x[r - 1, 0])
        got = np.where(np.arange(6) < count, x[r - 1], 0)
        return np.append(got, [(r - 1) % RANKS, count + 10, count, count, 0, r])

    agree(parallel, serial)


def test_traced_counts_between_all_ranks(agree):
    def parallel(comm, x):
        rooms = np.broadcast_to(x, (RANKS, 6))
        got, counts = comm.alltoall_first(rooms, np.arange(RANKS) + (2 * x[0]).astype(int))
        return got + counts[:, None]

    def serial(x, r):
        counts = r + (2 * x[:, :1]).astype(int)
        return np.where(np.arange(6) < counts, x, 0) + counts

    agree(parallel, serial)


@pytest.mark.parametrize("way", ["waitany", "waitsome", "test"])
def test_each_request_completes_once(agree, way):
    def parallel(comm, x):
        requests = [comm.irecv(6, source) for source in range(RANKS)]
        for dest in range(RANKS):
            comm.send(x, dest)
        total = eb.zeros((RANKS, 6))
        for _ in range(RANKS):
            if way == "waitany":
                position, data = eb.waitany(requests)
                total = total.at[position].add(data)
            elif way == "waitsome":
                total = total + np.stack(eb.waitsome(requests)[1])
            else:
                total = total + np.stack([request.test()[1] for request in requests])
        return total

    agree(parallel, lambda x, r: x, delays=5)


def test_a_request_stays_open_from_step_to_step(agree):
    def parallel(comm, x):
        def start(x):
            comm.send(x, (comm.rank + 1) % RANKS)
            return {"open": comm.irecv(6, (comm.rank - 1) % RANKS)}

        last = eb.time_loop(lambda state, n: start(np.sin(state["open"].wait())), start(x), steps=2)
        return last["open"].wait()

    agree(parallel, lambda x, r: np.sin(np.sin(x[r - 3])))
