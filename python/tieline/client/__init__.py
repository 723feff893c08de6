"""Calls to the coordinator and the gateways, through any failover. `tieline.api` builds on them.

with Coordinator(endpoint) as coordinator:
    run = coordinator.follow(coordinator.submit(timedelta(minutes=15)))
    schedule = coordinator.schedule(run.latest_version)
"""

from tieline.client.access import Access
from tieline.client.control_room import ControlRoom
from tieline.client.coordinator import Coordinator
from tieline.client.endpoint import Credentials, Endpoint
from tieline.client.errors import BadRequestError, MismatchError, TurnedAwayError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.client.groups import group_client

__all__ = [
    "Access",
    "BadRequestError",
    "ControlRoom",
    "Coordinator",
    "Credentials",
    "Endpoint",
    "Gateway",
    "MismatchError",
    "TurnedAwayError",
    "UnavailableError",
    "group_client",
]
