"""Models, plans, jobs and results say what matters, and a user's text stays text."""

from xml.etree import ElementTree

import pytest

import ebbtide as eb

NAME = "<b>a&b"
INPUTS = {NAME: [1.0, 2.0]}


def model(comm, inputs):
    eb.default_wrt(NAME)
    eb.add_misfit(inputs[NAME] ** 2 + inputs.get("offset", 0.0))


def shown(thing):
    """The text of its HTML, which must be well formed, and have no markup but its own."""
    page = ElementTree.fromstring(thing._repr_html_())
    assert {part.tag for part in page.iter()} <= {"table", "tr", "th", "td", "pre"}
    assert " ".join(page.itertext()).split() == repr(thing).split()
    return page.tag, " ".join(repr(thing).split())


def test_models_plans_and_results_are_tables(gradient):
    traced = eb.trace(model, INPUTS, ranks=2)
    for thing, facts in [
        (traced, ["model test_summaries.py:model", f"inputs {NAME} [2]", "without offset"]),
        (eb.plan(traced, INPUTS), ["ranks 2", f"gradient {NAME}"]),
        (gradient(traced, INPUTS), ["test_summaries.py:model, on 2 ranks", "misfit 5.0", NAME]),
    ]:
        tag, text = shown(thing)
        assert tag == "table"
        assert [fact for fact in facts if fact not in text] == []


def test_a_listing_keeps_its_columns():
    tag, text = shown(eb.inspect(model, INPUTS))
    assert tag == "pre"
    assert NAME in text


def test_jobs(tmp_path):
    with eb.Cluster(dir=tmp_path) as cluster:
        assert shown(eb.list_jobs(cluster=cluster)) == ("table", "no jobs")
        job = eb.submit(model, INPUTS, cluster=cluster, series=NAME, interpret=True)
        for thing in (job.wait(progress=False), job, eb.list_jobs(cluster=cluster)):
            tag, text = shown(thing)
            assert tag == "table"
            assert {job.id, NAME, "5.0", "saved"} <= set(text.split())
    assert "stage not known: this cluster connection is closed" in shown(job)[1]
    with pytest.raises(eb.Error, match="closed"):
        job.status()
