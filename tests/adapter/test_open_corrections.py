"""Known faults in how measurements correct the kept periods."""

import pytest

from tests.adapter.price_taker import by_built_in_solver, inputs
from tests.adapter.test_measured_units import pypsa, time
from tests.adapter.test_pypsa_spill import LAKE
from tests.known_issues import expect, known_issue

pytestmark = pytest.mark.long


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
