from collections.abc import Iterator
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


@pytest.fixture(scope="module")
def named_engines() -> Iterator[None]:
    """A study may name the examples' engines and the tests' own."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", f"{ROOT}:{ROOT / 'examples/valley'}:{ROOT / 'examples/engines'}")
        yield
