"""The coordinator, as a dispatcher or a reader sees it."""

import logging
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime, timedelta

from tieline.client.endpoint import Endpoint
from tieline.client.errors import BadRequestError, MismatchError, TurnedAwayError, UnavailableError
from tieline.client.replicas import HEDGE_S, Replicas
from tieline.client.tickets import ticket
from tieline.v1 import audit_pb2
from tieline.v1 import coordinator_pb2 as pb
from tieline.v1.coordinator_pb2_grpc import CoordinatorServiceStub
from tieline.v1.ticket_pb2 import Ticket

log = logging.getLogger(__name__)

# Long enough for a failover on a busy machine.
PATIENCE_S = 30.0
# How long after a run's deadline we still wait to learn its outcome.
GRACE_S = 15.0
# How often a followed run reports its progress. Its outcome is reported at once.
PROGRESS_S = 0.5


class Coordinator(Replicas[CoordinatorServiceStub]):
    """Submits and follows runs, and reads the committed versions.

    Every method raises BadRequestError or, after `patience_s`, UnavailableError.
    """

    def __init__(self, endpoint: Endpoint, patience_s: float = PATIENCE_S) -> None:
        super().__init__(endpoint, CoordinatorServiceStub)
        self._patience_s = patience_s

    def load_grid(self, grid: pb.Grid, fenced: Sequence[str] = (), mark: str = "") -> None:
        """`fenced` vouches that these expelled areas' gateways serve no reads.

        With the `mark` of a reading, it fails if the grid has been loaded since.
        """
        request = pb.LoadGridRequest(grid=grid, fenced_areas=fenced, ticket=self._ticket(mark))
        self.change(lambda stub: stub.LoadGrid, request, self._patience_s)

    def grid(self, scenario: str = "") -> pb.GetGridResponse:
        """grid.json as it was last loaded, or a scenario's patch on it."""
        request = pb.GetGridRequest(scenario=scenario)
        return self.call(lambda stub: stub.GetGrid, request, self._patience_s)

    def check(self, request: pb.CheckInputRequest) -> None:
        """Raises what loading the grid or submitting the run would raise now."""
        self.call(lambda stub: stub.CheckInput, request, self._patience_s)

    def load_scenario(self, name: str, patch: pb.GridPatch | None = None) -> None:
        """Makes a scenario known. Each of its runs applies the patch to the grid then in force."""
        request = pb.LoadScenarioRequest(scenario=name, patch=patch, ticket=self._ticket())
        self.change(lambda stub: stub.LoadScenario, request, self._patience_s)

    def delete_scenario(self, name: str) -> None:
        request = pb.DeleteScenarioRequest(scenario=name, ticket=self._ticket())
        self.change(lambda stub: stub.DeleteScenario, request, self._patience_s)

    def confirm_files(self, mark: str = "") -> None:
        """Lets the group publish again after a restore. At other times it does nothing.

        It fails if the group has been restored since `mark` was read.
        """
        request = pb.ConfirmFilesRequest(ticket=self._ticket(mark))
        self.change(lambda stub: stub.ConfirmFiles, request, self._patience_s)

    def scenarios(self) -> pb.ListScenariosResponse:
        request = pb.ListScenariosRequest()
        return self.call(lambda stub: stub.ListScenarios, request, self._patience_s)

    def tie_outages(
        self, *, with_next_grid: bool = False, with_objections: bool = False
    ) -> pb.ListTieOutagesResponse:
        request = pb.ListTieOutagesRequest(
            with_next_grid=with_next_grid, with_objections=with_objections
        )
        return self.call(lambda stub: stub.ListTieOutages, request, self._patience_s)

    def change_tie_outages(
        self, add: Iterable[pb.TieOutage] = (), remove: Iterable[pb.TieOutage] = (), mark: str = ""
    ) -> None:
        """With the `mark` of a listing, it fails if these ties' outages have been changed since."""
        request = pb.ChangeTieOutagesRequest(add=add, remove=remove, ticket=self._ticket(mark))
        self.change(lambda stub: stub.ChangeTieOutages, request, self._patience_s)

    def submit(
        self,
        deadline: timedelta,
        *,
        scenario: str = "",
        from_period: int | None = None,
        what_if: bool = False,
        key: str = "",
        start: datetime | None = None,
        back_to_version: int = 0,
        improvement: pb.Improvement | None = None,
        allow_hold: bool = False,
        check_only: bool = False,
    ) -> pb.Run:
        """Starts a run, or returns the run that was started with the same `key`.

        In a study with times, a run without `from_period` keeps the periods that have closed.
        With `check_only` it raises the same errors for bad input, but starts no run.
        """
        if deadline <= timedelta(0) and not key:  # With a key, the run may be over already.
            raise BadRequestError(f"deadline: must be positive, not {deadline.total_seconds():g} s")
        if not 0 <= (from_period or 0) < 2**32:
            raise BadRequestError(f"from_period: {from_period} is not a period of the horizon")
        request = pb.SubmitRunRequest(
            # Without a key, asking a second replica could start a second run.
            key=key or uuid.uuid4().hex,
            scenario=scenario,
            from_period=from_period or 0,
            what_if=what_if,
            rewrite_past=from_period == 0,
            back_to_version=back_to_version,
            improvement=improvement,
            allow_hold=allow_hold,
        )
        request.deadline.FromTimedelta(deadline)
        if start:
            request.start.FromDatetime(start)
        if check_only:
            self.check(pb.CheckInputRequest(run=request))
            return pb.Run()
        request.id = uuid.uuid4().hex
        patience_s = min(self._patience_s, max(deadline.total_seconds(), 0) + GRACE_S)
        try:
            run = self.change(lambda stub: stub.SubmitRun, request, patience_s).run
        except (TurnedAwayError, MismatchError):
            raise
        except UnavailableError as error:
            raise _unknown_outcome(request, error) from None
        # The stored request has no id, and an operator's key has its area before it.
        request.id, request.key = run.request.id, run.request.key
        if run.from_period_chosen and not from_period:
            request.from_period = run.request.from_period
        if run.request != request:
            log.warning(
                "key %s belongs to run %s, which keeps its own options", request.key, run.id
            )
        return run

    def has_run(self, key: str) -> bool:
        """Whether a run was submitted with this key. The request is one that can start none."""
        request = pb.SubmitRunRequest(key=key, from_period=2**32 - 1)
        request.deadline.FromSeconds(1)
        try:
            self.call(lambda stub: stub.SubmitRun, request, self._patience_s)
        except (BadRequestError, TurnedAwayError):
            return False
        return True

    def follow(self, run: pb.Run, watch: Callable[[pb.Run], None] = lambda _: None) -> pb.Run:
        """Returns the run once it has an outcome, showing it to `watch` until then."""
        # This machine's clock may be wrong, so it only limits how long we wait for a reply.
        allowed_s = (run.deadline.ToNanoseconds() - run.submitted.ToNanoseconds()) / 1e9
        give_up = time.monotonic() + allowed_s + GRACE_S
        request = pb.GetRunRequest(run=run.id)
        request.wait.FromTimedelta(timedelta(seconds=PROGRESS_S))
        warned, unsaved, stuck = _warn(run, 0), False, ""
        while run.outcome == pb.Run.OUTCOME_UNSPECIFIED:
            watch(run)
            if run.progress.checkpoint_failing and not unsaved:
                log.warning(
                    "the run's checkpoint cannot be stored, so a failover would set it back"
                )
            unsaved = run.progress.checkpoint_failing
            if run.progress.stuck not in ("", stuck):
                stuck = run.progress.stuck
                log.warning("the run will be refused unless this changes: %s", stuck)
            left_s = min(give_up - time.monotonic(), max(0.0, seconds_left(run)) + GRACE_S)
            try:
                run = self.call(lambda stub: stub.GetRun, request, left_s, PROGRESS_S + HEDGE_S).run
            except UnavailableError as error:
                raise _unknown_outcome(run.request, error) from None
        _warn(run, warned)
        return run

    def run(self, run_id: str) -> pb.Run:
        request = pb.GetRunRequest(run=run_id)
        return self.call(lambda stub: stub.GetRun, request, self._patience_s).run

    def trace(self, run_id: str) -> pb.GetTraceResponse:
        """A line for each round that the run has finished."""
        request = pb.GetTraceRequest(run=run_id)
        return self.call(lambda stub: stub.GetTrace, request, self._patience_s)

    def cancel(self, run_id: str) -> pb.Run:
        """Refuses the run, unless it already has an outcome."""
        request = pb.CancelRunRequest(run=run_id)
        return self.change(lambda stub: stub.CancelRun, request, self._patience_s).run

    def runs(self, limit: int = 0) -> list[pb.Run]:
        """The newest runs, without their flows."""
        listed: list[pb.Run] = []
        request = pb.ListRunsRequest(limit=limit)
        while page := self.call(lambda stub: stub.ListRuns, request, self._patience_s).runs:
            listed += page
            if len(listed) >= limit:
                break
            request = pb.ListRunsRequest(limit=limit - len(listed), before=listed[-1].id)
        return listed

    def schedule(self, version: int = 0) -> pb.Schedule:
        """One whole version, by default the latest."""
        request = pb.GetScheduleRequest(version=version)
        return self.call(lambda stub: stub.GetSchedule, request, self._patience_s).schedule

    def set_quota(self, area: str, most: int, per: timedelta = timedelta(days=1)) -> None:
        """Lets an area's operator submit `most` what-ifs in any time of that length."""
        request = pb.SetQuotaRequest(quota=pb.Quota(area=area, most=most), ticket=self._ticket())
        request.quota.per.FromTimedelta(per)
        self.change(lambda stub: stub.SetQuota, request, self._patience_s)

    def quotas(self) -> list[pb.Quota]:
        """Those above zero. An operator gets only its own."""
        request = pb.ListQuotasRequest()
        return list(self.call(lambda stub: stub.ListQuotas, request, self._patience_s).quotas)

    def set_timetable(self, timetable: pb.Timetable | None) -> None:
        """Replaces the timetable from its next slot on. None stops it."""
        request = pb.SetTimetableRequest(timetable=timetable, ticket=self._ticket())
        self.change(lambda stub: stub.SetTimetable, request, self._patience_s)

    def timetable(self, limit: int = 0, date: str = "") -> pb.GetTimetableResponse:
        """The timetable, its next slot, and the newest slots or those of one date."""
        request = pb.GetTimetableRequest(limit=limit, date=date)
        return self.call(lambda stub: stub.GetTimetable, request, self._patience_s)

    def revoke_standing_vote(self, area: str) -> None:
        """No run goes on without the area, until it has voted again."""
        request = pb.RevokeStandingVoteRequest(area=area, ticket=self._ticket())
        self.change(lambda stub: stub.RevokeStandingVote, request, self._patience_s)

    def audit(self, limit: int = 0, before: int = 0) -> list[audit_pb2.AuditEntry]:
        """The newest entries of the audit log, or those below a number. The newest is first."""
        request = audit_pb2.ListAuditRequest(limit=limit, before=before)
        return list(self.call(lambda stub: stub.ListAudit, request, self._patience_s).entries)

    def status(self) -> pb.GetStatusResponse:
        return self.call(lambda stub: stub.GetStatus, pb.GetStatusRequest(), self._patience_s)

    def _ticket(self, mark: str = "") -> Ticket | None:
        return ticket(mark or self.scenarios().mark)


def seconds_left(run: pb.Run) -> float:
    """Until the run's deadline, by this machine's clock."""
    return run.deadline.ToNanoseconds() / 1e9 - time.time()


def what_is_in_force(run: pb.Run) -> str:
    """For a run that has published nothing."""
    if run.latest_version_unconfirmed:
        return "the coordinator cannot tell which version is in force until an area confirms it"
    return (
        f"version {run.latest_version} is in force"
        if run.latest_version
        else "no version is in force"
    )


def seconds_taken(run: pb.Run) -> float:
    """From submission to the outcome, or until now if there is none yet."""
    end_ns = run.decided.ToNanoseconds() if run.HasField("decided") else time.time_ns()
    return (end_ns - run.submitted.ToNanoseconds()) / 1e9


def _warn(run: pb.Run, already: int) -> int:
    """Logs the run's warnings but the first `already`, and returns how many it has."""
    for warning in run.warnings[already:]:
        log.warning("%s", warning)
    return len(run.warnings)


def _unknown_outcome(request: pb.SubmitRunRequest, cause: UnavailableError) -> UnavailableError:
    return UnavailableError(
        f"the run's outcome is unknown ({str(cause) or 'it is not decided yet'}). "
        f"To learn it, submit again with the key {request.key}"
    )
