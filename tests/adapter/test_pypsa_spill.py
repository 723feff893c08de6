"""A storage unit keeps the inflow for which it has room, by either solver."""

import numpy as np
import pytest

from tests.adapter.price_taker import by_built_in_solver, by_own_model, inputs
from tests.adapter.test_measured_units import pypsa

LAKE = {"bus": "x", "p_nom": 20, "p_min_pu": 0, "max_hours": 25, "inflow": 130}


@pytest.mark.parametrize("solved", [by_built_in_solver, by_own_model])
@pytest.mark.parametrize(
    ("changes", "levels_mwh"),
    [
        ({}, np.minimum(110 * np.arange(1, 9), 500)),
        ({"standing_loss": 0.5}, 220 * (1 - 0.5 ** np.arange(1, 9))),
        (
            {"state_of_charge_set": [None, 0, *[None] * 58]},
            [20, 0, 110, 220, 330, 440, 500, 500],
        ),
    ],
    ids=["until it is full", "with a loss", "with a set level"],
)
def test_a_lake_spills_only_what_it_cannot_hold(solved, changes, levels_mwh):
    file = pypsa({}, {}) | {"generators": {}, "storage_units": {"lake": LAKE | changes}}
    plan = solved(inputs(file, hour=0, limit_mw=150), 9)
    assert plan.series["storage_units/lake/state_of_charge"] == pytest.approx(levels_mwh, abs=1e-3)
