"""When the built-in engine spends a search on a target that it misses."""

from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.dive import Diver
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Networks, Settings, generate
from tieline.solvers.relaxation import FREE
from tieline.study import load_study
from tieline.v1.border_pb2 import ConfirmTask, FixTask, QuoteTask, Task

from tests.ablated import SEARCH_SETTINGS


@pytest.mark.heuristic
def test_a_missed_market_flow_costs_a_search_only_once_the_flows_have_not_followed_it(
    tmp_path: Path,
) -> None:
    settings = Settings(3, (12, 16), 6, 6, seed=3, networks=Networks.ALL, buses=8, reactances=True)
    generate(tmp_path / "study", settings)
    inputs = AreaInputs.from_study(load_study(tmp_path / "study"), "northmarch")
    engine, ties = BuiltinEngine(inputs, "default", SEARCH_SETTINGS), len(inputs.brief.ties)
    quote = Task(quote=QuoteTask(targets_mw=np.zeros(engine.terms.shape).flat))
    free = np.full((engine.decisions, settings.periods), FREE, np.int8)
    _, plan = engine.fix(engine.terms.of_quote(quote), free, FixTask(share=1), np.inf)
    targets_mw, premiums = plan.exports_mw.copy(), np.full(engine.terms.shape, 1e3)
    targets_mw[ties], premiums[ties:] = targets_mw[ties] + 5, 0.1

    def solves(seed: int) -> int:
        task = ConfirmTask(
            targets_mw=targets_mw.flat,
            multipliers=plan.multipliers.flat,
            premiums=premiums.flat,
            seed=seed,
        )
        terms = engine.terms.exact(Task(typical_price=30, confirm=task))
        with patch.object(Diver, "solve", autospec=True, side_effect=Diver.solve) as solve:
            engine.nearest_plan(terms, plan.on > 0.5, task, np.inf)
        return solve.call_count

    assert solves(seed=0) == 1 < solves(seed=5)
