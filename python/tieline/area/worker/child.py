"""The process in which a worker solves.

A solver may overrun its time limit, ignore an interrupt or crash, so it gets a process of its own
that the worker can kill. This program begins as the worker's template, and goes on in each fork.

The protocol, after the process's id and READY: the worker sends a job, its inputs unless
the child is warm for them, and the inputs to stay warm for; the child sends the result, with the
seconds that it spent solving. Before that, it sends a number as each call to an operator's engine
begins and ends: the seconds for which it may then be silent.
"""

import gc
import signal
import sys
import time
from contextlib import suppress

from tieline.area.worker.logs import log_as_json
from tieline.area.worker.priority import Priority, yield_to_publishing, yield_to_replicas
from tieline.area.worker.template import await_fork, die_with_parent
from tieline.common import time_limit

READY = "ready"

# Reading a file or writing a plan makes tens of thousands of objects, and none of them is garbage.
_OBJECTS_BETWEEN_COLLECTIONS = 100_000


def main(descriptor: int, solver: str) -> None:
    die_with_parent()
    yield_to_replicas()
    gc.disable()  # Loading makes next to no garbage.
    # Imported here because they are slow, and because the worker imports this module too.
    import numpy as np

    from tieline.area.engines.solver_choice import BUILT_IN, load_solver
    from tieline.area.model.overhead import overhead
    from tieline.area.tasks.recent_models import RecentModels
    from tieline.area.tasks.responder import Responder

    log_as_json()
    # A worker whose solver cannot be loaded must never say that it is ready.
    if solver in BUILT_IN:
        load_solver(solver)
    worker, priority = await_fork(descriptor)
    if solver not in BUILT_IN:
        np.random.seed()  # An operator's forks must not all draw the same numbers.
        load_solver(solver)
    # Or each full collection would spend a tenth of a second on what has been imported, and copy
    # the template's pages.
    gc.freeze()
    gc.set_threshold(_OBJECTS_BETWEEN_COLLECTIONS)
    gc.enable()
    warm: dict[str, Responder] = {}
    models = RecentModels(solver)
    if priority == Priority.BACKGROUND:  # Only now, or loading could take minutes.
        yield_to_publishing()
    worker.send(READY)
    time_limit.watchers.append(lambda limit_s: worker.send(float(limit_s)))
    while True:
        job, inputs, keep = worker.recv()
        warm = {name: responder for name, responder in warm.items() if name in keep}
        if inputs is not None:
            warm[job.inputs] = models.responder(inputs)
        started, overhead.seconds = time.monotonic(), 0.0
        result = warm[job.inputs].answer(job)
        worker.send((result, time.monotonic() - started - overhead.seconds))
        if inputs is not None and not job.state:
            models.keep(inputs, warm[job.inputs])


if __name__ == "__main__":
    # An interrupt ends the process, since nothing is known of a solver's state after one, but by
    # an exception, so that the solver can give back its licence.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTTOU, signal.SIG_IGN)  # The log may go to the worker's terminal.
    # If the worker died before we could ask to die with it, the pipe is closed or reset.
    with suppress(EOFError, ConnectionError, KeyboardInterrupt):
        main(int(sys.argv[1]), sys.argv[2])
