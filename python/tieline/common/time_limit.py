"""Interrupting an operator's engine that hangs."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from tieline.common.engine_error import EngineError

# An engine must also start, build its model and write its answer, and may overrun a little.
_HUNG_IN_TIME_LIMITS = 2
_TICK_S = 0.1


@contextmanager
def interrupted_if_hung(time_limit_s: float) -> Iterator[None]:
    """Raise EngineError inside the block once it has run for twice the time limit.

    Time is counted in ticks and not read from a clock, because a worker pauses its solver for more
    urgent work. Only the main thread can be interrupted, which is where workers solve. Within
    another such block, the outer one counts.
    """
    on_main_thread = threading.current_thread() is threading.main_thread()
    if not on_main_thread or callable(signal.getsignal(signal.SIGUSR2)):
        yield
        return
    done, hung_s = threading.Event(), _HUNG_IN_TIME_LIMITS * time_limit_s

    def interrupt(*_: object) -> None:
        if not done.is_set():
            raise EngineError(
                f"the engine gave no answer in {hung_s:g} s and was stopped. "
                f"Its time_limit_s is {time_limit_s:g}"
            )

    def count() -> None:
        if not any(done.wait(_TICK_S) for _ in range(round(hung_s / _TICK_S))):
            signal.pthread_kill(main_thread, signal.SIGUSR2)

    main_thread, counter = threading.get_ident(), threading.Thread(target=count, daemon=True)
    earlier = signal.signal(signal.SIGUSR2, interrupt)
    counter.start()
    try:
        yield
    finally:
        done.set()
        counter.join()
        signal.signal(signal.SIGUSR2, earlier)
