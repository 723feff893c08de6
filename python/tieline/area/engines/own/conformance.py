"""The checks of a solver that can be relaxed, and the choice between those and the others."""

import time
from collections.abc import Iterator
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from tieline.area.engines.own.bid_conformance import BidConformance
from tieline.area.engines.own.bid_curves import amount_due, bid_curves_for
from tieline.area.engines.own.examination import BUYING, NEAR_MW, SELLING, Checks, Examination
from tieline.area.engines.own.model import OwnAnswer, OwnModel
from tieline.area.engines.own.planner import planner_for
from tieline.area.engines.patience import relative_gap
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.common.arrays import Floats
from tieline.solvers.relaxation import FREE, Fixings, Terms, prices_only

_PRICES = (BUYING, 0.3, 1.0, 3.0, SELLING)
_PIN_IN_TYPICAL_PRICES = 10_000
_POINTS_ON_A_LINE = 9
_NOISE_SHARE = 1e-6  # of the money at stake
_RELAXED_GAP_SHARE = 1e-4
_STOPPED_SHARE = 0.02  # by which a search that was stopped may overstate its plan's cost


def examine(inputs: AreaInputs) -> Examination:
    return BidConformance(inputs) if planner_for(inputs) else Conformance(inputs)


@dataclass(frozen=True)
class _Call:
    terms: Terms
    fixings: Fixings
    integral: bool
    answer: OwnAnswer
    seconds: float

    def admits(self, answer: OwnAnswer) -> bool:
        kept = (answer.on == self.fixings) | (self.fixings == FREE)
        return bool(kept.all() and not (self.integral and (answer.on % 1).any()))


