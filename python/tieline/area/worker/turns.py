"""Keeping a worker to one solve at a time. See journal/what-ifs-in-a-lane-of-their-own.md."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from tieline.area.worker.solver import Solver

# After a publishing call, a what-if's keeps the worker for at least this part of that call's time.
# The wait for the next round is mostly longer, but not in the area that always answers last.
REST_SHARE = 1 / 16
# The gateway gives a job to a spare if its worker is silent for much longer.
_LONGEST_REST_S = 0.4


class Turns:
    """What-ifs have the worker whenever no publishing call does."""

    def __init__(self, what_ifs: Solver) -> None:
        self._what_ifs, self._rest_ends = what_ifs, 0.0

    @contextmanager
    def for_publishing(self, solver: Solver) -> Iterator[None]:
        """A call that is still wanted at the end stays paused until its solver's next turn."""
        if self._what_ifs.job_id() and (rest_s := self._rest_ends - time.monotonic()) > 0:
            time.sleep(min(rest_s, _LONGEST_REST_S))
        self._what_ifs.pause()
        solver.resume()
        began = time.monotonic()
        try:
            yield
        finally:
            if solver.job_id():
                solver.pause()
            self._what_ifs.resume()
            ended = time.monotonic()
            self._rest_ends = ended + REST_SHARE * (ended - began)
