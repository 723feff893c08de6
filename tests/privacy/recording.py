"""A real cluster is taken through every kind of run and failure, with its border recorded."""

import gzip
import json
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from google.protobuf.message import Message
from tieline.client import BadRequestError, Coordinator, Gateway, results
from tieline.client.replicas import Replicas
from tieline.operations.cluster import Cluster, processes
from tieline.reference.audit import audit
from tieline.study import load_study, read_result
from tieline.v1 import border_pb2 as border
from tieline.v1.acceptance_pb2 import WhatIfCap
from tieline.v1.coordinator_pb2 import Improvement, Run
from tieline.v1.explanation_pb2 import TOPIC_DISPATCH, TOPIC_GAIN, GetExplanationRequest
from tieline.v1.explanation_pb2_grpc import ExplanationServiceStub
from tieline.v1.gateway_pb2 import GetBulletinRequest, GetReachedLimitsRequest

from tests.catalogue.handmade import unit_document
from tests.privacy import nodes
from tests.privacy.markers import (
    LOOP,
    LOOP_WITHOUT_CONSENT,
    LOOP_WITHOUT_EQUIVALENT,
    NAME,
    NUMBERS,
    RESERVE_SHORT_MW,
    SHED_MW,
    TIE_LIMIT_MW,
    TRANSIT,
)
from tests.privacy.wiretap import Connection, Half, Wiretap
from tests.waiting import PATIENCE_S, eventually

DEADLINE = timedelta(seconds=PATIENCE_S)
_DAWN = datetime(2090, 1, 1, tzinfo=UTC)
_COMPRESSED = 1
_END_OF_STREAM = 2  # A flag in the Connect protocol's envelope. The payload is then JSON.


def _wish(word: str) -> dict[str, Any]:
    """A patch that adds a unit whose name tells the Saboteur what to do."""
    return {
        "thermal_generators": {word: unit_document(0, 1, 99)},
        "network": {"generator_bus": {word: f"{NAME}-plant"}},
    }


_STUCK_UNIT = unit_document(1, 311, 30, must_run=1, time_down_t0=1, time_down_minimum=9)
# A unit that is dear to keep on and partly loaded leaves a gap.
_PARTLY_LOADED = {
    f"{NAME}-marginal": {
        "piecewise_production": [
            {"mw": 0, "cost": NUMBERS["cost of idling"]},
            {"mw": 200, "cost": NUMBERS["cost of a dear unit at full output"]},
        ]
    }
}
_SPARES = [f"{NAME}-spare-{number}" for number in range(3)]

# The north's private patches, by scenario.
PATCHES = {
    "bad-patch": {"thermal_generators": {f"{NAME}-base": {"must_run": "perhaps"}}},
    "stuck-unit": {
        "thermal_generators": {
            f"{NAME}-base": {"must_run": 1, "time_down_t0": 1, "time_down_minimum": 9}
        }
    },
    "short-area": {"demand": 450},
    # The north's units make 311 MW at most, and the tie brings its limit.
    "shedding": {
        "demand": 311 + TIE_LIMIT_MW + SHED_MW,
        "reserves": RESERVE_SHORT_MW,
        "shedding_price": 1000,
        "reserve_shortfall_price": 500,
        "network": {"overload_price": 3, "lines": {f"{NAME}-line": {"limit_mw": 267.5705518}}},
    },
    # A fraction of the unit would meet the demand, and so the north searches in vain to confirm.
    "lumpy-unit": {
        "demand": 450,
        "thermal_generators": {f"{NAME}-lumpy": unit_document(900, 1000, 50)},
        "network": {"generator_bus": {f"{NAME}-lumpy": f"{NAME}-town"}},
    },
    # A tiny area's gap is closed by alternatives. With more units, the areas trade in turns.
    # The cheapest plan stops at a step in the north's costs, and may state the next unit's price.
    "proof": {
        "thermal_generators": _PARTLY_LOADED | {f"{NAME}-next": unit_document(0, 5, 80)},
        "network": {"generator_bus": {f"{NAME}-next": f"{NAME}-plant"}},
    },
    "wide-gap": {
        "thermal_generators": _PARTLY_LOADED | dict.fromkeys(_SPARES, unit_document(0, 1, 19)),
        "network": {"generator_bus": dict.fromkeys(_SPARES, f"{NAME}-plant")},
    },
    # It lacks the north's standing cost, which must not show as a regret.
    "twin": {"twin": {"thermal_generators": {f"{NAME}-base": unit_document(0, 311, 30)}}},
    "failing-twin": {"twin": {"thermal_generators": {f"{NAME}-base": _STUCK_UNIT}}},
    "raising-solver": _wish("raise"),
    "lying-solver": _wish("lie"),
    "killed-worker": _wish("die"),
}


