"""Whether this process has changed anything yet. A command that has must not end with status 2."""

import threading

_changed = threading.Event()


def note() -> None:
    """Called by whatever changes a group's store, a user's file or the running nodes."""
    _changed.set()


def anything() -> bool:
    return _changed.is_set()
