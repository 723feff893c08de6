"""Recorded outages in PyPSA's terms. area/model/outage_rules.py has the rules."""

from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.file import Generator, Link, NetworkFile, StorageUnit, Store
from tieline.adapter.pypsa.forced_inflow import forced_inflows_mw
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.outage_periods import out_periods
from tieline.area.model.outage_rules import Course, course
from tieline.area.model.stretch import windows
from tieline.common.arrays import Bools, Floats
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.common.pypsa_outages import LISTS_WITH_OUTAGES
from tieline.solvers.problem import NOISE_MW
from tieline.study.errors import FieldError

_EXACT_MW = 1e-7


def taken_out(
    file: NetworkFile, area: Area, history: History
) -> tuple[NetworkFile, dict[str, Course]]:
    """Return the network under its outages, and the course of each committable generator.

    PyPSA has no attributes for the latter. Components that share a name share its outages.
    """
    if area.start and out_periods(file, area, FORGOTTEN).any():
        reason = "those of some open periods are no longer kept, so they cannot be planned again"
        raise FieldError(reason, "recorded_outages")
    changes, courses = {kind: dict(getattr(file, kind)) for kind in LISTS_WITH_OUTAGES}, {}
    for kind, members in changes.items():
        for name, item in members.items():
            out, before_mw = out_periods(file, area, name), history.latest.get(f"{kind}/{name}/p")
            if isinstance(item, Store):
                continue
            if isinstance(item, StorageUnit):
                update = _idle(item, out)
            elif isinstance(item, Generator) and item.committable:
                is_on = history.periods_on(name, item) > 0
                update = _jump_into_range(item, before_mw, out) if is_on else {}
                courses[name] = _course(name, item.model_copy(update=update), history, out)
                update["p_set"] = _set_points_kept(item, courses[name])
            else:
                update = _jump_into_range(item, before_mw, out)
                ramps = _ramps(f"{kind}/{name}/p", item.model_copy(update=update), history, out)
                update |= _idle(item, out) | ramps
            members[name] = item.model_copy(update=update)
    file = file.model_copy(update=changes)  # A store's inflow depends on the others' outages.
    outs = {name: out for name in file.stores if (out := out_periods(file, area, name)).any()}
    forced = forced_inflows_mw(file, history, outs)
    idle = {name: _idle_store(file.stores[name], outs[name], forced[name]) for name in outs}
    return file.model_copy(update={"stores": file.stores | idle}), courses


def _idle_store(store: Store, out: Bools, forced_mw: Floats) -> Store:
    update = {"p_set": np.where(out, -forced_mw, store.p_set)}
    if store.is_cyclic and out.all() and store.standing_loss.any():
        update["e_min_pu"] = store.e_min_pu.clip(max=0)  # Only an empty one can close its cycle.
    return store.model_copy(update=update)


def _idle(item: Generator | Link | StorageUnit, out: Bools) -> dict[str, Any]:
    limits = {"p_min_pu": item.p_min_pu * ~out, "p_max_pu": item.p_max_pu * ~out}
    return limits | {"p_set": np.where(out, np.nan, item.p_set)}


def _course(name: str, generator: Generator, history: History, out: Bools) -> Course:
    held = history.periods_on(name, generator)
    before_mw = history.output_before(f"generators/{name}/p", generator)
    leeway_mw = history.leeway_mw.get(f"generators/{name}/p", 0)
    is_lost = not np.any(_range_mw(generator)[1] > 0)
    if is_lost and history.latest.get(f"generators/{name}/p", 0) > NOISE_MW:
        out = np.ones_like(out)  # A unit whose maximum has become 0 has tripped.
    is_fresh = history.has_just_switched(name)
    outage = course(
        out,
        running=held > 0,
        can_shut_down=partial(_can_shut_down, generator, before_mw, leeway_mw),
        periods_to_run=generator.min_up_time - held + is_fresh,
        min_down_periods=generator.min_down_time,
    )
    if not is_fresh or outage.trips_at is not None:
        return outage
    period = np.arange(len(out))
    if held > 0:
        return replace(outage, must_be_on=period < generator.min_up_time)
    return replace(outage, must_be_off=out | (period < generator.min_down_time))


def _can_shut_down(generator: Generator, before_mw: float, leeway_mw: float, stops: range) -> bool:
    reach = _reach_mw(generator, range(stops[-1]), before_mw, leeway_mw)
    is_set_to_run = np.nan_to_num(generator.p_set[: stops[-1]]) != 0
    return any(
        stop in stops and not is_set_to_run[stop:].any() and _may_stop(generator, stop, *range_mw)
        for stop, range_mw in enumerate([(before_mw, before_mw + leeway_mw), *reach])
    )


def _may_stop(generator: Generator, period: int, low_mw: float, high_mw: float) -> bool:
    """From some output in this range. PyPSA's ramp up binds a stop too, and asks a least output."""
    up, down = (ramp_pu[period] for ramp_pu in generator.ramps_pu())
    start, stop = generator.switching_limits_pu()
    least_mw = np.fmax(low_mw, generator.p_nom * (start - up))
    most_mw = high_mw if np.isnan(down) else np.fmin(high_mw, generator.p_nom * stop)
    return not least_mw > most_mw + _EXACT_MW


