"""Stand-ins for a group's replicas: real gRPC and mutual TLS, with answers that a test chooses."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from tieline.client import Credentials
from tieline.operations.party.party import Party


class Servers:
    """Servers on loopback under one authority, and the credentials of a client that they trust."""

    def __init__(self, folder: Path) -> None:
        party = Party.found(folder / "party", "north", ["127.0.0.1"])
        party.enrol(server := folder / "server", "gateway", "north-gateway-0")
        party.enrol(folder, "worker", "client")
        self.client = Credentials(folder / "ca.pem", folder / "node.pem", folder / "node.key")
        pair = (server / "node.key").read_bytes(), (server / "node.pem").read_bytes()
        self._tls = grpc.ssl_server_credentials([pair], self.client.ca.read_bytes(), True)
        self._servers: list[grpc.Server] = []

    def start(self, register: Callable[[grpc.Server], None]) -> str:
        """Starts a server and returns its address."""
        server = grpc.server(ThreadPoolExecutor(8))
        register(server)
        port = server.add_secure_port("127.0.0.1:0", self._tls)
        server.start()
        self._servers.append(server)
        return f"127.0.0.1:{port}"

    def close(self) -> None:
        for server in self._servers:
            server.stop(None)
