"""Making room on a machine while any of its workers, of any area, solves for a publishing run.

Priority settles who gets a processor, and no more. Solvers on the other processors still compete
for the caches, the memory bus and the second thread of each core: see journal/scheduling.md.
So each such worker keeps touching a file in a shared folder, and background solvers keep to what
those workers leave of half the processors. They always have a few, or a stream of publishing runs
would starve them. Those touch files too, so that each knows how many share a ration.
"""

import math
import os
import time
import uuid
from contextlib import suppress
from pathlib import Path

from tieline.area.worker.ration import Demand

# How often a worker touches its own file and looks at the others.
WATCH_S = 0.05
# A worker counts as busy for this long after a touch, which spans the pause between two rounds.
_BUSY_S = 0.5
# A file that has not been touched for this long is removed.
_STALE_S = 60.0
# Background solvers may always use this share of the processors, whenever those are idle.
_LEAST_SHARE = 1 / 8
_PUBLISHING, _BACKGROUND = ".beacon", ".background"


class ActivityFiles:
    """A folder of empty files, whose times of modification are all that the workers share.

    Without it they merely get in each other's way, so no error with it stops a worker.
    """

    def __init__(self, folder: Path) -> None:
        self._folder, self._name = folder, uuid.uuid4().hex
        self._processors = sorted(os.sched_getaffinity(0), key=_core_of)

    def mark_busy(self) -> None:
        self._touch(_PUBLISHING)

    def mark_busy_in_background(self) -> None:
        self._touch(_BACKGROUND)

    def demand(self) -> Demand:
        return Demand(len(self._processors), self._count(_PUBLISHING) > 0, self._count(_BACKGROUND))

    def room(self) -> list[int]:
        """The processors that a background solver may use just now."""
        busy = self._count(_PUBLISHING)
        count = len(self._processors)
        spare = max(count // 2 - busy, math.ceil(_LEAST_SHARE * count))
        return self._processors[-spare:] if busy else self._processors

    def _touch(self, suffix: str) -> None:
        with suppress(OSError):
            if not self._folder.exists():
                self._folder.mkdir()
                self._folder.chmod(0o1777)  # Other areas' workers may be other users.
            (self._folder / (self._name + suffix)).touch()

    def _count(self, suffix: str) -> int:
        with suppress(OSError):
            return sum(map(_is_busy, self._folder.glob(f"*{suffix}")))
        return 0


def _is_busy(file: Path) -> bool:
    with suppress(OSError):
        age_s = abs(time.time() - file.stat().st_mtime)
        if age_s > _STALE_S:
            file.unlink()
        return age_s < _BUSY_S
    return False


def _core_of(processor: int) -> tuple[int, int]:
    """Sorts the threads of one core together."""
    with suppress(OSError):
        siblings = Path(f"/sys/devices/system/cpu/cpu{processor}/topology/thread_siblings_list")
        return int(siblings.read_text().replace("-", ",").split(",")[0]), processor
    return processor, processor