def _set_points_kept(generator: Generator, outage: Course) -> Floats:
    """After an outage, set points lapse until the unit has rested and can ramp up to them. So do
    those from which it could not stop for the next."""
    set_mw, off = np.where(outage.must_be_off, np.nan, generator.p_set), outage.must_be_off
    up_mw, down_mw = (
        np.nan_to_num(generator.p_nom * pu, nan=np.inf) for pu in generator.ramps_pu()
    )
    start_mw, stop_mw = (generator.p_nom * pu for pu in generator.switching_limits_pu())
    stopped = 0
    for service in windows(~off) if off.any() else ():
        most_mw = np.full(len(off), np.inf)
        if service.start > 0:
            ready = min(max(service.start, stopped + generator.min_down_time), len(off))
            if service.stop < min(ready + generator.min_up_time, len(off)):
                ready = len(off)
            most_mw[:ready], most_mw[ready:] = 0, start_mw
            most_mw[ready + 1 :] += up_mw[ready + 1 :].cumsum()
        if (stopped := service.stop) not in (len(off), outage.trips_at):
            falls_mw = np.append(down_mw[1:stopped][::-1].cumsum()[::-1], 0)
            most_mw[:stopped] = np.minimum(most_mw[:stopped], stop_mw + falls_mw)
        set_mw[service] = np.where(set_mw > most_mw + _EXACT_MW, np.nan, set_mw)[service]
    return set_mw


def _jump_into_range(
    item: Generator | Link, before_mw: float | None, out: Bools
) -> dict[str, Floats]:
    """Ramps whose first step leads from a published output into a range that now excludes it.

    That is also how a unit returns from an outage which has since been erased.
    """
    (low_mw, high_mw), (up, down) = _range_mw(item), (pu.copy() for pu in item.ramps_pu())
    if before_mw is None or out[0] or np.isnan([up[0], down[0]]).all():
        return {}
    if before_mw and low_mw[0] - NOISE_MW <= before_mw <= high_mw[0] + NOISE_MW:
        return {}
    running = next(windows(~out & (low_mw <= high_mw)), None)
    if not running or running.start:
        return {}
    step_mw = _nearest_start_mw(item, range(running.stop), before_mw) - before_mw
    if not item.p_nom:
        up[0] = down[0] = np.nan
    elif step_mw > item.p_nom * up[0] + NOISE_MW:
        up[0] = step_mw / item.p_nom
    elif -step_mw > item.p_nom * down[0] + NOISE_MW:
        down[0] = -step_mw / item.p_nom
    return {"ramp_limit_up": up, "ramp_limit_down": down}


def _ramps(series: str, item: Generator | Link, history: History, out: Bools) -> dict[str, Floats]:
    """For what has no status, and so runs whenever it is in service.

    Its steps to and from zero keep its ramps, unless its own range or a trip needs larger ones.
    """
    up, down = (ramp_pu.copy() for ramp_pu in item.ramps_pu())
    if not (item.p_nom and out.any()) or np.isnan([up, down]).all():
        return {}

    def allow(period: int, *steps_mw: float) -> None:
        up[period] = np.maximum(up[period], max(steps_mw) / item.p_nom)
        down[period] = np.maximum(down[period], -min(steps_mw) / item.p_nom)

    before_mw, (low_mw, high_mw) = history.output_before(series, item), _range_mw(item)
    if out[0]:
        allow(0, -np.nan_to_num(before_mw))
    for service in windows(~out):
        periods, last = range(service.start, service.stop), service.stop - 1
        from_mw = (0, 0) if service.start else (before_mw, history.leeway_mw.get(series, 0))
        if service.start:
            allow(service.start, _nearest_start_mw(item, periods, 0))
        if service.stop < len(out):
            allow(service.stop, -np.clip(0, low_mw[last], high_mw[last]))
            eased = item.model_copy(update={"ramp_limit_up": up, "ramp_limit_down": down})
            can_stop = partial(_can_ramp_to_zero, eased, service.start, *from_mw)
            if course(out[service.start :], running=True, can_shut_down=can_stop).trips_at:
                allow(service.stop, -low_mw[last], -high_mw[last])
    return {"ramp_limit_up": up, "ramp_limit_down": down}


def _can_ramp_to_zero(
    item: Generator | Link, first: int, before_mw: float, leeway_mw: float, stops: range
) -> bool:
    stop = first + stops[-1]
    *_, (low_mw, high_mw) = _reach_mw(item, range(first, stop), before_mw, leeway_mw)
    up_mw, down_mw = (item.p_nom * ramp_pu[stop] for ramp_pu in item.ramps_pu())
    return not (low_mw > down_mw + _EXACT_MW or high_mw < -up_mw - _EXACT_MW)


def _nearest_start_mw(item: Generator | Link, periods: range, before_mw: float) -> float:
    """The nearest first output from which its ramps keep it in range in all these."""
    (low_mw, high_mw), (up, down) = _range_mw(item), item.ramps_pu()
    low, high = low_mw[periods[-1]], high_mw[periods[-1]]
    for period in reversed(periods[:-1]):
        low = np.fmax(low - item.p_nom * up[period + 1], low_mw[period])
        high = np.fmin(high + item.p_nom * down[period + 1], high_mw[period])
    return float(np.clip(before_mw, low, high))


def _reach_mw(
    item: Generator | Link, periods: range, before_mw: float, leeway_mw: float
) -> Iterator[tuple[float, float]]:
    """The outputs that it can have in each, if it runs throughout. NaN is no limit."""
    (low_mw, high_mw), (up, down) = _range_mw(item), item.ramps_pu()
    low, high = before_mw, before_mw + leeway_mw
    for period in periods:
        low = np.fmax(low - item.p_nom * down[period], low_mw[period])
        high = np.fmin(high + item.p_nom * up[period], high_mw[period])
        yield low, high


def _range_mw(item: Generator | Link) -> tuple[Floats, Floats]:
    low_mw, high_mw = item.p_nom * item.p_min_pu, item.p_nom * item.p_max_pu
    return np.fmax(low_mw, item.p_set), np.fmin(high_mw, item.p_set)
