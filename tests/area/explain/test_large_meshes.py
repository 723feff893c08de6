"""A large meshed area is explained by the interior method, and gets the simplex's prices."""

import pytest
from tieline.area.explain.duals import joint_duals_of
from tieline.solvers.columns import hybrid
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher

from tests.solvers.columns.test_meshed_dispatch import committed


@pytest.mark.parametrize("seed", range(4))
def test_the_weight_on_its_ties_hardly_moves_a_price(seed, monkeypatch):
    problem, terms, on = committed(seed)
    prices = -terms.multipliers
    plan_mw = joint_duals_of(problem, on > 0, terms.targets_mw[:2], prices).solution.exports_mw
    exact = joint_duals_of(problem, on > 0, plan_mw[:2], prices)
    monkeypatch.setattr(hybrid, "_LARGE_NETWORK_BUSES", 0)
    monkeypatch.setattr(Dispatcher, "_optimise", None)
    found = joint_duals_of(problem, on > 0, plan_mw[:2], prices)
    assert found.buses == pytest.approx(exact.buses, rel=2e-3)
