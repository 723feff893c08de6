"""The requests that find an own solver's price stay within the accepted limits."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from tieline.area.engines.own.model import OwnAnswer, OwnModel
from tieline.area.engines.own.rents import rents_at_limits
from tieline.area.engines.planner import Bids
from tieline.area.engines.probing import probed_prices
from tieline.area.model.inputs import AreaInputs
from tieline.solvers.relaxation import Terms

from tests.negotiation.test_own_solvers_prices import valleys

pytestmark = pytest.mark.usefixtures("named_engines")


@pytest.mark.parametrize(
    ("last_mw", "limits_mw", "allowed_mw"),
    [
        (210, (0, 0), (-1, 1)),  # The plan is from before the tie was closed.
        (210, (50, 50), (0, 50)),
        (100, (100, 100), (0, 100)),
        (-100, (-100, -99), (-100, 0)),
    ],
)
def test_an_engine_is_offered_no_flow_beyond_the_limits(
    last_mw: float, limits_mw: tuple[float, float], allowed_mw: tuple[float, float]
) -> None:
    def refuse(bids: Bids) -> None:
        assert allowed_mw[0] <= bids.edges_mw.min() < bids.edges_mw.max() <= allowed_mw[1]
        raise InterruptedError

    limits = np.reshape(limits_mw, (2, 1, 1)).astype(float)
    with pytest.raises(InterruptedError):
        probed_prices(refuse, np.array([[last_mw]], float), limits, np.zeros((1, 1)), 10)  # type: ignore[arg-type]


@pytest.mark.parametrize(
    ("tie", "mw"),
    [({"limit_mw": -100, "reverse_limit_mw": 100}, -100), ({"ramp_mw": 0}, -99.9)],
)
def test_a_solver_is_offered_no_flow_beyond_the_limits(
    tie: dict[str, Any], mw: float, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    study = valleys(tmp_path, 1, 400, 50, flow_t0_mw=mw, **tie)
    model, found, solve = OwnModel(AreaInputs.from_study(study, "a")), [], OwnModel.solve

    def recorded(*arguments: Any, **options: Any) -> OwnAnswer:
        answer = solve(*arguments, **options)
        found.append(answer.exports_mw.min())
        return answer

    monkeypatch.setattr(OwnModel, "solve", recorded)
    at = np.full((1, 3), float(mw))
    terms = Terms(at, np.zeros((1, 3)), np.ones((1, 3)), np.ones(3), 0, 1e5)
    rents = rents_at_limits(model, terms, at)
    assert min(found) >= -100 - 1e-6
    assert rents == pytest.approx(np.full((1, 3), -400), rel=0.05)
