"""gRPC may leave a channel without its TLS keys for good, although the files are sound."""

from typing import Any
from unittest.mock import patch

import grpc
from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.replicas import Replicas

from tests.client.servers import Servers


def test_a_channel_that_cannot_begin_a_handshake_is_replaced(tmp_path):
    methods: dict[str, Any] = {
        "Echo": grpc.unary_unary_rpc_method_handler(lambda request, _: request)
    }
    handler = grpc.method_handlers_generic_handler("test", methods)
    servers = Servers(tmp_path)
    try:
        address = servers.start(lambda server: server.add_generic_rpc_handlers([handler]))
        endpoint = Endpoint({"only": address}, servers.client)
        ca, _, certificate = servers.client.read()
        with patch.object(Credentials, "read", return_value=(ca, b"no key", certificate)):
            broken = endpoint.channels()
        with patch.object(Endpoint, "channels", return_value=broken):
            replicas: Replicas[Any] = Replicas(endpoint, lambda c: c.unary_unary("/test/Echo"))
        with replicas:
            assert replicas.call(lambda stub: stub, b"hello", patience_s=30) == b"hello"
    finally:
        servers.close()
