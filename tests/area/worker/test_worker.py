"""A real worker process before a scripted gateway.

The jobs have empty inputs, so the solver answers at once that they are bad. Stopping its process
stands for a solver that ignores every interrupt, since a worker wakes none whose job is unwanted.
"""

import ctypes
import errno
import json
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from queue import Empty, Queue

import psutil
import pytest
from tieline.area.worker.config import WorkerConfig
from tieline.area.worker.watchdog import Thread, Watchdog
from tieline.operations.cluster import processes
from tieline.v1 import worker_pb2 as pb
from tieline.v1.border_pb2 import Answer

from tests.area.worker.http_server import HttpServer, RefusedError
from tests.waiting import PATIENCE_S, eventually

FLOOR_S = 0.3
ROOT = Path(__file__).parents[3]
SCRIPTED = "tests.area.worker.scripted:Scripted"
# A shell's background job ignores SIGINT, and the tests may be one.
WORKER = (
    "import signal; signal.signal(signal.SIGINT, signal.default_int_handler); "
    "from tieline.cli import main; main()"
)


class ScriptedGateway:
    def __init__(self) -> None:
        self.jobs: Queue[pb.TakeJobResponse] = Queue()
        self.what_ifs: Queue[pb.TakeJobResponse] = Queue()
        self.what_ifs_open = False
        self.finished: Queue[pb.FinishJobRequest] = Queue()
        self.inputs_read: list[str] = []
        self.renewed: list[str] = []
        self.unwanted: set[str] = set()
        self.keep_warm: list[str] = []
        self.warm_runs: set[str] = set()
        self.paused_job = ""
        self.asked = 0
        self.results_to_turn_away = 0

    def give(self, job: str, run: str = "run", keep: str = "", background: bool = False) -> None:
        """Each letter of `keep` is a run to stay warm for."""
        given = pb.Job(id=job, run=run, inputs=run)
        self.keep_warm = [*keep, run]
        self.jobs.put(pb.TakeJobResponse(job=given, background=background, keep_warm=[*keep]))

    def give_what_if(self, job: str) -> None:
        self.what_ifs_open = True
        self.what_ifs.put(pb.TakeJobResponse(job=pb.Job(id=job, run="w", inputs="w")))

    def do(self, job: str, run: str = "run", keep: str = "") -> pb.FinishJobRequest:
        self.give(job, run, keep)
        return self.finished.get(timeout=PATIENCE_S)

    def TakeJob(self, request: pb.TakeJobRequest) -> pb.TakeJobResponse:
        if request.HasField("finished"):
            self.FinishJob(request.finished)
        if not request.what_if:
            self.asked += 1
            self.warm_runs, self.paused_job = set(request.warm_runs), request.paused_job
        reply = pb.TakeJobResponse(keep_warm=self.keep_warm)
        with suppress(Empty):
            reply = (self.what_ifs if request.what_if else self.jobs).get(timeout=0.2)
        reply.what_ifs_open = self.what_ifs_open
        return reply

    def GetInputs(self, request: pb.GetInputsRequest) -> pb.GetInputsResponse:
        self.inputs_read.append(request.inputs)
        return pb.GetInputsResponse(area="north")

    def KeepJob(self, request: pb.KeepJobRequest) -> pb.KeepJobResponse:
        self.renewed.append(request.job)
        return pb.KeepJobResponse(wanted=request.job not in self.unwanted)

    def Probe(self, request: pb.ProbeRequest) -> pb.ProbeResponse:
        time.sleep(0.2)
        return pb.ProbeResponse()

    def FinishJob(self, request: pb.FinishJobRequest) -> pb.FinishJobResponse:
        if self.results_to_turn_away:
            self.results_to_turn_away -= 1
            raise RefusedError("unavailable", "no leader")
        self.finished.put(request)
        return pb.FinishJobResponse()


@dataclass
class Rig:
    gateway: ScriptedGateway
    worker: psutil.Process

    def solver(self, priority: str = "foreground") -> psutil.Process:
        (child,) = (child for child in self.worker.children() if child.name() == priority)
        return child


@pytest.fixture
def settings() -> dict[str, object]:
    return {}


@pytest.fixture
def neighbour() -> str:
    """The arguments of an idle process in the worker's session, if it has one."""
    return ""


