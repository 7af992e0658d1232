"""A model's file and the engine's threads, in a Python that is used more than once."""

import importlib
import os
import py_compile
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import ebbtide as eb

MODEL = """
import ebbtide as eb
from params import DRAG

def f(comm, inputs):
    import late
    eb.add_misfit(DRAG + late.LIFT)
"""
FORKS = """
import multiprocessing
import ebbtide as eb

def member():
    return eb.trace(lambda comm, inputs: eb.add_misfit(comm.sum(1.0)), {}, ranks=2).ranks

member()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(member).get(60)
"""


def test_a_model_gets_its_own_neighbours(forward, tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setattr(sys, "dont_write_bytecode", False)
    for case, drag in ("spring", 2), ("autumn", 3):
        (tmp_path / case).mkdir()
        (tmp_path / case / "model.py").write_text(MODEL)
        (tmp_path / case / "params.py").write_text(f"DRAG = {drag}.0")
        (tmp_path / case / "late.py").write_text(f"LIFT = {drag}0.0")

    def misfit(case):
        return forward(f"{tmp_path / case}/model.py:f", {}, interpret=True).misfit

    assert [misfit("spring"), misfit("autumn")] == [22, 33]
    (tmp_path / "autumn/late.py").write_text("LIFT = 40.00")
    with pytest.raises(eb.InputError, match=r"late\.py has been edited"):
        misfit("autumn")
    importlib.reload(sys.modules["late"])
    assert misfit("autumn") == 43
    sys.modules["params"].DRAG = 5.0
    assert [misfit("autumn"), misfit("spring"), misfit("autumn")] == [45, 22, 45]
    with ThreadPoolExecutor(4) as pool:
        assert [*pool.map(misfit, ["spring", "autumn"] * 4)] == [22, 45] * 4


def test_a_forked_process_is_told_why_it_cannot_trace():
    done = subprocess.run([sys.executable, "-c", FORKS], capture_output=True, text=True)
    assert "was forked from one that had already used Ebbtide" in done.stderr


def test_an_edit_to_a_module_that_the_model_does_not_import_is_no_matter(
    forward, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "path", ["", *sys.path])
    (tmp_path / "variants").mkdir()
    (tmp_path / "my_plots.py").write_text("")
    (tmp_path / "my_settings.py").write_text("DRAG = 1.0")
    importlib.import_module("my_plots")
    importlib.import_module("my_settings").DRAG = 5.0
    for file in "first.py", "first.py", "variants/second.py":
        (tmp_path / file).write_text(
            "import ebbtide, my_settings\ndef f(comm, inputs): ebbtide.add_misfit(my_settings.DRAG)"
        )
        assert forward(f"{file}:f", {}, interpret=True).misfit == 5
        (tmp_path / "my_plots.py").write_text("# Edited")


def test_a_process_may_be_forked_after_a_load(tmp_path):
    eb.trace(lambda comm, inputs: eb.add_misfit(1.0), {}).save(file := tmp_path / "program")
    script = FORKS.replace("\nmember()\n", f"\neb.load({str(file)!r})\n")
    assert subprocess.run([sys.executable, "-c", script], capture_output=True).returncode == 0


EDITS = """
import importlib, pathlib, sys
sys.path.insert(0, "")
sys.dont_write_bytecode = {is_uncached}
edit = lambda: pathlib.Path("params.py").write_text("DRAG = 3.0")
{steps}
try:
    eb.trace("model.py:f", {{}})
except eb.InputError as error:
    print(error)
    importlib.reload(params)
    eb.trace("model.py:f", {{}})
print(sys.modules["params"].DRAG)
"""
NO_RECORD = pytest.mark.xfail(strict=True, reason="nothing has kept what the file held")
COMPUTED = "pathlib.Path('params.py').write_text('DRAG = 1.0 + 2')"
FORK = "import os\nif os.fork(): os._exit(os.wait()[1] > 0)"


@pytest.mark.parametrize(
    ("steps", "is_uncached"),
    [
        ("import ebbtide as eb, params; edit()", False),
        ("import ebbtide as eb, params; edit()", True),
        ("import params, ebbtide as eb; edit()", True),
        ("import params; edit(); import ebbtide as eb", False),
        ("import params; edit(); import ebbtide as eb", True),
        (f"import params, time; edit(); time.sleep(0.1); {FORK}\nimport ebbtide as eb", True),
        ("edit(); import params, ebbtide as eb", True),
        ("import ebbtide as eb; edit(); import params", False),
        ("edit(); import params, ebbtide as eb; pathlib.Path('params.py').touch()", False),
    ],
)
def test_an_edit_before_the_first_run_is_noticed(tmp_path, steps, is_uncached):
    for name, text in {"model": MODEL, "params": "DRAG = 2.0", "late": "LIFT = 1.0"}.items():
        (tmp_path / f"{name}.py").write_text(text)
    os.utime(tmp_path / "params.py", (1e9, 1e9))
    command = sys.executable, "-c", EDITS.format(steps=steps, is_uncached=is_uncached)
    said = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True)
    assert ("params.py has been edited" in said.stdout) == (
        steps.find("edit") > steps.find("params")
    )
    assert said.stdout.endswith("3.0\n")


