"""The time that an area spends outside its solver: reading, checking and writing.

A worker logs it apart from the solving, so that neither can hide in the other.
"""

import time
from contextlib import ContextDecorator


class Stopwatch(ContextDecorator):
    """Adds up the time spent in the functions that it decorates, none of which may call another."""

    seconds = 0.0

    def __enter__(self) -> None:
        self._started = time.monotonic()

    def __exit__(self, *_: object) -> None:
        self.seconds += time.monotonic() - self._started


# One will do, since a process answers one task at a time.
overhead = Stopwatch()
