"""A built-in solver that uses its processor, and gets nowhere."""

from signal import SIGKILL
from unittest.mock import patch

import pytest
from tieline.area.worker.priority import Priority
from tieline.area.worker.solver import Solver
from tieline.area.worker.template import Template
from tieline.area.worker.watchdog import LOOK_S
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.waiting import PATIENCE_S, eventually


class LeftLoopingError(Exception):
    """Its worker has not stopped it."""


@pytest.mark.xfail(
    strict=True,
    raises=LeftLoopingError,
    reason="known issue KH24: A built-in solver in an endless loop keeps its worker until the "
    "run ends. No study is known to cause one.",
)
@pytest.mark.usefixtures("named_engines")
def test_a_built_in_solver_is_replaced_after_an_hour_in_a_loop(tmp_path):
    scripted = "tests.area.worker.scripted:Scripted"
    solver = Solver(Template(scripted), Priority.FOREGROUND, lambda _: GetInputsResponse())
    call = solver.start(Job(id=f"compute inf {tmp_path / 'begun'}", state=b"any"), [])
    signals: list[int] = []
    try:
        eventually((tmp_path / "begun").exists)
        with patch.multiple(solver._process, _is_operators=False, signal=signals.append):
            for _ in range(round(3600 / LOOK_S)):  # The worker counts time in looks.
                solver.look_after(idle_limit_s=7200)
    finally:
        solver.abandon()
        call.solved.result(PATIENCE_S)
    if SIGKILL not in signals:
        raise LeftLoopingError
