"""Units and ties that fail, from the command line against real nodes."""

import json
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from typing import Any

import pytest
from tieline.study import read_result
from tieline.study.times import time_text

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import BASIN, NORTH, Rig, write_json

pytestmark = pytest.mark.xdist_group("outages")

# The periods are whole days, of which two have begun. Midnight may pass at any point of the test,
# and begin a third. Only the last run leaves its first period to the clock, and it allows for that.
DAYS, DAY = 8, timedelta(days=1)
START = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0) - DAY


def area(start: datetime, ties: list[str], **units: Any) -> dict[str, Any]:
    network = {
        "load_share": {"bus": 1},
        "lines": {},
        "generator_bus": dict.fromkeys(units, "bus"),
        "tie_bus": dict.fromkeys(ties, "bus"),
    }
    series = {"start": time_text(start), "time_periods": 2 * DAYS, "demand": 150, "reserves": 0}
    return series | {"thermal_generators": units, "network": network}


def write_study(rig: Rig, start: datetime, *ties: str) -> None:
    """The north has cheap coal, so each tie carries all that it can to the basin."""
    tie = {"from": NORTH, "to": BASIN, "limit_mw": 40, "ramp_mw": 10, "flow_t0_mw": 40}
    frame = {"periods": DAYS, "period_minutes": 1440, "start": time_text(start)}
    coal, gas, oil = (unit_document(0, 400, price) for price in (10, 20, 50))
    grid = frame | {"areas": [NORTH, BASIN], "ties": dict.fromkeys(ties, tie)}
    write_json(rig.study / "grid.json", grid)
    write_json(rig.study / f"areas/{NORTH}.json", area(start, [*ties], coal=coal, gas=gas))
    write_json(rig.study / f"areas/{BASIN}.json", area(start, [*ties], oil=oil))


@pytest.fixture(scope="module")
def rig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Rig]:
    rig = Rig(tmp_path_factory.mktemp("outages"), 1, "--replicas", 1)
    for generated in rig.study.glob("scenarios/**/*.json"):
        generated.unlink()
    write_study(rig, START, "east", "west", "old")
    write_json(rig.study / "scenarios/wide/grid.json", {"ties": {"east": {"limit_mw": 40}}})
    with rig.running():
        yield rig


def run(rig: Rig, *options: object) -> tuple[dict[str, Any], dict[str, list[int]]]:
    """The report, and the output of the north's coal unit beside each tie's flow."""
    report = rig.run("--out", out := rig.new_result(), *options).json()
    result = read_result(out)
    coal = json.loads(result.plan_json[NORTH])["thermal"]["coal"]["mw"]
    series = {"coal": coal, **result.flows_mw}
    return report, {name: [round(mw) for mw in row] for name, row in series.items()}


def test_outages_last_through_loads_scenarios_and_rolls(rig: Rig) -> None:
    # With no version yet, the periods are those of the grid.
    recorded = rig("outage", "coal", "--area", NORTH, "--from", 5, "--json").json()
    assert recorded["outages"] == {"coal": [{"from": time_text(START + 5 * DAY)}]}
    rig("outage", "coal", "--area", NORTH, "--from", 12, "--until", 13, "--json").json()
    _, first = run(rig)
    assert (first["east"], first["coal"]) == ([40] * DAYS, [270] * 5 + [0] * 3)

    rig("outage", "easst", "--from", 4).assert_bad_input("did you mean 'east'")
    rig("outage", "east", "--from", 4, "--json").json()
    report, tripped = run(rig, "--scenario", "wide", "--from-period", 4)
    assert (tripped["east"], report["warnings"]) == ([40] * 4 + [0] * 4, [])

    # Tomorrow's files have lost a tie, and the areas have forgotten where it was.
    write_study(rig, START + DAY, "east", "west")
    assert rig("load").status == 0
    report, rolled = run(rig, "--start", time_text(START + DAY), "--from-period", 2)
    assert (rolled["east"], rolled["old"]) == ([40] * 3 + [0] * 5, [40] * 2 + [0] * 6)
    assert rolled["coal"][3:] == [190, 0, 0, 0, 0]
    assert "drops scenario" in report["warnings"][0]

    listed = rig("outage", "--json").json()
    assert (len(listed["areas"][NORTH]["outages"]["coal"]), [*listed["ties"]]) == (2, ["east"])
    assert rig("outage", "east", "--over", "--json").json() == {"ties": {}}
    booked = [{"from": time_text(START + 12 * DAY), "until": time_text(START + 13 * DAY)}]
    ended = rig("outage", "coal", "--area", NORTH, "--over", "--json").json()
    assert ended["outages"] == {"coal": booked}

    report, repaired = run(rig)
    kept = report["from_period"]
    assert kept == (datetime.fromisoformat(report["submitted"]) - START) // DAY
    assert all(repaired[name][:kept] == row[:kept] for name, row in rolled.items())
    assert (repaired["east"][-1], repaired["coal"][-1]) == (40, 230)
