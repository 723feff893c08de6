import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from tests.known_issues import excuses_too_much

ROOT = Path(__file__).parents[1]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if any(map(excuses_too_much, item.iter_markers("xfail"))):
        raise pytest.UsageError("mark an open bug with `known_issue`, from tests/known_issues.py")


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
