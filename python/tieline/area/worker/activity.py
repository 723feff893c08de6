"""Making room on a machine while any of its workers, of any area, solves for a publishing run.

Priority settles who gets a processor, and no more. Solvers on the other processors still compete
for the caches, the memory bus and the second thread of each core: see journal/scheduling.md.
So each such worker keeps touching a file in a shared folder, and background solvers keep to what
those workers leave of half the processors. They always have a few, or a stream of publishing runs
would starve them.
"""

import math
import os
import time
import uuid
from contextlib import suppress
from pathlib import Path

# How often a worker touches its own file and looks at the others.
WATCH_S = 0.05
# A worker counts as busy for this long after a touch, which spans the pause between two rounds.
_BUSY_S = 0.5
# A file that has not been touched for this long is removed.
_STALE_S = 60.0
# Background solvers may always use this share of the processors, whenever those are idle.
_LEAST_SHARE = 1 / 8
_SUFFIX = ".beacon"


class ActivityFiles:
    """A folder of empty files, whose times of modification are all that the workers share.

    Without it they merely get in each other's way, so no error with it stops a worker.
    """

    def __init__(self, folder: Path) -> None:
        self._folder, self._own = folder, folder / f"{uuid.uuid4().hex}{_SUFFIX}"
        self._processors = sorted(os.sched_getaffinity(0), key=_core_of)

    def mark_busy(self) -> None:
        with suppress(OSError):
            if not self._folder.exists():
                self._folder.mkdir()
                self._folder.chmod(0o1777)  # Other areas' workers may be other users.
            self._own.touch()

    def room(self) -> list[int]:
        """The processors that a background solver may use just now."""
        busy = 0
        with suppress(OSError):
            busy = sum(map(_is_busy, self._folder.glob(f"*{_SUFFIX}")))
        count = len(self._processors)
        spare = max(count // 2 - busy, math.ceil(_LEAST_SHARE * count))
        return self._processors[-spare:] if busy else self._processors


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