@dataclass
class Recording:
    """What is left once the cluster is down."""

    cluster: Cluster
    connections: list[Connection]
    runs: dict[str, Run] = field(default_factory=dict)
    # The text of the north's errors as its own gateway gives them, by scenario.
    failures: dict[str, str] = field(default_factory=dict)
    why_revoked: str = ""
    north_cost: float = 0.0
    # What the north's worker has answered its page.
    explanations: list[str] = field(default_factory=list)
    shedding_plan: dict[str, Any] = field(default_factory=dict)

    def messages(self) -> Iterator[tuple[str, Message]]:
        """Each message in either direction, with the area that sent or received it."""
        for connection in self.connections:
            for request, response in connection.calls():
                for message in _decode(request, response):
                    yield connection.area, message

    def markers(self) -> dict[str, float]:
        return NUMBERS | {"total cost": self.north_cost}


def record(folder: Path) -> Recording:
    with ExitStack() as last, nodes.founded(folder) as cluster, pytest.MonkeyPatch.context() as env:
        wiretap = last.enter_context(closing(Wiretap(cluster)))
        env.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
        for node in cluster.nodes:
            if node.role == "worker":
                nodes.configure(node, solver="tests.privacy.saboteur:Saboteur")
            elif node.area:
                nodes.configure(node, coordinator=[wiretap.addresses[node.area]])
        nodes.up(cluster)
        recording = Recording(cluster, wiretap.connections)
        with (
            Coordinator(cluster.endpoint()) as coordinator,
            Gateway(cluster.endpoint("north")) as north,
        ):
            _Script(recording, coordinator, north, wiretap).play()
    return recording


