"""Take a job, solve it, hand it in; for ever."""

import logging
import time
from contextlib import suppress
from typing import NoReturn

from tieline.client import BadRequestError, UnavailableError
from tieline.v1 import worker_pb2 as pb
from tieline.v1.border_pb2 import Answer, Task
from tieline.worker import monitor, renewal
from tieline.worker.config import WorkerConfig
from tieline.worker.lease import Lease
from tieline.worker.solver_process import AbandonedError, CrashedError, Solved, SolverProcess

log = logging.getLogger(__name__)

# Long enough to carry a finished result across a gateway's failover.
PATIENCE_S = 30.0
# A leader with no work is as silent as a paused one. This often we ask whether another leads.
IDLE_HEDGE_S = 1.0
# How long a solve that is no longer wanted may go on. Killing it costs all the warm state.
GRACE_S = 1.0
# A job that crashes this many solver processes is reported as failed.
CRASHES = 2
# A gateway's leader answers a worker at least every second, and an election takes two.
OUT_OF_TOUCH_S = 5.0
_PAUSE_AFTER_ERROR_S = 1.0


class Worker:
    """Runs one solver call at a time for one area."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._gateway = renewal.connect(config)
        self._process: SolverProcess | None = None

    def serve(self) -> NoReturn:
        """Never returns: whatever goes wrong, the gateway gives the job out again."""
        if self._config.monitor:
            monitor.serve(self._config.monitor, self._obstacle)
        while True:
            try:
                self.step()
            except UnavailableError as error:
                log.warning("no gateway leads", extra={"error": error})
            except (BadRequestError, CrashedError) as error:
                log.warning("cannot do a job", extra={"error": error})
                time.sleep(_PAUSE_AFTER_ERROR_S)
            except Exception:
                log.exception("unexpected error")
                time.sleep(_PAUSE_AFTER_ERROR_S)

    def step(self) -> None:
        """Waits a few seconds for a job, and does it."""
        # Asking for a job tells the gateway that we are ready for one.
        self._solver()
        request = pb.TakeJobRequest()
        taken = self._gateway.call(lambda stub: stub.TakeJob, request, PATIENCE_S, IDLE_HEDGE_S)
        if not taken.HasField("job"):
            return
        started, solving_s, fate = time.monotonic(), 0.0, "dropped"
        with Lease(self._gateway, taken.job.id) as lease, suppress(AbandonedError):
            result, solving_s = self._solve(taken.job, lease)
            padding_s = max(0.0, started + self._config.solve_floor_s - time.monotonic())
            if not lease.lost.wait(padding_s):
                solving_s += padding_s
                result.job = taken.job.id
                self._gateway.call(lambda stub: stub.FinishJob, result, PATIENCE_S)
                fate = "done"
        _report(taken.job, fate, time.monotonic() - started, solving_s)

    def _obstacle(self) -> str | None:
        """Why this worker is of no use to its area just now."""
        if time.monotonic() - self._gateway.answered_at > OUT_OF_TOUCH_S:
            return "no gateway has answered lately, or the solver has yet to start"
        return None

    def _solve(self, job: pb.Job, lease: Lease) -> Solved:
        for _ in range(CRASHES):
            try:
                return self._call_solver(job, lease)
            except CrashedError as error:
                log.warning("the solver crashed", extra={"run": job.run, "error": error})
                failure = str(error)
        failed = Answer(status=Answer.STATUS_SOLVER_FAILED)
        return Solved(pb.FinishJobRequest(answer=failed, failure=failure), solving_s=0.0)

    def _call_solver(self, job: pb.Job, lease: Lease) -> Solved:
        request = pb.GetInputsRequest(run=job.run, inputs=job.inputs)
        try:
            return self._solver().answer(
                job,
                inputs=lambda: self._gateway.call(lambda stub: stub.GetInputs, request, PATIENCE_S),
                give_up=lambda: lease.lost_for(GRACE_S),
            )
        except BaseException:
            self._discard_solver()
            raise

    def _solver(self) -> SolverProcess:
        if self._process is None:
            self._process = SolverProcess(self._config.solver, self._config.warm_runs)
            try:
                self._process.wait_until_ready()
            except CrashedError:
                self._discard_solver()
                raise
        return self._process

    def _discard_solver(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process = None


def _report(job: pb.Job, fate: str, took_s: float, solving_s: float) -> None:
    kind = Task.Kind.Name(job.task.kind).removeprefix("KIND_").lower()
    monitor.JOB_SECONDS.labels(kind, fate).observe(took_s)
    times = {"took_s": round(took_s, 4), "solving_s": round(solving_s, 4)}
    log.info("job", extra={"run": job.run, "kind": kind, "fate": fate, **times})
