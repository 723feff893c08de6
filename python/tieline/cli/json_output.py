"""With `--json`, standard output is the command's alone. Engines print licences and logs."""

import io
import math
import os
import sys
import threading

from tieline.common import time_limit


class _Reserved(io.TextIOWrapper):
    is_engines_turn = False

    def write(self, text: str) -> int:
        is_own = threading.current_thread() is threading.main_thread() and not self.is_engines_turn
        return super().write(text) if is_own else sys.stderr.write(text)

    def watch(self, limit_s: float) -> None:
        self.is_engines_turn = limit_s < math.inf


def reserve_stdout() -> None:
    """What an engine prints goes to standard error, also from compiled code or a subprocess."""
    if not (isinstance(usual := sys.stdout, io.TextIOWrapper) and sys.stderr):
        return
    copy = io.BufferedWriter(io.FileIO(os.dup(usual.fileno()), "w"))
    sys.stdout = own = _Reserved(copy, usual.encoding, usual.errors, line_buffering=True)
    os.dup2(sys.stderr.fileno(), usual.fileno())
    time_limit.watchers.append(own.watch)
