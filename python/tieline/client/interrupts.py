"""Keeping Ctrl-C out of gRPC's bookkeeping."""

import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def interrupt_deferred() -> Iterator[None]:
    """Ctrl-C takes effect at the end of the block, which must therefore be brief.

    If it came while gRPC starts a call, nothing would finish that call, and to close its channel
    would take for ever.
    """
    handler, interrupts = signal.getsignal(signal.SIGINT), []
    if not callable(handler) or threading.current_thread() is not threading.main_thread():
        yield
        return
    signal.signal(signal.SIGINT, lambda *arguments: interrupts.append(arguments))
    try:
        yield
    finally:
        signal.signal(signal.SIGINT, handler)
        for arguments in interrupts[:1]:
            handler(*arguments)
