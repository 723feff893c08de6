"""The plans behind a standing vote: the tail, and planning again at the same flows."""

import json
from datetime import UTC, datetime

import pytest
from tieline.area.model.plan import Plan
from tieline.area.tasks.responder import Responder
from tieline.study.model_file import read_area_source
from tieline.v1.border_pb2 import Answer, Brief, ConfirmTask, Task
from tieline.v1.worker_pb2 import FrozenTask, GetInputsResponse, Job

from tests.adapter.example import ENGINES
from tests.catalogue.handmade import unit_document
from tests.known_issues import expect, known_issue

DAY, PERIODS, DAY_MS = 3, 6, 86_400_000
START = datetime(2030, 1, 1, tzinfo=UTC)
DEMAND = [30, 30, 30, 30, 30, 150, 60, 60, 60]
FILE = {
    "start": "2030-01-01T00:00Z",
    "time_periods": len(DEMAND),
    "demand": DEMAND,
    "reserves": 0,
    "thermal_generators": {
        "cheap": unit_document(10, 100, 10),
        "dear": unit_document(40, 100, 50, time_up_minimum=3),
        "spare": unit_document(0, 100, 90),
    },
}
STORE = {"discharge_mw": 5, "charge_mw": 5, "capacity_mwh": 100, "initial_mwh": 50}
PYPSA = {
    "solver": "pypsa",
    "shedding": {},
    "snapshot_hours": 8,
    "buses": {"bus": {}},
    "loads": {"town": {"bus": "bus", "p_set": DEMAND}},
    "generators": {"gas": {"bus": "bus", "p_nom": 300, "marginal_cost": 10}},
    "tie_bus": {"ab": "bus"},
}
HARBOUR = json.loads((ENGINES / "areas/harbour.json").read_bytes()) | {"demand_mw": DEMAND}
SOLVERS = pytest.mark.parametrize("solver", ["default", "plain", "bids-only"])


