from collections.abc import Iterator

import pytest

from tests.page.room import Room


@pytest.fixture(scope="session")
def room(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Room]:
    with Room(tmp_path_factory.mktemp("page"), seed=1).furnished() as room:
        yield room
