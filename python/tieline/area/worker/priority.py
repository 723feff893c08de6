"""Sharing a machine's processors, without privileges.

A process can only ever lower its priority, which is why a worker has a solver process for each.
"""

import os
import random
import threading
import time
from contextlib import suppress
from enum import StrEnum
from itertools import pairwise
from pathlib import Path

import psutil


class Priority(StrEnum):
    FOREGROUND = "foreground"  # for the publishing run that has reserved the worker
    GUEST = "guest"  # for other publishing runs, which it may pause
    BACKGROUND = "background"  # for what-ifs


# Low enough for the replicas on the same machine to keep their heartbeats, and not so low that any
# other busy program starves the solver.
_BELOW_REPLICAS = 5
# Linux divides a processor by 1.25 for each step, so a what-if gets a fifteenth of a contended one.
_BELOW_PUBLISHING = 12
LOWEST = 19
_one_writer = threading.Lock()


def shares_its_session() -> bool:
    """Whether our session has another node.

    Linux may share the processors among sessions first. Nodes that one script has started then
    have one share between them, and every solver that left their session would get another.
    """
    us = psutil.Process()
    # A wrapper such as sudo has our own command among its arguments.
    for other in set(psutil.pids()) - {kin.pid for kin in [us, *us.parents()]}:
        with suppress(OSError, psutil.Error):  # It has ended.
            if os.getsid(other) == os.getsid(0) and _is_node(psutil.Process(other).cmdline()):
                return True
    return False


def _is_node(command: list[str]) -> bool:
    return any(
        "tieline" in Path(program).name and verb in ("serve", "worker")
        for program, verb in pairwise(command)
    )


def yield_to_replicas() -> None:
    _lower(_BELOW_REPLICAS)


def yield_to_publishing() -> None:
    _go_to_background(_BELOW_PUBLISHING)


def yield_to_all() -> None:
    _go_to_background(LOWEST)


def _go_to_background(steps: int) -> None:
    _lower(steps)
    with suppress(OSError):  # If memory runs out, we are the first to go.
        Path("/proc/self/oom_score_adj").write_text("1000")


def _lower(steps: int) -> None:
    """Lowers this process, all that it starts, and its session if that is its own."""
    niceness = os.nice(steps)
    for thread in Path("/proc/self/task").iterdir():  # On Linux each has its own.
        with suppress(OSError):  # It has just ended, or is lower already.
            os.setpriority(os.PRIO_PROCESS, int(thread.name), niceness)
    lower_session()


def lower_session() -> None:
    """Gives this process's session its niceness, if the session is its own."""
    if os.getsid(0) == os.getpid():
        threading.Thread(target=_write_autogroup, daemon=True).start()


def _write_autogroup() -> None:
    """Where Linux shares the processor among sessions first, only the session's niceness counts.

    See "The autogroup feature" in sched(7). From unprivileged processes the kernel takes ten such
    changes a second on the whole machine, and tells the rest to try again.
    """
    with suppress(OSError):
        while True:
            with suppress(BlockingIOError), _one_writer:
                niceness = os.getpriority(os.PRIO_PROCESS, os.getpid())
                Path("/proc/self/autogroup").write_text(str(niceness))
                return
            time.sleep(random.uniform(0.05, 0.2))
