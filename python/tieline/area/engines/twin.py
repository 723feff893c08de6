"""A twin: a quick convex model that answers the rounds in the place of an area's slow engine."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.engine import Alternative, Bounds, Engine, Offer, Optimum, Redispatch
from tieline.area.engines.own.engine import OwnEngine
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.engines.translated_engine import engine_for_own_file
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.twin_inputs import twin_inputs
from tieline.common.arrays import Bools, Floats
from tieline.solvers.relaxation import FREE, Fixings, Terms, prices_only
from tieline.study import AreaFile
from tieline.v1.border_pb2 import ConfirmTask, FixTask, Task

_STIFFER = 4  # than a probe's bids are the terms that hold the twin near the engine's exports
_SCALINGS = 3  # The twin gives way a little, so each solve shows only most of its error.
_TRUST = 0.7  # A plan's prices are those of one unit commitment, and so are noisy.


def is_approximate(inputs: AreaInputs) -> bool:
    """Whether the twin has a file of its own. Nothing shows that such a one is a relaxation."""
    return isinstance(inputs.content.twin, AreaFile)


def _model(inputs: AreaInputs, settings: SearchSettings) -> Engine:
    if isinstance(file := inputs.content.twin, AreaFile):
        inputs = twin_inputs(inputs, file)
    if inputs.own:
        return engine_for_own_file(inputs, settings)
    return BuiltinEngine(inputs, "default", settings)


@dataclass(frozen=True)
class Correction:
    """The area's cost is taken to be scale * the twin's + sum(prices * exports) + constant."""

    prices: Floats  # [tie, period]
    scale: float = 1.0
    constant: float = 0.0

    @classmethod
    def from_bytes(cls, data: bytes, shape: tuple[int, ...]) -> Self:
        if not data:
            return cls(np.zeros(shape))
        numbers = np.frombuffer(data)
        return cls(numbers[:-2].reshape(shape), *numbers[-2:].tolist())

    def to_bytes(self) -> bytes:
        return np.append(self.prices, (self.scale, self.constant)).tobytes()


class Twin:
    """An engine that fixes units only for an alternative, and whose plans are never published."""

    makes_offers = False

    def __init__(self, inputs: AreaInputs, settings: SearchSettings) -> None:
        model = _model(inputs, settings)
        self._model, self.terms, self.decisions = model, model.terms, model.decisions
        self.status_if_rejected = model.status_if_rejected
        self.can_ignore_costs, self.appraises_quickly = model.can_ignore_costs, True
        self.correction = Correction(np.zeros(self.terms.shape))
        self.alternatives = model.alternatives
        self._is_approximate = is_approximate(inputs)

    def solve(self, terms: Terms, fixings: Fixings) -> Optimum:
        prices, scale = self.correction.prices, self.correction.scale
        own = replace(
            terms,
            multipliers=(terms.multipliers + prices) / scale,
            tie_weights=terms.tie_weights / scale,
            net_weights=terms.net_weights / scale,
        )
        found = self._model.solve(own, fixings)
        cost = scale * found.cost + float(np.vdot(prices, found.exports_mw))
        multipliers = scale * found.multipliers - prices
        return replace(found, cost=cost + self.correction.constant, multipliers=multipliers)

    def relaxed(self, terms: Terms) -> Optimum:
        return self.solve(terms, np.full((self.decisions, self.terms.shape[1]), FREE, np.int8))

    def learn(
        self, terms: Terms, exports_mw: Floats, multipliers: Floats, cost: float | None
    ) -> None:
        """Correct the twin by the engine's answer to these terms. A valid plan has a cost."""
        weights = _STIFFER * terms.tie_weights
        near = replace(terms, targets_mw=exports_mw, multipliers=multipliers, tie_weights=weights)

        def foretold() -> tuple[float, Floats]:
            found = self.relaxed(near)
            rest = np.vdot(found.multipliers + multipliers, found.exports_mw - exports_mw) / 2
            return found.cost + float(rest), found.multipliers

        for _ in range(_SCALINGS):
            engines, own = multipliers.sum(axis=0), foretold()[1].sum(axis=0)
            if (priced := (engines < 0) & (own < 0)).any():
                factor = np.median(engines[priced] / own[priced]).clip(0.5, 2)
                self.correction = replace(self.correction, scale=factor * self.correction.scale)
        shifts = _TRUST * (foretold()[1] - multipliers)
        was = self.correction = replace(self.correction, prices=self.correction.prices + shifts)
        if cost is not None:
            self.correction = replace(was, constant=was.constant + cost - foretold()[0])

    def bounds(self, multipliers: Floats, shortfall_price: float) -> Bounds:
        if isinstance(self._model, OwnEngine):  # Its own bound would take a whole search.
            found = self.relaxed(prices_only(multipliers, 0))
            bound = found.cost + float(np.vdot(multipliers, found.exports_mw))
        else:
            scale = self.correction.scale
            own = (multipliers + self.correction.prices) / scale
            bound = scale * self._model.bounds(own, shortfall_price).relaxed
            bound += self.correction.constant
        return Bounds(bound, bound)

    def fix(
        self, terms: Terms, fixings: Fixings, task: FixTask, search_s: float
    ) -> tuple[Fixings, Optimum]:
        return np.full_like(fixings, FREE), self.relaxed(terms)

    def redispatch(self, terms: Terms, on: Bools, plan_mw: Floats) -> Redispatch:
        return self._model.redispatch(terms, on, plan_mw)

    def settle(self, terms: Terms, on: Bools, converged: Floats | None) -> Optimum:
        return self.relaxed(terms)

    def end_prices(
        self, on: Bools, exports_mw: Floats, proposed: Floats, shortfall_price: float
    ) -> Floats:
        return self._model.end_prices(on, exports_mw, proposed, shortfall_price)

    def least_exports(self, direction: Floats, shortfall_price: float) -> float:
        return self._model.least_exports(direction, shortfall_price)

    def base_commitment(self) -> Bools | None:
        return self._model.base_commitment()

    def tangent(self) -> None:
        """Only a plan comes with one."""

    def reverse(self, terms: Terms, fixings: Fixings, on: Bools, seed: int) -> Fixings:
        return fixings

    def offer(self, task: Task, on: Bools) -> Offer:
        return Offer(np.empty(0), on)

    def alternative(self, task: Task, to_beat: float | None) -> Alternative | None:
        """Its best plan, as its engine gives. A search beside one has no rounds to spare."""
        return None if self._is_approximate else self._model.alternative(task, None)

    def nearest_plan(self, terms: Terms, on: Bools, task: ConfirmTask, search_s: float) -> Optimum:
        raise AssertionError("only the engine's plan is ever confirmed")
