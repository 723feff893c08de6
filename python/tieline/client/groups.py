"""A client for either kind of replica group, for the calls that both answer."""

from tieline.client.coordinator import PATIENCE_S, Coordinator
from tieline.client.endpoint import Endpoint
from tieline.client.gateway import Gateway


def group_client(
    area: str | None, endpoint: Endpoint, patience_s: float = PATIENCE_S
) -> Coordinator | Gateway:
    """A client of an area's gateway, or for None of the coordinator."""
    return Gateway(endpoint, patience_s) if area else Coordinator(endpoint, patience_s)
