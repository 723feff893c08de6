"""Making room on a machine while any of its workers, of any area, solves for a publishing run.

Priority settles who gets a processor, and no more. Solvers on the other processors still compete
for the caches, the memory bus and the second thread of each core: see journal/scheduling.md.
So each such worker keeps touching a file in a shared folder, and background solvers keep to what
those workers leave of half the processors. They always have a few, or a stream of publishing runs
would starve them. Those touch files too, so that each knows how many share a ration.
A third kind of file is dated at the end of a time slice that its worker has given to what-ifs.
"""

import math
import os
import time
import uuid
from contextlib import suppress
from pathlib import Path

from tieline.area.worker.ration import HAND_BACK_S, Demand

# How often a worker touches its own file and looks at the others.
WATCH_S = 0.05
# A worker counts as busy for this long after a touch, which spans the pause between two rounds.
_BUSY_S = 0.5
# A file that has not been touched for this long is removed.
_STALE_S = 60.0
# Background solvers may always use this share of the processors, whenever those are idle.
_LEAST_SHARE = 1 / 8
# A slice that seems to end later than this was dated before the clock was set back.
_LONGEST_SLICE_S = 2.0
_PUBLISHING, _BACKGROUND, _SLICE = ".beacon", ".background", ".slice"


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

    def mark_slice(self, left_s: float) -> None:
        self._touch(_SLICE)
        with suppress(OSError):
            os.utime(self._folder / (self._name + _SLICE), (time.time(), time.time() + left_s))

    def demand(self) -> Demand:
        slices = self._ages_s(_SLICE)
        since = (age_s for age_s in slices.values() if age_s > -_LONGEST_SLICE_S)
        since_slice_s = min(since, default=math.inf)
        # A worker whose slice is ending is about to be busy, and our next look would be too late.
        resuming = {name for name, age_s in slices.items() if -HAND_BACK_S <= age_s < _BUSY_S}
        count, busy = len(self._processors), len(self._busy(_PUBLISHING) | resuming)
        return Demand(count, busy > 0, len(self._busy(_BACKGROUND)), since_slice_s, busy >= count)

    def room(self) -> list[int]:
        """The processors that a background solver may use just now."""
        busy = len(self._busy(_PUBLISHING))
        count = len(self._processors)
        spare = max(count // 2 - busy, math.ceil(_LEAST_SHARE * count))
        return self._processors[-spare:] if busy else self._processors

    def _touch(self, suffix: str) -> None:
        with suppress(OSError):
            if not self._folder.exists():
                self._folder.mkdir()
                self._folder.chmod(0o1777)  # Other areas' workers may be other users.
            (self._folder / (self._name + suffix)).touch()

    def _busy(self, suffix: str) -> set[str]:
        return {name for name, age_s in self._ages_s(suffix).items() if abs(age_s) < _BUSY_S}

    def _ages_s(self, suffix: str) -> dict[str, float]:
        with suppress(OSError):
            return {file.stem: _age_s(file) for file in self._folder.glob(f"*{suffix}")}
        return {}


def _age_s(file: Path) -> float:
    with suppress(OSError):
        age_s = time.time() - file.stat().st_mtime
        if abs(age_s) > _STALE_S:
            file.unlink()
        return age_s
    return math.inf


def _core_of(processor: int) -> tuple[int, int]:
    """Sorts the threads of one core together."""
    with suppress(OSError):
        siblings = Path(f"/sys/devices/system/cpu/cpu{processor}/topology/thread_siblings_list")
        return int(siblings.read_text().replace("-", ",").split(",")[0]), processor
    return processor, processor
