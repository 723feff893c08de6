"""Checks published shadow prices against their definition."""

from collections.abc import Iterator

import numpy as np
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
    for name, tie in grid.ties.items():
        mw, ends = np.array(result.flows_mw[name]), result.end_prices[name]
        left = np.array(ends["to"], float) - np.array(ends["from"], float)
        noise = max(noise, 1e-6 * np.abs(np.nan_to_num(left)).max())
        left -= sum(
            np.nan_to_num(shadow[limit]) * each.get(name, 0) for limit, each in weights.items()
        )
        low, high = -tie.reverse_limit_mw, tie.limit_mw
        if tie.ramp_mw is not None:
            before = np.array([tie.flow_t0_mw, *mw[:-1]], float), tie.ramp_mw
            for other_mw, ramp_mw in before, (np.append(mw[1:], np.nan), np.roll(tie.ramp_mw, -1)):
                low, high = np.fmax(low, other_mw - ramp_mw), np.fmin(high, other_mw + ramp_mw)
        is_full = np.where(left > 0, high - mw, mw - low) <= REACH_MW
        unexplained[name] = np.where(is_full, 0, np.nan_to_num(left))
    for name, limit in grid.limits.items():
        room_mw = limit.limit_mw - sum(w * result.flows_mw[tie] for tie, w in weights[name].items())
        pull = sum(w * unexplained[tie] for tie, w in weights[name].items())
        could_move = (pull > noise) | (pull < -noise) & (shadow[name] > 0) | (shadow[name] < 0)
        if np.where(room_mw > REACH_MW, shadow[name] != 0, could_move)[first:].any():
            yield f"limits/{name}: {shadow[name]}"
