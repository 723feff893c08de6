"""End prices beside a tie with losses."""

import numpy as np
import pytest
from tieline.area.engines.appraisal import Appraiser
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Component, Quantity, TieEnd


@pytest.mark.parametrize("solver", [BackedDispatcher, PlainRelaxation])
@pytest.mark.parametrize("proposed", [-80, -50, -20])
def test_at_a_negative_price_a_nearly_idle_tie_has_the_price_of_its_own_direction(solver, proposed):
    ones = np.ones(4)
    paid_to_run = Component("farm", {"mw": Quantity(0 * ones, 200 * ones, -50, supply_mw=1)}, ())
    tie = TieEnd("cable", 0, -50 * ones, 50 * ones, None, None, loss_share=0.1)
    area = AreaProblem(
        4, 100 * ones, 0 * ones, ones[:1], (), (), (), (tie,), components=(paid_to_run,)
    )
    exports_mw = np.array([[-9, -0.01, 0.01, 9]])
    on, proposal = np.zeros((0, 4), bool), np.full((1, 4), proposed, float)
    prices = Appraiser(area, solver).end_prices(on, exports_mw, proposal, 1e4)
    assert prices[0] == pytest.approx([-45, -45, -55, -55], abs=0.05)
