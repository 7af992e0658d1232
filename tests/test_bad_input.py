"""Bad input gets a message that names the cause, and no output file."""

import os
import subprocess

import numpy as np
import pytest
from cases import coastal, endless
from harness import EXECUTABLE, MODELS, PATIENCE_S, ebbtide, eventually, nodes, words
from manual import skip


@pytest.mark.parametrize("name", ["depth", "mask", "tide", "observed_salt", "gauge_x"])
def test_a_missing_array(desk, name):
    inputs = coastal()
    del inputs[name]
    message = desk.failure(desk.save(inputs), ranks=4)
    assert name in message
    assert "Traceback" not in message


@pytest.mark.parametrize("name", ["log_drag", "sponge", "observed_eta", "gauge_y"])
@pytest.mark.parametrize("change", [lambda x: x[1:], lambda x: np.concatenate([x, x[:1]])])
def test_a_wrong_shape(desk, name, change):
    inputs = coastal()
    inputs[name] = change(inputs[name])
    message = desk.failure(desk.save(inputs), ranks=4)
    assert name in message
    assert "shape" in message


@pytest.mark.parametrize("name", ["depth", "log_mix", "surface_salt"])
def test_a_nan_in_a_wet_cell(desk, name):
    inputs = coastal()
    assert inputs["mask"][20, 3] == 1
    inputs[name][20, 3] = np.nan
    assert name in desk.failure(desk.save(inputs), ranks=4)


def test_more_ranks_than_the_grid_can_hold(desk):
    message = desk.failure(desk.save(coastal(nx=8, ny=6, gauges=3)), ranks=49)
    assert "at most 48 ranks, not 49" in message


def test_a_gauge_off_the_grid(desk):
    inputs = coastal()
    inputs["gauge_x"][5] = 37
    assert "gauge 5" in desk.failure(desk.save(inputs), ranks=4)


def test_a_run_that_blows_up_names_its_step_and_rank(desk):
    message = desk.failure(desk.save(coastal() | {"dt": 1e5}), ranks=4)
    assert "step " in message
    assert "rank " in message


def test_an_infinite_gradient_names_its_step_and_rank(desk):
    inputs = desk.save({"x": np.array([5.0, 6.0, 7.0, 2.0])})
    message = desk.failure(inputs, f"{MODELS}:steep", ranks=4, wrt="x")
    assert "rank 3" in message
    assert "step 2" in message


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"wrt": "bathymetry"}, "bathymetry"),
        ({"wrt": "mask"}, "mask"),
        ({"ranks": 0}, "--ranks"),
        ({"ranks": None}, "--ranks"),
        ({"memory": "plenty"}, "plenty"),
        ({"threads": 0}, "threads"),
        ({"ranks_per_process": 0}, "ranks per process"),
        ({"max_recompute": "nan"}, "recompute"),
        ({"model": "tidal"}, "tidal"),
        ({"model": "absent.py:model"}, "absent.py"),
        ({"model": f"{MODELS}:absent"}, "absent"),
        ({"cluster": "/no/such/cluster"}, "/no/such/cluster"),
    ],
    ids=str,
)
def test_a_bad_option(desk, options, cause):
    assert cause in desk.failure(desk.save(coastal()), **{"ranks": 4} | options)


def test_more_machines_than_there_are_is_refused(desk):
    assert "machines" in desk.failure(desk.save(coastal()), status=2, ranks=4, machines=2)


def test_inputs_that_are_absent_or_damaged(desk):
    assert "absent.npz" in desk.failure(desk.folder / "absent.npz", ranks=4)
    inputs = desk.save(coastal())
    os.truncate(inputs, inputs.stat().st_size // 2)
    assert inputs.name in desk.failure(inputs, ranks=4)


@pytest.mark.parametrize("out", ["no/folder/result.npz", "result.txt", "inputs.npz"])
def test_an_impossible_output_is_found_before_the_run(desk, out):
    inputs = desk.save(endless())
    before = inputs.read_bytes()
    assert out in desk.failure(inputs, ranks=4, out=desk.folder / out)
    assert inputs.read_bytes() == before


def test_a_folder_in_the_way_is_spared(desk):
    notes = desk.folder / "result.zarr" / "notes.txt"
    notes.parent.mkdir()
    notes.write_text("not a Zarr store")
    assert "folder" in desk.failure(desk.save(endless()), ranks=4, out=notes.parent)


def test_an_output_cannot_take_the_misfits_name(desk):
    model = f"{MODELS}:records_its_misfit"
    assert "`misfit`" in desk.failure(desk.save({"x": [1.0]}), model, ranks=1, wrt="x")


def test_a_failure_spares_an_older_result(desk):
    np.savez(desk.out, misfit=7.0, provenance="{}")
    assert "overwrite" not in desk.failure(desk.save(coastal() | {"dt": 1e5}), ranks=2)
    assert np.load(desk.out)["misfit"] == 7


def on_a_small_disk(folder, *arguments, **options):
    """Runs the command with 64 KiB of room in `folder`; then lists the results there."""
    private = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    mount = 'mount -t tmpfs -o size=64k tmpfs "$0"'
    folder.mkdir()
    if subprocess.run([*private, mount, folder], capture_output=True).returncode:
        skip("this user may not mount a private file system")
    script = mount + '; "$@"; status=$?; find "$0" -name "*.npz" -o -name ".tmp*"; exit $status'
    line = [*private, script, folder, *words(EXECUTABLE, *arguments, **options)]
    return subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)


def test_a_full_disk_under_the_output_is_found_before_the_run(desk):
    small, job = desk.folder / "small", ("gradient", "coastal", desk.save(endless()))
    done = on_a_small_disk(small, *job, ranks=4, out=small / "result.npz", dir=desk.store)
    assert (done.returncode, done.stdout) == (1, "")
    assert "No space left" in done.stderr


def test_a_full_disk_under_the_store(desk):
    small, job = desk.folder / "small", ("gradient", "coastal", desk.save(endless()))
    done = on_a_small_disk(small, *job, ranks=4, out=desk.out, dir=small)
    assert done.returncode in (1, 2)
    assert "No space left" in done.stderr or "full" in done.stderr
    assert not desk.out.exists()
    eventually(lambda: not nodes(small), "the node's end")


def test_a_typing_mistake_is_not_a_refusal():
    done = ebbtide("gradient", "coastal", rnaks=4)
    assert done.returncode == 1
    assert "--rnaks" in done.stderr
