"""Waiting for something that another process does."""

import time
from collections.abc import Callable
from typing import TypeVar

Value = TypeVar("Value")

# Only a failing test waits this long, so it is generous enough for two busy cores.
PATIENCE_S = 120.0


def eventually(look: Callable[[], Value | None]) -> Value:
    """The first true value that `look` gives."""
    give_up = time.monotonic() + PATIENCE_S
    while not (value := look()):
        assert time.monotonic() < give_up, "it never happened"
        time.sleep(0.05)
    return value
