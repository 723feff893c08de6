"""A run starts from what was committed, whatever the versions in between were made under.

The north is cheap and the south is dear, so the tie between them rises by its whole ramp of 20 MW.
"""

from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path
from typing import Any

import pytest
from tieline.area.model.plan import Plan
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import tieline, write_json

pytestmark = pytest.mark.xdist_group("starting-state")  # They share one cluster.

LINK = {"from": "north", "to": "south", "limit_mw": 300, "ramp_mw": 20, "flow_t0_mw": 60}
GRID = {"periods": 4, "areas": ["north", "south"], "start": "2090-01-01T00:00:00Z"}
RUNNING = {"unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0, "power_output_t0": 300}
SLOW = {"ramp_down_limit": 50, "ramp_shutdown_limit": 120, "time_down_minimum": 4}
CLOSED = {"limit_mw": 0, "reverse_limit_mw": 0, "ramp_mw": None}
PATCHES: dict[str, tuple[str, Any]] = {
    "narrow": ("grid", {"ties": {"link": {"limit_mw": 30}}}),
    "trip": ("grid", {"ties": {"link": CLOSED}}),
    "no-tie": ("grid", {"ties": {"link": None}}),
    "no-unit": ("areas/south", {"thermal_generators": {"base": None}}),
    "unit-loss": ("areas/south", {"thermal_generators": {"base": {"power_output_maximum": 0}}}),
}
_DAYS = count(1)


class Pair:
    """A cluster. Each test has a day of its own. Only the first ramps from `flow_t0_mw`."""

    def __init__(self, folder: Path) -> None:
        self.study, self.cluster, self.out = folder / "study", folder / "cluster", folder / "out"
        self.day = datetime(2090, 1, 1, tzinfo=UTC)
        self.report: Any = None

    def __call__(self, *arguments: object) -> Any:
        return tieline(*arguments, "--dir", self.cluster, "--json").json()

    def at(self, hour: int) -> str:
        return (self.day + timedelta(hours=hour)).isoformat()

    def run(self, hour: int, *options: object) -> Any:
        """The tie's flows, over the horizon that begins at an hour of the test's day."""
        timing = "--deadline", "60s", "--start", self.at(hour)
        self.report = self("run", *timing, "--out", self.out, *options)
        return pytest.approx(list(read_result(self.out).flows_mw.get("link", [])), abs=0.01)

    def plan(self, area: str) -> Plan:
        return Plan.from_json(area, 4, read_result(self.out).plan_json[area])


@pytest.fixture(scope="module")
def running(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pair]:
    pair = Pair(tmp_path_factory.mktemp("pair"))
    base = unit_document(100, 300, 10, **RUNNING | SLOW)
    for area, price, more in ("north", 20, {}), ("south", 60, {"base": base}):
        units = {"gas": unit_document(0, 1000, price, must_run=1, **RUNNING)} | more
        file = {"time_periods": 4, "demand": 700, "reserves": 0, "thermal_generators": units}
        write_json(pair.study / f"areas/{area}.json", file)
    write_json(pair.study / "grid.json", GRID | {"ties": {"link": LINK}})
    for scenario, (name, patch) in PATCHES.items():
        write_json(pair.study / f"scenarios/{scenario}/{name}.json", patch)
    try:
        pair("up", pair.study, "--replicas", 1, "--improve-for", "0s")
        yield pair
    finally:
        tieline("down", "--dir", pair.cluster)


@pytest.fixture
def pair(running: Pair) -> Pair:
    running.day = datetime(2090, 1, 1, tzinfo=UTC) + timedelta(days=next(_DAYS))
    return running


@pytest.mark.in_order  # It ramps from `flow_t0_mw`, so no version may come before it.
def test_a_version_under_a_scenario_does_not_change_what_came_before_its_horizon(
    pair: Pair,
) -> None:
    assert pair.run(0) == [80, 100, 120, 140]
    for scenario in PATCHES:
        pair.run(4, "--scenario", scenario)
        assert pair.run(4, "--what-if") == [160, 180, 200, 220], scenario
        assert pair.plan("south").thermal["base"].output_mw.tolist() == [300] * 4, scenario


def test_a_tie_that_a_version_lacks_carried_nothing(pair: Pair) -> None:
    pair.run(0, "--scenario", "no-tie")
    assert pair.run(4) == [20, 40, 60, 80]


def test_a_tie_whose_ends_are_swapped_goes_on_from_the_same_flow(pair: Pair) -> None:
    def load(link: dict[str, object]) -> None:
        write_json(pair.study / "grid.json", GRID | {"ties": {"link": link}})
        pair("load")

    assert pair.run(0, "--scenario", "narrow") == [30, 30, 30, 30]
    load(LINK | {"from": "south", "to": "north"})
    try:
        assert pair.run(4) == [-50, -70, -90, -110]
    finally:
        load(LINK)
    assert pair.run(4) == [50, 70, 90, 110]


def test_a_tie_trips_in_the_same_way_in_every_run(pair: Pair) -> None:
    pair("outage", "link", "--from", pair.at(0), "--until", pair.at(4))
    for _ in range(2):
        assert pair.run(0) == [0, 0, 0, 0]


def test_a_tie_that_is_ramping_down_for_an_outage_goes_on_doing_so(pair: Pair) -> None:
    pair("outage", "link", "--from", pair.at(3), "--until", pair.at(4))
    for first in range(3):
        assert pair.run(0, "--from-period", first) == [60, 40, 20, 0]
