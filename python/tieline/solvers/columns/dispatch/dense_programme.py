"""A dense coupling and the units' outputs as one programme, whose matrix is never written out."""

from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dispatch.programme import Section
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling, DenseRows
from tieline.solvers.columns.groups import sum_by_index
from tieline.solvers.columns.interior import path
from tieline.solvers.columns.interior.dense_normal import Matrix, halves
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Block, Sparse


def minimise(
    coupling: DenseCoupling, supply_mw: Floats, section: Section, money: float, *, is_again: bool
) -> Vertex | None:
    """The supply is that at the section's start. In the optimum, the coupling's variables and rows
    come first. The coupling is moved within its limits."""
    curves, shared = Curves.stack(coupling.curves, section.curves), coupling.vertex
    values = curves.within_limits(np.append(shared.values, section.start.values))
    first, feeds = len(shared.values), section.feeds
    coupling.vertex, own = replace(shared, values=values[:first]), values[first:]
    moved_mw = feeds.value * (own - section.start.values)[feeds.column]
    excess_mw = coupling.excess_mw(supply_mw + sum_by_index(feeds.row, moved_mw, len(supply_mw)))
    rows, size = section.rows, len(section.rhs)
    levels = sum(sum_by_index(each.row, each.value * own[each.column], size) for each in rows)
    lack = np.append(-excess_mw, section.rhs - levels)
    duals = np.append(shared.duals, section.start.duals)
    start = path.Start(values, duals, lack, is_again, path.TIGHT)
    equations = halves(_matrix(coupling, len(supply_mw), section), path.can_move(curves))
    return path.minimise(curves, coupling.squares.spread(len(values)), equations, start, money)


def _matrix(coupling: DenseCoupling, supplies: int, section: Section) -> Matrix:
    periods, sources = coupling.problem.periods, np.arange(coupling.sources)
    rows, first = len(coupling.vertex.duals), len(coupling.vertex.values)
    # An output also holds reserve in the next period, so reserve is entered directly.
    dense = DenseRows._make(np.delete(f, np.s_[periods : 2 * periods]) for f in coupling.dense_rows)
    feeds, reserves = section.feeds.moved(right=first), supplies - periods
    outputs, held = (Block(*(f[(feeds.row >= reserves) == r] for f in feeds)) for r in (0, 1))
    direct = Sparse.of(
        rows + len(section.rhs),
        first + len(section.start.values),
        coupling.direct_entries(),
        coupling.sources_reserve(),
        held.moved(down=periods - reserves),
        *(block.moved(rows, first) for block in section.rows),
    )
    node, period = np.divmod(np.append(supplies + sources, outputs.row), periods)
    is_used = np.bincount(node, minlength=coupling.factors.shape[1]) > 0
    place = np.full(direct.width, -1)
    place[np.append(sources, outputs.column)] = (is_used.cumsum() - 1)[node] * periods + period
    return Matrix(direct, place, coupling.factors[:, is_used], dense, periods)
