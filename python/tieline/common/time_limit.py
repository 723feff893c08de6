"""Interrupting an operator's engine that hangs."""

import faulthandler
import math
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from tieline.common.engine_error import EngineError
from tieline.common.last_words import stderr_after

# An engine must also start, build its model and write its answer, and may overrun a little.
_HUNG_IN_TIME_LIMITS = 2
_TICK_S, _AT_ONCE_S = 0.1, 1e-6
_STDERR = 2
# Compiled code does not see an interrupt. After so long more, the process exits with this status.
_GRACE_S, HUNG_STATUS = 30.0, 124

# A command waits so long for an engine's import or `warm_up`, as a worker does by default.
LOADING_LIMIT_S = 660.0

# Compiled code that holds the interpreter's lock also stops the thread that counts, so no Python
# here can end it. These are told within how many seconds this process must be heard from again.
watchers: list[Callable[[float], None]] = []
_outermost_block = threading.Lock()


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
                _exit_timer.expire()
                os._exit(HUNG_STATUS)

    main_thread, counter = threading.get_ident(), threading.Thread(target=count, daemon=True)
    with _watched(hung_s + _GRACE_S):
        earlier = signal.signal(signal.SIGUSR2, interrupt)
        counter.start()
        try:
            yield
        finally:
            done.set()
            counter.join()
            signal.signal(signal.SIGUSR2, earlier)


@contextmanager
def watched_while_loading() -> Iterator[None]:
    """An import is never interrupted, since it would be left half done."""
    if not _can_count():
        yield
        return
    with _watched(LOADING_LIMIT_S):
        yield


class _ExitTimer:
    """Python's faulthandler counts in a thread. A forked child would wait for ever for that to end.

    So the timer stops for each fork, which any thread may make.
    """

    def __init__(self) -> None:
        self._due, self._lock = math.inf, threading.RLock()
        self.last_words, self._file = "", _STDERR
        os.register_at_fork(
            before=self._stop, after_in_parent=self._resume, after_in_child=self._forget
        )

    def set(self, limit_s: float) -> None:
        with self._lock:
            self._due = time.monotonic() + limit_s
            if limit_s < threading.TIMEOUT_MAX / 2:
                if self.last_words:
                    self._file, self.last_words = stderr_after(self.last_words), ""
                faulthandler.dump_traceback_later(limit_s, exit=True, file=self._file)
            else:
                faulthandler.cancel_dump_traceback_later()

    def expire(self) -> None:
        """Returns only if the timer is not set."""
        if self._due < math.inf:
            self.set(_AT_ONCE_S)
            threading.Event().wait()

    def _stop(self) -> None:
        self._lock.acquire()
        if self._due < math.inf:
            faulthandler.cancel_dump_traceback_later()

    def _resume(self) -> None:
        try:
            if self._due < math.inf:
                self.set(max(self._due - time.monotonic(), _AT_ONCE_S))
        finally:
            self._lock.release()

    def _forget(self) -> None:
        self._due, self._lock = math.inf, threading.RLock()
        if self._file != _STDERR:
            os.close(self._file)
        self.last_words, self._file = "", _STDERR


_exit_timer = _ExitTimer()
# What a forked child does says nothing of its parent, whose pipe to the worker it shares.
os.register_at_fork(after_in_child=watchers.clear)


def exit_unless_heard_within(limit_s: float) -> None:
    """The watcher of a process that has no worker. It prints where the engine hangs.

    It goes by the clock, and so leaves the slower count in ticks some time to act first.
    """
    _exit_timer.set(1.1 * limit_s)


def print_before_such_an_exit(line: str) -> None:
    _exit_timer.last_words = line


@contextmanager
def _watched(limit_s: float) -> Iterator[None]:
    """Within another such block, the outer one counts."""
    if not _outermost_block.acquire(blocking=False):
        yield
        return
    try:
        _tell_watchers(limit_s)
        yield
    finally:
        _outermost_block.release()
        _tell_watchers(math.inf)


def _can_count() -> bool:
    on_main_thread = threading.current_thread() is threading.main_thread()
    return on_main_thread and not callable(signal.getsignal(signal.SIGUSR2))


def _tell_watchers(limit_s: float) -> None:
    for watcher in watchers:
        watcher(limit_s)
