"""Going alone, when the published plan has missed a final level."""

import pytest
from tieline.area.alone import go_alone

from tests.area.model.test_stores import inputs, planned


def test_the_penalty_of_the_published_plan_is_no_part_of_going_alone():
    """The lake's inflow just meets the demand, at 25 a MWh in each of the four open hours."""
    lake = {"charge_mw": 0, "inflow_mw": 10, "cost_per_mwh": 25, "discharge_mw": 10}
    base = planned(inputs(lake, demand=10), prices=[50.0] * 6)
    alone = go_alone(inputs(lake, base, first=2, demand=10), penalty=1e6)
    assert (alone.cost, alone.least_cost) == pytest.approx((1000, 1000), rel=1e-3)