@pytest.fixture
def rig(tmp_path: Path, settings: dict[str, object], neighbour: str) -> Iterator[Rig]:
    gateway = ScriptedGateway()
    with closing(HttpServer(tmp_path, gateway)) as server:
        config = {
            "gateways": ["127.0.0.1:1", server.address],
            "tls": {"cert": "node.pem", "key": "node.key", "ca": "ca.pem"},
            "solve_floor_s": FLOOR_S,
        }
        (tmp_path / "worker.json").write_text(json.dumps(config | settings))
        command = [sys.executable, "-c", WORKER, "worker", str(tmp_path / "worker.json")]
        environment = os.environ | {"PYTHONPATH": str(ROOT)}
        if neighbour:
            command = [
                "sh",
                "-c",
                f'(sh -c "sleep 600; :" {neighbour} &); exec "$@"',
                "-",
                *command,
            ]
        with subprocess.Popen(command, env=environment, start_new_session=True) as worker:
            try:
                eventually(lambda: gateway.asked)
                yield Rig(gateway, psutil.Process(worker.pid))
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(worker.pid, signal.SIGKILL)


def test_inputs_are_read_once_while_they_stay_warm(rig: Rig) -> None:
    for number, run in enumerate("abacab"):
        assert rig.gateway.do(str(number), run, keep="a").job == str(number)
    assert rig.gateway.inputs_read == ["a", "b", "c", "b"]
    eventually(lambda: rig.gateway.warm_runs == {"a", "b"})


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
    rig.gateway.give("stale")
    assert rig.gateway.do("urgent").job == "urgent"
    assert not stuck.is_running()


def test_a_solver_that_crashes_in_mid_job_is_replaced(rig: Rig) -> None:
    doomed = rig.solver()
    doomed.suspend()
    rig.gateway.give("long")
    eventually(lambda: "long" in rig.gateway.renewed)
    doomed.kill()
    result = rig.gateway.finished.get(timeout=PATIENCE_S)
    assert (result.job, result.answer.status) == ("long", Answer.STATUS_BAD_INPUT)


def test_a_what_if_is_tried_anew_if_its_solver_died_while_loading(rig: Rig) -> None:
    first = rig.solver("template")
    first.kill()
    eventually(lambda: not processes.is_alive(first))
    before = rig.worker.children()
    rig.gateway.give_what_if("what-if")
    doomed, *_ = eventually(lambda: [c for c in rig.worker.children() if c not in before])
    doomed.kill()
    rig.gateway.give_what_if("what-if")
    assert rig.gateway.finished.get(timeout=PATIENCE_S).job == "what-if"


def test_a_solver_that_somebody_stops_is_woken(rig: Rig) -> None:
    solver = rig.solver()
    solver.suspend()
    assert rig.gateway.do("wanted").answer.status == Answer.STATUS_BAD_INPUT
    assert rig.solver() == solver


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED, "idle_limit_s": 2}])
def test_a_solver_that_is_wedged_is_replaced(rig: Rig, tmp_path: Path) -> None:
    wedged = rig.solver()
    assert rig.gateway.do(f"deadlock {tmp_path}/once").answer.status == Answer.STATUS_SOLVED
    assert not wedged.is_running()


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED, "idle_limit_s": 1}])
def test_a_solver_whose_program_works_is_left_alone(rig: Rig) -> None:
    solver = rig.solver()
    assert rig.gateway.do("program 3.5").answer.status == Answer.STATUS_SOLVED
    assert rig.solver() == solver


def test_only_our_own_solvers_have_an_idle_limit_by_default() -> None:
    tls = {"cert": "", "key": "", "ca": ""}
    configs = (WorkerConfig.model_validate({"tls": tls, "solver": s}) for s in ("plain", SCRIPTED))
    assert [config.idle_limit() for config in configs] == [5, math.inf]


@pytest.mark.parametrize(
    ("threads", "idle_s"),
    [
        ({Thread(1, "S", 7)}, 2),
        ({Thread(1, "S", 7), Thread(2, "R", 0)}, 0),  # starved
        ({Thread(1, "D", 7)}, 0),  # swapped out
        (set(), 0),  # paused by its own worker
    ],
)
def test_a_solver_that_the_machine_holds_up_is_not_idle(threads: set[Thread], idle_s: int) -> None:
    watchdog = Watchdog()
    for _ in range(3):
        watchdog.look(threads)
    assert watchdog.idle_s == idle_s


