"""A solver may spill what is worth nothing within the horizon, but later runs need that water."""

from collections.abc import Iterator, Mapping

import numpy as np
from numpy.typing import ArrayLike

from tieline.adapter.pypsa.file import NetworkFile, StorageUnit
from tieline.common.arrays import Floats

_ROUNDING_MWH = 1e-3


def without_needless_spill(file: NetworkFile, plan: Mapping[str, ArrayLike]) -> dict[str, Floats]:
    """The series that change if storage units keep what they have room for, at the same powers."""
    changed, hours = {}, file.snapshot_hours
    for item, unit in _free_to_keep(file):
        level, spill = f"{item}/state_of_charge", f"{item}/spill"
        if spill not in plan:
            continue
        levels_mwh, spill_mw = np.asarray(plan[level], float), np.asarray(plan[spill], float)
        shares = (1 - unit.standing_loss) ** hours
        room_mwh = _room_mwh(unit, levels_mwh, hours * (unit.inflow - spill_mw), shares)
        more_mwh = _kept_mwh(room_mwh, hours * spill_mw, shares)
        if more_mwh.max() > _ROUNDING_MWH:
            gained_mwh = more_mwh - shares * np.append(0, more_mwh[:-1])
            changed[level] = levels_mwh + more_mwh
            changed[spill] = np.maximum(spill_mw - gained_mwh / hours, 0)
    return changed


def _free_to_keep(file: NetworkFile) -> Iterator[tuple[str, StorageUnit]]:
    """Those for which more water neither changes the cost nor can break a budget."""
    bound = {
        series.rpartition("/")[0]
        for budget in file.global_constraints.values()
        for series, _, weight in file.counted(budget)
        if budget.sense != "<=" or weight < 0
    }
    for name, unit in file.storage_units.items():
        has_cost = unit.spill_cost.any() or unit.marginal_cost_storage.any()
        if not has_cost and (item := f"storage_units/{name}") not in bound:
            yield item, unit


def _room_mwh(unit: StorageUnit, levels_mwh: Floats, taken_mwh: Floats, shares: Floats) -> Floats:
    """A set level stays, and so does a cycle's. What is kept must fit in later periods too,
    which can spill only the inflow that they have taken."""
    room_mwh = np.maximum(unit.range_mwh[1] - levels_mwh, 0) * np.isnan(unit.set_mwh)
    room_mwh[-1] *= not unit.is_cyclic
    for period in range(len(room_mwh) - 1, 0, -1):
        if shares[period] > 0:
            later_mwh = (room_mwh[period] + max(taken_mwh[period], 0)) / shares[period]
            room_mwh[period - 1] = min(room_mwh[period - 1], later_mwh)
    return room_mwh


def _kept_mwh(room_mwh: Floats, spilled_mwh: Floats, shares: Floats) -> Floats:
    kept_mwh = [0.0]
    for room, spilled, share in zip(room_mwh, spilled_mwh, shares, strict=True):
        kept_mwh.append(min(share * kept_mwh[-1] + max(spilled, 0), room))
    return np.array(kept_mwh[1:])
