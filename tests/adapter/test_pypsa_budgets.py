"""A PyPSA budget is charged for what really happened in kept periods."""

import numpy as np
import pytest

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs
from tests.adapter.test_measured_units import coal_mw, out, pypsa, time, unit

COAL = {"bus": "x", "p_nom": 400, "carrier": "coal"}
RUNS = pytest.mark.parametrize("runs", [[(4, 0), (5, 0)], [(0, 4), (0, 12), (0, 20), (1, 22)]])


def with_budget(tonnes, coal=COAL):
    file = pypsa({}, {}) | {"generators": {"coal": coal}, "storage_units": {}}
    budget = {"co2": {"sense": "<=", "constant": tonnes}}
    return file | {"carriers": {"coal": {"co2_emissions": 1}}, "global_constraints": budget}


def solved(given, price):
    """The built-in solver is far quicker, but its budgets count no committable unit."""
    generators = given.content.document["generators"].values()
    is_own = any(each.get("committable") for each in generators)
    return (by_own_model if is_own else by_built_in_solver)(given, price)


def first_plan(file):
    """It has 150 MW in each of the first four hours."""
    return solved(inputs(file, hour=0, limit_mw=150), np.repeat([9, -1], 4))


def last_plan(file, plan, runs):
    """Only the last run has a use for what is left."""
    for first, hour in runs:
        price = 9 if (first, hour) == runs[-1] else -1
        plan = solved(inputs(file, plan, first, hour, 500), price)
    return plan


def left_mwh(file, plan, runs):
    return sum(coal_mw(last_plan(file, plan, runs))[runs[-1][0] :])


@RUNS
@pytest.mark.parametrize(
    ("measured", "saved_mwh"),
    [
        ([unit(4, 0, 3)], 450),
        ([unit(2, 100, 9), unit(3, 120, 9)], 80),
        ([unit(2, 100, 9), unit(2, 200, 9)], -50),
        ([unit(2, 400, 9)], -100),
        ([unit(4, 0, 3, withdrawn=True)], 0),
        ([unit(3, 0, 3), unit(4, 150, 9)], 0),
        ([unit(3, 0, 3), unit(4, 0, 2)], 300),
        ([unit(3, 0, 3), unit(4, 150, 1)], 450),
    ],
    ids=[
        *("off for three hours", "low twice", "corrected", "overdrawn", "withdrawn"),
        *("a rest that is denied later", "one that is shortened", "one that ends"),
    ],
)
def test_a_generator_is_charged_as_it_was_measured(runs, measured, saved_mwh):
    file = with_budget(700)
    told = file | {"x-events": {"units": {"coal": measured}}}
    assert left_mwh(told, first_plan(file), runs) == pytest.approx(100 + saved_mwh)


@RUNS
def test_a_generator_uses_nothing_while_it_rests_after_a_trip(runs):
    file = with_budget(700, COAL | {"committable": True, "min_down_time": 3, "shut_down_cost": 9})
    tripped = file | {"recorded_outages": out(0, 1)}
    assert left_mwh(tripped, first_plan(file), runs) == pytest.approx(100 + 3 * 150)


def test_a_rest_that_was_measured_before_the_first_plan_counts_from_then():
    """It stopped at -4, so the plan could and did start it at once."""
    file = with_budget(700, COAL | {"committable": True, "min_down_time": 3, "shut_down_cost": 9})
    told = file | {"x-events": {"units": {"coal": [unit(-4, 0, 0)]}}}
    assert left_mwh(told, first_plan(told), [(4, 0)]) == pytest.approx(100)


@RUNS
def test_a_later_efficiency_does_not_change_what_an_outage_saved(runs):
    worse = with_budget(700, COAL | {"efficiency": 0.5}) | {"recorded_outages": out(0, 2)}
    assert left_mwh(worse, first_plan(with_budget(700)), runs) == pytest.approx((100 + 300) / 2)


@RUNS
def test_what_an_outage_saved_outlasts_the_generator(runs):
    other = with_budget(700) | {"generators": {"gas": COAL}, "recorded_outages": out(0, 2)}
    plan = last_plan(other, first_plan(with_budget(700)), runs)
    assert plan.series["generators/gas/p"][runs[-1][0] :].sum() == pytest.approx(100 + 300)


@RUNS
@pytest.mark.parametrize(
    ("told", "saved_mwh"),
    [
        (
            {"x-events": {"stores": {"lake": [{"measured": {"at": time(4), "level_mwh": 4370}}]}}},
            -30,
        ),
        ({"recorded_outages": {"lake": out(0, 2)["coal"]}}, 300),
    ],
    ids=["measured", "out"],
)
def test_a_store_is_charged_for_as_much_as_its_level_has_really_fallen(runs, told, saved_mwh):
    lake = COAL | {"max_hours": 20, "p_min_pu": 0, "state_of_charge_initial": 5000}
    file = with_budget(700) | {"generators": {}, "storage_units": {"lake": lake}}
    plan = last_plan(file | told, first_plan(file), runs)
    given_mwh = plan.series["storage_units/lake/p_dispatch"][runs[-1][0] :].sum()
    assert given_mwh == pytest.approx(100 + saved_mwh)
