"""Models that put folders on `sys.path`, and are run in one Python."""

import importlib
import sys

import pytest

import ebbtide as eb
from ebbtide import user_modules


@pytest.fixture
def cases(forward, tmp_path, monkeypatch):
    """Writes files, and gives a function that runs one of them."""
    monkeypatch.setattr(sys, "path", [*sys.path])
    head = "import ebbtide, pathlib, sys\nhere = pathlib.Path(__file__).parent\n"

    def write(files):
        for name, text in files.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{head}{text}\ndef f(comm, i): ebbtide.add_misfit(K)")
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
def test_models_that_add_one_folder_share_its_modules(cases, other, is_by_a_neighbour):
    add = "sys.path.insert(0, str(here.parent / 'shared'))"
    model = f"{'import paths' if is_by_a_neighbour else add}\nfrom laws import K"
    files = {"a/m.py": model, other: model, "a/paths.py": add, "b/paths.py": add}
    run = cases(files | {"shared/laws.py": "K = 2.0"})
    assert run("a/m.py") == 2
    sys.modules["laws"].K = 5.0
    assert [run(other), run("a/m.py"), run(other)] == [5, 5, 5]
    cases({"shared/laws.py": "K = 30.0"})
    for name in other, "a/m.py":
        with pytest.raises(eb.InputError, match="has been edited"):
            run(name)
    importlib.reload(sys.modules["laws"])
    assert [run("a/m.py"), run(other)] == [30, 30]


def test_an_edit_to_the_module_of_a_model_is_noticed(cases, forward, tmp_path):
    sys.path.append(str(tmp_path))
    cases({"laws.py": "K = 2.0"})
    assert forward("laws:f", {}, interpret=True).misfit == 2
    cases({"laws.py": "K = 30.0"})
    with pytest.raises(eb.InputError, match="has been edited"):
        eb.trace("laws:f", {})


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


def test_a_neighbour_that_holds_another_models_version_is_refused(cases):
    models = {f"m{k}.py": adds(f"v{k}") + "from physics import K" for k in "23"}
    laws = {f"v{k}/laws.py": f"K = {k}.0" for k in "23"}
    run = cases(models | laws | {"physics.py": "from laws import K", "n.py": models["m2.py"]})
    assert [run("m2.py"), run("n.py")] == [2, 2]
    with pytest.raises(eb.InputError, match="for another model"):
        run("m3.py")
    importlib.reload(sys.modules["physics"])
    assert run("m3.py") == 3


