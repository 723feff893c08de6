"""The process in which a worker solves.

A solver may overrun its time limit, ignore an interrupt or crash, so it gets a process of its own
that the worker can kill. The conversation, after READY: the worker sends a Job; the child sends
NEED_INPUTS and is sent them, unless it is still warm for them; the child sends the result,
with the seconds that it spent solving.
"""

import ctypes
import gc
import os
import signal
import sys
import time
from contextlib import suppress
from functools import lru_cache
from multiprocessing.connection import Connection
from pathlib import Path

READY = "ready"
NEED_INPUTS = "need inputs"

# Low enough for the replicas on the same machine to keep their heartbeats, and not so low that
# any other busy program starves the solver.
NICENESS = 5
_PR_SET_PDEATHSIG = 1


def main(descriptor: int, solver: str, warm_runs: int) -> None:
    _die_with_parent()
    _yield_to_daemons()
    # Imported here because they are slow, and because the worker imports this module too.
    from tieline.area.paperwork import paperwork
    from tieline.area.responder import Responder
    from tieline.solvers.choice import load_solver

    # A worker whose solver cannot be loaded must never say that it is ready.
    load_solver(solver)
    # Or each full collection would spend a tenth of a second on what has been imported.
    gc.freeze()
    worker = Connection(descriptor)

    @lru_cache(maxsize=warm_runs)
    def responder(_inputs_name: str) -> Responder:
        worker.send(NEED_INPUTS)
        return Responder(worker.recv(), solver)

    # If the worker died before we could ask to die with it, the pipe is closed.
    with suppress(EOFError, BrokenPipeError):
        worker.send(READY)
        while True:
            job = worker.recv()
            answer = responder(job.inputs).answer
            started, paperwork.seconds = time.monotonic(), 0.0
            result = answer(job)
            worker.send((result, time.monotonic() - started - paperwork.seconds))


def _die_with_parent() -> None:
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def _yield_to_daemons() -> None:
    os.nice(NICENESS)
    # Where Linux shares the processor among sessions first, it is the session's niceness that
    # counts: see "The autogroup feature" in sched(7). This process has a session to itself.
    with suppress(OSError):
        Path("/proc/self/autogroup").write_text(str(NICENESS))


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
