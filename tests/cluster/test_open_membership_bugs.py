"""Known faults after a removal or a restore. Each test says what ought to hold."""

import pytest
from tieline.study import InputError

from tests.area.model.test_stores import inputs, planned


@pytest.mark.xfail(
    strict=True, raises=InputError, reason="known issue H328: keeping periods needs a plan"
)
def test_an_area_that_has_lost_its_plan_can_enter_a_run_on_the_same_horizon() -> None:
    assert planned(inputs(base=None, first=3, hour=0, storage={}), prices=[10.0] * 3)
