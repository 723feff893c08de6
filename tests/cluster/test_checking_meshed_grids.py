"""`check` accepts the valid versions of meshed grids, and `explain` names only limits that bind."""

import json
from dataclasses import replace

import pytest
from tieline.reference.audit import audit
from tieline.reference.central import solve_central
from tieline.reference.prices import wrong_prices
from tieline.study import read_result

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import tieline
from tests.cluster.test_meshed_borders import rig_of
from tests.negotiation.test_border_security import CONSENTS, study_of


def area(periods, demand_mw, price, **more):
    units = {"g": unit_document(0, 30_000, price)}
    fields = {"time_periods": periods, "demand": demand_mw, "reserves": 0}
    return fields | {"thermal_generators": units} | CONSENTS | more


def line(start, end, limit_mw=30_000):
    return {"from": start, "to": end, "reactance": 0.1, "limit_mw": limit_mw}


def pair(periods, ties, north, south):
    grid = {"periods": periods, "areas": ["north", "south"], "ties": ties}
    return {"grid.json": grid, "areas/north.json": north, "areas/south.json": south}


def two_buses(shares=(0.5, 0.5), **more):
    return {
        "load_share": dict(zip("xy", shares, strict=True)),
        "lines": {"l1": line("x", "y"), "l2": line("x", "y")},
        "generator_bus": {"g": "x"},
        "tie_bus": {"t1": "x", "t2": "y", "t3": "y"},
    } | more


def ac_ties(count, limit_mw=100):
    return {f"t{n + 1}": line("north", "south", limit_mw) for n in range(count)}


@pytest.mark.parametrize("share", [0.4996, 0.5004])
def test_an_areas_first_bus_takes_up_the_rounding_of_its_shares(tmp_path, share):
    south = area(1, 20_000, 50, network=two_buses((share, share)))
    study = study_of(tmp_path, pair(1, ac_ties(2, 4000), area(1, 100, 10), south))
    result = solve_central(study).result
    assert result
    verdict = audit(study, result)
    assert verdict.violations == ()
    assert verdict.physical_error_mw == pytest.approx(0, abs=0.01)


def test_a_links_losses_count_once_in_a_pypsa_area(tmp_path):
    link = {"from": "north", "to": "south", "kind": "hvdc", "limit_mw": 1000, "loss_factor": 0.04}
    south = {
        "solver": "pypsa",
        "share_market_flows": True,
        "tie_bus": {"t1": "x", "t2": "y", "link": "y"},
        "buses": {bus: {"v_nom": 10} for bus in "xy"},
        "lines": {"l": {"bus0": "x", "bus1": "y", "x": 0.2, "s_nom": 3000}},
        "loads": {bus: {"bus": bus, "p_set": [1000]} for bus in "xy"},
        "generators": {"oil": {"bus": "x", "p_nom": 3000, "marginal_cost": 60}},
    }
    files = pair(1, ac_ties(2, 200) | {"link": link}, area(1, 100, 10), south)
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        rig.run("--out", out := rig.new_result()).json()
    assert read_result(out).flows_mw["link"][0] > 500
    assert tieline("check", rig.study, out, "--json").json()["valid"]


@pytest.mark.parametrize("kind", ["ac", "hvdc with a ramp"])
def test_a_ties_outage_is_known_after_both_its_ends_were_held(tmp_path, kind):
    ties = ac_ties(3)
    if kind != "ac":
        ties["t3"] = {"from": "north", "to": "south", "limit_mw": 100, "ramp_mw": 10}
        ties["t3"]["flow_t0_mw"] = 100  # It has no time to ramp down.
    files = pair(4, ties, area(4, 100, 10), area(4, 500, 60))
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        assert rig("outage", "t3", "--from", 1, "--until", 3).status == 0
        rig.run().json()
        for name in "north", "south":
            rig.up()
            rig.kill(f"{name}-worker-0")
            report = rig.run("--allow-hold", "--out", out := rig.new_result()).json()
            assert report["held"] == [name]
    assert read_result(out).flows_mw["t3"][0] > 80
    done = tieline("check", rig.study, out)
    assert done.status == 0, done.stdout


def test_no_limit_of_a_tie_binds_while_it_is_out(tmp_path):
    north = area(2, 100, 10, network=two_buses())
    south = area(2, 500, 60, network=two_buses(contingencies=["l1", "l2"]))
    with rig_of(tmp_path, pair(2, ac_ties(3), north, south), "--replicas", 1).running() as rig:
        assert rig("outage", "t3", "--from", 1, "--until", 2).status == 0
        rig.run().json()
        explained = rig("explain", "--area", "south", "--period", 1, "--json").json()
    assert explained["bus_prices"]
    assert "t3" not in [each["name"] for each in explained["binding"]]


@pytest.mark.parametrize("apart_mw", [0.01, 0.4])
def test_prices_are_judged_if_two_held_neighbours_differ_on_their_tie(tmp_path, apart_mw):
    study = study_of(tmp_path, pair(1, ac_ties(1), area(1, 100, 10), area(1, 500, 60)))
    result = solve_central(study).result
    assert result
    plan = json.loads(result.plan_json["north"])
    plan["flows"]["t1"][0] -= apart_mw
    plan["thermal"]["g"]["mw"][0] -= apart_mw
    plans = {**result.plan_json, "north": json.dumps(plan).encode()}
    held = replace(result, plan_json=plans, held=("north", "south"))
    for price, rules in (10, []), (20, ["price"]):
        priced = replace(held, end_prices={"t1": {"from": [price], "to": [60]}})
        assert [each.rule for each in audit(study, priced, also=wrong_prices).violations] == rules
