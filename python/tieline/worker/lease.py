"""Keeping a job for as long as we work on it."""

import math
import threading
import time
from contextlib import suppress
from typing import Self

from tieline.client import BadRequestError, UnavailableError
from tieline.client.replicas import Replicas
from tieline.v1.worker_pb2 import KeepJobRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

RENEW_S = 0.5
_PATIENCE_S = 5.0


class Lease:
    """Renews a job in the background. Only the gateway's word ends a lease, never silence."""

    def __init__(self, gateway: Replicas[WorkerServiceStub], job_id: str) -> None:
        self._gateway = gateway
        self._request = KeepJobRequest(job=job_id)
        self._released = threading.Event()
        self._lost_at = math.inf
        self.lost = threading.Event()

    def __enter__(self) -> Self:
        threading.Thread(target=self._keep, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._released.set()

    def lost_for(self, seconds: float) -> bool:
        return time.monotonic() - self._lost_at >= seconds

    def _keep(self) -> None:
        while not self._released.wait(RENEW_S):
            with suppress(UnavailableError):
                if not self._wanted():
                    self._lost_at = time.monotonic()
                    self.lost.set()
                    return

    def _wanted(self) -> bool:
        try:
            return self._gateway.call(lambda stub: stub.KeepJob, self._request, _PATIENCE_S).wanted
        except BadRequestError:
            return False
