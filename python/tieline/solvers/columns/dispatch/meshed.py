"""The exact dispatch of a large area with market flows. See journal/meshed-dispatch.md."""

from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.dispatch.dense_programme import minimise
from tieline.solvers.columns.dispatch.dispatcher import Dispatcher
from tieline.solvers.columns.first_order.dense_coupling import DenseCoupling
from tieline.solvers.columns.predictor import first_prices
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.money import money_unit
from tieline.solvers.relaxation import FREE, Fixings, Solution, Terms

_LINES_AT_ONCE = 40  # to watch in each period


class MeshedDispatcher(Dispatcher):
    """The simplex takes free units, and any solve in which the interior method does not arrive."""

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        self._is_fixed = not (fixings == FREE).any()
        return super().solve(terms, fixings)

    def _begin(self, terms: Terms) -> None:
        kind = DenseCoupling if self._is_fixed else Coupling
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
        self._has_begun, self._terms = True, terms

    def _optimise(self, *, is_again: bool = False) -> None:
        coupling, units = self._coupling, self._units
        if isinstance(coupling, DenseCoupling):
            section, supply_mw = units.outputs.section(), units.supply_mw()
            if end := minimise(coupling, supply_mw, section, self._money, is_again=is_again):
                width, height = len(coupling.vertex.values), len(coupling.vertex.duals)
                coupling.move_to(Vertex(end.values[:width], end.basic[:width], end.duals[:height]))
                units.move_to(Vertex(end.values[width:], end.basic[width:], end.duals[height:]))
                self._work += end.work
                return
            self._begin_as(Coupling, self._terms, coupling)
        super()._optimise(is_again=is_again)

    def _watch(self) -> bool:
        """A pass takes about as long however many lines it adds."""
        overloads = self._coupling.watch_overloads(self._units.supply_mw(), _LINES_AT_ONCE)
        return not (self._units.outputs.watch_broken_ramps() or overloads)
