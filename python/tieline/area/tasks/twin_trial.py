"""Testing a twin against its engine, with the calls that a run would make."""

import time
from collections.abc import Iterator

import numpy as np

from tieline.area.engines.own.examination import Finding
from tieline.area.engines.rungs import same_commitment
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.twin import Twin, is_approximate
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.responder import Responder
from tieline.area.validator import validate
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import InputError, Study
from tieline.v1 import border_pb2 as pb
from tieline.v1.worker_pb2 import FinishJobRequest, GetInputsResponse, Job

_FIRM_IN_TYPICAL_PRICES = 200
_DEARER = 1.1  # The twin is corrected at one price, and judged at this multiple of it.
_MOST_REGRET = 0.05  # of the money at stake
_QUICK_ROUND_S = 3.0


class _FaultError(Exception):
    """Its text is for the operator."""


class TwinTrial:
    """Takes up to four calls of the engine."""

    def __init__(self, study: Study, area: str) -> None:
        self._inputs = AreaInputs.from_study(study, area)
        files = GetInputsResponse(
            area=area,
            brief=study.brief(area),
            area_json=study.area_json[area],
            patch_json=study.patch_json[area],
        )
        self._responder = Responder(files, study.worker_solvers.get(area, "default"))
        self._state = b""
        self.warnings: list[str] = []

    def findings(self) -> Iterator[Finding]:
        sound = True
        for name, promise, check in (
            ("twin", "has a twin that foretells its plans", self._foretells),
            ("redispatch", "keeps its unit commitment when it says so", self._redispatches),
        ):
            try:
                if sound:
                    check()
                yield Finding(name, promise, sound or None)
            except _FaultError as fault:
                sound = False
                yield Finding(name, promise, sound, str(fault))

    def _foretells(self) -> None:
        terms, price = self._soft_terms()
        if is_approximate(self._inputs):
            for _ in range(2):
                terms.targets_mw[:] = self._priced(terms, price).exports_mw
                premiums = np.zeros(len(terms.targets_mw))
                probe = pb.PlanTask(terms=terms, premiums=premiums, exploring=True, probe=True)
                self._ask(pb.Task(typical_price=price, plan=probe))
            terms.multipliers[:] = _DEARER * np.array(terms.multipliers)
        foretold = self._priced(terms, price)
        self._ask(
            pb.Task(typical_price=price, bound=pb.BoundTask(multipliers=foretold.multipliers))
        )
        premium = _FIRM_IN_TYPICAL_PRICES * price
        firm = pb.ConfirmTask(
            targets_mw=foretold.exports_mw,
            multipliers=foretold.multipliers,
            premiums=np.full(len(foretold.exports_mw), premium),
        )
        self._firm = pb.Task(typical_price=price, confirm=firm)
        reply = self._ask(self._firm)
        self._plan = self._plan_of(reply)
        if reply.answer.unproven and not is_approximate(self._inputs):
            raise _FaultError("Its plan beats the twin's bound, so the twin is no relaxation.")
        missed_mw = np.abs(np.subtract(reply.answer.exports_mw, firm.targets_mw)).sum()
        cost = validate(self._inputs, self._plan).cost or 0
        stake = abs(cost) + price * (1 + np.abs(firm.targets_mw).sum())
        if (regret := (reply.answer.residual + price * missed_mw) / stake) > _MOST_REGRET:
            raise _FaultError(
                f"At the twin's exports it does {regret:.0%} worse than the twin foretold, and "
                f"misses them by {missed_mw:,.0f} MW in all. Runs would go on without this twin."
            )

    def _redispatches(self) -> None:
        reply = self._ask(self._firm)
        if reply.answer.source != pb.Answer.SOURCE_REDISPATCH:
            self.warnings.append("It does not redispatch, so a run takes a few more full calls.")
        elif not same_commitment(self._plan, self._plan_of(reply)):
            raise _FaultError("It says that it has redispatched, but other units are running.")

    def _soft_terms(self) -> tuple[pb.Terms, float]:
        """Those of a neighbour much like the area itself, and the area's typical price."""
        try:
            reader = Twin(self._inputs, DEFAULT_SETTINGS).terms
        except (InputError, InfeasibleAreaError) as error:
            raise _FaultError(f"The twin cannot be used: {error}.") from None
        quote = pb.QuoteTask(targets_mw=np.zeros(reader.shape).flat)
        soft = reader.of_quote(pb.Task(quote=quote))
        terms = pb.Terms(
            targets_mw=soft.targets_mw.flat,
            multipliers=soft.multipliers.flat,
            tie_weights=(soft.tie_weights + len(soft.tie_weights) * soft.net_weights).flat,
            net_weights=0 * soft.net_weights,
        )
        return terms, reader.own_price or 1.0

    def _priced(self, terms: pb.Terms, price: float) -> pb.Answer:
        task = pb.Task(typical_price=price, price=pb.PriceTask(terms=terms))
        self._ask(task)
        began_s = time.monotonic()  # A run's rounds are warm.
        answer = self._ask(task).answer
        if (took_s := time.monotonic() - began_s) > _QUICK_ROUND_S and not self.warnings:
            self.warnings.append(f"Its twin takes {took_s:.0f} s a round, and a run has about 40.")
        for period in np.flatnonzero(answer.shortfall):
            raise _FaultError(f"The twin cannot balance supply and demand in period {period}.")
        return answer

    def _ask(self, task: pb.Task) -> FinishJobRequest:
        reply = self._responder.answer(Job(task=task, state=self._state))
        if reply.answer.status not in (pb.Answer.STATUS_SOLVED, pb.Answer.STATUS_NOT_CONFIRMED):
            raise _FaultError(f"A call failed: {reply.failure}")
        self._state = reply.state
        return reply

    def _plan_of(self, reply: FinishJobRequest) -> Plan:
        if not reply.plan_json:
            raise _FaultError(f"It has no valid plan near the twin's exports: {reply.failure}")
        return Plan.from_json(self._inputs.name, self._inputs.brief.periods, reply.plan_json)
