"""A unit that cannot shut down in time for its outage runs until then, and trips."""

from dataclasses import replace
from itertools import product
from typing import Any

import numpy as np
import pytest
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan, UnitPlan
from tieline.area.validator import validate
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.fleet import Fleet, Masks
from tieline.solvers.columns.start_cost import start_cost
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE, prices_only

from tests.area.handmade import PERIODS, RUNNING, plan
from tests.area.model.test_rolling import rules, timed, version
from tests.area.tasks.test_intraday import solve
from tests.catalogue.handmade import unit_document
from tests.solvers.columns.test_unit_dp import plain_value, random_prices
from tests.solvers.plain.cases import awkward_generator

AT_FULL = RUNNING | {"power_output_t0": 100}
REASONS = [
    {"time_up_minimum": 20},
    {"ramp_down_limit": 5},
    {"ramp_shutdown_limit": 10},
    {"ramp_down_limit": 5, "time_down_minimum": 0},
    {"ramp_down_limit": 5, "time_down_minimum": 0, "must_run": 1},
]


def with_outage(unit: dict[str, Any], kept: int) -> AreaInputs:
    """The cheap unit `g` can meet the demand alone, but is out in period 4."""
    units = {"g": unit_document(20, 100, 10, **AT_FULL | unit), "spare": unit_document(0, 100, 99)}
    base = version(timed(0, AT_FULL | unit), plan([100] * PERIODS))
    outages = {"g": {"from": 4, "until": 5}}
    return timed(0, kept=kept, base=base, demand=100, thermal_generators=units, outages=outages)


@pytest.mark.parametrize("kept", [0, 2])
@pytest.mark.parametrize("unit", REASONS, ids=str)
def test_a_unit_runs_until_its_outage_begins(unit: dict[str, Any], kept: int) -> None:
    area = with_outage(unit, kept)
    (made,), _ = solve(area)
    assert made.thermal["g"].output_mw.tolist() == [100, 100, 100, 100, 0, 100]

    problem = build_problem(area)
    terms = prices_only(np.zeros((0, problem.periods)), shortfall_price=1e4)
    for solver in (ColumnRelaxation, Dispatcher):
        free = np.full((2, problem.periods), FREE, np.int8)
        solution = solver(problem).solve(terms, free)
        output_mw = assemble_plan(area, problem, solution).thermal["g"].output_mw
        assert output_mw == pytest.approx(made.thermal["g"].output_mw, abs=1e-3)


@pytest.mark.parametrize("unit", REASONS, ids=str)
@pytest.mark.parametrize("stop", [2, 3])
def test_a_trip_before_the_outage_is_rejected(unit: dict[str, Any], stop: int) -> None:
    area = with_outage(unit, kept=2)
    (made,), _ = solve(area)
    early = plan([100] * stop + [0] * (5 - stop) + [100]).thermal
    found = rules(area, replace(made, thermal={**made.thermal, **early}))
    assert found & {"min_up", "ramp_down", "shutdown_limit"}


def test_the_solvers_and_the_validator_agree_on_awkward_units_with_outages() -> None:
    """They allow the same commitments, at the same cost."""
    random, trips = np.random.default_rng(1), 0
    for _ in range(400):
        generator = awkward_generator(random) | {"time_down_minimum": int(random.integers(4))}
        begins, lasts = (int(n) for n in random.integers([0, 1], [PERIODS, 3]))
        outages = {"g": {"from": begins, "until": begins + lasts}}
        area = timed(0, thermal_generators={"g": generator}, outages=outages)
        try:
            (unit,) = build_problem(area).units
        except InfeasibleAreaError:
            continue
        if not unit.trips_at:
            continue
        trips += 1
        prices, fleet = random_prices(random, PERIODS, unit), Fleet.of([unit], PERIODS).optimistic()
        own = Masks.of([unit], PERIODS)
        for pattern in product([False, True], repeat=PERIODS):
            on = np.array(pattern)
            masks = Masks(own.may_be_on & on, own.may_be_off & ~on)
            found, _ = cheapest_schedules(fleet, prices, masks, np.array([np.inf]))
            if not len(found.unit):
                assert rules(area, _lowest_plan(area, on))
                continue
            made = Plan("a", {}, {"g": UnitPlan(on, found.output_mw[0], found.reserve_mw[0])}, {})
            assert not rules(area, version(area, made))
            production = np.interp(
                found.output_mw[0] - unit.minimum_mw, unit.curve_mw, unit.curve_cost
            )
            cost = np.array([production[on].sum() + start_cost(unit, on)])
            assert validate(area, version(area, made)).cost == pytest.approx(cost[0])
            value = prices.values(fleet.bus, cost, found.output_mw, found.reserve_mw)[0]
            assert plain_value(unit, prices, masks) == pytest.approx(value, abs=1e-3)
    assert trips > 20


