"""Sharing one area's work with a second core, if one is idle. See journal/several-cores.md.

No result depends on which thread takes a part, and none spins. The caller never waits for a helper
that has not begun. Compiled code releases the interpreter's lock.
"""

import os
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import copy_context
from functools import cache, lru_cache
from pathlib import Path
from typing import TypeVar

_Part = TypeVar("_Part")
_Result = TypeVar("_Result")
_LOOKS_A_SECOND = 50


def side_by_side(
    work: Callable[[_Part], _Result], parts: Sequence[_Part], *, is_worthwhile: bool = True
) -> list[_Result]:
    """Return the work on each part. To wake a thread takes 0.2 ms, which must be worthwhile."""
    results: dict[int, _Result] = {}
    numbers = iter(range(len(parts)))

    def take_parts() -> None:
        for number in numbers:
            results[number] = work(parts[number])

    is_helped = is_worthwhile and has_idle_core(int(time.monotonic() * _LOOKS_A_SECOND))
    helper = _pool(os.getpid()).submit(copy_context().run, take_parts) if is_helped else None
    try:
        take_parts()
    finally:
        if helper and not helper.cancel():
            helper.result()
    return [results[number] for number in range(len(parts))]


@lru_cache(maxsize=1)
def has_idle_core(_moment: int) -> bool:
    """The fourth field counts the threads that have or want a core. See proc_loadavg(5)."""
    with suppress(OSError, ValueError, IndexError):
        running = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])
        return running < (os.cpu_count() or 1) and len(os.sched_getaffinity(0)) > 1
    return False


@cache
def _pool(_process: int) -> ThreadPoolExecutor:
    """A fork needs its own. The thread inherits the priority of the solver that starts it."""
    return ThreadPoolExecutor(1, "solver")
