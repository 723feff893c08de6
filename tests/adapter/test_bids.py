import numpy as np
import pytest
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.planner import Bids
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.common.solver_interface import earnings
from tieline.study import load_study

from tests.adapter.example import EXAMPLE


def test_an_engine_gets_the_bids_that_the_method_made() -> None:
    inputs, random = AreaInputs.from_study(load_study(EXAMPLE), "valley"), np.random.default_rng(1)
    planner = OwnPlanner(inputs)
    edges_mw = np.sort(random.uniform(-25, 25, (2, 8, 6)))
    prices = -np.sort(-random.uniform(20, 90, (2, 8, 5)))
    bids = Bids(edges_mw, prices, base_mw=edges_mw.mean(axis=-1))
    call, answer = bids.call(planner.ties, 10), planner.plan(bids, 10)

    assert [bid.min_mw for bid in call.bids["pass"]] == pytest.approx(edges_mw[0, :, 0])
    assert [bid.max_mw for bid in call.bids["tunnel"]] == pytest.approx(edges_mw[1, :, -1])
    earned = bids.earnings(answer.exports_mw)
    assert earnings(call, dict(zip(call.bids, answer.exports_mw, strict=True))) == pytest.approx(
        earned
    )
    verdict = validate(inputs, answer.plan)
    assert verdict.valid
    assert verdict.cost is not None
    assert answer.bound == pytest.approx(verdict.cost - earned, rel=1e-3)
