"""A command has no worker to end an engine that cannot be interrupted."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.adapter.example import example_study
from tests.waiting import PATIENCE_S, eventually

# The engine shortens the limit itself, just before it hangs, so that no sound step can exceed it.
ENGINE = """
import ctypes, os
from __main__ import armed, later
from tieline.study.own_file import find_solver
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
        "Hangs.warm_up = classmethod(lambda _: (find_solver('valley:Valley'), hang()))",
        "Hangs.warm_up = classmethod(lambda _: (os.fork() or os._exit(0), hang()))",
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


# This one lets other threads run, as most compiled code does, but cannot be interrupted.
DEAF = """
import signal, threading, types
from tieline.common import time_limit
from valley import Valley

class Hangs(Valley):
    def __init__(self, *_):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
        time_limit.math = types.SimpleNamespace(ceil=lambda _: 1, inf=float("inf"))  # one tick
        time_limit._TICK_S = 1e-6
        threading.Event().wait()
"""


@pytest.mark.usefixtures("named_engines")
@pytest.mark.parametrize("holds_the_lock", [True, False])
def test_a_command_whose_engine_hangs_has_printed_its_error_as_json_when_it_ends(
    holds_the_lock: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "code").mkdir()
    engine = ENGINE.format("Hangs.__init__ = lambda *_: hang()") if holds_the_lock else DEAF
    (tmp_path / "code/hanging.py").write_text(engine)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "code"), prepend=":")
    study = example_study(tmp_path / "study", solver="hanging:Hangs")
    program = COMMAND if holds_the_lock else "from tieline.cli import main; main()"
    command = [sys.executable, "-c", program, "conform", str(study), "valley", "--json"]
    with (tmp_path / "out").open("w") as out, (tmp_path / "log").open("w") as log:
        done = subprocess.run(command, stdout=out, stderr=log, timeout=PATIENCE_S, check=False)
    assert "engine hangs" in json.loads((tmp_path / "out").read_text())["error"]
    assert done.returncode == 1
    eventually(lambda: "hanging.py" in (tmp_path / "log").read_text())


# An engine that waits until all its helpers have ended would wait for ever for one of ours.
CHILDLESS = """
import os
from valley import Valley

class Waits(Valley):
    def __init__(self, area):
        try:
            os.waitpid(-1, os.WNOHANG)
        except ChildProcessError:
            super().__init__(area)
        else:
            raise ValueError("it has a child that it did not start")
"""


@pytest.mark.usefixtures("named_engines")
def test_an_engine_finds_no_child_of_ours_to_wait_for(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "code").mkdir()
    (tmp_path / "code/waiting.py").write_text(CHILDLESS)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "code"), prepend=":")
    study = example_study(tmp_path / "study", solver="waiting:Waits")
    program = "from tieline.cli import main; main()"
    command = [sys.executable, "-c", program, "validate", str(study), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert done.returncode == 0, done.stderr
    assert "error" not in json.loads(done.stdout)


# A child that inherited a timer would wait for ever to cancel it, as Python does when it exits.
FORKING = """
import faulthandler, os, sys
from tieline.common import time_limit
armed, told = [False], []
faulthandler.dump_traceback_later = lambda *_, **how: armed.append(True)
faulthandler.cancel_dump_traceback_later = lambda: armed.append(False)
time_limit.watchers += [time_limit.exit_unless_heard_within, told.append]
with time_limit.{}:
    if child := os.fork():
        os.waitpid(child, 0)
    print(armed[-1], end=" ", flush=True)
print(len(told), flush=True)
"""


@pytest.mark.parametrize("block", ["watched_while_loading()", "interrupted_if_hung(1000)"])
def test_a_process_that_an_engine_forks_has_no_timer_and_tells_no_watcher(block: str) -> None:
    command = [sys.executable, "-c", FORKING.format(block)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=True)
    assert done.stdout.splitlines() == ["False 1", "True 2"]  # the child, and then the parent
