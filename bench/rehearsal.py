"""One run without a cluster: the production mathematics and solvers, on a simulated clock.

An answer takes the processor time that it used, or its area's floor if that is longer. So a
forty-second straggler costs no waiting, and a busy machine hardly changes the outcome.
"""

import base64
import heapq
import json
import math
import resource
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Self

import highspy
from tieline.api.trace_round import Round
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.solver_choice import BIDS_ONLY, load_solver
from tieline.area.tasks.responder import Responder
from tieline.area.worker.config import share_of_floor
from tieline.reference.audit import starting_flows
from tieline.study import Result, Study
from tieline.v1.border_pb2 import OutsideEquivalent, Task
from tieline.v1.coordinator_pb2 import Progress
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

from bench.ablations import settings_without

TICK_S = 0.25
OUT_OF_PROCESSOR_TIME = "the rehearsal reached its limit of processor time"
REPOSITORY = Path(__file__).parents[1]

Floor = Callable[[str, float], float]
"""The least seconds that an area's call takes, given the seconds since the run began."""


def _no_floor(_area: str, _seconds: float) -> float:
    return 0


def _no_extra(_branch: int, _task: Task) -> float:
    return 0


@dataclass(frozen=True)
class Rehearsal:
    """How a run ended: with a result, or with the reason for its refusal."""

    result: Result | None
    reason: str | None
    gap_bound: float | None
    warm_start: str | None
    seconds: float
    processor_seconds: float
    rounds: int
    solves: dict[str, int]
    history: list[Round]
    prices: dict[str, list[float]] | None = None  # by tie, the middle for a MW in each open period
    wide_gap: bool = False


@dataclass(frozen=True)
class Setting:
    """All about a run but its study."""

    negotiator: Path
    solver: str = "default"
    deadline_s: float = 900
    floor: Floor = _no_floor
    floors_only: bool = False  # no answer takes longer, so that the machine has no say in the run
    extra_s: Callable[[int, Task], float] = _no_extra  # added to a call, by branch and task
    base: Rehearsal | None = None
    from_period: int = 0
    bids_only: tuple[str, ...] = ()  # the areas whose solver is reached as an integer-only engine
    engine: str = BIDS_ONLY  # that solver
    twins: tuple[str, ...] = ()  # the areas that have their own relaxation as a twin
    without: tuple[str, ...] = ()  # parts of the method to switch off, by name
    improve_for_s: float | None = None  # as in `tieline run`
    failover_events: int = 0  # after so many, each time, the run goes on from its checkpoint
    processor_limit_s: float = math.inf  # of all areas together; the run is then given up


def build_negotiator(folder: Path) -> Path:
    """Compile the coordinator's mathematics into `folder`."""
    program = folder / "negotiate"
    subprocess.run(["go", "build", "-o", program, "./bench/negotiate"], cwd=REPOSITORY, check=True)
    return program


def rehearse(study: Study, setting: Setting) -> Rehearsal:
    solvers = dict.fromkeys(setting.bids_only, setting.engine) | study.worker_solvers
    method, search = settings_without(setting.without)
    if setting.improve_for_s is not None:
        method.setdefault("Improve", {})["MostTime"] = round(setting.improve_for_s * 1e9)
    # The workers are forked. One that inherits HiGHS's thread pool without its threads crashes.
    highspy.Highs.resetGlobalScheduler(True)
    with ExitStack() as stack:
        negotiator = stack.enter_context(
            subprocess.Popen(
                [setting.negotiator], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
            )
        )
        workers = {
            area: stack.enter_context(
                ProcessPoolExecutor(
                    1,
                    initializer=_start,
                    initargs=(
                        _inputs(study, area, setting),
                        solvers.get(area, setting.solver),
                        search,
                    ),
                )
            )
            for area in study.areas
        }
        return _Stage(negotiator, workers, setting).play(study, method)


class _CallName(NamedTuple):
    area: str
    branch: int
    round: int

    @classmethod
    def of(cls, call: dict[str, Any]) -> Self:
        return cls(call["Area"], call["Branch"], call["Round"])


