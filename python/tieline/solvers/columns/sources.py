"""Ties, renewables, components and reliefs: what covers demand or reserve, other than a unit."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.component_rows import ComponentRows
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.groups import sum_rows_by_index
from tieline.solvers.columns.sparse import Block
from tieline.solvers.components import quantities
from tieline.solvers.losses import HULL_SLACK_MW, export_prices, loss_shares, on_planned_side
from tieline.solvers.penalty import FIRST_BREAKPOINT_MW
from tieline.solvers.problem import AreaProblem, Need, Renewable, TieEnd
from tieline.solvers.relaxation import Terms


class Sources:
    """Their variables, and the rows that only they appear in.

    variables  exports [lane, period]; what is burnt [lossy tie, period]; renewables [site, period],
               a site for each bus with any; components [quantity, period]; reliefs [relief, period]
    own rows   net export [period]; the ties' ramps; the hulls of the losses; the components' rules

    Each tie has a *lane*. If it has losses that one only exports, and a second imports. Each bears
    the terms on its own side of zero. So a loss takes one row, which is slack at a positive price.
    """

    def __init__(self, problem: AreaProblem) -> None:
        self._periods = periods = problem.periods
        self._ties, self._shares = len(problem.ties), loss_shares(problem.ties)
        self._lossy = lossy = np.flatnonzero(self._shares)
        self._tie = np.append(np.arange(self._ties), lossy)  # of each lane
        self._lane_limits_mw = limits_mw = _limits(problem.ties, periods)[:, self._tie]
        limits_mw[:, lossy] = limits_mw[:, lossy].clip(min=0)
        limits_mw[:, self._ties :] = limits_mw[:, self._ties :].clip(max=0)
        self._renewable_limits_mw = _limits(problem.renewables, periods)
        sites, self._site = np.unique([r.bus for r in problem.renewables], return_inverse=True)
        self._site_limits_mw = np.array(
            [sum_rows_by_index(self._site, each, len(sites)) for each in self._renewable_limits_mw]
        )
        self._components = ComponentRows(problem.components, periods)
        placed = quantities(problem.components)
        entries = [
            *((tie.bus, -1 - tie.loss_share) for tie in problem.ties),
            *((tie.bus, -1 + tie.loss_share) for tie in problem.ties if tie.loss_share),
            *((tie.bus, -1) for tie in problem.ties if tie.loss_share),
            *((bus, 1) for bus in sites),
            *((each.bus, each.supply_mw) for each in placed),
        ]
        bus, sign = np.array(entries, float).reshape(-1, 2).T
        # Where each variable but the reliefs enters a flat [bus, period], and with what factor.
        self.place, self.sign = _cells(bus.astype(np.int64), periods), sign.repeat(periods)
        enters = np.flatnonzero(self.sign)
        self.injections = Block(self.place[enters], enters, self.sign[enters])
        self._exports = len(self._tie) * periods
        self._first_site = self._exports + len(lossy) * periods
        self._first_quantity = self._first_site + len(sites) * periods
        self.chains = self._first_quantity + self._components.chains

        # Relief of demand is spread like the load, so it enters no bus and loads no line.
        reliefs = problem.reliefs
        self._most_relief_mw = np.reshape([each.maximum_mw for each in reliefs], (-1, periods))
        self._relief_prices = np.repeat([float(each.price) for each in reliefs], periods)
        self.placement = [*entries, *((-1, float(each.need == Need.DEMAND)) for each in reliefs)]
        needs = np.array([each.need for each in reliefs], np.int64)
        rows = _cells(needs, periods)
        reserve_mw = np.repeat([float(each.reserve_mw) for each in placed], periods)
        holds = np.flatnonzero(reserve_mw)
        self._largest_factors = np.abs([self.sign[self._first_quantity :], reserve_mw]).max(axis=0)
        self.need_rows = (  # what enters the balance or the reserve, but no bus
            Block.filled(rows, len(self.place) + np.arange(len(rows)), 1),
            Block(periods + holds % periods, self._first_quantity + holds, reserve_mw[holds]),
        )

        exports = np.arange(self._exports)
        ramp_rows, self._ramp_limits_mw, self.ramp_periods = _ramps(
            problem.ties, self._tie, periods
        )
        self.own_rows = [Block.filled(exports % periods, exports, 1)]
        self.own_rows += [block.moved(down=periods) for block in ramp_rows]
        self.tie_row_count = periods + self._ramp_limits_mw.shape[1]
        hull_rows, self._most_burnt_mw = self._loss_hulls()
        self.own_rows += [block.moved(down=self.tie_row_count) for block in hull_rows]
        first_rule = self.tie_row_count + self._most_burnt_mw.size
        self.own_rows.append(self._components.rows.moved(first_rule, self._first_quantity))
        self.own_row_count = first_rule + self._components.row_limits.shape[1]
        self.quantity_places = slice(self._first_quantity, len(self.place))
        self.quantities_at_rest, self.links = self._components.at_rest, self._components.links
        self.rule_count = self.own_row_count - first_rule

    def _loss_hulls(self) -> tuple[list[Block], Floats]:
        """Return the rows that keep all that a tie loses under the chord between its limits, and
        their upper limits. That much can be burnt while the tie is idle."""
        shares = self._shares[self._lossy]
        out_mw = HULL_SLACK_MW + self._lane_limits_mw[1, self._lossy]
        in_mw = HULL_SLACK_MW - self._lane_limits_mw[0, self._ties :]
        most_mw = 2 * shares * out_mw * in_mw / (out_mw + in_mw)
        rows = np.arange(most_mw.size)
        return [
            Block(rows, _cells(self._lossy, self._periods), (most_mw / out_mw).ravel()),
            Block(rows, self._ties * self._periods + rows, (-most_mw / in_mw).ravel()),
            Block.filled(rows, self._exports + rows, 1),
        ], most_mw

    def __len__(self) -> int:
        return len(self.place) + self._most_relief_mw.size

    def most_mw(self) -> float:
        """Return a bound on what they all move in any period."""
        components = self._components.limits * self._largest_factors
        by_quantity = components.reshape(2, -1, self._periods)
        limits_mw = np.hstack([self._lane_limits_mw, self._site_limits_mw, by_quantity])
        return float((np.abs(limits_mw).sum(axis=(0, 1)) + self._most_relief_mw.sum(axis=0)).max())

    def curves(self, terms: Terms) -> Curves:
        """Return the curves of the variables."""
        low, high = self._components.limits
        may_burn = terms.directions is None or terms.directions[self._lossy] == 0
        may_burn &= terms.may_burn and not np.any(
            terms.pin_price
        )  # A search for a plan must not count on it.
        return Curves.stack(
            self._lane_curves(terms),
            Curves.linear(0 * self._most_burnt_mw, self._most_burnt_mw * may_burn),
            Curves.linear(*self._site_limits_mw),
            Curves.linear(low, high, self._components.prices),
            Curves.linear(0 * self._most_relief_mw, self._most_relief_mw, self._relief_prices),
        )

    def _lane_curves(self, terms: Terms) -> Curves:
        limits_mw, lossy = self._lane_limits_mw, self._lossy
        if not len(lossy):
            return _export_curves(terms, slice(None), limits_mw)
        if terms.directions is not None:
            limits_mw = limits_mw.copy()
            outward, inward = limits_mw[:, lossy], limits_mw[:, self._ties :]
            limits_mw[1, lossy] = np.where(terms.directions[lossy] < 0, outward[0], outward[1])
            inward[0] = np.where(terms.directions[lossy] > 0, inward[1], inward[0])
        curves = _export_curves(terms, self._tie, limits_mw)
        idle_mw = np.zeros((2, len(lossy), self._periods))
        counted_twice = _export_curves(terms, lossy, idle_mw).cost(idle_mw[0].ravel())
        return replace(curves, constant=curves.constant - counted_twice)

    def row_curves(self, terms: Terms) -> Curves:
        """Return the curves of the levels of the own rows."""
        targets_mw = terms.targets_mw.sum(axis=0)
        # Out of reach, or the net export would take the rents of the ties' limits.
        limits_mw = self._lane_limits_mw.sum(axis=1) + np.array([[-1], [1]])
        return Curves.stack(
            penalty_curves(
                targets_mw, limits_mw, terms.net_weights, 0, np.zeros(self._periods), terms.fineness
            ),
            Curves.linear(*self._ramp_limits_mw),
            Curves.linear(0 * self._most_burnt_mw - 1, self._most_burnt_mw),
            Curves.linear(*self._components.row_limits),
        )

    @property
    def lanes(self) -> int:
        return len(self._tie)

    def exports_mw(self, values: Floats) -> Floats:
        exports_mw, inward_mw = self._lanes_mw(values)
        exports_mw[self._lossy] += inward_mw
        return exports_mw

    def burnt_mw(self, values: Floats) -> Floats | None:
        if not len(self._lossy):
            return None
        both_ways_mw, inward_mw = self._lanes_mw(values)
        both_ways_mw[self._lossy] = np.minimum(both_ways_mw[self._lossy], -inward_mw)
        burnt_mw = 2 * self._shares * both_ways_mw
        burnt_mw[self._lossy] += values[self._exports : self._first_site].reshape(inward_mw.shape)
        return burnt_mw

    def _lanes_mw(self, values: Floats) -> list[Floats]:
        lanes_mw = values[: self._exports].reshape(-1, self._periods).clip(*self._lane_limits_mw)
        return np.split(lanes_mw, [self._ties])

    def marginal_cost(
        self, values: Floats, own_prices: Floats, bus_prices: Floats, terms: Terms
    ) -> Floats:
        """Return [tie, period], from what one more of each variable is worth to the area."""
        cost = -own_prices[: self._exports].reshape(-1, self._periods)
        if not len(self._lossy):
            return cost
        outward, inward = cost[: self._ties], cost[: self._ties].copy()
        inward[self._lossy] = cost[self._ties :]
        paid = terms.tie_weights * terms.targets_mw - terms.multipliers
        exports_mw = self.exports_mw(values)
        cost = export_prices(outward, inward, exports_mw, paid)
        return on_planned_side(cost, bus_prices, self._shares, exports_mw, terms)

    def quantities(self, values: Floats) -> Floats:
        own = values[self._first_quantity : len(self.place)]
        return np.clip(own, *self._components.limits).reshape(-1, self._periods)

    def own_cost(self, values: Floats) -> float:
        """Return what the components and the reliefs cost."""
        of_components = self._components.prices @ self.quantities(values).ravel()
        return float(of_components + self._relief_prices @ self.relief_mw(values).ravel())

    def renewable_mw(self, values: Floats) -> Floats:
        """Share each site's output among its renewables, in proportion to their ranges."""
        site_mw = values[self._first_site : self._first_quantity].reshape(-1, self._periods)
        low, high = self._site_limits_mw
        used = np.divide(site_mw - low, high - low, out=np.zeros_like(low), where=high > low)
        low, high = self._renewable_limits_mw
        return np.asarray(low + np.clip(used, 0, 1)[self._site] * (high - low))

    def relief_mw(self, values: Floats) -> Floats:
        used_mw = values[len(self.place) : len(self)].reshape(-1, self._periods)
        return np.clip(used_mw, 0, self._most_relief_mw)


