"""A solver's process whose worker has gone."""

import subprocess
import sys
from multiprocessing import Pipe


def test_a_solver_ends_quietly_if_its_worker_dies_with_a_message_unread() -> None:
    worker, solver = Pipe()
    arguments = [str(solver.fileno()), "default", "foreground"]
    command = [sys.executable, "-Pm", "tieline.area.worker.child", *arguments]
    with subprocess.Popen(command, pass_fds=[solver.fileno()], stderr=subprocess.PIPE) as child:
        solver.close()
        worker.poll(None)  # It is ready.
        worker.close()
        assert b"Traceback" not in child.communicate()[1]
