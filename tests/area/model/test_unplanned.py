"""Hours that passed with no schedule give a store no energy that it does not have."""

import json
from datetime import datetime

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.study import parse_area

from tests.area.model.test_stores import AREA, STORE, inputs, planned, time

# Power is cheap only in the first three hours, which have passed.
PRICES = np.array([1.0, 2, 3, 50, 60, 70])


def late_version(left_mwh, hour, first, measured=None, prices=PRICES):
    """It follows a version that ended at 06:00 with this level."""
    store = STORE | {"initial_mwh": left_mwh, "final_mwh": 0}
    base = planned(inputs(store | {"cost_per_mwh": 999}, hour=0))
    brief = inputs(store, base, first, hour).brief
    brief.unplanned_until_unix_ms = int(datetime.fromisoformat(time(hour + 3)).timestamp() * 1000)
    if measured is not None:
        store["measured"] = {"at": time(hour + 3), "level_mwh": measured}
    document = AREA | {"storage": {"s": store}, "start": time(0), "time_periods": 24}
    file = parse_area("a", brief, json.dumps(document).encode())
    return store, planned(AreaInputs.over_horizon("a", file, brief, base), prices=prices[first:])


HORIZONS = pytest.mark.parametrize(("hour", "first"), [(5, 1), (6, 0), (8, 0)])


@HORIZONS
def test_a_store_gains_nothing_in_hours_that_have_passed(hour, first):
    _, plan = late_version(0, hour, first)
    assert plan.storage["s"].level_mwh[2] == pytest.approx(0, abs=1e-3)


def test_a_store_can_still_serve_a_peak_within_those_hours():
    _, plan = late_version(0, 6, 0, prices=np.array([1.0, 2, 90, 50, 60, 70]))
    assert plan.storage["s"].output_mw[2] > 1


@HORIZONS
@pytest.mark.parametrize("prices", [PRICES, PRICES[::-1]])
@pytest.mark.parametrize(("left_mwh", "measured_mwh"), [(80, 0), (0, 40), (30, 30)])
def test_a_level_measured_in_those_hours_is_what_is_left_to_sell(
    hour, first, prices, left_mwh, measured_mwh
):
    store, plan = late_version(left_mwh, hour, first, measured_mwh, prices)
    assert plan.storage["s"].output_mw[3:].sum() == pytest.approx(measured_mwh, abs=1e-3)
    following = inputs(store, plan, 3, hour).file.storage["s"]
    assert following.initial_mwh == pytest.approx(measured_mwh, abs=1e-3)
