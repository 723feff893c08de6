"""Letting one process compile while the others on its machine wait for the result.

Twelve workers that all compile on three cores take four times as long as one of them alone.
"""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from tieline.solvers.columns.jit import event, njit

# After this long we assume that the process which has the turn is paused, and compile too.
_LONGEST_WAIT_S = 600.0
_LOOK_S = 0.1


class _NotCachedError(Exception):
    """Numba is about to compile."""


class _Forbid(event.Listener):
    def on_start(self, _: Any) -> None:
        raise _NotCachedError

    def on_end(self, _: Any) -> None:
        pass


def compile_in_turn(call_everything: Callable[[], None]) -> None:
    """Calls a function that has Numba compile, or load from its cache. Loading needs no turn."""
    with suppress(_NotCachedError), event.install_listener("numba:compile", _Forbid()):
        call_everything()
        return
    # Numba has one cache folder for all the files in a package, and makes it at decoration.
    folder = os.open(str(njit(cache=True)(call_everything).stats.cache_path), os.O_RDONLY)
    try:
        _await_turn(folder)
        call_everything()
    finally:
        os.close(folder)


def _await_turn(folder: int) -> None:
    give_up = time.monotonic() + _LONGEST_WAIT_S
    with suppress(OSError):  # Some file systems have no locks, and compiling twice does no harm.
        while time.monotonic() < give_up:
            try:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return
            except BlockingIOError:
                time.sleep(_LOOK_S)
