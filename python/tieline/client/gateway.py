"""An area's gateway, as that area's operator sees it."""

from collections.abc import Mapping

from tieline.client.coordinator import PATIENCE_S
from tieline.client.endpoint import Endpoint
from tieline.client.replicas import Replicas
from tieline.client.tickets import ticket
from tieline.v1 import acceptance_pb2, audit_pb2, coordinator_pb2
from tieline.v1 import gateway_pb2 as pb
from tieline.v1.gateway_pb2_grpc import GatewayServiceStub
from tieline.v1.ticket_pb2 import Ticket


class Gateway(Replicas[GatewayServiceStub]):
    """Loads the area's private files, and reads its flows, plans and failures.

    Every method raises BadRequestError or, after `patience_s`, UnavailableError.
    """

    def __init__(self, endpoint: Endpoint, patience_s: float = PATIENCE_S) -> None:
        super().__init__(endpoint, GatewayServiceStub)
        self._patience_s = patience_s

    def load_area(
        self,
        content: bytes,
        scenario: str = "",
        replaces: int = 0,
        outage_changes: str = "",
        mark: str = "",
        *,
        revised: bool = False,
        states_nothing: bool = False,
    ) -> int:
        """Stores the area's file, or a scenario's patch on it, which may be empty.

        Returns the file's revision. With the `replaces` and the `mark` of a reading, it fails if
        the file has been changed since. A `revised` patch belongs to no folder.
        """
        request = pb.LoadAreaRequest(
            scenario=scenario,
            json=content,
            replaces=replaces,
            outage_changes=outage_changes,
            revised=revised,
            states_nothing=states_nothing,
            ticket=self._ticket(mark),
        )
        return self.change(lambda stub: stub.LoadArea, request, self._patience_s).revision

    def area(self, scenario: str = "", revision: int = 0) -> pb.GetAreaResponse:
        """A revision of the area's file, by default the latest, or its patch for a scenario."""
        request = pb.GetAreaRequest(scenario=scenario, revision=revision)
        return self.call(lambda stub: stub.GetArea, request, self._patience_s)

    def delete_scenario(self, name: str) -> None:
        """Deletes the area's patch for a scenario, if it has one."""
        self.load_area(b"", name)

    def confirm_files(self, mark: str = "") -> None:
        """Lets the group publish again after a restore. At other times it does nothing.

        It fails if the group has been restored since `mark` was read.
        """
        request = coordinator_pb2.ConfirmFilesRequest(ticket=self._ticket(mark))
        self.change(lambda stub: stub.ConfirmFiles, request, self._patience_s)

    def scenarios(self) -> coordinator_pb2.ListScenariosResponse:
        """The scenarios for which the area has a patch."""
        request = coordinator_pb2.ListScenariosRequest()
        return self.call(lambda stub: stub.ListScenarios, request, self._patience_s)

    def schedule(self, version: int = 0, patience_s: float = 0) -> coordinator_pb2.Schedule:
        """One version's flows on the area's own ties, by default the latest."""
        request = coordinator_pb2.GetScheduleRequest(version=version)
        patience_s = patience_s or self._patience_s
        return self.call(lambda stub: stub.GetSchedule, request, patience_s).schedule

    def plan(self, version: int) -> bytes:
        """The area's plan for a committed version, as JSON."""
        return self._plan(pb.GetPlanRequest(version=version))

    def flows_in_force(self) -> coordinator_pb2.Schedule:
        """The area knows them even while it is cut off with a standing vote. The version's number
        and its horizon may then not be the latest."""
        request = coordinator_pb2.GetScheduleRequest(in_force=True)
        return self.call(lambda stub: stub.GetSchedule, request, self._patience_s).schedule

    def in_force(self) -> tuple[coordinator_pb2.Schedule, pb.GetPlanResponse]:
        """Those flows, and the plan that the area is to follow. Version 0 has none."""
        of_plan = pb.GetPlanRequest(in_force=True)
        while True:
            schedule = self.flows_in_force()
            if not schedule.version:
                return schedule, pb.GetPlanResponse()
            plan = self.call(lambda stub: stub.GetPlan, of_plan, self._patience_s)
            if plan.version <= schedule.version:  # Otherwise one was installed between the reads.
                return schedule, plan

    def adopt(
        self, from_period: int | None = None, patience_s: float = 180
    ) -> pb.AdoptPlanResponse:
        """Puts the plan for the newest files in force, by default from the next period to begin."""
        request = pb.AdoptPlanRequest(from_period=from_period, ticket=self._ticket())
        return self.change(lambda stub: stub.AdoptPlan, request, patience_s)

    def what_if_plan(self, run_id: str) -> bytes:
        return self._plan(pb.GetPlanRequest(what_if_run=run_id))

    def plan_with_inputs(self, version: int = 0, what_if_run: str = "") -> pb.GetPlanResponse:
        """A plan, and the files and the brief that it was made from."""
        request = pb.GetPlanRequest(version=version, with_inputs=True)
        if what_if_run:
            request.what_if_run = what_if_run
        return self.call(lambda stub: stub.GetPlan, request, self._patience_s)

    def plan_with_files(self, version: int) -> pb.GetPlanResponse:
        """The same without the plans that it continued."""
        request = pb.GetPlanRequest(version=version, with_inputs=True, without_earlier_plans=True)
        return self.call(lambda stub: stub.GetPlan, request, self._patience_s)

    def failure(self, run_id: str) -> str:
        """The text of the error that the area met in a run. The coordinator never sees it."""
        request = pb.GetFailureRequest(run=run_id)
        return self.call(lambda stub: stub.GetFailure, request, self._patience_s).text

    def accept_ties(
        self, grids: Mapping[str, coordinator_pb2.Grid], *, keep_earlier: bool = False
    ) -> None:
        """Accepts the area's ties in grid.json, under the empty name, and in scenarios' grids."""
        request = acceptance_pb2.AcceptTiesRequest(
            grids=grids, keep_earlier=keep_earlier, ticket=self._ticket()
        )
        for grid in request.grids.values():
            grid.ClearField("limits")  # They only narrow the flows, so they need no acceptance.
        self.change(lambda stub: stub.AcceptTies, request, self._patience_s)

    def cap_what_ifs(
        self,
        cap: acceptance_pb2.WhatIfCap | None,
        *,
        of_operators: bool = False,
        unpublished: bool = False,
    ) -> acceptance_pb2.Acceptance:
        request = acceptance_pb2.CapWhatIfsRequest(
            cap=cap, of_operators=of_operators, unpublished=unpublished, ticket=self._ticket()
        )
        return self.change(lambda stub: stub.CapWhatIfs, request, self._patience_s).acceptance

    def acceptance(self) -> acceptance_pb2.Acceptance:
        request = acceptance_pb2.GetAcceptanceRequest()
        return self.call(lambda stub: stub.GetAcceptance, request, self._patience_s).acceptance

    def objection_to(self, grid: coordinator_pb2.Grid) -> str:
        """Why the area would decline a run on the grid, or nothing."""
        request = acceptance_pb2.GetAcceptanceRequest(grid=grid)
        return self.call(lambda stub: stub.GetAcceptance, request, self._patience_s).objection

    def answered(self, limit: int = 0) -> list[acceptance_pb2.AnsweredRun]:
        """The runs that the area answered or declined, newest first."""
        request = acceptance_pb2.ListAnsweredRequest(limit=limit)
        return list(self.call(lambda stub: stub.ListAnswered, request, self._patience_s).runs)

    def leave(self) -> None:
        """Lets the coordination service take the area out of the grid."""
        self.change(
            lambda stub: stub.Leave, pb.LeaveRequest(ticket=self._ticket()), self._patience_s
        )

    def forget_epoch(self, epoch: int) -> None:
        """Has the area follow the coordinator again, after it was told of a false epoch."""
        read = audit_pb2.ListAuditRequest(limit=1)
        mark = self.call(lambda stub: stub.ListAudit, read, self._patience_s).mark
        request = pb.ForgetEpochRequest(epoch=epoch, ticket=ticket(mark))
        self.change(lambda stub: stub.ForgetEpoch, request, self._patience_s)

    def audit(self, limit: int = 0, before: int = 0) -> list[audit_pb2.AuditEntry]:
        """The newest entries of the audit log, or those below a number. The newest is first."""
        request = audit_pb2.ListAuditRequest(limit=limit, before=before)
        return list(self.call(lambda stub: stub.ListAudit, request, self._patience_s).entries)

    def status(self) -> coordinator_pb2.GetStatusResponse:
        request = coordinator_pb2.GetStatusRequest()
        return self.call(lambda stub: stub.GetStatus, request, self._patience_s)

    def _plan(self, request: pb.GetPlanRequest) -> bytes:
        return self.call(lambda stub: stub.GetPlan, request, self._patience_s).json

    def _ticket(self, mark: str = "") -> Ticket | None:
        return ticket(mark or self.scenarios().mark)
