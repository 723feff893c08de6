import highspy
import numpy as np
import pytest
from highspy import HighsModelStatus as Status
from tieline.solvers.builder import Builder
from tieline.solvers.program import InfeasibleError, Program, SolverError, load_highs, run_highs


def merit_order(demand_mw: float) -> Program:
    builder = Builder()
    outputs = builder.variables(3, upper=10, cost=[30, 10, 20])
    builder.add(builder.rows((), demand_mw, demand_mw), outputs)
    return Program(builder, money_unit=0.25)


def misreport(monkeypatch: pytest.MonkeyPatch, program: Program, verdicts: list[Status]) -> None:
    truth = program.highs.getModelStatus
    monkeypatch.setattr(
        program.highs, "getModelStatus", lambda: verdicts.pop() if verdicts else truth()
    )


def test_answers_are_in_currency_whatever_the_unit_of_money() -> None:
    program = merit_order(15)
    for money_unit in (0.25, 1000):
        program.set_money_unit(money_unit)
        optimum = program.solve()
        assert optimum.objective == pytest.approx(200)
        assert optimum.duals == pytest.approx([20])


def test_an_infeasible_programme_can_be_mended() -> None:
    program = merit_order(31)
    with pytest.raises(InfeasibleError):
        program.solve()
    program.set_bounds(np.array([0]), 0, 11)
    assert program.solve().values == pytest.approx([11, 10, 10])


def test_a_solve_without_a_sure_verdict_is_tried_again(monkeypatch: pytest.MonkeyPatch) -> None:
    program = merit_order(15)
    misreport(monkeypatch, program, [Status.kUnknown, Status.kInfeasible, Status.kUnknown])
    assert program.solve().objective == pytest.approx(200)

    misreport(monkeypatch, program, [Status.kUnknown] * 4)
    with pytest.raises(SolverError):
        program.solve()


def test_highs_runs_after_other_code_has_sized_its_thread_pool() -> None:
    highspy.Highs.resetGlobalScheduler(True)
    for threads in (3, 1):
        highs = load_highs(highspy.HighsLp(), threads)
        highs.addVar(0, 1)
        run_highs(highs)
        assert highs.getModelStatus() == highspy.HighsModelStatus.kOptimal
