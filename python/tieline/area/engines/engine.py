"""What answering the coordinator's tasks needs from an area's model and its solver."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from tieline.area.engines.terms import TermsReader
from tieline.area.model.plan import Plan
from tieline.area.model.stretch import fractional
from tieline.common.arrays import Bools, Floats
from tieline.solvers.relaxation import Fixings, Tangent, Terms
from tieline.v1.border_pb2 import Answer, ConfirmTask, FixTask, Task

NOISE_MW = 1e-4  # a shortfall or a missed target of less than this is a solver's rounding
SHED_MW = 0.5  # A relaxed answer may shed less only because a tie's ends differ.


@dataclass(frozen=True)
class Optimum:
    """An engine's best answer to one set of terms."""

    exports_mw: Floats  # [tie, period]
    multipliers: Floats  # those at which these exports are the area's best answer
    on: Floats  # [decision, period], between 0 and 1
    cost: float  # the area's own, with any shortfall at its price
    shortfall: Bools  # [period]
    plan: Callable[[], Plan]  # only for an integral optimum
    price_noise: float = 0.0  # a multiplier that is smaller than this may as well be zero
    # For an integral optimum: its end prices without a proposal, if they take next to no work.
    end_prices: Callable[[], Floats | None] = lambda: None
    timed_out: bool = False  # the task's time ended a search that could have gone on
    sheds: bool = False  # as far as the engine can tell without a plan

    @property
    def integral(self) -> bool:
        return not fractional(self.on).any()


class Redispatch(NamedTuple):
    """An answer in the joint dispatch: see redispatch.py."""

    exports_mw: Floats  # [tie and then market flow, period]
    multipliers: Floats  # those at which these exports are the area's best answer
    end_prices: Floats  # [tie, period]: what more demand at its bus would cost
    shortfall: Bools  # [period]: where it is short, or its prices are in doubt for another reason
    by_own_solver: bool = False


class Bounds(NamedTuple):
    """Proven lower bounds on cost + sum(multipliers * exports), with nothing fixed."""

    relaxed: float  # over the relaxation that `solve` solves
    integral: float  # over all plans, so at least as high


class Offer(NamedTuple):
    """What an area would export at several prices."""

    net_exports_mw: Floats  # [level of price, period]; empty if it makes no offer
    on: Bools  # its latest integral unit commitment


class Alternative(NamedTuple):
    """A plan with whole units. Its value is its cost, plus what the task charges its exports."""

    exports_mw: Floats
    on: Bools
    value: float
    bound: float | None  # proven, on the value of any plan within the ranges that were asked for


class Engine(Protocol):
    """One run's model of an area. It keeps only warm starts: the State travels with each job."""

    terms: TermsReader
    decisions: int
    """How many series must be 0 or 1 in a plan. Usually there is one for each unit."""

    status_if_rejected: Answer.Status.ValueType
    """What to report when the validator rejects one of this engine's plans."""
    makes_offers: bool
    appraises_quickly: bool
    """If not, `end_prices` would hold up the call that makes a plan."""
    can_ignore_costs: bool
    """If not, `least_exports` holds only up to some price, and proves nothing."""
    alternatives: Answer.Alternatives.ValueType

    def solve(self, terms: Terms, fixings: Fixings) -> Optimum:
        """Solve the convex relaxation under the fixings."""
        ...

    def end_prices(
        self, on: Bools, exports_mw: Floats, proposed: Floats, shortfall_price: float
    ) -> Floats:
        """The marginal costs of this unit commitment near these exports, on the ties alone."""
        ...

    def redispatch(self, terms: Terms, on: Bools, plan_mw: Floats) -> Redispatch:
        """Solve with this unit commitment, and with room beyond the ties' limits and ramps.

        No energy is burnt in a tie with losses. If that would pay, it keeps the plan's direction.
        """
        ...

    def settle(self, terms: Terms, on: Bools, converged: Floats | None) -> Optimum:
        """Solve with this unit commitment, or one that differs only where its multipliers are
        hopelessly far from those to which pricing `converged`, if they are given."""
        ...

    def tangent(self) -> Tangent | None:
        """Return the bound that the last solve has proven on the way, if the solver can tell."""
        ...

    def base_commitment(self) -> Bools | None:
        """Return the base version's decisions over the open periods, if there is one."""
        ...

    def bounds(self, multipliers: Floats, shortfall_price: float) -> Bounds:
        """Prove lower bounds at the multipliers."""
        ...

    def least_exports(self, direction: Floats, shortfall_price: float) -> float:
        """Bound sum(direction * exports) from below, whatever it would cost to get there."""
        ...

    def fix(
        self, terms: Terms, fixings: Fixings, task: FixTask, search_s: float
    ) -> tuple[Fixings, Optimum]:
        """Add to the fixings, and solve under them. Then take these turns of polishing."""
        ...

    def reverse(self, terms: Terms, fixings: Fixings, on: Bools, seed: int) -> Fixings:
        """Add a fixing that goes against the unit commitment `on`, if any is worth trying."""
        ...

    def offer(self, task: Task, on: Bools) -> Offer:
        """Answer an OfferTask, starting from the unit commitment `on`."""
        ...

    def alternative(self, task: Task, to_beat: float | None) -> Alternative | None:
        """Answer an AlternativeTask, if that can be done. The coordinator knows a plan to beat."""
        ...

    def nearest_plan(self, terms: Terms, on: Bools, task: ConfirmTask, search_s: float) -> Optimum:
        """Keep the unit commitment `on`, unless it is impossible on today's data, or another comes
        nearer to the targets for less."""
        ...
