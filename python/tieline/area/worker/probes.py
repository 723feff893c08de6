"""Letting every replica of the gateway measure its link to this worker.

Only the leader gives out jobs. Without these calls the other replicas could not tell that they
reach a worker which the leader does not, and so should take over from it. They also show
the leader that a worker is there while it restarts its solver, and so asks for no job.
Their replies say when a replica has a question from the area's page.
"""

import threading
import time
from collections.abc import Callable
from typing import NoReturn

import grpc

from tieline.client.replicas import Replicas
from tieline.v1.worker_pb2 import ProbeRequest
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

# A replica holds a call for two seconds at most.
_PATIENCE_S = 4.0
_PAUSE_AFTER_ERROR_S = 0.5

Asked = Callable[[grpc.Channel], None]


def answer_probes(
    gateway: Replicas[WorkerServiceStub], of_use: threading.Event, asked: Asked, has_program: bool
) -> None:
    """Returns at once, and goes on in the background while `of_use` is set."""
    for index in range(len(gateway.channels)):
        arguments = gateway, index, of_use, asked, has_program
        threading.Thread(target=_answer, args=arguments, daemon=True).start()


def _answer(
    gateway: Replicas[WorkerServiceStub],
    index: int,
    of_use: threading.Event,
    asked: Asked,
    has_program: bool,
) -> NoReturn:
    follows_reply = False
    while True:
        follows_reply = follows_reply and of_use.is_set()
        of_use.wait()
        try:
            stub = gateway.stubs()[index]
            request = ProbeRequest(follows_reply=follows_reply, has_program=has_program)
            reply = stub.Probe(request, timeout=_PATIENCE_S)
            follows_reply = True
            if reply.has_question:
                asked(list(gateway.channels.values())[index])
        except (grpc.RpcError, ValueError, IndexError):  # The channels may have been replaced.
            follows_reply = False
            time.sleep(_PAUSE_AFTER_ERROR_S)
