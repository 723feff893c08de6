"""The judge's two halves agree with each other, and it notices what it is there to notice."""

from copy import deepcopy
from dataclasses import replace
from random import Random

import pytest

from tests.chains.central import cheapest
from tests.chains.history import History, Period
from tests.chains.limits import cost, violations
from tests.chains.problem import problem_of
from tests.chains.system import PERIODS, Area, System, Tie, Unit, UnitState, random_system


def history_of(system: System, periods: list[Period]) -> History:
    origin = {name: unit.initial for name, unit in system.units.items()}
    return History(periods=tuple(periods), origin=origin)


@pytest.mark.parametrize("seed", range(12))
def test_an_optimum_keeps_the_limits_and_its_rest_is_optimal(seed: int) -> None:
    system = random_system(Random(seed))
    for name, area in system.areas.items():
        system = system.with_area(name, replace(area, prices_shortage=True))
    unit, tie = system.units["north-base"], system.ties["tie-0"]
    system = system.with_unit("north-base", replace(unit, outages=(range(seed % 4, 4),)))
    system = system.with_tie("tie-0", replace(tie, outages=(range(seed % 3, 3),)))
    whole = problem_of(system, History(), 0, 0)
    best = cheapest(whole)
    assert best
    assert violations(whole, best) == []
    for first in range(1, PERIODS):
        rest = problem_of(system, history_of(system, best), 0, first)
        assert violations(rest, best[first:]) == []
        assert cost(rest, cheapest(rest) or []) == pytest.approx(cost(rest, best[first:]), abs=1)


def steady_pair() -> tuple[System, list[Period]]:
    """The cheap north sends all that the tie can carry."""
    on = UnitState(True, 1, 300)
    coal = Unit("north", 100, 300, 100, 100, 3, 3, False, 10, 0, 0, 0, on)
    gas = Unit("south", 0, 500, 500, 500, 1, 1, True, 50, 0, 0, 0, on)
    areas = {name: Area((200,) * 2 * PERIODS, 0, True) for name in ("north", "south")}
    tie = Tie(("north", "south"), -100, 100, 40, 100)
    system = System(True, areas, {"coal": coal, "gas": gas}, {"link": tie})
    best = cheapest(problem_of(system, History(), 0, 0))
    assert best
    return system, best


def test_a_jump_across_a_roll_is_noticed() -> None:
    system, first_day = steady_pair()
    problem = problem_of(system, history_of(system, first_day), PERIODS, 0)
    assert violations(problem, first_day) == []
    assert cost(problem, first_day) == pytest.approx(PERIODS * (300 * 10 + 100 * 50))
    doctored = deepcopy(first_day)
    doctored[0] = Period(running={"gas": (200, 0)}, shed_mw={"north": 200})
    found = "\n".join(violations(problem, doctored))
    assert "link according to the schedule in period 6: ramp (60.000)" in found
    assert "coal in period 6: ramp down (100.000)" in found
    assert "coal in period 6: shut-down limit (200.000)" in found
    assert "coal in period 7: minimum down time (2.000)" in found


@pytest.mark.parametrize(("begins", "trip"), [(0, 0), (1, 1), (2, None)])
def test_only_what_cannot_come_down_in_time_trips(begins: int, trip: int | None) -> None:
    system, first_day = steady_pair()
    outages = (range(PERIODS + begins, 2 * PERIODS),)
    system = system.with_unit("coal", replace(system.units["coal"], outages=outages))
    system = system.with_tie("link", replace(system.ties["link"], outages=outages))
    problem = problem_of(system, history_of(system, first_day), PERIODS, 0)
    assert problem.units["coal"].trip == problem.ties["link"].trip == trip
