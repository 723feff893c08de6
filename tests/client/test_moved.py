"""A client that stays open follows replicas that move."""

from tieline.client import Access
from tieline.client.replicas import Replicas
from tieline.operations.party.party import Party
from tieline.v1.gateway_pb2_grpc import GatewayServiceStub


def test_an_open_client_takes_up_a_replicas_new_address(tmp_path):
    party = Party.found(tmp_path / "north", "north", ["127.0.0.1:8400"])
    endpoint = Access.open(party.folder).endpoint("north")
    with Replicas(endpoint, GatewayServiceStub) as replicas:
        assert not replicas.refresh()
        party.move("north-gateway-0", "127.0.0.2:8500")
        assert replicas.refresh()
        assert not replicas.refresh()
    assert endpoint.current().addresses == {"north-gateway-0": "127.0.0.2:8500"}
