"""Recorded outages, written into a network's own attributes."""

from datetime import datetime, timedelta
from typing import Any

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import Generator, Link, NetworkFile, StorageUnit
from tieline.adapter.pypsa.history import History
from tieline.common.arrays import Bools, Floats
from tieline.study.area_file import Outage

_ANY_STEP_PU = 2.0


def out_periods(file: NetworkFile, area: Area, name: str) -> Bools:
    """The open periods that a component's outages touch."""
    out, period = np.zeros(area.periods, bool), np.arange(area.periods)
    for outage in file.recorded_outages.get(name, ()):
        since, until = (_periods_to(m, outage, file, area) for m in (outage.since, outage.until))
        out |= (period + 1 > since) & (period < until)
    return out


def _periods_to(
    moment: int | datetime | None, outage: Outage, file: NetworkFile, area: Area
) -> float:
    """From the first open period. A time never comes in a run that has none."""
    length = timedelta(hours=area.period_hours)
    if isinstance(moment, int):
        if not (area.start and (counted_from := outage.counted_from or file.start)):
            return moment - area.from_period
        moment = counted_from + moment * length
    return (moment - area.start) / length if moment and area.start else np.inf


def taken_out(file: NetworkFile, area: Area, history: History) -> NetworkFile:
    """Return the network under its outages. The history learns of the units that trip."""
    changes = {kind: dict(getattr(file, kind)) for kind in ("generators", "storage_units", "links")}
    for name in file.recorded_outages:
        members = next((each for each in changes.values() if name in each), None)
        if not (members and (out := out_periods(file, area, name)).any()):
            continue
        item = members[name]
        update: dict[str, Any] = {"p_max_pu": item.p_max_pu * ~out}
        update["p_set"] = np.where(out, np.nan, item.p_set)
        if isinstance(item, Generator) and item.committable:
            # With its minimum above its maximum, it can only be off.
            update["p_min_pu"] = np.where(out, item.p_min_pu.clip(min=0), item.p_min_pu)
            if _must_trip(name, item, history, int(out.argmax())):
                history.trip(name)
        else:
            update["p_min_pu"] = item.p_min_pu * ~out
            update |= {} if isinstance(item, StorageUnit) else _without_ramps(item, out)
        members[name] = item = item.model_copy(update=update)
        if isinstance(item, StorageUnit):
            reachable = _reachable_set_points(name, item, history, file.snapshot_hours)
            members[name] = item.model_copy(update={"state_of_charge_set": reachable})
    return file.model_copy(update=changes)


def _must_trip(name: str, generator: Generator, history: History, periods_left: int) -> bool:
    """Whether a running unit cannot shut down in good order in the periods that are left."""
    if (held := history.periods_on(name, generator)) < 0:
        return False
    fall_pu = np.nan_to_num(generator.ramps_pu()[1][:periods_left], nan=_ANY_STEP_PU).sum()
    before_pu = history.output_before(f"generators/{name}/p", generator) / (generator.p_nom or 1)
    last_pu, stop_pu = (
        np.fmax(before_pu - fall_pu, generator.p_min_pu[0]),
        generator.ramp_limit_shut_down,
    )
    too_soon = periods_left == 0 or held + periods_left < generator.min_up_time
    return too_soon or bool(stop_pu is not None and last_pu > stop_pu)


def _without_ramps(item: Generator | Link, out: Bools) -> dict[str, Floats]:
    """It trips, and returns within its ramp unless it has a minimum to jump to."""
    jumps = out | (np.append(False, out[:-1]) & (item.p_min_pu > 0))
    return {
        field: np.where(jumps & ~np.isnan(ramp_pu), _ANY_STEP_PU, ramp_pu)
        for field, ramp_pu in zip(
            ("ramp_limit_up", "ramp_limit_down"), item.ramps_pu(), strict=True
        )
    }


def _reachable_set_points(name: str, unit: StorageUnit, history: History, hours: float) -> Floats:
    """It comes as near to them as it can. One that is still cyclic chooses its first level."""
    set_mwh = unit.state_of_charge_set.copy()
    low = high = history.level_before(f"storage_units/{name}/state_of_charge", unit)
    rises_mwh = hours * (unit.inflow - unit.p_nom * unit.p_min_pu * unit.efficiency_store)
    falls_mwh = hours * unit.p_nom * unit.p_max_pu / unit.efficiency_dispatch
    kept = (1 - unit.standing_loss) ** hours
    kept[0] = kept[0] if f"storage_units/{name}/state_of_charge" in history.latest else 1
    for period in range(0 if unit.is_cyclic else len(set_mwh)):
        low = max(kept[period] * low - falls_mwh[period], 0)
        high = min(kept[period] * high + rises_mwh[period], unit.p_nom * unit.max_hours)
        if not np.isnan(set_mwh[period]):
            low = high = set_mwh[period] = np.clip(set_mwh[period], low, high)
    return set_mwh
