"""A worker's solver calls of one priority."""

import logging
import math
import signal
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain, repeat

from tieline.area.worker import monitor
from tieline.area.worker.priority import Priority
from tieline.area.worker.ration import Demand
from tieline.area.worker.solver_process import (
    CrashedError,
    DismissedError,
    ReadInputs,
    Solved,
    SolverProcess,
)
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
# A rationed solver that has had no call for this long gives way to one at idle priority again.
RATIONED_FOR_S = 600.0


@dataclass
class Call:
    """A job that has been given to a lane."""

    job: pb.Job
    solved: Future[Solved]
    abandoned: threading.Event
    served_s: float = 0.0  # before it was last pre-empted


class Lane:
    """A solver process, started when it is needed, and the thread that talks to it.

    The worker's own thread must never block on a solver that is stuck, starved or paused.
    """

    def __init__(self, solver: str, priority: Priority, read_inputs: ReadInputs) -> None:
        self._solver, self.priority = solver, priority
        self._next_priority, self._called_at = priority, 0.0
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

    def make_ready(self) -> None:
        """Waits until the lane can start a call without delay."""
        if self.busy() or self._process is None or self._process.has_ended():
            self._thread.submit(self._ready_process).result()

    def start(self, job: pb.Job, keep_warm: Collection[str]) -> Call:
        """Returns the job's call. If it was left earlier, it has lost nothing."""
        if self._call is None or self._call.job.id != job.id:
            self.abandon()
            if not self.busy() and time.monotonic() - self._called_at > RATIONED_FOR_S:
                self._change_priority(self.priority)
            self._called_at = time.monotonic()
            abandoned = threading.Event()
            self._last = self._thread.submit(self._solve, job, keep_warm, abandoned)
            self._call = Call(job, self._last, abandoned)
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

    def confine(self, processors: list[int]) -> None:
        if process := self._process:
            process.confine(processors)

    def share(self, room: list[int], demand: Demand) -> None:
        """Keeps a background solver to its room and its ration, and replaces one that starves."""
        if (process := self._process) is None or process.has_ended():
            return
        if not process.ready:  # It would take minutes to load in time slices.
            demand = demand._replace(since_slice_s=math.inf, after_lull=False)
        process.count_use(self._last, demand)
        if process.priority == Priority.RATIONED:
            process.confine([] if process.ration.is_spent() else room)
        elif process.ration.starves:
            log.warning("replacing the background solver, which starves at idle priority")
            self._change_priority(Priority.RATIONED)
        else:
            process.held_to_ration = process.ration.is_exceeded_at_idle_priority(demand)
            process.confine([] if process.held_to_ration else room)

    def look_after(self, idle_limit_s: float) -> None:
        """One whose call has been abandoned is being stopped anyway."""
        if (process := self._process) and (self._call or not process.ready):
            process.look_after(idle_limit_s)

    def busy(self) -> bool:
        return self._last is not None and not self._last.done()

    def loading(self) -> bool:
        return (process := self._process) is not None and not process.ready

    def _change_priority(self, priority: Priority) -> None:
        self._next_priority = priority
        if (process := self._process) and process.priority != priority:
            process.dismiss()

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
        """Time in which the solver waits for a processor, or for its ration, does not count.

        On an overloaded machine each short call would otherwise cost a new solver, which takes
        far longer there than the call, and adds to the load.
        """
        left_s, step_s = GRACE_S, GRACE_S / _GRACE_STEPS
        give_up = time.monotonic() + LONGEST_GRACE_S
        while left_s > 0 and not call.solved.done() and time.monotonic() < give_up:
            process = self._process
            before_s = process.used_s() if process else 0.0
            wait([call.solved], step_s)
            if process and process.ready and (process.awaits_ration() or process.is_runnable()):
                left_s -= min(step_s, max(0.0, process.used_s() - before_s))
            else:
                left_s -= step_s

    def _solve(self, job: pb.Job, keep_warm: Collection[str], abandoned: threading.Event) -> Solved:
        failure, crashes = "the call was abandoned", 0
        while crashes < CRASHES and not abandoned.is_set():
            with suppress(DismissedError):
                process = self._ready_process()
                if abandoned.is_set():
                    break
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
            self._process = SolverProcess(self._solver, self._next_priority)
            try:
                self._process.wait_until_ready()
            except (CrashedError, DismissedError):
                self._process = None
                raise
        return self._process
