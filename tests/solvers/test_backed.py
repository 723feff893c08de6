"""The plain model stands in when the column solver fails."""

from typing import NoReturn

import pytest
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.program import SolverError
from tieline.v1.border_pb2 import Answer, Task

from tests.area.test_responder import ask


def test_a_run_goes_on_when_the_column_solver_fails(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail(*_: object) -> NoReturn:
        raise SolverError

    monkeypatch.setattr(ColumnRelaxation, "solve", fail)
    monkeypatch.setattr(ColumnRelaxation, "bound", fail)
    priced = ask(Task.KIND_PRICE, 15)
    assert list(priced.answer.exports_mw) == pytest.approx([15, 15])
    assert ask(Task.KIND_BOUND, 0, after=priced).answer.status == Answer.STATUS_SOLVED
