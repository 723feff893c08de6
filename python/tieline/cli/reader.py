"""Reading versions for `report`, `export` and `diff`, even if the coordinator is out of reach."""

import logging
from contextlib import suppress
from itertools import pairwise

from tieline.api.client import Client
from tieline.api.schedule import Schedule
from tieline.client import BadRequestError, ControlRoom, Endpoint, UnavailableError
from tieline.v1.control_room_pb2 import AbandonedHorizon, ListVersionsRequest
from tieline.v1.coordinator_pb2 import Run

log = logging.getLogger(__name__)

_PATIENCE_S = 5.0
_PAGE = 100
_ALONE = "the coordinator does not answer, so this is your gateway's copy, without shadow prices"
_WAITING = "waiting for the coordinator, which does not answer. Nor can your gateway: %s.%s"


class Reader(Client):
    """An area's gateway has all that these commands show of its own ties."""

    _alone_through = 0  # the first version that was asked for, if the gateway had to give it

    def version_before(self, schedule: Schedule) -> Schedule:
        """Passes over the numbers that a restore has made void."""
        with self._versions_room() as room:
            for number in range(schedule.version or 0, 1, -1):
                if runs := room.versions(before=number, limit=1):
                    return self.schedule(runs[0].version)
        raise BadRequestError("there is only one version")

    def schedule(self, version: int = 0, *, run: str = "") -> Schedule:
        if not (run or self._alone_through) and self.access.is_one_area():
            self._alone_through = self._only_at_the_gateway(version)
        return super().schedule(version, run=run)

    def _only_at_the_gateway(self, version: int) -> int:
        """Its number, or 0 if the coordinator answers, or must be waited for."""
        with suppress(UnavailableError):
            self._newest(None, version)
            return 0
        try:
            number = self._newest(self.access.own_area(), version)
        except UnavailableError as error:
            hint = "" if version else " A gateway that is cut off still gives versions by number."
            log.warning(_WAITING, error, hint)
            return 0
        log.warning(_ALONE if number else "waiting for the coordinator, which does not answer")
        return number

    def _newest(self, area: str | None, through: int) -> int:
        with ControlRoom(self.access.endpoint(area), _PATIENCE_S) as room:
            runs = room.versions(before=through and through + 1, limit=1)
        return runs[0].version if runs else 0

    def _versions_room(self) -> ControlRoom:
        if not self._alone_through:
            return super()._versions_room()
        return _OwnRoom(self.access.endpoint(self.access.own_area()), self._alone_through)


class _OwnRoom(ControlRoom):
    def __init__(self, endpoint: Endpoint, newest: int) -> None:
        super().__init__(endpoint)
        self._newest = newest

    def abandoned_horizons(self) -> list[AbandonedHorizon]:
        """A gateway's list may lack the oldest, which are then sought in the versions."""
        request = ListVersionsRequest(before=1)
        listed = self.call(lambda stub: stub.ListVersions, request, self._patience_s)
        unlisted = listed.unlisted_through
        sought = self._abandoned_before(min(unlisted + 1, self._newest)) if unlisted else []
        return sought + [left for left in listed.abandoned if left.version > unlisted]

    def _abandoned_before(self, last: int) -> list[AbandonedHorizon]:
        runs: list[Run] = []
        while page := self.versions(runs[-1].version if runs else last + 1, _PAGE):
            runs += page
        return [
            AbandonedHorizon(version=left.version, start=left.start)
            for left, following in pairwise(reversed(runs))
            if following.request.back_to_version
        ]
