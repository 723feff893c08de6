"""A lake's poor turbine runs before load is shed, also in an area that carries loop flows."""

import json

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import Rig, write_json

pytest.importorskip("pypsa", reason="`make test` installs it")


@pytest.mark.parametrize("bus", ["x", "y"])
def test_nothing_is_shed_that_the_poor_turbine_can_serve(tmp_path, bus):
    """The town needs 200 MW: 78 from gas, 92 and 20 from the turbines, and 10 from neighbours."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study, turbine = tmp_path / "own", {"bus0": "water", "p_nom": 100}
    lake = {"bus": "water", "e_nom": 4000, "e_initial": 3000, "e_set": [None] * 7 + [3000]}
    valley: dict[str, object] = {
        "solver": "pypsa",
        "shedding": {"generators/shed/p": 1},
        "tie_bus": {"ab": "x", "ac": "y"},
        "buses": {"x": {}, "y": {}, "water": {}},
        "lines": {"l": {"bus0": "x", "bus1": "y", "x": 0.1, "s_nom": 900}},
        "loads": {"town": {"bus": "x", "p_set": 200}},
        "generators": {
            "gas": {"bus": "x", "p_nom": 500, "marginal_cost": 80},
            "shed": {"bus": "x", "p_nom": 500, "marginal_cost": 1000},
        },
        "links": {
            "good": turbine | {"bus1": "x", "efficiency": 0.92},
            "poor": turbine | {"bus1": bus, "efficiency": 0.2},
        },
        "stores": {"lake": lake},
    }
    neighbour: dict[str, object] = {"time_periods": 8, "demand": 50, "reserves": 0}
    neighbour["thermal_generators"] = {"g": unit_document(0, 55, 30)}
    for name, file in zip("abc", (valley, neighbour, neighbour), strict=True):
        write_json(rig.study / f"areas/{name}.json", file | {"share_market_flows": True})
    line = {"limit_mw": 100, "reactance": 0.1}
    ties = {a + b: line | {"from": a, "to": b} for a, b in ("ab", "ac", "bc")}
    write_json(rig.study / "grid.json", {"periods": 8, "areas": [*"abc"], "ties": ties})
    write_json(patch := tmp_path / "patch.json", {"generators": {"gas": {"p_nom": 78}}})
    with rig.running():
        rig.run().json()
        rig("revise", patch, "--patch", "--area", "a", "--json").json()
        rig.run("--from-period", 4, "--out", out := rig.new_result()).json()
    series = json.loads((out / "dispatch/a.json").read_text())["series"]
    assert max(series["generators/shed/p"]) < 0.25
