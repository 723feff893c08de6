"""Take a job, solve it, hand it in; for ever."""

import logging
import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import Any, NoReturn

from tieline.area.worker import monitor, probes, renewal
from tieline.area.worker.activity import WATCH_S, ActivityFiles
from tieline.area.worker.config import WorkerConfig
from tieline.area.worker.lane import Lane
from tieline.area.worker.lease import Lease
from tieline.area.worker.priority import Priority
from tieline.area.worker.ration import Lull
from tieline.area.worker.solver_process import CrashedError
from tieline.area.worker.watchdog import LOOK_S
from tieline.client import BadRequestError, MismatchError, UnavailableError
from tieline.v1 import worker_pb2 as pb

log = logging.getLogger(__name__)

# Long enough to carry a finished result across a gateway's failover.
PATIENCE_S = 30.0
# A leader with no work is as silent as a paused one. It answers after a second, and if that
# answer is late we ask whether another leads.
IDLE_HEDGE_S = 1.1
# How soon a job's lease is first renewed. Until then the gateway cannot recall us.
RECALLABLE_AFTER_S = {Priority.FOREGROUND: 0.25, Priority.BACKGROUND: 0.02}
# A gateway's leader answers a worker at least every second, and an election takes two.
OUT_OF_TOUCH_S = 5.0
_PAUSE_AFTER_ERROR_S = 1.0
# A what-if that is cancelled at the wrong moment must not keep us from a publishing run.
_PAUSE_AFTER_JOB_S = 0.1


class Worker:
    """Runs one solver call at a time for one area."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._gateway = renewal.connect(config)
        self._activity = ActivityFiles(config.beacons)
        self._lull = Lull()
        self._job_began = threading.Event()
        # Clear while the solver has never started, or cannot, so that runs may hold the area.
        self._has_solver = threading.Event()
        self._foreground = Lane(config.solver, Priority.FOREGROUND, self._read_inputs)
        self._background = Lane(config.solver, Priority.BACKGROUND, self._read_inputs)

    def serve(self) -> NoReturn:
        """Never returns: whatever goes wrong, the gateway gives the job out again."""
        if self._config.monitor:
            monitor.serve(self._config.monitor, self._obstacle)
        probes.answer_probes(self._gateway, self._has_solver)
        threading.Thread(target=self._tend_solvers, daemon=True).start()
        while True:
            try:
                self.step()
            except MismatchError as error:
                log.error("cannot work with the gateway", extra={"error": error})
                time.sleep(_PAUSE_AFTER_ERROR_S)
            except UnavailableError as error:
                log.warning("no gateway leads", extra={"error": error})
            except (BadRequestError, CrashedError) as error:
                log.warning("cannot do a job", extra={"error": error})
                time.sleep(_PAUSE_AFTER_JOB_S)
            except Exception:
                log.exception("unexpected error")
                time.sleep(_PAUSE_AFTER_ERROR_S)

    def step(self) -> None:
        """Waits a second for a job, and does it."""
        # Asking for a job tells the gateway that we are ready for one.
        try:
            self._foreground.make_ready()
        except CrashedError:
            self._has_solver.clear()
            raise
        self._has_solver.set()
        warm_runs = self._foreground.warm_runs() + self._background.warm_runs()
        request = pb.TakeJobRequest(
            seats=self._config.warm_runs, warm_runs=warm_runs, paused_job=self._background.job_id()
        )
        taken = self._gateway.call(lambda stub: stub.TakeJob, request, PATIENCE_S, IDLE_HEDGE_S)
        # A call that was pre-empted is kept for as long as it may be given to us again.
        may_return = [] if taken.drop_paused_job else [*taken.keep_warm, taken.job.run]
        self._background.abandon(unless_for=may_return)
        if taken.slice_left_s:
            self._activity.mark_slice(taken.slice_left_s)
        if taken.background:
            self._do(taken, self._background)
        elif taken.HasField("job"):
            try:
                self._do(taken, self._foreground)
            finally:
                self._foreground.abandon()

    def _do(self, taken: pb.TakeJobResponse, lane: Lane) -> None:
        """Returns once the job is handed in, or the gateway recalls us from it."""
        job, started, solving_s, fate = taken.job, time.monotonic(), 0.0, "dropped"
        call = lane.start(job, taken.keep_warm)
        self._job_began.set()
        with Lease(self._gateway, job.id, RECALLABLE_AFTER_S[lane.priority]) as lease:
            either: list[Future[Any]] = [call.solved, lease.lost]
            wait(either, return_when=FIRST_COMPLETED)
            if call.solved.done() and call.solved.exception():
                lane.abandon()  # Or the same job would get the same error for ever.
            served_s = call.served_s + time.monotonic() - started
            padding_s = max(0.0, self._config.solve_floor_s - served_s)
            if call.solved.done() and call.solved.result()[0].answer.no_solver_call:
                padding_s = 0.0
            if not wait([lease.lost], padding_s).done:
                lane.abandon()  # The same job again is meant to be solved again.
                result, solving_s = call.solved.result()
                solving_s += padding_s
                result.job = job.id
                self._gateway.call(lambda stub: stub.FinishJob, result, PATIENCE_S)
                fate = "done"
        took_s = time.monotonic() - started
        call.served_s += took_s
        _report(job, fate, took_s, solving_s)

    def _tend_solvers(self) -> NoReturn:
        """One thread pauses and wakes them, so it cannot mistake its own pause for another's."""
        idle_limit_s, next_look = self._config.idle_limit(), 0.0
        while True:
            slice_left_s = self._share_machine()
            if time.monotonic() >= next_look:
                self._foreground.look_after(idle_limit_s)
                self._background.look_after(idle_limit_s)
                next_look = time.monotonic() + LOOK_S
            solving = self._foreground.busy() or self._background.busy()
            self._job_began.wait(min(WATCH_S, slice_left_s or WATCH_S) if solving else LOOK_S)
            self._job_began.clear()

    def _share_machine(self) -> float:
        """Pauses our background solver while the other works, and else gives it what is spare.

        It may go on loading all the same. That takes seconds, and so minutes of time slices.
        Returns what is left of a time slice, at whose end we must look again, or else zero.
        """
        if foreground_busy := self._foreground.busy():
            self._activity.mark_busy()
        if foreground_busy and not self._background.loading():
            self._background.confine([])
            self._lull.count(time.monotonic(), publishing=True)
            return 0.0
        if background_busy := self._background.busy():
            self._activity.mark_busy_in_background()
        demand = self._activity.demand()
        self._lull.count(time.monotonic(), demand.publishing)
        if background_busy:
            demand = demand._replace(after_lull=self._lull.lasts())
            self._background.share(self._activity.room(), demand)
        return demand.slice_left_s()

    def _read_inputs(self, job: pb.Job) -> pb.GetInputsResponse:
        request = pb.GetInputsRequest(run=job.run, inputs=job.inputs)
        return self._gateway.call(lambda stub: stub.GetInputs, request, PATIENCE_S)

    def _obstacle(self) -> str | None:
        """Why this worker is of no use to its area just now."""
        if time.monotonic() - self._gateway.answered_at > OUT_OF_TOUCH_S:
            return "no gateway has answered lately, or the solver has yet to start"
        return None


def _report(job: pb.Job, fate: str, took_s: float, solving_s: float) -> None:
    kind = job.task.WhichOneof("kind") or "unknown"
    monitor.JOB_SECONDS.labels(kind, fate).observe(took_s)
    times = {"took_s": round(took_s, 4), "solving_s": round(solving_s, 4)}
    log.info("job", extra={"run": job.run, "kind": kind, "fate": fate, **times})
