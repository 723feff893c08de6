"""Solvers that are forked from one loaded process."""

import math
import os
import signal

import psutil
import pytest
from tieline.area.worker import solver_process
from tieline.area.worker.priority import Priority
from tieline.area.worker.solver import Solver
from tieline.area.worker.solver_process import CrashedError
from tieline.area.worker.template import Template
from tieline.area.worker.watchdog import Thread
from tieline.v1.border_pb2 import Answer
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.waiting import PATIENCE_S, eventually

pytestmark = pytest.mark.usefixtures("named_engines")


def solver_of(template, priority=Priority.FOREGROUND):
    return Solver(template, priority, lambda _: GetInputsResponse())


def test_each_solver_imports_the_operators_engine_and_takes_a_licence_itself(tmp_path, monkeypatch):
    monkeypatch.setenv("LICENCE_LOG", str(log := tmp_path / "log"))
    template = Template("tests.area.worker.licensed:Licensed")
    solvers = [solver_of(template, priority) for priority in Priority]
    for solver in solvers:
        solver.make_ready()
    pids = [solver._process._pid for solver in solvers]
    notes = [line.split() for line in log.read_text().splitlines()]
    assert [(what, int(pid)) for what, pid, _ in notes] == [
        (what, pid) for pid in pids for what in ("imported", "licensed")
    ]
    assert len({drawn for *_, drawn in notes}) == len(notes)
    assert {psutil.Process(pid).ppid() for pid in pids} == {os.getpid()}
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def test_a_template_that_hangs_is_replaced_within_a_few_looks(monkeypatch):
    template = Template("tests.area.worker.scripted:Scripted")
    solver_of(template).make_ready()
    hung = template._process
    assert hung
    # Like a debugger's hold, this one does not look like a stop, and SIGCONT does not end it.
    hung.send_signal(signal.SIGSTOP)
    monkeypatch.setattr(hung, "send_signal", lambda _: None)
    monkeypatch.setattr(solver_process, "threads_of", lambda pid: [Thread(pid, "t", 7)])
    guest = solver_of(template, Priority.GUEST)
    call = guest.start(Job(id="first", state=b"any"), [])
    eventually(lambda: guest._process and guest._process._pid)
    for _ in range(3):
        guest.look_after(math.inf)
    assert isinstance(call.solved.exception(PATIENCE_S), CrashedError)
    call = guest.start(Job(id="second", state=b"any"), [])
    assert call.solved.result(PATIENCE_S).result.answer.status == Answer.STATUS_SOLVED
