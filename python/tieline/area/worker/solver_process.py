"""The worker's end of the process that solves."""

import logging
import math
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Collection
from contextlib import suppress
from multiprocessing import Pipe
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any, NamedTuple

import psutil

from tieline.area.worker import child, monitor
from tieline.area.worker.priority import Priority, shares_its_session
from tieline.area.worker.watchdog import LOOK_S, Watchdog, processor_seconds, threads_of
from tieline.common.time_limit import HUNG_STATUS
from tieline.v1 import worker_pb2 as pb

log = logging.getLogger(__name__)

# A worker stands for one core.
ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"), "1"
)
# Otherwise glibc returns a large array's pages at once, and the next solve faults them in again.
_KEEP_FREED_MEMORY = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(32 << 20),
}
_EXIT_S = 1.0
# While it loads, an operator's engine may be idle for so long unless `idle_limit_s` is set, and
# may take so much more in all. Our own solvers have only the first limit. They may be waiting for
# another worker to compile, but then lose little by starting again.
LOADING_IDLE_S, LOADING_S = 60.0, 600.0

ReadInputs = Callable[[pb.Job], pb.GetInputsResponse]


class CrashedError(Exception):
    """The process ended in the middle of a call."""


class Solved(NamedTuple):
    """A job's result, and the time that the solver itself took over it."""

    result: pb.FinishJobRequest
    solving_s: float


class SolverProcess:
    """One child process. It dies with the thread that made it."""

    def __init__(self, solver: str, priority: Priority) -> None:
        self._pipe, theirs = Pipe()
        stays = shares_its_session()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-Pm", child.__name__, str(theirs.fileno()), solver, priority],
                pass_fds=[theirs.fileno()],
                env=_KEEP_FREED_MEMORY | dict(os.environ) | ONE_THREAD,
                stdin=subprocess.DEVNULL,  # To read our terminal would stop it.
                start_new_session=not stays,
                process_group=0 if stays else None,
            )
        self._socket = socket.socket(fileno=os.dup(self._pipe.fileno()))
        threading.Thread(target=self._clear_up_when_ended, daemon=True).start()
        self._is_operators, self._loading_s = ":" in solver, 0.0
        # For each run that the process is warm for, the name of its inputs.
        self.warm: dict[str, str] = {}
        self.ready = self.paused = self._overran = False
        # Set while we wait for the process's reply.
        self._watchdog: Watchdog | None = Watchdog()
        monitor.SOLVER_STARTS.inc()

    def wait_until_ready(self) -> None:
        self._receive()
        self._watchdog, self.ready = None, True
        log.info("the solver is ready", extra={"pid": self._process.pid})

    def answer(self, job: pb.Job, keep_warm: Collection[str], read_inputs: ReadInputs) -> Solved:
        """Makes one solver call, and forgets every other run but those named."""
        inputs = None
        if self.warm.get(job.run) != job.inputs:
            monitor.INPUT_READS.inc()
            inputs = read_inputs(job)
        kept = {run: name for run, name in self.warm.items() if run in keep_warm}
        self.warm = kept | {job.run: job.inputs}
        self._watchdog = Watchdog()
        try:
            self._pipe.send((job, inputs, set(self.warm.values())))
            while isinstance(reply := self._receive(), float):
                self._watchdog = Watchdog(reply)
            return Solved(*reply)
        except OSError:
            raise self._crashed() from None
        finally:
            self._watchdog = None

    def has_ended(self) -> bool:
        return self._process.poll() is not None

    def used_s(self) -> float:
        return processor_seconds(self._process.pid)

    def is_runnable(self) -> bool:
        """Whether it has or wants a processor."""
        return any(thread.state == "R" for thread in threads_of(self._process.pid))

    def signal(self, number: int) -> None:
        """Signals the process, and any program that its solver has started."""
        with suppress(ProcessLookupError):
            os.killpg(self._process.pid, number)

    def pause(self) -> None:
        """No solver can ignore this, and it loses no work."""
        if self.ready and not self.paused:
            self.paused = True
            self.signal(SIGSTOP)

    def resume(self) -> None:
        if self.paused:
            self.paused = False
            self.signal(SIGCONT)

    def look_after(self, idle_limit_s: float) -> None:
        """Wakes a solver that somebody else has stopped, and kills one that hangs.

        Call it every LOOK_S.
        """
        watchdog, pid = self._watchdog, self._process.pid
        if watchdog is None:
            return
        paused = self.paused
        self._loading_s += 0 if self.ready or paused else LOOK_S
        watchdog.look(set() if paused else set(threads_of(pid)))
        if watchdog.stopped:
            log.warning("waking the solver, which something has stopped", extra={"pid": pid})
            for thread in watchdog.stopped:
                with suppress(OSError):
                    os.kill(thread, SIGCONT)
        elif watchdog.left_s < 0:
            log.warning("killing the solver, whose engine is long past its time limit")
            self._overran = True
            self.signal(SIGKILL)
        elif self._is_wedged(watchdog.idle_s, idle_limit_s):
            log.warning("killing the solver, which is wedged", extra={"idle_s": watchdog.idle_s})
            self.signal(SIGKILL)

    def resident_bytes(self) -> float:
        try:
            return psutil.Process(self._process.pid).memory_info().rss
        except psutil.Error:
            return 0

    def _is_wedged(self, idle_s: float, idle_limit_s: float) -> bool:
        if self.ready:
            return idle_s >= idle_limit_s
        if not self._is_operators:
            return idle_s >= LOADING_IDLE_S
        limit_s = idle_limit_s if idle_limit_s < math.inf else LOADING_IDLE_S
        return idle_s >= limit_s or self._loading_s >= LOADING_S + limit_s

    def _clear_up_when_ended(self) -> None:
        """An engine's children may hold the other end of the pipe, which then never closes."""
        with self._socket:
            with suppress(ChildProcessError):  # It has been reaped already.
                os.waitid(os.P_PID, self._process.pid, os.WEXITED | os.WNOWAIT)
            self.signal(SIGKILL)
            self._socket.shutdown(socket.SHUT_RDWR)

    def _receive(self) -> Any:
        try:
            return self._pipe.recv()
        except (EOFError, OSError):
            raise self._crashed() from None

    def _reap(self) -> int:
        with suppress(subprocess.TimeoutExpired):
            self._process.wait(_EXIT_S)
        self.signal(SIGKILL)
        return self._process.wait()

    def _crashed(self) -> CrashedError:
        self._pipe.close()
        status = self._reap()
        hung = self._overran or status == HUNG_STATUS
        why = ": the engine gave no answer in twice its time_limit_s" * hung
        return CrashedError(f"the solver process ended with status {status}{why}")
