import numpy as np
import pytest
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.planner import Bids
from tieline.area.model.inputs import AreaInputs
from tieline.area.tasks.answers import round_up
from tieline.area.validator import validate
from tieline.common.solver_interface import earnings
from tieline.study import load_study

from tests.adapter.example import EXAMPLE, engines_study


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


def test_a_bound_may_be_any_of_numpys_numbers(tmp_path) -> None:
    study = engines_study(tmp_path, solver="tests.adapter.engine_gallery:SinglePrecision")
    planner = OwnPlanner(AreaInputs.from_study(load_study(study, only=["harbour"]), "harbour"))
    zeros = np.zeros((*planner.terms.shape, 1))
    bound = planner.plan(
        Bids(np.dstack([zeros - 5, zeros + 5]), zeros + 50, zeros[..., 0]), 10
    ).bound
    assert bound is not None
    assert round_up(bound) >= bound
