"""Local searches from an integral unit commitment. None of them returns a worse one."""

from dataclasses import replace
from itertools import compress

import numpy as np

from tieline.area.engines.dive import Diver, Node
from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.switching import switch_units
from tieline.area.model.stretch import NOISE, Stretch, stretches, windows
from tieline.common.arrays import Bools, Floats
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import AreaProblem, Renewable
from tieline.solvers.program import SolverError
from tieline.solvers.relaxation import FREE, OFF, ON, Fixings, ImpossibleFixingsError, Solution

_USUAL_PERIODS, _WIDEST_SCALED_MARGIN = 48, 32


def advance_and_mend(diver: Diver, node: Node, least_mw: float, *, backtracks: bool) -> Node:
    """Dive, and have second thoughts if that was dear.

    A rough dive can overlook that a period is tight, which the plan's own prices then show. A dear
    step may also be the late cost of an earlier one, whose two sides looked alike. The area then
    decides its large units again, by branch and bound.
    """
    # To round all small units up would end a shortfall too, but they would run at a solar noon.
    switches = node.is_rough and not least_mw and not diver.has_large_network
    settings, found = diver.settings, diver.advance(node, least_mw, may_end_short=switches)
    if switches and found.has_shortfall:
        found = switch_units(diver, found)
    share = settings.class_share if diver.has_large_network else settings.backtrack_share
    if node.is_rough and not least_mw and not node.is_near(found, share):
        surprise = np.abs(found.solution.marginal_cost - node.solution.marginal_cost)
        surprise = surprise.max(axis=0, initial=0)
        is_tight = surprise > np.quantile(surprise, 1 - settings.mended_share)
        is_tight |= found.solution.shortfall_mw > NOISE_MW
        released = _around(is_tight, settings.mended_margin_periods)
        mender = diver.afresh(exact=True)
        found = diver.advance(recommit(mender, found, released, thorough=False))
        backtracks &= mender.may_search
    share = settings.backtrack_share
    if (
        not backtracks
        or node.is_rough
        or node.is_near(found, share)
        or diver.has_large_network
        or not diver.may_search
    ):
        return found
    diver = diver.afresh()
    root, cutoff = (
        diver.solve(np.full_like(node.fixings, FREE)),
        found.objective - node.share(share / 2),
    )
    better = diver.search(root, cutoff, settings.backtrack_solves, least_mw)
    return diver.advance(better, least_mw) if better else found


def polish(diver: Diver, best: Node) -> Node:
    """Reverse the decisions that the prices now regret, and decide afresh around each."""
    started = diver.solves
    free = diver.solve(np.full_like(best.fixings, FREE))
    change = np.where(best.fixings == FREE, 0, free.solution.on - best.solution.on)
    for regret in _regrets(diver, change):
        if diver.solves - started >= _worthwhile_solves(diver, best, free) or not diver.may_search:
            break
        wanted = _wanted(regret)
        if (best.solution.on[regret.unit, regret.periods].round() == wanted).all():
            continue  # an earlier reversal has seen to it
        if root := diver.fix(_released_around(regret, best, free), [(regret, wanted)]):
            best = diver.search(root, best.objective - diver.negligible(best), solves=0) or best
    return best


def follow_prices(diver: Diver, best: Node, periods: Bools, steps: int) -> Node:
    """Decide afresh only what a few units would change at the prices of their own buses.

    In a large network it takes long to solve with many units free. But the prices of a fixed
    commitment already say which few would relieve a full line, or could be spared. They must
    want to change in the given periods, but their minimum times may reach far beyond those.
    """
    settings, tried = diver.settings, np.zeros(len(best.fixings), bool)
    for _ in range(steps):
        on = best.solution.on > 0.5
        if not (best.solution.best_responses and diver.may_search):
            break
        wanted, gains = best.solution.best_responses()
        changes = _reaching(wanted != on, periods)
        gains = np.where(changes.any(axis=1) & ~tried, gains, 0)
        # A large unit gains the most, but a small one may be all that is needed.
        ranks = gains * diver.luck, gains * diver.luck / np.maximum(diver.sizes_mw, NOISE_MW)
        units = np.unique([np.argsort(-rank)[: settings.regretful_units] for rank in ranks])
        if gains[units].sum() <= diver.negligible(best):
            break
        units, fixings = units[gains[units] > 0], on.astype(np.int8)
        fixings[units] = np.where(changes, FREE, fixings)[units]
        found = diver.search(
            diver.solve(fixings), best.objective - diver.negligible(best), solves=0
        )
        tried[units] = found is None
        best = found or best
    return best


def _reaching(changes: Bools, periods: Bools) -> Bools:
    """Keep each unit's runs of changes that reach into these periods."""
    kept = np.zeros_like(changes)
    for run in stretches(np.ones(changes.shape), changes):
        kept[run.unit, run.periods] = periods[run.periods].any()
    return kept


def reverse_one(diver: Diver, fixings: Fixings, on: Bools, seed: int) -> Fixings:
    """Fix one stretch the other way than `on` has it. The larger regrets are the likelier choice.

    A dive judges a large unit while the small ones are still fractional, and so makes the same
    mistake every time. This forces the other branch, and leaves the judgement to the whole run.
    """
    regrets = _regrets(diver, diver.solve(fixings).solution.on - on)
    noise = np.random.default_rng(seed).lognormal(0, diver.settings.reversal_spread, len(regrets))
    for index in np.argsort(-noise * [_size(diver, regret) for regret in regrets]):
        if node := diver.fix(fixings, [(regrets[index], _wanted(regrets[index]))]):
            return node.fixings
    return fixings


