"""The bound from pockets, against branch and bound on the whole area."""

from dataclasses import replace

import numpy as np
import pytest
from tieline.solvers.backed import BackedRelaxation
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Line, Startup, Unit
from tieline.solvers.relaxation import FREE, ON, prices_only

from tests.solvers.columns.cases import random_area, random_terms
from tests.solvers.columns.test_equilibrium import with_store


def test_a_pocket_that_needs_a_tenth_of_a_unit_pays_for_all_of_it():
    ones = np.ones(3)
    never, curve_mw = ones < 0, np.array([0.0, 100])
    limits, starts = (0, 100, 100, 100, 100, 100, 1, 1), (Startup(0, 1, 1, ~never, never),)
    cheap = Unit("unit", 0, *limits, curve_mw, 10 * curve_mw, starts, True, 0, never, never)
    units = cheap, replace(cheap, bus=1), replace(cheap, bus=2, curve_cost=cheap.curve_cost + 500)
    lines = Line(0, 1, 1, 999 * ones), Line(1, 2, 1, 40 * ones)
    area = AreaProblem(3, 100 * ones, 0 * ones, np.array([0.5, 0, 0.5]), lines, units, (), ())
    solver = Equilibrium(area, typical_price=10)
    bound, gain = solver.pocket_bound(prices_only(np.zeros((0, 3)), 1e4), 0, 60)
    assert (solver.pocket_fixings(1, 60).T == [FREE, FREE, ON]).all()
    assert bound == pytest.approx(3 * (1000 + 50), rel=1e-3)
    assert bound + gain == pytest.approx(3 * (1000 + 500), rel=1e-3)


def test_the_bound_is_never_above_the_cheapest_plan():
    raised = 0
    for seed in range(30):
        rng = np.random.default_rng(seed)
        while len((area := random_area(rng)).lines) < 5 or len(area.units) < 6:
            pass
        area = replace(area, lines=area.lines[: 5 + seed % 2])
        area = replace(area, ties=tuple(replace(tie, loss_share=0.02) for tie in area.ties))
        area = with_store(area) if seed % 3 else area
        prices = prices_only(random_terms(rng, area).multipliers, 1e4)
        exact, free = PlainRelaxation(area), np.full((len(area.units), area.periods), FREE, np.int8)
        on = exact.commit(prices, free, 60, 0).on
        assert on is not None
        best = exact.solve(prices, on.astype(np.int8))
        if best.shortfall_mw.max() < 1e-6:
            bound, gain = BackedRelaxation(area).pocket_bound(prices, 0, 60)
            assert bound + gain <= best.objective + 1e-6 * best.cost + 1e-3, seed
            raised += gain > 1
    assert raised >= 3
