"""An area's files change just before it goes absent, and periods end before it returns.

The old plan knows nothing of those files, so it cannot say what the stores did in these periods.
"""

import json
import time
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

import pytest
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, write_json
from tests.cluster.test_absence import GATEWAY
from tests.cluster.test_measurements import AREA, LAKE
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("stores after a return")  # They share one cluster.

PERIOD, PERIODS = timedelta(seconds=3), 200
HOURS = PERIOD / timedelta(hours=1)
CHARGE_MWH = 0.1  # in each period, which it needs for its final level
BATTERY = {"charge_mw": CHARGE_MWH / HOURS, "discharge_mw": 1}
BATTERY |= {"capacity_mwh": 50, "initial_mwh": 0, "final_mwh": CHARGE_MWH * PERIODS}


class Return(NamedTuple):
    stores: dict[str, Any]  # in the first version after it
    charging_periods: int  # those that began before the outage was both known and under way


@pytest.fixture(scope="module")
def returned(tmp_path_factory) -> Return:
    rig = Rig(folder := tmp_path_factory.mktemp("return"), 1, "--replicas", 1)
    start = datetime.fromtimestamp(time.time() // PERIOD.seconds * PERIOD.seconds, UTC)

    def begun() -> int:
        return (datetime.now(UTC) - start) // PERIOD + 1

    def run(first: int, *options: object) -> Any:
        return rig.run("--improve-for", "0s", "--from-period", first, *options).json()

    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    times = {"start": start.isoformat(), "period_minutes": 60 * HOURS}
    ties = {"east": {"from": NORTH, "to": BASIN, "limit_mw": 40}}
    grid = {"periods": PERIODS, "areas": [NORTH, BASIN], "ties": ties}
    area = AREA | {"start": start.isoformat(), "time_periods": PERIODS}
    area["thermal_generators"] = {"gas": unit_document(0, 400, 20 * HOURS)}  # The lake is dearer.
    voting = area | {"standing_vote": True, "storage": {"battery": BATTERY}}
    write_json(rig.study / "grid.json", grid | times)
    write_json(rig.study / f"areas/{BASIN}.json", area)
    write_json(rig.study / f"areas/{NORTH}.json", voting)
    write_json(added := folder / "added.json", {"storage": {"lake": LAKE}})
    with rig.running():
        run(0)
        out_from = begun() + 1
        rig("outage", "battery", "--area", NORTH, "--from", out_from, "--json").json()
        rig("revise", added, "--patch", "--area", NORTH, "--json").json()
        adopted_from = rig("adopt", "--area", NORTH, "--json").json()["from_period"]
        with rig.paused(GATEWAY):
            charging_periods = max(out_from, adopted_from, begun())
            assert run(charging_periods, "--allow-hold")["absent"] == [NORTH]
            eventually(lambda: begun() > charging_periods + 2)
        eventually(lambda: rig("schedule", "--version", 2, "--out", rig.new_result()).status == 0)
        run(begun(), "--out", out := rig.new_result())
    return Return(json.loads(read_result(out).plan_json[NORTH])["storage"], charging_periods)


def test_a_battery_has_not_charged_during_its_outage(returned: Return) -> None:
    level_mwh = returned.stores["battery"]["level_mwh"][-1]
    assert 0 < level_mwh <= CHARGE_MWH * returned.charging_periods + 1e-3


def test_a_store_that_was_added_keeps_its_level(returned: Return) -> None:
    assert returned.stores["lake"]["level_mwh"][-1] == pytest.approx(LAKE["initial_mwh"])