def _lowest_plan(area: AreaInputs, on: np.ndarray) -> Plan:
    """The outputs that are likeliest to be allowed: a fall at the full ramp to the minimum."""
    unit = area.file.thermal_generators["g"]
    falling_mw = unit.power_output_t0 - unit.ramp_down_limit * np.arange(1, PERIODS + 1)
    output_mw = on * np.maximum(
        falling_mw * np.logical_and.accumulate(on), unit.power_output_minimum
    )
    return version(area, Plan("a", {}, {"g": UnitPlan(on, output_mw, np.zeros(PERIODS))}, {}))


def test_a_unit_that_starts_too_far_below_its_range_can_neither_run_nor_stop() -> None:
    area = timed(0, RUNNING | {"power_output_t0": 5, "ramp_up_limit": 10})
    assert "ramp_up" in rules(area, version(area, plan([0] * PERIODS)))
    with pytest.raises(InfeasibleAreaError, match="cannot ramp from power_output_t0"):
        build_problem(area)


def test_a_unit_that_is_lost_may_stop_from_its_minimum_however_slow_its_ramp() -> None:
    lost = RUNNING | {"power_output_t0": 20, "power_output_maximum": 0, "ramp_down_limit": 5}
    area = timed(0, lost)
    assert not rules(area, version(area, plan([0] * PERIODS)))
    assert build_problem(area).units == ()


def test_a_must_run_unit_goes_on_resting_between_outages_that_leave_it_no_time_to_run() -> None:
    unit = RUNNING | {"must_run": 1, "time_up_minimum": 2, "time_down_minimum": 3}
    units = {"g": unit_document(20, 100, 200, **unit), "spare": unit_document(0, 100, 10)}
    outages = {"g": [{"from": 1, "until": 2}, {"from": 3, "until": 4}]}
    area = timed(0, demand=100, thermal_generators=units, outages=outages)
    (made,), _ = solve(area)
    assert made.thermal["g"].on.tolist() == [1, 0, 0, 0, 1, 1]
    assert validate(area, made).valid

    first = np.arange(PERIODS) == 0
    output_mw = made.thermal["g"].output_mw * first
    late = {
        "g": UnitPlan(first, output_mw, np.zeros(PERIODS)),
        "spare": UnitPlan(np.ones(PERIODS, bool), 100 - output_mw, np.zeros(PERIODS)),
    }
    assert rules(area, replace(made, thermal=late)) == {"must_run"}


@pytest.mark.parametrize("limit_mw", [10, 19.997])
def test_a_must_run_unit_that_cannot_start_stays_off_once_its_outage_is_past(
    limit_mw: float,
) -> None:
    unit = RUNNING | {"must_run": 1, "ramp_startup_limit": limit_mw}
    units = {"g": unit_document(20, 100, 10, **unit), "spare": unit_document(0, 100, 99)}
    file = {"demand": 100, "thermal_generators": units, "outages": {"g": {"from": 1, "until": 2}}}
    (first,), _ = solve(before := timed(0, None, None, 0, None, **file))
    area = timed(0, None, None, 3, version(before, first), **file)
    (made,), _ = solve(area)
    assert made.thermal["g"].on.tolist() == [1, 0, 0, 0, 0, 0]
    assert validate(area, made).valid
