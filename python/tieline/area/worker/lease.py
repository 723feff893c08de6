"""Keeping a job for as long as we work on it."""

import math
import threading
import time
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from datetime import timedelta
from typing import Any, Self

from tieline.client import BadRequestError, UnavailableError
from tieline.client.replicas import HEDGE_S, Replicas
from tieline.v1.worker_pb2 import KeepJobRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

RENEW_S = 0.5
_PATIENCE_S = 5.0


class Lease:
    """Renews a job in the background. A lease ends only when the gateway says so.

    The gateway holds each renewal until the next is due. So it can recall us at once, and knows at
    once if we die. A job that is over within `after_s` is spared the call and its thread.
    """

    def __init__(
        self, gateway: Replicas[WorkerServiceStub], request: KeepJobRequest, after_s: float
    ) -> None:
        self._gateway = gateway
        self._request = request
        self._request.wait.FromTimedelta(timedelta(seconds=RENEW_S))
        self._released = threading.Event()
        self._due = time.monotonic() + after_s
        self._is_kept = False
        self.lost: Future[None] = Future()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._released.set()

    def wait(self, outcome: Future[Any], limit_s: float = math.inf) -> None:
        """Returns once there is an outcome, the lease is lost, or the time is up."""
        give_up = time.monotonic() + limit_s
        if not self._is_kept:
            with suppress(TimeoutError):
                outcome.exception(min(give_up, self._due) - time.monotonic())
            if outcome.done() or give_up < self._due:
                return
            self._is_kept = True
            threading.Thread(target=self._keep, daemon=True).start()
        left_s = give_up - time.monotonic() if limit_s < math.inf else None
        wait([outcome, self.lost], left_s, FIRST_COMPLETED)

    def _keep(self) -> None:
        while not self._released.wait(self._due - time.monotonic()):
            self._due = time.monotonic() + RENEW_S
            with suppress(UnavailableError):
                if not self._wanted():
                    self.lost.set_result(None)
                    return

    def _wanted(self) -> bool:
        try:
            renewal = self._gateway.call(
                lambda stub: stub.KeepJob, self._request, _PATIENCE_S, RENEW_S + HEDGE_S
            )
        except BadRequestError:
            return False
        return renewal.wanted
