"""Second thoughts about a whole commitment. Neither kind ever returns a worse one."""

import numpy as np

from tieline.area.dive import Diver, Node, knob
from tieline.area.problem import AreaProblem
from tieline.area.stretch import NOISE, stretches, windows
from tieline.arrays import Bools
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.relaxation import FREE, OFF, ON, Terms

POLISH_SOLVES = int(knob("psolves", 60))
POLISH_MARGIN_PERIODS = int(knob("pmargin", 2))
# An area this close to its own relaxation, as a share of its cost, has nothing to regret.
CONTENT_SHARE = knob("content", 3e-4)
EXACT_SEARCH_S = 5
WINDOW_SOLVES = int(knob("wsolves", 40))


def polish(diver: Diver, best: Node) -> Node:
    """Reverse decisions that today's prices regret, the largest first, and decide afresh around them."""
    limit = diver.solves + POLISH_SOLVES
    free = diver.solve(np.full_like(best.fixings, FREE))
    difference = free.solution.on - best.solution.on
    regrets = sorted(
        stretches(difference / 2 + 0.5, (np.abs(difference) > NOISE) & (best.fixings != FREE)),
        key=lambda s: -diver.sizes_mw[s.unit] * abs(s.fraction - 0.5) * (s.stop - s.start) ** knob("plen", 0.5),
    )
    for regret in regrets:
        content = best.objective - free.objective <= CONTENT_SHARE * abs(best.solution.cost)
        if content or diver.solves >= limit:
            break
        wanted = ON if regret.fraction > 0.5 else OFF
        if (best.solution.on[regret.unit, regret.periods].round() == wanted).all():
            continue
        fixings = best.fixings.copy()
        fixings[regret.unit] = FREE
        start = max(regret.start - POLISH_MARGIN_PERIODS, 0)
        fixings[:, start : regret.stop + POLISH_MARGIN_PERIODS] = FREE
        if root := diver.fix(fixings, [(regret, wanted)]):
            best = diver.search(root, best.objective - best.negligible, solves=0) or best
    if best.objective - free.objective > knob("loose", 0.015) * abs(best.solution.cost):
        on = best.solution.on > 0.5
        fixings = on.astype(np.int8)
        touched = (np.abs(free.solution.on - on) > NOISE).any(axis=1)
        fixings[touched | (knob("allfree", 0) > 0)] = FREE
        found = PlainRelaxation(diver.problem).commit(diver.terms, fixings, knob("milps", 4), gap=2e-3, start=on)
        if found.on is not None and (found.on != on).any():
            fixings = np.where((best.fixings != FREE) | (found.on != free.solution.on), found.on, FREE)
            better = diver.solve(found.on.astype(np.int8))
            best = min(best, better)
    return best


def recommit(diver: Diver, on: Bools, released: Bools) -> Node:
    """Search each window of released periods in turn, with the rest of the commitment kept."""
    best = diver.solve(on.astype(np.int8))
    for window in windows(released):
        fixings = best.solution.on.round().astype(np.int8)
        fixings[:, window] = FREE
        cutoff = best.objective - best.negligible
        best = diver.search(diver.solve(fixings), cutoff, WINDOW_SOLVES) or best
    return best


def recommit_exactly(problem: AreaProblem, terms: Terms, on: Bools, released: Bools) -> Bools:
    """Leave the released periods to HiGHS, whose cuts solve puzzles that no dive will."""
    fixings = on.astype(np.int8)
    fixings[:, released] = FREE
    found = PlainRelaxation(problem).commit(terms, fixings, EXACT_SEARCH_S, gap=1e-4, start=on)
    return on if found.on is None else found.on
