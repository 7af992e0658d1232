"""P3: a saved result is whole, is reused only for the same job, and is never trusted if damaged."""

import numpy as np
import pytest
import xarray
from blake3 import blake3
from cases import coastal
from harness import GRADIENTS, ask, ebbtide, eventually, finish, nodes, parsed


def again(desk, inputs, **options):
    """The report of a run that may reuse a saved result."""
    options = {"ranks": 2, "fresh": False} | options
    return parsed(finish(desk.start("gradient", "coastal", inputs, **options)))


def test_the_report(desk):
    run = desk.gradient(desk.save(coastal()), ranks=2)
    report, values = run.report, [run.arrays[name] for name in ("misfit", *sorted(GRADIENTS))]
    assert run.checksum == blake3(b"".join(x.astype("<f8").tobytes() for x in values)).hexdigest()
    assert report["misfit"] == run.arrays["misfit"]
    assert min(report["forward_s"], report["reverse_s"], report["peak_rank_bytes"]) > 0
    assert report["forward_s"] + report["reverse_s"] < report["total_s"]
    assert (report["recomputed_steps"], report["machines"], report["recoveries"]) == (0, 1, 0)


def test_a_result_is_reused_for_the_same_job_only(desk):
    arrays = coastal(seed=6)
    first = desk.gradient(desk.save(arrays), ranks=2)
    same = again(desk, desk.save(arrays, "copy.npz"), threads=1)
    assert (same["reused"], same["checksum"]) == (True, first.checksum)
    assert not again(desk, desk.save(arrays), ranks=3)["reused"]
    assert not again(desk, desk.save(arrays), wrt="depth")["reused"]
    arrays["observed_eta"][-1, -1] += 1e-6
    changed = again(desk, desk.save(arrays))
    assert not changed["reused"]
    assert changed["checksum"] != first.checksum


@pytest.mark.parametrize(("source", "target"), [("nc", "zarr"), ("zarr", "nc")])
def test_file_formats_change_no_bit(desk, source, target):
    arrays = coastal()
    plain = desk.gradient(desk.save(arrays), ranks=2)
    axes = {(): (), (60,): "step", (24,): "gauge", (6, 24): ("time", "gauge"), (29, 37): ("y", "x")}
    labelled = {name: (axes[np.shape(x)], x) for name, x in arrays.items()}
    dataset = xarray.Dataset(labelled, coords={"x": 2.5 * np.arange(37)})
    inputs, out = desk.folder / f"inputs.{source}", desk.folder / f"result.{target}"
    dataset.to_netcdf(inputs) if source == "nc" else dataset.to_zarr(inputs, consolidated=False)

    assert again(desk, inputs, out=out, fresh=True)["checksum"] == plain.checksum
    saved = xarray.load_dataset(out, **({"consolidated": False} if target == "zarr" else {}))
    assert {name: x.values.tobytes() for name, x in saved.items()} == plain.bits()
    assert saved["gradient_depth"]["x"].equals(dataset["x"])
    assert again(desk, inputs, out=out)["reused"]


def test_a_link_is_written_through(desk):
    kept = desk.save({"misfit": 1.0, "provenance": "{}"}, "kept.npz")
    desk.out.symlink_to(kept)
    again(desk, desk.save(coastal()))
    assert desk.out.is_symlink()
    assert "gradient_depth" in np.load(kept)


def test_a_corrupted_result_is_detected_and_computed_again(empty_desk):
    desk = empty_desk
    inputs = desk.save(coastal())
    run = desk.gradient(inputs, ranks=2)
    job = run.report["job"]
    assert ask("verify", job, dir=desk.store)["checksum"] == run.checksum
    eventually(lambda: not nodes(desk.store), "the embedded cluster to end")

    value = run.arrays["gradient_depth"][14, 5].tobytes()
    files = [path for path in desk.store.rglob("*") if path.is_file()]
    holders = [path for path in files if value in path.read_bytes()]
    assert holders
    for path in holders:
        path.write_bytes(path.read_bytes().replace(value, bytes([value[0] ^ 1]) + value[1:]))

    for command in (["verify", job], ["result", job, "--out", desk.out]):
        done = ebbtide(*command, dir=desk.store)
        assert (done.returncode, done.stdout) == (1, "")
    assert not desk.out.exists()
    mended = again(desk, inputs)
    assert (mended["reused"], mended["checksum"]) == (False, run.checksum)
    assert np.load(desk.out)["gradient_depth"].tobytes() == run.arrays["gradient_depth"].tobytes()
