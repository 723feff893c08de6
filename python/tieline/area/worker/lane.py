"""Take a job, solve it, hand it in; for ever. A worker does that in two lanes at once."""

import logging
import threading
import time
from abc import ABC, abstractmethod
from concurrent.futures import Future
from typing import NoReturn

from tieline.area.worker import monitor
from tieline.area.worker.config import WorkerConfig, share_of_floor
from tieline.area.worker.lease import Lease
from tieline.area.worker.priority import Priority
from tieline.area.worker.solver import Solver
from tieline.area.worker.solver_process import CrashedError
from tieline.area.worker.template import Template
from tieline.area.worker.turns import Turns
from tieline.client import BadRequestError, MismatchError, UnavailableError
from tieline.client.replicas import Replicas
from tieline.v1 import worker_pb2 as pb
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

log = logging.getLogger(__name__)

# Long enough to carry a finished result across a gateway's failover.
PATIENCE_S = 30.0
# A leader with no work is as silent as a paused one. It answers after a second, and if that
# answer is late we ask whether another leads.
IDLE_HEDGE_S = 1.1
# How soon a job's lease is first renewed. Until then the gateway cannot recall us.
_RECALLABLE_AFTER_S, _GUEST_RECALLABLE_AFTER_S = 0.25, 0.02
_PAUSE_AFTER_ERROR_S = 1.0
# A run that is cancelled at the wrong moment must not keep us from the next.
_PAUSE_AFTER_JOB_S = 0.1
_SHORTEST_WAIT_S = 0.01


class Lane(ABC):
    """Takes the jobs of one kind of run."""

    def __init__(
        self, config: WorkerConfig, gateway: Replicas[WorkerServiceStub], template: Template
    ) -> None:
        self._config, self._gateway, self._template = config, gateway, template
        # It goes with the next request for a job.
        self._finished: pb.FinishJobRequest | None = None

    def serve(self) -> NoReturn:
        """Never returns: whatever goes wrong, the gateway gives the job out again."""
        while True:
            try:
                self._step()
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

    @abstractmethod
    def _step(self) -> None:
        """Waits a second for a job, and does it."""

    def _solver(self, priority: Priority) -> Solver:
        return Solver(self._template, priority, self._read_inputs)

    def _take(self, request: pb.TakeJobRequest) -> pb.TakeJobResponse:
        request.seats = self._config.warm_runs
        # A wait for a job may be hedged, and a plan is too large to send to every replica.
        if self._finished and self._finished.plan_json:
            self._hand_in()
        if self._finished:
            request.finished.CopyFrom(self._finished)
            self._finished = None
        return self._gateway.call(lambda stub: stub.TakeJob, request, PATIENCE_S, IDLE_HEDGE_S)

    def _hand_in(self) -> None:
        result, self._finished = self._finished, None
        if result:
            self._gateway.call(lambda stub: stub.FinishJob, result, PATIENCE_S)

    def _do(self, taken: pb.TakeJobResponse, solver: Solver) -> None:
        """Returns once the job is solved, or the gateway recalls us from it."""
        job, started, solving_s, fate = taken.job, time.monotonic(), 0.0, "dropped"
        what_if = solver.priority == Priority.BACKGROUND
        after_s = _GUEST_RECALLABLE_AFTER_S if taken.background else _RECALLABLE_AFTER_S
        call = solver.start(job, taken.keep_warm)
        with Lease(self._gateway, pb.KeepJobRequest(job=job.id, what_if=what_if), after_s) as lease:
            lease.wait(call.solved)
            if call.solved.done() and call.solved.exception():
                solver.abandon()  # Or the same job would get the same error for ever.
            solved_at = solver.clock()
            if call.solved.done():
                share = share_of_floor(call.solved.result().result.answer)
                floor_ends = call.began + share * self._config.solve_floor_s
                while (left_s := floor_ends - solver.clock()) > 0 and not lease.lost.done():
                    lease.wait(Future(), max(left_s, _SHORTEST_WAIT_S))
            if not lease.lost.done():
                solver.abandon()  # The same job again is meant to be solved again.
                result, solving_s = call.solved.result()
                solving_s += solver.clock() - solved_at
                result.job, result.what_if = job.id, what_if
                self._finished, fate = result, "done"
        _report(job, fate, time.monotonic() - started, solving_s)

    def _read_inputs(self, job: pb.Job) -> pb.GetInputsResponse:
        request = pb.GetInputsRequest(run=job.run, inputs=job.inputs)
        inputs: pb.GetInputsResponse = self._gateway.call(
            lambda stub: stub.GetInputs, request, PATIENCE_S
        )
        inputs.twin = self._config.twin
        return inputs


