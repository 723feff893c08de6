"""The checks of an engine that only takes bids. Its calls are slow, so there are few."""

import time
from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import cache

import numpy as np
from numpy.typing import ArrayLike

from tieline.area.engines.appraisal import REACH_MW
from tieline.area.engines.bidding import Bidding
from tieline.area.engines.own.examination import BUYING, NEAR_MW, SELLING, Checks, Examination
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.own.planner import OwnPlanner
from tieline.area.engines.patience import gap_of
from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.engines.rungs import bids_near, same_commitment, shown_prices, with_rungs
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import Verdict, validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.solvers.relaxation import prices_only

_FIRM_IN_TYPICAL_PRICES = 3000  # what a run pays for a target that must be met
_TIME_LIMIT_S = 28.0  # the least that a run with a deadline of 15 minutes gives a call
_NARROW_STEP_MW = 1.0
_WIDEST_MW = 10_000  # a higher limit is a way to write that there is none
# Shares of the money at stake: a solver's noise, and how much dearer a heuristic's plan may be.
_NOISE_SHARE, _DEARER_SHARE = 1e-5, 0.02
_PRICE_SHARE = 0.1  # by which a bus's price may differ from that of a step that is partly taken


@dataclass(frozen=True)
class _Call:
    bids: Bids
    answer: WholePlan
    verdict: Verdict
    seconds: float

    def objective_of(self, other: "_Call") -> float:
        """What another call's plan gives under these bids. It is infinite if it is not allowed."""
        exports_mw, edges_mw = other.answer.exports_mw, self.bids.edges_mw
        outside_mw = np.maximum(edges_mw[..., 0] - exports_mw, exports_mw - edges_mw[..., -1])
        if (
            other.verdict.cost is None
            or not other.verdict.valid
            or (outside_mw > TOLERANCE_MW).any()
        ):
            return np.inf
        return other.verdict.cost - self.bids.earnings(exports_mw)

    def stake(self) -> float:
        return abs(self.verdict.cost or 0) + abs(self.bids.earnings(self.answer.exports_mw))


