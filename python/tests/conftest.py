import pytest

import ebbtide as eb


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with eb.Cluster(dir=tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def runner(run, cluster):
    defaults = {"cluster": cluster, "fresh": True, "threads": 2, "progress": False}
    return lambda model, inputs, **options: run(model, inputs, **defaults | options)


@pytest.fixture(scope="session")
def gradient(cluster):
    """`eb.gradient` on a private cluster, never answered from its store."""
    return runner(eb.gradient, cluster)


@pytest.fixture(scope="session")
def forward(cluster):
    return runner(eb.forward, cluster)
