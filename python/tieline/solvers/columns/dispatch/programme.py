"""One linear programme from a Coupling and the sections that supply it."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dual_simplex import minimise
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.interior import path
from tieline.solvers.columns.interior.normal import halves
from tieline.solvers.columns.separable import Separable, Vertex
from tieline.solvers.columns.sparse import Block, Sparse

ROUNDING_PRICE = 1e-4  # in units of money, each a hundredth of the typical price


class Section(NamedTuple):
    """Variables with rows of their own. The last variables are the levels of those rows."""

    curves: Curves
    feeds: Block  # what each variable adds to a Coupling's supply
    rows: list[Block]
    rhs: Floats
    metric: float  # as in Separable
    start: Vertex
    prices: Floats  # of the variables, at the start
    periods: Ints | None  # of the rows, unless a variable spans many


class Step(NamedTuple):
    """Where the sections ended, and how much it took."""

    ends: list[Vertex]
    work: int  # on the matrix and its factors
    exchanges: int  # variables that entered the basis


def optimise(
    coupling: Coupling, supply_mw: Floats, sections: list[Section], money: float, *, is_again: bool
) -> Step:
    """Move the coupling to an optimum. The supply is that at the sections' starts.
    `is_again` says that they are an optimum of nearly the same programme."""
    for each in sections:
        moving_mw = each.feeds.value * each.start.values[each.feeds.column]
        supply_mw = supply_mw - sum_by_index(each.feeds.row, moving_mw, len(supply_mw))
    programme = _joined(coupling.programme(supply_mw), coupling.feed, sections)
    starts = [coupling.vertex, *(each.start for each in sections)]
    basic = np.concatenate([start.basic for start in starts])
    values = np.concatenate([start.values for start in starts])
    end, periods = None, [each.periods for each in sections if each.periods is not None]
    if coupling.problem.has_many_stores and len(periods) == len(sections):
        duals = np.concatenate([start.duals for start in starts])
        every = np.concatenate([coupling.row_periods(), *periods])
        end = _by_interior(programme, every, Vertex(values, basic, duals), money, is_again=is_again)
    if end is None:
        shared_prices = coupling.variable_prices(coupling.vertex.duals)
        prices = np.concatenate([shared_prices, *(each.prices for each in sections)])
        programme = _at_prices(programme, basic, prices, ROUNDING_PRICE * money)
        end = minimise(programme, basic, values, prices, money)

    widths, heights = np.cumsum([(len(s.values), len(s.duals)) for s in starts[:-1]], axis=0).T
    parts = np.split(end.values, widths), np.split(end.basic, widths), np.split(end.duals, heights)
    shared, *own = map(Vertex, *parts)
    coupling.move_to(shared)
    return Step(own, len(programme.matrix.value) + end.work, int((end.basic > basic).sum()))


def _by_interior(
    programme: Separable, periods: Ints, start: Vertex, money: float, *, is_again: bool
) -> Vertex | None:
    curves, matrix = programme.curves, programme.matrix
    in_rows, free = np.diff(matrix.start) > 0, path.can_move(curves)
    values = curves.within_limits(start.values)
    values = np.where(in_rows, values, curves.best_response(np.zeros(len(values))))
    lack = programme.rhs - matrix.times(values)
    begin = path.Start(values, start.duals, lack, is_again, path.LOOSE)
    equations = halves(matrix, free[in_rows[free]], periods)
    return path.minimise(curves, np.zeros((2, len(values))), equations, begin, money)


def _joined(base: Separable, feed: Sparse, sections: list[Section]) -> Separable:
    matrix, slacks = base.matrix, [base.slacks]
    for each in sections:
        rows = (block.moved(down=matrix.height) for block in each.rows)
        height = matrix.height + len(each.rhs)
        matrix = matrix.beside(
            Sparse.of(height, len(each.prices), feed.times_block(each.feeds), *rows)
        )
        slacks.append(np.arange(matrix.width - len(each.rhs), matrix.width))
    return Separable(
        Curves.stack(base.curves, *(each.curves for each in sections)),
        matrix,
        np.concatenate([base.rhs, *(each.rhs for each in sections)]),
        np.concatenate(slacks),
        np.concatenate([base.metric, *(np.full(len(each.rhs), each.metric) for each in sections)]),
    )


def _at_prices(programme: Separable, basic: Bools, prices: Floats, noise: float) -> Separable:
    """Let the simplex start from these prices, whatever has become of the costs since.

    A basis takes its duals from the slopes of its variables. So each that may be in it gets a
    segment of no width at its present price, which changes no cost.
    """
    curves, may_be_basic = programme.curves, basic.copy()
    may_be_basic[programme.slacks] = True
    may_be_basic[curves.variable[np.abs(curves.slope - prices[curves.variable]) <= noise]] = False
    unfit = np.flatnonzero(may_be_basic)
    none = np.zeros(len(unfit))
    return replace(
        programme, curves=curves.widened(unfit, none[:, None], prices[unfit, None], none)
    )
