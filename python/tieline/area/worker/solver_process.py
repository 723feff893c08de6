"""The worker's end of the process that solves."""

import logging
import math
import os
import socket
import threading
from collections.abc import Callable, Collection
from concurrent.futures import Future, wait
from contextlib import suppress
from multiprocessing import Pipe
from signal import SIGCONT, SIGKILL, SIGSTOP
from subprocess import TimeoutExpired
from typing import Any, NamedTuple

import psutil

from tieline.area.worker import monitor
from tieline.area.worker.priority import Priority
from tieline.area.worker.template import Template
from tieline.area.worker.watchdog import LOOK_S, Thread, Watchdog, processor_seconds, threads_of
from tieline.common.time_limit import HUNG_STATUS
from tieline.v1 import worker_pb2 as pb

log = logging.getLogger(__name__)

_EXIT_S = 1.0
# While it loads, an operator's engine may be idle for so long unless `idle_limit_s` is set, and
# may take so much more in all. Our own solvers have only the first limit. They may be waiting for
# another worker to compile, but then lose little by starting again.
LOADING_IDLE_S, LOADING_S = 60.0, 600.0
# A template that has loaded waits for nothing, and costs only a load to replace.
_FORKING_IDLE_S = 2.0

ReadInputs = Callable[[pb.Job], pb.GetInputsResponse]


class CrashedError(Exception):
    """The process ended in the middle of a call."""


class Solved(NamedTuple):
    """A job's result, and the time that the solver itself took over it."""

    result: pb.FinishJobRequest
    solving_s: float


class SolverProcess:
    """One child process. Until that has been forked, it stands for the template."""

    def __init__(self, template: Template, priority: Priority) -> None:
        self._template, self._priority = template, priority
        self._pipe, self._theirs = Pipe()
        self._pid: int | None = None
        self._is_forked = False
        self._status: Future[int] = Future()
        self._is_operators, self._loading_s = ":" in template.solver, 0.0
        # For each run that the process is warm for, the name of its inputs.
        self.warm: dict[str, str] = {}
        self.ready = self.paused = self._overran = False
        # Set while we wait for the process's reply.
        self._watchdog: Watchdog | None = Watchdog()
        monitor.SOLVER_STARTS.inc()

    def wait_until_ready(self) -> None:
        self._fork()
        self._receive()
        self._watchdog, self.ready = None, True
        log.info("the solver is ready", extra={"pid": self._pid})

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
        return self._status.done()

    def used_s(self) -> float:
        return processor_seconds(self._pid) if self._pid else 0.0

    def is_runnable(self) -> bool:
        """Whether it has or wants a processor."""
        return any(thread.state == "R" for thread in self._threads())

    def signal(self, number: int) -> None:
        """Signals the process, and any program that its solver has started."""
        if self._pid and not self.has_ended():
            with suppress(ProcessLookupError):
                os.killpg(self._pid, number)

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
        watchdog, pid = self._watchdog, self._pid
        if watchdog is None:
            return
        paused = self.paused
        self._loading_s += 0 if self.ready or paused else LOOK_S
        watchdog.look(set() if paused else self._threads())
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
            return psutil.Process(self._pid).memory_info().rss if self._pid else 0
        except psutil.Error:
            return 0

    def _threads(self) -> set[Thread]:
        return set(threads_of(self._pid)) if self._pid else set()

    def _fork(self) -> None:
        with self._template.forking(self._theirs, self._priority) as template:
            self._pid = template.pid
            try:
                self._pid, self._is_forked = self._pipe.recv(), True
            except (EOFError, OSError):
                with suppress(TimeoutExpired):
                    template.wait(_EXIT_S)
                template.kill()
                self._status.set_result(template.wait())
                raise self._crashed() from None
        ours = socket.socket(fileno=os.dup(self._pipe.fileno()))
        threading.Thread(target=self._clear_up, args=(self._pid, ours), daemon=True).start()

    def _is_wedged(self, idle_s: float, idle_limit_s: float) -> bool:
        if self.ready:
            return idle_s >= idle_limit_s
        if not self._is_forked and self._template.is_loaded:
            return idle_s >= _FORKING_IDLE_S
        if not self._is_operators:
            return idle_s >= LOADING_IDLE_S
        limit_s = idle_limit_s if idle_limit_s < math.inf else LOADING_IDLE_S
        return idle_s >= limit_s or self._loading_s >= LOADING_S + limit_s

    def _clear_up(self, pid: int, pipe: socket.socket) -> None:
        """Waits for the end. An engine's children may hold the pipe, which then never closes."""
        with pipe:
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
            self.signal(SIGKILL)
            self._status.set_result(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
            pipe.shutdown(socket.SHUT_RDWR)

    def _receive(self) -> Any:
        try:
            return self._pipe.recv()
        except (EOFError, OSError):
            raise self._crashed() from None

    def _reap(self) -> int:
        wait([self._status], _EXIT_S)
        self.signal(SIGKILL)
        return self._status.result()

    def _crashed(self) -> CrashedError:
        self._pipe.close()
        status = self._reap()
        hung = self._overran or status == HUNG_STATUS
        why = ": the engine gave no answer in twice its time_limit_s" * hung
        return CrashedError(f"the solver process ended with status {status}{why}")
