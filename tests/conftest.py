import signal

import holds
import pytest
from by_hand import starter
from harness import Desk, ask, ebbtide

# A shell's background job ignores Ctrl-C, and so would the programs that these tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="session", autouse=True)
def hold_file(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("EBBTIDE_HOLD", str(tmp_path_factory.mktemp("hold") / "steps"))
        yield


@pytest.fixture(autouse=True)
def no_hold():
    holds.file().unlink(missing_ok=True)


@pytest.fixture(scope="session")
def store(tmp_path_factory):
    """Shared, so that kernels are compiled once. Jobs pass --fresh."""
    return tmp_path_factory.mktemp("store")


@pytest.fixture
def desk(tmp_path, store):
    return Desk(tmp_path, store)


@pytest.fixture(scope="module")
def shared_desk(tmp_path_factory, store):
    return Desk(tmp_path_factory.mktemp("desk"), store)


@pytest.fixture
def empty_desk(tmp_path, tmp_path_factory):
    """With a store of its own."""
    return Desk(tmp_path, tmp_path_factory.mktemp("store"))


@pytest.fixture
def own_kernels(monkeypatch):
    """For a test whose workload includes rustc's. It takes no kernels that others have built."""
    monkeypatch.delenv("RUSTC", raising=False)


@pytest.fixture
def node(tmp_path, monkeypatch):
    """Starts nodes by hand, in the working folder."""
    monkeypatch.chdir(tmp_path)
    with starter() as start:
        yield start


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    try:
        ask("up", nodes=3, dir=folder)
        yield folder
    finally:
        ebbtide("down", dir=folder)
