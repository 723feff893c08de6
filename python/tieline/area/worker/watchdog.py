"""Telling a solver that is stopped or hung from one that is slow. See journal/stalls.md.

Nothing is asked of the solver, which may hold the interpreter's lock or be waiting for a program
that it has started. The kernel is asked about every thread of both.
"""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

# Looks are counted, not seconds, so that pausing the whole machine raises no false alarm.
LOOK_S = 1.0


class Thread(NamedTuple):
    """One thread at one moment. See proc_pid_stat(5)."""

    id: int
    state: str
    ticks: int  # of processor time

    @property
    def stopped(self) -> bool:
        return self.state == "T"

    @property
    def held_up(self) -> bool:
        """By the machine: it has or wants a processor, or waits for the disk."""
        return self.state in "RD"


def threads_of(pid: int) -> Iterator[Thread]:
    """With its descendants'. psutil would find those by reading every process on the machine."""
    with suppress(OSError):
        for folder in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # It has just ended.
                fields = (folder / "stat").read_bytes().rpartition(b")")[2].split()
                yield Thread(int(folder.name), fields[0].decode(), sum(map(int, fields[11:15])))
                for child_pid in (folder / "children").read_text().split():
                    yield from threads_of(int(child_pid))


def processor_seconds(pid: int) -> float:
    """With its descendants'. Unlike a sum of the threads', it includes those that have ended."""
    seconds = 0.0
    with suppress(OSError):
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
        seconds += sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
        for folder in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # It has just ended.
                children = (folder / "children").read_text().split()
                seconds += sum(processor_seconds(int(child_pid)) for child_pid in children)
    return seconds


class Watchdog:
    """What successive looks at a solver have shown, while one reply has been awaited."""

    def __init__(self, limit_s: float = math.inf) -> None:
        # How much longer the reply may take, not counting the worker's own pauses.
        self.left_s = limit_s
        self._last: set[Thread] = set()
        # The threads that were stopped at both of the last two looks.
        self.stopped: list[int] = []
        # For how long none has used a processor, or wanted one.
        self.idle_s = 0.0

    def look(self, threads: set[Thread]) -> None:
        """With no threads, as for a solver that its own worker has paused, it starts again."""
        self.stopped = [thread.id for thread in threads & self._last if thread.stopped]
        moved = not threads or threads != self._last or any(thread.held_up for thread in threads)
        self.idle_s = 0.0 if moved else self.idle_s + LOOK_S
        self.left_s -= LOOK_S if threads else 0.0
        self._last = threads
