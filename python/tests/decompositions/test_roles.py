"""One rank is the serial run unless the model raises on it."""

import numpy as np
import pytest
from divided import INPUTS, assert_refused, from_workers, share

import ebbtide as eb

X = INPUTS["x"]


def dealt_out(comm, inputs):
    workers = comm.size - 1
    if comm.rank == 0:
        x = inputs["x"][:]
        for worker in range(workers):
            comm.send(x[24 * worker // workers : 24 * (worker + 1) // workers], worker + 1)
        eb.add_misfit(from_workers(comm, 0.0) + np.sin(x).sum())
    else:
        comm.send((comm.recv((24 // workers,), 0) ** 2).sum(), 0)


def server_of_parts(comm, inputs):
    workers = comm.size - 1
    if comm.rank == 0:
        total = 0.0
        for i, part in enumerate(np.split(inputs["x"][:], max(1, workers))):
            total = total + np.sin(part).sum()
            if workers:
                comm.send(part, i + 1)
        eb.add_misfit(from_workers(comm, total))
    else:
        comm.send((comm.recv((24 // workers,), 0) ** 2).sum(), 0)


def last_rank_serves(comm, inputs):
    workers = comm.size - 1
    x = comm.bcast(inputs["x"][:] if comm.rank == workers else np.zeros(24), root=workers)
    if comm.rank == workers:
        score = np.sin(x).sum()
    else:
        score = (x[24 * comm.rank // workers : 24 * (comm.rank + 1) // workers] ** 2).sum()
    scores = comm.gather(score, root=workers)
    if comm.rank == workers:
        eb.add_misfit((1.0 * scores).sum())


def server_in_a_loop(comm, inputs):
    workers = comm.size - 1

    def serve(total, n):
        x = inputs["x"][:]
        for worker in range(workers):
            comm.send(x[worker::workers], worker + 1)
        return from_workers(comm, total + 0.5 * np.sin(x).sum())

    def work(nothing, n):
        comm.send(0.5 * (comm.recv((24 // workers,), 0) ** 2).sum(), 0)
        return nothing

    total = eb.time_loop(work if comm.rank else serve, 0.0, 2)
    if comm.rank == 0:
        eb.add_misfit(total)


def two_components(comm, inputs):
    is_ocean = comm.rank >= comm.size // 2
    x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
    eb.add_misfit(np.sin(x) if is_ocean else x**2)


def components_with_a_line_in_common(comm, inputs):
    is_ocean = comm.rank >= comm.size // 2
    x = 2 * inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
    eb.add_misfit(np.sin(x / 2) if is_ocean else x**2 / 4)


def on_several(model):
    def asserting(comm, inputs):
        assert comm.size > 1
        model(comm, inputs)

    return asserting


def assert_needs_several(run, model, ranks, **options):
    assert_refused(run, model, ranks, saying="assert comm.size > 1", **options)


@pytest.mark.parametrize(
    "model",
    [
        dealt_out,
        server_of_parts,
        last_rank_serves,
        server_in_a_loop,
        two_components,
        components_with_a_line_in_common,
    ],
)
@pytest.mark.parametrize("ranks", [3, 4])
def test_a_role_that_reads_all_the_inputs_says_that_it_is_no_serial_run(gradient, model, ranks):
    assert_needs_several(gradient, model, ranks, wrt="x")
    result = gradient(on_several(model), INPUTS, wrt="x", ranks=ranks, interpret=True)
    assert result.rank_check.endswith("with a run on 2 ranks")
    assert result.misfit == pytest.approx(np.sum(np.sin(X) + X**2), rel=1e-14)
    np.testing.assert_allclose(result.gradient["x"], np.cos(X) + 2 * X, rtol=1e-14)


def test_a_role_that_does_only_a_part_of_anothers_arithmetic_says_so_too(forward):
    def model(comm, inputs):
        is_ocean = comm.rank >= comm.size // 2
        x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
        eb.add_misfit((np.sin(x) if is_ocean else x) ** 2)

    assert_needs_several(forward, model, 4)
    misfit = forward(on_several(model), INPUTS, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(X) ** 2 + X**2), rel=1e-14)


def test_a_lone_rank_that_does_its_workers_part_is_the_reference(forward):
    def work(x):
        return (x**2).sum()

    def model(comm, inputs):
        if comm.size == 1:
            eb.add_misfit(work(inputs["x"][:]))
        elif comm.rank == 0:
            # The mistake, which every count above one shares.
            eb.add_misfit(0.5 * from_workers(comm, 0.0))
        else:
            cells = 24 // (comm.size - 1)
            comm.send(work(inputs["x"][(comm.rank - 1) * cells : comm.rank * cells]), 0)

    assert_refused(forward, model)


def owner(comm):
    return np.arange(24) * comm.size // 24


def padded(comm):
    cells = np.flatnonzero(owner(comm) == comm.rank)
    return np.pad(cells, (0, 24 - len(cells)), constant_values=24)


def in_turns(comm, x):
    def turn(total, i):
        return total + x[comm.rank + i * comm.size]

    return eb.for_loop(turn, 0.0, 24 // comm.size)


# Each is the sum of a rank's share of a whole array.
SHARES = {
    "slice": lambda comm, x: x[share(comm)].sum(),
    "items": lambda comm, x: sum(
        row.sum() for row in list(x.reshape(8, 3))[comm.rank :: comm.size]
    ),
    "choice": lambda comm, x: np.where(owner(comm) == comm.rank, x, 0.0).sum(),
    "weights": lambda comm, x: (1.0 * (owner(comm) == comm.rank) * x).sum(),
    "choice_if_several": lambda comm, x: (
        x if comm.size == 1 else np.where(owner(comm) == comm.rank, x, 0.0)
    ).sum(),
    "by_value": lambda comm, x: np.where(np.floor(99 * x) % comm.size == comm.rank, x, 0.0).sum(),
    "padded_list": lambda comm, x: np.pad(x, (0, 1))[padded(comm)].sum(),
    "turns": in_turns,
}


def master_and_workers(own_sum, is_mistaken, adds_terms):
    # The workers have their own copy of the master's lines.
    workers_sum = type(own_sum)(own_sum.__code__.replace(co_filename="copy.py"), globals())

    def model(comm, inputs):
        if comm.rank == 0:
            total = own_sum(comm, inputs["x"][:] ** 2)
            eb.add_misfit(total if adds_terms else from_workers(comm, total))
        else:
            total = workers_sum(comm, inputs["x"][:] ** (3 if is_mistaken else 2))
            eb.add_misfit(total) if adds_terms else comm.send(total, 0)

    return model


@pytest.mark.parametrize("adds_terms", [False, True])
@pytest.mark.parametrize("ranks", [2, 4])
@pytest.mark.parametrize("way", SHARES)
def test_workers_with_their_own_copy_of_the_lines_are_no_other_role(
    forward, way, ranks, adds_terms
):
    right = master_and_workers(SHARES[way], False, adds_terms)
    result = forward(right, INPUTS, ranks=ranks, interpret=True)
    assert result.rank_check == "compared with a run on 1 rank"
    with pytest.raises(eb.RunError, match="on 1"):
        wrong = master_and_workers(SHARES[way], True, adds_terms)
        forward(wrong, INPUTS, ranks=ranks, interpret=True)


@pytest.mark.parametrize("reads_whole", [False, True])
def test_a_last_worker_that_drops_a_cell_is_found(forward, reads_whole):
    def model(comm, inputs):
        x = (inputs["x"][...] if reads_whole else inputs["x"])[share(comm)]
        if comm.rank == 0:
            eb.add_misfit(from_workers(comm, (x**2).sum()))
        else:
            comm.send((x**2)[: -1 if comm.rank == comm.size - 1 else None].sum(), 0)

    assert_refused(forward, model)


OWNERS = {
    "counted": lambda comm: np.arange(24.0) % comm.allreduce(1.0),
    "broadcast": lambda comm: comm.bcast(owner(comm), root=0),
}


@pytest.mark.parametrize("owners", OWNERS)
def test_a_master_may_deal_by_the_result_of_a_collective(forward, owners):
    def model(comm, inputs):
        x, is_own = inputs["x"][:], OWNERS[owners](comm) == comm.rank
        if comm.rank == 0:
            eb.add_misfit(from_workers(comm, np.where(is_own, x**2, 0.0).sum()))
        else:
            comm.send(np.where(is_own, x**2, 0.0).sum(), 0)

    result = forward(model, INPUTS, ranks=4, interpret=True)
    assert result.rank_check == "compared with a run on 1 rank"


def from_the_last(comm, table):
    """It is sent only to the master."""
    if comm.rank == comm.size - 1 > 0:
        comm.send(table, 0)
    if comm.rank == 0 < comm.size - 1:
        return comm.recv(table.shape, comm.size - 1, dtype=table.dtype)
    return table


def passed_down(comm, table):
    if comm.rank < comm.size - 1:
        table = comm.recv(table.shape, comm.rank + 1)
    if comm.rank > 0:
        comm.send(table, comm.rank - 1)
    return table


def own(comm):
    return owner(comm) == comm.rank


def first_share(comm):
    return 1.0 * (owner(comm) == 0)


def by_a_fraction(comm, x):
    length = from_the_last(comm, np.array(1 / comm.size))
    return np.where(own(comm) if comm.rank else np.arange(24) / 24 < length, x, 0.0)


def by_a_list(comm, x):
    first = np.where(owner(comm) == 0, np.arange(24), 24)
    cells = from_the_last(comm, first)
    return np.pad(x, (0, 1))[padded(comm) if comm.rank else cells]


def by_weights(comm, x):
    weights = from_the_last(comm, first_share(comm))
    return x * (own(comm) if comm.rank else weights)


def by_owners(owners):
    return lambda comm, x: np.where(owners(comm, 1.0 * owner(comm)) == comm.rank, x, 0.0)


# Each leaves a rank's share of a whole array, and zeros.
MAILED = {
    "owners": by_owners(from_the_last),
    "passed_down": by_owners(passed_down),
    "summed": by_owners(lambda comm, owners: comm.allreduce(owners * own(comm))),
    "gathered": by_owners(lambda comm, owners: comm.allgather(owners[own(comm)]).ravel()),
    "weights": by_weights,
    "fraction": by_a_fraction,
    "list": by_a_list,
}


def master_with_mail(keep, is_mistaken):
    def model(comm, inputs):
        x = keep(comm, inputs["x"][:])
        if comm.rank == 0:
            eb.add_misfit(from_workers(comm, (x**2).sum()))
        else:
            comm.send((x ** (3 if is_mistaken else 2)).sum(), 0)

    return model


@pytest.mark.parametrize("way", MAILED)
def test_a_master_may_have_its_partition_from_a_worker(gradient, way):
    right, wrong = (master_with_mail(MAILED[way], x) for x in (False, True))
    result = gradient(right, INPUTS, wrt="x", ranks=4, interpret=True)
    assert result.rank_check == "compared with a run on 1 rank"
    np.testing.assert_allclose(result.gradient["x"], 2 * X, rtol=1e-14)
    assert_refused(gradient, wrong, wrt="x")


def test_a_master_may_have_a_partition_that_a_worker_computes_from_the_inputs(forward):
    def keep(comm, x):
        owners = np.floor(99 * x) % comm.size if comm.rank else np.zeros(24)
        return np.where(from_the_last(comm, owners) == comm.rank, x, 0.0)

    assert_refused(forward, master_with_mail(keep, True), ranks=2)


WET = 1.0 * (np.arange(24) % 5 > 0)
# What the first component uses alone, what it is sent once there is a second, and how it uses that.
COUPLINGS = {
    "land": (WET, lambda x: WET, lambda x, wet: np.where(wet > 0, x, 0.0)),
    "land_as_weights": (WET, lambda x: WET, lambda x, wet: x * wet),
    "time_step": (np.array(1.0), lambda x: np.array(60.0), lambda x, step: x * step),
    "plain_wind": (np.ones(24), lambda x: np.arange(24.0), lambda x, wind: x * wind),
    "ice": (np.ones(24), lambda x: 1.0 * (x > 0.5), lambda x, is_open: x * is_open),
    "neighbours": (
        np.arange(24.0) // 2,
        lambda x: np.arange(24.0) // 2,
        lambda x, cells: x[cells.astype(int)],
    ),
    "mask": (np.ones(24), lambda x: WET, np.multiply),
    "river": (np.ones(24), lambda x: 50.0 * (np.arange(24) == 3), np.multiply),
    "upwind": (
        np.ones(24),
        lambda x: np.sin(np.arange(24)),
        lambda x, current: np.where(current > 0, x, np.roll(x, 1)),
    ),
    "regrid": (np.ones(24), lambda x: np.arange(24.0) // 2, lambda x, cells: x[cells.astype(int)]),
}


def two_coupled(alone, sent, use):
    def model(comm, inputs):
        x = inputs["x"][:]
        if comm.rank == 0:
            eb.add_misfit(np.sin(use(x, comm.recv(alone.shape, 1) if comm.size > 1 else alone)))
        else:
            comm.send(sent(x), 0)
            eb.add_misfit(x**2)

    return model


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("coupling", COUPLINGS)
def test_a_component_may_be_sent_any_array(forward, coupling):
    alone, sent, use = COUPLINGS[coupling]
    model = two_coupled(alone, sent, use)
    assert_needs_several(forward, model, 2)
    misfit = forward(on_several(model), INPUTS, ranks=2, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(use(X, sent(X))) + X**2), rel=1e-14)


@pytest.mark.parametrize("ranks", [2, 4])
@pytest.mark.parametrize(("kind", "blank"), [(eb.MAX, 0.0), (eb.MIN, 99.0), (eb.PROD, 1.0)])
def test_a_master_may_have_its_partition_from_a_maximum(forward, kind, blank, ranks):
    keep = by_owners(lambda comm, owners: comm.allreduce(np.where(own(comm), owners, blank), kind))
    right = forward(master_with_mail(keep, False), INPUTS, ranks=ranks, interpret=True)
    assert right.rank_check == "compared with a run on 1 rank"
    assert_refused(forward, master_with_mail(keep, True), ranks=ranks)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(("kind", "first"), [(eb.MIN, np.ones(24)), (eb.MAX, WET)])
def test_components_may_join_their_masks(forward, kind, first):
    def model(comm, inputs):
        x = inputs["x"][:] * comm.allreduce(WET if comm.rank else first, kind)
        eb.add_misfit(x**2 if comm.rank else np.sin(x))

    assert_needs_several(forward, model, 2)
    misfit = forward(on_several(model), INPUTS, ranks=2, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(WET * (np.sin(X) + X**2)), rel=1e-14)


@pytest.mark.parametrize("ranks", [2, 4])
def test_an_input_that_only_divides_the_work_leaves_one_rank_the_reference(forward, ranks):
    def model(comm, inputs, is_right=True):
        x, observed = inputs["x"][:], inputs["y"][:]
        if comm.size > 1:
            order = inputs["order"][:]
            x = x[order][share(comm)]
            observed = (observed[order] if is_right else observed)[share(comm)]
        eb.add_misfit((x - observed) ** 2)

    inputs = {"x": X, "y": X**2, "order": np.argsort(X)}
    result = forward(model, inputs, ranks=ranks, interpret=True)
    assert result.rank_check == "compared with a run on 1 rank"
    assert_refused(forward, lambda comm, i: model(comm, i, False), ranks=ranks, inputs=inputs)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_members_with_an_input_each_have_no_reference_on_one_rank(forward):
    def model(comm, inputs):
        assert comm.size > 1
        member = comm.rank % 2
        cells = share(comm.split(member, comm.rank))
        eb.add_misfit(inputs["xy"[member]][cells] ** 2 / min(comm.size, 2))

    result = forward(model, {"x": X, "y": 2 * X}, ranks=4, interpret=True)
    assert result.rank_check == "compared with a run on 2 ranks"
    assert result.misfit == pytest.approx(2.5 * np.sum(X**2), rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("ranks", [2, 4])
def test_a_lone_member_that_is_not_perturbed_is_no_reference(forward, ranks):
    def model(comm, inputs):
        x = inputs["x"][:] + inputs["e"][comm.rank] if comm.size > 1 else inputs["x"][:]
        eb.add_misfit(x**2 / comm.size, own=True)

    noise = np.random.default_rng(0).random((ranks, 24))
    result = forward(model, {"x": X, "e": noise}, ranks=ranks, interpret=True)
    assert result.misfit == pytest.approx(np.sum((X + noise) ** 2) / ranks, rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_components_on_the_same_lines_may_divide_a_term_between_them(forward):
    def model(comm, inputs):
        assert comm.size > 1
        is_ocean = comm.rank >= comm.size // 2
        team = comm.split(int(is_ocean), comm.rank)
        eb.add_misfit(inputs["x" if is_ocean else "y"][share(team)] ** 2)
        eb.add_misfit(inputs["z"][share(comm)] ** 2)

    misfit = forward(model, {"x": X, "y": 2 * X, "z": 3 * X}, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(14 * np.sum(X**2), rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_components_may_agree_on_a_time_step(forward):
    def model(comm, inputs):
        is_ocean = comm.rank >= comm.size // 2
        x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))] * comm.allreduce(0.5, eb.MIN)
        eb.add_misfit(np.sin(x) if is_ocean else x**2)

    misfit = forward(on_several(model), INPUTS, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(X / 2) + X**2 / 4), rel=1e-14)


def test_workers_that_drop_the_last_of_their_items_are_found(forward):
    def model(comm, inputs):
        rows = list(inputs["x"][...].reshape(8, 3))
        if comm.rank == 0:
            eb.add_misfit(from_workers(comm, sum((x**2).sum() for x in rows[:: comm.size])))
        else:
            comm.send(sum((x**2).sum() for x in rows[comm.rank : 7 : comm.size]), 0)

    assert_refused(forward, model)
