"""Only tie-line values, multipliers and residuals ever leave an area's nodes."""

import base64
import gzip
import io
import json
import struct
import zlib
from collections.abc import Iterable, Iterator
from typing import Any
from unittest.mock import ANY

import numpy as np
import pytest
from google.protobuf.message import Message
from google.protobuf.unknown_fields import UnknownFieldSet
from tieline.operations.cluster import Node
from tieline.v1.border_pb2 import Answer, Decline, Instruction, Report, Task
from tieline.v1.coordinator_pb2 import Run

from tests.privacy.markers import (
    AREAS,
    LOOP,
    LOOP_TIE,
    LOOP_WITHOUT_CONSENT,
    LOOP_WITHOUT_EQUIVALENT,
    MARGINAL_PRICE,
    NAME,
    NUMBERS,
    PERIODS,
    RESERVE_SHORT_MW,
    SHED_MW,
    STANDING_COST,
    TIE_LIMIT_MW,
    TIES,
    TRANSIT,
    search,
)
from tests.privacy.recording import PATCHES, Recording, record

pytestmark = pytest.mark.xdist_group("leaks")  # They share one cluster.

OFFERED_LEVELS = 32


@pytest.fixture(scope="module")
def recording(tmp_path_factory: pytest.TempPathFactory) -> Recording:
    return record(tmp_path_factory.mktemp("recording"))


def traffic(recording: Recording) -> bytes:
    """Every byte that crossed, and the same again as headers and bodies without their framing."""
    parts = []
    for connection in recording.connections:
        parts += [bytes(connection.sent), bytes(connection.received)]
        for half in (half for call in connection.calls() for half in call):
            parts += [repr(half.headers).encode(), half.body]
    return b"\n".join(parts)


def files_of(members: Iterable[Node]) -> bytes:
    """Logs, backups and stores. A write-ahead log still has what was deleted from the database."""
    paths = [path for node in members for path in node.folder.rglob("*") if path.is_file()]
    return b"\n".join(path.read_bytes().rstrip(b"\0") for path in paths)


def values(message: Message) -> Iterator[Any]:
    """Every string and number in a message, which must have no field outside the schema."""
    assert not len(UnknownFieldSet(message))
    for field, content in message.ListFields():
        for value in content if field.is_repeated else [content]:
            yield from values(value) if isinstance(value, Message) else [value]


def test_the_recording_covers_every_kind_of_ending(recording: Recording) -> None:
    assert {name: (run.outcome, run.refusal) for name, run in recording.runs.items()} == {
        "day-ahead": (Run.OUTCOME_COMMITTED, 0),
        "intraday": (Run.OUTCOME_COMMITTED, 0),
        "what-if": (Run.OUTCOME_EVALUATED, 0),
        "shedding": (Run.OUTCOME_EVALUATED, 0),
        "proof": (Run.OUTCOME_EVALUATED, 0),
        "wide-gap": (Run.OUTCOME_EVALUATED, 0),
        LOOP: (Run.OUTCOME_EVALUATED, 0),
        LOOP_WITHOUT_CONSENT: (Run.OUTCOME_REFUSED, Run.REFUSAL_BAD_INPUT),
        LOOP_WITHOUT_EQUIVALENT: (Run.OUTCOME_REFUSED, Run.REFUSAL_BAD_INPUT),
        "declined": (Run.OUTCOME_REFUSED, Run.REFUSAL_DECLINED),
        "bad-patch": (Run.OUTCOME_REFUSED, Run.REFUSAL_BAD_INPUT),
        "stuck-unit": (Run.OUTCOME_REFUSED, Run.REFUSAL_NO_AGREEMENT),
        "short-area": (Run.OUTCOME_REFUSED, Run.REFUSAL_NO_AGREEMENT),
        "raising-solver": (Run.OUTCOME_REFUSED, Run.REFUSAL_AREA_FAILED),
        "lumpy-unit": (Run.OUTCOME_REFUSED, ANY),  # cancelled, unless it gave up first
        "lying-solver": (Run.OUTCOME_REFUSED, Run.REFUSAL_CANCELLED),
        "published-wide-gap": (Run.OUTCOME_COMMITTED, 0),
        "killed-worker": (Run.OUTCOME_COMMITTED, 0),
        TRANSIT: (Run.OUTCOME_EVALUATED, 0),
        "bids-only": (Run.OUTCOME_EVALUATED, 0),
        "twin": (Run.OUTCOME_COMMITTED, 0),
        "failing-twin": (Run.OUTCOME_COMMITTED, 0),
        "dated": (Run.OUTCOME_COMMITTED, 0),
        "rolled": (Run.OUTCOME_COMMITTED, 0),
        "standing": (Run.OUTCOME_COMMITTED, 0),
    }


