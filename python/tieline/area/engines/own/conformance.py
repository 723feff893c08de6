"""Finding out what an operator's solver gets wrong, before a run depends on it.

No second model is at hand, so each check sets the solver's answers against its request, against
the operator's own `violations` and `cost`, or against each other. Passing is evidence, not proof.
"""

import time
import traceback
from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import dataclass, replace
from functools import cache

import numpy as np

from tieline.area.engines.own.bid_curves import amount_due, bid_curves_for
from tieline.area.engines.own.model import FaultySolutionError, NoSolutionError, OwnAnswer, OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator import validate
from tieline.common.arrays import Floats
from tieline.solvers.relaxation import FREE, Fixings, Terms, prices_only
from tieline.study import InputError

# Prices for exports, in typical prices: from one that no area refuses to one that none accepts.
_SELLING, _BUYING = 100.0, -100.0
_PRICES = (_BUYING, 0.3, 1.0, 3.0, _SELLING)
_PIN_IN_TYPICAL_PRICES = 10_000
_NEAR_MW = 0.1
_TAMPERING_MW = 1.0
_POINTS_ON_A_LINE = 9
_NOISE_SHARE = 1e-6  # of the money at stake


@dataclass(frozen=True)
class Finding:
    """One check's result."""

    check: str
    promise: str  # what a solver that passes does
    passed: bool | None  # None if an earlier fault makes the check meaningless
    fault: str = ""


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


