"""Letting every replica of the gateway measure its link to this worker.

Only the leader gives out jobs. Without these calls the other replicas could not tell that they
reach a worker which the leader does not, and so should take over from it. They also show
the leader that a worker is there while it restarts its solver, and so asks for no job.

They are most of a worker's calls, so they go by plain HTTPS. A call of gRPC's costs several times
as much, and wakes its threads five times a second while it waits.
"""

import ssl
import threading
import time
from contextlib import closing, suppress
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException
from typing import NoReturn

from tieline.client import Endpoint
from tieline.client.protocol import HEADER, protocol_of
from tieline.client.replicas import Replicas
from tieline.v1.worker_pb2 import ProbeRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

_METHOD = "/tieline.v1.WorkerService/Probe"
_HEADERS = {"Content-Type": "application/proto", HEADER: protocol_of(_METHOD)}
# A replica holds a call for two seconds at most. To hang up tells it that we have died.
_PATIENCE_S = 4.0
_PAUSE_AFTER_ERROR_S = 0.5


class _Connection(HTTPConnection):
    """Mutual TLS to one replica, whose certificate may have to name a generation."""

    def __init__(self, endpoint: Endpoint, replica: str) -> None:
        super().__init__(endpoint.addresses[replica], timeout=_PATIENCE_S)
        self._keys = endpoint.credentials
        self._server_name = endpoint.server_names.get(replica) or self.host

    def connect(self) -> None:
        super().connect()
        tls = ssl.create_default_context(cafile=self._keys.ca)
        tls.load_cert_chain(self._keys.certificate, self._keys.key)
        self.sock = tls.wrap_socket(self.sock, server_hostname=self._server_name)


def answer_probes(gateway: Replicas[WorkerServiceStub], of_use: threading.Event) -> None:
    """Returns at once, and goes on in the background while `of_use` is set."""
    for index in range(len(gateway.channels)):
        threading.Thread(target=_keep_up, args=(gateway, index, of_use), daemon=True).start()


def _keep_up(gateway: Replicas[WorkerServiceStub], index: int, of_use: threading.Event) -> NoReturn:
    while True:
        of_use.wait()
        with suppress(OSError, HTTPException, IndexError):  # The replica may have been removed.
            _answer(gateway, index, of_use)
        time.sleep(_PAUSE_AFTER_ERROR_S)


def _answer(gateway: Replicas[WorkerServiceStub], index: int, of_use: threading.Event) -> None:
    """Returns once a call is turned away, or the addresses or credentials have changed."""
    channels, endpoint, request = gateway.channels, gateway.endpoint, ProbeRequest()
    with closing(_Connection(endpoint, list(endpoint.addresses)[index])) as connection:
        while of_use.is_set() and gateway.channels is channels:
            connection.request("POST", _METHOD, request.SerializeToString(), _HEADERS)
            reply = connection.getresponse()
            reply.read()
            if reply.status != HTTPStatus.OK:
                return
            request.follows_reply = True
