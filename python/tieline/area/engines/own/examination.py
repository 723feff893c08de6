"""Finding out what an operator's engine gets wrong, before a run depends on it.

No second model is at hand, so each check sets the engine's answers against its request, against
the operator's own `violations` and `cost`, or against each other. Passing is evidence, not proof.
This module has the checks that are the same whether or not the engine can be relaxed.
"""

import traceback
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import dataclass, replace
from itertools import product

import numpy as np

from tieline.area.engines.own.model import FaultySolutionError, NoSolutionError
from tieline.area.engines.patience import MUST_SAY, WIDEST_GAP
from tieline.area.model.build import tie_end
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.common.time_limit import watched_while_loading
from tieline.study import InputError
from tieline.v1.border_pb2 import Tie

# Prices for exports, in typical prices: one that no area refuses, and one that none accepts.
SELLING, BUYING = 100.0, -100.0
NEAR_MW = 0.1
_TAMPERING_MW, _VAST_MW = 1.0, 1e6
_WIDE_GAP_SHARE = 0.01  # of the money at stake
_USUAL_DEADLINE_S = 900

Check = Callable[[], Iterator[str]]
Checks = dict[str, tuple[str, Check]]
"""By name: what an engine that passes does, and the check that yields its faults."""


@dataclass(frozen=True)
class Finding:
    """One check's result."""

    check: str
    promise: str  # what an engine that passes does
    passed: bool | None  # None if an earlier fault makes the check meaningless
    fault: str = ""