class Conformance:
    """Examines one area's solver on that area's own file and ties."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs, self._model = inputs, OwnModel(inputs)
        self._ties = [tie.name for tie in self._model.ties]
        self._shape = len(self._ties), self._model.periods
        self._price = self._model.solver.typical_price
        self._calls: list[_Call] = []
        self._at = cache(self._solve_at)

    def findings(self) -> Iterator[Finding]:
        basics = {
            "answers": ("answers every request, within the ties' limits and ramps", self._answers),
            "prices": ("exports when that pays, and imports when that pays", self._prices),
            "penalty": ("follows the penalty on each tie and on their sum", self._penalty),
            "decisions": ("keeps fixed decisions, and makes the others integral", self._decisions),
        }
        others = {
            "convexity": ("is convex when nothing need be integral", self._convexity),
            "memory": ("answers the same whatever it was asked before", self._memory),
            "gap": ("is as near the optimum as it says", self._gap),
            "plans": ("returns plans that pass its own check", self._plans),
            "cost": ("reports its own cost, without the charges", self._cost),
            "check": ("has a check that rejects a wrong plan", self._check),
            "past": ("continues from the past in an intraday run", self._past),
        }
        sound = True
        for name, (promise, check) in (basics | others).items():
            fault = _first_fault(check) if sound else ""
            yield Finding(name, promise, not fault if sound else None, fault)
            sound = sound and not (fault and name in basics)

    def seconds(self, *, integral: bool) -> float | None:
        """What the median call of this kind has taken."""
        taken = [call.seconds for call in self._calls if call.integral == integral]
        return float(np.median(taken)) if taken else None

    def _answers(self) -> Iterator[str]:
        """The model raises on a solution that is malformed or breaks a charge."""
        for price in _PRICES:
            self._at(price)
        self._solve(self._swinging())
        yield from ()

    def _prices(self) -> Iterator[str]:
        more_mw = (self._at(_SELLING).exports_mw - self._at(_BUYING).exports_mw).sum()
        has_room = any((tie.minimum_mw < tie.maximum_mw).any() for tie in self._model.ties)
        if more_mw < -_NEAR_MW:
            yield (
                "The sign is wrong: it exports less when it is paid to than when it must pay to. "
                "An export is positive, and each block adds its price times its MW to the cost."
            )
        if more_mw < _NEAR_MW and has_room:
            yield (
                "It exports the same at any price. Either the blocks' prices are not in its "
                "objective, or typical_price is a hundred times too low."
            )

    def _penalty(self) -> Iterator[str]:
        """Its own exports are targets that it can meet, while the price pulls it elsewhere."""
        weights = np.full(self._model.periods, _PIN_IN_TYPICAL_PRICES * self._price / _NEAR_MW)
        for price, pull in ((_BUYING, 3.0), (_SELLING, -1.0)):
            targets_mw = self._at(price).exports_mw
            terms = replace(self._terms(pull), targets_mw=targets_mw)
            each = self._solve(replace(terms, tie_weights=terms.tie_weights + weights))
            if (off_mw := np.abs(each.exports_mw - targets_mw).max(initial=0)) > _NEAR_MW:
                yield (
                    f"It ignores the penalty: it stays {off_mw:,.1f} MW from a target that it can "
                    "meet, at a ruinous price. Every block has a price of its own."
                )
            together = self._solve(replace(terms, net_weights=weights))
            if (off_mw := np.abs((together.exports_mw - targets_mw).sum(axis=0)).max()) > _NEAR_MW:
                yield (
                    f"It ignores the penalty on net export, and stays {off_mw:,.1f} MW from its "
                    "target. A charge may add up the exports of several ties."
                )

    def _decisions(self) -> Iterator[str]:
        """The model raises on a decision that is not as it should be."""
        for made, asked in ((_SELLING, _BUYING), (_BUYING, _SELLING)):
            fixings = self._commitment(made)
            self._solve(self._terms(asked), fixings)
            fixings[:, self._model.periods // 2 :] = FREE
            self._solve(self._terms(asked), fixings, integral=True)
        self._at(1.0, integral=True)
        halfway_mw = (self._at(_BUYING).exports_mw + self._at(_SELLING).exports_mw) / 2
        self._solve(self._pinned(halfway_mw), integral=True)  # which a fraction would suit
        yield from ()

    def _convexity(self) -> Iterator[str]:
        """Along the line between two solutions it can meet every target, at a convex cost."""
        for fixings in (self._model.nothing_fixed(), self._commitment(1.0)):
            ends = [self._solve(self._terms(price), fixings) for price in (_BUYING, _SELLING)]
            targets_mw = np.linspace(ends[0].exports_mw, ends[1].exports_mw, _POINTS_ON_A_LINE)
            points = [self._solve(self._pinned(mw), fixings) for mw in targets_mw]
            off_mw = np.abs([point.exports_mw for point in points] - targets_mw).max(initial=0)
            bends = np.diff([point.cost for point in points], 2)
            slack = 2 * max(point.gap for point in points) + self._noise(*points)
            if off_mw > _NEAR_MW or bends.min() < -slack:
                yield (
                    "Between two of its own solutions it has none, or only a dearer one. Name "
                    "every integer among `decisions`, and relax them unless `whole` is set."
                )

    def _memory(self) -> Iterator[str]:
        self._solve(self._terms(_BUYING), self._commitment(_BUYING))
        used = self._solve(self._terms(3.0))
        fresh = OwnModel(self._inputs).solve(self._terms(3.0), self._model.nothing_fixed())
        apart = abs(used.objective - fresh.objective)
        if apart > used.gap + fresh.gap + self._noise(used):
            yield (
                f"Its optimum differs by {apart:,.2f} from a new solver's for the same request. "
                "Something of an earlier one, such as its fixings, is still in the model."
            )

    def _gap(self) -> Iterator[str]:
        """Each answer is a candidate for every request whose decisions it obeys."""
        answers = [call.answer for call in self._calls]
        exports_mw = np.stack([answer.exports_mw for answer in answers], axis=-1)
        by_tie = dict(zip(self._ties, exports_mw, strict=True))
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
            if cost is not None and abs(cost - answer.cost) > self._noise(answer) + answer.gap:
                yield (
                    f"`solve` reports {answer.cost:,.2f} for a plan that `cost` puts at "
                    f"{cost:,.2f}. Both must be the area's own cost over the open periods."
                )

    def _check(self) -> Iterator[str]:
        answer = self._at(1.0, integral=True)
        for row, tie in enumerate(self._ties):
            for period in {0, self._model.periods - 1}:
                exports_mw = answer.exports_mw.copy()
                exports_mw[row, period] += _TAMPERING_MW
                plan = self._model.plan(replace(answer, exports_mw=exports_mw))
                if not any(v.rule == "own" for v in validate(self._inputs, plan).violations):
                    yield (
                        f"`violations` accepts a plan that exports {_TAMPERING_MW:g} MW more on "
                        f"{tie} in period {period} and is otherwise the same."
                    )

    def _past(self) -> Iterator[str]:
        """A past and its continuation must together pass the check of the whole horizon."""
        for made, asked, thirds in (
            (_SELLING, _SELLING, 2),
            (_BUYING, _SELLING, 1),
            (1, _BUYING, 1),
        ):
            base = self._model.plan(self._at(made, integral=True))
            start = thirds * self._model.periods // 3
            if not start or not validate(self._inputs, base).valid:
                continue  # there is no past, or another check has found it wrong
            brief = deepcopy(self._inputs.brief)
            brief.from_period = start
            later = OwnModel(replace(self._inputs, brief=brief, base=base))
            advice = "Start from `area.past`, and read the file's series with `area.series`."
            for fault in validate(later.inputs, base).violations:
                yield f"From period {start} it rejects the rest of its own plan: {fault}. {advice}"
            terms = prices_only(self._terms(asked).multipliers[:, start:], 0)
            plan = later.plan(later.solve(terms, later.nothing_fixed(), integral=True))
            for fault in validate(self._inputs, plan).violations:
                yield f"Its plan from period {start} does not fit the past: {fault}. {advice}"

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
        return self._terms(np.where(np.indices(self._shape).sum(axis=0) % 2, _SELLING, _BUYING))

    def _solve_at(self, price: float, *, integral: bool = False) -> OwnAnswer:
        return self._solve(self._terms(price), integral=integral)

    def _solve(
        self, terms: Terms, fixings: Fixings | None = None, *, integral: bool = False
    ) -> OwnAnswer:
        fixings = self._model.nothing_fixed() if fixings is None else fixings.copy()
        started = time.monotonic()
        answer = self._model.solve(terms, fixings, integral=integral)
        self._calls.append(_Call(terms, fixings, integral, answer, time.monotonic() - started))
        return answer

    def _noise(self, *answers: OwnAnswer) -> float:
        stake = sum(abs(a.cost) + abs(a.objective - a.cost) for a in answers)
        return _NOISE_SHARE * stake + _NEAR_MW * self._price


def _first_fault(check: Callable[[], Iterator[str]]) -> str:
    try:
        return next(check(), "")
    except FaultySolutionError as error:
        return f"In one of its solutions {error}."
    except InputError as error:
        return f"It cannot read its file for an intraday run: {error}."
    except NoSolutionError:
        return (
            "`solve` returned None. Targets are only priced and fixings are its own, so either the "
            "area has no plan at any flows that its ties allow, or the request is misread."
        )
    except Exception as error:  # an operator's own solver may raise anything
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return f"It raised {error!r} in {frame.filename}, line {frame.lineno}."
