"""A call that is abandoned while its solver is still loading."""

import time
from pathlib import Path

import pytest
from tieline.area.worker import lane
from tieline.area.worker.priority import Priority
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.waiting import PATIENCE_S, eventually


@pytest.mark.parametrize("loading_grace_s", [0, PATIENCE_S])
def test_a_solver_that_is_loading_is_not_interrupted(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
    loading_grace_s: float,
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[3]))
    monkeypatch.setenv("SLOW_TO_LOAD", str(tmp_path))
    monkeypatch.setattr(lane, "GRACE_S", 0.05)
    monkeypatch.setattr(lane, "LOADING_GRACE_S", loading_grace_s)
    (tmp_path / "loading").touch()
    solver = "tests.area.worker.slow_to_load:SlowToLoad"
    slow = lane.Lane(solver, Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = slow.start(Job(id="unwanted"), [])
    eventually((tmp_path / "begun").exists)
    slow.abandon()
    if loading_grace_s:
        time.sleep(10 * lane.GRACE_S)
        (tmp_path / "loading").unlink()
    # One that loads in time is kept. One that does not is killed, which it cannot complain of.
    assert bool(call.solved.exception(PATIENCE_S)) == (not loading_grace_s)
    assert "Traceback" not in capfd.readouterr().err
