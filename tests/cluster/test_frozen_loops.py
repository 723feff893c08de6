"""Runs around a held or an absent area that carries loop flows, on real processes."""

import json
from copy import deepcopy

import pytest
from tieline.reference.audit import audit
from tieline.study import read_result

from tests.cluster.rig import write_json
from tests.cluster.test_meshed_borders import rig_of
from tests.known_issues import known_issue
from tests.negotiation.meshed_studies import meshed_files
from tests.negotiation.test_border_security import detour, study_of


def revise(rig, files, area, **fields):
    files[f"areas/{area}.json"] |= fields
    write_json(patch := rig.study.with_name("patch.json"), fields)
    assert rig("revise", patch, "--patch", "--area", area).status == 0


def plan(result, area):
    return json.loads((result / f"dispatch/{area}.json").read_bytes()) | {"version": None}


def assert_secure(files, out, from_period=0, base=None):
    """The audit solves the joined network's power flow, before and after each loss."""
    study = study_of(out.with_name(f"{out.name}-study"), files)
    assert audit(study, read_result(out), from_period, base and read_result(base)).violations == ()


@pytest.mark.parametrize("state", ["held", "absent"])
def test_the_others_plan_again_around_its_flows(state, tmp_path):
    files = meshed_files(0)
    files["areas/a0.json"]["standing_vote"] = state == "absent"
    rig = rig_of(tmp_path, files, "--replicas", 1)
    first, second, third = (rig.new_result() for _ in range(3))
    with rig.running():
        rig.run("--out", first).json()
        rig.kill("a0-gateway-0" if state == "absent" else "a0-worker-0")
        demand = files["areas/a1.json"]["demand"]
        revise(rig, files, "a1", demand=[mw + 20 for mw in demand])
        assert rig.run("--allow-hold").json()[state] == ["a0"]
        earlier = deepcopy(files)
        revise(rig, files, "a1", demand=[demand[0] + 20, demand[1] - 10, demand[2] + 5])
        assert rig.run("--allow-hold", "--from-period", 1).json()[state] == ["a0"]
        rig.up()
        assert rig.run("--what-if").status == 0  # It waits for the area.
        rig.schedule("--version", 2, "--out", second)
        rig.schedule("--version", 3, "--out", third)
    assert plan(first, "a0") == plan(second, "a0") == plan(third, "a0")
    assert_secure(earlier, second, 0, first)
    assert_secure(files, third, 1, second)


def test_frozen_ties_that_end_at_one_bus_may_keep_their_distance_from_the_loop_law(tmp_path):
    files = meshed_files(19)
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        rig.commit()
        rig.kill("a1-worker-0")
        revise(rig, files, "a2", demand=[mw + 20 for mw in files["areas/a2.json"]["demand"]])
        report = rig.run("--allow-hold", "--out", out := rig.new_result()).json()
    assert report["held"] == ["a1"]
    assert_secure(files, out)


def test_a_hold_is_refused_if_its_contingencies_were_checked_beside_another_network(tmp_path):
    files = detour()
    line = {"from": "U", "to": "V", "reactance": 0.1, "limit_mw": 600}
    network = {
        "load_share": {"U": 0.5, "V": 0.5},
        "lines": {"m1": line, "m2": dict(line)},
        "generator_bus": {},
        "tie_bus": {"x": "U", "y": "V"},
    }
    files["areas/b.json"]["network"] = network
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        rig.commit()
        rig.kill("a-worker-0")
        assert rig.run("--allow-hold").json()["held"] == ["a"]
        revise(rig, files, "b", network={"lines": {"m2": {"in_service": 0}}})
        reason = rig.run("--allow-hold").json(3)["reason"]
        assert "the outside equivalent of a has changed" in reason


def test_a_hold_is_refused_if_its_flows_break_the_loop_law(tmp_path):
    files = detour([])
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        rig.commit()
        rig.kill("a-worker-0")
        network = {
            "load_share": {"U": 0.5, "V": 0.5},
            "lines": {"m": {"from": "U", "to": "V", "reactance": 0.1, "limit_mw": 600}},
            "generator_bus": {},
            "tie_bus": {"x": "U", "y": "V"},
        }
        revise(rig, files, "b", network=network)
        assert "the loop law" in rig.run("--allow-hold").json(3)["reason"]


@known_issue(
    "known issue H1635: An area that carries loop flows cannot be held or absent in a"
    " run that opens within an outage of one of those ties, if that lasts to the horizon's end"
    " and its last run opened before it. Run from a period before the outage, or with that area.",
)
def test_it_is_held_once_a_planned_outage_of_its_tie_has_begun(tmp_path):
    files = meshed_files(171031)
    assert files["grid.json"]["ties"]["t0"]["limit_mw"] == [65, 65, 0]
    with rig_of(tmp_path, files, "--replicas", 1).running() as rig:
        rig.commit()
        rig.kill("a0-worker-0")
        done = rig.run("--allow-hold", "--from-period", 2)
    if "on record for other ties" in done.stdout:
        pytest.fail(done.stdout)
    assert done.json()["held"] == ["a0"]