@dataclass
class _Script:
    recording: Recording
    coordinator: Coordinator
    north: Gateway
    wiretap: Wiretap

    def play(self) -> None:
        cluster, runs = self.recording.cluster, self.recording.runs
        study, replica = load_study(Path(cluster.settings.study)), cluster.replicas(None)[0]
        for scenario, patch in PATCHES.items():
            # Not through the study's folder: the command line would refuse a bad patch itself.
            self.north.load_area(json.dumps(patch).encode(), scenario)
            self.coordinator.load_scenario(scenario)
        nodes.back_up(replica, backup := replica.folder / "backup")

        runs["day-ahead"] = self._run()
        results.save_run(cluster.access(), runs["day-ahead"], result := cluster.folder / "result")
        self.recording.north_cost = audit(study, read_result(result)).area_costs["north"] or 0
        self.recording.explanations = [
            self._explain(topic) for topic in (TOPIC_DISPATCH, TOPIC_GAIN)
        ]
        runs["what-if"] = self._run(what_if=True)
        runs["shedding"] = self._run(what_if=True, scenario="shedding")
        self.recording.shedding_plan = json.loads(self.north.what_if_plan(runs["shedding"].id))
        runs["wide-gap"] = self._run_with_trading(what_if=True)
        runs["proof"] = self._run_with_trading(what_if=True, scenario="proof")
        runs[LOOP] = self._run(what_if=True, scenario=LOOP)
        self.north.load_area(b'{"share_market_flows": false}', LOOP_WITHOUT_CONSENT)
        runs[LOOP_WITHOUT_CONSENT] = self._run(what_if=True, scenario=LOOP_WITHOUT_CONSENT)
        patch = json.loads(self.north.area(LOOP_WITHOUT_EQUIVALENT).json)
        patch["share_equivalent"] = False
        self.north.load_area(json.dumps(patch).encode(), LOOP_WITHOUT_EQUIVALENT)
        runs[LOOP_WITHOUT_EQUIVALENT] = self._run(what_if=True, scenario=LOOP_WITHOUT_EQUIVALENT)
        for scenario in ("bad-patch", "stuck-unit", "short-area", "raising-solver"):
            runs[scenario] = self._run(scenario=scenario)
        runs["lumpy-unit"] = self._run_until("lumpy-unit", "alternative")
        runs["lying-solver"] = self._run_until("lying-solver", "confirm")
        # Only now, since the runs above can start warm from a day-ahead version alone.
        runs["intraday"] = self._run(from_period=1)
        runs["published-wide-gap"] = self._run_with_trading(what_if=False)
        runs["killed-worker"] = self._run_past_a_death()
        self._restart_worker(solver="default", solve_floor_s=4)
        runs[TRANSIT] = self._run(what_if=True, scenario=TRANSIT)
        self._restart_worker(solver="bids-only", solve_floor_s=0)
        runs["bids-only"] = self._run(what_if=True)
        self.north.cap_what_ifs(WhatIfCap(most=0))
        runs["declined"] = self._run(what_if=True)
        asked = self.coordinator.tie_outages(with_next_grid=True, with_objections=True)
        assert not asked.silent_areas
        latest = self.north.schedule().version
        self.north.call(lambda stub: stub.GetBulletin, GetBulletinRequest(version=latest), 60)
        self.north.call(lambda stub: stub.GetReachedLimits, GetReachedLimitsRequest(version=1), 60)
        runs["dated"] = self._run(start=_DAWN)
        for scenario in ("twin", "failing-twin"):
            runs[scenario] = self._run(scenario=scenario, start=_DAWN)
        runs["rolled"] = self._run(start=_DAWN + timedelta(hours=1))
        runs["standing"] = self._vote_and_revoke()
        self.recording.failures = {name: self._failure(run) for name, run in runs.items()}

        nodes.restore(replica, backup)  # The areas must now tell what they remember.
        assert self.coordinator.schedule().version == runs["standing"].version

    def _run(self, **request: Any) -> Run:
        return self.coordinator.follow(self.coordinator.submit(DEADLINE, **request))

    def _explain(self, topic: Any) -> str:
        question = GetExplanationRequest(topic=topic, version=1)
        with Replicas(self.recording.cluster.endpoint("north"), ExplanationServiceStub) as north:
            return eventually(lambda: north.call(lambda s: s.GetExplanation, question, 9).json)

    def _run_with_trading(self, *, what_if: bool, scenario: str = "wide-gap") -> Run:
        """It ends after a number of attempts, since the cluster's few seconds may allow none."""
        # The gap stays above this. The nearer it is, the fewer attempts are made.
        improvement = Improvement(gap=1500)
        improvement.most_time.FromTimedelta(DEADLINE)
        # A near deadline would make an area count as slow sooner, and a slow area makes no offers.
        run = self.coordinator.submit(
            5 * DEADLINE, what_if=what_if, scenario=scenario, improvement=improvement
        )
        return self.coordinator.follow(run)

    def _run_until(self, scenario: str, kind: str) -> Run:
        """Cancels the run once the north has answered such a task."""
        run = self.coordinator.submit(DEADLINE, scenario=scenario)
        eventually(lambda: self._answered(run, kind))
        return self.coordinator.cancel(run.id)

    def _run_past_a_death(self) -> Run:
        cluster = self.recording.cluster
        run = self.coordinator.submit(DEADLINE, scenario="killed-worker")
        eventually(lambda: not processes.find([cluster.node("north-worker-0")]))
        eventually(lambda: self.coordinator.runs()[0].progress.waiting_for)  # It has a checkpoint.
        nodes.up(cluster)
        return self.coordinator.follow(run)

    def _vote_and_revoke(self) -> Run:
        """The north gives a standing vote, plans again in private, and then finds no plan."""
        file = json.loads(self.north.area().json) | {"standing_vote": True}

        def load(**changes: object) -> None:
            self.north.load_area(json.dumps(file | changes).encode())

        load()
        run = self._run()
        assert self.coordinator.status().standing_votes[0].HasField("rolled_start")
        _, plan = self.north.in_force()
        load(demand=NUMBERS["demand of a private plan"])
        self.north.adopt()
        assert self.north.in_force()[1] != plan
        load(demand=NUMBERS["demand that ends a vote"])
        eventually(lambda: self.coordinator.status().standing_votes[0].revoked)
        self.recording.why_revoked = self.north.status().standing_votes[0].trouble
        return run

    def _restart_worker(self, **settings: object) -> None:
        worker = self.recording.cluster.node("north-worker-0")
        processes.stop(processes.find([worker]).values())
        nodes.configure(worker, **settings)
        nodes.up(self.recording.cluster)

    def _answered(self, run: Run, kind: str) -> bool:
        messages = [message for area, message in self.recording.messages() if area == "north"]
        orders = (m for m in messages if isinstance(m, border.Instruction))
        asked = {
            (m.epoch, m.sequence)
            for m in orders
            if (m.order.brief.run, m.order.task.WhichOneof("kind")) == (run.id, kind)
        }
        return any(
            isinstance(m, border.Report) and (m.epoch, m.sequence) in asked for m in messages
        )

    def _failure(self, run: Run) -> str:
        with suppress(BadRequestError):
            return self.north.failure(run.id)
        return ""


