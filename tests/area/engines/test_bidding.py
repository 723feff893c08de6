"""From terms to bid steps, and from a plan back to prices."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines.bidding import Bidding
from tieline.area.engines.planner import WholePlan
from tieline.area.model.plan import Plan
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import prices_only

from tests.ablated import SEARCH_SETTINGS

PRICE, WEIGHT, RAMP_MW = 40.0, 0.1, 100.0
LIMIT_MW = np.full(3, 500.0)
TIES = [
    TieEnd("ac", 0, -LIMIT_MW, LIMIT_MW, None, None),
    TieEnd("dc", 0, -LIMIT_MW, LIMIT_MW, np.full(3, RAMP_MW), 50.0),
]
TARGETS_MW = np.array([[0.0, 490, -500], [60, 160, 120]])
TERMS = replace(
    prices_only(np.full((2, 3), -PRICE), 0),
    targets_mw=TARGETS_MW,
    tie_weights=np.full((2, 3), WEIGHT),
)
BIDDING = Bidding(TIES, TERMS, PRICE, SEARCH_SETTINGS)


def best_exports_mw(own_price: np.ndarray) -> np.ndarray:
    bids = BIDDING.bids
    taken_mw = np.diff(bids.edges_mw) * (bids.prices > own_price[..., None])
    return np.asarray(bids.edges_mw[..., 0] + taken_mw.sum(axis=-1))


def test_ten_steps_fall_in_price_across_all_that_the_tie_can_reach() -> None:
    bids = BIDDING.bids
    assert bids.prices.shape == (2, 3, 10)
    assert (np.diff(bids.prices) <= 0).all()
    assert (np.diff(bids.edges_mw) >= 0).all()
    assert bids.edges_mw[..., 0].tolist() == [[-500] * 3, [-50, -150, -250]]
    assert bids.edges_mw[..., -1].tolist() == [[500] * 3, [150, 250, 350]]


@pytest.mark.heuristic
def test_an_area_with_ordinary_costs_keeps_ramps_that_it_knows_nothing_of() -> None:
    for own_price in np.random.default_rng(0).uniform(0, 4 * PRICE, (200, 2, 3)):
        changes_mw = np.diff(best_exports_mw(own_price)[1], prepend=50)
        assert np.abs(changes_mw).max() <= RAMP_MW + 1e-9


def test_an_engines_own_prices_count_only_as_far_as_the_steps_taken_bear_them_out() -> None:
    own_price = np.full((2, 3), 43.0)
    answer = WholePlan(Plan("", {}, {}, {}), best_exports_mw(own_price), own_price)
    assert (BIDDING.prices(answer, has_network=True) == own_price).all()
    assert BIDDING.prices(replace(answer, prices=0 * own_price), has_network=True)[0, 0] > PRICE


@pytest.mark.parametrize("own_price", [30.0, 39.5, 43.0])
def test_the_steps_taken_show_one_price_on_all_ties(own_price: float) -> None:
    answer = WholePlan(Plan("", {}, {}, {}), best_exports_mw(np.full((2, 3), own_price)))
    prices = BIDDING.prices(answer, has_network=True)
    assert (prices[0] == prices[1]).all()
    assert prices[0, 0] == pytest.approx(own_price, abs=abs(own_price - PRICE) * 0.9)
