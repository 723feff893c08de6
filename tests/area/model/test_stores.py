"""Stores: their rules, and their levels through time."""

import json
from dataclasses import replace
from datetime import UTC, datetime
from unittest.mock import Mock

import numpy as np
import pytest
from tieline.api.report import Report
from tieline.area.alone import Finding, go_alone
from tieline.area.engines.own.pglib_view import PglibView
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.validator import validate
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError, parse_area
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.gateway_pb2 import GetPlanResponse
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.catalogue.handmade import unit_document

PERIODS = 6
PRICES = np.array([50.0, 40, 10, 5, 20, 30])
AREA = {"time_periods": PERIODS, "demand": 0, "reserves": 0, "thermal_generators": {}}
STORE = {"discharge_mw": 20, "charge_mw": 20, "capacity_mwh": 100, "initial_mwh": 50}
SOLVERS = pytest.mark.parametrize("solver", [ColumnRelaxation, PlainRelaxation])


def time(hour):
    return f"2030-01-01T{hour:02}:00:00Z"


def inputs(store=None, base=None, first=0, hour=None, losses=(0,), **area):
    document = AREA | {"storage": {"s": STORE | (store or {})}} | area
    brief = Brief(periods=PERIODS, period_ms=3_600_000, from_period=first)
    for number, loss in enumerate(losses):
        tie = Tie(name=f"t{number}", from_area="a", to_area="b", loss_factor=loss)
        tie.limit_mw[:] = tie.reverse_limit_mw[:] = [50] * PERIODS
        brief.ties.append(tie)
    if hour is not None:
        brief.start_unix_ms = int(datetime(2030, 1, 1, hour, tzinfo=UTC).timestamp() * 1000)
        document |= {"start": time(0), "time_periods": 24}
    file = parse_area("a", brief, json.dumps(document).encode())
    return AreaInputs.over_horizon("a", file, brief, base)


def planned(given, solver=ColumnRelaxation, prices=PRICES):
    """The area's best plan at these prices, which must be valid, as it is read back."""
    problem = build_problem(given)
    terms = prices_only(-np.tile(prices, (len(problem.ties), 1)), 1e4)
    solution = solver(problem).solve(terms, np.zeros((0, problem.periods), np.int8))
    plan = Plan.from_json("a", PERIODS, assemble_plan(given, problem, solution).to_json())
    assert validate(given, plan).violations == ()
    assert validate(given, plan).cost == pytest.approx(solution.cost)
    return plan


def levels(given, solver=ColumnRelaxation):
    plan = planned(given, solver, PRICES[given.brief.from_period :])
    return plan.storage["s"].level_mwh.round(3).tolist()


@SOLVERS
def test_a_store_sells_dear_and_buys_cheap(solver):
    assert levels(inputs(), solver) == [30, 10, 30, 50, 70, 50]


@SOLVERS
def test_a_full_reservoir_spills_rather_than_sell_at_a_loss(solver):
    lake = {"charge_mw": 0, "initial_mwh": 100, "inflow_mw": 30, "cost_per_mwh": 25}
    plan = planned(inputs(lake), solver).storage["s"]
    assert plan.discharge_mw.tolist() == [20, 20, 0, 0, 0, 20]


@SOLVERS
@pytest.mark.parametrize(
    ("capacity_mwh", "right"),
    [(900, [60, 70, 80, 90, 100, 110]), ([900, 900, 900, 55, 900, 900], [60, 70, 75, 55, 65, 75])],
)
def test_a_reservoir_spills_only_what_it_cannot_hold(solver, capacity_mwh, right):
    """Its turbine is full, so the rest of the inflow is worth nothing within the horizon."""
    lake = {"charge_mw": 0, "inflow_mw": 30, "capacity_mwh": capacity_mwh, "final_mwh": 0}
    assert levels(inputs(lake), solver) == pytest.approx(right)


