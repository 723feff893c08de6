"""A standing plan runs a lake's poorest turbine too, rather than end the vote by shedding load."""

from typing import Any

import numpy as np
import pytest

from tests.adapter.test_pypsa_lakes import link
from tests.area.tasks.test_frozen import (
    PERIODS,
    brief,
    confirmed,
    frozen,
    plan_of,
    shedding_network,
)


def with_a_lake(gas_mw):
    """The last period needs 150 MW for the town and 20 for the tie."""
    lake: dict[str, Any] = {
        "bus": "water",
        "e_nom": 9000,
        "e_initial": 9000,
        "e_set": [None] * (PERIODS - 1) + [9000],
    }
    poor = link("water", "bus", 0.005, 1000) | {"p_max_pu": [0] * (PERIODS - 1) + [1]}
    file = shedding_network(gas_mw)
    lake["e_set"] += [None] * (len(file["loads"]["town"]["p_set"]) - PERIODS)
    poor["p_max_pu"] += [0] * (len(lake["e_set"]) - PERIODS)
    valley = {"links": {"good": link("water", "bus", 1, 5), "poor": poor}, "stores": {"lake": lake}}
    return file | valley | {"buses": {"bus": {}, "water": {}}}


def test_a_vote_stands_on_a_poor_turbine():
    base = confirmed(with_a_lake(170), "pypsa")
    series = plan_of(frozen(with_a_lake(163), base, brief([20] * PERIODS, first=1), "pypsa"))[
        "series"
    ]
    assert np.sum(series["generators/bus load shedding/p"]) == pytest.approx(0, abs=1e-3)
    assert series["stores/lake/e"][-1] == pytest.approx(9000 - 8 * (5 + 2 / 0.005), abs=0.01)
