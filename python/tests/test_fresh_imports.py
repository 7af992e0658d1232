"""A model that is given by name gets the modules that a new Python would give it."""

import contextlib
import importlib
import os
import py_compile
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import ebbtide as eb


@pytest.fixture
def cases(forward, tmp_path, monkeypatch):
    """Writes files, and gives a function that runs one of them."""
    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    head = "import ebbtide, pathlib, sys\nhere = pathlib.Path(__file__).parent\n"

    def write(files):
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{head}{text}\ndef f(comm, i): ebbtide.add_misfit(K)")
        importlib.invalidate_caches()
        return lambda name: forward(f"{tmp_path / name}:f", {}, interpret=True).misfit

    yield write
    for name in [*sys.modules]:
        if name.partition(".")[0] in ("laws", "paths", "physics", "plots"):
            del sys.modules[name]


@pytest.mark.parametrize(
    ("model", "lib", "lines"),
    [
        ("{}/src/m.py", "{}/lib", "sys.path.insert(0, str(here.parent / 'lib'))\n{}"),
        ("{}/m.py", "{}/lib", "sys.path.insert(0, str(here / 'lib'))\n{}\nsys.path.pop(0)"),
        ("m{}.py", "v{}", "sys.path.append(str(here / ('v' + __file__[-4])))\n{}"),
    ],
)
def test_each_model_gets_what_it_would_import_alone(cases, model, lib, lines):
    run = cases(
        {model.format(k): lines.format("from laws import K") for k in "23"}
        | {lib.format(k) + "/laws.py": f"K = {k}.0" for k in "23"}
    )
    assert [run(model.format(k)) for k in "2323"] == [2, 3, 2, 3]


def test_a_folder_that_is_appended_stays_last(cases, tmp_path):
    sys.path.append(str(tmp_path / "group"))
    model = "sys.path.append(str(here / 'vendor'))\nfrom laws import K"
    run = cases({"a/m.py": model, "a/vendor/laws.py": "K = 2.0", "group/laws.py": "K = 3.0"})
    assert [run("a/m.py"), run("a/m.py")] == [3, 3]


@pytest.mark.parametrize("other", ["a/n.py", "b/m.py"])
@pytest.mark.parametrize("is_by_a_neighbour", [False, True])
def test_models_that_add_one_folder_get_its_edits(cases, other, is_by_a_neighbour):
    add = "sys.path.insert(0, str(here.parent / 'shared'))"
    model = f"{'import paths' if is_by_a_neighbour else add}\nfrom laws import K"
    files = {"a/m.py": model, other: model, "a/paths.py": add, "b/paths.py": add}
    run = cases(files | {"shared/laws.py": "K = 2.0"})
    assert [run("a/m.py"), run(other)] == [2, 2]
    cases({"shared/laws.py": "K = 3.0"})
    assert [run("a/m.py"), run(other)] == [3, 3]


def adds(folder):
    return f"sys.path.insert(0, str(here / {folder!r}))\n"


def test_a_folder_that_a_neighbour_has_put_first_is_first_for_each_model(cases, tmp_path):
    sys.path.append(str(tmp_path / "group"))
    models = dict.fromkeys(["a/m.py", "a/n.py"], "import paths\nfrom laws import K")
    laws = {"a/dev/laws.py": "K = 3.0", "group/laws.py": "K = 2.0"}
    run = cases(models | laws | {"a/paths.py": adds("dev")})
    assert [*map(run, [*models] * 2)] == [3] * 4


def test_a_shared_module_gets_each_cases_neighbours(cases, tmp_path):
    sys.path.insert(0, str(tmp_path / "a"))
    models = dict.fromkeys(["a/m.py", "b/m.py"], adds("../shared") + "from physics import K")
    laws = {"a/laws.py": "K = 2.0", "b/laws.py": "K = 3.0"}
    run = cases(models | laws | {"shared/physics.py": "from laws import K"})
    assert [*map(run, [*models] * 2)] == [2, 3, 2, 3]


def test_a_neighbour_gets_each_models_version(cases):
    models = {f"a/m{k}.py": adds(f"v{k}") + "from physics import K" for k in "23"}
    laws = {f"a/v{k}/laws.py": f"K = {k}.0" for k in "23"}
    run = cases(models | laws | {"a/physics.py": "from laws import K", "b/m.py": "K = 7.0"})
    assert [*map(run, [*models, "b/m.py", "a/m2.py"])] == [2, 3, 7, 2]


