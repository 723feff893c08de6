"""Starting, finding and stopping the processes of a cluster's nodes."""

import ctypes
import os
import subprocess
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import psutil

from tieline.client import UnavailableError
from tieline.common import changed
from tieline.common.named_code import named_folders
from tieline.operations.cluster.layout import Node
from tieline.operations.programs import program

# How long a node may take to stop in good order. It loses nothing by being killed.
_STOP_S = 3.0
_KILL_S = 30.0
_REAP_S = 2.0
# System calls that not every build of Python offers.
_PIDFD_OPEN, _PROCESS_MRELEASE = 434, 448
# Go wakes a spare thread for every message. Dozens of gateways on one machine have no processors to
# spare, and with one thread each they use a quarter less.
_GATEWAY_THREADS = {"GOMAXPROCS": "1"}


def start(node: Node) -> psutil.Process:
    """Starts the node in a session of its own, holding none of our files or pipes."""
    name, verb = _command(node)
    # The node runs in its own folder, where a relative entry would mean another.
    environment = dict(os.environ, PYTHONPATH=os.pathsep.join(named_folders()))
    with node.log.open("ab") as log:
        changed.note()
        return psutil.Popen(
            [program(name), verb, node.config],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            cwd=node.folder,
            env=(_GATEWAY_THREADS if node.role == "gateway" else {}) | environment,
            start_new_session=True,
        )


def find(nodes: Iterable[Node]) -> dict[str, psutil.Process]:
    """The live processes of these nodes, by name.

    They are known by their command line and not by a recorded pid, which may be a zombie's, may
    have been reused, and is missing if the node was started by hand or `up` was interrupted.
    """
    names = {(*_command(node), os.path.realpath(node.config)): node.name for node in nodes}
    found: dict[str, psutil.Process] = {}
    for pid in psutil.pids():
        with suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            name = names.get(_command_line(process))
            # Between fork and exec, a worker's child looks like the worker.
            if name and (name not in found or process.create_time() < found[name].create_time()):
                found[name] = process
    return found


def is_alive(process: psutil.Process) -> bool:
    try:
        # The first thread of a killed process is a zombie while the others still hold its ports.
        dead = process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
        return process.is_running() and not dead
    except psutil.Error:
        return False


def is_paused(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.Error:
        return False


def busiest_child_s(process: psutil.Process) -> float:
    """The most processor time that one of its children has used."""
    try:
        # psutil would scan every process on the machine.
        children = Path(f"/proc/{process.pid}/task").glob("*/children")
        pids = [int(pid) for listed in children for pid in listed.read_text().split()]
        return max((psutil.Process(pid).cpu_times().user for pid in pids), default=0.0)
    except (psutil.Error, OSError):
        return 0.0


def stop(nodes: Iterable[psutil.Process]) -> None:
    """Ends these processes and their children, paused or not, and waits until they are gone."""
    children = {}
    for process in nodes:
        with suppress(psutil.Error):
            children[process] = process.children()
    everyone = [each for node, its in children.items() for each in (node, *its)]
    for process in everyone:
        with suppress(psutil.Error):
            process.terminate()
            process.resume()
        for solver in children.get(process, ()):
            _end_if_idle(solver)
    stubborn = _outliving(everyone, _STOP_S)
    for process in stubborn:
        with suppress(psutil.Error):
            process.kill()
    if stuck := _outliving(stubborn, _KILL_S):
        raise UnavailableError(f"process {stuck[0].pid} does not end")
    _reap(everyone)


def _end_if_idle(solver: psutil.Process) -> None:
    """Frees its memory for it. At idle priority, that would take it many seconds on a busy machine.

    It is about to be killed anyway, by its worker's death. Linux has had this call since 5.15.
    """
    with suppress(psutil.Error, OSError):
        if os.sched_getscheduler(solver.pid) == os.SCHED_IDLE:
            descriptor = ctypes.CDLL(None).syscall(_PIDFD_OPEN, solver.pid, 0)
            try:
                solver.kill()
                ctypes.CDLL(None).syscall(_PROCESS_MRELEASE, descriptor, 0)
            finally:
                os.close(descriptor)


def _reap(ended: list[psutil.Process]) -> None:
    """Zombies are harmless, but a caller who looks for their pids would find them."""
    give_up = time.monotonic() + _REAP_S
    for process in ended:
        with suppress(psutil.Error, OSError):  # On a busy machine its pid may be a thread's by now.
            process.wait(max(give_up - time.monotonic(), 0))


def _command(node: Node) -> tuple[str, str]:
    return ("tieline", "worker") if node.role == "worker" else ("tielined", "serve")


def _command_line(process: psutil.Process) -> tuple[str, str, str]:
    """Program, verb and file, skipping the interpreter that runs a script."""
    words = process.cmdline()
    if len(words) < 3 or "tieline" not in words[-3]:
        return "", "", ""
    folder, file = Path(process.cwd()), Path(words[-1])
    # `start` runs a node in its own folder, which stays with it if the cluster's is renamed.
    path = folder / (file.name if file.parent.name == folder.name else file)
    return Path(words[-3]).name, words[-2], os.path.realpath(path)


def _outliving(processes: list[psutil.Process], patience_s: float) -> list[psutil.Process]:
    give_up = time.monotonic() + patience_s
    while (processes := list(filter(is_alive, processes))) and time.monotonic() < give_up:
        time.sleep(0.02)
    return processes