def test_an_edited_model_keeps_its_modules_unless_it_adds_another_folder(cases):
    cases({f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert cases({"m.py": adds("v2") + "from laws import K"})("m.py") == 2
    sys.modules["laws"].K = 5.0
    assert cases({"m.py": adds("v2") + "from laws import K  # Edited"})("m.py") == 5
    assert cases({"m.py": adds("v3") + "from laws import K"})("m.py") == 3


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
    assert run("m.py") == 3
    neighbour = sys.modules["paths"]
    assert [run("n.py"), run("m.py")] == [3, 3]
    assert sys.modules["paths"] is neighbour


@pytest.mark.parametrize(
    ("model", "line", "helper"),
    [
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
    with pytest.raises(eb.InputError, match=f"{helper} has been edited"):
        eb.trace(f"{model}:f", {})


def test_a_neighbour_holds_another_models_version_after_a_third_has_run(cases):
    models = {f"a/m{k}.py": adds(f"v{k}") + "from physics import K" for k in "23"}
    laws = {f"a/v{k}/laws.py": f"K = {k}.0" for k in "23"}
    run = cases(models | laws | {"a/physics.py": "from laws import K", "b/m.py": "K = 7.0"})
    assert [run("a/m2.py"), run("b/m.py")] == [2, 7]
    with pytest.raises(eb.InputError, match="for another model"):
        run("a/m3.py")


def test_a_module_that_shadows_a_neighbour_stays_with_its_model(cases):
    models = dict.fromkeys(["a/m.py", "a/n.py", "b/m.py"], "import paths\nfrom laws import K")
    laws = {"a/laws.py": "K = 9.0", "a/v/laws.py": "K = 2.0", "b/v/laws.py": "K = 3.0"}
    run = cases(models | laws | dict.fromkeys(["a/paths.py", "b/paths.py"], adds("v")))
    assert [*map(run, ["a/m.py", *models])] == [2, 2, 2, 3]


def test_a_neighbour_does_not_pass_for_the_module_that_a_model_puts_first(cases):
    models = {"m.py": "from laws import K", "n.py": adds("v") + "from laws import K"}
    run = cases(models | {"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"})
    assert run("m.py") == 2
    with pytest.raises(eb.InputError, match="but this model would get"):
        run("n.py")
    importlib.reload(sys.modules["laws"])
    assert run("n.py") == 3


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
        pytest.param(
            f"from sys import path\n{PUT[4:]}",
            3,
            marks=pytest.mark.xfail(strict=True, reason="alias"),
        ),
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
    assert run("a/m.py") == 3
    sys.modules["paths"].note = "set by the user"
    assert [run("a/n.py"), run("a/m.py")] == [3, 3]
    assert sys.modules["paths"].note


def test_a_refusal_for_a_namesake_holds_when_the_model_is_run_again(cases, tmp_path):
    sys.path += [str(tmp_path / "v2"), str(tmp_path / "v3")]
    files = {"m.py": "import paths\n" + adds("v2"), "n.py": adds("v2") + "import paths\n"}
    files = {name: f"{text}from laws import K" for name, text in files.items()}
    run = cases(files | {"paths.py": adds("v3")} | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert run("m.py") == 2
    for _ in range(2):
        with pytest.raises(eb.InputError, match="but this model would get"):
            run("n.py")


@pytest.mark.parametrize(
    "lines",
    ["sys.path.append(str(here / 'v2'))", "sys.path.remove(str(here / 'v3'))\n" + adds("v3")],
)
def test_a_model_leaves_the_callers_path_in_its_order(cases, tmp_path, lines):
    sys.path += [str(tmp_path / "v2"), str(tmp_path / "v3")]
    models = {"m.py": f"{lines}\nK = 1.0", "n.py": "from laws import K", "o.py": "K = 1.0"}
    run = cases(models | {f"v{k}/laws.py": f"K = {k}.0" for k in "23"})
    assert [*map(run, ["m.py", "o.py", "m.py", "n.py"])] == [1, 1, 1, 2]


def calm_and_storm(cases):
    models = dict.fromkeys(
        ["calm/m.py", "storm/m.py"], "sys.path.append(str(here / '../src'))\nfrom physics import K"
    )
    laws = {"src/laws.py": "K = 2.0", "storm/laws.py": "K = 3.0"}
    run = cases(models | laws | {"src/physics.py": "from laws import K"})
    assert run("calm/m.py") == 2
    return run


def test_a_shared_default_does_not_pass_for_a_cases_own_module(cases):
    run = calm_and_storm(cases)
    with pytest.raises(eb.InputError, match="but this model would get"):
        run("storm/m.py")
    for name in "laws", "physics":
        importlib.reload(sys.modules[name])
    assert run("storm/m.py") == 3


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="the user may have set values in it")
def test_a_case_may_replace_a_shared_default_that_another_has_used(cases):
    assert calm_and_storm(cases)("storm/m.py") == 3


ORDER_UNSEEN = pytest.mark.xfail(
    strict=True, raises=eb.InputError, reason="the path may have changed"
)


@pytest.mark.parametrize("first", ["", pytest.param("STEPS = 1\n", marks=ORDER_UNSEEN)])
def test_a_namesake_in_a_folder_that_is_added_later_is_no_matter(forward, cases, tmp_path, first):
    cases({"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"})
    sys.path.insert(0, str(tmp_path))
    importlib.import_module("laws")
    (tmp_path / "m.py").write_text(
        f"{first}import sys, ebbtide, laws\nsys.path.insert(0, {str(tmp_path / 'v')!r})\n"
        "def f(comm, inputs): ebbtide.add_misfit(laws.K)"
    )
    assert forward(f"{tmp_path}/m.py:f", {}, interpret=True).misfit == 2


def test_a_library_outside_the_environment_is_not_the_users(cases, tmp_path, monkeypatch):
    cases({"laws.py": "", "physics/__init__.py": "", "physics-1.dist-info/METADATA": ""})
    (tmp_path / "physics-1.dist-info/RECORD").write_text("physics/__init__.py,,\n")
    sys.path.append(str(tmp_path))
    monkeypatch.setattr(user_modules, "USUAL", {str(tmp_path.resolve())})
    names = {importlib.import_module(name).__name__ for name in ("laws", "physics")}
    assert names & user_modules.homes().keys() == {"laws"}


def test_a_module_may_have_the_name_of_one_of_pythons(cases, tmp_path, monkeypatch):
    monkeypatch.setitem(sys.modules, "wave", None)  # So that it is put back.
    del sys.modules["wave"]
    models = dict.fromkeys(["a/m.py", "b/m.py"], "from wave import K")
    run = cases(models | {"a/wave.py": "K = 2.0", "b/wave.py": "K = 3.0"})
    assert [run("a/m.py"), run("b/m.py")] == [2, 3]
    (tmp_path / "b/wave.py").write_text("K = 40.0")
    with pytest.raises(eb.InputError, match="has been edited"):
        run("b/m.py")


def test_a_library_does_not_pass_for_a_neighbour_nor_hide_an_edit(cases, tmp_path, monkeypatch):
    files = {"lib/laws.py": "K = 2.0", "lib/laws-1.dist-info/RECORD": "laws.py,,\n"}
    run = cases(files | {"case/m.py": "from laws import K", "case/laws.py": "K = 3.0"})
    sys.path.append(str(tmp_path / "lib"))
    monkeypatch.setattr(user_modules, "USUAL", {str(tmp_path.resolve() / "lib")})
    importlib.import_module("laws")
    assert run("case/m.py") == 3
    (tmp_path / "lib/laws.py").write_text("K = 40.0")
    with pytest.raises(eb.InputError, match="has been edited"):
        eb.trace("laws:f", {})


def test_an_import_in_a_function_is_not_one_of_the_first(forward, cases, tmp_path):
    laws = {"laws.py": "K = 2.0", "v/laws.py": "K = 3.0"}
    cases(laws | {"physics.py": "def k():\n    from laws import K\n    return K"})
    model = "import sys, ebbtide, physics\n{}\ndef f(comm, inputs): ebbtide.add_misfit(physics.k())"
    (tmp_path / "m.py").write_text(model.format(""))
    (tmp_path / "n.py").write_text(model.format(f"sys.path.insert(0, {str(tmp_path / 'v')!r})"))
    assert forward(f"{tmp_path}/m.py:f", {}, interpret=True).misfit == 2
    with pytest.raises(eb.InputError, match="but this model would get"):
        forward(f"{tmp_path}/n.py:f", {}, interpret=True)


def test_a_model_that_adds_a_namesake_may_run_twice(forward, cases, tmp_path):
    cases({"laws.py": "K = 2.0", "v/laws.py": "K = 3.0", "case/physics.py": ""})
    sys.path.append(str(tmp_path))
    importlib.import_module("laws")
    (tmp_path / "case/m.py").write_text(
        f"import sys, ebbtide, laws\nsys.path.insert(0, {str(tmp_path / 'v')!r})\n"
        "def f(comm, inputs): ebbtide.add_misfit(laws.K)"
    )
    assert [forward(f"{tmp_path}/case/m.py:f", {}, interpret=True).misfit for _ in "12"] == [2, 2]


def test_a_helper_may_have_a_very_long_formula(cases):
    laws = f"def k(x): return {' + '.join(1200 * 'x')}\nK = k(1.0)"
    assert cases({"m.py": "from laws import K", "laws.py": laws})("m.py") == 1200


UNUSED = pytest.mark.xfail(strict=True, raises=eb.InputError, reason="it may be an attribute")


@pytest.mark.parametrize(
    "lines",
    [
        "K = 2.0\nif __name__ == '__main__':\n    import physics.plots",
        pytest.param("from physics import K", marks=UNUSED),
    ],
)
def test_an_edit_to_a_module_that_the_model_does_not_use_is_no_matter(cases, tmp_path, lines):
    run = cases({"m.py": lines, "physics/__init__.py": "K = 2.0", "physics/plots.py": ""})
    sys.path.append(str(tmp_path))
    importlib.import_module("physics.plots")
    (tmp_path / "physics/plots.py").write_text("WIDTH = 8")
    assert run("m.py") == 2


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="Python has not run the file again")
def test_a_function_may_be_brought_up_to_date_in_place(cases, tmp_path):
    """As IPython's `autoreload` does."""
    run = cases({"m.py": "import laws\nK = laws.k()", "laws.py": "def k(): return 2.0"})
    assert run("m.py") == 2
    cases({"laws.py": "def k(): return 30.0"})
    sys.modules["laws"].k.__code__ = (lambda: 30.0).__code__
    assert run("m.py") == 30


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="a new Python would get the other")
def test_the_caller_may_put_a_namesake_first_between_two_runs(cases, tmp_path):
    run = cases({"case/m.py": "from laws import K", "laws.py": "K = 2.0", "v/laws.py": "K = 2.0"})
    sys.path.append(str(tmp_path))
    importlib.import_module("laws")
    sys.path.insert(0, str(tmp_path / "v"))
    assert run("case/m.py") == 2
