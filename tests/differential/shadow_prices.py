"""Checks published shadow prices against their definition."""

from collections.abc import Callable, Iterator

import numpy as np
from scipy.optimize import nnls
from tieline.common.arrays import Floats
from tieline.study import Result
from tieline.study.grid_file import GridFile

REACH_MW = 1


def wrong_shadow_prices(grid: GridFile, result: Result, first: int) -> Iterator[str]:
    """None could move so as to explain more of the differences between the ties' end prices."""
    if not grid.limits or any(tie.reactance for tie in grid.ties.values()):
        return  # The loop law explains some too, and only the coordinator knows it.
    assert result.end_prices
    assert result.shadow_prices
    weights = {name: grid.limit_weights(name) for name in grid.limits}
    shadow = {name: np.array(result.shadow_prices[name], float) for name in grid.limits}
    unexplained, noise = {}, 1e-6
    for name in grid.ties:
        mw, ends = np.array(result.flows_mw[name], float), result.end_prices[name]
        left = np.array(ends["to"], float) - np.array(ends["from"], float)
        noise = max(noise, 1e-6 * np.abs(np.nan_to_num(left)).max())
        left -= sum(
            np.nan_to_num(shadow[limit]) * each.get(name, 0) for limit, each in weights.items()
        )
        left[:first] = np.nan
        unexplained[name] = _unexplained_by_tie(grid, name, mw, left)
    for name, limit in grid.limits.items():
        room_mw = limit.limit_mw - sum(w * result.flows_mw[tie] for tie, w in weights[name].items())
        pull = sum(w * unexplained[tie] for tie, w in weights[name].items())
        could_move = (pull > noise) | (pull < -noise) & (shadow[name] > 0) | (shadow[name] < 0)
        if np.where(room_mw > REACH_MW, shadow[name] != 0, could_move)[first:].any():
            yield f"limits/{name}: {shadow[name]}, which leave {pull} unexplained"


def _unexplained_by_tie(grid: GridFile, name: str, mw: Floats, differences: Floats) -> Floats:
    """What is left by the best prices on the tie's own limits and ramps, of those that bind."""
    tie, each = grid.ties[name], np.eye(grid.periods)
    is_fixed = np.isnan(differences)
    binding = [
        np.zeros((1, grid.periods)),  # so that there is one
        each[is_fixed | (tie.limit_mw - mw <= REACH_MW)],
        -each[is_fixed | (tie.reverse_limit_mw + mw <= REACH_MW)],
    ]
    if tie.ramp_mw is not None:
        steps = each - np.eye(grid.periods, k=-1)
        steps_mw = np.diff(np.array([tie.flow_t0_mw, *mw], float))
        binding += [sign * steps[sign * steps_mw >= tie.ramp_mw - REACH_MW] for sign in (1, -1)]
    rows, known = np.vstack(binding), np.nan_to_num(differences)
    return np.asarray(known - nnls(rows.T, known)[0] @ rows)


def prices_unlike_savings(
    result: Result, cost_with: Callable[[str, int, float], float]
) -> Iterator[str]:
    """Each lies between what a MW more saves and what a MW less costs, just beyond its reach.

    `cost_with` solves a linear study of hours again, with so many MW more of a limit in a period.
    """
    for name, prices in (result.shadow_prices or {}).items():
        for period, price in enumerate(prices):
            costs = [cost_with(name, period, n * REACH_MW) for n in (-2, -1, 1, 2)]
            least, most = costs[2] - costs[3], np.nan_to_num(costs[0] - costs[1], nan=np.inf)
            if price is not None and not 0.9 * least - 1 <= price <= 1.1 * most + 1:
                yield f"limits/{name}[{period}]: {price:.2f}, not from {least:.2f} to {most:.2f}"