def _cells(rows: Ints, periods: int) -> Ints:
    """Return the places of these rows of a flat [row, period]."""
    return (rows[:, None] * periods + np.arange(periods)).ravel()


def _limits(items: Sequence[Renewable | TieEnd], periods: int) -> Floats:
    """Return [(minimum, maximum), item, period]."""
    limits = [[item.minimum_mw for item in items], [item.maximum_mw for item in items]]
    return np.array(limits, dtype=np.float64).reshape(2, len(items), periods)


def _ramps(
    ties: Sequence[TieEnd], lane_ties: Ints, periods: int
) -> tuple[list[Block], Floats, Ints]:
    """Return the rows of the changes in the ties' exports, their limits and their periods."""
    limits_mw = np.full((2, len(ties), periods), np.nan)
    for index, tie in enumerate(ties):
        if tie.ramp_mw is not None:
            limits_mw[:, index] = -tie.ramp_mw, tie.ramp_mw
            limits_mw[:, index, 0] += np.nan if tie.initial_mw is None else tie.initial_mw
    exports = np.flatnonzero(~np.isnan(limits_mw[0]))
    lane_exports = _cells(lane_ties, periods)
    ramped = np.flatnonzero(np.isin(lane_exports, exports))
    row, later = np.searchsorted(exports, lane_exports[ramped]), ramped % periods > 0
    rows = [Block.filled(row, ramped, 1), Block.filled(row[later], ramped[later] - 1, -1)]
    return rows, limits_mw.reshape(2, -1)[:, exports], exports % periods


