"""Waiting for each new version in turn."""

import logging
import math
import time
from collections.abc import Callable, Iterator
from datetime import timedelta
from functools import partial
from typing import TypeVar

from tieline.client.coordinator import Coordinator
from tieline.client.errors import MismatchError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.client.replicas import HEDGE_S
from tieline.v1.coordinator_pb2 import GetScheduleRequest, Schedule

log = logging.getLogger(__name__)

# A replica that is paused or cut off looks like one that has no news, for this long.
_WAIT_S = 2.0
# It outlasts a failover, which is not worth a warning.
_PATIENCE_S = 15.0
# Even the shortest time-out leaves time to ask once.
_LEAST_PATIENCE_S = 5.0

Found = TypeVar("Found")


def latest(group: Coordinator | Gateway, timeout_s: float = math.inf) -> int:
    return persist(lambda _: group.schedule(), timeout_s).version


def versions(
    group: Coordinator | Gateway, after: int, timeout_s: float = math.inf
) -> Iterator[Schedule]:
    """Every version after a number, once and in order.

    It raises UnavailableError only when it has waited `timeout_s` for one version.
    """
    while True:
        schedule = persist(partial(_next, group, after), timeout_s)
        after = schedule.version
        yield schedule


def persist(ask: Callable[[float], Found | None], timeout_s: float) -> Found:
    """Asks, giving the seconds that are left, until there is an answer."""
    give_up, failure = time.monotonic() + timeout_s, None
    while True:
        try:
            if (found := ask(max(0.0, give_up - time.monotonic()))) is not None:
                return found
            failure = None
        except MismatchError:
            raise
        except UnavailableError as error:
            if not failure and time.monotonic() < give_up:
                log.warning("still waiting, although no replica answers: %s", error)
            failure = error
        if time.monotonic() >= give_up:
            raise failure or UnavailableError(f"no new version came within {timeout_s:g} s")


def _next(group: Coordinator | Gateway, after: int, left_s: float) -> Schedule | None:
    request, wait_s = GetScheduleRequest(after=after), min(_WAIT_S, left_s)
    request.wait.FromTimedelta(timedelta(seconds=wait_s))
    patience_s = min(_PATIENCE_S, max(_LEAST_PATIENCE_S, left_s))
    response = group.call(lambda stub: stub.GetSchedule, request, patience_s, wait_s + HEDGE_S)
    return response.schedule if response.HasField("schedule") else None
