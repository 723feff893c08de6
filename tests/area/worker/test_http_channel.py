"""A worker's connections, before a stand-in for a replica."""

import gc
import select
import threading
import tracemalloc
from contextlib import closing
from dataclasses import replace

import grpc
import pytest
from tieline.area.worker import http_channel
from tieline.client import BadRequestError, Endpoint
from tieline.client.replicas import DISTRUSTED, Replicas, describe_failure
from tieline.v1 import worker_pb2 as pb
from tieline.v1.worker_pb2_grpc import WorkerServiceStub

from tests.area.worker.http_server import HttpServer, RefusedError
from tests.waiting import PATIENCE_S, eventually


class Gateway:
    def __init__(self):
        self.holds, self.release = threading.Event(), threading.Event()

    def GetInputs(self, request):
        if not request.run:
            raise RefusedError("not_found", "no such run")
        return pb.GetInputsResponse(area=request.run)

    def TakeJob(self, _):
        self.holds.set()
        self.release.wait()
        return pb.TakeJobResponse()


@pytest.fixture
def server(tmp_path):
    with closing(HttpServer(tmp_path, Gateway())) as started:
        yield started
        started.service.release.set()


def dial(server, keys=None, **names):
    endpoint = Endpoint({"only": server.address}, keys or server.client, names)
    return Replicas(endpoint, WorkerServiceStub, http_channel.channels)


def area_of(replicas, run):
    return replicas.stubs()[0].GetInputs(pb.GetInputsRequest(run=run), timeout=PATIENCE_S).area


def test_calls_share_a_connection_until_the_replica_ends_it(server):
    with dial(server) as replicas:
        assert [area_of(replicas, run) for run in ("a", "b" * 2**22)] == ["a", "b" * 2**22]
        with pytest.raises(BadRequestError, match="no such run"):
            replicas.call(lambda stub: stub.GetInputs, pb.GetInputsRequest(), PATIENCE_S)
        assert len(server.connections) == 1
        server.hang_up()
        eventually(lambda: server.connections[0].fileno() < 0)
        assert area_of(replicas, "c") == "c"


@pytest.mark.parametrize("by", ["cancel", "close"])
def test_a_held_call_delays_no_other_and_can_be_hung_up(server, by):
    with dial(server) as replicas:
        held = replicas.stubs()[0].TakeJob.future(pb.TakeJobRequest(), timeout=10 * PATIENCE_S)
        assert server.service.holds.wait(PATIENCE_S)
        assert area_of(replicas, "a") == "a"
        held.cancel() if by == "cancel" else replicas.channels["only"].close()
        assert held.exception(PATIENCE_S).code() == grpc.StatusCode.UNAVAILABLE
        assert select.select(server.connections[:1], [], [], PATIENCE_S)[0]


def test_another_authority_or_name_is_distrusted(server, tmp_path):
    with closing(HttpServer(tmp_path / "other", None)) as other:
        foreign = dial(server, replace(server.client, ca=other.client.ca))
    for replicas in foreign, dial(server, only="generation-9.replica-0.tieline.invalid"):
        with replicas, pytest.raises(grpc.RpcError) as raised:
            area_of(replicas, "a")
        assert describe_failure(raised.value) == DISTRUSTED


def test_failed_attempts_do_not_pile_up_their_requests(server):
    """A worker offers its plan to a dead gateway thirty times a second, and the collector of
    cycles seldom runs in it."""
    request, attempts = pb.GetInputsRequest(inputs="x" * 2**20), 20
    gc.disable()
    tracemalloc.start()
    try:
        with dial(server, only="another name") as replicas:
            for _ in range(attempts):
                attempt = replicas.stubs()[0].GetInputs.future(request, timeout=PATIENCE_S)
                assert attempt.exception(PATIENCE_S).code() == grpc.StatusCode.UNAVAILABLE
        held_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        gc.enable()
    assert held_bytes < attempts / 4 * request.ByteSize()
