"""`check` names only the outages that bear on a result."""

from tests.cluster.rig import tieline, write_json
from tests.page.pair import grid, running_pair


def test_check_names_no_unit_whose_outage_is_after_the_horizon(tmp_path):
    with running_pair(tmp_path) as rig:
        write_json(rig.study / "grid.json", grid() | {"start": "2090-01-01T00:00Z"})
        assert rig("load").status == 0
        rig.run().json()
        assert rig("outage", "peak", "--area", "a", "--from", "2090-02-01T00:00Z").status == 0
        rig.run("--out", result := rig.new_result()).json()
    assert not tieline("check", rig.study, result, "--json").json().get("outages")
