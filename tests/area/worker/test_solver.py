"""A solver that is slow to load, hangs there, or dies and leaves a child."""

import math
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from tieline.area.worker import solver as solving
from tieline.area.worker import solver_process, template
from tieline.area.worker.priority import Priority
from tieline.area.worker.solver_process import CrashedError, SolverProcess
from tieline.area.worker.template import Template
from tieline.area.worker.watchdog import Thread
from tieline.operations.cluster.processes import is_alive
from tieline.v1.border_pb2 import Answer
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
    monkeypatch.setattr(solving, "GRACE_S", 0.05)
    monkeypatch.setattr(solving, "LOADING_GRACE_S", loading_grace_s)
    (tmp_path / "loading").touch()
    solver = "tests.area.worker.slow_to_load:SlowToLoad"
    slow = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = slow.start(Job(id="unwanted"), [])
    eventually((tmp_path / "begun").exists)
    slow.abandon()
    if loading_grace_s:
        time.sleep(10 * solving.GRACE_S)
        (tmp_path / "loading").unlink()
    # One that loads in time is kept. One that does not is killed, which it cannot complain of.
    assert bool(call.solved.exception(PATIENCE_S)) == (not loading_grace_s)
    assert "Traceback" not in capfd.readouterr().err


@pytest.mark.usefixtures("named_engines")
def test_a_solver_that_dies_is_replaced_though_its_child_lives_on(tmp_path: Path) -> None:
    solver = "tests.area.worker.scripted:Scripted"
    dying = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = dying.start(Job(id=f"orphan {tmp_path / 'pid'}", state=b"any"), [])
    assert call.solved.result(PATIENCE_S).result.answer.status == Answer.STATUS_SOLVED
    with suppress(psutil.NoSuchProcess):
        orphan = psutil.Process(int((tmp_path / "pid").read_text()))
        eventually(lambda: not is_alive(orphan))


@pytest.mark.usefixtures("named_engines")
def test_a_solver_that_hangs_while_loading_is_killed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SLOW_TO_LOAD", str(tmp_path))
    (tmp_path / "loading").touch()
    solver = "tests.area.worker.slow_to_load:SlowToLoad"
    hanging = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = hanging.start(Job(id="wanted"), [])
    try:
        eventually((tmp_path / "begun").exists)
        for _ in range(1000):  # The worker counts time in looks.
            hanging.look_after(math.inf)
        assert isinstance(call.solved.exception(PATIENCE_S), CrashedError)
    finally:
        (tmp_path / "loading").unlink()


@pytest.mark.usefixtures("named_engines")
def test_an_engine_that_hangs_with_the_interpreters_lock_is_killed(tmp_path: Path) -> None:
    solver = "tests.area.worker.scripted:Scripted"
    hanging = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = hanging.start(Job(id=f"locked {tmp_path / 'once'}", state=b"any"), [])
    eventually((tmp_path / "once").exists)

    def is_solved() -> bool:
        # Looks this frequent would leave its successor only 33 s to load.
        if (process := hanging._process) and process.ready:
            hanging.look_after(math.inf)
        return call.solved.done()

    try:
        eventually(is_solved)
    finally:
        hanging.abandon()
    assert call.solved.result().result.answer.status == Answer.STATUS_SOLVED


@pytest.mark.usefixtures("named_engines", "one_processor", "rival")
def test_an_unwanted_call_keeps_its_solver_if_it_only_waits_for_a_processor(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It needs less than its grace. A new solver would need far more, and be kept waiting too."""
    monkeypatch.setattr(solving, "LONGEST_GRACE_S", PATIENCE_S)
    monkeypatch.setattr(template, "shares_its_session", lambda: False)  # like the rival
    solver = "tests.area.worker.scripted:Scripted"
    slowed = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = slowed.start(
        Job(id=f"compute {0.8 * solving.GRACE_S} {tmp_path / 'begun'}", state=b"any"), []
    )
    eventually((tmp_path / "begun").exists)
    slowed.abandon()
    assert call.solved.result(PATIENCE_S).result.answer.status == Answer.STATUS_SOLVED


@pytest.mark.usefixtures("named_engines")
def test_an_unwanted_call_that_never_gets_a_processor_is_stopped_in_the_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """An engine may have lowered its own priority, and a more urgent run is waiting."""
    monkeypatch.setattr(solving, "LONGEST_GRACE_S", 0.5)
    monkeypatch.setattr(SolverProcess, "used_s", lambda _: 0.0)
    solver = "tests.area.worker.scripted:Scripted"
    starved = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = starved.start(Job(id=f"compute 20 {tmp_path / 'begun'}", state=b"any"), [])
    eventually((tmp_path / "begun").exists)
    starved.abandon()
    assert call.solved.result(PATIENCE_S).result.answer.status == Answer.STATUS_SOLVER_FAILED


@pytest.mark.usefixtures("named_engines")
def test_an_unwanted_call_keeps_its_solver_if_it_is_only_paused(tmp_path: Path) -> None:
    solver = "tests.area.worker.scripted:Scripted"
    paused = solving.Solver(Template(solver), Priority.GUEST, lambda _: GetInputsResponse())
    call = paused.start(Job(id=f"compute 0.5 {tmp_path / 'begun'}", state=b"any"), [])
    eventually((tmp_path / "begun").exists)
    paused.pause()
    paused.abandon()
    time.sleep(2.5 * solving.GRACE_S)
    paused.resume()
    assert call.solved.result(PATIENCE_S).result.answer.status == Answer.STATUS_SOLVED


@pytest.mark.usefixtures("named_engines")
def test_our_own_solver_is_killed_too_if_it_hangs_while_loading(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Or its worker would never ask for a job, or never get a what-if done."""
    monkeypatch.setenv("SLOW_TO_LOAD", str(tmp_path))
    monkeypatch.setattr(solver_process, "threads_of", lambda pid: [Thread(pid, "S", 7)])
    (tmp_path / "loading").touch()
    solver = "tests.area.worker.slow_to_load:SlowToLoad"
    hanging = solving.Solver(Template(solver), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = hanging.start(Job(id="wanted"), [])
    try:
        eventually((tmp_path / "begun").exists)
        monkeypatch.setattr(hanging._process, "_is_operators", False)
        for _ in range(100):
            hanging.look_after(5)
    finally:
        (tmp_path / "loading").unlink()
    assert isinstance(call.solved.exception(PATIENCE_S), CrashedError)