class WhatIfLane(Lane):
    """Costs neither a process nor a call until the other lane hears of a what-if."""

    def __init__(
        self, config: WorkerConfig, gateway: Replicas[WorkerServiceStub], template: Template
    ) -> None:
        super().__init__(config, gateway, template)
        self.solver = self._solver(Priority.BACKGROUND)
        self.wanted = threading.Event()

    def _step(self) -> None:
        self.wanted.wait()
        taken = self._take(pb.TakeJobRequest(what_if=True, warm_runs=self.solver.warm_runs()))
        if taken.HasField("job"):
            try:
                self._do(taken, self.solver)
            finally:
                self.solver.abandon()


class PublishingLane(Lane):
    """Solves for the run that has reserved the worker and, in its pauses, for guests."""

    def __init__(
        self,
        config: WorkerConfig,
        gateway: Replicas[WorkerServiceStub],
        template: Template,
        what_ifs: WhatIfLane,
    ) -> None:
        super().__init__(config, gateway, template)
        self.owner, self.guest = self._solver(Priority.FOREGROUND), self._solver(Priority.GUEST)
        # Clear while the solver has never started, or cannot, so that runs may hold the area.
        self.has_solver = threading.Event()
        self._what_ifs_open, self._turns = what_ifs.wanted, Turns(what_ifs.solver)

    def _step(self) -> None:
        if not self.owner.is_ready():  # Asking for a job tells the gateway that we are.
            self._make_ready()
        self.has_solver.set()
        taken = self._take(
            pb.TakeJobRequest(
                warm_runs=self.owner.warm_runs() + self.guest.warm_runs(),
                paused_job=self.guest.job_id(),
                knows_of_what_ifs=self._what_ifs_open.is_set(),
            )
        )
        if taken.what_ifs_open:
            self._what_ifs_open.set()
        else:
            self._what_ifs_open.clear()
        # A call that was pre-empted is kept for as long as it may be given to us again.
        may_return = [] if taken.drop_paused_job else [*taken.keep_warm, taken.job.run]
        self.guest.abandon(unless_for=may_return)
        if not self.guest.job_id():
            self.guest.resume()  # So that an abandoned call can end.
        if taken.HasField("job"):
            is_guests = taken.background or taken.job.id == self.guest.job_id()
            solver = self.guest if is_guests else self.owner
            with self._turns.for_publishing(solver):
                try:
                    self._do(taken, solver)
                finally:
                    self.owner.abandon()

    def _make_ready(self) -> None:
        self._hand_in()
        try:
            self.owner.make_ready()
        except CrashedError:
            self.has_solver.clear()
            self._what_ifs_open.clear()
            raise


def _report(job: pb.Job, fate: str, took_s: float, solving_s: float) -> None:
    kind = "frozen" if job.HasField("frozen") else job.task.WhichOneof("kind") or "unknown"
    monitor.JOB_SECONDS.labels(kind, fate).observe(took_s)
    times = {"took_s": round(took_s, 4), "solving_s": round(solving_s, 4)}
    log.info("job", extra={"run": job.run, "kind": kind, "fate": fate, **times})
