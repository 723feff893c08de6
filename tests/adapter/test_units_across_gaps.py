"""After a gap a run may begin wherever its units can have got to, and nowhere else."""

from typing import NamedTuple

import numpy as np
import pytest
from tieline.area.validator import validate

from tests.adapter.price_taker import PERIODS, by_built_in_solver, by_own_model, inputs
from tests.adapter.test_openings import model
from tests.adapter.test_state_between_horizons import OFF, ON, unit_file, unit_network


class Rules(NamedTuple):
    """Those of a unit of 2 to 10 MW."""

    ramp_mw: int = 1
    switch_mw: int = 2
    up_periods: int = 1
    down_periods: int = 1
    stated_on: bool = False

    def steps(self, mw, held):
        """Each whole output that it may have next, and for how long it has then had its status."""
        if not mw:
            yield 0, held + 1
            if held >= self.down_periods:
                yield from ((first, 1) for first in range(2, self.switch_mw + 1))
            return
        yield from ((to, held + 1) for to in range(2, 11) if abs(to - mw) <= self.ramp_mw)
        if held >= self.up_periods and mw <= self.switch_mw:
            yield 0, 1


def pglib_uc(rules):
    fields = {f"ramp_{way}_limit": rules.ramp_mw for way in ("up", "down")}
    fields |= {f"ramp_{way}_limit": rules.switch_mw for way in ("startup", "shutdown")}
    fields |= {"time_up_minimum": rules.up_periods, "time_down_minimum": rules.down_periods}
    return unit_file(**fields, **(ON if rules.stated_on else OFF))


def pypsa(rules):
    fields = {f"ramp_limit_{way}": rules.ramp_mw / 10 for way in ("up", "down")}
    fields |= {f"ramp_limit_{way}": rules.switch_mw / 10 for way in ("start_up", "shut_down")}
    fields |= {"min_up_time": rules.up_periods, "min_down_time": rules.down_periods}
    if rules.stated_on:
        return unit_network(**fields, up_time_before=5, p_init=9)
    return unit_network(**fields, up_time_before=0, down_time_before=1)


ROUTES = pytest.mark.parametrize(
    ("write", "solve"),
    [(pglib_uc, by_built_in_solver), (pypsa, by_built_in_solver), (pypsa, by_own_model)],
)


def after_a_gap(file, prices, gap, later_file=None):
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=10), prices)
    return plan, inputs(later_file or file, plan, hour=PERIODS + gap, limit_mw=10)


@ROUTES
@pytest.mark.parametrize("seed", range(8))
def test_the_first_output_spans_just_what_the_unit_can_reach(write, solve, seed):
    rng = np.random.default_rng(seed)
    rules = Rules(*rng.integers([1, 2, 1, 1, 0], [4, 4, 6, 6, 2]).tolist())
    gap, turn = int(rng.integers(1, 7)), rng.integers(PERIODS)
    prices = rng.choice([-1, 1]) * np.where(np.arange(PERIODS) < turn, 500, -300)
    plan, later = after_a_gap(write(rules), prices, gap)
    before = plan.flows_mw["t"].round()
    on = [not rules.stated_on] + [rules.stated_on] * (5 if rules.stated_on else 1) + [*(before > 0)]
    states = {(before[-1], on[::-1].index(not on[-1]))}
    for _ in range(gap + 1):
        states = {state for each in states for state in rules.steps(*each)}
    ends = [solve(later, [price] + [20] * 7).flows_mw["t"][0] for price in (-1000, 1000)]
    assert ends == pytest.approx([min(states)[0], max(states)[0]], abs=1e-3)


@ROUTES
@pytest.mark.parametrize(("before", "after"), [(1, 50), (50, 1)])
def test_the_check_rejects_what_would_have_taken_a_longer_gap(write, solve, before, after):
    file = write(Rules())
    long, short = (after_a_gap(file, before, gap)[1] for gap in (3, 2))
    found = validate(short, solve(long, after)).violations
    assert any("ramp" in str(violation) for violation in found)


@ROUTES
@pytest.mark.parametrize("price_before", [1, 50])
@pytest.mark.parametrize(("back", "mw"), [("20:00", 2), ("18:30", 3), ("17:00", 5)])
def test_a_unit_starts_no_sooner_than_an_outage_in_the_gap_ends(
    write, solve, price_before, back, mw
):
    outage = {"from": "2090-01-01T10:00Z", "until": f"2090-01-01T{back}Z"}
    file = write(Rules()) | {"recorded_outages": {"g": [outage]}}
    later = after_a_gap(file, price_before, 12)[1]
    assert solve(later, 50).flows_mw["t"][:2] == pytest.approx([mw, mw + 1])


