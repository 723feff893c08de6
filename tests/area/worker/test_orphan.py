"""A solver's process whose worker has gone."""

from multiprocessing import Pipe

import psutil
from tieline.area.worker.priority import Priority
from tieline.area.worker.template import Template


def test_a_solver_ends_quietly_if_its_worker_dies_with_a_message_unread(capfd) -> None:
    worker, solver = Pipe()
    with Template("default").forking(solver, Priority.FOREGROUND) as template:
        child = psutil.Process(worker.recv())
    worker.poll(None)  # It is ready.
    worker.close()
    assert child.wait() == 0
    template.kill()
    template.wait()
    assert "Traceback" not in capfd.readouterr().err
