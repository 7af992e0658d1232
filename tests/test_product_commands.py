"""`ebbtide jvp`, `vjp`, `gauss-newton` and `hvp`."""

from signal import SIGKILL

import numpy as np
import pytest
import xarray
from faults import SETTINGS, SLOWLY, Cluster, Job, lasting
from harness import ask, ebbtide, eventually, finish, parsed, start
from holds import hold, release

MODEL = """
import ebbtide as eb

def model(comm, inputs):
    eb.axes_rise()
    x = inputs["x"][2 * comm.rank // comm.size : 2 * (comm.rank + 1) // comm.size]
    eb.record("cubes", comm.allgather(x**3).reshape(2, 3) * [[1], [10]])
    eb.add_residuals(x**2)
"""
X, V = np.random.default_rng(0).normal(size=(2, 2, 3))
# The file's latitude falls, so the model sees its rows the other way round.
FACTORS = {"npz": np.array([[1], [10]]), "nc": np.array([[10], [1]])}


def save(path, **arrays):
    if path.suffix == ".npz":
        np.savez(path, **arrays)
    else:
        maps = {name: (("lat", "lon"), x) for name, x in arrays.items()}
        xarray.Dataset(maps, {"lat": [5.0, 4], "lon": [1.0, 2, 3]}).to_netcdf(path)
    return path


@pytest.fixture
def model(tmp_path):
    (tmp_path / "cubes.py").write_text(MODEL)
    return f"{tmp_path / 'cubes.py'}:model"


@pytest.mark.parametrize("suffix", FACTORS)
@pytest.mark.parametrize(
    ("command", "given", "found", "wanted"),
    [
        ("jvp", "x", "cubes", lambda factors: 3 * factors * X**2 * V),
        ("vjp", "cubes", "gradient_x", lambda factors: 3 * factors * X**2 * V),
        ("gauss-newton", "x", "gradient_x", lambda _: 4 * X**2 * V),
        ("hvp", "x", "gradient_x", lambda _: 6 * X**2 * V),
    ],
)
def test_a_cluster_gives_each_product(
    tmp_path, cluster, model, suffix, command, given, found, wanted
):
    inputs, out = save(tmp_path / f"inputs.{suffix}", x=X), tmp_path / "out.npz"
    vector = save(tmp_path / f"vector.{suffix}", **{given: V})
    options = {"ranks": 2, "wrt": "x", "machines": 2, "cluster": cluster}
    assert ask(command, model, inputs, vector=vector, out=out, **options)["machines"] == 2
    np.testing.assert_allclose(np.load(out)[found], wanted(FACTORS[suffix]), rtol=1e-14)


GROWTH = """
import ebbtide as eb

def model(comm, inputs):
    grid = eb.Grid(comm, inputs["x"].shape)
    x = grid.read(inputs["x"])
    eb.time_loop(lambda u, n: (grid.record("u", u * x), u * x)[1], eb.ones(grid.tile_shape), 2)
"""


@pytest.mark.parametrize("suffix", FACTORS)
def test_saved_tangents_serve_as_weights(tmp_path, cluster, suffix):
    (tmp_path / "growth.py").write_text(GROWTH)
    job = f"{tmp_path / 'growth.py'}:model", save(tmp_path / "inputs.nc", x=X)
    options = {"ranks": 2, "wrt": "x", "interpret": True, "cluster": cluster}
    tangents, out = tmp_path / f"tangents.{suffix}", tmp_path / "out.npz"
    ask("jvp", *job, vector=save(tmp_path / "vector.nc", x=V), out=tangents, **options)
    ask("vjp", *job, vector=tangents, out=out, **options)
    np.testing.assert_allclose(np.load(out)["gradient_x"], (1 + 4 * X**2) * V, rtol=1e-14)
    elsewhere = save(tmp_path / "elsewhere.npz", u=np.ones((2, 2, 3)), lat=[4.0, 5])
    assert "`lat`" in ebbtide("vjp", *job, vector=elsewhere, out=out, **options).stderr


def test_a_product_spares_its_vector(tmp_path, model):
    inputs, vector = save(tmp_path / "inputs.npz", x=X), save(tmp_path / "vector.npz", x=V)
    done = ebbtide("hvp", model, inputs, vector=vector, out=vector, ranks=1, wrt="x")
    assert "it would overwrite" in done.stderr


def test_a_hessian_product_outlives_a_machine_in_each_sweep(desk, tmp_path):
    case = lasting()
    inputs, vector = desk.save(case), desk.save({"depth": case["mask"]}, "vector.npz")
    options = {"memory": "4MiB", "vector": vector}
    unbroken = parsed(finish(desk.start("hvp", "coastal", inputs, **SETTINGS | options)))
    cluster = Cluster(tmp_path / "cluster", 3)
    try:
        where = {
            "cluster": cluster.folder,
            "machines": 3,
            "out": tmp_path / "out.npz",
            "json": True,
        }
        hold(forward=2500, reverse=1500)
        client = start("hvp", "coastal", inputs, **SLOWLY | options | where)
        listed = eventually(lambda: cluster.ask("status")["jobs"], "the job")
        job = Job(listed[0]["job"], cluster=cluster.folder)
        for sweep in ("forward", "reverse"):
            before = job.checkpointed(sweep)
            with cluster.without(cluster.nodes[lost := before["nodes"][-1]], SIGKILL):
                job.resumed(before, without=lost)
        release()
        assert parsed(finish(client))["checksum"] == unbroken["checksum"]
    finally:
        cluster.down()


def test_a_calibration_saves_its_error_bars(desk, model):
    inputs, out = save(desk.folder / "inputs.nc", x=X), desk.folder / "best.nc"
    options = {"ranks": 2, "wrt": "x", "prior_sigma": 1, "method": "gauss-newton", "modes": 6}
    report = ask("calibrate", model, inputs, out=out, dir=desk.store, **options)
    assert report["converged"] and report["products"] and report["has_enough_modes"]
    best = xarray.load_dataset(out)
    np.testing.assert_allclose(best.std_x, (1 + 4 * best.x**2) ** -0.5)
