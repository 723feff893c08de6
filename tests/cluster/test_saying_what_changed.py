"""`revise`, `load` and `validate`, as an operator sees them."""

import json

from tieline.client import Access, Gateway

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import NORTH, Rig, tieline, write_json
from tests.known_issues import expect, known_issue


def test_a_change_is_shown_and_a_tenfold_one_needs_replace(tmp_path):
    rig, forecast = Rig(tmp_path, 1, "--replicas", 3), tmp_path / "f.csv"
    rig.study = tmp_path / "own"
    points = [{"mw": mw, "cost": cost} for mw, cost in ((100, 3000), (200, 12000), (500, 18000))]
    ccgt = unit_document(100, 500, 30) | {"piecewise_production": points}
    area = {"time_periods": 2, "demand": 300, "reserves": 0, "thermal_generators": {"ccgt": ccgt}}
    ties = {"t": {"from": "a", "to": "b", "limit_mw": 100}}
    write_json(rig.study / "grid.json", {"periods": 2, "areas": ["a", "b"], "ties": ties})
    for name in "ab":
        write_json(rig.study / f"areas/{name}.json", area)
    assert "ccgt (6,750 for 12,000" in tieline("validate", rig.study).stdout

    def demand(name):
        with Gateway(Access.open(rig.folder).endpoint(name)) as gateway:
            return json.loads(gateway.area().json)["demand"]

    with rig.running():
        forecast.write_text("period,demand\n0,0.31\n1,0.29\n")
        for more in ([], ["--scenario", "s"]):
            done = rig("revise", forecast, "--area", "a", *more)
            done.assert_bad_input("f.csv", "600 MWh before, 0.6 MWh now", "--replace")
        assert demand("a") == 300
        (change,) = rig("revise", forecast, "--area", "a", "--replace", "--json").json()["changes"][
            "series"
        ]
        assert (change["series"], change["periods"], change["before"]) == ("demand", 2, 600)
        forecast.write_text("period,demand\n1,0.5\n")
        assert (
            "period 1: 0.29 MWh before, 0.5 MWh now"
            in rig("revise", forecast, "--area", "a").stdout
        )

        write_json(rig.study / "areas/b.json", area | {"demand": 3000})
        rig("load").assert_bad_input("areas/b.json", "--replace areas/b.json")
        assert demand("b") == 300
        done = rig("load", "--replace", "areas/b.json")
        assert "b: demand, in 2 periods from period 0 to period 1: 600 MWh before" in done.stdout
        assert "ccgt" in done.stderr
        assert demand("b") == 3000


@known_issue(
    "known issue B1024: `load` and `run --scenario` take a patch in scenarios/ that changes "
    "demand tenfold without asking. Load it with `revise --scenario`, which checks that.",
)
def test_a_scenarios_demand_in_gigawatts_needs_replace(tmp_path):
    with Rig(tmp_path, 1, "--replicas", 1).running() as rig:
        demand = json.loads((rig.study / f"areas/{NORTH}.json").read_text())["demand"]
        patch = {"demand": [mw / 1000 for mw in demand]}
        write_json(rig.study / f"scenarios/cold/areas/{NORTH}.json", patch)
        expect((done := rig("load")).status, "it was loaded")
        done.assert_bad_input("scenarios/cold", "--replace")
