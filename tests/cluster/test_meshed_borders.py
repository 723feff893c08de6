"""Contingencies and phase shifters at the borders, on a real cluster."""

import json
import shutil

import pytest
from tieline.reference.audit import audit
from tieline.study import read_result

from tests.cluster.rig import Rig, write_json
from tests.negotiation.meshed_studies import meshed_files, optimum
from tests.negotiation.test_border_security import detour, study_of


def rig_of(scratch, files, *options):
    rig = Rig(scratch, 1, *options)
    shutil.rmtree(rig.study)
    study_of(rig.study, files)
    return rig


def assert_best(files, out, from_period=0, base=None):
    study = study_of(out.with_name(f"{out.name}-study"), files)
    verdict = audit(study, read_result(out), from_period, base and read_result(base))
    assert verdict.violations == ()
    assert verdict.cost == pytest.approx(optimum(files, from_period), rel=5e-3)


def test_schedules_are_secure_across_failovers_and_outages(tmp_path):
    files = meshed_files(0)
    rig = rig_of(tmp_path, files, "--solve-floor", 0.1)
    with rig.running():
        run = rig.start_run("--key", "first", "--out", first := rig.new_result())
        rig.under_way("first", rounds=5)
        rig.kill(rig.leader(), rig.leader("a0"), "a1-worker-0")
        rig.up()
        run.wait().json()
        assert_best(files, first)

        # Each changes the equivalent of the other areas, from the second period on.
        assert rig("outage", "l1", "--area", "a2", "--from", 1).status == 0
        files["areas/a2.json"]["network"]["lines"]["l1"]["in_service"] = [1, 0, 0]
        assert rig("outage", "t4", "--from", 2).status == 0
        tie = files["grid.json"]["ties"]["t4"]
        for field in tie.keys() & {"limit_mw", "reverse_limit_mw"}:
            tie[field] = [tie[field], tie[field], 0]
        rig.run("--from-period", 1, "--out", second := rig.new_result()).json()
        assert_best(files, second, 1, first)


def test_a_scenario_can_change_shifts_emergency_limits_and_the_base(tmp_path):
    ties = {"x": {"shift_degrees": [3], "emergency_limit_mw": 130}, "y": {"limit_mw": 90}}
    patch = {"base_mva": 200, "ties": ties}
    rig = rig_of(tmp_path, detour() | {"scenarios/s/grid.json": patch}, "--replicas", 1)
    with rig.running():
        rig.run("--what-if", "--scenario", "s", "--out", out := rig.new_result()).json()
        rig.assert_valid(out, "s")
    # After a loss the loop has a reactance of 0.3, and the shift lets y carry 35 MW more.
    plan = json.loads((out / "dispatch/a.json").read_bytes())
    assert plan["thermal"]["cheap"]["mw"] == pytest.approx([3 * (90 + 34.9)], abs=1)


def test_a_run_is_refused_once_a_neighbour_withdraws_its_consent(tmp_path):
    rig = rig_of(tmp_path, detour(), "--replicas", 1)
    with rig.running():
        rig.commit()
        write_json(patch := tmp_path / "patch.json", {"share_equivalent": False})
        assert rig("revise", patch, "--patch", "--area", "b").status == 0
        refused = rig.run()
        assert refused.status == 2
        assert (
            "share_equivalent: must be true in the files of b," in refused.stdout + refused.stderr
        )
        assert rig.schedule()["version"] == 1


def test_status_foresees_a_missing_consent(tmp_path):
    rig = rig_of(tmp_path, detour(), "--replicas", 1)
    with rig.running():
        write_json(patch := tmp_path / "patch.json", {"share_equivalent": False})
        rig("revise", patch, "--patch", "--area", "b", "--json").json()
        status = rig("status")
        assert "share_equivalent" in status.stdout + status.stderr
