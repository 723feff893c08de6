"""What an area says of the steps comes from its files, and is the same whatever it sheds."""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.v1.border_pb2 import Answer, Brief, ConfirmTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.catalogue.handmade import unit_document

STORE = {"discharge_mw": 10, "capacity_mwh": 40, "initial_mwh": 20}


def confirmed(demand_mw, *, rolled=True, reactance=None, **more):
    """Its answer at no flow, and the MW that it sheds."""
    brief = Brief(periods=1, period_ms=900_000, rolled=rolled)
    brief.ties.add(name="t", from_area="a", to_area="b", limit_mw=[0], reverse_limit_mw=[0])
    if reactance:
        brief.ties[0].reactance, more["share_market_flows"] = reactance, True
    units = {"g": unit_document(0, 100, 10, must_run=1)}
    file = {"time_periods": 1, "demand": demand_mw, "reserves": 0, "thermal_generators": units}
    inputs = GetInputsResponse(area="a", brief=brief, area_json=json.dumps(file | more).encode())
    task = Task(confirm=ConfirmTask(targets_mw=[0], multipliers=[0], premiums=[1e4]))
    reply = Responder(inputs).answer(Job(task=task))
    assert reply.answer.status == Answer.STATUS_SOLVED, reply.failure
    return reply.answer, sum(json.loads(reply.plan_json).get("shed_mw", ()))


@pytest.mark.parametrize(
    ("per_mwh", "steps"),
    [
        *((price, Answer.STEPS_ALWAYS) for price in (60, 899)),
        *((price, Answer.STEPS_AT_SCARCITY) for price in (900, 20_000)),
    ],
)
def test_it_says_only_which_side_of_900_its_price_is_and_never_whether_it_sheds(per_mwh, steps):
    (calm, none_mw), (short, shed_mw) = (
        confirmed(mw, shedding_price=per_mwh / 4) for mw in (50, 150)
    )
    assert (none_mw, shed_mw) == pytest.approx((0, 50), abs=0.01)
    assert calm.steps == short.steps == steps


@pytest.mark.parametrize("demand_mw", [50, 150])
def test_an_area_with_lines_says_the_same_whether_or_not_it_sheds_behind_them(demand_mw):
    line = {"from": "x", "to": "y", "reactance": 0.1, "limit_mw": 80}
    network = {"load_share": {"x": 0, "y": 1}, "lines": {"l": line}}
    network |= {"generator_bus": {"g": "x"}, "tie_bus": {"t": "x"}}
    answer, shed_mw = confirmed(demand_mw, shedding_price=1000, network=network)
    assert shed_mw == pytest.approx(max(demand_mw - 80, 0), abs=0.01)
    assert answer.steps == Answer.STEPS_ALWAYS


@pytest.mark.parametrize("demand_mw", [50, 150])
def test_so_does_one_whose_prices_come_from_the_joint_dispatch(demand_mw):
    assert confirmed(demand_mw, reactance=0.1, shedding_price=1000)[0].steps == Answer.STEPS_ALWAYS


def test_an_area_without_shedding_or_stores_says_nothing():
    answer, _ = confirmed(50)
    assert not (answer.steps or answer.has_levels)


def test_a_first_run_says_nothing():
    answer, _ = confirmed(150, rolled=False, shedding_price=100, storage={"s": STORE})
    assert not (answer.steps or answer.has_levels)


@pytest.mark.parametrize("demand_mw", [50, 150])
def test_it_says_that_it_has_levels_whether_or_not_it_misses_one(demand_mw):
    stored = {"storage": {"s": STORE | {"measured": {"at": 0, "level_mwh": 20}}}}
    assert confirmed(demand_mw, shedding_price=1000, **stored)[0].has_levels
