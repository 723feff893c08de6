from dataclasses import replace

import numpy as np
import pytest
from tieline.area.model.build import build_problem
from tieline.solvers.columns import ColumnRelaxation
from tieline.solvers.outlets import with_outlets
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import FREE

from tests.area.test_shortages import short_area
from tests.solvers.columns.cases import random_area, random_terms


def test_a_unit_behind_a_weak_line_pays_nearly_all_of_its_fixed_cost():
    line = {"from": "plant", "to": "town", "reactance": 1, "limit_mw": 40}
    network = {"load_share": {"plant": 0, "town": 1}, "lines": {"weak": line}}
    places = {"generator_bus": {"g": "plant", "w": "plant"}}
    problem = build_problem(short_area(demand=40, network=network | places))
    (unit,) = problem.units
    problem = replace(problem, units=(replace(unit, curve_cost=unit.curve_cost + 1000),))
    loose, tight = (
        ColumnRelaxation(each).bound(np.zeros((1, 6)), 1e6) / (6 * 1400)
        for each in (problem, with_outlets(problem, 2))
    )
    assert loose < 0.7
    assert tight == pytest.approx((400 + 1000 * 40 / 44) / 1400)  # the outlet has 4 MW of slack


def test_no_output_that_the_network_allows_costs_more():
    bent = 0
    for seed in range(150):
        rng = np.random.default_rng(seed)
        problem = random_area(rng)
        free = np.full((len(problem.units), problem.periods), FREE, np.int8)
        solution = PlainRelaxation(problem).solve(random_terms(rng, problem), free)
        allowed_mw = solution.output_mw[:, solution.shortfall_mw < 1e-6]
        units = zip(problem.units, with_outlets(problem, 2).units, allowed_mw, strict=True)
        for old, new, mw in units:
            bent += new is not old and len(mw) > 0
            costs = [np.interp(mw - u.minimum_mw, u.curve_mw, u.curve_cost) for u in (old, new)]
            assert costs[1] == pytest.approx(costs[0])
    assert bent
