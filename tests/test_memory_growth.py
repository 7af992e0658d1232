"""Resident memory, measured from outside, does not grow with the steps, the outputs or the jobs."""

import mmap
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_up, free_address
from harness import ebbtide, eventually, runs_ranks, workers

import ebbtide as eb

MIB = 2**20


def allowed(threads=1):
    """What docs/memory.md leaves outside the budget of any worker."""
    return (24 + 6 * threads) * MIB


def resident(process):
    """Without its code and the files that it reads."""
    with suppress(OSError, TypeError):
        status = Path(f"/proc/{process.pid}/status").read_text()
        return int(re.search(r"RssAnon:\s*(\d+)", status)[1]) << 10
    return 0


def heap_and_threads(process):
    """Resident bytes without the stacks, each of which lies above a guard of one page."""
    smaps, heap, is_stack = Path(f"/proc/{process.pid}/smaps").read_text(), 0, False
    mapping = r"^\w+-\w+ (\S+) .*?^Size: *(\d+).*?^Anonymous: *(\d+)"
    for rights, size, anonymous in re.findall(mapping, smaps, re.M | re.S):
        heap += 0 if is_stack else int(anonymous) << 10
        is_stack = rights == "---p" and int(size) << 10 == mmap.PAGESIZE
    return heap, len(list(Path(f"/proc/{process.pid}/task").iterdir()))


