"""Rounding a large fleet of real units, many of which are small."""

from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.dive import Diver
from tieline.area.engines.terms import TermsReader
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.generate import Fleet, Networks, Settings
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.relaxation import FREE
from tieline.study import load_study
from tieline.v1.border_pb2 import QuoteTask, Task

from tests.ablated import SEARCH_SETTINGS
from tests.catalogue import FEASIBLE


@pytest.mark.heuristic
def test_a_large_fleet_is_rounded_in_few_solves_and_at_little_cost(tmp_path: Path) -> None:
    settings = Settings(areas=2, generators=(400, 400), fleet=Fleet.CA, networks=Networks.NONE)
    FEASIBLE["plain"](settings).write(tmp_path / "study")
    study = load_study(tmp_path / "study")
    problem = build_problem(AreaInputs.from_study(study, next(iter(study.areas))))
    opening = Task(quote=QuoteTask(targets_mw=[0] * (len(problem.ties) * problem.periods)))
    terms = TermsReader.of(problem).of_quote(opening)
    diver = Diver(ColumnRelaxation(problem), problem, terms, seed=0, settings=SEARCH_SETTINGS)

    root = diver.solve(np.full((len(problem.units), problem.periods), FREE, np.int8))
    node = diver.advance(root)

    assert not root.integral
    assert node.integral
    assert diver.solves <= 15
    assert node.objective - root.objective <= root.share(1e-3)
