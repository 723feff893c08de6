"""A worker: its two lanes, and the threads that watch over them."""

import os
import signal
import threading
import time
from typing import NoReturn

from tieline.area.worker import monitor, probes, renewal
from tieline.area.worker.config import WorkerConfig
from tieline.area.worker.lane import PublishingLane, WhatIfLane
from tieline.area.worker.questions import Questions
from tieline.area.worker.template import Template
from tieline.area.worker.watchdog import LOOK_S
from tieline.external.program import ExternalProgram

# A gateway's leader answers a worker at least every second, and an election takes two.
OUT_OF_TOUCH_S = 5.0


class Worker:
    """Runs one solver call at a time for one area."""

    def __init__(self, config: WorkerConfig) -> None:
        self._config = config
        self._gateway = renewal.connect(config)
        template = Template(config.solver)
        self._what_ifs = WhatIfLane(config, self._gateway, template)
        self._publishing = PublishingLane(config, self._gateway, template, self._what_ifs)
        self._questions = Questions(config.solver, self._publishing.owner.busy)

    def serve(self) -> NoReturn:
        if self._config.monitor:
            monitor.serve(self._config.monitor, self._obstacle)
        of_use, has_program = (
            self._publishing.has_solver,
            bool(ExternalProgram.from_solver(self._config.solver)),
        )
        probes.answer_probes(self._gateway, of_use, self._questions.take_from, has_program)
        threading.Thread(target=self._look_after_solvers, daemon=True).start()
        threading.Thread(target=self._what_ifs.serve, daemon=True).start()
        try:
            self._publishing.serve()
        except KeyboardInterrupt:
            self._end()

    def _end(self) -> NoReturn:
        """Stops the publishing call in good order. The other solvers die with us.

        Python's own exit would wait for their calls, which may be long or paused. To abandon
        a what-if's call instead would report it as failed.
        """
        try:
            self._publishing.owner.abandon()
            self._publishing.owner.wait_until_idle()
        finally:
            os._exit(128 + signal.SIGINT)

    def _look_after_solvers(self) -> NoReturn:
        while True:
            time.sleep(LOOK_S)
            for solver in self._publishing.owner, self._publishing.guest, self._what_ifs.solver:
                solver.look_after(self._config.idle_limit())

    def _obstacle(self) -> str | None:
        """Why this worker is of no use to its area just now."""
        if time.monotonic() - self._gateway.answered_at > OUT_OF_TOUCH_S:
            return "no gateway has answered lately, or the solver has yet to start"
        return None
