import random
import shutil
from collections.abc import Iterator
from itertools import groupby
from pathlib import Path

import pytest
from tieline.operations.cluster import Cluster

from tests.cluster.health import await_health
from tests.cluster.rig import Rig
from tests.known_issues import excuses_too_much

ROOT = Path(__file__).parents[1]


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--shuffle", type=int, metavar="SEED", help="shuffle each file's tests")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if (seed := config.getoption("--shuffle")) is not None:
        runs = groupby(items, lambda t: t if t.get_closest_marker("in_order") else t.path)
        parts, draw = [list(tests) for _, tests in runs], random.Random(seed)
        items[:] = [item for tests in parts for item in draw.sample(tests, len(tests))]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if any(map(excuses_too_much, item.iter_markers("xfail"))):
        raise pytest.UsageError("mark an open bug with `known_issue`, from tests/known_issues.py")


@pytest.fixture(autouse=True)
def _shared_clusters_are_healthy(request: pytest.FixtureRequest) -> None:
    """Only fixtures of a wider scope have been set up before this one."""
    shared = request.node.funcargs.values()
    whole = (each for each in shared if not (isinstance(each, Rig) and each.is_left_damaged))
    for folder in {each.folder for each in whole if isinstance(each, Rig | Cluster)}:
        await_health(folder)


@pytest.fixture(scope="module")
def named_engines() -> Iterator[None]:
    """A study may name the examples' engines and the tests' own."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", f"{ROOT}:{ROOT / 'examples/valley'}:{ROOT / 'examples/engines'}")
        yield


@pytest.fixture
def tmp_path(tmp_path: Path) -> Iterator[Path]:
    """Delete the replicas' stores after each test: together they take 13 GB. The logs stay."""
    yield tmp_path
    for wal in list(tmp_path.rglob("data/*/wal")):
        shutil.rmtree(wal.parent, ignore_errors=True)
