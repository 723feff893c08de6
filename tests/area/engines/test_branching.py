"""Bounds and dives that branch, in small areas with networks."""

from dataclasses import replace
from itertools import product
from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.branching import whole_unit_bound
from tieline.area.engines.dive import Diver, Node
from tieline.area.engines.recommit import advance_and_mend
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Networks, Settings, generate
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.relaxation import FREE, prices_only
from tieline.study import load_study


@pytest.fixture(scope="module")
def divers(tmp_path_factory: pytest.TempPathFactory) -> list[Diver]:
    folder: Path = tmp_path_factory.mktemp("areas") / "study"
    generate(folder, replace(Settings(6, (8, 12), periods=6, seed=1), networks=Networks.ALL))
    study, found = load_study(folder), []
    for name, price in product(study.areas, (10.0, 40.0)):
        problem = build_problem(AreaInputs.from_study(study, name))
        prices = prices_only(np.full((len(problem.ties), problem.periods), -price), 1e5)
        found.append(Diver(ColumnRelaxation(problem), problem, prices, seed=0))
    return found


def root_of(diver: Diver) -> Node:
    return diver.solve(np.full((len(diver.problem.units), diver.problem.periods), FREE, np.int8))


def test_the_bound_rises_above_the_relaxation_but_never_above_a_plan(divers: list[Diver]) -> None:
    raised = 0
    for diver in divers:
        root, problem = root_of(diver), diver.problem
        best = diver.search(root, np.inf, solves=300)
        assert best
        bound = whole_unit_bound(ColumnRelaxation, problem, diver.terms, 0, np.inf)
        assert root.objective - root.share(1e-5) <= bound <= best.objective + root.share(1e-7)
        raised += bound > root.objective + root.share(1e-3)
    assert raised


def test_backtracking_mends_some_dives_and_spoils_none(divers: list[Diver]) -> None:
    gains = []
    for diver in divers:
        root = root_of(diver)
        plain, careful = diver.advance(root), advance_and_mend(diver, root, 0, backtracks=True)
        assert careful.integral
        gains.append((plain.objective - careful.objective) / root.share(1))
    assert min(gains) > -1e-4
    assert max(gains) > 1e-3
