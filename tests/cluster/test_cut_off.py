"""The commands of an area that has a standing vote, and so cannot name the latest version alone."""

from pathlib import Path

from tieline.generate import Networks, Settings, generate

from tests.cluster.rig import NORTH, Rig, tieline, write_json
from tests.cluster.test_absence import GATEWAY, read


def test_an_outage_counts_periods_as_the_plan_in_force_does(tmp_path: Path) -> None:
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study, start = tmp_path / "three-days", {"start": "2100-01-01T00:00Z"}
    generate(rig.study, Settings(2, (8, 10), ties=1, periods=72, networks=Networks.NONE))
    write_json(rig.study / "grid.json", read(rig.study, "grid.json") | start | {"periods": 48})
    for file in rig.study.glob("areas/*"):
        write_json(file, read(file.parent, file.name) | start | {"standing_vote": True})
    unit = min(read(rig.study, f"areas/{NORTH}.json")["thermal_generators"])
    own = "--dir", rig.folder / "credentials/areas" / NORTH, "--json"
    with rig.running():
        rig.run("--improve-for", "0s").json()
        assert rig("status", "--json").json()["standing_votes"][NORTH]["covers_next_roll"]
        with rig.paused(GATEWAY):
            rolled = rig.run("--allow-hold", "--start", "2100-01-02T00:00Z").json()
        assert rolled["absent"] == [NORTH]
        assert tieline("schedule", *own).json()["version"] == 2
        rig.kill("coordinator-0")
        outages = tieline("outage", unit, "--from", 3, *own).json()["outages"]
        assert outages == {unit: [{"from": "2100-01-02T03:00:00Z"}]}
        assert tieline("status", *own).json(4)["standing_votes"][NORTH]["versions_left"] is None