@SOLVERS
def test_reserve_keeps_its_energy_in_the_store(solver):
    given = inputs({"holds_reserve": True, "initial_mwh": 20}, reserves=10)
    assert min(levels(given, solver)) == 10


@pytest.mark.parametrize(
    ("change", "rule"),
    [
        ({"charge_mw": 19}, "storage_power"),
        ({"discharge_mw": 19}, "storage_power"),
        ({"capacity_mwh": 69}, "storage_level"),
        ({"minimum_mwh": 11}, "storage_level"),
        ({"final_mwh": 51}, "storage_final"),
        ({"initial_mwh": 49}, "storage_balance"),
        ({"charge_efficiency": 0.99}, "storage_balance"),
        ({"initial_mwh": 51}, "storage_spill"),
    ],
)
def test_the_validator_knows_each_rule(change, rule):
    assert rule in {v.rule for v in validate(inputs(change), planned(inputs())).violations}


@pytest.mark.parametrize(
    ("field", "rule"), [("reserve_mw", "storage_reserve"), ("charge_mw", "storage_time")]
)
def test_a_store_at_full_output_can_do_nothing_else(field, rule):
    given = inputs({"holds_reserve": True})
    getattr((plan := planned(given)).storage["s"], field)[0] = 1
    assert rule in {v.rule for v in validate(given, plan).violations}


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"charge_efficiency": 87}, "storage.s.charge_efficiency"),
        ({"minimum_mwh": 101}, "storage.s.minimum_mwh: is above capacity_mwh"),
        ({"inflow_mw": -1}, "storage.s.inflow_mw: is negative"),
        ({"capacity": 1}, "did you mean 'capacity_mwh'"),
        ({"measured": {"at": time(1), "level_mwh": 1}}, "storage.s.measured.at: is a time"),
        ({"measured": {"at": 1, "level_mwh": 50_000}}, "storage.s.measured.level_mwh: is over 5%"),
    ],
)
def test_a_bad_store_is_named(change, message):
    with pytest.raises(InputError, match=message):
        inputs(change)


def test_a_level_that_the_file_itself_puts_out_of_reach_is_infeasible():
    with pytest.raises(InfeasibleAreaError, match="store s cannot reach"):
        build_problem(inputs({"charge_mw": 1, "final_mwh": 90}))


def test_a_new_store_cannot_bring_more_than_it_holds():
    given = inputs({"initial_mwh": 50_000, "final_mwh": 50}, planned(inputs(storage={})), 2)
    with pytest.raises(InfeasibleAreaError, match="store s cannot reach"):
        build_problem(given)


@pytest.mark.parametrize(("level_mwh", "missed"), [(20, {"s": 30}), (103, {})])
def test_the_report_says_by_how_much_a_final_level_is_missed(level_mwh, missed):
    store = STORE | {"charge_mw": 0, "measured": {"at": 0, "level_mwh": level_mwh}}
    given, file = inputs(store), json.dumps(AREA | {"storage": {"s": store}}).encode()
    sources = GetInputsResponse(area="a", brief=given.brief, area_json=file)
    flows_mw = {tie.name: [0] * PERIODS for tie in given.brief.ties}
    schedule = Mock(flows_mw=flows_mw, end_prices_per_mwh={}, period_minutes=60)
    schedule.of_area.return_value = schedule
    report = Report(schedule, GetPlanResponse(inputs=sources, json=planned(given).to_json()))
    assert report.missed_final_mwh == pytest.approx(missed)


def test_the_reports_output_has_each_unit_although_kinds_share_a_name():
    sun = {"power_output_minimum": 7, "power_output_maximum": 7}
    units = {"renewable_generators": {"g": sun}}
    given, file = inputs(**units), json.dumps(AREA | {"storage": {"s": STORE}} | units).encode()
    sources, plan = GetInputsResponse(area="a", brief=given.brief, area_json=file), planned(given)
    coal = UnitPlan(np.ones(PERIODS, bool), np.full(PERIODS, 9.0), np.zeros(PERIODS))
    plan = replace(plan, thermal={"g": coal})
    schedule = Mock(flows_mw={"t0": [0] * PERIODS}, end_prices_per_mwh={}, period_minutes=60)
    schedule.of_area.return_value, schedule.table = schedule, lambda columns, _: columns
    output = Report(schedule, GetPlanResponse(inputs=sources, json=plan.to_json())).output
    assert output == {
        "g": [9] * PERIODS,
        "g (renewable)": [7] * PERIODS,
        "s": plan.storage["s"].output_mw.tolist(),
    }


