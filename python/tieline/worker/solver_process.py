"""The worker's end of the process that solves."""

import logging
import os
import subprocess
import sys
from collections.abc import Callable
from multiprocessing import Pipe
from typing import Any, NamedTuple

import psutil

from tieline.v1 import worker_pb2 as pb
from tieline.worker import child, monitor

log = logging.getLogger(__name__)

# A worker stands for one core.
ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"), "1"
)
_POLL_S = 0.05


class CrashedError(Exception):
    """The process ended in the middle of a call."""


class AbandonedError(Exception):
    """The call was given up, and the process is in no state to take another."""


class Solved(NamedTuple):
    """A job's result, and the time that the solver itself took over it."""

    result: pb.FinishJobRequest
    solving_s: float


class SolverProcess:
    """One child process. It dies with the thread that made it, so make it on the main thread."""

    def __init__(self, solver: str, warm_runs: int) -> None:
        self._pipe, theirs = Pipe()
        with theirs:
            self._process = subprocess.Popen(
                [
                    sys.executable,
                    "-Pm",
                    child.__name__,
                    str(theirs.fileno()),
                    solver,
                    str(warm_runs),
                ],
                pass_fds=[theirs.fileno()],
                env=os.environ | ONE_THREAD,
                start_new_session=True,
            )
        monitor.SOLVER_STARTS.inc()
        monitor.SOLVER_MEMORY.set_function(self._resident_bytes)

    def wait_until_ready(self) -> None:
        self._receive(give_up=lambda: False)
        log.info("the solver is ready", extra={"pid": self._process.pid})

    def answer(
        self, job: pb.Job, inputs: Callable[[], pb.GetInputsResponse], give_up: Callable[[], bool]
    ) -> Solved:
        """Makes one solver call. After any exception the process must be killed."""
        self._send(job)
        if (reply := self._receive(give_up)) == child.NEED_INPUTS:
            monitor.INPUT_READS.inc()
            self._send(inputs())
            reply = self._receive(give_up)
        return Solved(*reply)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()
        self._pipe.close()

    def _resident_bytes(self) -> float:
        try:
            return psutil.Process(self._process.pid).memory_info().rss
        except psutil.Error:
            return 0

    def _send(self, message: object) -> None:
        try:
            self._pipe.send(message)
        except OSError:
            raise self._crashed() from None

    def _receive(self, give_up: Callable[[], bool]) -> Any:
        while not self._pipe.poll(_POLL_S):
            if give_up():
                raise AbandonedError
        try:
            return self._pipe.recv()
        except (EOFError, OSError):
            raise self._crashed() from None

    def _crashed(self) -> CrashedError:
        return CrashedError(f"the solver process ended with status {self._process.wait()}")