@ROUTES
def test_nor_sooner_than_it_is_available(write, solve):
    file, shares = write(Rules()), np.arange(48) >= 18
    if write is pypsa:
        file["generators"]["g"]["p_max_pu"] = (1.0 * shares).tolist()
    else:
        file["thermal_generators"]["g"]["available_mw"] = (10.0 * shares).tolist()
    assert solve(after_a_gap(file, 1, 12)[1], 50).flows_mw["t"][0] == pytest.approx(4)


@ROUTES
@pytest.mark.parametrize(("down_periods", "mw"), [(1, 8), (30, 0)])
def test_a_daily_file_says_how_a_day_begins_after_one_without_a_plan(
    write, solve, down_periods, mw
):
    """It states 9 MW, to which a unit that must still rest cannot have come."""
    file = write(Rules(ramp_mw=1, switch_mw=3, down_periods=down_periods, stated_on=True))
    del file["start"]
    file |= {"time_periods": PERIODS} if write is pglib_uc else {}
    plan, later = after_a_gap(file, 1, 2 * PERIODS)
    assert plan.flows_mw["t"][-1] == pytest.approx(0)
    assert solve(later, 1).flows_mw["t"][0] == pytest.approx(mw)


@ROUTES
def test_later_runs_on_the_same_horizon_keep_the_gap(write, solve):
    file = write(Rules())
    plan = solve(after_a_gap(file, 1, 3)[1], 50)
    for first in 0, 2, 0:
        plan = solve(inputs(file, plan, first, hour=PERIODS + 3, limit_mw=10), 50)
        assert plan.flows_mw["t"][:4] == pytest.approx([5, 6, 7, 8])


def test_a_gap_lets_no_unit_hold_more_reserve_than_its_ramps_allow():
    """It cannot have been both low enough for its output and high enough for 5 MW more."""
    file = pglib_uc(Rules())
    later = after_a_gap(file, 50, 12, file | {"reserves": 5, "reserve_shortfall_price": 500})[1]
    assert by_built_in_solver(later, 1).thermal["g"].reserve_mw[0] == pytest.approx(1 + 1)


def test_a_start_in_the_gap_is_paid_for():
    later = after_a_gap(unit_file(**ON, startup=[{"lag": 1, "cost": 70}]), 1, 3)[1]
    assert validate(later, by_built_in_solver(later, 50)).cost == pytest.approx(70 + 8 * 10 * 20)


@pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize("as_link", [False, True])
@pytest.mark.parametrize(("before", "after", "mw"), [(1, 50, 2 + 3), (50, 1, 10 - 3)])
def test_what_has_no_status_ramps_through_the_gap(solve, as_link, before, after, mw):
    ramps = {"ramp_limit_up": 0.1, "ramp_limit_down": 0.1}
    file = unit_network(committable=False, **ramps)
    if as_link:
        file = unit_network(committable=False, bus="far") | {"buses": {"b": {}, "far": {}}}
        file["links"] = {"l": {"bus0": "far", "bus1": "b", "p_nom": 10} | ramps}
    assert solve(after_a_gap(file, before, 2)[1], after).flows_mw["t"][0] == pytest.approx(mw)


@pytest.mark.parametrize("solve", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize(("back", "price", "mw"), [("10", 1, 0), ("10", 50, 1), ("09", 50, 2)])
def test_what_has_no_status_rises_from_zero_after_an_outage_in_the_gap(solve, back, price, mw):
    file = unit_network(committable=False, p_min_pu=0, ramp_limit_up=0.1, ramp_limit_down=0.1)
    outage = {"from": "2090-01-01T08:00Z", "until": f"2090-01-01T{back}:00Z"}
    later = after_a_gap(file | {"recorded_outages": {"g": [outage]}}, 50, 2)[1]
    assert solve(later, price).flows_mw["t"][0] == pytest.approx(mw)


def test_a_model_files_unit_stays_as_it_was_through_a_short_gap(tmp_path):
    ramps = [f"r{t}: gas_{t - 1} - gas_{t} <= 25" for t in range(1, 9)]

    def file(**fields):
        fields["carried"] = {"gas_0": {"from": "gas_{t}", "in_a_gap": {"moves_by": 25}}}
        return model(tmp_path, "- lake_0 = 0", "lake_0 = 9000\ngas_0 = 200", more=ramps, **fields)

    first = by_own_model(inputs(file(start="2089-12-31T23:00Z"), hour=-1))
    assert first.series["gas_{t}"][-1] == pytest.approx(0)
    assert by_own_model(inputs(file(), first, hour=PERIODS)).series["gas_{t}"] == pytest.approx(0)
