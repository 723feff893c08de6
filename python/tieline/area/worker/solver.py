"""A worker's solver calls of one priority."""

import logging
import signal
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from itertools import chain, repeat

from tieline.area.worker import monitor
from tieline.area.worker.priority import Priority
from tieline.area.worker.solver_process import CrashedError, ReadInputs, Solved, SolverProcess
from tieline.area.worker.template import Template
from tieline.v1 import worker_pb2 as pb
from tieline.v1.border_pb2 import Answer

log = logging.getLogger(__name__)

# How long an unwanted call may go on before it is interrupted, which costs all the warm state, and
# then again before it is killed.
GRACE_S = 1.0
# The first of those is counted in so many steps, and is never stretched beyond this by the clock.
_GRACE_STEPS, LONGEST_GRACE_S = 10, 60.0
# A solver that is still loading is left alone for this long, since the next call needs it too.
# Then it is killed outright: NumPy's import would report an interrupt as a broken installation.
LOADING_GRACE_S = 60.0
# A job that crashes this many solver processes is reported as failed.
CRASHES = 2


@dataclass
class Call:
    """A job that has been given to a solver."""

    job: pb.Job
    solved: Future[Solved]
    abandoned: threading.Event
    began: float  # by the solver's clock


class Solver:
    """A solver process, started when it is needed, and the thread that talks to it.

    The worker's own thread must never block on a solver that is stuck, starved or paused.
    """

    def __init__(self, template: Template, priority: Priority, read_inputs: ReadInputs) -> None:
        self._template, self.priority = template, priority
        self._pausing = threading.Lock()
        self._paused_at: float | None = None
        self._paused_for_s = 0.0
        self._read_inputs = read_inputs
        self._thread = ThreadPoolExecutor(1)
        self._process: SolverProcess | None = None
        self._call: Call | None = None
        self._last: Future[Solved] | None = None
        monitor.SOLVER_MEMORY.labels(priority).set_function(
            lambda: process.resident_bytes() if (process := self._process) else 0
        )

    def warm_runs(self) -> list[str]:
        return list(process.warm) if (process := self._process) else []

    def job_id(self) -> str:
        """Of the call that has been started and not abandoned, or empty."""
        return self._call.job.id if self._call else ""

    def is_ready(self) -> bool:
        """Whether it can start a call without delay."""
        return not (self.busy() or self._process is None or self._process.has_ended())

    def make_ready(self) -> None:
        self._thread.submit(self._ready_process).result()

    def start(self, job: pb.Job, keep_warm: Collection[str]) -> Call:
        """Returns the job's call. If it was left earlier, it has lost nothing."""
        if self._call is None or self._call.job.id != job.id:
            self.abandon()
            abandoned = threading.Event()
            with self._pausing:
                self._last = self._thread.submit(self._solve, job, keep_warm, abandoned)
            self._call = Call(job, self._last, abandoned, self.clock())
        return self._call

    def abandon(self, unless_for: Collection[str] = ()) -> None:
        """Forgets the call, unless it is for one of these runs, and stops it if it is not over."""
        call = self._call
        if call is None or call.job.run in unless_for:
            return
        self._call = None
        call.abandoned.set()
        if not call.solved.done():
            threading.Thread(target=self._stop, args=[call], daemon=True).start()

    def pause(self) -> None:
        """Holds its call, and any that it is given, until `resume`. It may go on loading."""
        with self._pausing:
            self._paused_at = self._paused_at or time.monotonic()
            if (process := self._process) and self.busy():
                process.pause()

    def resume(self) -> None:
        with self._pausing:
            if self._paused_at:
                self._paused_for_s += time.monotonic() - self._paused_at
                self._paused_at = None
            if process := self._process:
                process.resume()

    def clock(self) -> float:
        """Seconds, which stand still while it is paused."""
        with self._pausing:
            return (self._paused_at or time.monotonic()) - self._paused_for_s

    def look_after(self, idle_limit_s: float) -> None:
        """One whose call has been abandoned is being stopped anyway."""
        with self._pausing:  # Or we might mistake our own pause for another's.
            if (process := self._process) and (self._call or not process.ready):
                process.look_after(idle_limit_s)

    def busy(self) -> bool:
        return self._last is not None and not self._last.done()

    def wait_until_idle(self) -> None:
        wait([self._last] if self._last else [])

    def _stop(self, call: Call) -> None:
        signals = chain([signal.SIGINT], repeat(signal.SIGKILL))
        must_load_by = time.monotonic() + LOADING_GRACE_S
        self._allow_grace(call)
        while not call.solved.done():
            process = self._process if call.solved.running() else None
            if process and (process.ready or time.monotonic() >= must_load_by):
                harsher = next(signals) if process.ready else signal.SIGKILL
                log.info("stopping the solver", extra={"run": call.job.run, "by": harsher.name})
                process.signal(harsher)
            wait([call.solved], GRACE_S)

    def _allow_grace(self, call: Call) -> None:
        """Time in which the solver waits for a processor, or is paused, does not count.

        On an overloaded machine each short call would otherwise cost a new solver, which takes
        far longer there than the call, and adds to the load.
        """
        left_s, step_s = GRACE_S, GRACE_S / _GRACE_STEPS
        give_up = time.monotonic() + LONGEST_GRACE_S
        while left_s > 0 and not call.solved.done() and time.monotonic() < give_up:
            process = self._process
            before_s = process.used_s() if process else 0.0
            wait([call.solved], step_s)
            if process and process.ready and (process.paused or process.is_runnable()):
                left_s -= min(step_s, max(0.0, process.used_s() - before_s))
            else:
                left_s -= step_s

    def _solve(self, job: pb.Job, keep_warm: Collection[str], abandoned: threading.Event) -> Solved:
        failure, crashes = "the call was abandoned", 0
        while crashes < CRASHES and not abandoned.is_set():
            process = self._ready_process()
            if abandoned.is_set():
                break
            with self._pausing:
                if self._paused_at:
                    process.pause()
            try:
                return process.answer(job, keep_warm, self._read_inputs)
            except CrashedError as error:
                self._process, failure, crashes = None, str(error), crashes + 1
                if not abandoned.is_set():
                    log.warning("the solver crashed", extra={"run": job.run, "error": error})
        failed = Answer(status=Answer.STATUS_SOLVER_FAILED)
        return Solved(pb.FinishJobRequest(answer=failed, failure=failure), solving_s=0.0)

    def _ready_process(self) -> SolverProcess:
        if self._process is None or self._process.has_ended():
            self._process = SolverProcess(self._template, self.priority)
            try:
                self._process.wait_until_ready()
            except CrashedError:
                self._process = None
                raise
        return self._process