@pytest.mark.xfail(
    strict=True,
    raises=InputError,
    reason="known issue H566: A store's true level is rejected as a measurement if it is over 5% "
    "above a capacity that has been cut. Give `capacity_mwh` as a series whose first period has "
    "room for it.",
)
def test_a_level_may_be_measured_above_a_capacity_that_has_been_cut():
    plan = planned(inputs({"capacity_mwh": 900, "initial_mwh": 500}, hour=0))
    measured = {"at": time(1), "level_mwh": plan.storage["s"].level_mwh[0]}
    given = inputs({"capacity_mwh": 400, "measured": measured}, plan, 1, hour=0)
    assert given.file.storage["s"].initial_mwh == pytest.approx(500 - 20)


def test_the_error_says_how_to_state_such_a_level():
    measured = {"at": time(1), "level_mwh": 480}
    plan = planned(inputs({"capacity_mwh": 900, "initial_mwh": 500}, hour=0))
    with pytest.raises(InputError, match="a series whose first period has room"):
        inputs({"capacity_mwh": 400, "measured": measured}, plan, 1, hour=0)
    given = inputs({"capacity_mwh": [480] + [400] * 23, "measured": measured}, plan, 1, hour=0)
    assert given.file.storage["s"].initial_mwh == pytest.approx(480)
    assert planned(given, prices=PRICES[1:]).storage["s"].level_mwh[1:3] == pytest.approx(
        [460, 440]
    )


def test_the_final_level_does_not_drift_as_the_horizon_rolls():
    plan = planned(inputs(hour=0))
    for hour in range(1, 6):
        level_mwh, plan = plan.storage["s"].level_mwh[0], planned(inputs(base=plan, hour=hour))
        assert plan.initial.storage == {"s": level_mwh}
        assert plan.storage["s"].level_mwh[-1] == pytest.approx(50)
    assert level_mwh == 0


def test_an_area_that_has_lost_its_plans_must_say_how_full_its_stores_are():
    def restored(hour, store=None):
        brief = inputs(hour=hour).brief
        brief.rolled = True
        area = AREA | {
            "start": time(0),
            "time_periods": 24,
            "storage": {"s": STORE | (store or {})},
        }
        file = parse_area("a", brief, json.dumps(area).encode())
        return AreaInputs.over_horizon("a", file, brief).file.storage["s"].initial_mwh

    assert restored(0) == 50
    assert restored(3, {"measured": {"at": time(3), "level_mwh": 7}}) == 7
    for stale in (None, {"measured": {"at": time(1), "level_mwh": 7}}):
        with pytest.raises(InputError, match=r"storage\.s\.measured: must give the level"):
            restored(3, stale)


def test_series_move_with_the_horizon():
    assert inputs({"inflow_mw": [*range(24)]}, hour=3).file.storage["s"].inflow_mw[0] == 3


@pytest.mark.parametrize(
    ("change", "area", "rest"),
    [
        ({"initial_mwh": 0, "final_mwh": 50}, {}, [30, 50, 70, 50]),
        ({"capacity_mwh": 2, "discharge_mw": 5}, {}, [5, 2, 2, 2]),
        ({"minimum_mwh": 60}, {}, [30, 50, 70, 60]),
        ({}, {"outages": {"s": {"from": 3}}}, [30, 30, 30, 30]),
        ({"measured": {"at": 2, "level_mwh": 5}}, {}, [25, 45, 65, 50]),
        ({"measured": {"at": 1, "level_mwh": 25}}, {}, [25, 45, 65, 50]),
    ],
)
def test_an_intraday_run_comes_as_near_as_it_can_to_revised_limits(change, area, rest):
    assert levels(inputs(change, planned(inputs()), 2, **area)) == [30, 10, *rest]


