"""An area asks for a step and says no more. Without final levels, nothing shows who sheds."""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Answer, Brief, ConfirmTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.catalogue.handmade import unit_document
from tests.known_issues import expect, known_issue

STORE = {"discharge_mw": 10, "capacity_mwh": 40, "initial_mwh": 20}


def confirmed(demand_mw, *, rolled=True, reactance=None, step=Task.STEP_UNSPECIFIED, **more):
    """Its answer at no flow, and the MW that it sheds."""
    brief = Brief(periods=1, period_ms=900_000, rolled=rolled)
    brief.ties.add(name="t", from_area="a", to_area="b", limit_mw=[0], reverse_limit_mw=[0])
    if reactance:
        brief.ties[0].reactance, more["share_market_flows"] = reactance, True
    units = {"g": unit_document(0, 100, 10, must_run=1)}
    file = {"time_periods": 1, "demand": demand_mw, "reserves": 0, "thermal_generators": units}
    inputs = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(file | more).encode())
    task = Task(step=step, confirm=ConfirmTask(targets_mw=[0], multipliers=[0], premiums=[1e4]))
    reply = Responder(inputs).answer(Job(task=task))
    assert reply.answer.status == Answer.STATUS_SOLVED, reply.failure
    return reply.answer, sum(json.loads(reply.plan_json).get("shed_mw", ()))


LINE = {"from": "x", "to": "y", "reactance": 0.1, "limit_mw": 80}
NETWORK = {"load_share": {"x": 0, "y": 1}, "lines": {"l": LINE}}
NETWORK |= {"generator_bus": {"g": "x"}, "tie_bus": {"t": "x"}}
FILES = pytest.mark.parametrize(
    "file",
    [
        {"shedding_price": 15},
        {"shedding_price": 5000},
        {"shedding_price": 1000, "network": NETWORK},
        {"shedding_price": 1000, "reactance": 0.1},
    ],
    ids=["cheap shedding", "dear shedding", "lines", "a reactance"],
)


@FILES
def test_unless_some_area_has_levels_it_says_nothing_whether_or_not_it_sheds(file):
    (calm, none_mw), (short, shed_mw) = (confirmed(mw, **file) for mw in (50, 150))
    assert none_mw < 0.01 < 49 < shed_mw
    assert not (calm.wanted_step or short.wanted_step)


@FILES
def test_otherwise_its_request_shows_nothing_of_its_files(file):
    calm, short = (confirmed(mw, step=Task.STEP_PRICED_LEVELS, **file)[0] for mw in (50, 150))
    assert (calm.wanted_step, short.wanted_step) == (Task.STEP_UNSPECIFIED, Task.STEP_FREE_LEVELS)


def test_a_first_run_says_nothing():
    answer, _ = confirmed(150, rolled=False, shedding_price=100, storage={"s": STORE})
    assert not answer.wanted_step


@pytest.mark.parametrize("demand_mw", [50, 105])
def test_its_request_is_the_same_whether_or_not_it_misses_a_level(demand_mw):
    stored = {"storage": {"s": STORE | {"measured": {"at": 0, "level_mwh": 20}}}}
    answer, _ = confirmed(demand_mw, shedding_price=1000, **stored)
    assert answer.wanted_step == Task.STEP_PRICED_LEVELS


@known_issue(
    "known issue S2971: If any area's store has a final level, each area tells the coordinator in"
    " an update whether it would shed load, without any consent. The amounts stay in the area."
)
@pytest.mark.parametrize("storage", [{}, {"s": STORE}], ids=["another's level", "its own"])
def test_nor_does_its_request_show_whether_it_sheds(storage):
    file = {"shedding_price": 1000, "storage": storage}
    (calm, none_mw), (short, shed_mw) = (
        confirmed(mw, step=Task.STEP_PRICED_LEVELS, **file) for mw in (50, 150)
    )
    assert none_mw < 0.01 < 39 < shed_mw
    expect(calm.wanted_step == short.wanted_step, short.wanted_step)
