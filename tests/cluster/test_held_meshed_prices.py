"""A held area's frozen flows fix the angle between its ties' far ends, and so a flow next door."""

import json

import pytest

from tests.cluster.rig import Rig, tieline
from tests.known_issues import expect, known_issue
from tests.negotiation.test_joint_prices import area, study_of


def south(demand_mw):
    """Hydro at N serves the load at S over a short line, and the gas at S is idle."""
    network = {
        "load_share": {"N": 0, "S": 1},
        "lines": {"l": {"from": "N", "to": "S", "reactance": 0.0003, "limit_mw": 2000}},
        "generator_bus": {"hydro": "N", "gas": "S"},
        "tie_bus": {"n": "N", "s": "S"},
    }
    file = area(demand_mw, {"hydro": 10, "gas": 50}, network=network)
    file["thermal_generators"]["gas"]["must_run"] = 1
    return file


@pytest.mark.long
@known_issue(
    "known issue W3220: In a run that holds an area with loop flows, the other areas' prices can"
    " be far from those of a dispatch with its flows fixed. The schedule is valid, but"
    " `tieline check --prices` rejects the version."
)
def test_more_demand_behind_a_frozen_line_costs_the_price_of_the_unit_there(tmp_path):
    tie = {"from": "a", "to": "b", "reactance": 0.5, "limit_mw": 100}
    files = {
        "grid.json": {"periods": 1, "areas": ["a", "b"], "ties": {"n": tie, "s": tie}},
        "areas/a.json": south(200),
        "areas/b.json": area(20, {"oil": 60}),
        "scenarios/more/areas/a.json": south(220),
    }
    study_of(study := tmp_path / "meshed", files)
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study, out = study, rig.new_result()
    with rig.running():
        rig.commit()
        rig.kill("b-worker-0")
        assert rig.run("--allow-hold", "--scenario", "more", "--out", out).json()["held"]
    assert tieline("check", study, out, "--scenario", "more", "--json").json()["valid"]
    (price,) = json.loads((out / "schedule.json").read_bytes())["end_prices"]["s"]["from"]
    expect(price in (None, pytest.approx(50, rel=0.05)), price)
