"""The example's solver, broken in one way after another."""

import threading
from collections.abc import Callable, Iterator
from dataclasses import replace

import numpy as np
from tieline.adapter import Area, Charge, Dispatch, Request, Solution
from valley import Valley

from tests.waiting import PATIENCE_S


def _rewritten(request: Request, change: Callable[[Charge], Charge]) -> Request:
    return replace(request, charges=[change(charge) for charge in request.charges])


def _priced(request: Request, price: Callable[[Charge, float], float]) -> Request:
    def change(charge: Charge) -> Charge:
        blocks = [(low, high, price(charge, old)) for low, high, old in charge.blocks]
        return charge._replace(blocks=blocks)

    return _rewritten(request, change)


class Misreading(Valley):
    """Solves another request than it was given."""

    def misread(self, request: Request) -> Request:
        raise NotImplementedError

    def solve(self, request: Request) -> Solution | None:
        return super().solve(self.misread(request))


class Misreporting(Valley):
    """Reports another solution than it found."""

    def misreport(self, solution: Solution) -> Solution:
        raise NotImplementedError

    def solve(self, request: Request) -> Solution | None:
        solution = super().solve(request)
        return solution and self.misreport(solution)


class Crashes(Valley):
    def solve(self, request: Request) -> Solution | None:
        raise RuntimeError("no licence")


class GivesUp(Valley):
    def solve(self, request: Request) -> Solution | None:
        return None


class DropsAPeriod(Misreporting):
    def misreport(self, solution: Solution) -> Solution:
        return replace(solution, plan={k: np.asarray(v)[1:] for k, v in solution.plan.items()})


class ExceedsLimits(Misreading):
    def misread(self, request: Request) -> Request:
        def widen(charge: Charge) -> Charge:
            blocks = [(1.1 * low, 1.1 * high, price) for low, high, price in charge.blocks]
            return charge._replace(blocks=blocks) if len(blocks) > 1 else charge

        return _rewritten(request, widen)


class IgnoresRamps(Misreading):
    def misread(self, request: Request) -> Request:
        return replace(request, charges=[c for c in request.charges if len(c.blocks) > 1])


class WrongSign(Misreading):
    def misread(self, request: Request) -> Request:
        return _priced(request, lambda _, price: -price)


class IgnoresPrices(Misreading):
    def misread(self, request: Request) -> Request:
        return _priced(request, lambda *_: 0)


class IgnoresPenalty(Misreading):
    def misread(self, request: Request) -> Request:
        return _priced(request, lambda charge, _: float(np.mean(charge.blocks, axis=0)[2]))


class IgnoresNetPenalty(Misreading):
    def misread(self, request: Request) -> Request:
        return _priced(request, lambda charge, price: price if len(charge.exports) == 1 else 0)


class IgnoresFixings(Misreading):
    def misread(self, request: Request) -> Request:
        return replace(request, fixed=[])


class NeverWhole(Misreading):
    def misread(self, request: Request) -> Request:
        return replace(request, whole=False)


class HidesAnInteger(Misreading):
    decisions = ()  # type: ignore[assignment]

    def misread(self, request: Request) -> Request:
        return replace(request, whole=True)


class KeepsOldFixings(Misreading):
    last: Request | None = None

    def misread(self, request: Request) -> Request:
        if self.last and self.last.fixed and not request.fixed:
            request, self.last = replace(request, fixed=self.last.fixed), None
            return request
        self.last = request
        return request


class FalseGap(Misreading):
    """Commits the plant throughout when it must decide, and calls that optimal."""

    def misread(self, request: Request) -> Request:
        if not request.whole or request.fixed:
            return request
        return replace(request, fixed=[("gas_on", t, 1) for t in range(len(self.demand_mw))])


class StopsEarly(FalseGap):
    """Finds the same dear solution, and says honestly how far it may be from the best."""

    def solve(self, request: Request) -> Solution | None:
        solution = super().solve(request)
        return solution and replace(solution, gap=1e5 * request.whole)


class ProvesLittle(Misreporting):
    """As a heuristic would, it reports a wide gap for every solution."""

    def misreport(self, solution: Solution) -> Solution:
        return replace(solution, gap=1e9, timed_out=False)


class NeverRelaxes(ProvesLittle):
    """A wide gap must not excuse this, since prices need not converge with it."""

    def solve(self, request: Request) -> Solution | None:
        return super().solve(replace(request, whole=True))


class HasNoLicence(Valley):
    @classmethod
    def warm_up(cls) -> None:
        raise RuntimeError("no licence")


class BreaksItsOwnRules(Valley):
    def solve(self, request: Request) -> Solution | None:
        gas, self.gas = self.gas, self.gas | {"min_mw": 0}
        solution, self.gas = super().solve(request), gas
        return solution


class CostInCents(Valley):
    def cost(self, dispatch: Dispatch) -> float:
        return 100 * super().cost(dispatch)


class AcceptsAnything(Valley):
    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        yield from ()


class RefillsTheLake(Valley):
    def __init__(self, area: Area) -> None:
        super().__init__(replace(area, past={}))


class StartsTheDayAgain(Valley):
    def __init__(self, area: Area) -> None:
        super().__init__(area)
        self.demand_mw = np.array(area.file["demand_mw"])[: area.periods]


class Scribbles(Valley):
    """It writes into all that it is given."""

    def __init__(self, area: Area) -> None:
        area.file["lake_mwh"] -= 100
        super().__init__(area)

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        yield from super().violations(dispatch)
        dispatch.plan["gas_mw"][:] += 500

    def cost(self, dispatch: Dispatch) -> float:
        cost = super().cost(dispatch)
        dispatch.plan["lake_mwh"][:] = 0
        return cost


class HangsWhileReading(Valley):
    time_limit_s = 0.01

    def __init__(self, area: Area) -> None:
        threading.Event().wait(PATIENCE_S)
        super().__init__(area)


class FailsAtAppraisals(Valley):
    """Gives up on as many requests that seek its end prices as its file says."""

    def __init__(self, area: Area) -> None:
        super().__init__(area)
        self.failures = area.file["failures"]

    def solve(self, request: Request) -> Solution | None:
        if self.failures and len({block[:2] for block in request.charges[0].blocks}) == 1:
            self.failures -= 1
            return None
        return super().solve(request)
