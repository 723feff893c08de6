"""The load that ends a restore confirms nothing that its folder is known to have replaced."""

import pytest

from tests.cluster.rig import write_json
from tests.cluster.test_restored_reads import START, backed_up, replica
from tests.privacy import nodes


@pytest.mark.parametrize(("choice", "status"), [(("--replace", "areas/a.json"), 2), ((), 0)])
def test_a_revision_that_was_taken_back_does_not_return_unasked(tmp_path, choice, status):
    with backed_up(tmp_path, START) as rig:
        write_json(patch := tmp_path / "patch.json", {"demand": 350})
        assert rig("revise", patch, "--patch", "--area", "a").status == 0
        nodes.back_up(replica(rig, "a"), tmp_path / "revised")
        assert rig("load", *choice).status == 0
        nodes.restore(replica(rig, "a"), tmp_path / "revised")
        assert rig("load").status == status
        assert rig("load", "--keep", "areas/a.json").status == rig("load").status == 0
