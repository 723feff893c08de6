"""A run after the horizon has run out, in an area that has adopted its tail.

The lake has 160 MWh that it can first use as the tail begins, and the tail spends them at once. Two
periods later, a new forecast makes them worth far more.
"""

import json

import pytest
from tieline.area.tasks.responder import Responder
from tieline.study.model_file import read_area_source
from tieline.v1.border_pb2 import ConfirmTask, Task
from tieline.v1.worker_pb2 import GetInputsResponse, Job

from tests.area.tasks.test_frozen import FILE, PERIODS, PYPSA, brief, confirmed, tail
from tests.catalogue.handmade import unit_document

CHARGE_MW, IN_TAIL = [0] * 6 + [20, 0, 0], [0] * 6 + [1] * 3


def built_in(demand_mw, _):
    units = {"gas": unit_document(0, 50, 80), "oil": unit_document(0, 300, 720)}
    most_mw = [20 * share for share in IN_TAIL]
    lake = {"discharge_mw": most_mw, "capacity_mwh": 160, "initial_mwh": 160, "final_mwh": 0}
    return FILE | {"demand": demand_mw, "thermal_generators": units, "storage": {"lake": lake}}


def pypsa(demand_mw, _):
    units = {
        "gas": {"bus": "bus", "p_nom": 50, "marginal_cost": 10},
        "oil": {"bus": "bus", "p_nom": 300, "marginal_cost": 90},
    }
    lake = {"bus": "bus", "p_nom": 20, "max_hours": 8, "p_min_pu": 0, "p_max_pu": IN_TAIL}
    lake |= {"state_of_charge_initial": 160}
    loads = {"town": {"bus": "bus", "p_set": demand_mw}}
    return PYPSA | {"generators": units, "loads": loads, "storage_units": {"lake": lake}}


def model_file(demand_mw, folder):
    hours = range(len(demand_mw))
    rows = [f"b{t}: gas_{t} + oil_{t} + out_{t} - ab_{t} = {demand_mw[t]}" for t in hours]
    before = ["", *(f"- lake_{t}" for t in hours)]
    rows += [f"w{t}: lake_{t} {before[t]} + 8 out_{t} = {160 * (t == 0)}" for t in hours]
    costs = (f"+ 80 gas_{t} + 720 oil_{t}" for t in hours)
    bounds = (
        f"ab_{t} free\ngas_{t} <= 50\nlake_{t} <= 160\nout_{t} <= {20 * IN_TAIL[t]}" for t in hours
    )
    lines = "Minimize", "cost:", *costs, "Subject To", *rows, "Bounds", *bounds, "End"
    (folder / "a.lp").write_text("\n".join(lines))
    own = {"solver": "model-file", "model_file": "a.lp", "exports": {"ab": "ab_{t}"}}
    own |= {"stores": ["lake_{t}"], "shedding": {}}
    (folder / "a.json").write_text(json.dumps(own | {"typical_price": 10}))
    return read_area_source(folder / "a.json").decode()


def after_the_tail(then, now, *, adopted=True):
    solver, start = then.get("solver", "default"), {"start": FILE["start"]}
    base, run = confirmed(then | start, solver), brief([20] * PERIODS, 1, 5)
    run.unscheduled[:] = 3, 4
    inputs = GetInputsResponse(area="a", brief=run, base_plan_json=base)
    inputs.area_json = json.dumps(now | start).encode()
    inputs.adopted_tail_json = tail(then | start, base, solver, mw=20).plan_json * adopted
    confirm = ConfirmTask(targets_mw=[20], multipliers=[0], premiums=[1e4])
    confirm.margin_periods = PERIODS
    reply = Responder(inputs, solver).answer(Job(task=Task(confirm=confirm, typical_price=80)))
    assert reply.plan_json, reply.failure
    return json.loads(reply.plan_json)


