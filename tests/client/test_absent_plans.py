"""A result lacks an area's plan of a missed version only while that area is still absent."""

import json
from pathlib import Path
from unittest.mock import MagicMock

import pytest
from tieline.cli import schedules
from tieline.client import results
from tieline.client.errors import UnavailableError
from tieline.v1.coordinator_pb2 import Schedule

MISSED = Schedule(version=3, absent_areas=["a"])
PLAN = json.dumps({"area": "a", "flows": {}}).encode()
AWAITED = UnavailableError("the area missed that version, and has yet to store its plan")


@pytest.fixture
def gateway(monkeypatch: pytest.MonkeyPatch) -> MagicMock:
    gateway = MagicMock()
    gateway.__enter__.return_value = gateway
    monkeypatch.setattr(results, "Gateway", lambda *_: gateway)
    return gateway


def test_the_plan_of_an_area_that_is_still_absent_is_left_out(gateway, tmp_path: Path, caplog):
    gateway.schedule.side_effect = gateway.plan.side_effect = UnavailableError("cut off")
    results.save_version(MagicMock(), MISSED, ["a"], tmp_path)
    assert [path.name for path in tmp_path.rglob("*.json")] == ["schedule.json"]
    assert "a is absent" in caplog.text


def test_no_result_is_written_while_an_area_that_is_back_lacks_its_plan(gateway, tmp_path: Path):
    gateway.plan.side_effect = AWAITED
    with pytest.raises(UnavailableError, match="yet to store"):
        results.save_version(MagicMock(), MISSED, ["a"], tmp_path)
    assert not any(tmp_path.iterdir())


def test_a_follower_waits_for_its_own_plan_through_a_failover(gateway, tmp_path: Path):
    gateway.schedule.side_effect = no_leader = UnavailableError("no leader")
    gateway.plan.side_effect = [no_leader, AWAITED, PLAN]
    schedules._show_persistently(MagicMock(), "a", MISSED, tmp_path, 60, as_json=True)
    assert json.loads((tmp_path / "dispatch/a.json").read_bytes())["area"] == "a"
