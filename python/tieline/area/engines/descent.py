"""An area's side of a descent, which decides the units of a congested network.

Besides the commitment, all that it keeps is warm state. A worker that lacks it searches a little
worse. See journal/search-by-periods.md.
"""

import logging
from dataclasses import replace

import numpy as np
from numpy.random import Generator

from tieline.area.engines.rounding import Commitments
from tieline.area.engines.search_settings import SearchSettings
from tieline.common.arrays import Bools
from tieline.solvers.columns.fleet import Masks
from tieline.solvers.money import typical_price
from tieline.solvers.periods.dispatch import Charges, Dispatch, steps_mw
from tieline.solvers.periods.grid import Grid, fits
from tieline.solvers.periods.search import Search
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import FREE, Solution, Solver, Terms
from tieline.v1.border_pb2 import Answer, Descent, FixTask

log = logging.getLogger(__name__)

# The rounds cannot close finer than a few first steps. A trial moves flows by whole units.
_ROUND_STEPS_MW, _TRIAL_STEPS_MW = steps_mw(0.01, 2.2), steps_mw(4, 4)
_LEAST_USED = 0.05  # of a unit in the relaxation, for which it is switched on
_MOST_UNIT_PERIODS = 60_000
# A search from the relaxation takes the largest gains first, and its lean fades meanwhile.
_FIRST_GAIN, _FIRST_LEAN, _FALLS = 1e-3, 2, 5


def descends(problem: AreaProblem, settings: SearchSettings) -> Answer.Descends.ValueType:
    if not fits(problem) or len(problem.units) * problem.periods > _MOST_UNIT_PERIODS:
        return Answer.DESCENDS_UNSPECIFIED
    if problem.market_flows and len(problem.load_share) >= settings.large_network_buses:
        return Answer.DESCENDS_BY_CHOICE
    return Answer.DESCENDS_IF_ASKED


def _falling(asked: Descent) -> list[Descent]:
    """The steps that lead down to this one."""
    gains = np.geomspace(_FIRST_GAIN, asked.least_gain, _FALLS, endpoint=False)
    leans = np.linspace(_FIRST_LEAN, 0, _FALLS).clip(min=asked.lean)
    return [Descent(least_gain=gain, lean=lean) for gain, lean in zip(gains, leans, strict=True)]


class Descender:
    """For an area that has units. The solver that comes with each task is the exact one."""

    def __init__(self, problem: AreaProblem) -> None:
        self._grid = Grid(problem, typical_price(problem.units) or 1.0)
        self._units = self._grid.units
        masks = Masks(self._units.may_be[:, 1].copy(), self._units.may_be[:, 0].copy())
        self._commitments = Commitments(problem.units, problem.periods, masks)
        self._guide, self._has_outlets = np.full(masks.may_be_on.shape, 0.5), False
        self._start_afresh()

    def answer(self, solver: Solver, terms: Terms, on: Bools, task: FixTask) -> Solution:
        units, asked, random = self._units, task.descent, np.random.default_rng(task.seed)
        if task.release:
            relaxed = solver.solve(terms, np.full(on.shape, FREE, np.int8))
            on = self._switched_on(relaxed, on, asked.kept_share, random)
        if asked.price_ramps:
            units.price_ramps(solver.solve(terms, on.astype(np.int8)))
        try:
            charges = Charges.plain(terms, len(self._grid.ties), _ROUND_STEPS_MW)
            if asked.least_gain and task.release:
                on = self._searched(terms, on, asked, random, _falling(asked))
            elif asked.least_gain:
                # From its targets, it would change units to close what the next rounds will.
                self._rounds.solve(terms, charges, on)
                here = replace(terms, targets_mw=self._rounds.solution().exports_mw)
                on = self._searched(here, on, asked, random, [])
            self._rounds.solve(terms, charges, on)
            return self._rounds.solution()
        except (SolverError, np.linalg.LinAlgError):
            log.exception("the dispatch by periods failed, and the exact one takes this call")
            self._start_afresh()
            return solver.solve(terms, on.astype(np.int8))

    def _start_afresh(self) -> None:
        self._rounds, self._trials = Dispatch(self._grid), Dispatch(self._grid)
        self._search = Search(self._trials)

    def _switched_on(self, relaxed: Solution, on: Bools, kept: float, random: Generator) -> Bools:
        """Every unit that the relaxation uses at all, or some of those beside the ones kept."""
        self._guide, wanted = relaxed.on, relaxed.on > _LEAST_USED
        if kept:
            wanted = on | (relaxed.on > random.uniform(_LEAST_USED, 0.5, (len(on), 1)))
            noise = random.normal(0, 0.1, (len(on), 1))
            self._guide = (relaxed.on + kept * (on - relaxed.on) + noise).clip(0, 1)
        self._units.forget_ramps()
        self._units.price_ramps(relaxed)
        return self._lawful(wanted)

    def _searched(
        self, terms: Terms, on: Bools, asked: Descent, random: Generator, before: list[Descent]
    ) -> Bools:
        units, trials, (rows, periods) = self._units, self._trials, terms.targets_mw.shape
        matrices, ties = np.zeros((periods, rows, rows)), len(self._grid.ties)
        if asked.response:
            matrices[:, *np.tril_indices(rows)] = np.reshape(asked.response, (periods, -1))
        else:
            matrices[:, :ties, :ties] = terms.net_weights[:, None, None]
            matrices[:, np.arange(rows), np.arange(rows)] += terms.tie_weights.T
        first, *later = *before, asked
        units.lean_toward(self._guide, first.lean)
        trials.solve(terms, Charges.full(terms, asked.caution * matrices, _TRIAL_STEPS_MW), on)
        if not self._has_outlets:
            self._grid.watch_outlets(trials.values_mw())
            trials.commit(on)
            self._has_outlets = True
        self._improve(terms, first, random)
        for step in later:
            units.lean_toward(self._guide, step.lean)
            trials.commit(trials.on)
            self._improve(terms, step, random)
        return self._lawful(trials.on)

    def _improve(self, terms: Terms, step: Descent, random: Generator) -> None:
        cost = max(abs(self._trials.solution().cost), terms.price_without_costs())
        self._search.improve(step.least_gain * cost, step.kicks, random)

    def _lawful(self, wanted: Bools) -> Bools:
        """The nearest lawful commitment. To be off where it is wanted counts ten times."""
        return self._commitments.nearest(np.arange(len(wanted)), np.where(wanted, 1, -0.1), wanted)
