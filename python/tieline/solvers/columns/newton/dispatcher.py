"""The exact dispatch of a large area with market flows."""

from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.newton.approach import approach
from tieline.solvers.columns.newton.ascent import minimise
from tieline.solvers.columns.newton.programme import Programme
from tieline.solvers.columns.predictor import first_prices
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.money import money_unit
from tieline.solvers.relaxation import FREE, Fixings, Solution, Terms

_NEAR_STEPS, _LAST_STEPS = 70, 200  # of Newton's method, before and after an approach
_STEPS_OF_AN_APPROACH = 150  # of Newton's, which take as long
_LINES_AT_ONCE = 40  # to watch in each period
_WORK_OF_A_ROW = 2  # in one step


class NewtonDispatcher(Dispatcher):
    """The simplex takes free units, terms without weights, and any solve in which Newton's method
    does not arrive."""

    _is_near = False  # to an optimum, since the last programme was much like the next

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        self._is_fixed = not (fixings == FREE).any()
        return super().solve(terms, fixings)

    def _begin(self, terms: Terms) -> None:
        kind = DenseCoupling if self._is_fixed and terms.tie_weights.any() else Coupling
        if self._has_begun and type(self._coupling) is kind:
            super()._begin(terms)
        else:
            self._begin_as(kind, terms, self._coupling if self._has_begun else self.origin)

    def _begin_as(self, kind: type[Coupling], terms: Terms, origin: Coupling | None) -> None:
        self._money = money_unit(self._own_price or terms.price_without_costs())
        guess = first_prices(self._problem, terms, self._own_price)
        self._coupling = kind(self._problem, self._network, terms, guess)
        if origin:
            self._coupling.resume(origin)
        self._has_begun, self._terms, self._is_near = True, terms, False

    def _optimise(self, *, is_again: bool = False) -> None:
        coupling, units = self._coupling, self._units
        if isinstance(coupling, DenseCoupling):
            if end := self._minimise(
                Programme(coupling, units.supply_mw(), units.outputs.section())
            ):
                width, height = len(coupling.vertex.values), len(coupling.vertex.duals)
                coupling.move_to(Vertex(end.values[:width], end.basic[:width], end.duals[:height]))
                units.move_to(Vertex(end.values[width:], end.basic[width:], end.duals[height:]))
                return
            self._begin_as(Coupling, self._terms, coupling)
        super()._optimise(is_again=is_again)

    def _watch(self) -> bool:
        """A pass takes about as long however many lines it adds."""
        overloads = self._coupling.watch_overloads(self._units.supply_mw(), _LINES_AT_ONCE)
        return not (self._units.outputs.watch_broken_ramps() or overloads)

    def _minimise(self, programme: Programme) -> Vertex | None:
        price, steps = self._money / money_unit(1), 0
        end = minimise(programme, programme.start, price, _NEAR_STEPS) if self._is_near else None
        if not end:
            steps = _STEPS_OF_AN_APPROACH
            end = minimise(programme, approach(programme, price), price, _LAST_STEPS)
        steps += end.work if end else _LAST_STEPS
        self._work += _WORK_OF_A_ROW * steps * len(programme.rhs)
        self._is_near = True
        return end
