"""Two parties that have admitted each other, and have no nodes yet."""

from contextlib import closing

import pytest

from tests.deploy.parties import Organisation


@pytest.fixture
def parties(tmp_path):
    with (
        closing(Organisation(tmp_path / "service", None)) as service,
        closing(Organisation(tmp_path / "north", "north")) as north,
    ):
        service.found(1)
        north.found(1)
        north.admit(service)
        service.admit(north)
        yield service, north
