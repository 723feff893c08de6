"""Known faults in how measurements correct the kept periods."""

import pytest

from tests.adapter.price_taker import by_built_in_solver, inputs
from tests.adapter.test_measured_units import pypsa, time, unit
from tests.adapter.test_pypsa_budgets import first_plan, left_mwh, with_budget
from tests.adapter.test_pypsa_spill import LAKE
from tests.known_issues import expect, known_issue

pytestmark = pytest.mark.long


@known_issue(
    "known issue W3260: If a generator is measured off and then on again, and a third measurement"
    " says that it never stopped, a PyPSA budget keeps the saving from that rest and can be"
    " overdrawn by it. Correct the first measurement with another for the same time."
)
def test_a_rest_that_only_a_third_measurement_denies_frees_no_budget():
    file = with_budget(700)

    def left_after(*measured):
        told = file | {"x-events": {"units": {"coal": measured}}}
        return left_mwh(told, first_plan(file), [(4, 0)])

    off, started, never_stopped = unit(2, 0, 2), unit(3, 150, 1), unit(4, 150, 9)
    assert left_after(off, never_stopped) == pytest.approx(100)
    mwh = left_after(off, started, never_stopped)
    expect(mwh == pytest.approx(100), mwh)


@known_issue(
    "known issue W3261: A lake that is measured below its plan is taken to go on spilling as"
    " planned, although it has room. A run that opens some periods later lacks that water. Measure"
    " it again at the run's first open period."
)
def test_a_lake_that_is_measured_low_keeps_what_its_plan_spilled():
    full = LAKE | {"state_of_charge_initial": 500}
    file = pypsa({}, {}) | {"generators": {}, "storage_units": {"lake": full}}
    plan = by_built_in_solver(inputs(file, hour=0, limit_mw=150), 9)
    assert plan.series["storage_units/lake/spill"] == pytest.approx(110)
    measured = {"measured": {"at": time(1), "level_mwh": 100}}
    told = file | {"x-events": {"stores": {"lake": [measured]}}}
    plan = by_built_in_solver(inputs(told, plan, 3, 0, 150), 9)
    level_mwh = plan.series["storage_units/lake/state_of_charge"][3]
    expect(level_mwh == pytest.approx(100 + 3 * 110), level_mwh)
