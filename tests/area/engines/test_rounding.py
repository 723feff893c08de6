"""Rounding that learns from the roundings that it has tried."""

import numpy as np
from tieline.area.engines.rounding import Rounder
from tieline.area.engines.terms import TermsReader
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.relaxation import FREE, ON
from tieline.v1.border_pb2 import ConfirmTask, Task

from tests.area.engines.test_surplus import NOON, PERIODS, sunny_area


def test_a_unit_that_is_mostly_on_is_rounded_off_once_that_has_left_a_surplus() -> None:
    problem, zeros = sunny_area(), [0] * PERIODS
    task = ConfirmTask(targets_mw=zeros, multipliers=zeros, premiums=[10_000] * PERIODS)
    terms = TermsReader.of(problem).exact(Task(confirm=task, typical_price=10))
    solver, fixings = ColumnRelaxation(problem), np.full((2, PERIODS), [[ON], [FREE]], np.int8)
    rounder = Rounder(problem, solver.solve(terms, fixings), np.array([1]))

    fixings[1] = first = rounder.improved(rounder.at(0.5))
    rounder.learn(first, solver.solve(terms, fixings))

    assert first[0, NOON]
    assert not rounder.improved(first)[0, NOON]
