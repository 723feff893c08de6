"""The plain model stands in when the column solver fails."""

from itertools import product
from multiprocessing import get_context
from typing import NoReturn
from unittest.mock import patch

import numpy as np
import pytest
from tieline.solvers.backed import BackedDispatcher, BackedRelaxation
from tieline.solvers.columns import ColumnRelaxation, fill_cache
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.program import SolverError
from tieline.v1.border_pb2 import Answer, BoundTask, PriceTask

from tests.area.tasks.test_responder import ask, terms
from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_relaxation import LARGE_SEED, nothing_fixed
from tests.waiting import PATIENCE_S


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


def solve_with_a_spoilt_dual(spoilt: float) -> None:
    prices = Coupling.prices
    stand_ins = (BackedRelaxation, PlainRelaxation), (BackedDispatcher, ColumnRelaxation)
    for seed, (solver, stand_in) in product(range(7), stand_ins):
        problem = random_area(rng := np.random.default_rng(seed))
        call = random_terms(rng, problem), nothing_fixed(problem)
        backed, expected = solver(problem), stand_in(problem).solve(*call).objective

        def spoil(coupling, duals, backed=backed, failing=backed._fast):
            return prices(coupling, np.r_[spoilt, duals[1:]] if backed._fast is failing else duals)

        with patch.object(Coupling, "prices", spoil):
            assert backed.solve(*call).objective == pytest.approx(expected, rel=1e-3)


@pytest.mark.parametrize("spoilt", [np.nan, np.inf])
def test_a_price_that_is_no_number_is_a_failure_and_no_endless_loop(spoilt: float) -> None:
    fill_cache()
    with get_context("spawn").Pool(1) as apart:  # Nothing interrupts compiled code.
        apart.apply_async(solve_with_a_spoilt_dual, [spoilt]).get(PATIENCE_S)
