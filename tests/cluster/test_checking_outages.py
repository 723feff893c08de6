"""`check` judges a result under the outages that its run had."""

import json

from tieline.area.model.outage_note import note_of
from tieline.v1.border_pb2 import Brief, Tie

from tests.cluster.rig import tieline, write_json
from tests.page.pair import area, grid, running_pair


def test_a_result_is_checked_under_its_recorded_outages(tmp_path):
    """Neither the unit nor the tie could ramp down in time, and the unit must otherwise run."""
    own = area(coal=20, peak=300)
    own["thermal_generators"]["coal"] |= {"must_run": 1, "ramp_shutdown_limit": 10}
    with running_pair(tmp_path, own) as rig:
        write_json(rig.study / "grid.json", grid(ramp_mw=10))
        assert rig("load").status == 0
        rig.run("--out", base := rig.new_result()).json()
        assert rig("outage", "coal", "--area", "a", "--from", 1).status == 0
        assert rig("outage", "one", "--from", 2).status == 0
        rig.run("--from-period", 1, "--out", result := rig.new_result()).json()

    def check(status):
        options = "--from-period", 1, "--base", base, "--json"
        return tieline("check", rig.study, result, *options).json(status)

    assert check(0)["outages"] == ["a/coal", "one"]
    plan = json.loads((path := result / "dispatch/a.json").read_bytes())
    coal, peak = plan["thermal"]["coal"], plan["thermal"]["peak"]
    coal["on"][3], coal["mw"][3], peak["mw"][3] = 1, peak["mw"][3], 0
    plan["flows"]["one"][3] = 0.2
    write_json(path, plan)
    violations = "\n".join(check(1)["violations"])
    assert "a/thermal/coal" in violations
    assert "a/flows/one" in violations


def test_an_update_that_keeps_a_ties_trip_is_valid(tmp_path):
    with running_pair(tmp_path, area(coal=20, peak=300)) as rig:
        write_json(rig.study / "grid.json", grid(ramp_mw=10))
        assert rig("load").status == 0
        rig.run().json()
        assert rig("outage", "one", "--from", 1).status == 0
        rig.run("--from-period", 1).json()
        rig.run("--from-period", 2, "--out", result := rig.new_result()).json()
    assert abs(json.loads((result / "schedule.json").read_bytes())["flows"]["one"][0]) > 11
    done = tieline("check", rig.study, result)
    assert done.status == 0, done.stdout


def test_an_idle_tie_to_a_held_area_is_not_noted_as_out():
    ties = [Tie(name=n, from_area="a", to_area=n, limit_mw=[0], reverse_limit_mw=[0]) for n in "bc"]
    assert list(note_of(b"{}", b"", Brief(ties=ties, held=["c"])).ties) == ["b"]
