from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from tests.chains.chain import Chain, Request
from tests.chains.cluster import LocalCluster
from tests.chains.system import PERIODS, Area, System, Tie, Unit, UnitState
from tests.cluster.rig import DEADLINE_S

DAYS = 3


@pytest.fixture
def chain(tmp_path: Path) -> Iterator[Chain]:
    """In its first version, the north's one unit serves 200 MW at home and 100 in the south."""
    coal = Unit("north", 50, 600, 600, 600, 1, 1, False, 10, 0, 0, 0, UnitState(True, 9, 300))
    gas = replace(coal, area="south", price=50)
    areas = {name: Area((200,) * DAYS * PERIODS, 0, True) for name in ("north", "south")}
    ties = {"link": Tie(("north", "south"), -100, 100, 20, 100)}
    system = System(True, areas, {"north-base": coal, "south-base": gas}, ties, standing_votes=True)
    chain = Chain(tmp_path, cluster := LocalCluster(tmp_path, None), system, DEADLINE_S)
    try:
        cluster.up()
        assert chain.run(Request(chain.latest))
        yield chain
    finally:
        cluster.down()