def test_a_solver_that_dies_while_idle_is_replaced_before_it_is_needed(rig: Rig) -> None:
    doomed, before = rig.solver(), rig.worker.children()
    doomed.kill()
    eventually(lambda: [child for child in rig.worker.children() if child not in before])


def test_the_templates_death_costs_no_solver_its_state(rig: Rig) -> None:
    rig.gateway.do("first")
    solver, template = rig.solver(), rig.solver("template")
    template.kill()
    eventually(lambda: not processes.is_alive(template))
    rig.gateway.do("second")
    assert (rig.solver(), rig.gateway.inputs_read) == (solver, ["run"])


def test_the_solver_yields_to_its_worker_and_dies_with_it(rig: Rig) -> None:
    solver = rig.solver()
    assert solver.nice() > rig.worker.nice()
    solver.suspend()
    rig.worker.kill()
    eventually(lambda: not processes.is_alive(solver))


@pytest.mark.parametrize(
    ("neighbour", "stays"),
    [("", False), ("tee log", False), ("tielined serve", True), ("tieline worker", True)],
)
def test_a_solver_does_not_leave_a_session_that_has_other_nodes(rig: Rig, stays: bool) -> None:
    """Niceness counts only within a session: see "autogroup" in sched(7)."""
    solver = rig.solver()
    assert os.getsid(solver.pid) == (rig.worker.pid if stays else solver.pid)
    assert os.getpgid(solver.pid) == solver.pid
    assert solver.nice() > rig.worker.nice()


def used_s(process: psutil.Process) -> float:
    return sum(process.cpu_times()[:2])


@pytest.mark.usefixtures("one_processor")
@pytest.mark.parametrize("settings", [{"solver": SCRIPTED}])
def test_a_what_if_gets_a_small_share_of_a_processor_that_another_solver_keeps_busy(
    rig: Rig, request: pytest.FixtureRequest
) -> None:
    """Processor time is compared, not the clock's."""
    rig.gateway.give_what_if("first")
    rig.gateway.finished.get(timeout=PATIENCE_S)
    rival = request.getfixturevalue("rival")
    eventually(lambda: used_s(rival) > 1)
    before_s = used_s(rival)
    rig.gateway.give_what_if("compute 0.2")
    assert rig.gateway.finished.get(timeout=PATIENCE_S).answer.status == Answer.STATUS_SOLVED
    assert 1 / 40 < 0.2 / (used_s(rival) - before_s) < 1 / 12


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED}])
def test_a_what_if_is_paused_during_a_publishing_call(rig: Rig, tmp_path: Path) -> None:
    rig.gateway.give_what_if(f"compute 1000 {tmp_path}/begun")
    eventually((tmp_path / "begun").exists)
    rig.gateway.give(urgent := f"deadlock {tmp_path}/urgent")
    eventually((tmp_path / "urgent").exists)
    solver = rig.solver("background")
    eventually(lambda: processes.is_paused(solver))
    rig.gateway.unwanted.add(urgent)
    eventually(lambda: not processes.is_paused(solver))
    assert solver.is_running()


def test_a_what_if_ends_on_a_worker_that_is_never_idle(rig: Rig) -> None:
    """Its floor passes only in the rests between the publishing calls."""
    rig.gateway.give_what_if("first")
    rig.gateway.finished.get(timeout=PATIENCE_S)
    for number in range(1000):
        rig.gateway.give(str(number))
    rig.gateway.finished.get(timeout=PATIENCE_S)
    rig.gateway.give_what_if("what-if")
    calls = 0
    while not rig.gateway.finished.get(timeout=PATIENCE_S).what_if:
        calls += 1
    assert 2 < calls < 500


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED}])
def test_a_guest_that_gets_the_worker_keeps_its_call_at_full_priority(rig: Rig) -> None:
    gateway, job = rig.gateway, "compute 0.5"
    gateway.unwanted.add(job)
    gateway.give(job, background=True)
    eventually(lambda: gateway.paused_job == job and gateway.inputs_read)

    gateway.unwanted.clear()
    assert gateway.do(job).answer.status == Answer.STATUS_SOLVED
    assert gateway.inputs_read == ["run"]
    assert rig.solver("guest").nice() == rig.solver().nice()