def _export_curves(terms: Terms, ties: Ints | slice, limits_mw: Floats) -> Curves:
    """Return the terms on these ties."""
    targets_mw, multipliers = terms.targets_mw[ties], terms.multipliers[ties]
    if terms.step_edges_mw is None or terms.step_slopes is None or not targets_mw.size:
        weights, pin_prices = terms.tie_weights[ties], terms.pin_prices[ties]
        return penalty_curves(
            targets_mw, limits_mw, weights, pin_prices, multipliers, terms.fineness
        )
    kinks_mw = np.concatenate(terms.step_edges_mw[ties])[:, 1:-1]
    slopes = multipliers.reshape(-1, 1) + np.concatenate(terms.step_slopes[ties])
    curves = Curves.table(kinks_mw, slopes, limits_mw[0], limits_mw[1], targets_mw)
    return replace(curves, constant=curves.constant + float(np.vdot(multipliers, targets_mw)))


def penalty_curves(
    targets_mw: Floats,
    limits_mw: Floats,
    weights: Floats,
    pin_price: float | Floats,
    multipliers: Floats,
    fineness: float,
) -> Curves:
    """Return the terms on a table of flows, on the same breakpoints as the plain model has."""
    first_mw = FIRST_BREAKPOINT_MW / fineness
    doublings = np.ceil(np.log2(np.abs(limits_mw - targets_mw).max(initial=first_mw) / first_mw))
    knots_mw = first_mw * 2 ** np.arange(doublings + 1 if weights.any() else 1)
    knots_mw = np.concatenate([-knots_mw[::-1], [0], knots_mw])
    middles_mw = (knots_mw[:-1] + knots_mw[1:]) / 2
    weight = weights.reshape(-1, 1)
    pin = np.broadcast_to(pin_price, targets_mw.shape).reshape(-1, 1)
    slopes = multipliers.reshape(-1, 1) + weight * middles_mw + pin * np.sign(middles_mw)
    # Without a weight, the only kink is at the target.
    kinks_mw = targets_mw.reshape(-1, 1) + knots_mw[1:-1] * (weight > 0)
    curves = Curves.table(kinks_mw, slopes, limits_mw[0], limits_mw[1], targets_mw)
    return replace(curves, constant=curves.constant + float((multipliers * targets_mw).sum()))
