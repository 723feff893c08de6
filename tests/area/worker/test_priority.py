"""How a worker's solvers share a processor."""

import os
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest
from tieline.area.worker.priority import Priority

from tests.waiting import eventually

BUSY = """
import os, sys
from tieline.area.worker import priority
priority._lower_session = lambda niceness: None  # The session is that of all the tests.
os.sched_setaffinity(0, [int(sys.argv[2])])
print(flush=True)
sys.stdin.readline()
priority.assume(priority.Priority(sys.argv[1]))
while True:
    pass
"""


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue B20: on a saturated processor, a what-if's solver gets next to no time",
)
def test_a_what_if_gets_its_share_of_a_processor_that_another_solver_keeps_busy() -> None:
    """What-ifs are promised one second in thirteen. Processor time is compared, not the clock's."""
    core = str(max(os.sched_getaffinity(0)))
    with ExitStack() as stack:
        children = []
        for priority in (Priority.FOREGROUND, Priority.BACKGROUND):
            command = [sys.executable, "-c", BUSY, priority, core]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(child)
            stack.callback(child.kill)
            children.append(child)

        def used_s() -> list[float]:
            return [sum(psutil.Process(child.pid).cpu_times()[:2]) for child in children]

        for child in children:
            assert child.stdout and child.stdout.readline()
        for child in children:
            assert child.stdin
            child.stdin.close()
        began = used_s()
        eventually(lambda: used_s()[0] > began[0] + 2)
        foreground_s, background_s = (now - was for now, was in zip(used_s(), began, strict=True))
    assert background_s > foreground_s / 12
