"""The earliest format kept the recorded outages among those that the file states."""

import json

import pytest
from tieline.client import Gateway

from tests.cluster.rig import write_json
from tests.upgrade.fixture import unpacked

RECORDED = {"from": "2020-03-01T06:00:00Z", "until": "2020-03-01T07:00:00Z"}


@pytest.mark.xdist_group("eb95a54")
@pytest.mark.parametrize("is_stated", [False, True])
def test_a_file_ends_only_the_outages_that_it_has_stated(tmp_path, is_stated):
    with unpacked("eb95a54", tmp_path) as old:
        south = old.study / "areas/south.json"
        file = json.loads(south.read_bytes())
        write_json(south, file | {"outages": {"unit-1": RECORDED} if is_stated else {}})
        assert "south" not in old("up", old.study).stderr
        assert old("load", "--keep", "areas/east.json").status == 0  # That was revised.
        write_json(south, file | {"outages": {}, "reserves": 1})
        assert old("load").status == 0
        with Gateway(old.cluster.endpoint("south")) as gateway:
            held = json.loads(gateway.area().json)
        assert [*held.get("recorded_outages", {})] == ([] if is_stated else ["unit-1"])
