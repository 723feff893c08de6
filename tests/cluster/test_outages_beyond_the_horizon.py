"""`check` names only the outages that bear on a result."""

import pytest

from tests.cluster.rig import tieline, write_json
from tests.page.pair import grid, running_pair


class NeedlessOutageError(Exception):
    """It names a unit that is in service for another month."""


@pytest.mark.xfail(
    strict=True,
    raises=NeedlessOutageError,
    reason="known issue W470: a plan notes all of its area's recorded outages",
)
def test_check_names_no_unit_whose_outage_is_after_the_horizon(tmp_path):
    with running_pair(tmp_path) as rig:
        write_json(rig.study / "grid.json", grid() | {"start": "2090-01-01T00:00Z"})
        assert rig("load").status == 0
        rig.run().json()
        assert rig("outage", "peak", "--area", "a", "--from", "2090-02-01T00:00Z").status == 0
        rig.run("--out", result := rig.new_result()).json()
    outages = tieline("check", rig.study, result, "--json").json().get("outages")
    if outages == ["a/peak"]:
        raise NeedlessOutageError
    assert not outages
