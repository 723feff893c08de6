"""Far more submissions and reads than a service can take, all from one careless client."""

import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any

import grpc
from tieline.client import Access
from tieline.v1 import coordinator_pb2 as pb
from tieline.v1.coordinator_pb2_grpc import CoordinatorServiceStub
from tieline.v1.gateway_pb2 import GetPlanRequest
from tieline.v1.gateway_pb2_grpc import GatewayServiceStub

# Of each kind. Each that ends is replaced at once, whatever the answer was.
CALLS_OPEN = 500


@contextmanager
def flooding(access: Access) -> Iterator[Counter[str]]:
    """Floods every replica of the coordinator and of one gateway, and counts the answers."""
    answers, stop = Counter[str](), threading.Event()
    what_if = pb.SubmitRunRequest(what_if=True, scenario="cold-snap")
    what_if.deadline.FromSeconds(3600)

    def call(kind: str, method: Any, request: object, last: Any = None) -> None:
        if last:
            answers[f"{kind} {last.code().name.lower()}"] += 1
        if not stop.is_set():
            again = partial(call, kind, method, request)
            method.future(request, timeout=30).add_done_callback(again)

    with ExitStack() as stack:

        def channels(area: str | None) -> list[grpc.Channel]:
            return [stack.enter_context(c) for c in access.endpoint(area).channels().values()]

        coordinators = [CoordinatorServiceStub(channel) for channel in channels(None)]
        gateways = [GatewayServiceStub(channel) for channel in channels(access.areas[0])]
        for number in range(CALLS_OPEN):
            coordinator = coordinators[number % len(coordinators)]
            gateway = gateways[number % len(gateways)]
            call("submit", coordinator.SubmitRun, what_if)
            call("list", coordinator.ListRuns, pb.ListRunsRequest(limit=1000))
            call("plan", gateway.GetPlan, GetPlanRequest(version=1))
        try:
            yield answers
        finally:
            stop.set()
