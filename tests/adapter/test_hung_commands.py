"""A command has no worker to end an engine that cannot be interrupted."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.adapter.example import example_study
from tests.waiting import PATIENCE_S

# The engine shortens the limit itself, just before it hangs, so that no sound step can exceed it.
ENGINE = """
import ctypes
from __main__ import armed, later
from valley import Valley

def hang():
    if armed[-1]:
        later(0.1, **armed[-1])
    while True:
        ctypes.PyDLL(None).pause()  # PyDLL holds the interpreter's lock.

class Hangs(Valley):
    pass
{}
"""
COMMAND = """
import faulthandler
from tieline.cli import main
armed, later = [None], faulthandler.dump_traceback_later
faulthandler.dump_traceback_later = lambda _, **how: armed.append(how)
faulthandler.cancel_dump_traceback_later = lambda: armed.append(None)
main()
"""


@pytest.mark.usefixtures("named_engines")
@pytest.mark.parametrize(
    "where",
    [
        "hang()",
        "Hangs.warm_up = classmethod(lambda _: hang())",
        "Hangs.__init__ = lambda *_: hang()",
    ],
)
def test_conform_ends_though_an_engine_hangs_with_the_interpreters_lock(
    where: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code/hanging.py").write_text(ENGINE.format(where))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "code"), prepend=":")
    study = example_study(tmp_path / "study", solver="hanging:Hangs")
    command = [sys.executable, "-c", COMMAND, "conform", str(study), "valley"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 1, done.stderr
    assert done.stderr.startswith("Timeout")
    assert "in hang" in done.stderr
