"""A saved program runs with new values of its inputs, and needs no Python."""

import shutil

import numpy as np
import pytest
from cases import coastal
from harness import EXECUTABLE, ebbtide


@pytest.fixture(scope="module")
def program(shared_desk):
    path = shared_desk.folder / "coastal.program"
    done = ebbtide("trace", "coastal", shared_desk.save(coastal()), ranks=4, out=path)
    assert done.returncode == 0, done.stderr
    return path


def test_new_values_without_python(desk, program):
    arrays = coastal()
    arrays["depth"] += 1
    inputs = desk.save(arrays)
    traced = desk.gradient(inputs, ranks=4)
    alone = shutil.copy(EXECUTABLE, desk.folder)
    (desk.folder / "ebbtide-python").symlink_to(shutil.which("false"))
    assert desk.gradient(inputs, program, executable=alone).bits() == traced.bits()
    desk.failure(inputs, "coastal", ranks=4, executable=alone)


def test_only_the_same_whole_compiled_job_is_taken_from_the_store(empty_desk, program):
    desk = empty_desk
    inputs = desk.save(coastal())

    def compilations():
        return (desk.store / "node.log").read_text().count('"preparing"')

    first = desk.gradient(inputs, program)
    assert desk.gradient(inputs, program, memory="8MiB", threads=1).bits() == first.bits()
    assert compilations() == 1
    desk.gradient(inputs, program, wrt="depth")
    desk.forward(inputs, program)
    assert compilations() == 3

    chunks = [path for path in desk.store.rglob("*-0") if path.is_file()]
    upload = next(path for path in chunks if program.read_bytes() in path.read_bytes())
    entries = [path for path in upload.parent.iterdir() if path != upload]
    for path in entries:
        held = bytearray(path.read_bytes())
        if len(held) > 1000:
            held[len(held) // 2] ^= 1
            path.write_bytes(held)
    for _ in range(2):
        assert desk.gradient(inputs, program).bits() == first.bits()
        assert compilations() == 4


def test_arrays_as_numpy_may_save_them(desk, program):
    arrays = coastal()
    arrays["log_mix"] = arrays["log_mix"].astype(np.float32).astype(float)
    plain = desk.gradient(desk.save(arrays), program)
    arrays["depth"] = np.asfortranarray(arrays["depth"])
    arrays["log_drag"] = arrays["log_drag"].astype(">f8")
    arrays["log_mix"] = arrays["log_mix"].astype(np.float32)
    arrays["gauge_x"] = arrays["gauge_x"].astype(np.uint16)
    arrays["mask"] = arrays["mask"].astype(bool)
    varied = desk.folder / "varied.npz"
    np.savez_compressed(varied, title="a text that no model reads", **arrays)
    assert desk.gradient(varied, program).bits() == plain.bits()
    assert desk.gradient(varied, ranks=4).bits() == plain.bits()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("mask", np.ones((29, 37))),
        ("dt", 10.0),
        ("depth", np.ones((37, 29))),
        ("tide", np.array(["high"] * 60)),
        ("river", None),
    ],
    ids=["shaped it", "was absent", "wrong shape", "not numbers", "missing"],
)
def test_an_input_that_no_longer_fits_is_named(desk, program, name, value):
    arrays = {key: x for key, x in (coastal() | {name: value}).items() if x is not None}
    assert name in desk.failure(desk.save(arrays), program)


def test_another_rank_count_is_an_error(desk, program):
    assert "traced for 4 ranks" in desk.failure(desk.save(coastal()), program, ranks=5)


@pytest.mark.parametrize("victim", ["program", "inputs"])
def test_a_flipped_bit_is_detected(desk, program, victim):
    arrays = coastal()
    files = {"program": desk.folder / program.name, "inputs": desk.save(arrays)}
    shutil.copy(program, files["program"])
    content = bytearray(files[victim].read_bytes())
    depth = content.find(arrays["depth"].tobytes())
    content[depth if victim == "inputs" else len(content) // 2] ^= 1
    files[victim].write_bytes(content)
    assert "checksum" in desk.failure(files["inputs"], files["program"])


def test_plain_ranks_are_asked_for_when_a_model_is_traced(desk, program):
    inputs, plain = desk.save(coastal()), desk.folder / "plain.program"
    assert ebbtide("trace", "coastal", inputs, ranks=4, plain_ranks=True, out=plain).returncode == 0
    assert "blocks      one" in ebbtide("plan", program, inputs).stdout
    assert "blocks" not in ebbtide("plan", plain, inputs).stdout
    assert (
        "traced without --plain-ranks" in ebbtide("plan", program, inputs, plain_ranks=True).stderr
    )
