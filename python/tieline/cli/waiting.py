"""Telling the user that a long step is still under way."""

import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

INTERVAL_S = 10.0
STARTING = "Still starting. On first use the solver is compiled, which can take a few minutes"


@contextmanager
def reminding(text: str) -> Iterator[None]:
    """Repeats a line on standard error, with the time so far, for as long as the block lasts."""
    began, over = time.monotonic(), threading.Event()

    def remind() -> None:
        while not over.wait(INTERVAL_S):
            print(f"{text} ({time.monotonic() - began:.0f} s).", file=sys.stderr, flush=True)

    threading.Thread(target=remind, daemon=True).start()
    try:
        yield
    finally:
        over.set()
