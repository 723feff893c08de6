"""Ctrl-C while a call is being started."""

import signal
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import pytest
from tieline.client.endpoint import Endpoint
from tieline.client.replicas import Replicas

from tests.client.servers import Servers


class Interrupted:
    """A method that is interrupted half way through starting its call."""

    def __init__(self) -> None:
        self.attempt: Future[None] = Future()

    def future(self, request: object, timeout: float) -> Future[None]:
        signal.raise_signal(signal.SIGINT)
        return self.attempt


def test_an_interrupted_call_is_first_started_and_then_cancelled(tmp_path: Path) -> None:
    """gRPC would wait for ever to close a channel with a call that is half started."""
    method: Any = Interrupted()
    endpoint = Endpoint({"only": "127.0.0.1:1"}, Servers(tmp_path).client)
    earlier = signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with Replicas(endpoint, id) as replicas, pytest.raises(KeyboardInterrupt):
            replicas.call(lambda _: method, None, patience_s=60)
        assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
    finally:
        signal.signal(signal.SIGINT, earlier)
    assert method.attempt.cancelled()
