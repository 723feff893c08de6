"""A real worker process before a scripted gateway.

The jobs have empty inputs, so the solver answers at once that they are bad. Stopping its process
stands for a solver that ignores every interrupt.
"""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from queue import Empty, Queue

import grpc
import psutil
import pytest
from tieline.cluster import processes
from tieline.v1 import worker_pb2 as pb
from tieline.v1.border_pb2 import Answer
from tieline.v1.worker_pb2_grpc import WorkerServiceServicer, add_WorkerServiceServicer_to_server

from tests.client.servers import Servers
from tests.waiting import PATIENCE_S, eventually

FLOOR_S = 0.3


class ScriptedGateway(WorkerServiceServicer):
    def __init__(self) -> None:
        self.jobs: Queue[pb.Job] = Queue()
        self.finished: Queue[pb.FinishJobRequest] = Queue()
        self.inputs_read: list[str] = []
        self.renewed: list[str] = []
        self.unwanted: set[str] = set()
        self.asked = 0
        self.results_to_turn_away = 0

    def do(self, job: str, inputs: str = "inputs") -> pb.FinishJobRequest:
        self.jobs.put(pb.Job(id=job, inputs=inputs))
        return self.finished.get(timeout=PATIENCE_S)

    def TakeJob(self, request: object, context: object) -> pb.TakeJobResponse:
        self.asked += 1
        with suppress(Empty):
            return pb.TakeJobResponse(job=self.jobs.get(timeout=0.2))
        return pb.TakeJobResponse()

    def GetInputs(self, request: pb.GetInputsRequest, context: object) -> pb.GetInputsResponse:
        self.inputs_read.append(request.inputs)
        return pb.GetInputsResponse(area="north")

    def KeepJob(self, request: pb.KeepJobRequest, context: object) -> pb.KeepJobResponse:
        self.renewed.append(request.job)
        return pb.KeepJobResponse(wanted=request.job not in self.unwanted)

    def FinishJob(
        self, request: pb.FinishJobRequest, context: grpc.ServicerContext
    ) -> pb.FinishJobResponse:
        if self.results_to_turn_away:
            self.results_to_turn_away -= 1
            context.abort(grpc.StatusCode.UNAVAILABLE, "no leader")
        self.finished.put(request)
        return pb.FinishJobResponse()


@dataclass
class Rig:
    gateway: ScriptedGateway
    worker: psutil.Process

    def solver(self) -> psutil.Process:
        (child,) = self.worker.children()
        return child


@pytest.fixture
def rig(tmp_path: Path) -> Iterator[Rig]:
    gateway = ScriptedGateway()
    with closing(Servers(tmp_path)) as servers:
        address = servers.start(lambda s: add_WorkerServiceServicer_to_server(gateway, s))
        config = {
            "gateways": ["127.0.0.1:1", address],
            "tls": {"cert": "node.pem", "key": "node.key", "ca": "ca.pem"},
            "warm_runs": 2,
            "solve_floor_s": FLOOR_S,
        }
        (tmp_path / "worker.json").write_text(json.dumps(config))
        command = [processes.program("tieline"), Path("worker"), tmp_path / "worker.json"]
        with subprocess.Popen(command) as worker:
            try:
                eventually(lambda: gateway.asked)
                yield Rig(gateway, psutil.Process(worker.pid))
            finally:
                worker.kill()


def test_inputs_are_read_once_while_they_stay_warm(rig: Rig) -> None:
    for number, inputs in enumerate("abacab"):
        assert rig.gateway.do(str(number), inputs).job == str(number)
    assert rig.gateway.inputs_read == ["a", "b", "c", "b"]


def test_no_job_is_quicker_than_the_floor(rig: Rig) -> None:
    rig.gateway.do("warm")
    started = time.monotonic()
    rig.gateway.do("timed")
    assert time.monotonic() - started >= FLOOR_S


def test_a_result_is_offered_until_a_leader_takes_it(rig: Rig) -> None:
    rig.gateway.results_to_turn_away = 5
    assert rig.gateway.do("kept").job == "kept"


def test_a_solver_that_is_stuck_on_an_unwanted_job_is_killed(rig: Rig) -> None:
    stuck = rig.solver()
    stuck.suspend()
    rig.gateway.unwanted.add("stale")
    rig.gateway.jobs.put(pb.Job(id="stale", inputs="inputs"))
    assert rig.gateway.do("urgent").job == "urgent"
    assert not stuck.is_running()


def test_a_solver_that_crashes_in_mid_job_is_replaced(rig: Rig) -> None:
    doomed = rig.solver()
    doomed.suspend()
    rig.gateway.jobs.put(pb.Job(id="long", inputs="inputs"))
    eventually(lambda: "long" in rig.gateway.renewed)
    doomed.kill()
    result = rig.gateway.finished.get(timeout=PATIENCE_S)
    assert (result.job, result.answer.status) == ("long", Answer.STATUS_BAD_INPUT)


def test_the_solver_yields_to_its_worker_and_dies_with_it(rig: Rig) -> None:
    solver = rig.solver()
    assert solver.nice() > rig.worker.nice()
    solver.suspend()
    rig.worker.kill()
    eventually(lambda: not processes.is_alive(solver))
