"""Files that were fetched into a study never pass for its own edits."""

import json

import pytest
from tieline import Client

from tests.cluster.rig import Rig, write_json
from tests.cluster.test_benefit import pglib_south, write_study


@pytest.mark.parametrize(("in_python", "version"), [(False, 1), (True, 1), (True, None)])
def test_a_load_of_them_does_not_undo_going_back(tmp_path, in_python, version):
    rig = Rig(tmp_path, 1, "--replicas", 1)
    write_study(rig.study, pglib_south)
    write_json(wrong := tmp_path / "south.json", pglib_south(220))
    write_json(rig.study / "scenarios/mild/areas/south.json", {"demand": 190})
    with rig.running():
        assert rig("revise", wrong, "--area", "south").status == 0
        rig.run().json()
        if in_python:
            Client(rig.folder).files(rig.study, version=version, overwrite=True)
        else:
            assert rig("files", "--out", rig.study, "--overwrite", "--version", 1).status == 0
        assert rig("revise", "--back-to", 1, "--area", "south").status == 0
        assert rig("load").status == 0
        in_force = Client(rig.folder).files().contents
    assert json.loads(in_force["areas/south.json"])["demand"] == 200
    assert "scenarios/mild/areas/south.json" in in_force