@pytest.mark.parametrize(
    ("steps", "is_uncached"),
    [
        ("import params, ebbtide as eb", True),
        (f"{COMPUTED}; import params, ebbtide as eb", False),
        (f"import ebbtide as eb; {COMPUTED}; import params", True),
        pytest.param(f"{COMPUTED}; import params, ebbtide as eb", True, marks=NO_RECORD),
    ],
)
def test_a_file_that_is_written_before_its_import_is_not_refused(tmp_path, steps, is_uncached):
    for name, text in {"model": MODEL, "params": "DRAG = 4.0 - 1", "late": "LIFT = 1.0"}.items():
        (tmp_path / f"{name}.py").write_text(text)
    command = sys.executable, "-c", EDITS.format(steps=steps, is_uncached=is_uncached)
    assert subprocess.check_output(command, cwd=tmp_path, text=True) == "3.0\n"


@pytest.mark.parametrize("imports", ["", "import params"])
def test_bytecode_of_the_same_size_and_second_is_not_trusted(tmp_path, imports):
    for name, text in {"model": MODEL, "params": "DRAG = 2.0", "late": "LIFT = 1.0"}.items():
        (tmp_path / f"{name}.py").write_text(text)
    params = tmp_path / "params.py"
    os.utime(params, (1e9, 1e9))
    py_compile.compile(params, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    params.write_text("DRAG = 3.0")
    os.utime(params, (1e9, 1e9))
    steps = EDITS.format(steps=f"import ebbtide as eb\n{imports}", is_uncached=False)
    command = sys.executable, "-c", steps
    said = subprocess.run(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True, check=True)
    assert said.stdout.endswith("3.0\n")


@pytest.mark.parametrize("is_working_folder", [False, True])
@pytest.mark.parametrize("add", ["insert(0, lib)", "append(lib)"])
def test_a_model_gets_the_modules_of_its_own_subfolder(
    forward, tmp_path, monkeypatch, add, is_working_folder
):
    monkeypatch.setattr(sys, "path", [*[str(tmp_path / "2")] * is_working_folder, *sys.path])
    name = f"physics_{add[0]}{is_working_folder}"
    for case in "23":
        (tmp_path / case / "lib").mkdir(parents=True)
        (tmp_path / case / f"lib/{name}.py").write_text(f"K = {case}.0")
        (tmp_path / case / "model.py").write_text(
            f"import ebbtide, importlib, os, sys\nlib = os.path.dirname(__file__) + '/lib'\n"
            f"sys.path.{add}\nK = importlib.import_module('{name}').K\n"
            "def f(comm, inputs): ebbtide.add_misfit(K)"
        )

    def misfit(case):
        return forward(f"{tmp_path / case}/model.py:f", {}, interpret=True).misfit

    assert [*map(misfit, "2323")] == [2, 3, 2, 3]
    (tmp_path / f"3/lib/{name}.py").write_text("K = 40.0")
    with pytest.raises(eb.InputError, match="has been edited"):
        misfit("3")