def test_a_measurement_counts_once_however_the_horizon_rolls():
    measured = {"measured": {"at": time(1), "level_mwh": 80}}
    plan = planned(inputs(measured, planned(inputs(hour=0)), hour=2))
    assert plan.initial.storage == {"s": 60}
    assert inputs(measured, plan, hour=2).file.storage["s"].initial_mwh == 60
    assert inputs(measured, plan, hour=3).file.storage["s"].initial_mwh == 40


def test_a_store_may_come_and_go_in_mid_horizon():
    without = planned(inputs(base=planned(inputs()), first=1, storage={}), prices=PRICES[1:])
    assert levels(inputs(base=without, first=3))[:4] == [30, 30, 30, 50]
    added = planned(inputs(base=planned(inputs(storage={})), first=2), prices=PRICES[2:])
    assert levels(inputs(base=added, first=2)) == [50, 50, 70, 90, 70, 50]
    assert not planned(inputs(base=added, first=2, storage={}), prices=PRICES[2:]).storage


def test_a_renewable_gives_nothing_in_its_outage():
    wind = {"w": {"power_output_minimum": 5, "power_output_maximum": 9}}
    given = inputs(renewable_generators=wind, recorded_outages={"w": {"from": 1, "until": 3}})
    assert planned(given).renewable_mw["w"].tolist() == [9, 0, 0, 9, 9, 9]


@pytest.mark.parametrize(("inflow", "finding"), [(10, Finding.POSSIBLE), (9, Finding.IMPOSSIBLE)])
def test_a_reservoir_can_go_alone_on_its_inflow(inflow, finding):
    assert go_alone(inputs({"inflow_mw": inflow}, demand=10)).finding == finding


@SOLVERS
@pytest.mark.parametrize("price", [-30, -5, 0, 30])
def test_no_plan_burns_energy_on_a_tie(solver, price):
    given = inputs({"inflow_mw": 90, "discharge_mw": 90, "cost_per_mwh": -20}, losses=[0.2])
    plan = planned(given, solver, np.full(PERIODS, price))
    flow_mw = plan.flows_mw["t0"]
    assert plan.storage["s"].output_mw == pytest.approx(flow_mw + 0.1 * abs(flow_mw), abs=1e-4)


def test_an_engine_is_refused_what_it_would_ignore():
    with pytest.raises(InputError, match=r"storage\.s: needs the built-in solver"):
        PglibView(inputs())


def test_going_alone_is_not_credited_with_a_penalty_that_it_does_not_have():
    given = inputs(
        base=planned(inputs()),
        first=1,
        demand=10,
        thermal_generators={"g": unit_document(0, 99, 7)},
    )
    assert go_alone(given, penalty=1e6).cost == pytest.approx(7 * (5 * 10 + 20))


@SOLVERS
@pytest.mark.parametrize(
    ("initial_mwh", "sold_mw"),
    [(1000, [12] * 6), (140, [12] * 6), (44, [12, 12, 0, 0, 0, 12])],
    ids=["a lake", "just never dry", "a pond"],
)
def test_a_store_keeps_power_and_water_for_its_reserve(solver, initial_mwh, sold_mw):
    """Of its 20 MW, 8 are held back, and so are 8 MWh. The pond sells the rest where dearest."""
    store = {"charge_mw": 0, "capacity_mwh": 1000, "initial_mwh": initial_mwh, "final_mwh": 0}
    plan = planned(inputs(store | {"holds_reserve": True}, reserves=8), solver).storage["s"]
    assert plan.discharge_mw == pytest.approx(sold_mw)
    assert (plan.reserve_mw >= 8 - 1e-6).all()
