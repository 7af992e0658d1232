"""Models that put folders on `sys.path`, and are run in one Python."""

import importlib
import sys

import pytest

import ebbtide as eb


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
    for name in {"laws", "paths", "physics"} & sys.modules.keys():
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
