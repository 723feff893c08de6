"""Piecewise-linear costs."""

import numpy as np
from tieline.solvers.columns.curves import Curves


def test_widening_one_variable_leaves_the_bounds_of_the_others_exact() -> None:
    curves = Curves.linear(np.array([0, -1119.69]), np.array([1, 1119.69]))
    huge_mw = 1e12 / 3
    wide = curves.widened(
        np.array([0]), np.full((1, 2), huge_mw), np.array([[-1.0, 1]]), np.array([huge_mw])
    )
    assert (wide.start[-1], wide.end[-1]) == (-1119.69, 1119.69)
