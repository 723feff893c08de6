from dataclasses import replace

import numpy as np
import pytest
from tieline.area.engines import recommit
from tieline.area.engines.dive import Diver
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.solvers.columns import ColumnRelaxation

from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import LARGE_SEED, nothing_fixed


def test_a_large_network_is_never_given_to_highs(monkeypatch: pytest.MonkeyPatch) -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    settings = replace(DEFAULT_SETTINGS, large_network_buses=len(problem.load_share))
    terms = random_terms(rng, problem)
    diver = Diver(ColumnRelaxation(problem), problem, terms, seed=0, settings=settings)
    plan = diver.advance(diver.solve(nothing_fixed(problem))).solution
    monkeypatch.delattr(recommit, "PlainRelaxation")
    on = recommit.recommit_exactly(diver, plan, np.ones(problem.periods, bool), seed=0)
    assert (on == plan.on).all()
