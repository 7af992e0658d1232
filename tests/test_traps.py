"""Faults that other adjoint tools have had, which only a whole system can show."""

import numpy as np
import psutil
import pytest
import small_models
from harness import MODELS, eventually, nodes, workers

import ebbtide as eb


@pytest.mark.parametrize("ranks", [1, 2, 3, 5, 12])
def test_the_misfits_seed_is_counted_once(desk, ranks):
    x = np.arange(1.0, 13)
    options = {"ranks": ranks, "ranks_per_process": 2, "wrt": "x"}
    run = desk.gradient(desk.save({"x": x}), f"{MODELS}:squares", **options)
    assert run.arrays["misfit"] == 650
    assert run.arrays["gradient_x"].tolist() == (2 * x).tolist()


def test_200_gradients_in_a_row_level_off(empty_desk):
    store, steps, x = empty_desk.store, 40, np.linspace(1, 2, 8192)
    model = eb.trace(small_models.decay, {"x": x, "steps": steps}, ranks=2)
    budget = 2 * eb.plan(model, {"x": x, "steps": steps}, wrt="x").rank_bytes // 3

    def held():
        eventually(lambda: not workers(store), "the workers to end")
        processes = [psutil.Process(), *nodes(store)]
        assert len(processes) == 2
        files = [path.stat().st_size for path in store.rglob("*") if path.is_file()]
        return {
            "memory": sum(process.memory_info().rss for process in processes),
            "open files": sum(process.num_fds() for process in processes),
            "threads": sum(process.num_threads() for process in processes),
            "disk": sum(files),
        }

    with eb.Cluster(dir=store) as cluster:
        for iteration in range(200):
            if iteration == 1:
                first = held()
            if iteration == 40:
                early = held()
            result = eb.gradient(
                model, {"x": x, "steps": steps}, wrt="x", memory=budget, cluster=cluster
            )
            assert not result.stats.reused
            assert result.stats.recomputed_steps > 0
            assert result.stats.peak_rank_bytes <= budget
            np.testing.assert_allclose(result.gradient["x"], (1 + steps * x) ** -2, rtol=1e-12)
            x = x - result.gradient["x"].values
        late = held()
        # A burst of disk work starts pool threads, which end once idle. A leaked one never does.
        fewest = min(first["threads"], early["threads"])
        eventually(lambda: held()["threads"] <= fewest + 4, "spare threads to end")

    assert late["memory"] - early["memory"] < 16 * 2**20
    assert late["open files"] <= early["open files"] + 4
    # Each saved result stays, with its input. Checkpoints must not.
    assert late["disk"] - early["disk"] < 160 * (2 * x.nbytes + 2**14)