def test_an_edited_model_may_add_another_folder(cases):
    cases({f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [cases({"m.py": adds(f"v{k}") + "from laws import K"})("m.py") for k in "23"] == [2, 3]


@pytest.mark.parametrize(
    ("model", "paths", "physics"),
    [
        (adds("v2") + "import paths", adds("v3"), ""),
        ("import physics, paths", adds("v3"), adds("v2")),
        (adds("v2") + "import paths, physics", adds("v3"), "import paths"),
    ],
)
def test_a_neighbours_folder_is_added_again_where_it_is_imported(cases, model, paths, physics):
    models = dict.fromkeys(["m.py", "n.py"], f"{model}\nfrom laws import K")
    laws = {f"v{k}/laws.py": f"K = {k}.0" for k in "23"}
    run = cases(models | laws | {"paths.py": paths, "physics.py": physics})
    assert [run("m.py"), run("n.py"), run("m.py")] == [3, 3, 3]


@pytest.mark.parametrize(
    ("model", "line", "helper"),
    [
        ("physics.model", "from . import laws\nK = laws.K", "physics/laws.py"),
        ("physics.model", "from .laws import K", "physics/laws.py"),
        ("physics.model", "from laws import K", "laws.py"),
        ("physics.model", "from physics import K", "physics/__init__.py"),
        ("physics.model", "from paths import K", "laws.py"),
        ("elsewhere/model.py", "from laws import K", "laws.py"),
    ],
)
def test_an_edit_to_a_helper_is_noticed_wherever_it_is(
    cases, forward, tmp_path, monkeypatch, model, line, helper
):
    monkeypatch.chdir(tmp_path)
    sys.path.append(str(tmp_path))
    file = model if model.endswith(".py") else "physics/model.py"
    cases({file: line, "paths.py": "from laws import K", helper: "K = 2.0", "plots.py": ""})
    importlib.import_module("plots")
    cases({"plots.py": "# Edited, but no part of the model"})
    assert forward(f"{model}:f", {}, interpret=True).misfit == 2
    cases({helper: "K = 3.0"})
    assert forward(f"{model}:f", {}, interpret=True).misfit == 3


def test_a_module_that_shadows_a_neighbour_stays_with_its_model(cases):
    models = dict.fromkeys(["a/m.py", "a/n.py", "b/m.py"], "import paths\nfrom laws import K")
    laws = {"a/laws.py": "K = 9.0", "a/v/laws.py": "K = 2.0", "b/v/laws.py": "K = 3.0"}
    run = cases(models | laws | dict.fromkeys(["a/paths.py", "b/paths.py"], adds("v")))
    assert [*map(run, ["a/m.py", *models])] == [2, 2, 2, 3]


def test_a_neighbour_does_not_pass_for_the_module_that_a_model_puts_first(cases):
    models = {"m.py": "from laws import K", "n.py": adds("v") + "from laws import K"}
    run = cases(models | {"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"})
    assert [run("m.py"), run("n.py")] == [2, 3]


@pytest.mark.parametrize(
    "lines",
    [
        adds("v") + "import laws\nsys.path.pop(0)",
        "import physics\nsys.modules['laws'] = physics",
        "import importlib.util as u\nspec = u.spec_from_file_location('laws', here / 'v/laws.py')\n"
        "spec.loader.exec_module(sys.modules.setdefault('laws', u.module_from_spec(spec)))",
    ],
)
def test_a_model_may_choose_a_module_that_its_path_does_not_lead_to(cases, lines):
    laws = {"laws.py": "K = 2.0", "v/laws.py": "K = 3.0", "physics.py": "K = 3.0"}
    run = cases(laws | {"m.py": f"{lines}\nfrom laws import K"})
    assert [run("m.py"), run("m.py"), run("m.py")] == [3, 3, 3]


def test_a_neighbour_puts_first_a_folder_that_is_on_the_path_already(cases):
    plain = "import paths\nfrom laws import K"
    models = {"m.py": plain, "n.py": adds("v3") + adds("v2") + plain, "paths.py": adds("v3")}
    run = cases(models | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [run("m.py"), run("n.py")] == [3, 3]


PUT = "sys.path.insert(0, v)"


@pytest.mark.parametrize(
    ("lines", "due"),
    [
        (PUT, 3),
        ("sys.path[:0] = [v]", 3),
        (f"if v in sys.path: sys.path.remove(v)\n{PUT}", 3),
        ("sys.path = [v] + [x for x in sys.path if x != v]", 3),
        (f"if v not in sys.path: {PUT}", 2),
        (f"if sys.path.count(v) == 0: {PUT}", 2),
        (f"from sys import path\n{PUT[4:]}", 3),
    ],
)
@pytest.mark.parametrize("first", ["paths", "physics"])
def test_a_neighbour_does_to_the_path_what_it_would_do_alone(cases, lines, due, first):
    plain = f"import {first}\nfrom laws import K"
    files = {"m.py": plain, "n.py": adds("v3") + adds("v2") + plain}
    files |= {"paths.py": f"v = str(here / 'v3')\n{lines}", "physics.py": "import paths"}
    run = cases(files | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [*map(run, ["m.py", "n.py", "n.py", "m.py", "n.py"])] == [3, due, due, 3, due]


@pytest.mark.parametrize("folder", [".", "../shared"])
@pytest.mark.parametrize("lines", [PUT, f"if v not in sys.path: {PUT}"])
def test_a_helper_adds_its_folder_for_every_model(cases, folder, lines):
    plain = f"sys.path.append(str(here / {folder!r}))\nimport paths\nfrom laws import K"
    other = f"a/{folder}/paths.py".replace("a/../", "")
    files = {"a/m.py": adds("../v3") + plain, "a/n.py": adds("../v2") + plain}
    files |= {other: f"v = str(here / '../v3')\n{lines}"}
    run = cases(files | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [run("a/m.py"), run("a/n.py"), run("a/m.py")] == [3, 3, 3]


def test_the_folder_that_is_added_last_comes_first(cases, tmp_path):
    sys.path += [str(tmp_path / "v2"), str(tmp_path / "v3")]
    files = {"m.py": "import paths\n" + adds("v2"), "n.py": adds("v2") + "import paths\n"}
    files = {name: f"{text}from laws import K" for name, text in files.items()}
    run = cases(files | {"paths.py": adds("v3")} | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [run("m.py"), run("n.py"), run("n.py")] == [2, 3, 3]


@pytest.mark.parametrize(
    "lines",
    ["sys.path.append(str(here / 'v2'))", "sys.path.remove(str(here / 'v3'))\n" + adds("v3")],
)
def test_a_model_leaves_the_callers_path_in_its_order(cases, tmp_path, lines):
    sys.path += [str(tmp_path / "v2"), str(tmp_path / "v3")]
    models = {"m.py": f"{lines}\nK = 1.0", "n.py": "from laws import K", "o.py": "K = 1.0"}
    run = cases(models | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [*map(run, ["m.py", "o.py", "m.py", "n.py"])] == [1, 1, 1, 2]


def test_a_case_may_replace_a_shared_default_that_another_has_used(cases):
    models = dict.fromkeys(
        ["calm/m.py", "storm/m.py"], "sys.path.append(str(here / '../src'))\nfrom physics import K"
    )
    laws = {"src/laws.py": "K = 2.0", "storm/laws.py": "K = 3.0"}
    run = cases(models | laws | {"src/physics.py": "from laws import K"})
    assert [*map(run, models)] == [2, 3]


@pytest.mark.parametrize("first", ["", "STEPS = 1\n"])
def test_a_namesake_in_a_folder_that_is_added_later_is_no_matter(forward, cases, tmp_path, first):
    cases({"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"})
    sys.path.insert(0, str(tmp_path))
    importlib.import_module("laws")
    (tmp_path / "m.py").write_text(
        f"{first}import sys, ebbtide, laws\nsys.path.insert(0, {str(tmp_path / 'v')!r})\n"
        "def f(comm, inputs): ebbtide.add_misfit(laws.K)"
    )
    assert forward(f"{tmp_path}/m.py:f", {}, interpret=True).misfit == 2


@pytest.mark.parametrize("folder", ["target", "lib/site-packages"])
def test_a_library_outside_the_environment_is_imported_once(cases, tmp_path, folder):
    run = cases({f"{folder}/physics/__init__.py": "K = 2.0", "m.py": "from physics import K"})
    cases({"target/physics-1.dist-info/RECORD": "physics/__init__.py,,\n"})
    sys.path.append(str(tmp_path / folder))
    assert run("m.py") == 2
    sys.modules["physics"].K = 5.0
    assert run("m.py") == 5


def test_a_module_may_have_the_name_of_one_of_pythons(cases, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "wave", None)  # So that it is put back.
    del sys.modules["wave"]
    models = dict.fromkeys(["a/m.py", "b/m.py"], "from wave import K")
    run = cases(models | {"a/wave.py": "K = 2.0", "b/wave.py": "K = 3.0"})
    assert [run("a/m.py"), run("b/m.py")] == [2, 3]
    (tmp_path / "b/wave.py").write_text("K = 40.0")
    assert run("b/m.py") == 40


def test_a_library_does_not_pass_for_a_neighbour(cases, tmp_path):
    files = {"lib/laws.py": "K = 2.0", "lib/laws-1.dist-info/RECORD": "laws.py,,\n"}
    run = cases(files | {"case/m.py": "from laws import K", "case/laws.py": "K = 3.0"})
    sys.path.append(str(tmp_path / "lib"))
    library = importlib.import_module("laws")
    assert run("case/m.py") == 3
    assert sys.modules["laws"] is library


def test_an_import_in_a_function_is_fresh_too(forward, cases, tmp_path):
    laws = {"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"}
    cases(laws | {"physics.py": "def k():\n    from laws import K\n    return K"})
    model = "import sys, ebbtide, physics\n{}\ndef f(comm, inputs): ebbtide.add_misfit(physics.k())"
    (tmp_path / "m.py").write_text(model.format(""))
    (tmp_path / "n.py").write_text(model.format(f"sys.path.insert(0, {str(tmp_path / 'v')!r})"))
    assert forward(f"{tmp_path}/m.py:f", {}, interpret=True).misfit == 2
    assert forward(f"{tmp_path}/n.py:f", {}, interpret=True).misfit == 3


def test_a_model_that_adds_a_namesake_may_run_twice(forward, cases, tmp_path):
    cases({"laws.py": "K = 2.0", "v/laws.py": "K = 3.0", "case/physics.py": ""})
    sys.path.append(str(tmp_path))
    importlib.import_module("laws")
    (tmp_path / "case/m.py").write_text(
        f"import sys, ebbtide, laws\nsys.path.insert(0, {str(tmp_path / 'v')!r})\n"
        "def f(comm, inputs): ebbtide.add_misfit(laws.K)"
    )
    assert [forward(f"{tmp_path}/case/m.py:f", {}, interpret=True).misfit for _ in "12"] == [2, 2]


@pytest.mark.parametrize(
    "lines",
    [
        "K = 2.0\nif __name__ == '__main__':\n    import physics.plots",
        "from physics import K",
    ],
)
def test_an_edit_to_a_module_that_the_model_does_not_use_is_no_matter(cases, tmp_path, lines):
    run = cases({"m.py": lines, "physics/__init__.py": "K = 2.0", "physics/plots.py": ""})
    sys.path.append(str(tmp_path))
    importlib.import_module("physics.plots")
    (tmp_path / "physics/plots.py").write_text("WIDTH = 8")
    assert run("m.py") == 2


def test_a_function_may_be_brought_up_to_date_in_place(cases, tmp_path):
    """As IPython's `autoreload` does."""
    run = cases({"m.py": "import laws\nK = laws.k()", "laws.py": "def k(): return 2.0"})
    sys.path.append(str(tmp_path))
    importlib.import_module("laws")
    assert run("m.py") == 2
    cases({"laws.py": "def k(): return 30.0"})
    sys.modules["laws"].k.__code__ = (lambda: 30.0).__code__
    assert run("m.py") == 30


def test_the_caller_may_put_a_namesake_first_between_two_runs(cases, tmp_path):
    run = cases({"case/m.py": "from laws import K", "laws.py": "K = 2.0", "v/laws.py": "K = 2.0"})
    sys.path.append(str(tmp_path))
    importlib.import_module("laws")
    sys.path.insert(0, str(tmp_path / "v"))
    assert run("case/m.py") == 2


@pytest.fixture(params=["m.py:f", "physics:f"])
def notebook(request, cases, forward, tmp_path, monkeypatch):
    """The caller's own `laws`, and a run of a model that imports it too."""
    monkeypatch.chdir(tmp_path)
    sys.path.insert(0, "")
    cases(dict.fromkeys(["m.py", "physics.py"], "from laws import K") | {"laws.py": "K = 2.0"})
    return importlib.import_module(
        "laws"
    ), lambda: forward(request.param, {}, interpret=True).misfit


def test_an_edit_to_a_module_of_the_callers_needs_a_reload(cases, notebook):
    laws, run = notebook
    assert run() == 2
    cases({"laws.py": "K = 2.0\nCOLOUR = 'red'"})
    assert run() == 2
    cases({"laws.py": "K = 3.0"})
    with pytest.raises(eb.InputError, match=r"own `laws`.*importlib\.reload"):
        run()
    importlib.reload(laws)
    assert run() == 3


@pytest.mark.parametrize("value", [5.0, None])
def test_a_value_that_the_caller_has_set_is_not_dropped(notebook, value):
    laws, run = notebook
    laws.K = value
    with pytest.raises(eb.InputError, match="import the model's function and pass that"):
        run()


def test_a_function_runs_with_the_values_that_the_caller_has_set(notebook, forward):
    notebook[0].K = 5.0
    assert forward(importlib.import_module("physics").f, {}, interpret=True).misfit == 5


def test_a_model_that_fails_without_the_callers_values_says_so(cases, notebook):
    cases({"laws.py": ""})
    with pytest.raises(ImportError) as caught:
        notebook[1]()
    assert "fresh import of `laws`" in caught.value.__notes__[0]


def test_a_module_that_the_caller_has_swapped_is_not_dropped(cases, notebook):
    cases({"plots.py": "K = 5.0"})
    sys.modules["laws"] = importlib.import_module("plots")
    with pytest.raises(eb.InputError, match="is another model"):
        notebook[1]()


def test_the_callers_modules_of_another_case_are_no_matter(cases, tmp_path):
    run = cases({"a/laws.py": "K = 2.0", "b/laws.py": "K = 3.0", "b/m.py": "from laws import K"})
    sys.path.append(str(tmp_path / "a"))
    importlib.import_module("laws").K = 5.0
    assert run("b/m.py") == 3


@pytest.mark.parametrize("last", ["K = laws.K", "raise KeyError"])
def test_a_model_leaves_the_path_and_the_modules_as_they_were(cases, tmp_path, last):
    model = f"sys.path = [*sys.path, 'v']\nimport paths\nfrom physics import laws\n{last}"
    files = {"paths.py": adds("v"), "physics/__init__.py": "", "physics/laws.py": "K = 2.0"}
    run = cases(files | {"m.py": model})
    sys.path.append(str(tmp_path))
    physics, path, before = importlib.import_module("physics"), sys.path, [*sys.path]
    with contextlib.suppress(KeyError):
        assert run("m.py") == 2
    assert sys.path is path and path == before
    assert sys.modules["physics"] is physics and not hasattr(physics, "laws")
    assert not sys.modules.keys() & {"paths", "physics.laws", "__model__"}


def test_bytecode_of_the_same_size_and_second_is_not_trusted(cases, tmp_path):
    run = cases({"m.py": "from laws import K", "laws.py": "K = 2.0"})
    os.utime(laws := tmp_path / "laws.py", (1e9, 1e9))
    py_compile.compile(laws, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    cases({"laws.py": "K = 3.0"})
    os.utime(laws, (1e9, 1e9))
    assert run("m.py") == 3


def test_a_function_is_refused_after_a_reload_that_missed_an_edit(cases, forward, tmp_path):
    cases({"physics.py": "from laws import K", "laws.py": "K = 2.0"})
    os.utime(file := tmp_path / "laws.py", (1e9, 1e9))
    py_compile.compile(file, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
    sys.path.append(str(tmp_path))

    def run():
        modules = [importlib.reload(importlib.import_module(name)) for name in ("laws", "physics")]
        return forward(modules[1].f, {}, interpret=True).misfit

    assert run() == 2
    cases({"laws.py": "K = 3.0"})
    os.utime(file, (1e9, 1e9 + 0.5))
    with pytest.raises(eb.InputError, match="Save it again, and reload `laws`"):
        run()
    cases({"laws.py": "K = 3.0"})
    assert run() == 3


def test_a_package_may_have_compiled_code(cases, tmp_path):
    model = "import physics._testbuffer\nK = physics._testbuffer.ndarray([1, 2], [2])[1]"
    run = cases({"m.py": model, "physics/__init__.py": ""})
    shutil.copy(pytest.importorskip("_testbuffer").__file__, tmp_path / "physics")
    assert [run("m.py"), run("m.py")] == [2, 2]


def test_threads_get_their_own_modules(cases, forward, tmp_path):
    run = cases({f"{k}/laws.py": f"K = {k}.0" for k in "235"})
    cases({f"{k}/m.py": "import time\ntime.sleep(0.02)\nfrom laws import K" for k in "23"})
    sys.path.append(str(tmp_path / "5"))
    importlib.import_module("laws").K = 7.0

    def function(comm, inputs):
        eb.add_misfit(importlib.import_module("laws").K)

    def misfit(k):
        return forward(function, {}, interpret=True).misfit if k == "7" else run(f"{k}/m.py")

    with ThreadPoolExecutor(4) as pool:
        assert [*pool.map(misfit, "237" * 4)] == [2, 3, 7] * 4