_READS: dict[str, tuple[type[Message], type[Message]]] = {
    "/tieline.v1.BorderService/Inquire": (border.Inquiry, border.Decisions),
    "/tieline.v1.BorderService/Review": (border.VersionQuery, border.Bulletin),
    "/tieline.v1.BorderService/ListReached": (border.VersionQuery, border.ReachedLimits),
}


def _decode(request: Half, response: Half) -> Iterator[Message]:
    """Reads a call of the Connect protocol. Anything but the border's own calls is an error."""
    path = dict(request.headers)[":path"]
    if path in _READS:
        sent, received = _READS[path]
        yield sent.FromString(request.body)
        if (":status", "200") in response.headers:
            yield received.FromString(response.body)
    elif path == "/tieline.v1.BorderService/Locate":
        yield from _streamed(request, response, border.LocateRequest, border.LeaderDistance)
    else:
        assert path in ("/tieline.v1.BorderService/Attend", "/tieline.v1.BorderService/Relay")
        yield from _streamed(request, response, border.Report, border.Instruction)


def _streamed(
    request: Half, response: Half, sent: type[Message], received: type[Message]
) -> Iterator[Message]:
    for flags, payload in _envelopes(request.body):
        assert flags == 0
        yield sent.FromString(payload)
    for flags, payload in _envelopes(response.body):
        if not flags & _END_OF_STREAM:
            plain = gzip.decompress(payload) if flags & _COMPRESSED else payload
            yield received.FromString(plain)


def _envelopes(body: bytes) -> Iterator[tuple[int, bytes]]:
    """Each whole one: a byte of flags, four of length, and the payload."""
    start = 0
    while (end := start + 5 + int.from_bytes(body[start + 1 : start + 5])) <= len(body):
        yield body[start], body[start + 5 : end]
        start = end
