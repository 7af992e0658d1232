import os
import signal

import pytest

import ebbtide as eb
from ebbtide.files import streams, unloaded

# A shell's background job ignores Ctrl-C, and so would the programs that these tests interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

# For the sake of the random models.
os.environ["EBBTIDE_VERIFY_EVERY_PASS"] = "1"

# A threshold of size may change the cost, and never the meaning. The suite `large` checks that.
if "EBBTIDE_ALL_ARE_LARGE" in os.environ:
    streams.LEAST_ELEMENTS = 2
    unloaded.FETCHED_BYTES = unloaded.HELD_BYTES = 0
    unloaded.ELEMENTS_AT_ONCE = 7


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with eb.Cluster(dir=tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def runner(run, cluster):
    defaults = {"cluster": cluster, "fresh": True, "threads": 2, "progress": False}

    def running(model, inputs, **options):
        try:
            return run(model, inputs, **defaults | options)
        except eb.InputError as error:
            # Many models here suit one rank count. `test_standing.py` tests this refusal.
            if "not compared with fewer ranks" not in str(error):
                raise
        program = eb.trace(model, inputs, ranks=options.get("ranks"), compare=False)
        return run(program, inputs, **defaults | options)

    return running


@pytest.fixture(scope="session")
def gradient(cluster):
    """`eb.gradient` on a private cluster, never answered from its store."""
    return runner(eb.gradient, cluster)


@pytest.fixture(scope="session")
def forward(cluster):
    return runner(eb.forward, cluster)
