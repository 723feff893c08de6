from dataclasses import replace
from typing import Any

import numpy as np
import pytest
from tieline.area.model.plan import Plan
from tieline.area.validator import Verdict, validate

from tests.area.handmade import PERIODS, RUNNING, inputs, plan

FLAT = [50] * PERIODS
SWING = [0, 40, 80, 30, 0, 60]


def judge(checked: Plan, **changes: Any) -> Verdict:
    """Judge a plan against a demand that it meets, unless the test sets another."""
    supply = [unit.output_mw for unit in checked.thermal.values()]
    demand = np.sum([*supply, *checked.flows_mw.values(), *checked.renewable_mw.values()], axis=0)
    return validate(inputs(**{"demand": demand.tolist()} | changes), checked)


def faults(checked: Plan, **changes: Any) -> list[tuple[str, int | None]]:
    return [(fault.rule, fault.period) for fault in judge(checked, **changes).violations]


@pytest.mark.parametrize(
    ("field", "enough", "too_little", "fault"),
    [
        ("must_run", 0, 1, ("must_run", 0)),
        ("time_up_minimum", 3, 4, ("min_up", 4)),
        ("time_down_minimum", 1, 2, ("min_down", 5)),
        ("power_output_minimum", 30.004, 30.006, ("output", 3)),
        ("power_output_maximum", 84.996, 84.994, ("output", 2)),
        ("ramp_startup_limit", 60, 59.99, ("startup_limit", 5)),
        ("ramp_shutdown_limit", 35, 34.99, ("shutdown_limit", 4)),
        ("ramp_up_limit", 45, 44.99, ("ramp_up", 2)),
        ("ramp_down_limit", 50, 49.99, ("ramp_down", 3)),
    ],
)
def test_each_rule_of_a_unit_binds_exactly(
    field: str, enough: float, too_little: float, fault: tuple[str, int]
) -> None:
    swing = plan(SWING, reserve_mw=[0, 0, 5, 5, 0, 0])
    assert faults(swing, unit={field: enough}) == []
    assert faults(swing, unit={field: too_little}) == [fault]


def test_initial_conditions_count() -> None:
    unit = RUNNING | {"time_up_minimum": 11, "ramp_shutdown_limit": 49, "ramp_down_limit": 29}
    assert faults(plan([0] * PERIODS), unit=unit) == [
        ("min_up", 0),
        ("shutdown_limit", 0),
        ("ramp_down", 0),
    ]


def test_balance_reserve_and_ties() -> None:
    assert faults(plan(FLAT), demand=[50, 50.004, 49.99, 50, 50, 50]) == [("balance", 2)]
    assert faults(plan(FLAT, reserve_mw=5), reserves=[5, 6, 0, 0, 0, 0]) == [("reserve", 1)]
    assert faults(plan(FLAT, flow_mw=[50, -30, -31, 0, 0, 0])) == [("tie_limit", 2)]
    ramped = {"ramp_mw": [10] * PERIODS}
    assert faults(plan(FLAT, flow_mw=20), tie=ramped) == []
    assert faults(plan(FLAT, flow_mw=20), tie=ramped | {"flow_t0_mw": 0}) == [("tie_ramp", 0)]


def test_a_renewable_stays_in_its_range() -> None:
    farms = {"w": {"power_output_minimum": 2, "power_output_maximum": 5}}
    windy = replace(plan(FLAT), renewable_mw={"w": np.array([2, 5, 1, 6, 3, 3.0])})
    assert faults(windy, renewable_generators=farms) == [("renewable", 2), ("renewable", 3)]


def test_flow_divides_between_parallel_paths() -> None:
    def triangle(limit_mw: float) -> dict[str, Any]:
        lines = {a + b: {"from": a, "to": b, "reactance": 1} for a, b in ("xy", "yz", "zx")}
        return {
            "load_share": {"y": 0, "x": 0, "z": 1},
            "lines": {name: line | {"limit_mw": limit_mw} for name, line in lines.items()},
            "generator_bus": {"g": "x"},
            "tie_bus": {"ba": "y"},
        }

    # The direct line takes two thirds of the unit's 60 MW, and a third of the 30 MW imported.
    supply = plan([60] * PERIODS, flow_mw=30)
    assert judge(supply, network=triangle(50)).valid
    (overload,) = judge(supply, network=triangle(49)).violations
    assert str(overload) == "a/lines/zx, period 0: is overloaded by 1.0000 MW"


def test_a_malformed_plan_has_no_cost() -> None:
    assert faults(plan(FLAT, unit="h")) == [("missing", None), ("unknown", None)]
    verdict = validate(inputs(), plan(FLAT, reserve_mw=np.nan))
    assert ([fault.rule for fault in verdict.violations], verdict.cost) == (["format"], None)


def test_cost_follows_the_lower_envelope_and_the_time_off() -> None:
    curve = [{"mw": 100, "cost": 1000}, {"mw": 60, "cost": 900}, {"mw": 20, "cost": 200}]
    startup = [{"lag": 1, "cost": 7}, {"lag": 3, "cost": 70}]
    unit = {"piecewise_production": curve, "startup": startup}
    assert judge(plan(SWING), unit=unit).cost == pytest.approx(2100 + 70 + 7)
    assert judge(plan(SWING), unit=unit | {"time_down_t0": 1}).cost == pytest.approx(2100 + 7 + 7)
    intraday = judge(plan(SWING), unit=unit, from_period=3, base=plan(SWING))
    assert intraday.cost == pytest.approx(900 + 7)


def test_a_curve_that_ends_short_goes_on_at_its_last_slope() -> None:
    whole, short = ([{"mw": mw, "cost": 10 * mw} for mw in (20, end)] for end in (100, 30))
    costs = [judge(plan(SWING), unit={"piecewise_production": c}).cost for c in (whole, short)]
    assert costs[1] == pytest.approx(costs[0])


def test_the_past_is_kept_exactly_but_not_judged() -> None:
    intraday: dict[str, Any] = {"from_period": 3, "base": plan(FLAT)}
    assert faults(plan(FLAT), demand=[0, 0, 0, 50, 50, 50], **intraday) == []
    assert faults(plan([50, 50 + 1e-12, 50, 60, 60, 60]), **intraday) == [("past", 1)]
    steep = plan([50, 50, 50, 61, 61, 61])
    assert faults(steep, unit={"ramp_up_limit": 10}, **intraday) == [("ramp_up", 3)]


def test_a_unit_that_is_gone_keeps_its_past_and_stays_off() -> None:
    gone: dict[str, Any] = {"from_period": 3, "base": plan(FLAT), "thermal_generators": {}}
    assert faults(plan([50, 50, 50, 0, 0, 0]), **gone) == []
    assert faults(plan([50, 50, 50, 0, 50, 0]), demand=0, **gone) == [("unknown", 4)]
    assert faults(replace(plan(FLAT), thermal={}), **gone) == [("past", 0)]
