"""Runs one call of an external program, and then removes all that the call has left.

    python supervisor.py FOLDER GROUP COMMAND...

It is a process of its own so that it outlives a worker that is killed. The program joins the
caller's process GROUP, which a worker pauses and kills as one. The caller reads the program's
output until it ends, then FOLDER/status, and then closes our input, as its death would too.
"""

import ctypes
import os
import select
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

_PR_SET_CHILD_SUBREAPER = 36
_POLL_S = 0.01


def main(folder: Path, group: int, command: list[str]) -> None:
    # Even a descendant that makes itself a daemon becomes our child when its parent ends.
    ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
    try:
        (folder / "status").write_text(_run(command, group))
    finally:
        _kill_descendants()
        os.close(sys.stdout.fileno())
        os.close(sys.stderr.fileno())
        sys.stdin.read()
        shutil.rmtree(folder, ignore_errors=True)


def _run(command: list[str], group: int) -> str:
    """Return how the program failed, or nothing if it did not."""
    try:
        program = subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=group)
    except OSError as error:
        return f"could not be started: {error.strerror}"
    while (status := program.poll()) is None:
        if select.select([sys.stdin], [], [], _POLL_S)[0]:
            return "was stopped"
    if status < 0:
        return f"was killed by signal {-status} ({signal.strsignal(-status)})"
    return f"ended with exit status {status}" if status else ""


def _kill_descendants() -> None:
    children = Path(f"/proc/self/task/{os.getpid()}/children")
    with suppress(ChildProcessError):
        while True:
            for pid in children.read_text().split():
                os.kill(int(pid), signal.SIGKILL)
            os.wait()


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
