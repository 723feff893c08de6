"""The plain model stands in when the column solver fails."""

from typing import NoReturn

import numpy as np
import pytest
from tieline.solvers.backed import BackedDispatcher
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.program import SolverError
from tieline.v1.border_pb2 import Answer, BoundTask, PriceTask

from tests.area.tasks.test_responder import ask, terms
from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import LARGE_SEED, nothing_fixed


def test_a_run_goes_on_when_the_column_solver_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail(*_: object) -> NoReturn:
        raise SolverError

    monkeypatch.setattr(ColumnRelaxation, "solve", fail)
    monkeypatch.setattr(ColumnRelaxation, "bound", fail)
    priced = ask(price=PriceTask(terms=terms(15)))
    assert list(priced.answer.exports_mw) == pytest.approx([15, 15])
    bounded = ask(priced, bound=BoundTask(multipliers=[-10, -10]))
    assert bounded.answer.status == Answer.STATUS_SOLVED


def test_a_dive_goes_on_when_the_dispatch_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    rng = np.random.default_rng(LARGE_SEED)
    problem = random_area(rng)
    call = random_terms(rng, problem), nothing_fixed(problem)
    monkeypatch.delattr(Dispatcher, "solve")
    expected = ColumnRelaxation(problem).solve(*call).objective
    assert BackedDispatcher(problem).solve(*call).objective == pytest.approx(expected)