def test_the_recording_covers_every_kind_of_message(recording: Recording) -> None:
    messages = [message for area, message in recording.messages() if area == "north"]
    for kind in (Report, Instruction):
        seen = {message.WhichOneof("body") for message in messages if isinstance(message, kind)}
        assert seen == {field.name for field in kind.DESCRIPTOR.oneofs_by_name["body"].fields}
    tasks = {m.order.task.WhichOneof("kind") for m in messages if isinstance(m, Instruction)}
    assert tasks - {None} == {f.name for f in Task.DESCRIPTOR.oneofs_by_name["kind"].fields}
    statuses = {message.answer.status for message in messages if isinstance(message, Report)}
    assert statuses >= set(Answer.Status.values()) - {Answer.STATUS_STATE_LOST}


def test_the_recording_covers_the_answers_to_an_areas_page(recording: Recording) -> None:
    dispatch, gain = recording.explanations
    assert f"{NAME}-town" in dispatch
    assert json.loads(gain)["cost"] == pytest.approx(recording.north_cost)


def test_no_marker_crosses_the_border(recording: Recording) -> None:
    assert search(traffic(recording), recording.markers()) == set()


def test_no_marker_is_stored_or_logged_outside_its_area(recording: Recording) -> None:
    outside = [node for node in recording.cluster.nodes if node.area != "north"]
    assert search(files_of(outside), recording.markers()) == set()


def test_no_number_that_crosses_is_even_close_to_a_total_cost(recording: Recording) -> None:
    # An objective differs from round to round, so no search for a fixed number would find it.
    totals = STANDING_COST * np.arange(1, PERIODS + 1)
    assert recording.north_cost == pytest.approx(totals[-1], rel=1e-3)
    numbers = [v for _, m in recording.messages() for v in values(m) if isinstance(v, float)]
    assert not np.isclose(np.abs(numbers)[:, None], totals, rtol=0.01).any()


def test_a_priced_shortage_is_known_in_its_own_area_only(recording: Recording) -> None:
    plan = recording.shedding_plan
    amounts = {name: plan[name][0] for name in ("shed_mw", "reserve_short_mw", "overload_mw")}
    assert list(amounts.values()) == pytest.approx([SHED_MW, RESERVE_SHORT_MW, 43.4], abs=0.5)
    outside = files_of(node for node in recording.cluster.nodes if node.area != "north")
    assert search(files_of(recording.cluster.replicas("north")), amounts) >= amounts.keys()
    assert search(traffic(recording) + outside, amounts) == set()


def test_only_the_area_knows_why_it_revoked_its_vote(recording: Recording) -> None:
    outside = files_of(node for node in recording.cluster.nodes if node.area != "north")
    assert "no plan was found" in recording.why_revoked
    assert b"no plan was found" not in traffic(recording) + outside


def test_a_priced_shortage_is_no_shortfall_at_the_border(recording: Recording) -> None:
    north = [message for area, message in recording.messages() if area == "north"]
    runs = {
        (m.epoch, m.sequence): m.order.brief.run
        for m in north
        if isinstance(m, Instruction) and m.HasField("order")
    }
    answers = [m for m in north if isinstance(m, Report) and m.HasField("answer")]
    short = {runs[m.epoch, m.sequence] for m in answers if m.answer.shortfall}
    assert recording.runs["short-area"].id in short
    assert recording.runs["shedding"].id not in short


def test_an_area_sends_and_is_sent_no_names_but_those_of_its_ties(recording: Recording) -> None:
    scenarios = {*PATCHES, LOOP, LOOP_WITHOUT_CONSENT, LOOP_WITHOUT_EQUIVALENT, TRANSIT}
    public = {run.id for run in recording.runs.values()} | scenarios
    for area in AREAS:
        ties = TIES | {LOOP_TIE: TIES["upper-tie"]}
        own = {name for tie, ends in ties.items() if area in ends for name in (tie, *ends)}
        crossed = (values(message) for party, message in recording.messages() if party == area)
        names = {value for message in crossed for value in message if isinstance(value, str)}
        assert names - public == own