def most_resident(process):
    """The same at its greatest so far, however short that was."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    peak, files = (int(re.search(rf"{key}:\s*(\d+)", status)[1]) for key in ("VmHWM", "RssFile"))
    return (peak - files) << 10


@pytest.fixture
def machines(node, tmp_path):
    """Starts nodes with an address each, and gives their processes."""

    def start(count, **options):
        addresses = [free_address().replace(".1:", f".{2 + n}:") for n in range(count)]
        assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
        options = {"cluster": "cluster.json", "memory": "2GiB"} | options
        started = [
            node(f"node{n}", address, dir=tmp_path / f"node{n}", **options)
            for n, address in enumerate(addresses)
        ]
        await_up("cluster.json", count)
        return started

    return start


@contextmanager
def watching():
    """Gives a list that fills with the resident sizes of the workers that run ranks."""
    sizes, is_over, folder = [], threading.Event(), Path.cwd()

    def watch():
        while not is_over.is_set():
            found = list(filter(runs_ranks, workers(folder)))
            for _ in range(50 if found else 1):
                sizes.extend(map(resident, found))
                is_over.wait(0.01)

    eventually(lambda: not any(map(runs_ranks, workers(folder))), "earlier workers to end")
    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield sizes
    finally:
        is_over.set()
        thread.join()
    assert max(sizes)


def least_budget(model, inputs, ask=eb.plan, **options):
    with pytest.raises(eb.Refused) as refusal:
        ask(model, inputs, memory=1000, **options)
    return int(MIB * float(re.search(r"needs ([\d.]+)MiB", str(refusal.value))[1])) + 1


def has_reversed(status):
    """A short job can end between two looks, and a saved one counts no steps."""
    return status.reversed_steps > 200 or status.stage == "saved"


def laplacian(grid, padded):
    at = partial(grid.at, padded)
    return at(x=1) + at(x=-1) + at(y=1) + at(y=-1) - 4 * at()


@pytest.mark.parametrize("plain_ranks", [False, True])
def test_ten_times_the_steps_take_no_more_memory(machines, plain_ranks):
    def peak(steps):
        def model(comm, inputs):
            grid = eb.Grid(comm, (32, 32))
            k = grid.read(inputs["k"])

            def step(fields, n):
                pairs = zip(fields, grid.exchange(*fields), strict=True)
                return [
                    c + k * laplacian(grid, padded) + 0.01 * (1 - c * fields[i - 1])
                    for i, (c, padded) in enumerate(pairs)
                ]

            eb.add_misfit(sum(eb.time_loop(step, [k * (i + 1) for i in range(8)], steps)) ** 2)

        inputs = {"k": np.full((32, 32), 0.1)}
        traced = eb.trace(model, inputs, ranks=2, plain_ranks=plain_ranks)
        assert plain_ranks or traced.blocks == "yes"
        options = {"wrt": "k", "memory": 4 * MIB, "machines": 2, "max_recompute": 4}
        with watching() as sizes:
            job = eb.submit(traced, inputs, cluster="cluster.json", **options)
            eventually(lambda: has_reversed(job.status()), "the reverse pass")
        job.cancel()
        return max(sizes)

    machines(2)
    short, long = peak(3000), peak(30_000)
    assert long <= 2 * 4 * MIB + allowed()
    assert long <= short + 6 * MIB


def test_a_block_lets_go_of_the_fields_of_an_earlier_loop(machines):
    def model(comm, inputs):
        grid = eb.Grid(comm, (200, 200))
        k = mean = grid.read(inputs["k"])

        def step(c, n):
            for _ in range(3):
                c = c + k * np.tanh(laplacian(grid, grid.exchange(c)))
            return c

        for layers in (20, 21, 22):
            start = mean * np.linspace(1, 0.5, layers)[:, None, None]
            mean = eb.time_loop(step, start, 20).sum(axis=0) / layers
        eb.add_misfit(mean**2)

    machines(1)
    inputs = {"k": 0.05 * np.random.default_rng(0).random((200, 200))}
    traced, options = eb.trace(model, inputs, ranks=1), {"wrt": "k", "disk": 0}
    assert traced.blocks == "yes"
    budget = least_budget(traced, inputs, **options)
    run = partial(eb.gradient, traced, inputs, cluster="cluster.json", fresh=True, **options)
    with watching() as sizes:
        tight = run(memory=budget)
    assert tight.stats.peak_rank_bytes <= budget
    assert max(sizes) <= budget + allowed()
    # With this much it queues its sweeps, which go on using fields that have been freed.
    queuing = run(memory=2 * budget)
    assert queuing.stats.peak_rank_bytes <= 2 * budget
    assert queuing.checksum == tight.checksum


def test_ten_times_the_outputs_and_their_rows_keep_within_the_budget(machines):
    def peak(gauges, steps):
        def model(comm, inputs):
            k, own = inputs["k"][comm.rank], slice(comm.rank, comm.rank + 1)

            def step(level, n):
                for name, value in enumerate(level):
                    eb.record(f"gauge{name}", value[None], shape=(4,), at=(own,))
                return level + k

            eb.add_misfit(eb.time_loop(step, k, steps), own=True)

        k = np.arange(4.0 * gauges).reshape(4, gauges)
        options = {"ranks": 4, "memory": MIB, "interpret": True, "cluster": "cluster.json"}
        with watching() as sizes:
            outputs = eb.forward(model, {"k": k}, **options).outputs
        for name in range(gauges):
            assert (outputs[f"gauge{name}"] == np.outer(1 + np.arange(steps), k[:, name])).all()
        return max(sizes)

    machines(1)
    # A worker hands its rows over in batches of 20 MiB.
    assert max(peak(10, 20_000), peak(100, 10_000)) <= (4 + 20) * MIB + allowed()


def test_idle_threads_help_only_as_far_as_the_budget_gives_them_memory(machines):
    def channel(comm, inputs):
        k = inputs["k"][...]

        def step(t, n):
            for _ in range(20):
                t = 0.5 * (t + eb.shift(t, 1))
                t = 0.5 * (t + eb.shift(t, -1))
            return t - k * t * t

        eb.add_misfit(eb.time_loop(step, np.linspace(0, 1, 50)[:, None, None] * k, 10)[0] ** 2)

    machines(1, threads=8)
    inputs = {"k": np.full((8, 16384), 0.1)}
    traced = eb.trace(channel, inputs, ranks=1)
    budget = least_budget(traced, inputs, eb.forward, cluster="cluster.json")
    with watching() as sizes:
        eb.forward(traced, inputs, memory=budget, threads=8, cluster="cluster.json")
    assert max(sizes) <= budget + allowed(threads=8)


@pytest.mark.parametrize("tables", [1, 16])
def test_constants_keep_within_the_budget_while_they_are_loaded(machines, tables):
    def model(comm, inputs):
        x, looked_up = inputs["x"][...], list(map(eb.asarray, numbers))

        def step(u, n):
            return 0.5 * np.sin(u) + sum(table[n % table.size] for table in looked_up) * x

        eb.add_misfit(eb.time_loop(step, x, 10**7) ** 2)

    machines(1)
    numbers = np.random.default_rng(0).random((tables, 4 * MIB // tables))
    inputs = {"x": np.ones(9)}
    traced, options = eb.trace(model, inputs, ranks=1), {"wrt": "x", "interpret": True}
    options |= {"max_recompute": 100, "disk": 0}
    budget = least_budget(traced, inputs, **options)
    job = eb.submit(traced, inputs, memory=budget, cluster="cluster.json", **options)
    eventually(lambda: job.status().forward_steps, "a step")
    (worker,) = filter(runs_ranks, workers(Path.cwd()))
    if most_resident(worker) > budget + allowed():
        raise MemoryError(f"it held {most_resident(worker) // MIB} MiB of {budget // MIB}")


def test_the_rings_of_a_deep_model_keep_within_the_budget(machines):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["k"].shape)
        k = grid.read(inputs["k"])

        def step(c, n):
            for _ in range(8):
                c = c + k * np.tanh(laplacian(grid, grid.exchange(c)))
            return c

        eb.add_misfit(eb.time_loop(step, k * np.linspace(0, 1, 150)[:, None, None], 6) ** 2)

    machines(1, threads=8)
    inputs = {"k": 0.1 * np.random.default_rng(0).random((32, 256))}
    traced = eb.trace(model, inputs, ranks=8)
    assert traced.blocks == "yes"
    run = partial(eb.gradient, traced, inputs, wrt="k", threads=8, cluster="cluster.json")
    least, roomy = least_budget(traced, inputs, wrt="k"), run()
    for budget in least, 3 * least:
        with watching() as sizes:
            assert run(memory=budget, fresh=True).checksum == roomy.checksum
        assert max(sizes) <= 8 * budget + allowed(threads=8)


def test_ten_times_the_jobs_take_no_more_of_a_node(machines, monkeypatch):
    def model(comm, inputs):
        eb.add_misfit(inputs["x"][...] ** 2)

    def after(numbers):
        options = {"wrt": "x", "interpret": True, "cluster": "cluster.json", "progress": False}
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda x: eb.gradient(traced, {"x": np.full(4, x)}, **options), numbers))
        return heap_and_threads(node)

    # Like stacks, the allocator's caches go with the number of threads, and would hide a leak.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    (node,) = machines(1, threads=4)
    assert ebbtide("limit", listed=20, cluster="cluster.json").returncode == 0
    traced = eb.trace(model, {"x": np.ones(4)}, ranks=1)
    few, _ = after(np.arange(50.0))
    many, threads = after(np.arange(50.0, 500.0))
    assert many <= few + 5 * MIB
    # The machine's load decides how many threads wait for the disk at once.
    assert threads < 100


def looks_up_a_table(comm, inputs):
    table = eb.asarray(np.random.default_rng(0).random(4 * MIB))
    eb.add_misfit(eb.time_loop(lambda u, n: u + table[n], inputs["x"][...], 9))


def test_a_program_that_no_machine_has_room_to_compile_is_refused(machines):
    (node,) = machines(1, memory="112MiB")
    inputs = {"x": np.ones(9)}
    traced = eb.trace(looks_up_a_table, inputs, ranks=1)
    for run in eb.forward, partial(eb.plan, wrt="x"):
        with pytest.raises(eb.Refused, match="Give its large constants as inputs"):
            run(traced, inputs, interpret=True, cluster="cluster.json")
    assert most_resident(node) <= 112 * MIB


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="no budget covers compiling")
def test_a_small_node_compiles_within_its_memory(machines, node):
    (small,) = machines(1, memory="64MiB")
    node("large", free_address(), cluster="cluster.json", memory="2GiB")
    await_up("cluster.json", 2)
    options = {"wrt": "x", "ranks": 1, "interpret": True, "cluster": "cluster.json"}
    job = eb.submit(looks_up_a_table, {"x": np.ones(9)}, **options)
    eventually(lambda: job.status().stage == "saved", "the result")
    if most_resident(small) > 64 * MIB:
        raise MemoryError(f"the node alone held {most_resident(small) // MIB} MiB")


def peak_of_workers(model, inputs, **options):
    """Once a job that would go on for long has taken a step."""
    eventually(lambda: not any(map(runs_ranks, workers(Path.cwd()))), "earlier workers to end")
    job = eb.submit(model, inputs, forward=True, cluster="cluster.json", **options)
    eventually(lambda: job.status().forward_steps, "a step")
    peak = max(map(most_resident, filter(runs_ranks, workers(Path.cwd()))))
    job.cancel()
    return peak


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="no budget covers a worker's buffers")
def test_a_worker_keeps_to_its_budget_with_no_allowance(machines):
    def model(comm, inputs):
        x = inputs["x"]
        eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u) + x[n % 400], x[0], 10**7))

    machines(1)
    inputs, budget = {"x": np.random.default_rng(0).random((400, 2**13))}, MIB // 2
    if (peak := peak_of_workers(model, inputs, ranks=1, memory=budget, interpret=True)) > budget:
        raise MemoryError(f"it held {peak / MIB:.1f} MiB of {budget / MIB:.1f}")


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="constants travel with the program")
def test_a_block_loads_only_its_part_of_a_mask(machines):
    def peak(wet):
        def model(comm, inputs):
            grid = eb.Grid(comm, coast.shape, wet=wet)

            def step(c, n):
                c = c + 0.1 * laplacian(grid, grid.exchange(c))
                for _ in range(8):
                    c = c + 0.01 * np.tanh(c)
                return c

            eb.add_misfit(grid.sum(eb.time_loop(step, grid.read(inputs["c"]), 10**6)))

        inputs = {"c": np.ones(coast.shape)}
        traced = eb.trace(model, inputs, ranks=16)
        assert traced.blocks == "yes"
        return peak_of_workers(traced, inputs, ranks_per_process=1)

    machines(1)
    coast = np.add.outer(np.arange(2048), np.arange(2048)) < 3500
    if (more := peak(coast) - peak(None)) > 8 * coast.size / 2:
        raise MemoryError(f"a sixteenth of the mask took {more // MIB} MiB")
