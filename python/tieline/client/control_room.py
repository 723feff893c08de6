"""What the control-room page shows, for a dispatcher, a reader or an area's operator."""

import secrets
from datetime import timedelta

from tieline.client.coordinator import PATIENCE_S
from tieline.client.endpoint import Endpoint
from tieline.client.replicas import Replicas
from tieline.v1 import control_room_pb2 as pb
from tieline.v1.control_room_pb2_grpc import ControlRoomServiceStub
from tieline.v1.coordinator_pb2 import Run


class ControlRoom(Replicas[ControlRoomServiceStub]):
    """Reads runs, versions, prices and health at the coordinator, and gets logins for the page.

    A gateway's endpoint answers `health` and `login`, for the area's own page.
    Every method raises BadRequestError or, after `patience_s`, UnavailableError.
    """

    def __init__(self, endpoint: Endpoint, patience_s: float = PATIENCE_S) -> None:
        super().__init__(endpoint, ControlRoomServiceStub)
        self._patience_s = patience_s

    def overview(self) -> pb.GetOverviewResponse:
        """The open runs, and the last few refusals and what-ifs."""
        return self.call(lambda stub: stub.GetOverview, pb.GetOverviewRequest(), self._patience_s)

    def versions(self, before: int = 0, limit: int = 0) -> list[Run]:
        """The runs that committed the newest versions, or those below `before`."""
        request = pb.ListVersionsRequest(before=before, limit=limit)
        return list(self.call(lambda stub: stub.ListVersions, request, self._patience_s).runs)

    def abandoned_horizons(self) -> list[pb.AbandonedHorizon]:
        """The versions from which the next went back to an earlier one, oldest first."""
        request = pb.ListVersionsRequest(before=1)
        return list(self.call(lambda stub: stub.ListVersions, request, self._patience_s).abandoned)

    def detail(
        self, version: int = 0, run: str = "", *, reached_by: str = ""
    ) -> pb.GetDetailResponse:
        """A run or a version, by default the latest, with its grid, flows and border prices."""
        request = pb.GetDetailRequest(run=run) if run else pb.GetDetailRequest(version=version)
        request.reached_by = reached_by
        return self.call(lambda stub: stub.GetDetail, request, self._patience_s)

    def health(self) -> pb.GetHealthResponse:
        """Every replica group, as the coordinator's own connections see it."""
        return self.call(lambda stub: stub.GetHealth, pb.GetHealthRequest(), self._patience_s)

    def readiness(self) -> pb.GetReadinessResponse:
        """What stands in the way of a run now, of the next slot and of the next day-ahead slot."""
        request = pb.GetReadinessRequest(fresh=True)
        return self.call(lambda stub: stub.GetReadiness, request, self._patience_s)

    def login(
        self, lifetime: timedelta = timedelta(hours=12), *, read_only: bool = False
    ) -> pb.CreateLoginResponse:
        """Links that open the page with the rights of our certificate, or only to read."""
        request = pb.CreateLoginRequest(read_only=read_only, secret=secrets.token_hex(16))
        request.lifetime.FromTimedelta(lifetime)
        return self.call(lambda stub: stub.CreateLogin, request, self._patience_s)
