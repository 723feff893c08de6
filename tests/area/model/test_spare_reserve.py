"""Reserve that nobody needs does not keep a unit from stopping in the next run."""

import pytest

from tests.adapter.price_taker import PERIODS, by_built_in_solver, inputs
from tests.catalogue.handmade import unit_document


@pytest.mark.parametrize("reserve_mw", [0, 30])
def test_a_unit_at_its_minimum_can_stop_as_soon_as_the_demand_falls(reserve_mw):
    running = {"unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0, "power_output_t0": 50}
    units = {
        "cheap": unit_document(0, 100, 10),
        "dear": unit_document(50, 100, 90) | running | {"ramp_shutdown_limit": 50},
    }
    area = {"time_periods": PERIODS, "reserves": reserve_mw, "thermal_generators": units}
    first = by_built_in_solver(inputs(area | {"demand": 110}))
    later = by_built_in_solver(inputs(area | {"demand": 60}, first, 4))
    assert later.thermal["dear"].on.tolist() == [True] * 4 + [False] * 4
