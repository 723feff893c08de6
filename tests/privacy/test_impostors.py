"""No gateway, worker or operator says a word to a server that is not who it should be."""

import socket
import socketserver
import ssl
import threading
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from tieline.client import Gateway, UnavailableError
from tieline.operations.cluster import Cluster, processes
from tieline.operations.party.party import Party

from tests.privacy import nodes
from tests.privacy.certificates import forge
from tests.waiting import eventually

COORDINATOR, GATEWAY = "coordination/coordinator", "area/north/gateway"


class Listener(socketserver.TCPServer):
    """Shows a certificate to each caller, and notes the first bytes that it is told in return."""

    def __init__(self, host: str, certificate: Path) -> None:
        super().__init__((host, 0), socketserver.BaseRequestHandler)
        self.address = f"{host}:{self.server_address[1]}"
        self.calls = 0
        self.heard = b""
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._tls.load_cert_chain(certificate.with_suffix(".pem"), certificate.with_suffix(".key"))
        self._tls.set_alpn_protocols(["h2"])
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def finish_request(self, request: object, client_address: object) -> None:
        assert isinstance(request, socket.socket)
        with suppress(OSError), self._tls.wrap_socket(request, server_side=True) as secure:
            self.heard += secure.recv()
        self.calls += 1


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with nodes.founded(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def listeners() -> Iterator[dict[str, Listener]]:
    started: dict[str, Listener] = {}
    yield started
    for listener in started.values():
        listener.shutdown()
        listener.server_close()


def posing_as(identity: str, area: str | None, cluster: Cluster) -> dict[str, Listener]:
    """The genuine server, without which silence would prove nothing, and its impostors."""
    stranger = Party.found(cluster.folder / "stranger", area, [cluster.host]).folder / "ca"
    own, host = cluster.organisation(area), cluster.host
    certificates = {
        "genuine": forge(own / "ca", identity, host=host),
        "expired": forge(own / "ca", identity, host=host, days_left=-1),
        "for another host": forge(own / "ca", identity, host="127.0.0.1"),
        "signed by a stranger": forge(stranger, identity, host=host),
        "a client's": own / ("operator" if area else "reader"),
    }
    for other in {None, "north", "south"} - {area}:
        certificates[f"signed by {other}"] = forge(
            cluster.organisation(other) / "ca", identity, host=host
        )
        certificates[f"a replica of {other}"] = cluster.replicas(other)[0].folder / "node"
    return {flaw: Listener(host, stem) for flaw, stem in certificates.items()}


def trusted(listeners: dict[str, Listener]) -> set[str]:
    eventually(lambda: all(listener.calls for listener in listeners.values()))
    return {flaw for flaw, listener in listeners.items() if listener.heard}


def test_a_gateway_reports_to_no_impostor(cluster: Cluster, listeners: dict[str, Listener]) -> None:
    listeners |= posing_as(COORDINATOR, None, cluster)
    reader = forge(cluster.organisation(None) / "ca", "coordination/reader", host=cluster.host)
    listeners["a reader's, fit for a server"] = Listener(cluster.host, reader)
    gateway = cluster.replicas("north")[0]
    nodes.configure(gateway, coordinator=[listener.address for listener in listeners.values()])
    processes.start(gateway)
    assert trusted(listeners) == {"genuine"}


def test_a_worker_works_for_no_impostor(cluster: Cluster, listeners: dict[str, Listener]) -> None:
    listeners |= posing_as(GATEWAY, "north", cluster)
    worker = cluster.node("north-worker-0")
    nodes.configure(worker, gateways=[listener.address for listener in listeners.values()])
    processes.start(worker)
    assert trusted(listeners) == {"genuine"}


def test_an_operator_loads_no_impostor(cluster: Cluster, listeners: dict[str, Listener]) -> None:
    listeners |= posing_as(GATEWAY, "north", cluster)
    for flaw, listener in listeners.items():
        endpoint = replace(cluster.endpoint("north"), addresses={flaw: listener.address})
        with Gateway(endpoint, patience_s=0.1) as gateway:
            while not listener.calls:
                with suppress(UnavailableError):
                    gateway.load_area(b"{}")
    assert trusted(listeners) == {"genuine"}
