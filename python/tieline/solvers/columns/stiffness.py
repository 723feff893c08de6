"""By how much each row's dual rises for a MW that the row lacks, in an augmented Lagrangian."""

import numpy as np

from tieline.common.arrays import Floats
from tieline.solvers.columns.coupling import Coupling

_ELASTICITY = 0.4  # a balance that lacks this share of the area's size rises by a typical price
_OF_SOURCES = 4  # their own rows are stiffer, since a source is far smaller than the area
_OF_DUAL = 2  # a row begins at least so many times stiffer for each typical price in its dual
_LEAST_OF_NET_EXPORT = 0.1
_OF_NET_WEIGHT = 0.5
_UNANSWERED_SHARE = 0.02  # of its price: the error of a MW that is lacking while nothing moves
_LEAST_METRIC = 1e-4
# A row is stuck if over the first share of its lack stays, and that exceeds the second share of its
# turnover, or costs that share of all other error. If it lacks less than the third share of its
# turnover, it only slows the trade among the units.
_STAYING_SHARE, _STUCK_SHARE, _BUSY_SHARE = 0.5, 0.3, 0.05
_STIFFER, _SOFTER = 2.2, 0.75
_FACTORS = 0.03, 1e5
_LONG_RUN = 10  # the units would at last answer a price about so many times as strongly
_ROUNDING_MW = 1e-6


class Stiffness:
    """Adapts row by row, since a scarce hour's price may have to rise a thousandfold."""

    def __init__(
        self,
        coupling: Coupling,
        price: float,
        size_mw: float,
        dearness: Floats,
        net_weights: Floats,
    ) -> None:
        """A dear period begins stiffer, and so does one with a high weight on net export, which is
        the coordinator's guess at the slope of its price. The coupling may gain rows at its end."""
        self._coupling, self._price, self._net_weights = coupling, price, net_weights
        self._of_balance = price / size_mw / _ELASTICITY
        self._first_factor = np.maximum(dearness, _OF_NET_WEIGHT * net_weights / self._of_balance)
        self._usual = self._factor = self._lack_mw = np.zeros(0)

    def by_row(self) -> Floats:
        metric = self._coupling.metric
        if new := len(metric) - len(self._factor):
            self._usual = self._of_balance / np.sqrt(metric.clip(min=_LEAST_METRIC))
            self._usual[np.delete(np.arange(len(metric)), self._coupling.unit_rows())] *= (
                _OF_SOURCES
            )
            self._factor = np.append(self._factor, self._first_factors()[-new:])
            self._lack_mw = np.append(self._lack_mw, np.zeros(new))
        return self._usual * self._factor

    def _first_factors(self) -> Floats:
        fed, metric, periods = (
            self._coupling.unit_rows(),
            self._coupling.metric,
            len(self._net_weights),
        )
        first, net = np.ones(len(metric)), slice(2 * periods, 3 * periods)
        first[fed] = self._first_factor[self._coupling.row_periods()[fed]]
        first[net] = np.maximum(self._net_weights / self._usual[net], _LEAST_OF_NET_EXPORT)
        prices = np.abs(self._coupling.vertex.duals) * np.sqrt(metric)
        return np.asarray(np.maximum(first, _OF_DUAL * prices / self._price))

    def units_mw_per_price(self) -> Floats:
        """Estimate the slope of the units' supply to each row."""
        return np.asarray(_LONG_RUN / self.by_row() * np.sqrt(self._factor.clip(max=1)))

    def error(self, lack_mw: Floats, turnover_mw: Floats) -> float:
        """Estimate what it would cost, beyond the duals, to supply what the rows lack."""
        unanswered_mw = np.maximum(np.abs(lack_mw) - turnover_mw, 0)
        prices = self._price + np.abs(self._coupling.vertex.duals)
        return float(self._costs(lack_mw).sum() + _UNANSWERED_SHARE * unanswered_mw @ prices)

    def adapt(self, lack_mw: Floats, turnover_mw: Floats, other_error: float) -> None:
        """`other_error` is what the solve would have to wait for if the rows lacked nothing."""
        trend, size_mw = lack_mw * self._lack_mw, np.abs(lack_mw)
        stays = trend > _STAYING_SHARE * self._lack_mw**2
        is_idle = size_mw > _STUCK_SHARE * turnover_mw + _ROUNDING_MW
        is_stuck = stays & (is_idle | (self._costs(lack_mw) > _STUCK_SHARE * other_error))
        hinders = (trend < 0) | (size_mw < _BUSY_SHARE * turnover_mw)
        change = np.where(is_stuck, _STIFFER, np.where(hinders, _SOFTER, 1))
        self._factor, self._lack_mw = np.clip(self._factor * change, *_FACTORS), lack_mw
        # A store's rows hinder no trade. If they soften, its level and output swing without end.
        rules = self._factor[self._coupling.rules]
        np.maximum(rules, 1, out=rules)

    def _costs(self, lack_mw: Floats) -> Floats:
        slopes = self.by_row()
        slopes[: len(self._net_weights)] += self._net_weights
        return slopes * lack_mw**2
