"""Whether this process has changed anything yet. A command that has must not end with status 2."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager

_changed = threading.Event()


def note() -> None:
    """Called by whatever changes a group's store, a user's file or the running nodes."""
    _changed.set()


@contextmanager
def unnoted() -> Iterator[None]:
    """For bringing a copy of a group's records up to date, which is no part of any command."""
    before = anything()
    try:
        yield
    finally:
        if not before:
            _changed.clear()


def anything() -> bool:
    return _changed.is_set()