class _Stage:
    """Stands in for the coordinator's and the gateways' daemons."""

    def __init__(
        self,
        negotiator: subprocess.Popen[str],
        workers: dict[str, ProcessPoolExecutor],
        setting: Setting,
    ) -> None:
        self._negotiator, self._workers, self._setting = negotiator, workers, setting
        self._states = [FinishJobRequest()]
        self._arrivals: list[tuple[float, _CallName, int]] = []
        self._now_s = self._processor_s = 0.0

    def play(self, study: Study, method: dict[str, Any]) -> Rehearsal:
        failovers = {"FailoverEvents": self._setting.failover_events}
        standing = self._tell(self._opening(study) | {"Settings": method} | failovers)
        history = []
        while not (standing["Agreement"] or standing["Failure"] or self._left_s() <= 0):
            if self._processor_s > self._setting.processor_limit_s:
                standing["Failure"] = {"Reason": OUT_OF_PROCESSOR_TIME}
                break
            self._solve(standing["Calls"] or [])
            standing = self._tell(self._next_event() | {"SecondsLeft": self._left_s()})
            for line in standing["Progress"].get("history", []):
                history.append(Round.from_message(Progress.Sample(**line, elapsed_s=self._now_s)))
        agreement = standing["Agreement"] or {}
        return Rehearsal(
            result=self._result(study, agreement) if agreement else None,
            reason=None if agreement else (standing["Failure"] or {"Reason": "deadline"})["Reason"],
            gap_bound=None if agreement.get("NoGapBound") else agreement.get("GapBound"),
            warm_start=agreement.get("WarmStart"),
            seconds=self._now_s,
            processor_seconds=self._processor_s,
            rounds=standing["Progress"].get("round", 0),
            solves=standing["Progress"].get("solves", {}),
            history=history,
            wide_gap=agreement.get("WideGap", False),
            prices={
                tie: [
                    (float(a) + float(b)) / 2 for a, b in zip(own["From"], own["To"], strict=True)
                ]
                for tie, own in (agreement.get("Prices") or {}).items()
            },
        )

    def _opening(self, study: Study) -> dict[str, Any]:
        opening: dict[str, Any] = {"Grid": _encode(study.grid.message().SerializeToString())}
        if (base := self._setting.base) and base.result:
            opening["FromPeriod"], opening["WarmStart"] = self._setting.from_period, base.warm_start
            opening["Base"] = [{"tie": tie, "mw": mw} for tie, mw in base.result.flows_mw.items()]
        return opening

    def _left_s(self) -> float:
        return self._setting.deadline_s - self._now_s

    def _tell(self, message: dict[str, Any]) -> Any:
        assert self._negotiator.stdin and self._negotiator.stdout
        print(json.dumps(message), file=self._negotiator.stdin, flush=True)
        return json.loads(self._negotiator.stdout.readline())

    def _solve(self, calls: list[dict[str, Any]]) -> None:
        """Answer the calls that are new, and forget those that have been withdrawn."""
        wanted = set(map(_CallName.of, calls))
        self._arrivals = sorted(arrival for arrival in self._arrivals if arrival[1] in wanted)
        futures = {}
        for call in (call for call in calls if call["Task"]):
            name, task = _CallName.of(call), Task.FromString(base64.b64decode(call["Task"]))
            job = Job(task=task, state=self._states[task.from_state].state).SerializeToString()
            futures[name] = (
                task,
                self._workers[name.area].submit(_answer, name.branch, job, call["Outside"]),
            )
        for name, (task, future) in futures.items():
            data, seconds = future.result()
            reply = FinishJobRequest.FromString(data)
            reply.answer.state = len(self._states)
            self._states.append(reply)
            if reply.answer.status == reply.answer.STATUS_SOLVER_FAILED:
                print(reply.failure)
            self._processor_s += seconds
            floor_s = self._setting.floor(name.area, self._now_s)
            share = share_of_floor(reply.answer)
            least_s = share * floor_s if share else TICK_S
            due_s = self._now_s + (least_s if self._setting.floors_only else max(seconds, least_s))
            due_s += self._setting.extra_s(name.branch, task)
            heapq.heappush(self._arrivals, (due_s, name, reply.answer.state))

    def _next_event(self) -> dict[str, Any]:
        if not self._arrivals or self._arrivals[0][0] > self._now_s + TICK_S:
            self._now_s += TICK_S
            return {}
        self._now_s, name, state = heapq.heappop(self._arrivals)
        answer = _encode(self._states[state].answer.SerializeToString())
        return {"Area": name.area, "Branch": name.branch, "Round": name.round, "Answer": answer}

    def _result(self, study: Study, agreement: dict[str, Any]) -> Result:
        flows_mw = {flow["tie"]: flow["mw"] for flow in agreement["Flows"] or []}
        plans = {area: self._states[state].plan_json for area, state in agreement["States"].items()}
        base = self._setting.base.result if self._setting.base else None
        first, per_mwh = self._setting.from_period, 60 / study.grid.period_minutes

        def known(texts: list[str]) -> list[float | None]:
            return [None if text == "NaN" else per_mwh * float(text) for text in texts]

        end_prices, agreed = {}, {}
        for tie, own in (agreement["Prices"] or {}).items():
            past = ((base and base.end_prices) or {}).get(tie, {})
            end_prices[tie] = {
                end: [*past.get(end, [None] * first)[:first], *known(own[end.title()])]
                for end in ("from", "to")
            }
            was_agreed = ((base and base.prices_agreed) or {}).get(tie, [False] * first)
            agreed[tie] = [*was_agreed[:first], *own["Agreed"]]
        shadow: dict[str, list[float | None]] = {
            limit: [*[None] * first, *known(own)]
            for limit, own in agreement["ShadowPrices"].items()
        }
        prices = end_prices, agreed, shadow or None
        return Result(None, flows_mw, plans, study.grid.start, (), *prices)


def _encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


def _inputs(study: Study, area: str, setting: Setting) -> bytes:
    base = setting.base.result if setting.base else None
    brief = study.brief(area, setting.from_period)
    if base:
        brief.starting_flows.extend(starting_flows(study, area, setting.from_period, base))
    return GetInputsResponse(
        area=area,
        brief=brief,
        area_json=study.area_json[area],
        patch_json=study.patch_json[area],
        base_plan_json=base.plan_json[area] if base else b"",
        twin=area in setting.twins,
    ).SerializeToString()


# In each area's process. A branch has a solver of its own, as it would on a spare worker.
_responders: defaultdict[int, Responder]
_message: GetInputsResponse


def _start(inputs: bytes, solver: str, search: SearchSettings) -> None:
    global _message, _responders
    load_solver(solver)  # as a worker does before it is ready
    _message = GetInputsResponse.FromString(inputs)
    _responders = defaultdict(partial(Responder, _message, solver, search))


def _answer(branch: int, job: bytes, outside: dict[str, Any] | None) -> tuple[bytes, float]:
    started = _processor_s()
    if outside and not _message.brief.HasField("outside"):  # A new brief takes new responders.
        _message.brief.outside.CopyFrom(OutsideEquivalent(**outside))
        _responders.clear()
    reply = _responders[branch].answer(Job.FromString(job))
    return reply.SerializeToString(), _processor_s() - started


def _processor_s() -> float:
    """With that of any external programs that have ended."""
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime
