"""One rank is no reference if it is only a server or a component, but it is if it is a master."""

from functools import partial

import numpy as np
import pytest
from divided import INPUTS, assert_refused, share

import ebbtide as eb

X = INPUTS["x"]


def from_workers(comm, total):
    return sum((comm.recv((), i) for i in range(1, comm.size)), total)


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


@pytest.mark.filterwarnings("ignore:.*only one component")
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
def test_one_role_that_reads_all_the_inputs_is_no_reference(gradient, model, ranks):
    result = gradient(model, INPUTS, wrt="x", ranks=ranks, interpret=True)
    assert result.rank_check.startswith("not compared with one rank")
    assert result.rank_check.endswith("with a run on 2 ranks")
    assert result.misfit == pytest.approx(np.sum(np.sin(X) + X**2), rel=1e-14)
    np.testing.assert_allclose(result.gradient["x"], np.cos(X) + 2 * X, rtol=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it looks like a mistake on some ranks")
def test_a_role_that_does_only_a_part_of_anothers_arithmetic_is_told_apart(forward):
    def model(comm, inputs):
        is_ocean = comm.rank >= comm.size // 2
        x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
        eb.add_misfit((np.sin(x) if is_ocean else x) ** 2)

    forward(model, INPUTS, ranks=4, interpret=True)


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


def coupled(part, prior):
    def model(comm, inputs):
        is_ocean = comm.rank >= comm.size // part
        x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
        if is_ocean:
            eb.add_misfit(np.sin(x))
        else:
            eb.add_misfit(x**2)
        eb.add_misfit(prior(comm, inputs["k"][()] ** 2))

    return model


def needs_two(prior):
    def model(comm, inputs):
        assert comm.size > 1
        x = inputs["x"][share(comm)]
        eb.add_misfit(np.sin(x) + x**2)
        eb.add_misfit(prior(comm, inputs["k"][()] ** 2))

    return model


PRIORS = {
    "bare": lambda comm, k: k,
    "shared_out": lambda comm, k: k / comm.size,
    "on_the_last": lambda comm, k: k if comm.rank == comm.size - 1 else 0.0,
}
WITH_PRIORS = {"halves": partial(coupled, 2), "quarter": partial(coupled, 4), "two": needs_two}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("prior", PRIORS)
@pytest.mark.parametrize("model", WITH_PRIORS)
def test_a_model_that_needs_several_ranks_may_have_a_prior(forward, model, prior):
    result = forward(WITH_PRIORS[model](PRIORS[prior]), INPUTS, ranks=8, interpret=True)
    assert result.rank_check.endswith(f"with a run on {4 if model == 'quarter' else 2} ranks")
    assert result.misfit == pytest.approx(np.sum(np.sin(X) + X**2) + INPUTS["k"] ** 2, rel=1e-14)


def test_a_prior_that_grows_with_the_ranks_is_found_with_no_one_rank(forward):
    assert_refused(forward, needs_two(lambda comm, k: k * comm.rank))
    assert_refused(forward, needs_two(lambda comm, k: k * comm.size))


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a mask of ice")
@pytest.mark.filterwarnings("ignore:.*not compared")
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
def test_a_component_that_is_sent_no_partition_is_no_master(forward, coupling):
    alone, sent, use = COUPLINGS[coupling]
    misfit = forward(two_coupled(alone, sent, use), INPUTS, ranks=2, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(use(X, sent(X))) + X**2), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it looks like a partition")
@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(
    ("sent", "use"),
    [
        (WET, np.multiply),
        (50.0 * (np.arange(24) == 3), np.multiply),
        (np.sin(np.arange(24)), lambda x, current: np.where(current > 0, x, np.roll(x, 1))),
        (np.arange(24.0) // 2, lambda x, cells: x[cells.astype(int)]),
    ],
    ids=["mask", "river", "upwind", "regrid"],
)
def test_a_component_may_be_sent_a_plain_mask(forward, sent, use):
    forward(two_coupled(np.ones(24), lambda x: sent, use), INPUTS, ranks=2, interpret=True)


@pytest.mark.parametrize("ranks", [2, 4])
@pytest.mark.parametrize(("kind", "blank"), [(eb.MAX, 0.0), (eb.MIN, 99.0), (eb.PROD, 1.0)])
def test_a_master_may_have_its_partition_from_a_maximum(forward, kind, blank, ranks):
    keep = by_owners(lambda comm, owners: comm.allreduce(np.where(own(comm), owners, blank), kind))
    right = forward(master_with_mail(keep, False), INPUTS, ranks=ranks, interpret=True)
    assert right.rank_check == "compared with a run on 1 rank"
    assert_refused(forward, master_with_mail(keep, True), ranks=ranks)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it looks like a partition")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_components_may_join_their_masks_by_a_minimum(forward):
    def model(comm, inputs):
        x = inputs["x"][:] * comm.allreduce(WET if comm.rank else np.ones(24), eb.MIN)
        eb.add_misfit(x**2 if comm.rank else np.sin(x))

    misfit = forward(model, INPUTS, ranks=2, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(WET * (np.sin(X) + X**2)), rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_components_may_agree_on_their_land_by_a_maximum(forward):
    def model(comm, inputs):
        x = inputs["x"][:] * comm.allreduce(WET, eb.MAX)
        eb.add_misfit(x**2 if comm.rank else np.sin(x))

    misfit = forward(model, INPUTS, ranks=2, interpret=True).misfit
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
        member = comm.rank % 2
        cells = share(comm.split(member, comm.rank))
        eb.add_misfit(inputs["xy"[member]][cells] ** 2 / min(comm.size, 2))

    result = forward(model, {"x": X, "y": 2 * X}, ranks=4, interpret=True)
    assert result.rank_check.startswith("not compared with one rank")
    assert result.misfit == pytest.approx(2.5 * np.sum(X**2), rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("ranks", [2, 4])
def test_a_lone_member_that_is_not_perturbed_is_no_reference(forward, ranks):
    def model(comm, inputs):
        x = inputs["x"][:] + inputs["e"][comm.rank] if comm.size > 1 else inputs["x"][:]
        eb.add_misfit(x**2 / comm.size)

    noise = np.random.default_rng(0).random((ranks, 24))
    result = forward(model, {"x": X, "e": noise}, ranks=ranks, interpret=True)
    assert result.misfit == pytest.approx(np.sum((X + noise) ** 2) / ranks, rel=1e-14)


def test_a_prior_on_the_first_two_ranks_is_not_taken_for_a_term_at_each_end(forward):
    assert_refused(forward, needs_two(lambda comm, k: k if comm.rank < 2 else 0.0))


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_half_of_the_squares_of_a_gathered_field_counts_once_on_two_ranks(forward):
    def model(comm, inputs):
        assert comm.size == 2
        eb.add_misfit(0.5 * comm.allgather(inputs["x"][share(comm)]) ** 2)

    misfit = forward(model, INPUTS, ranks=2, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(X**2) / 2, rel=1e-14)


def test_a_term_at_each_end_of_a_channel_counts_twice_with_no_one_rank(forward):
    model = needs_two(lambda comm, k: k if comm.rank in (0, comm.size - 1) else 0.0)
    misfit = forward(model, INPUTS, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(X) + X**2) + 2 * INPUTS["k"] ** 2, rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="no other count shows what is shared")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_a_model_on_its_fewest_ranks_may_have_a_prior(forward):
    forward(needs_two(PRIORS["bare"]), INPUTS, ranks=2, interpret=True)


@pytest.mark.parametrize("first", [0, 1])
def test_half_of_a_total_at_each_end_is_not_taken_for_a_copy_with_no_one_rank(forward, first):
    def model(comm, inputs):
        assert comm.size > first + 1
        team = comm.split(int(comm.rank >= first), comm.rank)
        if comm.rank >= first:
            total = team.sum(inputs["x"][share(team)])
            if team.rank in (0, team.size - 1):
                eb.add_misfit(0.5 * total**2)

    assert_refused(forward, model, ranks=5, saying="several ranks add it alike")


def in_a_fixed_team(count, terms):
    def model(comm, inputs):
        assert comm.size > count
        team = comm.split(int(comm.rank < count), comm.rank)
        x = inputs["x"][share(team)]
        eb.add_misfit(terms(team, x, inputs["k"][()]) if comm.rank < count else np.sin(x))

    return model


def on_six_ranks(terms):
    def model(comm, inputs):
        assert comm.size == 6
        eb.add_misfit(terms(comm, inputs["x"][share(comm)], inputs["k"][()]))

    return model


LAYOUTS = {
    "two": partial(in_a_fixed_team, 2),
    "three": partial(in_a_fixed_team, 3),
    "six": on_six_ranks,
}
SHARED_OUT = {
    "array": lambda comm, x, k: comm.allgather(x) ** 2 / comm.size,
    "with_a_weight": lambda comm, x, k: comm.sum(x) / (comm.size * k**2),
    "with_a_half": lambda comm, x, k: comm.sum(x) / (2 * comm.size * k**2),
    "by_a_product": lambda comm, x, k: comm.sum(x) * (1 / comm.size * k),
    "by_a_weight": lambda comm, x, k: comm.sum(x) * (k / comm.size),
    "in_a_loop": lambda comm, x, k: eb.for_loop(lambda j, i: j + comm.sum(x) / comm.size, 0.0, 2),
    "in_a_choice": lambda comm, x, k: np.where(k > 0, comm.sum(x) / comm.size, 0.0),
}


def cases(forms, is_open):
    """Each form in each layout. Those that are open have a factor that may be any other weight."""
    xfail = pytest.mark.xfail(
        strict=True, raises=pytest.fail.Exception, reason="it may be a weight"
    )
    return [
        pytest.param(form, layout, marks=[xfail] * is_open(form, layout))
        for form in forms
        for layout in LAYOUTS
    ]


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(
    ("term", "layout"),
    cases(SHARED_OUT, lambda term, layout: layout == "two" or term == "with_a_half"),
)
def test_a_share_of_a_total_is_not_taken_for_a_copy_with_no_other_count(forward, layout, term):
    model = LAYOUTS[layout](SHARED_OUT[term])
    assert_refused(forward, model, ranks=6, saying="several ranks add it alike")


WHOLE_TOTALS = {
    "halved": lambda total, k: total / (2 * k**2),
    "mean": lambda total, k: total / (24 * k),
    "root": lambda total, k: np.sqrt(total / 6),
    "square": lambda total, k: (total / 6 - k) ** 2,
    "monthly": lambda total, k: total / (12 * k),
    "multiple": lambda total, k: total * (6 * k),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("term", WHOLE_TOTALS)
def test_a_total_that_is_no_share_counts_once_with_no_other_count(forward, term):
    model = on_six_ranks(lambda comm, x, k: WHOLE_TOTALS[term](comm.sum(x), k))
    misfit = forward(model, INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(WHOLE_TOTALS[term](X.sum(), INPUTS["k"]), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other number")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_share_may_be_hidden_in_a_plain_number(forward):
    model = on_six_ranks(lambda comm, x, k: comm.sum(x) / (0.1 * comm.size * k))
    misfit = forward(model, INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(X.sum() / (0.1 * INPUTS["k"]))


@pytest.mark.parametrize("count", [2, 3])
def test_the_prior_of_a_team_of_one_size_does_not_count_for_each_rank(forward, count):
    model = in_a_fixed_team(count, lambda team, x, k: (x**2).sum() + k**2)
    assert_refused(forward, model, ranks=6, saying="several ranks add it alike")


JOINS = {
    "in_a_loop": lambda own, prior: eb.for_loop(lambda j, i: j + 0.5 * (own + prior), 0.0, 2),
    "halved": lambda own, prior: eb.for_loop(lambda j, i: j + own / 2 + 0.5 * prior, 0.0, 2),
    "over_a_weight": lambda own, prior: (
        np.stack([own, prior]).sum() / eb.for_loop(lambda j, i: j, 1.0, 1)
    ),
    "at_its_start": lambda own, prior: eb.for_loop(lambda j, i: j + own, prior, 1),
    "stacked": lambda own, prior: np.stack([own, prior]),
    "joined": lambda own, prior: np.concatenate([own[None], prior * np.array([0.3, 0.7])]).sum(),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(("join", "layout"), cases(JOINS, lambda *case: case == ("halved", "two")))
def test_a_prior_that_is_joined_to_own_terms_is_found_with_no_other_count(forward, layout, join):
    def with_prior(weight):
        return LAYOUTS[layout](lambda comm, x, k: JOINS[join]((x**2).sum(), weight(comm, k**2)))

    assert_refused(forward, with_prior(PRIORS["bare"]), ranks=6, saying="is summed here with")
    wanted = (X**2).sum() + INPUTS["k"] ** 2 + (layout != "six") * np.sin(X).sum()
    for weight in PRIORS["shared_out"], lambda comm, k: k * (comm.rank == 0):
        misfit = forward(with_prior(weight), INPUTS, ranks=6, interpret=True).misfit
        assert misfit == pytest.approx(wanted, rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_a_choice_hides_a_prior_only_if_all_ranks_make_it(forward):
    alike = on_six_ranks(lambda comm, x, k: np.where(k > 0, x.sum() + k**2, 0.0))
    assert_refused(forward, alike, ranks=6, saying="is summed here with")
    rooted = on_six_ranks(lambda comm, x, k: comm.reduce(x.sum(), root=(k > 0).astype(int)))
    assert forward(rooted, INPUTS, ranks=6, interpret=True).misfit == pytest.approx(X.sum())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="both runs have the same team")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_a_mistake_is_found_within_a_team_of_one_size(forward):
    assert_refused(forward, in_a_fixed_team(2, lambda team, x, k: np.diff(x) ** 2), ranks=6)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="no count tells a share from a copy")
def test_a_team_of_one_size_may_share_out_a_prior(forward):
    model = in_a_fixed_team(2, lambda team, x, k: (x**2).sum() + k**2 / team.size)
    forward(model, INPUTS, ranks=6, interpret=True)


@pytest.mark.parametrize("count", [2, 3])
def test_a_team_of_one_size_may_count_its_cells_and_add_a_prior_on_one_rank(forward, count):
    def terms(team, x, k):
        return (x**2).sum() / team.allreduce(len(x)) + (k**2 if team.rank == 0 else 0.0)

    with pytest.warns(UserWarning, match="not compared .* another size of one of its teams"):
        misfit = forward(in_a_fixed_team(count, terms), INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(np.mean(X**2) + np.sin(X).sum() + INPUTS["k"] ** 2, rel=1e-14)


def test_a_total_that_two_ranks_add_counts_once_with_no_one_rank(forward):
    def model(comm, inputs):
        assert comm.size > 1
        total = comm.sum(inputs["x"][share(comm)])
        if comm.rank < 2:
            eb.add_misfit(total)

    assert forward(model, INPUTS, ranks=4, interpret=True).misfit == pytest.approx(X.sum())


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_components_on_the_same_lines_may_divide_a_term_between_them(forward):
    def model(comm, inputs):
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

    misfit = forward(model, INPUTS, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(np.sin(X / 2) + X**2 / 4), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="no count tells a share from a copy")
def test_each_end_of_a_channel_may_add_half_of_a_total(forward):
    def model(comm, inputs):
        assert comm.size > 1
        total = comm.sum(inputs["x"][share(comm)])
        if comm.rank in (0, comm.size - 1):
            eb.add_misfit(0.5 * total**2)

    misfit = forward(model, INPUTS, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(X.sum() ** 2, rel=1e-14)


def test_workers_that_drop_the_last_of_their_items_are_found(forward):
    def model(comm, inputs):
        rows = list(inputs["x"][...].reshape(8, 3))
        if comm.rank == 0:
            eb.add_misfit(from_workers(comm, sum((x**2).sum() for x in rows[:: comm.size])))
        else:
            comm.send(sum((x**2).sum() for x in rows[comm.rank : 7 : comm.size]), 0)

    assert_refused(forward, model)


def sent_to_all(comm, total):
    for rank in range(1, comm.size * (comm.rank == 0)):
        comm.send(total, rank)
    return comm.recv((), 0) if comm.rank else total


def passed_up(comm, total):
    total = comm.recv((), comm.rank - 1) if comm.rank else total
    if comm.rank < comm.size - 1:
        comm.send(total, comm.rank + 1)
    return total


def by_hand(comm, own):
    if comm.rank:
        comm.send(own, 0)
    return own if comm.rank else from_workers(comm, own)


def from_all(comm, own):
    pairs = [((comm.rank + i) % 6, (comm.rank - i) % 6) for i in range(1, 6)]
    return sum((comm.sendrecv(own, *pair) for pair in pairs), own)


def scattered(spread):
    return lambda comm, own, n: comm.scatter(spread(comm.allreduce(own) / n, comm.size), root=0)


# Each gives every rank the sum of all ranks' `own`, over `n`.
HANDED_ROUND = {
    "sent": lambda comm, own, n: sent_to_all(comm, comm.allreduce(own) / n),
    "summed_by_hand": lambda comm, own, n: sent_to_all(comm, by_hand(comm, own) / n),
    "passed_up": lambda comm, own, n: passed_up(comm, by_hand(comm, own) / n),
    "scattered": scattered(lambda total, size: eb.full(size, total)),
    "times_ones": scattered(lambda total, size: total * np.ones(size)),
    "stacked": scattered(lambda total, size: np.stack([total] * size)),
    "alltoall": lambda comm, own, n: comm.alltoall(eb.full(comm.size, own / n)).sum(),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("is_in_a_loop", [False, True])
@pytest.mark.parametrize("way", HANDED_ROUND)
def test_with_no_other_count_a_total_that_is_sent_round_does_not_count_for_each_rank(
    forward, way, is_in_a_loop
):
    def model(parts, weight):
        def terms(comm, x, k):
            def term():
                return weight(comm) * HANDED_ROUND[way](comm, x.sum(), parts)

            return eb.for_loop(lambda j, i: j + term(), 0.0, 1) if is_in_a_loop else term()

        return on_six_ranks(terms)

    assert_refused(forward, model(1, lambda comm: 1), ranks=6, saying="several ranks add it alike")
    for right in model(6, lambda comm: 1), model(1, lambda comm: comm.rank == 2):
        assert forward(right, INPUTS, ranks=6, interpret=True).misfit == pytest.approx(X.sum())


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="messages are paired only by order")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_total_that_is_sent_round_counts_once(forward):
    model = on_six_ranks(lambda comm, x, k: sent_to_all(comm, by_hand(comm, x.sum())))
    assert forward(model, INPUTS, ranks=6, interpret=True).misfit == pytest.approx(X.sum())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a rank's share")
@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(("factor", "ranks"), [(10, 6), (1 / 12, 6), (0.5, 2)])
def test_with_no_other_count_a_sent_total_with_a_factor_is_found(forward, factor, ranks):
    def model(comm, inputs):
        assert comm.size == ranks
        total = comm.reduce(inputs["x"][share(comm)].sum(), root=0)
        eb.add_misfit(factor * sent_to_all(comm, total) ** 2)

    assert_refused(forward, model, ranks=ranks)


def test_a_total_that_is_sent_round_an_ensemble_does_not_count_for_each_member(forward):
    def model(comm, inputs):
        eb.add_misfit(sent_to_all(comm, by_hand(comm, inputs["e8"][comm.rank].sum())) ** 2)

    assert_refused(forward, model, ranks=8, saying="several ranks add it alike")


def from_a_neighbour(comm, own):
    return comm.sendrecv(own, (comm.rank + 1) % 6, (comm.rank - 1) % 6)


def with_a_flux(comm, x):
    flux = x[0]
    return x.sum() + flux - from_a_neighbour(comm, flux)


def with_a_neighbour(comm, x):
    own = x.sum()
    return 0.5 * (own + from_a_neighbour(comm, own))


OWN_MAIL = {
    "scattered": lambda comm, x: comm.scatter(comm.allgather(x.sum()), root=0),
    "transposed": lambda comm, x: comm.alltoall(np.pad(x, (0, 2))).sum(),
    "from_a_neighbour": lambda comm, x: from_a_neighbour(comm, x.sum()),
    "flux": with_a_flux,
    "mean_of_two": with_a_neighbour,
    "prefixes": lambda comm, x: comm.scan(x.sum()) - comm.exscan(x.sum()),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("way", OWN_MAIL)
def test_with_no_other_count_ranks_may_add_what_is_sent_to_only_some(forward, way):
    model = on_six_ranks(lambda comm, x, k: OWN_MAIL[way](comm, x))
    assert forward(model, INPUTS, ranks=6, interpret=True).misfit == pytest.approx(X.sum())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each rank has its own sum")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_total_that_each_rank_sums_from_messages_is_found(forward):
    assert_refused(forward, on_six_ranks(lambda comm, x, k: from_all(comm, x.sum())), ranks=6)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be a mean over the ranks")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_share_may_divide_what_is_summed(forward):
    model = on_six_ranks(lambda comm, x, k: comm.sum(x / comm.size))
    assert forward(model, INPUTS, ranks=6, interpret=True).misfit == pytest.approx(X.sum())


def looped(term, start=0.0):
    return eb.for_loop(lambda total, i: total + term, start, 1)


SHARES_OF_PRIORS = {
    "by_a_product": lambda comm, x, prior: prior * (1 / comm.size),
    "with_a_half": lambda comm, x, prior: 2 * (prior / (2 * comm.size)),
    "for_each_cell": lambda comm, x, prior: len(x) * (prior / 24),
    "with_a_weight": lambda comm, x, prior: 0.1 / comm.size * prior / 0.1,
}
FOLDED = pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="Python folds the two numbers")


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(
    "way", [pytest.param(x, marks=[FOLDED] * (x == "with_a_weight")) for x in SHARES_OF_PRIORS]
)
def test_with_no_other_count_a_loop_may_sum_shares_of_a_prior(forward, way):
    model = on_six_ranks(lambda comm, x, k: looped(x.sum() + SHARES_OF_PRIORS[way](comm, x, k**2)))
    misfit = forward(model, INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(X.sum() + INPUTS["k"] ** 2, rel=1e-14)


# Each weighs a rank's own sum by three, and a prior by one.
WEIGHED = {
    "stack": lambda comm, own, prior: np.stack([own, prior]) * np.array([3.0, 1.0]),
    "prior_first": lambda comm, own, prior: (np.stack([prior, own]) / np.array([1, 1 / 3])).sum(),
    "product": lambda comm, own, prior: np.array([3.0, 1.0]) @ np.stack([own, prior]),
    "summed_after_a_loop": lambda comm, own, prior: comm.sum(looped(3 * own + prior)),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("way", WEIGHED)
def test_with_no_other_count_a_prior_is_found_behind_weights_or_a_sum(forward, way):
    def with_prior(weight):
        return on_six_ranks(lambda comm, x, k: WEIGHED[way](comm, x.sum(), weight(comm, k**2)))

    assert_refused(forward, with_prior(PRIORS["bare"]), ranks=6, saying="is summed here with")
    for weight in PRIORS["shared_out"], PRIORS["on_the_last"]:
        misfit = forward(with_prior(weight), INPUTS, ranks=6, interpret=True).misfit
        assert misfit == pytest.approx(3 * X.sum() + INPUTS["k"] ** 2, rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("weight", [lambda comm: 1 / comm.size, lambda comm: comm.rank == 0])
def test_with_no_other_count_the_weights_of_a_stack_may_share_out_its_prior(forward, weight):
    model = on_six_ranks(lambda comm, x, k: np.stack([x.sum(), k]) * np.array([3.0, weight(comm)]))
    misfit = forward(model, INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(3 * X.sum() + INPUTS["k"], rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_an_ensemble_may_take_the_mean_of_states_that_share_a_start(forward):
    def model(comm, inputs):
        assert comm.size == 8
        target = inputs["e8"][comm.rank, 0]
        state = eb.time_loop(lambda t, n: t + 0.1 * (target - t), inputs["k"][()], 5)
        eb.add_misfit((comm.allreduce(state) / 8 - 0.5) ** 2)

    target = INPUTS["e8"][:, 0].mean()
    mean = target + (INPUTS["k"] - target) * 0.9**5
    assert forward(model, INPUTS, ranks=8, interpret=True).misfit == pytest.approx(
        (mean - 0.5) ** 2
    )


@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_mean_over_the_ranks_may_hold_a_sent_value(forward):
    def terms(comm, x, k):
        return (comm.allreduce(x.mean() - sent_to_all(comm, k)) / comm.size) ** 2

    misfit = forward(on_six_ranks(terms), INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx((X.mean() - INPUTS["k"]) ** 2)


def for_each_cell(x, value):
    return sum(x[i] + value for i in range(len(x)))


# Each gives the ranks shares of a tenth of `k`, or of 24 times `k`.
UNSEEN_SHARES = {
    "folded_weight": (
        0.1,
        lambda comm, x, k: np.stack([x.sum(), k]) * np.array([1, 0.1 / comm.size]),
    ),
    "count_of_cells": (24, lambda comm, x, k: np.stack([x.sum(), k]) @ np.array([1.0, len(x)])),
    "scattered": (0.1, lambda comm, x, k: x.sum() + comm.scatter(eb.full(6, k / (10 * comm.size)))),
    "for_each_cell": (24, lambda comm, x, k: for_each_cell(x, sent_to_all(comm, k))),
}


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="it looks like a weighted copy")
@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("way", UNSEEN_SHARES)
def test_with_no_other_count_a_stack_or_a_message_may_hold_any_share(forward, way):
    times, terms = UNSEEN_SHARES[way]
    misfit = forward(on_six_ranks(terms), INPUTS, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(X.sum() + times * INPUTS["k"], rel=1e-14)


HIDDEN_PRIORS = {
    "squared_stack": lambda comm, x, k: np.stack([x.sum(), k]) ** 2,
    "weights_of_an_input": lambda comm, x, k: np.stack([x.sum(), k**2]) * np.stack([k, 2 * k]),
    "array_in_a_loop": lambda comm, x, k: looped(np.stack([x.sum(), k**2]), eb.zeros(2)),
    "squared_sum": lambda comm, x, k: comm.sum(looped(x.sum() + k**2)) ** 2,
    "whole_weight": lambda comm, x, k: looped(x.sum() + 10 * k**2),
}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a rank's share")
@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("way", HIDDEN_PRIORS)
def test_with_no_other_count_any_joined_prior_is_found(forward, way):
    assert_refused(forward, on_six_ranks(HIDDEN_PRIORS[way]), ranks=6)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="six is the rank count")
@pytest.mark.filterwarnings("ignore:.*not compared")
def test_with_no_other_count_a_total_may_be_divided_by_any_number(forward):
    forward(on_six_ranks(lambda comm, x, k: comm.sum(x) / (6 * k)), INPUTS, ranks=6, interpret=True)


def counted(team, number):
    return team.allgather(number).sum()


CELLS = {
    "by_a_helper": lambda team, x: (counted(team, len(x)), counted(team, 1.0))[0],
    "gathered": lambda team, x: team.allgather(len(x)).sum(),
    "in_an_array": lambda team, x: team.allreduce(np.array([len(x)]))[0],
    "summed": lambda team, x: team.allreduce(len(x)),
    "shared_out": lambda team, x: 24 * team.allreduce(1.0),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("cells", CELLS)
def test_each_member_of_an_ensemble_may_count_its_cells(forward, cells):
    def model(comm, inputs):
        team = comm.split(comm.rank % 2)
        x = inputs["e"][comm.rank % 2, share(team)]
        eb.add_misfit(team.sum(x**2) / CELLS[cells](team, x))

    inputs = {"e": np.stack([X, 2 * X])}
    for compare in True, False:
        result = forward(eb.trace(model, inputs, ranks=4, compare=compare), inputs, interpret=True)
        assert result.misfit == pytest.approx(5 * np.mean(X**2), rel=1e-14)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize(
    ("member", "compare"), [(lambda r: r // 2, True), (lambda r: r % 2, False)]
)
def test_each_member_of_an_ensemble_may_share_out_a_total(forward, member, compare):
    def model(comm, inputs):
        team = comm.split(member(comm.rank))
        x = inputs["e"][member(comm.rank), share(team)]
        eb.add_misfit(team.sum(x**2) / 24 * len(x) / team.allreduce(len(x)))

    inputs = {"e": np.stack([X, 2 * X, X][: 3 if compare else 2])}
    result = forward(eb.trace(model, inputs, ranks=4, compare=compare), inputs, interpret=True)
    assert result.misfit == pytest.approx(5 * np.mean(X**2), rel=1e-14)


@pytest.mark.parametrize("cells", ["summed", "by_a_helper"])
def test_a_member_may_have_one_cell_on_each_rank(forward, cells):
    def model(comm, inputs):
        team, length = comm.split(comm.rank % 2), [12, 2][comm.rank % 2]
        x = inputs["x"][length * team.rank // team.size : length * (team.rank + 1) // team.size]
        eb.add_misfit(team.sum(x**2) / CELLS[cells](team, x))

    result = forward(eb.trace(model, INPUTS, ranks=4, compare=False), INPUTS, interpret=True)
    assert result.misfit == pytest.approx(np.mean(X[:12] ** 2) + np.mean(X[:2] ** 2), rel=1e-14)
