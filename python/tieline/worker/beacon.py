"""Making room on a machine while any of its workers, of any area, solves for a publishing run.

Priority settles who gets a processor, and no more. Solvers on the other processors still compete
for the caches, the memory bus and the second thread of each core: see journal/scheduling.md.
So while the beacon is lit, background solvers keep to a corner of the machine.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

# How often a worker tends the beacon or looks at it.
WATCH_S = 0.05
# It stays lit between the rounds of a run.
_LIT_S = 0.5
_CORNER_SHARE = 1 / 4


class Beacon:
    """An empty file, whose time of modification is all that the workers share.

    Without it they merely get in each other's way, so no error with it stops a worker.
    """

    def __init__(self, path: Path) -> None:
        self._path = path
        self._processors = sorted(os.sched_getaffinity(0), key=_core_of)
        self._corner = self._processors[-max(1, int(_CORNER_SHARE * len(self._processors))) :]

    def light(self) -> None:
        with suppress(OSError):
            try:
                os.utime(self._path)
            except FileNotFoundError:
                self._path.touch(exist_ok=False)
                self._path.chmod(0o666)  # Other areas' workers may be other users.

    def room(self) -> list[int]:
        """The processors that a background solver may use just now."""
        with suppress(OSError):
            if abs(time.time() - self._path.stat().st_mtime) < _LIT_S:
                return self._corner
        return self._processors


def _core_of(processor: int) -> tuple[int, int]:
    """Sorts the threads of one core together."""
    with suppress(OSError):
        siblings = Path(f"/sys/devices/system/cpu/cpu{processor}/topology/thread_siblings_list")
        return int(siblings.read_text().replace("-", ",").split(",")[0]), processor
    return processor, processor
