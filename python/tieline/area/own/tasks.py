"""A run's tasks, answered with a solver that is a black box.

Every fixing is taken from one of the solver's own whole solutions, and targets are only ever
priced, never imposed. So each request has a solution if the first has, and the solver needs no
notion of shortfall. journal/own-solver.md has the measurements.
"""

from dataclasses import replace

import numpy as np

from tieline.area.dive import SHORT_MW
from tieline.area.inputs import AreaInputs
from tieline.area.own.model import NoSolutionError, OwnAnswer, OwnModel
from tieline.area.recommit import fixed_except, to_release
from tieline.area.replies import confirmed, kept, round_up, solved
from tieline.area.state import State
from tieline.area.stretch import fractional
from tieline.area.tasks import Tasks
from tieline.arrays import Floats
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE, Fixings, Terms, prices_only
from tieline.v1.border_pb2 import Answer, Task
from tieline.v1.worker_pb2 import FinishJobRequest


class OwnTasks(Tasks):
    """The solver decides the commitments itself, with its own branch and bound."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs = inputs
        self._model = OwnModel(inputs)
        self._terms = self._model.terms

    def _blank_state(self) -> State:
        model = self._model
        return State.blank(len(model.solver.decisions), len(model.ties), model.periods)

    def _price(self, task: Task, state: State) -> FinishJobRequest:
        terms, state = self._terms.read(task), replace(state, fixings=self._model.nothing_fixed())
        return self._offer(terms, state, self._unfixed(terms))

    def _bound(self, task: Task, state: State) -> FinishJobRequest:
        """The stopping test compares a relaxed answer with the relaxation's own bound."""
        multipliers = self._terms.table(task.multipliers)
        relaxed = self._lowest(multipliers, whole=False)
        tighter = self._lowest(multipliers, whole=True) if state.fixings.size else relaxed
        bound = max(relaxed, tighter)
        state = replace(state, bound=bound, bound_multipliers=multipliers)
        return solved(state, Answer(residual=round_up(state.value() - relaxed)))

    def _lowest(self, multipliers: Floats, *, whole: bool) -> float:
        """A proven lower bound on cost + multipliers * exports."""
        answer = self._unfixed(prices_only(multipliers, 0), whole=whole)
        return answer.cost + float(np.vdot(multipliers, answer.exports_mw)) - answer.gap

    def _reach(self, task: Task, state: State) -> FinishJobRequest:
        """A black box cannot be told to forget its costs, so they are drowned instead."""
        direction, price = self._terms.table(task.multipliers), self._terms.shortfall_price(task)
        answer = self._unfixed(prices_only(price * direction, 0))
        beyond_mw = answer.exports_mw - self._terms.table(task.targets_mw)
        excess_mw = float(np.vdot(direction, beyond_mw)) - answer.gap / price
        return solved(state, Answer(excess_mw=excess_mw))

    def _commit(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.read(task)
        fixings = self._model.nothing_fixed() if task.afresh else state.fixings.copy()
        if task.polish:
            fixings, answer = self._polish(terms, fixings)
        else:
            fixings, answer = self._dive(terms, fixings, task.commit_share)
        reply = self._offer(terms, replace(state, fixings=fixings), answer)
        if reply.answer.whole:
            after = state.after(answer.cost, answer.exports_mw, answer.on)
            reply.answer.residual = round_up(after.residual())
        return reply

    def _dive(self, terms: Terms, fixings: Fixings, share: float) -> tuple[Fixings, OwnAnswer]:
        """Decide the most doubtful share of what is fractional, as the best whole solution does."""
        relaxed = self._model.solve(terms, fixings)
        doubts = (np.minimum(relaxed.on, 1 - relaxed.on) * fractional(relaxed.on)).sum(axis=1)
        if not doubts.any():
            return fixings, relaxed
        count = int(np.ceil(share * np.count_nonzero(doubts))) if share < 1 else len(doubts)
        chosen = np.argsort(-doubts)[:count]
        fixings[chosen] = self._decide(terms, fixings)[chosen]
        return fixings, self._model.solve(terms, fixings)

    def _polish(self, terms: Terms, fixings: Fixings) -> tuple[Fixings, OwnAnswer]:
        """Decide everything afresh. A search that ran out of time may do worse than the last."""
        tries = [self._unfixed(terms, whole=True)]
        if (fixings != FREE).any():
            tries.append(self._model.solve(terms, fixings))
        whole = (answer for answer in tries if not fractional(answer.on).any())
        best = min(whole, key=lambda answer: answer.objective)
        return best.on.round().astype(np.int8), best

    def _decide(self, terms: Terms, fixings: Fixings) -> Fixings:
        """Every decision of the best whole solution under these fixings."""
        if (fixings == FREE).all():
            return self._unfixed(terms, whole=True).on.astype(np.int8)
        return self._model.solve(terms, fixings, whole=True).on.astype(np.int8)

    def _nearest_plan(self, task: Task, terms: Terms, state: State) -> OwnAnswer:
        """Keep the commitment, unless another near the periods that it misses does better."""
        answer = self._model.solve(terms, state.on.astype(np.int8))
        missed = np.abs(answer.exports_mw - terms.targets_mw).sum(axis=0) > SHORT_MW
        if not missed.any():
            return answer
        fixings = fixed_except(state.on, to_release(missed, task.variation))
        other = self._model.solve(terms, self._decide(terms, fixings))
        return min(answer, other, key=lambda candidate: candidate.objective)

    def _settle(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.read(task)
        return self._offer(terms, state, self._model.solve(terms, state.on.astype(np.int8)))

    def _confirm(self, task: Task, state: State) -> FinishJobRequest:
        terms = self._terms.pinned(task)
        answer = self._nearest_plan(task, terms, state)
        plan, offer = self._model.plan(answer), self._offer(terms, state, answer)
        # The solver called it feasible, so if it is not, other targets would not help.
        return confirmed(self._inputs, plan, state, offer, Answer.STATUS_SOLVER_FAILED)

    def _keep(self, task: Task, state: State) -> FinishJobRequest:
        if state.bound == -np.inf:
            multipliers = self._terms.table(task.multipliers)
            bound = self._lowest(multipliers, whole=True)
            state = replace(state, bound=bound, bound_multipliers=multipliers)
        targets_mw = self._terms.table(task.targets_mw)
        return kept(self._inputs, task, state, targets_mw, self._inputs.past.to_json())

    def _unfixed(self, terms: Terms, *, whole: bool = False) -> OwnAnswer:
        try:
            return self._model.solve(terms, self._model.nothing_fixed(), whole=whole)
        except NoSolutionError:
            raise InfeasibleAreaError("its solver finds no plan at any flows") from None

    def _offer(self, terms: Terms, state: State, answer: OwnAnswer) -> FinishJobRequest:
        whole = not fractional(answer.on).any()
        state = state.after(answer.cost, answer.exports_mw, answer.on)
        multipliers = _multipliers(terms, answer)
        exports_mw = answer.exports_mw.ravel().tolist()
        return solved(
            state,
            Answer(exports_mw=exports_mw, multipliers=multipliers.ravel().tolist(), whole=whole),
        )


def _multipliers(terms: Terms, answer: OwnAnswer) -> Floats:
    """Those at which the exports are the area's best answer: the slope of the terms there."""
    off_mw = answer.exports_mw - terms.targets_mw
    slopes = terms.tie_weights * off_mw + terms.net_weights * off_mw.sum(axis=0)
    return np.asarray(terms.multipliers + slopes)
