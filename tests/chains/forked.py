"""Running `tieline` in a fork of a process that has already imported it.

A chain gives dozens of commands, and would otherwise spend half of its time on imports.
"""

import multiprocessing
import os
import sys
import threading
from multiprocessing.connection import wait
from pathlib import Path

from tieline import cli

from tests.cluster.rig import Done

_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload([__name__, "tieline.cli.app", "tieline.study", "tieline.api"])
# Starting a process also collects the others' exit statuses, each of which can be read only once.
_statuses = threading.Lock()


class ForkedCommand:
    """Its output passes through two files in the folder."""

    def __init__(self, folder: Path, *arguments: object) -> None:
        self._outputs = folder / "stdout", folder / "stderr"
        self._process = _forks.Process(target=_main, args=(self._outputs, [*map(str, arguments)]))
        with _statuses:
            self._process.start()

    def wait(self) -> Done:
        wait([self._process.sentinel])
        with _statuses:
            self._process.join()
        assert self._process.exitcode is not None
        return Done(self._process.exitcode, *(path.read_text() for path in self._outputs))


def _main(outputs: tuple[Path, Path], arguments: list[str]) -> None:
    for descriptor, path in enumerate(outputs, start=1):
        os.dup2(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC), descriptor)
    sys.argv = ["tieline", *arguments]
    cli.main()