class Conformance(Examination):
    calls_in_a_run = 12

    def __init__(self, inputs: AreaInputs) -> None:
        self._meshed, brief = inputs, deepcopy(inputs.brief)
        for tie in brief.ties:  # Market flows have a check of their own.
            tie.ClearField("reactance")
        super().__init__(replace(inputs, brief=brief))
        self._model = OwnModel(self._inputs)
        self._price = self._model.solver.typical_price
        self._calls: list[_Call] = []
        self._at = cache(self._solve_at)

    def _checks(self) -> tuple[Checks, Checks]:
        basics: Checks = {
            "penalty": ("follows the penalty on each tie and on their sum", self._penalty),
            "decisions": ("keeps fixed decisions, and makes the others integral", self._decisions),
        }
        if self._meshed.mesh:
            basics["market flows"] = "follows the penalty on its market flows", self._market_flows
        return basics, {
            "convexity": ("is convex when nothing need be integral", self._convexity),
            "memory": ("answers the same whatever it was asked before", self._memory),
            "gap": ("is as near the optimum as it says", self._gap),
            "plans": ("returns plans that pass its own check", self._plans),
            "cost": ("reports its own cost, without the charges", self._cost),
        }

    def seconds(self) -> dict[str, float | None]:
        def median(*, integral: bool) -> float | None:
            taken = [call.seconds for call in self._calls if call.integral == integral]
            return float(np.median(taken)) if taken else None

        return {"relaxed": median(integral=False), "whole": median(integral=True)}

    def _widest_gap(self) -> float:
        answers = (call.answer for call in self._calls)
        return max((a.gap / max(_stake(a), self._price) for a in answers), default=0)

    def _silent_gaps(self) -> Iterator[float]:
        for a in (call.answer for call in self._calls if call.answer.timed_out is None):
            yield relative_gap(a.gap, a.cost, a.objective, self._price)

    def _exports_at(self, price: float) -> Floats:
        return self._at(price).exports_mw

    def _plan_at(self, price: float, later: AreaInputs | None = None) -> Plan:
        if later is None:
            return self._model.plan(self._at(price, integral=True))
        model = OwnModel(later)
        terms = prices_only(self._terms(price).multipliers[:, later.brief.from_period :], 0)
        return model.plan(model.solve(terms, model.nothing_fixed(), integral=True))

    def _answers(self) -> Iterator[str]:
        for price in _PRICES:
            self._at(price)
        self._solve(self._swinging())
        yield from ()

    def _penalty(self) -> Iterator[str]:
        """Its own exports are targets that it can meet, while the price pulls it elsewhere."""
        weights = np.full(self._model.periods, _PIN_IN_TYPICAL_PRICES * self._price / NEAR_MW)
        for price, pull in ((BUYING, 3.0), (SELLING, -1.0)):
            targets_mw = self._at(price).exports_mw
            terms = replace(self._terms(pull), targets_mw=targets_mw)
            each = self._solve(replace(terms, tie_weights=terms.tie_weights + weights))
            off_mw, where = self._worst(each.exports_mw - targets_mw)
            if off_mw > NEAR_MW:
                yield (
                    f"It ignores the penalty: it stays {off_mw:,.1f} MW {where} from a target "
                    "that it can meet, at a ruinous price. Every block has a price of its own."
                )
            together = self._solve(replace(terms, net_weights=weights))
            off_mw, where = self._worst((together.exports_mw - targets_mw).sum(axis=0))
            if off_mw > NEAR_MW:
                yield (
                    f"It ignores the penalty on net export, and stays {off_mw:,.1f} MW from its "
                    f"target {where}. A charge may add up the exports of several ties."
                )

    def _market_flows(self) -> Iterator[str]:
        """Its own market flows are targets that it can meet, while the price pulls it elsewhere."""
        model, ties = OwnModel(self._meshed), len(self._ties)
        on_ties = np.indices(model.terms.shape)[0] < ties
        buying, selling = (
            prices_only(-on_ties.astype(float) * price * self._price, 0) for price in (BUYING, 3)
        )
        targets_mw = model.solve(buying, model.nothing_fixed()).exports_mw
        pin_prices = ~on_ties * _PIN_IN_TYPICAL_PRICES * self._price
        terms = replace(selling, targets_mw=targets_mw, pin_price=pin_prices)
        found_mw = model.solve(terms, model.nothing_fixed()).exports_mw
        off_mw, where = self._worst(np.abs(found_mw - targets_mw)[ties:].max(axis=0))
        if off_mw > NEAR_MW:
            yield (
                f"A market flow stays {off_mw:,.1f} MW from its target {where}. A charge may name "
                "one of the request's `market_flows` in place of a tie."
            )

    def _decisions(self) -> Iterator[str]:
        """The model raises on a decision that is not as it should be."""
        for made, asked in ((SELLING, BUYING), (BUYING, SELLING)):
            fixings = self._commitment(made)
            self._solve(self._terms(asked), fixings)
            fixings[:, self._model.periods // 2 :] = FREE
            self._solve(self._terms(asked), fixings, integral=True)
        self._at(1.0, integral=True)
        halfway_mw = (self._at(BUYING).exports_mw + self._at(SELLING).exports_mw) / 2
        self._solve(self._pinned(halfway_mw), integral=True)  # which a fraction would suit
        yield from ()

    def _convexity(self) -> Iterator[str]:
        """Along the line between two solutions it can meet every target, at a convex cost."""
        for fixings in (self._model.nothing_fixed(), self._commitment(1.0)):
            ends = [self._solve(self._terms(price), fixings) for price in (BUYING, SELLING)]
            targets_mw = np.linspace(ends[0].exports_mw, ends[1].exports_mw, _POINTS_ON_A_LINE)
            points = [self._solve(self._pinned(mw), fixings) for mw in targets_mw]
            misses_mw = np.abs([point.exports_mw for point in points] - targets_mw).max(axis=0)
            off_mw, where = self._worst(misses_mw)
            bends = np.diff([point.cost for point in points], 2)
            slack = 2 * max(point.gap for point in points) + self._noise(*points)
            if off_mw > NEAR_MW or bends.min() < -slack:
                missed = f"misses by {off_mw:,.1f} MW {where}"
                fault = missed if off_mw > NEAR_MW else f"is {-bends.min() / 2:,.2f} too dear"
                yield (
                    f"Asked for a point between two of its own solutions, it {fault}. Name "
                    "every integer among `decisions`, and relax them unless `whole` is set. If "
                    "it cannot, set `can_relax = False`."
                )

    def _memory(self) -> Iterator[str]:
        self._solve(self._terms(BUYING), self._commitment(BUYING))
        used = self._solve(self._terms(3.0))
        fresh = OwnModel(self._inputs).solve(self._terms(3.0), self._model.nothing_fixed())
        apart = abs(used.objective - fresh.objective)
        if apart > 2 * used.gap + self._noise(used):
            off_mw, where = self._worst(used.exports_mw - fresh.exports_mw)
            yield (
                f"Its optimum differs by {apart:,.2f} from a new solver's for the same request, "
                f"and its exports by {off_mw:,.1f} MW {where}. "
                "Something of an earlier one, such as its fixings, is still in the model."
            )

    def _gap(self) -> Iterator[str]:
        """Each answer is a candidate for every request whose decisions it obeys."""
        answers = [call.answer for call in self._calls]
        exports_mw = np.stack([answer.exports_mw for answer in answers], axis=-1)
        by_tie = {tie.name: mw for tie, mw in zip(self._ties, exports_mw, strict=True)}
        for call in self._calls:
            due = amount_due(bid_curves_for(self._model.ties, call.terms), by_tie)
            savings = call.answer.objective - due - [answer.cost for answer in answers]
            for other, saving in zip(answers, savings, strict=True):
                allowed = call.answer.gap + self._noise(call.answer, other)
                if call.admits(other) and saving > allowed:
                    yield (
                        f"Its gap is false: it claimed {call.answer.gap:,.2f} for a solution that "
                        f"another of its own beats by {saving:,.2f}. No gap_bound could be trusted."
                    )

    def _plans(self) -> Iterator[str]:
        for answer in self._integral_answers():
            for violation in validate(self._inputs, self._model.plan(answer)).violations:
                yield f"`solve` and `violations` disagree on an integral solution: {violation}."

    def _cost(self) -> Iterator[str]:
        for answer in self._integral_answers():
            cost = validate(self._inputs, self._model.plan(answer)).cost
            allowed = self._noise(answer) + min(answer.gap, _STOPPED_SHARE * abs(answer.cost))
            if cost is not None and abs(cost - answer.cost) > allowed:
                yield (
                    f"`solve` reports {answer.cost:,.2f} for a plan that `cost` puts at "
                    f"{cost:,.2f}. Both must be the area's own cost over the open periods."
                )

    def _integral_answers(self) -> list[OwnAnswer]:
        return [c.answer for c in self._calls if c.integral or (c.fixings != FREE).all()]

    def _commitment(self, price: float) -> Fixings:
        return self._at(price, integral=True).on.astype(np.int8)

    def _terms(self, price: float | Floats) -> Terms:
        """Exports earn `price` typical prices."""
        return prices_only(np.zeros(self._shape) - price * self._price, 0)

    def _pinned(self, targets_mw: Floats) -> Terms:
        pin_price = _PIN_IN_TYPICAL_PRICES * self._price
        return replace(self._terms(0), targets_mw=targets_mw, pin_price=pin_price)

    def _swinging(self) -> Terms:
        """Prices that pull each tie from one limit to the other as fast as it can go."""
        return self._terms(np.where(np.indices(self._shape).sum(axis=0) % 2, SELLING, BUYING))

    def _solve_at(self, price: float, *, integral: bool = False) -> OwnAnswer:
        return self._solve(self._terms(price), integral=integral)

    def _solve(
        self, terms: Terms, fixings: Fixings | None = None, *, integral: bool = False
    ) -> OwnAnswer:
        fixings = self._model.nothing_fixed() if fixings is None else fixings.copy()
        started = time.monotonic()
        answer = self._model.solve(terms, fixings, integral=integral)
        if not integral:  # A run takes a relaxed answer to be optimal, whatever its gap.
            answer = replace(answer, gap=min(answer.gap, _RELAXED_GAP_SHARE * abs(answer.cost)))
        self._calls.append(_Call(terms, fixings, integral, answer, time.monotonic() - started))
        return answer

    def _noise(self, *answers: OwnAnswer) -> float:
        return _NOISE_SHARE * sum(map(_stake, answers)) + NEAR_MW * self._price


def _stake(answer: OwnAnswer) -> float:
    return abs(answer.cost) + abs(answer.objective - answer.cost)
