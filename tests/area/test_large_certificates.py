"""A large area's part of the proof that no agreement exists."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import DEFAULT_SETTINGS

from tests.area.handmade import PERIODS, RUNNING, inputs

AS_IF_LARGE = replace(DEFAULT_SETTINGS, dispatched_unit_periods=0)
# Sixty areas, each of which could export 10 GW for 192 periods.
MOST_THAT_OTHERS_SUBTRACT_MW = 60 * 10_000 * 192


def least_exports(peak_mw: float, direction: float) -> float:
    """The unit makes 100 MW at most, and the tie brings 50."""
    area = inputs(RUNNING, demand=[100, 100, peak_mw, 100, 100, 100])
    engine = BuiltinEngine(area, "default", AS_IF_LARGE)
    return engine.least_exports(np.full((1, PERIODS), direction), 1)


@pytest.mark.parametrize("direction", [-1.0, 0.0, 1.0])
def test_an_area_that_is_short_at_any_flows_is_a_whole_proof(direction: float) -> None:
    assert least_exports(151, direction) > MOST_THAT_OTHERS_SUBTRACT_MW


def test_an_area_that_can_just_balance_proves_only_the_imports_that_it_needs() -> None:
    assert least_exports(150, 0) <= 1e-3
    assert least_exports(150, -1) == pytest.approx(50, abs=1)
