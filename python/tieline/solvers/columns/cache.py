"""Compiling ahead of time, so that no run has to wait for it."""

from dataclasses import replace

import numpy as np

from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.dispatch.meshed import MeshedDispatcher
from tieline.solvers.columns.equilibrium import Equilibrium
from tieline.solvers.columns.first_order.relaxation import FirstOrderRelaxation
from tieline.solvers.columns.relaxation import ColumnRelaxation
from tieline.solvers.columns.sparse import Block, Sparse
from tieline.solvers.columns.take_turns import compile_in_turn
from tieline.solvers.problem import (
    MANY_STORES,
    AreaProblem,
    Component,
    Quantity,
    Rule,
    Startup,
    Unit,
)
from tieline.solvers.relaxation import FREE, OFF, prices_only


def fill_cache() -> None:
    """Compile everything, or load it from numba's cache."""
    compile_in_turn(_solve_smallest_area)


def _solve_smallest_area() -> None:
    one, no = np.ones(1), np.zeros(1, np.bool_)
    unit = Unit(
        name="unit",
        bus=0,
        minimum_mw=1,
        maximum_mw=1,
        ramp_up_mw=0,
        ramp_down_mw=0,
        startup_limit_mw=1,
        shutdown_limit_mw=1,
        min_up_periods=1,
        min_down_periods=1,
        curve_mw=0 * one,
        curve_cost=one,
        startups=(Startup(cost=0, min_lag=1, max_lag=1, always_open=~no, opened_by_stop=no),),
        initially_on=False,
        initial_mw=0,
        must_be_on=no,
        must_be_off=no,
    )
    area = AreaProblem(1, one, 0 * one, one, lines=(), units=(unit,), renewables=(), ties=())
    ColumnRelaxation(area).bound(np.zeros((0, 1)), shortfall_price=100)
    # The unit is off at first, so that it takes a move to start it.
    terms, dispatcher = prices_only(np.zeros((0, 1)), shortfall_price=100), Dispatcher(area)
    for state in (OFF, FREE):
        dispatcher.solve(terms, np.full((1, 1), state, np.int8))
    MeshedDispatcher(area).solve(terms, np.full((1, 1), OFF, np.int8))
    FirstOrderRelaxation(area).bound(np.zeros((0, 1)), shortfall_price=100)
    equilibrium = Equilibrium(area, typical_price=1.0)
    for _ in range(2):  # the second is a twin's
        equilibrium.bound(np.zeros((0, 1)), shortfall_price=100)
    _solve_many_stores(area)
    matrix, every = Sparse.of(1, 1, Block.filled(np.arange(1), np.arange(1), 1)), ~no
    matrix.only(every, every).above(matrix)  # as when lines are watched


def _solve_many_stores(area: AreaProblem) -> None:
    one = np.ones(1)
    store = Component("store", {"out": Quantity(0 * one, one, supply_mw=1)}, (Rule({"out": 1}),))
    area = replace(area, demand_mw=50 * one, components=(store,) * MANY_STORES)  # short, so hard
    terms = prices_only(np.zeros((0, 1)), shortfall_price=100)
    Dispatcher(area).solve(terms, np.full((1, 1), OFF, np.int8))
