"""The client finds a replica that answers, and gives up honestly when there is none."""

import socket
import subprocess
import threading
from collections.abc import Iterator
from contextlib import closing
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import grpc
import pytest
from tieline.client import (
    BadRequestError,
    Coordinator,
    Endpoint,
    MismatchError,
    UnavailableError,
    replicas,
)
from tieline.client import coordinator as coordinator_module
from tieline.client.protocol import BORDER, PROTOCOL
from tieline.operations.programs import program
from tieline.v1 import coordinator_pb2 as pb

from tests.client.servers import Servers


class Group:
    """Replicas that take SubmitRun, and the requests that reached them."""

    def __init__(self, servers: Servers) -> None:
        self._servers = servers
        self.addresses: dict[str, str] = {}
        self.received: list[tuple[str, pb.SubmitRunRequest]] = []

    def add(self, name: str, error: grpc.StatusCode | None = None, text: str = "") -> None:
        def submit(request: pb.SubmitRunRequest, call: grpc.ServicerContext) -> bytes:
            self.received.append((name, request))
            if error:
                call.abort(error, text or f"so says {name}")
            return pb.SubmitRunResponse(run=pb.Run(id=name, request=request)).SerializeToString()

        methods: dict[str, grpc.RpcMethodHandler[pb.SubmitRunRequest, bytes]] = {
            "SubmitRun": grpc.unary_unary_rpc_method_handler(submit, pb.SubmitRunRequest.FromString)
        }
        handler = grpc.method_handlers_generic_handler("tieline.v1.CoordinatorService", methods)
        self.addresses[name] = self._servers.start(lambda s: s.add_generic_rpc_handlers([handler]))

    def client(self, patience_s: float = 15) -> Coordinator:
        return Coordinator(Endpoint(self.addresses, self._servers.client), patience_s)


@pytest.fixture
def group(tmp_path: Path) -> Iterator[Group]:
    with closing(Servers(tmp_path)) as servers:
        yield Group(servers)


def test_passes_a_paused_a_dead_and_an_unavailable_replica(group: Group) -> None:
    # The kernel accepts connections for a paused process, which then says nothing.
    with socket.create_server(("127.0.0.1", 0)) as paused:
        group.addresses["paused"] = f"127.0.0.1:{paused.getsockname()[1]}"
        group.addresses["dead"] = "127.0.0.1:1"
        group.add("behind", grpc.StatusCode.UNAVAILABLE)
        group.add("healthy")
        with group.client() as client:
            assert client.submit(timedelta(minutes=1)).id == "healthy"


def test_a_wait_ends_though_its_time_runs_out_as_it_begins(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(replicas, "time", SimpleNamespace(monotonic=lambda: -1e-9))

    def wait_often() -> None:  # The thread must be delayed at the wrong moment, which is rare.
        for _ in range(200_000):
            replicas._Race(["replica"], 1).wait(0)

    waiter = threading.Thread(target=wait_often, daemon=True)
    waiter.start()
    waiter.join(120)
    assert not waiter.is_alive()


def test_every_attempt_at_a_submission_has_the_same_key(group: Group) -> None:
    group.add("behind", grpc.StatusCode.UNAVAILABLE)
    group.add("healthy")
    with group.client() as client:
        run = client.submit(timedelta(minutes=1))
    assert run.request.key
    assert {name for name, _ in group.received} == {"behind", "healthy"}
    assert {request.key for _, request in group.received} == {run.request.key}


def test_a_bad_request_is_not_put_to_the_others(group: Group) -> None:
    group.add("strict", grpc.StatusCode.INVALID_ARGUMENT)
    with group.client() as client, pytest.raises(BadRequestError, match="so says strict"):
        client.submit(timedelta(minutes=1))
    assert len(group.received) == 1


def test_giving_up_names_the_replicas_and_the_key(group: Group) -> None:
    group.addresses["dead"] = "127.0.0.1:1"
    with group.client(1) as client, pytest.raises(UnavailableError, match=r"dead: .*key k1"):
        client.submit(timedelta(minutes=1), key="k1")


def test_following_ends_soon_after_the_deadline(
    group: Group, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(coordinator_module, "GRACE_S", 0.2)
    group.addresses["dead"] = "127.0.0.1:1"
    overdue = pb.Run(id="r")
    overdue.deadline.GetCurrentTime()
    with group.client() as client, pytest.raises(UnavailableError, match="outcome is unknown"):
        client.follow(overdue)


def test_a_client_whose_clock_is_ahead_follows_a_run_to_its_end(
    group: Group, monkeypatch: pytest.MonkeyPatch
) -> None:
    group.addresses["unused"] = "127.0.0.1:1"
    run, committed = pb.Run(id="r"), pb.Run(outcome=pb.Run.OUTCOME_COMMITTED)
    run.submitted.seconds, run.deadline.seconds = 1000, 1900
    now_s = 0.0

    def call(_method: object, _request: object, patience_s: float, _hedge_s: float) -> object:
        nonlocal now_s
        if patience_s <= 0:
            raise UnavailableError
        now_s += 1
        return pb.GetRunResponse(run=run if now_s < 800 else committed)

    with group.client() as client, monkeypatch.context() as patch:
        patch.setattr(client, "call", call)
        patch.setattr("time.monotonic", lambda: now_s)
        assert client.follow(run) == committed


def test_a_replica_of_another_protocol_is_passed_over(group: Group) -> None:
    refusal = "old must be upgraded: it has protocol 2, which cannot work with protocol 4 of reader"
    group.add("old", grpc.StatusCode.FAILED_PRECONDITION, refusal)
    with group.client() as client, pytest.raises(MismatchError, match=r"old: .*must be upgraded"):
        client.submit(timedelta(minutes=1))
    group.add("new")
    with group.client() as client:
        assert client.submit(timedelta(minutes=1)).id == "new"


def test_the_daemon_has_the_clients_protocol() -> None:
    version = subprocess.check_output([program("tielined"), "--version"], text=True)
    assert f"(protocol {PROTOCOL}, border {BORDER})" in version
