"""The examples for programmers, and the list of metrics, are held against a real cluster."""

import re
import shutil
import sys
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

from tests.cluster.rig import Rig
from tests.docs.markdown import ROOT, blocks
from tests.docs.test_examples import run

pytestmark = pytest.mark.xdist_group("programming")  # They share one cluster.

# Python's library adds a series with the time at which each metric was created.
SAMPLE = re.compile(r"^tieline_(?!\w+_created\b)(\w+?)(?:_sum|_count|_bucket)?\b(.*)", re.M)


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("programming"), 1, "--replicas", 1).running() as rig:
        yield rig


def examples(language):
    return "".join(text for kind, text in blocks("docs/programming.md") if kind == language)


def test_the_python_examples(rig):
    assert "northmarch" in run([sys.executable, "-c", examples("python")], rig.folder.parent)


@pytest.mark.skipif(not all(map(shutil.which, ["curl", "jq"])), reason="needs curl and jq")
def test_the_http_example(rig):
    output = run(["bash", "-eu", "-o", "pipefail", "-c", examples("sh")], rig.folder.parent)
    assert all(word in output for word in ("OUTCOME_COMMITTED", '"tie"', '"thermal"')), output


def test_every_metric_that_a_node_serves_is_listed_with_its_labels(rig):
    rig.commit()
    served = set()
    for node in rig.nodes().values():
        token = Path(node["config"]).with_name("monitor.token").read_text().strip()
        request = Request(f"http://{node['monitor']}/metrics")
        request.add_header("Authorization", f"Bearer {token}")
        with build_opener(ProxyHandler({})).open(request) as response:
            text = response.read().decode()
        for name, rest in SAMPLE.findall(text):
            served.add((name, frozenset(re.findall(r"(\w+)=", rest)) - {"le"}))
    listed = re.findall(r"^- `(\w+)(.*?)`", (ROOT / "docs/api.md").read_text(), re.M)
    assert {"run_seconds", "workers", "job_seconds"} <= {name for name, _ in served}
    assert served <= {(name, frozenset(re.findall(r"\w+", labels))) for name, labels in listed}
