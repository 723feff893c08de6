"""The plain model stands in when the column solver fails."""

from typing import NoReturn

import pytest
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.program import SolverError
from tieline.v1.border_pb2 import Answer, BoundTask, PriceTask

from tests.area.tasks.test_responder import ask, terms


def test_a_run_goes_on_when_the_column_solver_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail(*_: object) -> NoReturn:
        raise SolverError

    monkeypatch.setattr(ColumnRelaxation, "solve", fail)
    monkeypatch.setattr(ColumnRelaxation, "bound", fail)
    priced = ask(price=PriceTask(terms=terms(15)))
    assert list(priced.answer.exports_mw) == pytest.approx([15, 15])
    bounded = ask(priced, bound=BoundTask(multipliers=[-10, -10]))
    assert bounded.answer.status == Answer.STATUS_SOLVED