def test_an_area_is_sent_terms_for_its_own_ties_only(recording: Recording) -> None:
    for area, message in recording.messages():
        if isinstance(message, Instruction) and message.order.HasField("task"):
            task, brief = message.order.task, message.order.brief
            rows = sum(area in ends for ends in TIES.values())
            if brief.scenario.startswith(LOOP) and area in TIES["upper-tie"]:
                rows += 1 if task.HasField("check") else 3  # a tie, and two market flows
            rows += brief.scenario == TRANSIT and area in TIES["upper-tie"]
            size = rows * (PERIODS - brief.from_period)
            kind = getattr(task, task.WhichOneof("kind") or "")
            fields = [*kind.ListFields(), *getattr(kind, "terms", kind).ListFields()]
            of_draw = "draw_multipliers", "low_draw_mw", "high_draw_mw"
            series = "net_weights", "margins_mw", "kept_periods", "free_periods", *of_draw
            assert all(len(values) <= PERIODS for f, values in fields if f.name in series)
            if task.HasField("offer"):  # These rows are prices for its own net export.
                assert len(task.offer.shifts) == OFFERED_LEVELS * size // rows
            others = *series, "shifts"
            tables = [values for f, values in fields if f.is_repeated and f.name not in others]
            assert {len(values) for values in tables} <= {size}
            assert len(task.proposed_prices) in (0, size)


def test_an_area_states_end_prices_for_its_own_ties_only(recording: Recording) -> None:
    answers = [m.answer for _, m in recording.messages() if isinstance(m, Report)]
    stated = [answer for answer in answers if answer.end_prices]
    assert any(answer.exports_mw for answer in stated)
    assert any(not answer.exports_mw for answer in stated)
    for answer in stated:
        if answer.exports_mw:
            assert len(answer.end_prices) == len(answer.exports_mw)
        else:  # An appraisal has nothing else, not even the flows at which it found them.
            fields = {field.name for field, _ in answer.ListFields()}
            of_its_files = {"plans_only", "wanted_step"}  # Every answer repeats those.
            assert fields <= {"status", "state", "end_prices", *of_its_files}


def test_only_the_areas_that_consent_make_offers(recording: Recording) -> None:
    """Any area may give a change of residual for an alternative, and for nothing else."""
    messages = list(recording.messages())
    alternatives = {
        (area, m.epoch, m.sequence)
        for area, m in messages
        if isinstance(m, Instruction) and m.order.task.HasField("expected_residual")
    }
    reports = [(area, m) for area, m in messages if isinstance(m, Report)]
    offering = {area for area, m in reports if m.answer.offered_mw} | {
        area
        for area, m in reports
        if m.answer.HasField("residual_change") or m.answer.HasField("least_change")
        if (area, m.epoch, m.sequence) not in alternatives
    }
    assert offering == {"north", "middle"}


def test_the_north_is_asked_for_offers_in_both_kinds_of_run(recording: Recording) -> None:
    north = (m for area, m in recording.messages() if area == "north")
    orders = (m.order for m in north if isinstance(m, Instruction))
    assert {o.brief.what_if for o in orders if o.task.HasField("offer")} == {False, True}


def test_the_bids_that_an_area_is_sent_are_one_curve(recording: Recording) -> None:
    orders = [m.order for _, m in recording.messages() if isinstance(m, Instruction)]
    turns = [order for order in orders if order.task.offer.HasField("bids")]
    assert turns
    for order in turns:
        bids, by_period = order.task.offer.bids, (-1, PERIODS - order.brief.from_period)
        widths_mw = np.diff(np.reshape(bids.edges_mw, by_period), axis=0)
        shifts = np.reshape(bids.shifts, by_period)
        assert widths_mw.shape == shifts.shape
        # Each other area adds its steps, and a step is cut in two where the curve starts from.
        assert len(shifts) <= (len(AREAS) - 1) * (OFFERED_LEVELS + 2)
        assert (widths_mw >= 0).all()
        for period_mw, period_shifts in zip(widths_mw.T, shifts.T, strict=True):
            assert (np.diff(period_shifts[period_mw > 0]) <= 0).all()


def replies_of_the_north(recording: Recording) -> Iterator[tuple[str, Report]]:
    """Each with the scenario of the order that it replies to."""
    north = [message for area, message in recording.messages() if area == "north"]
    orders = (m for m in north if isinstance(m, Instruction) and m.HasField("order"))
    scenarios = {(m.epoch, m.sequence): m.order.brief.scenario for m in orders}
    for m in north:
        if isinstance(m, Report) and m.WhichOneof("body") in ("answer", "decline"):
            yield scenarios[m.epoch, m.sequence], m


