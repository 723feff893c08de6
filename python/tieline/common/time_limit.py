"""Interrupting an operator's engine that hangs."""

import faulthandler
import math
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tieline.common.engine_error import EngineError

# An engine must also start, build its model and write its answer, and may overrun a little.
_HUNG_IN_TIME_LIMITS = 2
_TICK_S = 0.1
_STDERR = 2
# Compiled code does not see an interrupt. After so long more, the process exits with this status.
_GRACE_S, HUNG_STATUS = 30.0, 124

# A command waits so long for an engine's import or `warm_up`, as a worker does by default.
LOADING_LIMIT_S = 660.0

# Compiled code that holds the interpreter's lock also stops the thread that counts, so no Python
# here can end it. These are told within how many seconds this process must be heard from again.
watchers: list[Callable[[float], None]] = []


@contextmanager
def interrupted_if_hung(time_limit_s: float) -> Iterator[None]:
    """Raise EngineError inside the block once it has run for twice the time limit.

    Time is counted in ticks and not read from a clock, because a worker pauses its solver for more
    urgent work. Only the main thread can be interrupted, which is where workers solve. Within
    another such block, the outer one counts.
    """
    if not _can_count():
        yield
        return
    done, hung_s = threading.Event(), _HUNG_IN_TIME_LIMITS * time_limit_s
    fault = f"the engine gave no answer in {hung_s:g} s, which is twice its time_limit_s"

    def interrupt(*_: object) -> None:
        if not done.is_set():
            raise EngineError(f"{fault}, and was stopped")

    def ends_within(seconds: float) -> bool:
        return any(done.wait(_TICK_S) for _ in range(math.ceil(seconds / _TICK_S)))

    def count() -> None:
        if not ends_within(hung_s):
            signal.pthread_kill(main_thread, signal.SIGUSR2)
            if not ends_within(_GRACE_S):
                print(f"{fault}, and its process had to be ended", file=sys.stderr, flush=True)
                os._exit(HUNG_STATUS)

    main_thread, counter = threading.get_ident(), threading.Thread(target=count, daemon=True)
    _tell_watchers(hung_s + _GRACE_S)
    earlier = signal.signal(signal.SIGUSR2, interrupt)
    counter.start()
    try:
        yield
    finally:
        done.set()
        counter.join()
        signal.signal(signal.SIGUSR2, earlier)
        _tell_watchers(math.inf)


@contextmanager
def watched_while_loading() -> Iterator[None]:
    """An import is never interrupted, since it would be left half done."""
    if not _can_count():
        yield
        return
    _tell_watchers(LOADING_LIMIT_S)
    try:
        yield
    finally:
        _tell_watchers(math.inf)


def exit_unless_heard_within(limit_s: float) -> None:
    """The watcher of a process that has no worker. It prints where the engine hangs.

    It goes by the clock, and so leaves the slower count in ticks some time to act first.
    """
    if limit_s < threading.TIMEOUT_MAX / 2:
        faulthandler.dump_traceback_later(1.1 * limit_s, exit=True, file=_STDERR)
    else:
        faulthandler.cancel_dump_traceback_later()


def _can_count() -> bool:
    on_main_thread = threading.current_thread() is threading.main_thread()
    return on_main_thread and not callable(signal.getsignal(signal.SIGUSR2))


def _tell_watchers(limit_s: float) -> None:
    for watcher in watchers:
        watcher(limit_s)
