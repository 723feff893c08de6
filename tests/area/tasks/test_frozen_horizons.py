"""The plans that come with a tail: one that prepares for it, and one for the eve of its roll."""

import json

import pytest

from tests.area.tasks.test_frozen import (
    FILE,
    PERIODS,
    PYPSA,
    SOLVERS,
    STORE,
    brief,
    confirmed,
    frozen,
    plan_of,
    tail,
)
from tests.catalogue.handmade import unit_document


def with_maintenance():
    file = json.loads(json.dumps(FILE))
    file["thermal_generators"]["cheap"]["ramp_shutdown_limit"] = 10
    return file | {"recorded_outages": {"cheap": {"from": "2030-01-03T00:00Z", "x-booked": True}}}


@SOLVERS
def test_a_unit_ramps_down_for_maintenance_that_begins_with_the_tail(solver):
    base = confirmed(file := with_maintenance(), solver)
    assert not tail(file, base, solver).plan_json
    reply = tail(file, base, solver, periods_to_prepare=PERIODS)
    prepared = json.loads(reply.prepared_plan_json)
    assert prepared["thermal"]["cheap"]["mw"] == [50, 50, 50, 50, 50, 10]
    assert prepared["flows"] == json.loads(base)["flows"]
    assert plan_of(reply)["thermal"]["cheap"]["mw"] == [50, 50, 10, 0, 0, 0]


def test_a_plan_that_prepares_for_its_tail_keeps_its_final_levels():
    file = with_maintenance() | {"storage": {"s": STORE}}
    reply = tail(file, confirmed(file), periods_to_prepare=PERIODS)
    level_mwh = json.loads(reply.prepared_plan_json)["storage"]["s"]["level_mwh"][-1]
    assert level_mwh == plan_of(reply)["storage"]["s"]["level_mwh"][2] > 49.99


def test_a_unit_stays_on_if_it_could_not_return_in_time_for_the_tail():
    units = {
        "cheap": unit_document(0, 100, 10),
        "slow": unit_document(10, 100, 50, time_down_minimum=2),
    }
    file = FILE | {"thermal_generators": units, "demand": [*[150] * 5, 30, 150, 150, 150]}
    base = confirmed(file)
    assert json.loads(base)["thermal"]["slow"]["on"][-1] == 0
    assert plan_of(tail(file, base, periods_to_prepare=1))["thermal"]["slow"]["on"] == [1] * 6


def test_a_plan_that_a_tail_can_follow_is_left_alone():
    reply = tail(FILE, confirmed(), periods_to_prepare=PERIODS)
    assert plan_of(reply)
    assert not reply.prepared_plan_json


@pytest.mark.parametrize("solver", ["default", "pypsa"])
def test_the_plan_for_the_eve_has_the_last_period_and_then_the_tail(solver):
    demand = [*[30] * 5, 40, 50, 55, 60, 65, 70, 75]
    file = FILE | {"time_periods": 12, "demand": demand}
    if solver == "pypsa":
        file = PYPSA | {"start": FILE["start"], "loads": {"town": {"bus": "bus", "p_set": demand}}}
    base = confirmed(file, solver)
    reply = frozen(file, base, brief([10] * PERIODS, 2), solver, eve_of_plan_json=base)
    eve = json.loads(reply.eve_plan_json)
    output_mw = eve.get("series", {}).get("generators/gas/p") or eve["thermal"]["cheap"]["mw"]
    assert (eve["start"], output_mw) == ("2030-01-02T16:00:00Z", [60, 60, 65, 70, 75, 80])