def test_more_crosses_only_with_reactances_and_consent(recording: Recording) -> None:
    replies = list(replies_of_the_north(recording))
    more = {
        scenario
        for scenario, m in replies
        if m.answer.thevenin or len(m.answer.exports_mw) > PERIODS * (1 + (scenario == TRANSIT))
    }
    assert more == {LOOP, LOOP_WITHOUT_EQUIVALENT}
    assert {len(m.answer.exports_mw) for s, m in replies if s == LOOP} == {0, 4 * PERIODS}
    # The gateway itself declines, so no worker's answer could have crossed.
    causes = {m.decline.cause for s, m in replies if s == LOOP_WITHOUT_CONSENT}
    assert causes == {Decline.CAUSE_NO_CONSENT}


def test_a_survey_does_reveal_the_reactance_between_two_ties(recording: Recording) -> None:
    """A documented limit. Here one line is all that lies between them."""
    surveys = [m.answer.thevenin for _, m in replies_of_the_north(recording) if m.answer.thevenin]
    assert list(surveys[0]) == pytest.approx(NUMBERS["reactance"] / 4 * np.array([1, -1, -1, 1]))


def test_a_neighbour_learns_that_reactance_only_with_a_further_consent(
    recording: Recording,
) -> None:
    orders = [(a, m.order) for a, m in recording.messages() if isinstance(m, Instruction)]
    sent = [(area, order.brief) for area, order in orders if order.brief.HasField("outside")]
    assert {(area, brief.scenario) for area, brief in sent} == {("north", LOOP), ("middle", LOOP)}
    far_parts = (0.1 + 0.3) * (1 - 0.5**0.5)  # of the two ties
    for brief in (brief for area, brief in sent if area == "middle"):
        assert list(brief.outside.susceptances) == pytest.approx(
            [1 / (NUMBERS["reactance"] + far_parts)]
        )
    assert "share_equivalent: must be true in the files of north," in (
        recording.runs[LOOP_WITHOUT_EQUIVALENT].reason
    )


def test_an_area_sends_only_the_protocols_own_headers(recording: Recording) -> None:
    requests = [request for c in recording.connections for request, _ in c.calls()]
    assert {name for request in requests for name, _ in request.headers} <= {
        *(":authority", ":method", ":path", ":scheme", "user-agent"),
        *("accept-encoding", "content-length", "content-type"),
        *("connect-accept-encoding", "connect-protocol-version", "connect-timeout-ms"),
        "tieline-protocol",  # a number that is fixed when the daemon is built
        "tieline-what-ifs",  # a fixed word, on the stream that carries them
    }


def test_the_same_search_finds_every_marker_in_its_own_area(recording: Recording) -> None:
    gateway = files_of(recording.cluster.replicas("north"))
    assert search(gateway, recording.markers()) == {"name", *recording.markers()}
    for scenario in ("bad-patch", "stuck-unit", "raising-solver", "lying-solver"):
        assert NAME in recording.failures[scenario]


def test_multipliers_do_reveal_the_marginal_price(recording: Recording) -> None:
    """A documented limit. It also shows that the search can read the wire."""
    assert search(traffic(recording), {"price": MARGINAL_PRICE}) == {"price"}


def test_the_search_can_read_the_coordinators_store(recording: Recording) -> None:
    stored = files_of(recording.cluster.replicas(None))
    orders = [m.order for _, m in recording.messages() if isinstance(m, Instruction)]
    tasks = [order.task for order in orders if order.brief.run == recording.runs["day-ahead"].id]
    bound = [task.bound for task in tasks if task.HasField("bound")][-1]
    # The limit is in the grid's record. The price is in the first version's warm start, a gob.
    numbers = {"limit": TIE_LIMIT_MW, "price": abs(bound.multipliers[0])}
    assert search(stored, numbers) == {"limit", "price"}
    assert b"StageRounds" in stored  # Only a checkpoint names this, so they lie open too.


def zipped(number: float) -> bytes:
    np.savez_compressed(buffer := io.BytesIO(), number)
    return buffer.getvalue()


@pytest.mark.parametrize(
    ("leak", "marker"),
    [
        (NAME.upper().encode("utf-16"), "name"),
        (NAME.encode().hex().encode(), "name"),
        (base64.b64encode(gzip.compress(NAME.encode())), "name"),
        (f"{STANDING_COST:.10e}".encode(), "standing cost"),
        (struct.pack(">d", -STANDING_COST), "standing cost"),
        (zlib.compress(struct.pack("<xd", STANDING_COST)), "standing cost"),
        (zipped(STANDING_COST), "standing cost"),
    ],
    ids=["utf-16", "hex", "base64-gzip", "decimal", "big-endian", "zlib", "zip"],
)
def test_the_search_sees_through_encodings(leak: bytes, marker: str) -> None:
    assert search(b"noise" + leak + b" noise", NUMBERS) == {marker}
