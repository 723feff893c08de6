from pathlib import Path

import pytest

from bench.rehearsal import build_negotiator


@pytest.fixture(scope="session")
def negotiator(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return build_negotiator(tmp_path_factory.mktemp("negotiator"))
