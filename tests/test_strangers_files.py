"""A small file costs little, and one user's text stays text for the others."""

import json
import subprocess
import zipfile
import zlib

import numpy as np
import pytest
from blake3 import blake3
from harness import EXECUTABLE, ask, ebbtide, words

import ebbtide as eb

FORGERY = "\x1b[2J\x9b2J\x1b]0;a title\x07\n0123456789abcdef  ada  saved"
MODELS = f"""
import ebbtide as eb

def squares(comm, inputs):
    eb.record("aaaaaaaaaaaaa", inputs["x"][...])
    eb.add_misfit(inputs["x"][...] ** 2)

def forging(comm, inputs):
    eb.check(inputs["x"][...] < 0, {FORGERY!r})
    eb.add_misfit(inputs["x"][...] ** 2)
"""


@pytest.fixture(scope="module")
def models(shared_desk):
    (shared_desk.folder / "models.py").write_text(MODELS)
    return shared_desk.folder / "models.py"


@pytest.fixture(scope="module")
def program(shared_desk, models):
    path = shared_desk.folder / "squares.ebb"
    inputs = shared_desk.save({"x": np.arange(8.0)})
    assert ebbtide("trace", f"{models}:squares", inputs, ranks=1, out=path).returncode == 0
    return path


def edited(program, to, change):
    head, sealed = program.read_bytes().split(b"\n", 1)
    body = zlib.compress(change(zlib.decompress(sealed[32:], -15)), wbits=-15)
    to.write_bytes(head + b"\n" + blake3(body).digest() + body)
    return to


def refusal_in_little_memory(desk, program, inputs):
    line = words("prlimit", f"--data={2**30}", EXECUTABLE, "plan", program, inputs, wrt="x")
    line = ["env", "RAYON_NUM_THREADS=2", *line]
    done = subprocess.run(line, capture_output=True, text=True, timeout=60)
    assert done.returncode == 1, done.stderr
    return done.stderr


def archive(desk, *parts):
    path = desk.folder / "inputs.npz"
    with zipfile.ZipFile(path, "w", zipfile.ZIP_DEFLATED) as file, file.open("x.npy", "w") as entry:
        for part in parts:
            entry.write(part)
    return path


def header(text):
    return b"\x93NUMPY\x01\x00" + len(text).to_bytes(2, "little") + text


@pytest.mark.parametrize("bracket", [b"[", b"(", b"{"])
def test_a_header_of_brackets(desk, program, bracket):
    inputs = archive(desk, header(b"{'descr':" + bracket * 60 + b"\n"))
    assert "`x`: it is not a plain array" in refusal_in_little_memory(desk, program, inputs)


def test_an_array_of_another_shape_is_not_unpacked(desk, program):
    text = b"{'descr': '|i1', 'fortran_order': False, 'shape': (%d,)}\n" % (150 << 20)
    inputs = archive(desk, header(text), *[bytes(2**20)] * 150)
    assert "traced for [8]" in refusal_in_little_memory(desk, program, inputs)


def test_a_program_that_lists_millions_of_ranks(desk, program):
    def swell(plain):
        before, one_rank, after = plain.rpartition(b"\x01" + bytes(5))
        assert one_rank and len(after) < 4
        return before + b"\x80\x80\x80\x08" + bytes(5 << 24) + after

    swollen = edited(program, desk.folder / "swollen.ebb", swell)
    message = refusal_in_little_memory(desk, swollen, desk.save({"x": np.arange(8)}))
    assert "swollen.ebb" in message


@pytest.mark.parametrize("kind", [np.int64, np.uint64])
def test_integers_are_not_rounded(desk, program, kind):
    inputs = desk.save({"x": np.full(8, 2**53 + 1, kind)})
    assert "beyond 2**53" in desk.failure(inputs, program, wrt="x")


@pytest.mark.parametrize("name", [b"../../outside", b"gradient_xxxx", b"aaaaaaaaa\x1b[2J"])
def test_an_edited_program_cannot_choose_any_name(desk, program, name):
    renamed = edited(program, desk.folder / "renamed.ebb", lambda p: p.replace(b"a" * 13, name))
    line = {"dir": desk.store, "out": desk.out, "interpret": True}
    done = ebbtide("forward", renamed, desk.save({"x": np.arange(8)}), **line)
    assert done.returncode == 1
    assert "a result's file" in done.stderr


def test_a_failure_forges_nothing_on_a_terminal(cluster, desk, models):
    inputs = desk.save({"x": np.ones(8)})
    options = {"wrt": "x", "ranks": 1, "interpret": True, "cluster": cluster}
    job = ask("submit", f"{models}:forging", inputs, **options)
    waited = ebbtide("wait", job["job"], cluster=cluster).stderr
    with pytest.raises(eb.RunError) as raised:
        eb.Job(job["job"], cluster=cluster).result()
    table, listed = ebbtide("status", cluster=cluster).stdout, repr(eb.list_jobs(cluster=cluster))
    as_json = ebbtide("status", job["job"], cluster=cluster, json=True).stdout
    for text in (waited, str(raised.value), table, listed, as_json):
        assert "a title" in text
        assert text.replace("\n", "").isprintable()
    assert len(table.splitlines()) == len(listed.splitlines()) == 2
    assert FORGERY in json.loads(as_json)["note"]