class Examination(ABC):
    """Examines one area's engine on that area's own file and ties."""

    calls_in_a_run: int  # for whole plans, on a hard day

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs = inputs
        self._ties = [tie_end(inputs, tie) for tie in inputs.brief.ties]
        self._shape = len(self._ties), inputs.brief.periods

    def findings(self) -> Iterator[Finding]:
        basics, others = self._checks()
        basics = {
            "answers": ("answers every request, within the limits that it is given", self._start),
            "prices": ("exports when that pays, and imports when that pays", self._prices),
            **basics,
        }
        if self._inputs.own:  # Tieline itself checks the plans for a pglib-uc file
            others |= {"check": ("has a check that rejects a wrong plan", self._check)}
        others |= {"ending": ("says whether its time ran out", self._ending)}
        others |= {"past": ("continues from the past in an intraday run", self._past)}
        sound = True
        for name, (promise, check) in (basics | others).items():
            fault = _first_fault(check) if sound else ""
            yield Finding(name, promise, not fault if sound else None, fault)
            sound = sound and not (fault and name in basics)

    def warnings(self) -> Iterator[str]:
        """After the checks: what may keep a run from converging in time, though it is no fault."""
        if (share := self._widest_gap()) is None:
            yield (
                "It gives no bound, so nothing shows how near the optimum its plans are. With "
                "engines that stop at a gap of a few percent, a run may not converge in time."
            )
        elif share > _WIDE_GAP_SHARE:
            yield (
                f"It stops up to {share:.1%} from the optimum. With a gap of over "
                f"{_WIDE_GAP_SHARE:.0%}, a run may not converge in time. A plan that it returns at "
                f"its time limit is used only within {WIDEST_GAP:.0%}."
            )
        if (whole_s := self.seconds()["whole"] or 0) * self.calls_in_a_run > _USUAL_DEADLINE_S:
            yield (
                f"A plan takes {whole_s:,.0f} s, and a run may need {self.calls_in_a_run} or more. "
                f"That does not fit a deadline of {_USUAL_DEADLINE_S // 60} minutes."
            )

    @abstractmethod
    def _widest_gap(self) -> float | None:
        """As a share of the money at stake, or None if the engine never says."""

    @abstractmethod
    def _silent_gaps(self) -> Iterator[float]:
        """That of each answer which does not say how it ended. An unknown one is infinite."""

    @abstractmethod
    def seconds(self) -> dict[str, float | None]:
        """What the median `relaxed` call has taken, and the median `whole` one."""

    @abstractmethod
    def _checks(self) -> tuple[Checks, Checks]:
        """The checks whose faults would make all later ones fail too, and the others."""

    @abstractmethod
    def _answers(self) -> Iterator[str]:
        """Make the first calls. An answer that is malformed or beyond a limit raises an error."""

    @abstractmethod
    def _exports_at(self, price: float) -> Floats:
        """The engine's exports when they earn `price` typical prices."""

    @abstractmethod
    def _plan_at(self, price: float, later: AreaInputs | None = None) -> Plan:
        """Its whole plan at that price, perhaps in an intraday run."""

    def _worst(self, off_mw: Floats) -> tuple[float, str]:
        """The largest entry of a table [tie, period] or [period], and where it is."""
        if not off_mw.size:
            return 0.0, ""
        *row, period = np.unravel_index(np.abs(off_mw).argmax(), off_mw.shape)
        tie = f"on {self._ties[row[0]].name} " if row else ""
        return float(np.abs(off_mw).max()), f"{tie}in period {period}"

    def _start(self) -> Iterator[str]:
        """A worker warms its engine up before any call."""
        if self._inputs.own:
            engine = self._inputs.own_solver()
            with watched_while_loading():
                engine.warm_up()
        yield from self._answers()

    def _prices(self) -> Iterator[str]:
        more_mw = self._exports_at(SELLING) - self._exports_at(BUYING)
        room_mw = np.reshape([tie.maximum_mw - tie.minimum_mw for tie in self._ties], self._shape)
        if more_mw.sum() < -NEAR_MW:
            less_mw, where = self._worst(more_mw.clip(max=0))
            yield (
                f"The sign is wrong: {where} it exports {less_mw:,.1f} MW less when it is paid to "
                "than when it must pay to. An export is positive."
            )
        if more_mw.sum() < NEAR_MW and room_mw.any():
            range_mw, where = self._worst(room_mw)
            yield (
                f"It exports the same at any price, though it has a range of {range_mw:,.1f} MW "
                f"{where}. Either the prices are not in its objective, or typical_price is a "
                "hundred times too low."
            )

    def _ending(self) -> Iterator[str]:
        if (gap := max(self._silent_gaps(), default=0)) > WIDEST_GAP:
            yield f"Its gap is {f'up to {gap:.1%}' if gap < np.inf else 'unknown'}. {MUST_SAY}."

    def _check(self) -> Iterator[str]:
        """A model may let supply exceed demand. Only a far higher export need then break it."""
        plan, last = self._plan_at(1.0), self._shape[1] - 1

        def accepts(tie: Tie, period: int, more_mw: float) -> bool:
            flow_mw = plan.flows_mw[tie.name].copy()
            flow_mw[period] += more_mw if tie.from_area == self._inputs.name else -more_mw
            tampered = replace(plan, flows_mw={**plan.flows_mw, tie.name: flow_mw})
            return not any(v.rule == "own" for v in validate(self._inputs, tampered).violations)

        for tie, period in product(self._inputs.brief.ties, {0, last}):
            if accepts(tie, period, _TAMPERING_MW) and (
                accepts(tie, period, _VAST_MW) or not accepts(tie, period, -_VAST_MW)
            ):
                yield (
                    f"Its check accepts a plan whose export on {tie.name} in period {period} is "
                    f"{_TAMPERING_MW:g} MW higher, and that is otherwise the same."
                )

    def _past(self) -> Iterator[str]:
        """A past and its continuation must together pass the check of the whole horizon."""
        advice = "Start from `area.past`, and read the file's series from the first open period."
        advice = advice if self._inputs.own else "Start from the file's initial conditions."
        for made, asked, thirds in ((SELLING, SELLING, 2), (BUYING, SELLING, 1), (1, BUYING, 1)):
            base, start = self._plan_at(made), thirds * self._shape[1] // 3
            if not start or not validate(self._inputs, base).valid:
                continue  # there is no past, or another check has found it wrong
            brief = deepcopy(self._inputs.brief)
            brief.from_period = start
            later = replace(self._inputs, brief=brief, base=base, insists_on_levels=True)
            for fault in validate(later, base).violations:
                yield f"From period {start} it rejects the rest of its own plan: {fault}. {advice}"
            plan = self._plan_at(asked, later)
            for fault in (
                *validate(later, plan).violations,
                *validate(self._inputs, plan).violations,
            ):
                yield f"Its plan from period {start} does not fit the past: {fault}. {advice}"


def _first_fault(check: Check) -> str:
    try:
        return next(check(), "")
    except FaultySolutionError as error:
        return f"In one of its solutions {error}."
    except EngineError as error:
        return f"A call failed: {error}"
    except InputError as error:
        return f"It cannot read its file for an intraday run: {error}."
    except NoSolutionError as error:
        return (
            f"It found no plan ({error}). It was asked for nothing that it had not done before. "
            "Either the area has no plan at any flows that its ties allow, or the request is "
            "misread."
        )
    except Exception as error:  # an operator's own engine may raise anything
        frame = traceback.extract_tb(error.__traceback__)[-1]
        return f"It raised {error!r} in {frame.filename}, line {frame.lineno}."
