"""An area's offer to the others, and its best unit commitment against their bids."""

import numpy as np

from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.terms import TermsReader
from tieline.common.arrays import Bools, Floats
from tieline.solvers.plain.net_bids import NetBids, commit_against
from tieline.solvers.plain.search import Effort
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import Fixings, Solver, prices_only
from tieline.v1.border_pb2 import Task


def makes_offers(problem: AreaProblem, settings: SearchSettings) -> bool:
    units, buses = len(problem.units), len(problem.load_share)
    return units < settings.offering_units and buses < settings.offering_buses


def net_exports_mw(solver: Solver, reader: TermsReader, task: Task, fixings: Fixings) -> Floats:
    """What the area exports at each of the task's levels of price, [level, period]."""
    multipliers = reader.table(task.offer.multipliers)
    levels = multipliers - np.reshape(task.offer.shifts, (-1, 1, reader.shape[1]))
    # No price may be worth a shortfall.
    shortfall_price = max(reader.shortfall_price(task), 3 * np.abs(levels).max(initial=0))
    solutions = (solver.solve(prices_only(level, shortfall_price), fixings) for level in levels)
    return np.array([solution.exports_mw.sum(axis=0) for solution in solutions])


def commit_against_bids(
    problem: AreaProblem, task: Task, fixings: Fixings, on: Bools, settings: SearchSettings
) -> Bools:
    """Return `on` unless HiGHS finds a clearly cheaper unit commitment under the fixings."""
    by_period = -1, problem.periods
    bids = NetBids(
        multipliers=np.reshape(task.offer.multipliers, by_period),
        edges_mw=np.reshape(task.offer.bids.edges_mw, by_period),
        shifts=np.reshape(task.offer.bids.shifts, by_period),
    )
    effort = Effort(
        min(settings.bids_search_s, task.search_seconds or np.inf), settings.bids_gap_share
    )
    return commit_against(problem, bids, fixings, on, effort)