class BidConformance(Examination):
    calls_in_a_run = 25

    def __init__(self, inputs: AreaInputs) -> None:
        brief = deepcopy(inputs.brief)
        for tie in brief.ties:  # In a run it is the coordinator that keeps the ramps.
            tie.ClearField("ramp_mw")
        super().__init__(replace(inputs, brief=brief))
        self._planner = OwnPlanner(self._inputs)
        self._price = self._planner.typical_price
        low_mw = np.reshape([tie.minimum_mw for tie in self._ties], self._shape)
        high_mw = np.reshape([tie.maximum_mw for tie in self._ties], self._shape)
        self._low_mw, self._high_mw = np.clip([low_mw, high_mw], -_WIDEST_MW, _WIDEST_MW)
        self._calls: list[_Call] = []
        self._shows_prices = True
        self._at = cache(lambda price: self._ask(self._flat(price)))

    def warnings(self) -> Iterator[str]:
        if not self._shows_prices:
            yield (
                "It gives no prices, and its exports do not show them, so its end prices will be "
                "unknown. It must not round its exports, since steps may be as narrow as 10 W."
            )
        yield from super().warnings()

    def seconds(self) -> dict[str, float | None]:
        taken = [call.seconds for call in self._calls]
        return {"relaxed": None, "whole": float(np.median(taken)) if taken else None}

    @property
    def _limit_s(self) -> float:
        return min(_TIME_LIMIT_S, self._planner.first_limit_s)

    def _widest_gap(self) -> float | None:
        shares = [
            (call.objective_of(call) - bound) / max(call.stake(), self._price)
            for call in self._calls
            if (bound := call.answer.bound) is not None and call.objective_of(call) < np.inf
        ]
        return max(shares, default=None)

    def _silent_gaps(self) -> Iterator[float]:
        for call in (call for call in self._calls if call.answer.timed_out is None):
            gap = gap_of(call.answer, call.bids, call.verdict.cost, self._price)
            yield np.inf if gap is None or np.isnan(gap) else gap

    def _checks(self) -> tuple[Checks, Checks]:
        basics: Checks = {
            "steps": ("takes each step at its own price, and so meets a firm target", self._steps),
        }
        return basics, {
            "plans": ("returns plans that pass the check", self._plans),
            "cost": ("returns the cheapest plan that it knows", self._cost),
            "bound": ("gives a true bound, or none", self._bound),
            "bus prices": ("gives prices that fit its exports, or none", self._bus_prices),
            "end prices": (
                "dispatches its commitment exactly, so that its prices are true",
                self._end_prices,
            ),
        }

    def _exports_at(self, price: float) -> Floats:
        return self._at(price).exports_mw

    def _plan_at(self, price: float, later: AreaInputs | None = None) -> Plan:
        if later is None:
            return self._at(price).plan
        bids, start = self._flat(price), later.brief.from_period
        bids = Bids(bids.edges_mw[:, start:], bids.prices[:, start:], bids.base_mw[:, start:])
        return OwnPlanner(later).plan(bids, self._limit_s).plan

    def _answers(self) -> Iterator[str]:
        for price in (BUYING, 1.0, SELLING):
            self._at(price)
        fixed_mw = self._at(1.0).exports_mw.clip(self._low_mw, self._high_mw)
        self._ask(self._flat(SELLING, fixed_mw - TOLERANCE_MW, fixed_mw + TOLERANCE_MW))
        weights = np.full(self._shape, self._price) / (self._high_mw - self._low_mw).clip(min=1)
        terms = prices_only(np.full(self._shape, -self._price), shortfall_price=0)
        terms = replace(terms, targets_mw=fixed_mw / 2, tie_weights=weights)
        self._ask(Bidding(self._ties, terms, self._price, DEFAULT_SETTINGS).bids)  # as in a run
        yield from ()

    def _steps(self) -> Iterator[str]:
        """The targets are exports of its own, if possible ones that lie away from the limits."""
        targets_mw = self._at(1.0).exports_mw
        with suppress(NoSolutionError):
            quarter_mw = (self._high_mw - self._low_mw) / 4
            inner_mw = self._low_mw + quarter_mw, self._high_mw - quarter_mw
            targets_mw = self._ask(self._flat(1.0, *inner_mw)).exports_mw
        for side in (1, -1):
            off_mw, where = self._worst(
                self._ask(self._firm(targets_mw, side)).exports_mw - targets_mw
            )
            if off_mw > NEAR_MW:
                yield (
                    f"It stays {off_mw:,.1f} MW {where} from exports that it has met before, "
                    f"though each MW costs it {_FIRM_IN_TYPICAL_PRICES:,} typical prices. Every "
                    "step has its own price, which must not be capped, and counts from base_mw."
                )

    def _plans(self) -> Iterator[str]:
        for call in self._calls:
            for violation in call.verdict.violations:
                yield f"The check rejects one of its plans: {violation}."

    def _cost(self) -> Iterator[str]:
        for call in self._calls:
            best = min(self._calls, key=call.objective_of)
            saving = call.objective_of(call) - call.objective_of(best)
            if _DEARER_SHARE * (call.stake() + best.stake()) < saving < np.inf:
                off_mw, where = self._worst(best.answer.exports_mw - call.answer.exports_mw)
                yield (
                    f"Another of its own plans beats one of its answers by {saving:,.2f}. They "
                    f"differ most {where}, by {off_mw:,.1f} MW. The cost that its check reports "
                    "must be the one that it minimises, without the payments for steps."
                )

    def _bound(self) -> Iterator[str]:
        for call in self._calls:
            if (bound := call.answer.bound) is not None:
                excess = bound - min(map(call.objective_of, self._calls))
                if excess > _NOISE_SHARE * call.stake() + NEAR_MW * self._price:
                    yield (
                        f"Its bound of {bound:,.2f} is false: a plan of its own is {excess:,.2f} "
                        "below it. A bound is on its cost less its earnings, counted from base_mw."
                    )

    def _bus_prices(self) -> Iterator[str]:
        """Where the area could export more, its own next MW cannot be cheaper than the bid."""
        answer = self._at(1.0)
        if answer.prices is not None:
            above = answer.prices - self._price
            could_rise = answer.exports_mw < self._high_mw - NEAR_MW
            could_fall = answer.exports_mw > self._low_mw + NEAR_MW
            off, where = self._worst(above * np.where(above < 0, could_rise, could_fall))
            if off > _PRICE_SHARE * self._price:
                yield (
                    f"Its price {where} is {off:,.2f} away from the bid of {self._price:,.2f}, "
                    "which it left partly untaken. A price is the cost of a MW for one period."
                )

    def _end_prices(self) -> Iterator[str]:
        """No plan with the same commitment may cost less than the end prices say that it does."""
        if not self._inputs.own:  # Tieline itself prices the plans for a pglib-uc file
            return
        first, typical = self._at(1.0), self._price
        limits_mw = np.array([self._low_mw, self._high_mw])
        # Its own costs are often just the typical price, which would prove nothing.
        proposed = np.broadcast_to(np.resize([1.7, 0.6], self._shape[1]) * typical, self._shape)
        earlier = np.full(self._shape, np.nan) if first.prices is None else None
        bids = bids_near(first.exports_mw, limits_mw, proposed, typical)
        found = self._ask(bids := with_rungs(bids, proposed, typical, earlier))
        cost, prices = self._calls[-1].verdict.cost, found.prices
        if prices is None:
            has_network = self._planner.has_network
            prices = shown_prices(bids, found, proposed, typical, has_network=has_network).rough
        self._shows_prices = not prices.size or not np.isnan(prices).all()
        known, prices = ~np.isnan(prices), np.nan_to_num(prices)
        for side in (1, -1) if known.any() else ():
            offered = prices + side * np.maximum(np.abs(prices), typical)
            low_mw, high_mw = found.exports_mw + np.multiply.outer([-REACH_MW, REACH_MW], known)
            other = self._ask(self._flat(offered / typical, low_mw, high_mw, found.exports_mw))
            if cost is None or not same_commitment(found.plan, other.plan):
                continue
            moved_mw, verdict = other.exports_mw - found.exports_mw, self._calls[-1].verdict
            excess = cost + np.vdot(prices, moved_mw) - (verdict.cost or cost)
            allowed = _PRICE_SHARE * np.vdot(np.maximum(np.abs(prices), typical), np.abs(moved_mw))
            if (
                verdict.valid
                and excess > allowed + _NOISE_SHARE * abs(cost) + _NOISE_SHARE * typical
            ):
                yield (
                    "A plan with the same commitment and nearly the same exports costs "
                    f"{excess:,.2f} less than its prices imply. After its search, it must solve "
                    "the dispatch of the chosen commitment exactly, as a linear programme with "
                    "every step of the bids, however narrow."
                )

    def _flat(
        self,
        price: ArrayLike,
        low_mw: ArrayLike = -np.inf,
        high_mw: ArrayLike = np.inf,
        base_mw: ArrayLike = 0,
    ) -> Bids:
        """Every MW earns `price` typical prices, within the ties' limits or narrower ones."""
        edges_mw = [np.clip(mw, self._low_mw, self._high_mw) for mw in (low_mw, high_mw)]
        prices = np.full(self._shape, self._price) * np.asarray(price)
        base_mw = np.full(self._shape, base_mw, float).clip(*edges_mw)
        return Bids(np.stack(edges_mw, axis=-1), prices[..., None], base_mw)

    def _firm(self, targets_mw: Floats, side: int) -> Bids:
        """The targets lie one narrow step to this side of the base."""
        limits_mw = self._low_mw[..., None], self._high_mw[..., None]
        offsets_mw = np.array([-np.inf, -_NARROW_STEP_MW, 0, _NARROW_STEP_MW, np.inf])
        edges_mw = (targets_mw[..., None] + offsets_mw).clip(*limits_mw)
        prices = _FIRM_IN_TYPICAL_PRICES * self._price * np.array([1.1, 1, -1, -1.1])
        return Bids(edges_mw, np.broadcast_to(prices, (*self._shape, 4)), edges_mw[..., 2 - side])

    def _ask(self, bids: Bids) -> WholePlan:
        started = time.monotonic()
        answer = self._planner.plan(bids, self._limit_s)
        seconds = time.monotonic() - started
        self._calls.append(_Call(bids, answer, validate(self._inputs, answer.plan), seconds))
        return answer
