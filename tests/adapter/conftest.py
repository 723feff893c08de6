import pytest


@pytest.fixture(scope="module", autouse=True)
def _engines(named_engines: None) -> None:
    """Nearly every study here names one."""
