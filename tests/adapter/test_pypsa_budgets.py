"""A PyPSA budget is charged for what really happened in kept periods."""

import numpy as np
import pytest

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs
from tests.adapter.test_measured_units import coal_mw, out, pypsa, time, unit

COAL = {"bus": "x", "p_nom": 400, "carrier": "coal"}
LAKE = COAL | {"max_hours": 20, "p_min_pu": 0, "state_of_charge_initial": 5000}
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
    file = with_budget(700) | {"generators": {}, "storage_units": {"lake": LAKE}}
    plan = last_plan(file | told, first_plan(file), runs)
    given_mwh = plan.series["storage_units/lake/p_dispatch"][runs[-1][0] :].sum()
    assert given_mwh == pytest.approx(100 + saved_mwh)


def test_a_budget_with_a_new_subject_has_none_of_the_old_ones_savings():
    def left_of_gas_mwh(name):
        budget = {"type": "operational_limit", "carrier_attribute": "gas", "constant": 100}
        file = with_budget(700) | {
            "generators": {"coal": COAL, "gas": COAL | {"carrier": "gas", "marginal_cost": -1}},
            "carriers": {"coal": {"co2_emissions": 1}, "gas": {}},
            "global_constraints": {name: budget | {"sense": "<="}},
            "recorded_outages": out(0, 2),
        }
        plan = last_plan(file, first_plan(with_budget(700)), [(4, 0)])
        return plan.series["generators/gas/p"].sum()

    assert left_of_gas_mwh("gas") == pytest.approx(100)
    assert left_of_gas_mwh("co2") == pytest.approx(100)


def test_a_budget_gets_nothing_for_a_stores_outage_before_its_file_begins():
    def file(mwh):
        return with_budget(mwh) | {"generators": {}, "storage_units": {"lake": LAKE}}

    def given_mwh(runs):
        later = file(100) | {"start": time(4), "recorded_outages": {"lake": out(0, 2)["coal"]}}
        plan = last_plan(later, first_plan(file(700)), runs)
        return plan.series["storage_units/lake/p_dispatch"][4:].sum()

    assert given_mwh([(4, 0), (5, 0)]) == pytest.approx(100)
    assert given_mwh([(5, 0)]) == pytest.approx(100)


def test_a_first_emission_factor_does_not_pay_for_an_earlier_outage():
    def left_after(factor):
        before = with_budget(700) | {"carriers": {"coal": {"co2_emissions": factor}}}
        tripped = with_budget(700) | {"recorded_outages": out(0, 2)}
        return left_mwh(tripped, first_plan(before), [(4, 0)])

    assert left_after(1e-9) == pytest.approx(700)
    assert left_after(0) == pytest.approx(700)


def test_water_that_was_drawn_ahead_of_its_inflow_is_not_forgiven():
    lake = LAKE | {"inflow": 30, "marginal_cost": [0.01 * hour for hour in range(60)]}
    file = with_budget(700) | {"generators": {}, "storage_units": {"lake": lake}}
    measured = {"measured": {"at": time(1), "level_mwh": 4400}}
    told, plan = file | {"x-events": {"stores": {"lake": [measured]}}}, first_plan(file)
    ends_mwh = []
    for first in 1, 3:
        plan = last_plan(told, plan, [(first, 0)])
        ends_mwh.append(plan.series["storage_units/lake/state_of_charge"][-1])
    assert ends_mwh[0] == pytest.approx(5000 - 700)
    assert ends_mwh[1] == pytest.approx(5000 - 700)


@pytest.mark.parametrize("runs", [[(5, 0)], [(2, 0), (5, 0)], [(5, 0), (0, 6), (0, 14), (1, 22)]])
@pytest.mark.parametrize(("start", "saved_mwh"), [(0, 300), (1, 150), (2, 0)])
@pytest.mark.parametrize("name", ["co2", "renamed"])
def test_a_store_saves_only_what_it_kept_since_the_files_start(runs, start, saved_mwh, name):
    file = with_budget(700) | {"generators": {}, "storage_units": {"lake": LAKE}}
    tripped = file | {"recorded_outages": {"lake": out(0, 2)["coal"]}}
    plan = first_plan(file)
    if runs[0] == (2, 0):  # under the earlier file
        plan, runs = solved(inputs(tripped, plan, 2, 0, 150), np.repeat([9, -1], [2, 4])), runs[1:]
    budget = {name: {"sense": "<=", "constant": 700 - 150 * start}}
    plan = last_plan(tripped | {"start": time(start), "global_constraints": budget}, plan, runs)
    given_mwh = plan.series["storage_units/lake/p_dispatch"][runs[-1][0] :].sum()
    assert given_mwh == pytest.approx(100 + saved_mwh)


def test_a_lake_that_cannot_make_up_for_an_excess_keeps_all_its_inflow():
    lake = LAKE | {"inflow": 30, "standing_loss": 0.001}
    file = with_budget(700) | {"generators": {}, "storage_units": {"lake": lake}}
    measured = {"measured": {"at": time(4), "level_mwh": 3000}}
    told = file | {"x-events": {"stores": {"lake": [measured]}}}
    plan = last_plan(told, first_plan(file), [(4, 0)])
    for series in "p_dispatch", "spill":
        assert plan.series[f"storage_units/lake/{series}"][4:] == pytest.approx(0, abs=1e-3)


def test_a_rest_that_only_a_third_measurement_denies_frees_no_budget():
    file = with_budget(700)

    def left_after(*measured):
        told = file | {"x-events": {"units": {"coal": measured}}}
        return left_mwh(told, first_plan(file), [(4, 0)])

    off, started, never_stopped = unit(2, 0, 2), unit(3, 150, 1), unit(4, 150, 9)
    assert left_after(off, never_stopped) == pytest.approx(100)
    assert left_after(off, started, never_stopped) == pytest.approx(100)
