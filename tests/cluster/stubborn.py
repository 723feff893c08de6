"""A solver that can be made to hang, and then ignores every signal that it can."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.relaxation import Solution

# Names a folder. The first process to find a file `hang` there renames it after its own pid.
TRAP = "TIELINE_TEST_TRAP"


class Stubborn(ColumnRelaxation):
    def solve(self, *arguments: Any, **options: Any) -> Solution:
        trap = Path(os.environ[TRAP])
        with suppress(FileNotFoundError):
            (trap / "hang").rename(trap / f"{os.getpid()}.pid")
            for ignored in (signal.SIGINT, signal.SIGTERM):
                signal.signal(ignored, signal.SIG_IGN)
            time.sleep(3600)
        return super().solve(*arguments, **options)