@pytest.mark.parametrize(("adopted", "drawn_mw"), [(True, 0), (False, 20)])
@pytest.mark.parametrize(
    ("file", "series"),
    [(built_in, ""), (pypsa, "storage_units/lake/p_dispatch"), (model_file, "out_{t}")],
)
def test_what_the_tail_has_spent_is_not_spent_again(file, series, adopted, drawn_mw, tmp_path):
    then, now = (file([*[10] * 6, *last], tmp_path) for last in ([100, 10, 10], [10, 10, 100]))
    plan = after_the_tail(then, now, adopted=adopted)
    output_mw = plan["series"][series] if series else plan["storage"]["lake"]["discharge_mw"]
    assert output_mw[-1] == pytest.approx(drawn_mw, abs=0.01)


def test_a_unit_ramps_from_where_the_tail_has_left_it():
    units = {"gas": unit_document(0, 300, 80, ramp_up_limit=40), "oil": unit_document(0, 300, 720)}
    file = FILE | {"thermal_generators": units}
    plan = after_the_tail(file | {"demand": 10}, file | {"demand": [*[10] * 6, 200, 200, 200]})
    assert plan["thermal"]["gas"]["mw"][-1] <= 30 + 40


def test_what_the_tail_has_stored_is_there(tmp_path):
    battery = {"discharge_mw": 20, "charge_mw": CHARGE_MW, "capacity_mwh": 160, "initial_mwh": 0}
    file = built_in([*[10] * 8, 100], tmp_path) | {"storage": {"battery": battery}}
    plan = after_the_tail(file, file | {"demand": 10})
    assert plan["storage"]["battery"]["level_mwh"][-2] == pytest.approx(160)


def test_a_battery_that_was_out_has_not_stored_what_the_tail_planned(tmp_path):
    battery = {"discharge_mw": 20, "charge_mw": CHARGE_MW, "capacity_mwh": 160, "initial_mwh": 0}
    file = built_in([*[10] * 8, 100], tmp_path) | {"storage": {"battery": battery}}
    out = {"battery": [{"from": "2030-01-03T00:00Z", "until": "2030-01-03T16:00Z"}]}
    for outages, drawn_mw in ({}, 20), (out, 0):
        plan = after_the_tail(file, file | {"outages": outages})
        assert plan["storage"]["battery"]["discharge_mw"][-1] == pytest.approx(drawn_mw, abs=0.01)


def test_an_outage_of_another_unit_does_not_end_the_tail(tmp_path):
    """The tail charged the battery from the oil, which was out. As in any kept period, only a
    measurement of the battery says that it has not stored that."""
    battery = {"discharge_mw": 20, "charge_mw": CHARGE_MW, "capacity_mwh": 160, "initial_mwh": 0}
    file = built_in([*[10] * 6, 11, 10, 100], tmp_path) | {"storage": {"battery": battery}}
    out = [{"from": "2030-01-03T00:00Z", "until": "2030-01-03T08:00Z"}]
    short = {"outages": {"oil": out}, "demand": [*[10] * 6, 400, 10, 100], "shedding_price": 8000}
    empty = battery | {"measured": {"at": "2030-01-03T08:00Z", "level_mwh": 0}}
    for stated, drawn_mw in (battery, 20), (empty, 0):
        plan = after_the_tail(file, file | short | {"storage": {"battery": stated}})
        assert plan["storage"]["battery"]["discharge_mw"][-1] == pytest.approx(drawn_mw, abs=0.01)


def test_an_outage_of_a_unit_that_the_tail_does_not_use_leaves_it_standing(tmp_path):
    then, now = (built_in([*[10] * 6, *last], tmp_path) for last in ([50, 10, 10], [10, 10, 100]))
    out = [{"from": "2030-01-03T00:00Z", "until": "2030-01-03T08:00Z"}]
    plan = after_the_tail(then, now | {"outages": {"oil": out}})
    assert plan["storage"]["lake"]["discharge_mw"][-1] == pytest.approx(0, abs=0.01)
