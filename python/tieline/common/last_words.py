"""Printing a line for a process that is ended while no Python can run in it."""

import atexit
import fcntl
import os
import signal
import subprocess
import sys
from contextlib import suppress

# It forks so as not to be our child, since an engine may wait until no child is left.
_RELAY = """
import os, sys
if not os.fork() and (text := os.read(0, 4096)):
    try:
        os.write(1, os.fsencode(sys.argv[1]) + b"\\n")
    finally:
        while text:
            os.write(2, text)
            text = os.read(0, 4096)
"""


def stderr_after(line: str) -> int:
    """A descriptor that leads to standard error. The first write to it also prints the line.

    The pipe holds one write at a time, so a writer of three has to wait for that line.
    """
    theirs, ours = os.pipe()
    with suppress(OSError):  # The line may then come just after the writer has ended.
        fcntl.fcntl(ours, fcntl.F_SETFL, os.O_DIRECT)
        fcntl.fcntl(ours, fcntl.F_SETPIPE_SZ, 1)
    try:
        command = [sys.executable, "-ISc", _RELAY, line]
        relay = subprocess.Popen(command, stdin=theirs, stdout=sys.stdout, start_new_session=True)
    finally:
        os.close(theirs)
    relay.wait()
    atexit.register(_end, relay.pid, os.getpid())
    return ours


def _end(group: int, owner: int) -> None:
    if os.getpid() == owner:  # Not in a child that an engine has forked.
        with suppress(OSError):
            os.killpg(group, signal.SIGKILL)
