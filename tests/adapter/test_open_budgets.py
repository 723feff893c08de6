"""Known faults in what a PyPSA budget is charged for."""

import pytest

from tests.adapter.test_measured_units import out, time
from tests.adapter.test_pypsa_budgets import COAL, first_plan, last_plan, left_mwh, with_budget
from tests.known_issues import expect, known_issue

LAKE = COAL | {"max_hours": 20, "p_min_pu": 0, "state_of_charge_initial": 5000}


def expect_mwh(found_mwh, right_mwh):
    expect(found_mwh == pytest.approx(right_mwh), found_mwh)


@known_issue(
    "known issue W3180: If a PyPSA budget is changed to limit something else, it keeps what outages"
    " and measurements gave back to it or took from it. Give it a new name."
)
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
    expect_mwh(left_of_gas_mwh("co2"), 100)


@known_issue(
    "known issue W3182: A PyPSA budget can count a store's outage or measurement from before the"
    " file's `start`, if no run has opened between that event and the start. Make the new file's"
    " first run from its first period."
)
def test_a_budget_gets_nothing_for_a_stores_outage_before_its_file_begins():
    def file(mwh):
        return with_budget(mwh) | {"generators": {}, "storage_units": {"lake": LAKE}}

    def given_mwh(runs):
        later = file(100) | {"start": time(4), "recorded_outages": {"lake": out(0, 2)["coal"]}}
        plan = last_plan(later, first_plan(file(700)), runs)
        return plan.series["storage_units/lake/p_dispatch"][4:].sum()

    assert given_mwh([(4, 0), (5, 0)]) == pytest.approx(100)
    expect_mwh(given_mwh([(5, 0)]), 100)


@known_issue(
    "known issue W3184: If a PyPSA generator that is not committable and has no ramps is first"
    " given an emission factor, a budget gets back its earlier outages, for which it was never"
    " charged. Rename the budget."
)
def test_a_first_emission_factor_does_not_pay_for_an_earlier_outage():
    def left_after(factor):
        before = with_budget(700) | {"carriers": {"coal": {"co2_emissions": factor}}}
        tripped = with_budget(700) | {"recorded_outages": out(0, 2)}
        return left_mwh(tripped, first_plan(before), [(4, 0)])

    assert left_after(1e-9) == pytest.approx(700)
    expect_mwh(left_after(0), 700)


@known_issue(
    "known issue W3185: If a PyPSA store with inflow is measured lower than planned, later runs can"
    " overdraw its budget by up to that difference, and `report` can show a false gain. Begin a new"
    " file at the measurement, with what is then left."
)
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
    expect_mwh(ends_mwh[1], 5000 - 700)
