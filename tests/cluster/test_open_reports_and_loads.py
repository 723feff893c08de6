"""Open bugs of the benefit report, and of refusals for a tie's ramp."""

import json

import pytest

from tests.cluster.rig import Rig, write_json
from tests.cluster.test_benefit import DAYS, HOURS, pglib_south, pypsa_south, report, write_study
from tests.known_issues import expect, known_issue

pytestmark = pytest.mark.long


@pytest.fixture
def rig(tmp_path):
    return Rig(tmp_path, 1, "--replicas", 1)


def test_the_baseline_has_not_used_its_budget_while_a_generator_was_out(rig):
    """South needs 200 MW, and its budget allows coal at that output for two periods."""

    def south(demand_mw):
        coal = {"bus": "bus", "p_nom": 200, "carrier": "coal"}
        generators = {
            "coal": coal | {"marginal_cost": [10, 10, *[20] * 6]},
            "hydro": {"bus": "bus", "p_nom": 400, "marginal_cost": 70},
        }
        return pypsa_south(demand_mw) | {
            "generators": generators,
            "carriers": {"coal": {"co2_emissions": 1}},
            "global_constraints": {"co2": {"sense": "<=", "constant": 2 * HOURS * 200}},
        }

    write_study(rig.study, south)
    with rig.running():
        rig.run().json()
        assert rig("outage", "coal", "--area", "south", "--from", 0, "--until", 2).status == 0
        rig.run("--from-period", 2).json()
        found = report(rig, "south", end=DAYS[2])
    later = sum(each["baseline_cost"] for each in found["periods"] if each["version"] == 2)
    expect(later == pytest.approx(HOURS * 200 * (2 * 20 + 4 * 70), abs=10), later)


@known_issue(
    "known issue B2962: If a tie cannot ramp from its `flow_t0_mw` into new limits, a further run "
    "from period 0 of the first horizon is refused in the name of an area, and not of that tie."
)
def test_a_second_run_on_the_first_horizon_names_a_tie_that_cannot_ramp(rig):
    write_study(rig.study, pglib_south)
    grid = json.loads((path := rig.study / "grid.json").read_text())
    grid["ties"]["link"] |= {"ramp_mw": 10, "flow_t0_mw": 80}
    write_json(path, grid)
    with rig.running():
        rig.run().json()
        grid["ties"]["link"]["limit_mw"] = 20
        write_json(path, grid)
        assert rig("load").status == 0
        reason = rig.run("--from-period", 0).json(status=3)["reason"]
    expect("link" in reason, reason)