def _released_around(regret: Stretch, best: Node, free: Node) -> Fixings:
    """What the relaxation agrees with stays fixed, as in RINS (Danna et al. 2005)."""
    window = slice(max(regret.start - 1, 0), regret.stop + 1)
    disputed = (np.abs(free.solution.on - best.solution.on)[:, window] > NOISE).any(axis=1)
    fixings = best.fixings.copy()
    fixings[disputed, window] = FREE
    return fixings


def _regrets(diver: Diver, change: Floats) -> list[Stretch]:
    """The stretches that the relaxation would change, and by what fraction, largest first."""
    return sorted(stretches(change, np.abs(change) > NOISE), key=lambda s: -_size(diver, s))


def _size(diver: Diver, regret: Stretch) -> float:
    periods = regret.stop - regret.start
    return float(diver.sizes_mw[regret.unit] * abs(regret.fraction) * periods**0.5)


def _wanted(regret: Stretch) -> int:
    return ON if regret.fraction > 0 else OFF


def _worthwhile_solves(diver: Diver, best: Node, free: Node) -> int:
    distance, cost = best.objective - free.objective, abs(best.solution.cost)
    steps = diver.settings.polish_solves
    return next((solves for share, solves in steps if distance > share * cost), 0)


def to_release(missed: Bools, margin_periods: int) -> Bools:
    """Minimum times tie a period to its neighbours, so those are released with it. A long
    horizon mostly has short periods, and so needs more of them."""
    scaled = min(margin_periods * (len(missed) // _USUAL_PERIODS), _WIDEST_SCALED_MARGIN)
    return _around(missed, max(margin_periods, scaled))


def _around(missed: Bools, margin_periods: int) -> Bools:
    periods = np.arange(len(missed))
    return np.asarray((np.abs(periods[:, None] - periods[missed]) <= margin_periods).any(axis=1))


def fixed_except(on: Bools | Fixings, released: Bools | slice) -> Fixings:
    """An integral commitment as fixings, but for the released periods."""
    fixings = on.astype(np.int8)
    fixings[:, released] = FREE
    return fixings


def recommit(diver: Diver, best: Node, released: Bools, *, thorough: bool) -> Node:
    """Dive in all released periods at once. If that leaves much to gain, search each window of
    them in turn, and then alone each period that is still off."""
    root = diver.solve(fixed_except(best.fixings, released))
    best = diver.search(root, best.objective - diver.negligible(best), solves=0) or best
    if root.is_near(best, diver.settings.good_dive_share) or not (thorough or best.has_shortfall):
        return best
    for window in windows(released):
        best = _search_window(diver, best, window)
    for period in np.flatnonzero(released & diver.misses(best)):
        best = _search_window(diver, best, slice(period, period + 1))
    return best


def relieve(diver: Diver, lenient: Diver, best: Node, margin_periods: int) -> Node:
    """Decide afresh where the commitment would miss its targets under lenient terms. It was made
    for other data, and is replaced only if that saves enough to be worth the change."""
    strained = lenient.solve(best.fixings)
    if not (missed := lenient.misses(strained)).any():
        return best
    found = recommit(lenient, strained, to_release(missed, margin_periods), thorough=False)
    other = diver.solve(found.solution.on.round().astype(np.int8))
    return best if other.is_near(best, diver.settings.worthwhile_change_share) else other


def _search_window(diver: Diver, best: Node, window: slice) -> Node:
    if not diver.may_search:
        return best
    fixings = fixed_except(best.solution.on > 0.5, window)
    cutoff = best.objective - diver.negligible(best)
    return diver.search(diver.solve(fixings), cutoff, diver.settings.window_solves) or best


def recommit_exactly(diver: Diver, plan: Solution, released: Bools, seed: int) -> Bools:
    """Leave the released periods to HiGHS, whose cuts solve puzzles that no dive will."""
    on = plan.on > 0.5
    size = diver.problem.periods * (diver.settings.exact_units + len(diver.problem.load_share))
    if diver.has_large_network or (diver.large and size > diver.settings.exact_size):
        return on  # HiGHS can need minutes for one dispatch, whatever its time limit.
    chosen = np.random.default_rng(seed).permutation(len(on)) < diver.settings.exact_units
    fixings = fixed_except(on[chosen], released)
    model = PlainRelaxation(_holding(diver.problem, plan, ~chosen))
    most_s = min(diver.left_s, diver.settings.exact_search_s)
    try:
        found = model.commit(diver.terms, fixings, most_s, gap=1e-4, start=on[chosen])
    except (ImpossibleFixingsError, SolverError):
        return on  # In that model no shortfall mends forced flows that break a contingency's limit.
    if found.on is not None:
        on[chosen] = found.on
    return on


def _holding(problem: AreaProblem, plan: Solution, held: Bools) -> AreaProblem:
    """The problem of the other units, while these give the output and reserve that they do now."""
    bus = np.array([unit.bus for unit in problem.units])
    supplies_mw = {int(b): plan.output_mw[held & (bus == b)].sum(axis=0) for b in set(bus[held])}
    supplies = (Renewable("held", b, mw, mw) for b, mw in supplies_mw.items())
    return replace(
        problem,
        units=tuple(compress(problem.units, ~held)),
        renewables=(*problem.renewables, *supplies),
        reserve_mw=np.maximum(problem.reserve_mw - plan.reserve_mw[held].sum(axis=0), 0),
    )
