"""Compiling ahead of time, so that no run has to wait for it."""

import numpy as np

from tieline.solvers.columns.take_turns import compile_in_turn
from tieline.solvers.periods.dispatch import Charges, Dispatch, steps_mw
from tieline.solvers.periods.grid import Grid
from tieline.solvers.periods.search import Search
from tieline.solvers.problem import AreaProblem, Startup, Unit
from tieline.solvers.relaxation import prices_only


def fill_cache() -> None:
    """Compile everything, or load it from numba's cache."""
    compile_in_turn(_start_a_unit)


def _start_a_unit() -> None:
    one, no = np.ones(1), np.zeros(1, np.bool_)
    startups = (Startup(0, 1, 1, ~no, no),)
    unit = Unit("unit", 0, 1, 1, 0, 0, 1, 1, 1, 1, 0 * one, one, startups, False, 0, no, no)
    area = AreaProblem(1, one, 0 * one, one, lines=(), units=(unit,), renewables=(), ties=())
    terms, dispatch = prices_only(np.zeros((0, 1)), shortfall_price=100), Dispatch(Grid(area, 1))
    dispatch.solve(terms, Charges.full(terms, np.zeros((1, 0, 0)), steps_mw(1, 10)), no[None])
    Search(dispatch).improve(1.0, 0, np.random.default_rng(0))