def brief(flows_mw, day=0, first=0):
    """Without a day it has no times."""
    start_ms = 0 if day is None else int(START.timestamp() * 1000) + day * DAY_MS
    made = Brief(periods=PERIODS, period_ms=DAY_MS // DAY, day_ms=DAY_MS, start_unix_ms=start_ms)
    made.run, made.from_period, made.rolled = "run", first, bool(day)
    reverse_mw = [-mw for mw in flows_mw]
    made.ties.add(
        name="ab", from_area="a", to_area="b", limit_mw=flows_mw, reverse_limit_mw=reverse_mw
    )
    return made


def answer(file, run, job, solver):
    inputs = GetInputsResponse(area="a", brief=run, area_json=json.dumps(file).encode())
    return Responder(inputs, solver).answer(job)


def confirmed(file=FILE, solver="default", day=0):
    """A plan that exports 20 MW."""
    flows_mw = [20] * PERIODS
    confirm = ConfirmTask(targets_mw=flows_mw, multipliers=[0] * PERIODS, premiums=[1e3] * PERIODS)
    confirm.margin_periods = PERIODS
    reply = answer(
        file, brief(flows_mw, day), Job(task=Task(confirm=confirm, typical_price=50)), solver
    )
    assert reply.plan_json, reply.failure
    return reply.plan_json


def frozen(file, base, horizon, solver="default", hint=b"", **more):
    task = FrozenTask(brief=horizon, base_plan_json=base, hint_plan_json=hint, **more)
    task.flows.add(tie="ab", mw=horizon.ties[0].limit_mw)
    return answer(file, brief([20] * PERIODS), Job(frozen=task), solver)


def tail(file, base, solver="default", hint=b"", mw=10, **more):
    return frozen(file, base, brief([20] * DAY + [mw] * DAY, 1, DAY), solver, hint, **more)


def plan_of(reply):
    assert reply.answer == Answer(status=Answer.STATUS_SOLVED), reply.failure
    return json.loads(reply.plan_json)


@SOLVERS
def test_a_tail_continues_the_plan_with_its_minimum_times(solver):
    base = confirmed(solver=solver)
    plan = plan_of(tail(FILE, base, solver))
    assert plan["start"] == "2030-01-02T00:00:00Z"
    assert plan["flows"] == {"ab": [20, 20, 20, 10, 10, 10]}
    assert plan["thermal"]["dear"]["on"] == [0, 0, 1, 1, 1, 0]
    for name, unit in json.loads(base)["thermal"].items():
        assert plan["thermal"][name]["mw"][:DAY] == unit["mw"][DAY:]


@pytest.mark.parametrize("measured", [None, {"at": "2030-01-02T00:00Z", "level_mwh": 90}])
def test_a_tail_starts_from_the_planned_level_and_ends_at_the_final_one(measured):
    store = STORE | {"initial_mwh": 90, "final_mwh": 20, "minimum_mwh": [90] * DAY + [0] * PERIODS}
    base = confirmed(FILE | {"storage": {"s": store | {"capacity_mwh": 90}}})
    file = FILE | {"storage": {"s": store | {"inflow_mw": 1, "measured": measured}}}
    levels_mwh = plan_of(tail(file, base))["storage"]["s"]["level_mwh"]
    assert levels_mwh[DAY - 1] == levels_mwh[-1] == pytest.approx(20)


def test_a_tail_starts_from_the_planned_output_after_a_run_has_gone_back_behind_a_measurement():
    base, off = confirmed(), {"at": PERIODS - 1, "on": 0, "since": PERIODS - 1}
    record = {
        "units": {
            name: [{"measured": off, "counted_from": FILE["start"]}]
            for name in json.loads(base)["thermal"]
        }
    }
    measured = plan_of(tail(FILE | {"x-events": record}, base))
    assert measured["thermal"] == plan_of(tail(FILE, base))["thermal"]


@pytest.mark.parametrize("own", [PYPSA, HARBOUR], ids=lambda own: own["solver"])
def test_an_operators_own_solver_plans_a_tail_and_plans_again(own, monkeypatch):
    monkeypatch.syspath_prepend(ENGINES)
    file, solver = own | {"start": FILE["start"], "standing_vote": True}, own["solver"]
    file["shedding"] = {}
    first = tail(file, base := confirmed(file, solver), solver)
    assert plan_of(first)["flows"]["ab"] == [20, 20, 20, 10, 10, 10]
    assert plan_of(tail(file, base, solver, first.plan_json, mw=5))["flows"]["ab"][-1] == 5
    assert plan_of(frozen(file, base, brief([20] * PERIODS, first=2), solver))
    assert not tail(file, base, solver, mw=900).plan_json


def test_a_model_file_that_goes_beyond_the_horizon_plans_a_tail(tmp_path):
    hours = range(len(DEMAND))
    rows = [f"b{t}: gas_{t} - ab_{t} = {DEMAND[t]}" for t in hours]
    costs, free = (f"+ 10 gas_{t}" for t in hours), (f"ab_{t} free" for t in hours)
    lines = "Minimize", "cost:", *costs, "Subject To", *rows, "Bounds", *free, "End"
    (tmp_path / "a.lp").write_text("\n".join(lines))
    own = {"solver": "model-file", "model_file": "a.lp", "exports": {"ab": "ab_{t}"}}
    (path := tmp_path / "a.json").write_text(json.dumps(own | {"typical_price": 10}))
    file = read_area_source(path).decode() | {"start": FILE["start"], "stores": []}
    plan = plan_of(tail(file, confirmed(file, "model-file"), "model-file"))
    assert plan["series"]["gas_{t}"] == [50, 50, 170, 70, 70, 70]


def test_nothing_is_made_up_for_a_tail():
    short = FILE | {"time_periods": 8, "demand": DEMAND[:8]}
    reply = tail(short, confirmed(short))
    assert not reply.plan_json
    assert "to 2030-01-04T00:00:00Z: load a forecast that does" in reply.failure


def test_an_earlier_tail_serves_only_while_it_continues_the_plan():
    base, wider = confirmed(), json.loads(json.dumps(FILE))
    wider["thermal_generators"]["spare"] = unit_document(0, 100, 1)
    hint = tail(FILE, base).plan_json
    assert tail(wider, base, hint=hint).plan_json == hint
    assert plan_of(tail(FILE, base, hint=hint, mw=15))["flows"]["ab"][-1] == 15
    other = confirmed(wider)
    spare_mw = plan_of(tail(wider, other, hint=hint))["thermal"]["spare"]["mw"]
    assert spare_mw[:DAY] == json.loads(other)["thermal"]["spare"]["mw"][DAY:]


@SOLVERS
@pytest.mark.parametrize(("day", "first"), [(0, 4), (None, 0)], ids=["by a clock", "without times"])
def test_after_a_trip_the_other_units_keep_the_flows_and_the_past_stays(solver, day, first):
    file = FILE if first else FILE | {"start": None, "time_periods": 6, "demand": DEMAND[:6]}
    base = confirmed(file, solver, day)
    tripped = file | {"recorded_outages": {"cheap": {"from": 4}}}
    plan = plan_of(frozen(tripped, base, brief([20.2] * PERIODS, day, first), solver))
    assert plan["flows"] == {"ab": [20] * PERIODS}
    assert plan["thermal"]["cheap"]["mw"] == [50, 50, 50, 50, 0, 0]


@pytest.mark.parametrize(("booked", "before_mw"), [(False, 50), (True, 10)])
def test_ahead_of_the_clock_a_unit_ramps_down_for_maintenance_but_not_for_a_trip(booked, before_mw):
    file = json.loads(json.dumps(FILE))
    file["thermal_generators"]["cheap"]["ramp_shutdown_limit"] = 10
    base = confirmed(file)
    file["recorded_outages"] = {"cheap": {"from": "2030-01-02T08:00Z", "x-booked": booked}}
    again = frozen(file, base, brief([20] * PERIODS))
    assert plan_of(again)["thermal"]["cheap"]["mw"][3:] == [before_mw, 0, 0]
    assert plan_of(tail(file, again.plan_json))["thermal"]["cheap"]["mw"][:2] == [before_mw, 0]


def test_a_pypsa_network_keeps_the_periods_before_a_change():
    """With hindsight it would have saved its water."""
    unit = {"bus": "bus", "p_nom": 300}
    units = {"gas": unit | {"marginal_cost": 10}, "oil": unit | {"marginal_cost": 90}}
    lake = {"bus": "bus", "p_nom": 20, "max_hours": 8, "p_min_pu": 0, "standing_loss": 0.001}
    file = PYPSA | {"generators": units, "loads": {"town": {"bus": "bus", "p_set": 30}}}
    file["storage_units"] = {"lake": lake | {"state_of_charge_initial": 100}}
    base = confirmed(file, "pypsa", None)
    tripped = file | {"recorded_outages": {"gas": {"from": 4}}}
    series = plan_of(frozen(tripped, base, brief([20] * PERIODS, None), "pypsa"))["series"]
    assert series["generators/gas/p"] == [*json.loads(base)["series"]["generators/gas/p"][:4], 0, 0]


def test_a_pypsa_network_that_begins_before_the_horizon_plans_again():
    unit = {"bus": "bus", "p_nom": 300}
    units = {"gas": unit | {"marginal_cost": 10}, "oil": unit | {"marginal_cost": 90}}
    file = PYPSA | {"generators": units, "start": FILE["start"]}
    base = confirmed(file, "pypsa", day=1)
    tripped = file | {"recorded_outages": {"gas": {"from": "2030-01-03T08:00Z"}}}
    series = plan_of(frozen(tripped, base, brief([20] * PERIODS, day=1), "pypsa"))["series"]
    assert series["generators/gas/p"] == [50, 50, 170, 80, 0, 0]


@SOLVERS
@pytest.mark.parametrize("prices", [{}, {"shedding_price": 1000}])
def test_no_vote_rests_on_unserved_load(solver, prices):
    file = FILE | prices
    base, out = confirmed(file, solver), {"from": 2}
    tripped = file | {"recorded_outages": {"cheap": out, "spare": out}}
    again = frozen(tripped, base, brief([20] * PERIODS, first=2), solver)
    for reply in (again, tail(file, base, solver, mw=250)):
        assert (reply.answer.status, reply.plan_json) == (Answer.STATUS_NOT_CONFIRMED, b"")


def test_another_unit_is_started_rather_than_hold_less_reserve():
    file = FILE | {"reserve_shortfall_price": 500, "demand": [30] * len(DEMAND)}
    file["thermal_generators"] = {n: unit_document(10, 100, p) for n, p in (("a", 10), ("b", 20))}
    again = frozen(file | {"reserves": 80}, confirmed(file), brief([20] * PERIODS, first=2))
    assert not any(plan_of(again)["reserve_short_mw"])


SHEDS = {"bus": "bus", "p_nom": 500, "marginal_cost": 3000}
STANDBY = {"bus": "bus", "p_nom": 300, "marginal_cost": 120, "p_min_pu": 0.1, "committable": True}


def shedding_network(gas_mw, **others):
    gas = {"bus": "bus", "p_nom": gas_mw, "marginal_cost": 10}
    generators = {"gas": gas, "bus load shedding": SHEDS, **others}
    stated = {"shedding": {"generators/{bus} load shedding/p": 1}}
    return PYPSA | stated | {"start": FILE["start"], "generators": generators}


def shedding_model(folder, gas_mw, name="shed"):
    """Its shedding is in kW."""
    hours = range(len(DEMAND))
    rows = [f"b{t}: gas_{t} + 0.001 {name}_{t} - ab_{t} = {DEMAND[t]}" for t in hours]
    costs = (f"+ 10 gas_{t} + 3 {name}_{t}" for t in hours)
    bounds = (f"ab_{t} free\ngas_{t} <= {gas_mw}" for t in hours)
    lines = "Minimize", "cost:", *costs, "Subject To", *rows, "Bounds", *bounds, "End"
    (folder / "a.lp").write_text("\n".join(lines))
    own = {"solver": "model-file", "model_file": "a.lp", "exports": {"ab": "ab_{t}"}}
    own |= {"shedding": {name + "_{t}": 0.001}, "stores": []}
    (path := folder / "a.json").write_text(json.dumps(own | {"typical_price": 10}))
    return read_area_source(path).decode() | {"start": FILE["start"]}


@pytest.mark.parametrize("solver", ["pypsa", "model-file"])
def test_no_vote_rests_on_an_own_solver_shedding_more_load(tmp_path, solver):
    def file(gas_mw):
        return shedding_network(gas_mw) if solver == "pypsa" else shedding_model(tmp_path, gas_mw)

    base, today = confirmed(file(160), solver), brief([20] * PERIODS)
    assert json.loads(base)["x-shed_mw"] == pytest.approx([0] * 5 + [150 + 20 - 160], abs=1e-3)
    assert "it would shed load" in frozen(file(100), base, today, solver).failure
    assert "it would shed load" in tail(file(160), base, solver, mw=120).failure
    assert plan_of(tail(file(160), base, solver))
    stored = {key: part for key, part in json.loads(base).items() if not key.startswith("x-shed")}
    for each in base, json.dumps(stored).encode():  # It sheds less than it did.
        assert plan_of(frozen(file(165), each, today, solver))


@pytest.mark.parametrize("name", ["shed", "wind_Ens", "slack"])
@pytest.mark.parametrize("sheds", [True, False])
def test_a_series_is_shed_load_if_the_file_says_so_whatever_its_name(tmp_path, name, sheds):
    def file(gas_mw):
        return shedding_model(tmp_path, gas_mw, name) | ({} if sheds else {"shedding": {}})

    base = confirmed(file(160), "model-file")
    assert ("x-shed_mw" in json.loads(base)) == sheds
    reply = frozen(file(100), base, brief([20] * PERIODS), "model-file")
    assert ("it would shed load" in reply.failure, bool(reply.plan_json)) == (sheds, not sheds)


def test_a_pypsa_area_starts_a_unit_before_it_sheds_load():
    base = confirmed(shedding_network(200, oil=STANDBY), "pypsa")
    file = shedding_network(100, oil=STANDBY)
    plan = plan_of(frozen(file, base, brief([20] * PERIODS), "pypsa"))
    assert plan["series"]["generators/oil/p"][-1] == pytest.approx(150 + 20 - 100)


def test_load_that_a_model_sheds_behind_a_line_is_known_and_ends_a_vote(tmp_path):
    def file(gas_mw):
        hours = range(len(DEMAND))
        rows = (
            f"n{t}: coal_{t} + shed_north_{t} + 500 angle_{t} - ab_{t} = 0\n"
            f"s{t}: gas_{t} + shed_south_{t} - 500 angle_{t} = {DEMAND[t]}"
            for t in hours
        )
        costs = (
            f"+ 20 coal_{t} + 30 gas_{t} + 3100 shed_north_{t} + 3000 shed_south_{t}" for t in hours
        )
        bounds = (f"ab_{t} free\n-0.1 <= angle_{t} <= 0.1\ngas_{t} <= {gas_mw}" for t in hours)
        lines = "Minimize", "cost:", *costs, "Subject To", *rows, "Bounds", *bounds, "End"
        (tmp_path / "a.lp").write_text("\n".join(lines))
        own = {"solver": "model-file", "model_file": "a.lp", "exports": {"ab": "ab_{t}"}}
        own |= {"shedding": {"shed_{bus}_{t}": 1}, "stores": []}
        (path := tmp_path / "a.json").write_text(json.dumps(own | {"typical_price": 10}))
        return read_area_source(path).decode() | {"start": FILE["start"]}

    # The line carries 50 MW, so the peak needs 100 of gas.
    ample, short = (confirmed(file(mw), "model-file") for mw in (100, 90))
    today = brief([20] * PERIODS)
    assert "it would shed load" in frozen(file(90), ample, today, "model-file").failure
    assert plan_of(frozen(file(95), short, today, "model-file"))
    assert json.loads(short)["x-shed_mw"][-1] == pytest.approx(10)
    # Earlier builds stored 0 for a series whose unit they could not find.
    stored = json.dumps(json.loads(short) | {"x-shedding": {"shed_south_{t}": 0}}).encode()
    assert not Plan.from_json("a", PERIODS, stored).tells_shedding
    assert plan_of(frozen(file(95), stored, today, "model-file"))


@pytest.mark.parametrize("sheds", [True, False])
def test_no_vote_rests_on_shedding_under_another_name(sheds):
    def file(gas_mw):
        gas = {"bus": "bus", "p_nom": gas_mw, "marginal_cost": 10}
        own = {"generators": {"gas": gas, "slack": SHEDS}}
        return (
            shedding_network(gas_mw)
            | own
            | {"shedding": {"generators/slack/p": 1} if sheds else {}}
        )

    reply = frozen(file(100), confirmed(file(200), "pypsa"), brief([20] * PERIODS), "pypsa")
    assert ("it would shed load" in reply.failure, bool(reply.plan_json)) == (sheds, not sheds)


def test_no_vote_rests_on_what_a_class_states_to_be_shed_load(monkeypatch):
    monkeypatch.syspath_prepend(ENGINES)
    file, solver = HARBOUR | {"start": FILE["start"], "shedding": {"mw": 1}}, HARBOUR["solver"]
    more = file | {"demand_mw": [mw + 5 for mw in DEMAND]}
    reply = frozen(more, confirmed(file, solver), brief([20] * PERIODS), solver)
    assert "it would shed load" in reply.failure


@known_issue(
    "known issue B802: A tail is rounded briskly, and can stop a cheap, lightly loaded unit "
    "that ramps slowly in favour of a dear one. Look at `next-roll` before you follow it.",
)
def test_a_tail_keeps_a_cheap_slow_unit_on(monkeypatch):
    monkeypatch.setitem(globals(), "DAY", 24)
    monkeypatch.setitem(globals(), "PERIODS", 48)
    slow = unit_document(0, 400, 1, ramp_up_limit=1, ramp_down_limit=400)
    slow |= {"unit_on_t0": 1, "power_output_t0": 100, "time_up_t0": 9, "time_down_t0": 0}
    units = {"slow": slow, "quick": unit_document(0, 400, 9)}
    file = FILE | {"time_periods": 72, "demand": 80, "thermal_generators": units}
    expect(all(plan_of(tail(file, confirmed(file), mw=20))["thermal"]["slow"]["on"]))