def test_a_pre_empted_call_loses_nothing(rig: Rig) -> None:
    gateway = rig.gateway
    gateway.give("first", "w", background=True)
    gateway.finished.get(timeout=PATIENCE_S)
    solver = rig.solver("guest")
    solver.suspend()
    gateway.unwanted.add("second")
    gateway.give("second", "w", background=True)
    assert gateway.do("urgent", keep="w").job == "urgent"

    gateway.unwanted.clear()
    solver.resume()
    gateway.give("second", "w", background=True)
    assert gateway.finished.get(timeout=PATIENCE_S).job == "second"
    assert rig.solver("guest") == solver
    assert gateway.inputs_read == ["w", "run"]


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED}])
def test_a_pre_empted_call_that_is_withdrawn_is_stopped_although_its_run_goes_on(
    rig: Rig, tmp_path: Path
) -> None:
    gateway, job = rig.gateway, f"deadlock {tmp_path}/begun"
    gateway.give(job, "w", background=True)
    eventually((tmp_path / "begun").exists)
    solver = rig.solver("guest")
    gateway.unwanted.add(job)
    eventually(lambda: gateway.paused_job == job)
    gateway.jobs.put(pb.TakeJobResponse(keep_warm=["w"], drop_paused_job=True))
    eventually(lambda: not processes.is_alive(solver))


def test_a_floor_does_not_pass_while_its_call_is_pre_empted(rig: Rig) -> None:
    gateway = rig.gateway
    gateway.give("warm", "w", background=True)
    gateway.finished.get(timeout=PATIENCE_S)
    started = time.monotonic()
    gateway.unwanted.add("guest")
    gateway.give("guest", "w", background=True)
    gateway.do("urgent", keep="w")
    gateway.unwanted.clear()
    gateway.give("guest", "w", background=True)
    gateway.finished.get(timeout=PATIENCE_S)
    assert time.monotonic() - started >= 2 * FLOOR_S


@pytest.mark.skipif(
    ctypes.CDLL(None, use_errno=True).syscall(448, -1, 0) and ctypes.get_errno() != errno.EBADF,
    reason="the kernel has no process_mrelease",
)
def test_whoever_stops_a_worker_frees_the_memory_of_its_background_solver(
    rig: Rig, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It is made idle only once it has loaded, which would otherwise take minutes beside others."""
    solver, outliving = rig.solver(), processes._outliving
    request.getfixturevalue("one_processor")
    request.getfixturevalue("rival")
    with suppress(OSError):  # As in priority.py.
        Path(f"/proc/{solver.pid}/autogroup").write_text("19")
    for thread in solver.threads():
        os.sched_setaffinity(thread.id, os.sched_getaffinity(0))
        os.sched_setscheduler(thread.id, os.SCHED_IDLE, os.sched_param(0))
    loaded, left = solver.memory_info().rss, []

    def noting_what_is_left(them: list[psutil.Process], limit_s: float) -> object:
        with suppress(psutil.NoSuchProcess):
            left.append(solver.memory_info().rss)
        with suppress(psutil.NoSuchProcess):
            rig.worker.kill()
        return outliving(them, limit_s)

    # Or the solver might get a moment on the processor, and let go of its memory by itself.
    monkeypatch.setattr(psutil.Process, "terminate", lambda _: None)
    monkeypatch.setattr(processes, "_outliving", noting_what_is_left)
    processes.stop([rig.worker])
    assert max(left, default=0) < loaded / 10
    assert not processes.is_alive(solver)


@pytest.mark.parametrize("settings", [{"solver": SCRIPTED}])
def test_an_interrupt_ends_a_worker_during_a_what_if(rig: Rig, tmp_path: Path) -> None:
    rig.gateway.give_what_if(f"deadlock {tmp_path}/begun")
    eventually((tmp_path / "begun").exists)
    solvers = rig.worker.children()
    rig.worker.send_signal(signal.SIGINT)
    assert rig.worker.wait(5) == 128 + signal.SIGINT
    eventually(lambda: not any(map(processes.is_alive, solvers)))
    assert rig.gateway.finished.empty()
