"""Load shedding and reserve shortfall, at the prices of an area's file."""

from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pytest
from tieline.area.alone import Finding, go_alone
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.terms import TermsReader
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import RESERVE_SHORT, SHED, Initial, Plan
from tieline.area.model.rolling import roll
from tieline.area.validator import validate
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import ON, prices_only
from tieline.study import InputError
from tieline.study.times import unix_ms
from tieline.v1.border_pb2 import Brief, FixTask, Task

from tests.area.handmade import PERIODS, RUNNING, inputs, plan

SOLVERS = pytest.mark.parametrize("solver", [ColumnRelaxation, PlainRelaxation])
CLOSED = {"limit_mw": [0] * PERIODS, "reverse_limit_mw": [0] * PERIODS}
PEAK = [50, 50, 130, 50, 50, 50]  # the unit makes 100 MW at most, at 10 a MW


def short_area(**area: Any) -> AreaInputs:
    area.setdefault("demand", PEAK)
    return inputs(RUNNING, CLOSED, **area)


def solved(area: AreaInputs, solver: Any = ColumnRelaxation) -> Plan:
    """The cheapest plan. The validator, the solver and its bound must agree on what it costs."""
    problem = build_problem(area)
    terms = prices_only(np.zeros((1, problem.periods)), 1e6)
    solution = solver(problem).solve(terms, np.full((1, problem.periods), ON, np.int8))
    made = Plan.from_json("a", PERIODS, assemble_plan(area, problem, solution).to_json())
    verdict = validate(area, made)
    assert verdict.violations == ()
    assert solution.shortfall_mw.max() < 1e-6
    assert solution.cost == pytest.approx(verdict.cost) == solution.objective
    assert solver(problem).bound(terms.multipliers, 1e6) <= solution.cost + 1e-3
    return made


def shedding(output_mw: list[float], **shortage_mw: list[float]) -> Plan:
    series = {name: np.array(mw, float) for name, mw in shortage_mw.items()}
    return replace(plan(output_mw), shortage_mw=series)


@SOLVERS
@pytest.mark.parametrize(
    ("reserve_price", "shed_mw", "reserve_short_mw"), [(None, 40, 0), (100, 30, 10), (2000, 40, 0)]
)
def test_the_cheaper_shortage_is_taken(
    solver: Any, reserve_price: float | None, shed_mw: float, reserve_short_mw: float
) -> None:
    area = short_area(reserves=10, shedding_price=1000, reserve_shortfall_price=reserve_price)
    made = solved(area, solver)
    assert made.shortage(SHED) == pytest.approx([0, 0, shed_mw, 0, 0, 0])
    assert made.total_shortage_mw(RESERVE_SHORT, 0) == pytest.approx(reserve_short_mw)


@SOLVERS
def test_load_is_shed_at_every_bus_in_proportion(solver: Any) -> None:
    network = {
        "load_share": {"plant": 0.75, "town": 0.25},
        "lines": {"l": {"from": "plant", "to": "town", "reactance": 1, "limit_mw": 10}},
        "generator_bus": {"g": "plant"},
        "tie_bus": {"ba": "plant"},
    }
    made = solved(short_area(demand=80, shedding_price=1000, network=network), solver)
    assert made.shortage(SHED) == pytest.approx([40] * PERIODS)  # and not just the town's 10 MW


def test_a_price_of_zero_allows_shedding_but_never_more_than_the_demand() -> None:
    area = inputs(RUNNING, demand=[-5, 50, 50, 50, 50, 50], shedding_price=0)
    assert build_problem(area).reliefs[0].maximum_mw.tolist() == [0, 50, 50, 50, 50, 50]
    assert solved(short_area(shedding_price=0)).shortage(SHED) == pytest.approx(np.array(PEAK) - 20)


@pytest.mark.parametrize("price", [-1, "high", [1] * PERIODS])
def test_a_price_is_one_number_that_is_not_negative(price: object) -> None:
    with pytest.raises(InputError, match="shedding_price"):
        short_area(shedding_price=price)


@pytest.mark.parametrize(
    ("area", "checked", "period"),
    [
        ({}, shedding([50, 50, 100, 50, 50, 50], shed_mw=[0, 0, 30, 0, 0, 0]), 2),
        ({"demand": 50, "shedding_price": 1}, shedding([60] * 6, shed_mw=[-10] * 6), 0),
        ({"demand": 50, "reserves": 5}, shedding([50] * 6, reserve_short_mw=[5] * 6), 0),
        (
            {"demand": 50, "reserves": 5, "reserve_shortfall_price": 1},
            shedding([50] * 6, reserve_short_mw=[5, 6, 5, 5, 5, 5]),
            1,
        ),
    ],
    ids=["unpriced", "negative", "unpriced-reserve", "more-than-needed"],
)
def test_the_validator_limits_a_shortage(area: dict[str, Any], checked: Plan, period: int) -> None:
    violations = validate(short_area(**area), checked).violations
    assert [(violation.rule, violation.period) for violation in violations] == [
        ("shortage", period)
    ]


def test_past_shedding_stays_and_costs_nothing_even_once_the_price_is_gone() -> None:
    base = solved(short_area(shedding_price=1000))
    later = short_area(from_period=3, base=base)
    made = solved(later)
    assert made.shortage(SHED) == pytest.approx([0, 0, 30, 0, 0, 0])
    assert validate(later, made).cost == pytest.approx(3 * 50 * 10)
    assert [v.rule for v in validate(later, replace(made, shortage_mw={})).violations] == ["past"]


def test_shedding_moves_with_a_rolled_horizon() -> None:
    start, initial = datetime(2030, 1, 1, tzinfo=UTC), Initial(carried=False, flows={}, thermal={})
    base = replace(solved(short_area(shedding_price=1000)), start=start, initial=initial)
    later_ms = unix_ms(start + timedelta(hours=2))
    rolled = roll(base, Brief(periods=PERIODS, period_ms=3_600_000, start_unix_ms=later_ms))
    assert rolled is not None
    assert rolled.shortage(SHED) == pytest.approx([30, 0, 0, 0, 0, 0])


@pytest.mark.parametrize("task", [Task(), Task(fix=FixTask())], ids=["other", "fix"])
def test_an_unpriced_shortfall_is_always_far_dearer_than_shedding(task: Task) -> None:
    terms = TermsReader.of(build_problem(short_area(shedding_price=1e9)))
    assert terms.shortfall_price(task) >= 1e10


def test_a_proof_that_no_agreement_exists_counts_on_shedding_whatever_it_costs() -> None:
    area = inputs(RUNNING, demand=130, shedding_price=1e6)
    least = BuiltinEngine(area, "default", DEFAULT_SETTINGS).least_exports(-np.ones((1, 6)), 1)
    assert least == pytest.approx(-30 * PERIODS, abs=0.01)  # all that the tie can carry out


def test_an_area_that_may_shed_can_go_alone() -> None:
    alone = go_alone(short_area(shedding_price=1e6))
    assert alone.finding == Finding.POSSIBLE
    assert alone.cost == pytest.approx(30e6 + 3500)
