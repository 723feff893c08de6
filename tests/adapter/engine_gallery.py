"""The example's engine, broken in one way after another."""

import time
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
from harbour import Harbour
from tieline.adapter import Area, Bid, Call, Dispatch, Result, Step


class Mistaken(Harbour):
    """Misreads each bid, or misreports its result."""

    def misread(self, bid: Bid) -> Bid:
        return Bid(bid.base_mw, self.misread_steps(bid.above), self.misread_steps(bid.below))

    def misread_steps(self, steps: Sequence[Step]) -> Sequence[Step]:
        return steps

    def misreport(self, result: Result) -> Result | None:
        return result

    def plan(self, call: Call) -> Result | None:
        bids = {tie: list(map(self.misread, row)) for tie, row in call.bids.items()}
        result = super().plan(replace(call, bids=bids))
        return result and self.misreport(result)


class Hangs(Harbour):
    time_limit_s = 0.1

    def plan(self, call: Call) -> None:
        time.sleep(600)


class GivesUp(Mistaken):
    def misreport(self, result: Result) -> None:
        return None


class NeedsAMinute(Harbour):
    def plan(self, call: Call) -> Result | None:
        return super().plan(call) if call.time_limit_s >= 60 else None


class WritesWords(Mistaken):
    def misreport(self, result: Result) -> Result:
        return replace(result, plan={"on": ["yes"] * 8})


class ExceedsLimits(Mistaken):
    def misread_steps(self, steps: Sequence[Step]) -> Sequence[Step]:
        return [Step(1.1 * mw, price) for mw, price in steps]


class IgnoresBase(Mistaken):
    def misread(self, bid: Bid) -> Bid:
        return bid._replace(base_mw=0)


class WrongSign(Mistaken):
    def misread_steps(self, steps: Sequence[Step]) -> Sequence[Step]:
        return [Step(mw, -price) for mw, price in steps]


class OnePrice(Mistaken):
    def misread_steps(self, steps: Sequence[Step]) -> Sequence[Step]:
        return [Step(mw, steps[0].price) for mw, _ in steps]


class CapsPrices(Mistaken):
    def misread_steps(self, steps: Sequence[Step]) -> Sequence[Step]:
        return [
            Step(mw, min(max(price, 0), 49.9) if abs(price) > 1e4 else price) for mw, price in steps
        ]


class BreaksItsOwnRules(Harbour):
    def plan(self, call: Call) -> Result | None:
        gas, self.gas = self.gas, self.gas | {"max_mw": 190}
        result, self.gas = super().plan(call), gas
        return result


class CostInCents(Harbour):
    def cost(self, dispatch: Dispatch) -> float:
        return 100 * super().cost(dispatch)


class FalseBound(Mistaken):
    def misreport(self, result: Result) -> Result:
        return replace(result, bound=(result.bound or 0) + 500)


class NegatesPrices(Mistaken):
    def misreport(self, result: Result) -> Result:
        return replace(result, prices={"cable": np.full(len(self.demand_mw), -50)})


class SkipsNarrowSteps(Mistaken):
    """As a search that stops at a gap may, it leaves the narrowest steps as it found them."""

    def misread(self, bid: Bid) -> Bid:
        above, below = ([s for s in steps if s.mw > 1e-3] for steps in (bid.above, bid.below))
        return Bid(bid.base_mw, above, below)


class RoundsItsExports(Mistaken):
    def misreport(self, result: Result) -> Result:
        exports_mw = {tie: np.asarray(mw).round(3) for tie, mw in result.exports_mw.items()}
        return replace(result, exports_mw=exports_mw)


class NearlyWhole(Mistaken):
    """This one is sound: any solver leaves its integers a little off now and then."""

    decisions = ("on",)

    def misreport(self, result: Result) -> Result:
        return replace(
            result, plan={**result.plan, "on": np.abs(np.subtract(result.plan["on"], 1e-6))}
        )


class AcceptsAnything(Harbour):
    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        yield from ()


class StartsTheDayAgain(Harbour):
    def __init__(self, area: Area) -> None:
        super().__init__(area)
        self.demand_mw = np.array(area.file["demand_mw"])[: area.periods]


class SinglePrecision(Mistaken):
    def misreport(self, result: Result) -> Result:
        assert result.bound is not None
        numbers: dict[str, Any] = {"bound": np.float32(result.bound - 1), "timed_out": np.False_}
        return replace(result, **numbers)
