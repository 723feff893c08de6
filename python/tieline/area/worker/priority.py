"""Sharing a machine's processors, without privileges.

A process can only ever lower its priority, which is why a worker has a solver process for each.
"""

import os
import random
import threading
import time
from contextlib import suppress
from enum import StrEnum
from pathlib import Path


class Priority(StrEnum):
    FOREGROUND = "foreground"
    BACKGROUND = "background"
    # For a background solver that would starve otherwise: see ration.py.
    RATIONED = "rationed"


# In the foreground: low enough for the replicas on the same machine to keep their heartbeats, and
# not so low that any other busy program starves the solver.
_NICENESS = {Priority.FOREGROUND: 5, Priority.BACKGROUND: 19, Priority.RATIONED: 5}


def assume(priority: Priority) -> None:
    """Lowers this process, which must have a session to itself, and all that it starts."""
    os.nice(_NICENESS[priority])
    if priority == Priority.BACKGROUND:
        # Unlike niceness, this makes Linux count our core as free when it places a waking thread.
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if priority != Priority.FOREGROUND:
        with suppress(OSError):  # If memory runs out, we are the first to go.
            Path("/proc/self/oom_score_adj").write_text("1000")
    threading.Thread(target=_lower_session, args=[_NICENESS[priority]], daemon=True).start()


def _lower_session(niceness: int) -> None:
    """Where Linux shares the processor among sessions first, only the session's niceness counts.

    See "The autogroup feature" in sched(7). From unprivileged processes the kernel takes ten such
    changes a second on the whole machine, and tells the rest to try again.
    """
    with suppress(OSError):
        while True:
            with suppress(BlockingIOError):
                Path("/proc/self/autogroup").write_text(str(niceness))
                return
            time.sleep(random.uniform(0.05, 0.2))
