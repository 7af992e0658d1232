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
    for name in {"laws", "paths"} & sys.modules.keys():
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
