"""The process from which a worker's solvers are forked, so that it loads its code only once.

The template has our own code alone. It never sees an area's data, and an operator's solver is first
imported after the fork, so no licence, connection or thread of one solver is inherited by another.

A fork is made through a second one that ends at once, and the worker adopts the orphan. So each
solver is the worker's own child, and the template may be killed or replaced at any time.
"""

import ctypes
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection

from tieline.area.worker.priority import Priority, lower_session, shares_its_session

# A worker stands for one core.
ONE_THREAD = dict.fromkeys(
    ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"), "1"
)
# Otherwise glibc returns a large array's pages at once, and the next solve faults them in again.
_KEEP_FREED_MEMORY = {
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(32 << 20),
}
_PR_SET_PDEATHSIG, _PR_SET_NAME, _PR_SET_CHILD_SUBREAPER = 1, 15, 36
_ADOPTION_S = 0.001

_prctl = ctypes.CDLL(None).prctl
_one_adoption = threading.Lock()


class Template:
    """The worker's end. The process is started when a solver is needed, and again if it ends."""

    def __init__(self, solver: str) -> None:
        self.solver = solver
        # Whether the present process has forked before, and so has no reason to take long.
        self.is_loaded = False
        self._process: subprocess.Popen[bytes] | None = None
        self._requests: socket.socket | None = None

    @contextmanager
    def forking(self, pipe: Connection, priority: Priority) -> Iterator["subprocess.Popen[bytes]"]:
        """Asks for a solver, which sends its process id as the first message on the pipe.

        The caller must wait for that within the context. Only meanwhile does the worker adopt
        orphans, or it would have to reap whatever an operator's engine leaves behind.
        """
        with _one_adoption:
            process, requests = self._running()
            _prctl(_PR_SET_CHILD_SUBREAPER, 1)
            try:
                with pipe, suppress(OSError):  # If the template has just died, the pipe ends.
                    request = f"{priority} {shares_its_session()}".encode()
                    socket.send_fds(requests, [request], [pipe.fileno()])
                process.send_signal(signal.SIGCONT)  # Nobody looks after it between two forks.
                yield process
                self.is_loaded = True
            finally:
                _prctl(_PR_SET_CHILD_SUBREAPER, 0)

    def _running(self) -> tuple["subprocess.Popen[bytes]", socket.socket]:
        if self._process and self._requests and self._process.poll() is None:
            return self._process, self._requests
        if self._requests:
            self._requests.close()
        self.is_loaded = False
        self._requests, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            arguments = str(theirs.fileno()), self.solver
            self._process = subprocess.Popen(
                [sys.executable, "-Pm", "tieline.area.worker.child", *arguments],
                pass_fds=[theirs.fileno()],
                env=_KEEP_FREED_MEMORY | dict(os.environ) | ONE_THREAD,
                stdin=subprocess.DEVNULL,  # To read our terminal would stop it.
                process_group=0,
            )
        return self._process, self._requests


def await_fork(descriptor: int) -> tuple[Connection, Priority]:
    """The template's end. It returns only in a new solver, with that solver's pipe."""
    worker_id = os.getppid()
    _prctl(_PR_SET_NAME, b"template")
    with socket.socket(fileno=descriptor) as requests:
        while True:
            request, pipes, _, _ = socket.recv_fds(requests, 64, 1)
            if not pipes:
                raise EOFError
            if (between := os.fork()) == 0:
                break
            os.close(pipes[0])
            os.waitpid(between, 0)
    _fork_for(worker_id)
    priority, stays = request.decode().split()
    if stays == str(True):
        os.setpgid(0, 0)
    else:
        os.setsid()
        lower_session()
    _prctl(_PR_SET_NAME, priority.encode())
    worker = Connection(pipes[0])
    worker.send(os.getpid())
    return worker, Priority(priority)


def _fork_for(worker_id: int) -> None:
    """Ends this process, and returns in a fork of it once the worker has adopted that."""
    between = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == between:
        time.sleep(_ADOPTION_S)
    die_with_parent()
    if os.getppid() != worker_id:  # The worker has died, or given up waiting.
        os._exit(1)


def die_with_parent() -> None:
    _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
