"""Known faults in what a PyPSA budget is charged for."""

import numpy as np
import pytest

from tests.adapter.price_taker import inputs
from tests.adapter.test_measured_units import time
from tests.adapter.test_pypsa_budgets import LAKE, solved, with_budget
from tests.known_issues import expect, known_issue


@known_issue(
    "known issue W3102: If a PyPSA budget counts a store that is refilled by pumping or by links,"
    " and the store is measured lower than planned, later runs can overdraw the budget by up to"
    " that difference. Begin a new file at the measurement, with what is then left."
)
def test_water_that_was_drawn_ahead_of_pumping_is_not_forgiven():
    pumped = LAKE | {"p_min_pu": -1}
    file = with_budget(300) | {"generators": {}, "storage_units": {"lake": pumped}}
    measured = {"measured": {"at": time(4), "level_mwh": 4350}}
    told = file | {"x-events": {"stores": {"lake": [measured]}}}
    plan = solved(inputs(file, hour=0, limit_mw=150), np.repeat([9, 1], 4))
    plan = solved(inputs(told, plan, 4, 0, 150), 1)
    level_mwh = plan.series["storage_units/lake/state_of_charge"][-1]
    expect(level_mwh == pytest.approx(5000 - 300), level_mwh)
