"""Ties, renewables and reliefs: what covers demand or reserve, other than a unit."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import sum_rows_by_index
from tieline.solvers.columns.sparse import Block
from tieline.solvers.penalty import FIRST_BREAKPOINT_MW
from tieline.solvers.problem import AreaProblem, Renewable, TieEnd
from tieline.solvers.relaxation import Terms


class Sources:
    """Their variables, and the rows that only they appear in.

    variables  exports [tie, period]; then renewables, [site, period], a site for each bus with any;
               then reliefs, [relief, period]
    own rows   net export [period]; then the ties' ramps
    """

    def __init__(self, problem: AreaProblem) -> None:
        self._periods = periods = problem.periods
        self.export_limits_mw = _limits(problem.ties, periods)
        self._renewable_limits_mw = _limits(problem.renewables, periods)
        sites, self._site = np.unique([r.bus for r in problem.renewables], return_inverse=True)
        self._site_limits_mw = np.array(
            [sum_rows_by_index(self._site, each, len(sites)) for each in self._renewable_limits_mw]
        )
        bus = np.append([tie.bus for tie in problem.ties], sites).astype(np.int64)
        # Where each export and renewable enters a flat [bus, period], and which way.
        self.place = (bus[:, None] * periods + np.arange(periods)).ravel()
        self._exports = len(problem.ties) * periods
        self.sign = np.where(np.arange(len(self.place)) < self._exports, -1.0, 1.0)

        # Relief of demand is spread like the load, so it enters no bus and loads no line.
        reliefs = problem.reliefs
        self._most_relief_mw = np.reshape([each.maximum_mw for each in reliefs], (-1, periods))
        self._relief_prices = np.repeat([float(each.price) for each in reliefs], periods)
        needs = np.array([each.need for each in reliefs], np.int64)
        rows = (needs[:, None] * periods + np.arange(periods)).ravel()
        self.relief_rows = Block.filled(rows, len(self.place) + np.arange(len(rows)), 1)

        exports = np.arange(self._exports)
        ramp_rows, self._ramp_limits_mw = _ramps(problem.ties, periods)
        self.own_rows = [Block.filled(exports % periods, exports, 1)]
        self.own_rows += [block.moved(down=periods) for block in ramp_rows]
        self.own_row_count = periods + self._ramp_limits_mw.shape[1]

    def __len__(self) -> int:
        return len(self.place) + self._most_relief_mw.size

    def most_mw(self) -> float:
        """Return a bound on what they all move in any period."""
        limits_mw = np.concatenate([self.export_limits_mw, self._site_limits_mw], axis=1)
        return float((np.abs(limits_mw).sum(axis=(0, 1)) + self._most_relief_mw.sum(axis=0)).max())

    def curves(self, terms: Terms) -> Curves:
        """Return the curves of the variables."""
        limits_mw, weights = self.export_limits_mw, terms.tie_weights
        return Curves.stack(
            _steps(terms, limits_mw)
            or penalty_curves(
                terms.targets_mw, limits_mw, weights, terms.pin_price, terms.multipliers
            ),
            Curves.linear(*self._site_limits_mw),
            Curves.linear(0 * self._most_relief_mw, self._most_relief_mw, self._relief_prices),
        )

    def row_curves(self, terms: Terms) -> Curves:
        """Return the curves of the levels of the own rows."""
        targets_mw = terms.targets_mw.sum(axis=0)
        # Out of reach, or the net export would take the rents of the ties' limits.
        limits_mw = self.export_limits_mw.sum(axis=1) + np.array([[-1], [1]])
        return Curves.stack(
            penalty_curves(targets_mw, limits_mw, terms.net_weights, 0, np.zeros(self._periods)),
            Curves.linear(*self._ramp_limits_mw),
        )

    def by_tie(self, by_variable: Floats) -> Floats:
        return by_variable[: self._exports].reshape(-1, self._periods)

    def renewable_mw(self, values: Floats) -> Floats:
        """Share each site's output among its renewables, in proportion to their ranges."""
        site_mw = values[self._exports : len(self.place)].reshape(-1, self._periods)
        low, high = self._site_limits_mw
        used = np.divide(site_mw - low, high - low, out=np.zeros_like(low), where=high > low)
        low, high = self._renewable_limits_mw
        return np.asarray(low + np.clip(used, 0, 1)[self._site] * (high - low))

    def relief_mw(self, values: Floats) -> Floats:
        used_mw = values[len(self.place) : len(self)].reshape(-1, self._periods)
        return np.clip(used_mw, 0, self._most_relief_mw)


def _limits(items: Sequence[Renewable | TieEnd], periods: int) -> Floats:
    """Return [(minimum, maximum), item, period]."""
    limits = [[item.minimum_mw for item in items], [item.maximum_mw for item in items]]
    return np.array(limits, dtype=np.float64).reshape(2, len(items), periods)


def _ramps(ties: Sequence[TieEnd], periods: int) -> tuple[list[Block], Floats]:
    """Return the rows of the changes in the ties' exports, and their limits."""
    limits_mw = np.full((2, len(ties), periods), np.nan)
    for index, tie in enumerate(ties):
        if tie.ramp_mw is not None:
            limits_mw[:, index] = -tie.ramp_mw, tie.ramp_mw
            limits_mw[:, index, 0] += np.nan if tie.initial_mw is None else tie.initial_mw
    exports = np.flatnonzero(~np.isnan(limits_mw[0]))
    later = np.flatnonzero(exports % periods)
    rows = [
        Block.filled(np.arange(len(exports)), exports, 1),
        Block.filled(later, exports[later] - 1, -1),
    ]
    return rows, limits_mw.reshape(2, -1)[:, exports]


def _steps(terms: Terms, limits_mw: Floats) -> Curves | None:
    """Return the terms on the exports, if they are given as steps."""
    if terms.step_edges_mw is None or terms.step_slopes is None or not terms.targets_mw.size:
        return None
    kinks_mw = np.concatenate(terms.step_edges_mw)[:, 1:-1]
    slopes = terms.multipliers.reshape(-1, 1) + np.concatenate(terms.step_slopes)
    curves = Curves.table(kinks_mw, slopes, limits_mw[0], limits_mw[1], terms.targets_mw)
    at_targets = float(np.vdot(terms.multipliers, terms.targets_mw))
    return replace(curves, constant=curves.constant + at_targets)


def penalty_curves(
    targets_mw: Floats,
    limits_mw: Floats,
    weights: Floats,
    pin_price: float | Floats,
    multipliers: Floats,
) -> Curves:
    """Return the terms on a table of flows, on the same breakpoints as the plain model has."""
    reach_mw = np.abs(limits_mw - targets_mw).max(initial=FIRST_BREAKPOINT_MW)
    doublings = np.ceil(np.log2(reach_mw / FIRST_BREAKPOINT_MW))
    knots_mw = FIRST_BREAKPOINT_MW * 2 ** np.arange(doublings + 1)
    knots_mw = np.concatenate([-knots_mw[::-1], [0], knots_mw])
    middles_mw = (knots_mw[:-1] + knots_mw[1:]) / 2
    weight = weights.reshape(-1, 1)
    pin = np.broadcast_to(pin_price, targets_mw.shape).reshape(-1, 1)
    slopes = multipliers.reshape(-1, 1) + weight * middles_mw + pin * np.sign(middles_mw)
    # Without a weight, the only kink is at the target.
    kinks_mw = targets_mw.reshape(-1, 1) + knots_mw[1:-1] * (weight > 0)
    curves = Curves.table(kinks_mw, slopes, limits_mw[0], limits_mw[1], targets_mw)
    return replace(curves, constant=curves.constant + float((multipliers * targets_mw).sum()))
